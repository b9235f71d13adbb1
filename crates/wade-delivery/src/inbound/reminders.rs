//! Signs that a room which we have no record of counts one of our users in.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::{sync::mpsc, time::Instant};
use wade_graph::{MAX_PDU_BYTES, Membership};

/// How many are looked into at once. Anybody can send one, and one that is dropped comes again.
const MAX_OPEN: usize = 256;
const MAX_OPEN_FOR_ONE_ORIGIN: usize = 32;

/// Each may have a plain server put together the state of a huge room, only for us to refuse it.
const BETWEEN_SIGHTINGS: Duration = Duration::from_hours(1);
const ROOMS_REMEMBERED: usize = 4096;

/// A plain server has pushed us an event, or a receipt, of a room that we have no record of. The state there
/// would show whether that is for a user of ours. Nothing of this has been checked.
pub struct Sighting {
    pub origin: OwnedServerName,
    pub room: OwnedRoomId,
    /// The event has one of these, depending on the version of the room.
    pub ids: Vec<OwnedEventId>,
    /// Whether we have been told only the event's ID, in a receipt.
    pub is_unseen: bool,
    pub at: Instant,
}

/// Each has its own turn, since a receipt may be for an event from before our users joined.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Sign {
    Event,
    Receipt,
}

/// A claim by `origin`, of which nothing has been checked. It is open until this is dropped.
pub struct Reminder {
    pub origin: OwnedServerName,
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    pub join: Box<RawValue>,
    _open: Arc<Subject>,
}

type Subject = (OwnedServerName, OwnedRoomId, OwnedUserId);

#[derive(Clone)]
pub struct Reminders {
    us: OwnedServerName,
    open: Arc<Mutex<Vec<Weak<Subject>>>>,
    sender: mpsc::Sender<Reminder>,
    sightings: mpsc::Sender<Sighting>,
    last_sighted: Arc<Cache<(OwnedRoomId, Sign), Instant>>,
}

impl Reminders {
    pub fn new(us: OwnedServerName) -> (Self, mpsc::Receiver<Reminder>, mpsc::Receiver<Sighting>) {
        let ((sender, reminded), (sightings, sighted)) =
            (mpsc::channel(MAX_OPEN), mpsc::channel(MAX_OPEN));
        let last_sighted = Cache::new(ROOMS_REMEMBERED).into();
        (Self { us, open: Arc::default(), sender, sightings, last_sighted }, reminded, sighted)
    }

    /// A plain server sends no reminders, but pushes us the events of a room that counts us in.
    pub(super) fn note_sighting(
        &self,
        sign: Sign,
        ids: Vec<OwnedEventId>,
        room: &RoomId,
        origin: &ServerName,
    ) {
        let (at, key) = (Instant::now(), (room.to_owned(), sign));
        let is_due = self.last_sighted.get(&key).is_none_or(|last| at - last > BETWEEN_SIGHTINGS);
        if is_due && !ids.is_empty() {
            let sighting = Sighting {
                origin: origin.to_owned(),
                room: room.to_owned(),
                ids,
                is_unseen: sign == Sign::Receipt,
                at,
            };
            if self.sightings.try_send(sighting).is_ok() {
                self.last_sighted.insert(key, at);
            }
        }
    }

    /// A Wade server that finds us absent pushes us our own users' joins.
    pub fn find_in(&self, pdus: &[Box<RawValue>], room: &RoomId, origin: &ServerName) {
        #[derive(Deserialize)]
        struct Member {
            sender: OwnedUserId,
            content: Content,
        }
        #[derive(Deserialize)]
        struct Content {
            membership: Membership,
        }
        for pdu in pdus.iter().filter(|pdu| pdu.get().len() <= MAX_PDU_BYTES) {
            if let Ok(Member { sender, content }) = serde_json::from_str(pdu.get())
                && (sender.server_name(), content.membership) == (&*self.us, Membership::Join)
            {
                self.raise(origin, room, &sender, pdu);
            }
        }
    }

    fn raise(&self, origin: &ServerName, room: &RoomId, user: &UserId, join: &RawValue) {
        let subject = Arc::new((origin.to_owned(), room.to_owned(), user.to_owned()));
        let mut open = self.open.lock();
        open.retain(|subject| subject.strong_count() > 0);
        let theirs =
            Vec::from_iter(open.iter().filter_map(Weak::upgrade).filter(|it| it.0 == origin));
        if open.len() < MAX_OPEN
            && theirs.len() < MAX_OPEN_FOR_ONE_ORIGIN
            && !theirs.contains(&subject)
        {
            open.push(Arc::downgrade(&subject));
            let (origin, room, user) = Subject::clone(&subject);
            let reminder = Reminder { origin, room, user, join: join.to_owned(), _open: subject };
            self.sender.try_send(reminder).ok();
        }
    }
}
