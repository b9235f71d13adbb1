//! The joins that are under way. Events pushed for such a room wait until a join has brought us in.

use std::sync::Arc;

use ruma::RoomId;
use tokio::sync::watch;
use wade_store::joins::BegunJoin;

/// Clones share their joins.
#[derive(Clone, Default)]
pub struct Joins(watch::Sender<Vec<Arc<BegunJoin>>>);

/// Dropping it ends the join.
pub struct UnderWay {
    joins: Joins,
    join: Arc<BegunJoin>,
}

impl Joins {
    pub fn begin(&self, join: BegunJoin) -> UnderWay {
        let join = Arc::new(join);
        self.0.send_modify(|all| all.push(join.clone()));
        UnderWay { joins: self.clone(), join }
    }

    pub fn is_joining(&self, room: &RoomId) -> bool {
        self.0.borrow().iter().any(|join| join.room == room)
    }

    /// Waits for the end of the joins of `room` that have begun, or of one after which we `are_in`.
    pub async fn ended(&self, room: &RoomId, are_in: impl Fn() -> bool) {
        let begun = Vec::from_iter(self.0.borrow().iter().filter(|it| it.room == room).cloned());
        let is_begun = |join: &Arc<BegunJoin>| begun.iter().any(|it| Arc::ptr_eq(it, join));
        self.0.subscribe().wait_for(|all| !all.iter().any(is_begun) || are_in()).await.ok();
    }
}

impl UnderWay {
    /// Waits for the end of the room's earlier joins that are `awaited`.
    pub async fn after(&self, awaited: impl Fn(&BegunJoin) -> bool) {
        let is_next = |all: &Vec<Arc<BegunJoin>>| {
            let mut earlier = all.iter().take_while(|it| !Arc::ptr_eq(it, &self.join));
            !earlier.any(|it| it.room == self.join.room && awaited(it))
        };
        self.joins.0.subscribe().wait_for(is_next).await.ok();
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.joins.0.send_modify(|all| all.retain(|it| !Arc::ptr_eq(it, &self.join)));
    }
}
