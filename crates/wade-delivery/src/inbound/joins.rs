//! The joins that are under way. Events pushed for such a room wait until a join has brought us in.
//! They also show that their server has heard of it.

use std::{
    collections::HashSet,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use tokio::sync::watch;
use wade_protocol::feed::WELL_KNOWN;
use wade_rooms::Destinations;
use wade_store::joins::BegunJoin;

const MAX_PUSHERS: usize = 64;

/// Clones share their joins.
#[derive(Clone, Default)]
pub struct Joins {
    begun: watch::Sender<Vec<Arc<BegunJoin>>>,
    pushers: Arc<Mutex<Vec<Weak<Pushers>>>>,
}

/// The first few servers that have pushed us a room's events.
pub struct Pushers {
    room: OwnedRoomId,
    servers: Mutex<HashSet<OwnedServerName>>,
}

impl Pushers {
    pub fn are_many_of(&self, members: &Destinations) -> bool {
        self.servers.lock().iter().filter(|server| members.contains(server)).count() >= WELL_KNOWN
    }
}

/// Dropping it ends the join.
pub struct UnderWay {
    joins: Joins,
    join: Arc<BegunJoin>,
}

impl Joins {
    pub fn begin(&self, join: BegunJoin) -> UnderWay {
        let join = Arc::new(join);
        self.begun.send_modify(|all| all.push(join.clone()));
        UnderWay { joins: self.clone(), join }
    }

    /// Counts them from now on, until the answer is dropped.
    pub fn count_pushers(&self, room: &RoomId) -> Arc<Pushers> {
        let pushers = Arc::new(Pushers { room: room.to_owned(), servers: Mutex::default() });
        let mut all = self.pushers.lock();
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&pushers));
        pushers
    }

    pub(super) fn note_push(&self, room: &RoomId, origin: &ServerName) {
        self.pushers.lock().retain(|pushers| {
            let Some(pushers) = pushers.upgrade() else { return false };
            let mut servers = pushers.servers.lock();
            servers.extend((pushers.room == room).then(|| origin.to_owned()));
            servers.len() < MAX_PUSHERS
        });
    }

    pub fn is_joining(&self, room: &RoomId) -> bool {
        self.begun.borrow().iter().any(|join| join.room == room)
    }

    /// Waits for the end of the joins of `room` that have begun, or of one after which we `are_in`.
    pub async fn ended(&self, room: &RoomId, are_in: impl Fn() -> bool) {
        let begun =
            Vec::from_iter(self.begun.borrow().iter().filter(|it| it.room == room).cloned());
        let is_begun = |join: &Arc<BegunJoin>| begun.iter().any(|it| Arc::ptr_eq(it, join));
        self.begun.subscribe().wait_for(|all| !all.iter().any(is_begun) || are_in()).await.ok();
    }
}

impl UnderWay {
    /// Waits for the end of the room's earlier joins that are `awaited`.
    pub async fn after(&self, awaited: impl Fn(&BegunJoin) -> bool) {
        let is_next = |all: &Vec<Arc<BegunJoin>>| {
            let mut earlier = all.iter().take_while(|it| !Arc::ptr_eq(it, &self.join));
            !earlier.any(|it| it.room == self.join.room && awaited(it))
        };
        self.joins.begun.subscribe().wait_for(is_next).await.ok();
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.joins.begun.send_modify(|all| all.retain(|it| !Arc::ptr_eq(it, &self.join)));
    }
}
