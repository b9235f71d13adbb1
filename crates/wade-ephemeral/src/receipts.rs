//! Read receipts: public or private, and for a whole room or one thread.

use std::sync::Arc;

use ruma::{
    EventId, ID_MAX_BYTES, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedServerName,
    OwnedUserId, RoomId, ServerName, UserId,
    events::receipt::{self, ReceiptThread, ReceiptType},
};
use serde::Deserialize;
use serde_json::{json, value::RawValue};
use wade_edus::EduHandlers;
use wade_http::{MatrixError, Result, each_field};
use wade_rooms::{LogIndex, Room, View};
use wade_store::{Batch, Store, receipts::Receipt};

use crate::sharing::Sharing;

const EDU_TYPE: &str = "m.receipt";
/// For each user in each room. A thread whose receipt is lost to this may count as unread again.
const MAX_OWN_THREADS: u32 = 1000;
/// Other servers' users' receipts only put a picture beside a message.
const MAX_REMOTE_THREADS: u32 = 20;
const PER_COMMIT: usize = 500;
/// One receipt, with its list of events. Real ones have about 100 bytes.
const MAX_BYTES: usize = 64 << 10;

/// Cheap to clone.
#[derive(Clone)]
pub struct Receipts {
    store: Store,
    sharing: Sharing,
}

/// One receipt of an EDU: its room, its user, the event that it names, and the rest.
type Claimed = (Arc<OwnedRoomId>, OwnedUserId, String, receipt::Receipt);

/// Unlike ruma's, it takes any string for an event ID, as Synapse does.
#[derive(Deserialize)]
struct ReceiptData {
    data: receipt::Receipt,
    event_ids: Vec<String>,
}

impl Receipts {
    pub(crate) fn start(store: Store, sharing: Sharing, handlers: &EduHandlers) -> Self {
        let receipts = Self { store, sharing };
        let receiver = receipts.clone();
        handlers.register_raw(EDU_TYPE, move |origin, content| {
            let claimed = claimed_in(&origin, content)?;
            Ok(receiver.clone().receive(origin, claimed))
        });
        receipts
    }

    /// Fails unless `user`, who is one of ours, is in the room.
    pub async fn require_joined(&self, room: &RoomId, user: &UserId) -> Result<()> {
        self.sharing.joined_room(room, user).await.map(drop)
    }

    /// One of our users has read up to `event`.
    pub async fn set(
        &self,
        room_id: &RoomId,
        user: &UserId,
        receipt_type: ReceiptType,
        event: &EventId,
        thread: &ReceiptThread,
    ) -> Result<()> {
        let room = self.sharing.joined_room(room_id, user).await?;
        let named = event.to_owned();
        let event = &*room.read(move |view| view.read_with(named)).await?;
        let receipt = Receipt {
            room_id: room_id.to_owned(),
            user_id: user.to_owned(),
            is_private: receipt_type != ReceiptType::Read,
            thread: thread_name(thread)?,
            event_id: event.to_string(),
            log_index: Some(own_log_index(&room, event).await?),
            time: MilliSecondsSinceUnixEpoch::now().get().into(),
        };
        let mut batch = Batch::default();
        batch.set_receipt(&receipt, MAX_OWN_THREADS);
        self.store.commit(batch).await?;
        if receipt.is_private {
            return Ok(());
        }

        let mut data = json!({ "ts": receipt.time });
        receipt.thread.into_iter().for_each(|thread| data["thread_id"] = thread.into());
        let read = json!({ user: { "event_ids": [event], "data": data } });
        self.sharing.send([room_id], EDU_TYPE, &json!({ room_id: { "m.read": read } }))
    }

    async fn receive(self, origin: OwnedServerName, all: Vec<Claimed>) -> Result<()> {
        for some in all.chunks(PER_COMMIT) {
            let mut batch = Batch::default();
            for claimed in some {
                match self.check(&origin, claimed.clone()).await {
                    Ok(receipt) => batch.set_receipt(&receipt, MAX_REMOTE_THREADS),
                    Err(error) if error.status().is_server_error() => return Err(error),
                    Err(error) => tracing::debug!(%origin, %error, "a receipt is invalid"),
                }
            }
            if !batch.is_empty() {
                self.store.commit(batch).await?;
            }
        }
        Ok(())
    }

    /// The event need not be here: a receipt may overtake it.
    async fn check(
        &self,
        origin: &OwnedServerName,
        (room_id, user_id, event_id, data): Claimed,
    ) -> Result<Receipt> {
        let room = self.sharing.remote_room(origin, &room_id, &user_id).await?;
        Ok(Receipt {
            room_id: room.id().to_owned(),
            user_id,
            is_private: false,
            thread: thread_name(&data.thread)?,
            log_index: match event_id.parse() {
                Ok(id) => log_index(&room, id).await?.flatten(),
                Err(_) => None,
            },
            event_id,
            time: data.ts.unwrap_or_else(MilliSecondsSinceUnixEpoch::now).get().into(),
        })
    }
}

/// The well-formed receipts of `origin`'s own users. Only public receipts are federated.
fn claimed_in(origin: &ServerName, content: &RawValue) -> Result<Vec<Claimed>> {
    let (mut all, parse) = (Vec::new(), |room: &Arc<OwnedRoomId>, user: &str, json: &str| {
        let user = UserId::parse(user).ok().filter(|user| user.server_name() == origin)?;
        let json = Some(json).filter(|json| json.len() <= MAX_BYTES)?;
        let ReceiptData { data, mut event_ids } = serde_json::from_str(json).ok()?;
        let event = event_ids.pop().filter(|id| id.len() <= ID_MAX_BYTES && !id.contains('\0'))?;
        Some((room.clone(), user, event, data))
    });
    each_field(content.get(), |room, by_type| {
        let Ok(room) = RoomId::parse(room).map(Arc::new) else { return Ok(()) };
        each_field(by_type.get(), |receipt_type, by_user| match receipt_type {
            "m.read" => each_field(by_user.get(), |user, it| {
                all.extend(parse(&room, user, it.get()));
                Ok(())
            }),
            _ => Ok(()),
        })
    })?;
    Ok(all)
}

fn thread_name(thread: &ReceiptThread) -> Result<Option<String>> {
    match thread {
        ReceiptThread::Unthreaded => Ok(None),
        ReceiptThread::Main => Ok(thread.as_str().map(String::from)),
        ReceiptThread::Thread(root) if root.as_str().len() <= ID_MAX_BYTES => {
            Ok(Some(root.to_string()))
        }
        _ => Err(MatrixError::invalid_param("`thread_id` must be `main` or an event ID")),
    }
}

/// `None` if the room lacks the event, and `Some(None)` if it has it outside the log.
async fn log_index(room: &Room, id: OwnedEventId) -> Result<Option<Option<LogIndex>>> {
    let find = move |view: &View| {
        let meta = view.find(&id)?.map(|event| view.meta(event.index)).transpose()?;
        Ok(meta.map(|meta| meta.log_index.or(meta.shown_early)))
    };
    room.read(find).await
}

/// An event outside the log, such as state from before a join, comes before all that is in it.
async fn own_log_index(room: &Room, event: &EventId) -> Result<LogIndex> {
    let found = log_index(room, event.to_owned()).await?;
    match found.ok_or_else(|| MatrixError::not_found("No such event"))? {
        Some(row) => Ok(room.read(move |view| view.last_row_read_with(row)).await?),
        None => Ok(LogIndex::MIN),
    }
}
