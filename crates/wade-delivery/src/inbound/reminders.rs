//! Signs that a room which we have no record of counts one of our users in.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, ServerName, UserId};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::mpsc;
use wade_graph::{MAX_PDU_BYTES, Membership};

/// How many are looked into at once. Anybody can send one, and one that is dropped comes again.
const MAX_OPEN: usize = 256;
const MAX_OPEN_FOR_ONE_ORIGIN: usize = 32;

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
}

impl Reminders {
    pub fn new(us: OwnedServerName) -> (Self, mpsc::Receiver<Reminder>) {
        let (sender, receiver) = mpsc::channel(MAX_OPEN);
        (Self { us, open: Arc::default(), sender }, receiver)
    }

    /// A Wade server that finds us absent pushes us our own users' joins.
    pub(super) fn find_in(&self, pdus: &[Box<RawValue>], room: &RoomId, origin: &ServerName) {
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
