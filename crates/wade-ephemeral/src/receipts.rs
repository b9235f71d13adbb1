//! Read receipts: public or private, and for a whole room or one thread.

mod early;
mod own;
mod reserve;
mod threads;
mod unconfirmed;

use std::{
    collections::{BTreeMap, HashMap, hash_map::Entry},
    time::Duration,
};

use ruma::{
    EventId, ID_MAX_BYTES, MilliSecondsSinceUnixEpoch, OwnedRoomId, OwnedServerName, OwnedUserId,
    RoomId, ServerName, UserId,
    events::receipt::{self, ReceiptThread, ReceiptType},
};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_edus::EduHandlers;
use wade_graph::{Lookup, Slot};
use wade_http::{MatrixError, Result, each_field};
use wade_rooms::{HistoryIndex, Room, View};
use wade_store::{Batch, Store, StreamPosition, receipts::Receipt};

use self::{
    early::{Early, MOST_FOR_A_SERVER},
    own::Progress,
    reserve::Reserve,
    unconfirmed::{Unconfirmed, is_withheld},
};
use crate::sharing::{Sharing, is_remote_member, require_own_user};

const EDU_TYPE: &str = "m.receipt";
/// For each user of another server, which can invent any number of threads that we know nothing of.
const MAX_UNKNOWN_THREADS: u32 = 20;
const PER_COMMIT: usize = 500;
/// One receipt, with its list of events. Real ones have about 100 bytes.
const MAX_BYTES: usize = 64 << 10;
/// A stored receipt has up to four IDs.
const MAX_ROW_BYTES: usize = 4 * ID_MAX_BYTES;

/// Cheap to clone.
#[derive(Clone)]
pub struct Receipts {
    store: Store,
    sharing: Sharing,
    unconfirmed: Unconfirmed,
    reserve: Reserve,
    early: Early,
}

/// One receipt of an EDU: its user, the event that it names, and the rest.
type Claimed = (OwnedUserId, String, receipt::Receipt);

/// For each room of ours that an EDU names.
type Claims = BTreeMap<OwnedRoomId, Vec<Claimed>>;

/// Unlike ruma's, it takes any string for an event ID, as Synapse does.
#[derive(Deserialize)]
struct ReceiptData {
    data: receipt::Receipt,
    event_ids: Vec<String>,
}

impl Receipts {
    pub(crate) fn start(store: Store, sharing: Sharing, handlers: &EduHandlers) -> Self {
        let unconfirmed = Unconfirmed::start(store.clone(), sharing.all_rooms());
        let receipts = Self {
            store,
            sharing,
            unconfirmed,
            reserve: Reserve::default(),
            early: Early::default(),
        };
        let receiver = receipts.clone();
        handlers.register_raw(EDU_TYPE, move |origin, content| {
            let claimed = receiver.claimed_in(&origin, content)?;
            Ok(receiver.clone().receive(origin, claimed))
        });
        receipts
    }

    /// Fails unless `user`, who is one of ours, is in the room.
    pub async fn require_joined(&self, room: &RoomId, user: &UserId) -> Result<()> {
        self.sharing.joined_room(room, user).await.map(drop)
    }

    /// Those of `receipts` that may be given out with their rooms as they were at `position`: not
    /// those of users who may have been invented while a state was partial. This blocks.
    pub fn without_invented(
        &self,
        receipts: Vec<Receipt>,
        position: StreamPosition,
    ) -> wade_rooms::Result<Vec<Receipt>> {
        let mut kept = Vec::new();
        for of_room in receipts.chunk_by(|one, next| one.room_id == next.room_id) {
            let id = &of_room[0].room_id;
            let room = self.unconfirmed.may_be_in(id).then(|| self.sharing.room(id)).flatten();
            let view = room.as_ref().map(|room| room.view());
            let mark = view.as_ref().map(|view| view.mark(position)).transpose()?.flatten();
            let (then, mut awaits_the_state) = (view.zip(mark.map(|mark| mark.state)), false);
            for receipt in of_room {
                match &then {
                    Some((view, state)) if is_withheld(view, *state, &receipt.user_id)? => {
                        awaits_the_state = state.is_partial();
                    }
                    _ => kept.push(receipt.clone()),
                }
            }
            // They may be from an earlier stay, so that none has come to have the room watched.
            if let Some(room) = room.filter(|_| awaits_the_state) {
                self.unconfirmed.watch(room);
            }
        }
        Ok(kept)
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
            log_index: None,
            time: MilliSecondsSinceUnixEpoch::now().get().into(),
        };
        let (receipt, progress) = room.read(move |view| own::place(view, receipt)).await?;
        if let ReceiptThread::Thread(root) = thread {
            let (root, event) = (root.clone(), event.to_owned());
            if !room.read(move |view| threads::is_known(view, &root, event)).await? {
                return Err(MatrixError::invalid_param("The room has no such thread"));
            }
        }
        let mut batch = Batch::default();
        match progress {
            Progress::Further => batch.set_receipt(&receipt, None),
            Progress::Renewed => batch.renew_receipt(&receipt),
            Progress::None => return Ok(()),
        }
        match receipt.is_private || progress == Progress::Renewed {
            true => Ok(self.store.commit(batch).await.map(drop)?),
            false => self.sharing.commit_receipt(batch, &receipt).await,
        }
    }

    /// The well-formed receipts of `origin`'s own users. Only public receipts are federated, and few
    /// are read in a room that `origin` is not in yet.
    fn claimed_in(&self, origin: &ServerName, content: &RawValue) -> Result<Claims> {
        let mut all = Claims::new();
        each_field(content.get(), |room, by_type| {
            let room = RoomId::parse(room).ok().and_then(|id| self.sharing.room(&id));
            let Some(room) = room else { return Ok(()) };
            let claimed = all.entry(room.id().to_owned()).or_default();
            if !room.watch().borrow().destinations.contains(origin)
                && by_type.get().len() > MOST_FOR_A_SERVER * MAX_ROW_BYTES
            {
                return Ok(());
            }
            each_field(by_type.get(), |receipt_type, by_user| match receipt_type {
                "m.read" => each_field(by_user.get(), |user, it| {
                    claimed.extend(parse(origin, user, it.get()));
                    Ok(())
                }),
                _ => Ok(()),
            })
        })?;
        Ok(all)
    }

    /// A read and a commit each take many receipts, since an EDU may have 100,000.
    async fn receive(self, origin: OwnedServerName, all: Claims) -> Result<()> {
        for (room, mut claimed) in all {
            let Some(room) = self.sharing.room(&room) else { continue };
            while !claimed.is_empty() {
                let some = claimed.split_off(claimed.len().saturating_sub(PER_COMMIT));
                let is_in = room.watch().borrow().destinations.contains(&origin);
                let early = if is_in { self.save(&room, &origin, some).await? } else { some };
                self.hold(room.id(), &origin, early);
            }
            // It may have lost its ban with a disk, and this is all that a reader shows.
            room.record_request_from(&origin).await?;
        }
        Ok(())
    }

    /// Gives those whose users are not in the room.
    async fn save(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        some: Vec<Claimed>,
    ) -> Result<Vec<Claimed>> {
        // A member has one receipt outside threads, which is smaller than its join.
        let in_threads =
            some.iter().filter(|(.., it)| matches!(it.thread, ReceiptThread::Thread(_)));
        if let count @ 1.. = in_threads.count() {
            self.spend_disk(room, origin, count).await?;
        }
        let unconfirmed = self.unconfirmed.clone();
        let check = move |view: &View| -> Result<_> {
            let (mut batch, omitted, outsiders) = checked(view, some)?;
            if omitted > 0 {
                unconfirmed.note(view, &mut batch);
            }
            Ok((batch, omitted, outsiders))
        };
        let (batch, omitted, outsiders) = room.read(check).await?;
        if omitted > 0 {
            self.spend_disk(room, origin, omitted).await?;
        }
        if !batch.is_empty() {
            self.store.commit(batch).await?;
        }
        if omitted > 0 {
            self.unconfirmed.watch(room.clone());
        }
        Ok(outsiders)
    }

    async fn spend_disk(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        receipts: usize,
    ) -> Result<()> {
        let fits = room.spend_disk(origin, receipts * MAX_ROW_BYTES).is_ok()
            || self.reserve.take(room, origin, receipts).await?;
        fits.then_some(()).ok_or_else(|| MatrixError::limit_exceeded(Duration::from_secs(1)))
    }
}

fn parse(origin: &ServerName, user: &str, json: &str) -> Option<Claimed> {
    let user = UserId::parse(user).ok().filter(|user| require_own_user(origin, user).is_ok())?;
    let json = Some(json).filter(|json| json.len() <= MAX_BYTES)?;
    let ReceiptData { data, mut event_ids } = serde_json::from_str(json).ok()?;
    let event = event_ids.pop().filter(|id| id.len() <= ID_MAX_BYTES && !id.contains('\0'))?;
    Some((user, event, data))
}

/// Saves those whose users are in the room. The event need not be here: a receipt may overtake it.
/// Also counts the users whom a partial state omits, and gives the others' back.
fn checked(view: &View, claimed: Vec<Claimed>) -> wade_rooms::Result<(Batch, usize, Vec<Claimed>)> {
    let (mut batch, mut omitted, mut outsiders) = (Batch::default(), 0, Vec::new());
    // Most are for the same few events.
    let mut places = HashMap::new();
    for (user_id, event_id, data) in claimed {
        let Ok(thread) = thread_name(&data.thread) else { continue };
        if !is_remote_member(view, &user_id)? {
            outsiders.push((user_id, event_id, data));
            continue;
        } else if matches!(
            view.lookup(view.status().state, Slot::member(&user_id))?,
            Lookup::Unknown
        ) {
            omitted += 1;
        }
        let read = EventId::parse(&event_id).ok();
        let is_known = match (&data.thread, &read) {
            (ReceiptThread::Thread(root), Some(read)) => {
                threads::is_known(view, root, read.clone())?
            }
            (ReceiptThread::Thread(_), None) => false,
            _ => true,
        };
        let receipt = Receipt {
            room_id: view.id().to_owned(),
            user_id,
            is_private: false,
            thread,
            log_index: match read.filter(|_| is_known) {
                Some(id) => match places.entry(id) {
                    Entry::Occupied(known) => *known.get(),
                    Entry::Vacant(new) => {
                        let place = view.place_for_a_receipt(new.key())?;
                        *new.insert(place.map(HistoryIndex::last_row_passed))
                    }
                },
                None => None,
            },
            event_id,
            time: data.ts.unwrap_or_else(MilliSecondsSinceUnixEpoch::now).get().into(),
        };
        batch.set_receipt(&receipt, (!is_known).then_some(MAX_UNKNOWN_THREADS));
    }
    Ok((batch, omitted, outsiders))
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
