//! The receipts that a room with partial state still takes once it is over its share of the disk.
//!
//! One server can use up that share with invented readers. A receipt that is refused holds up all else
//! from its server, so the others must not pay for that.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName};
use wade_rooms::{Result, Room, View};
use wade_store::StreamPosition;

use super::PER_COMMIT;

/// It is divided equally among the servers that have receipts in the room. Thousands of names that
/// come one after another get less than ten times as much together.
const RECEIPTS: usize = 10_000;

/// How many receipts each server has in a room. One that has replaced another may count again.
type Counts = HashMap<OwnedServerName, usize>;

/// Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct Reserve(Arc<Mutex<HashMap<OwnedRoomId, Counts>>>);

impl Reserve {
    /// Says whether `origin` stays within its part with `more` receipts, and if so counts them.
    pub(super) async fn take(
        &self,
        room: &Room,
        origin: &OwnedServerName,
        more: usize,
    ) -> Result<bool> {
        if !room.status().state.is_partial() {
            self.0.lock().remove(room.id());
            return Ok(false);
        }
        let is_counted = self.0.lock().contains_key(room.id());
        let stored = if is_counted { Counts::new() } else { room.read(count).await? };
        let mut rooms = self.0.lock();
        let counts = rooms.entry(room.id().to_owned()).or_insert(stored);
        let after = *counts.entry(origin.clone()).or_default() + more;
        let fits = after <= RECEIPTS / counts.len();
        if fits {
            counts.insert(origin.clone(), after);
        }
        Ok(fits)
    }
}

fn count(view: &View) -> Result<Counts> {
    let (mut counts, mut next) = (Counts::new(), Some(StreamPosition::default()));
    while let Some(after) = next {
        let page;
        (page, next) =
            view.store().page_of_public_receipts([view.id()], after, PER_COMMIT as u32)?;
        for receipt in page {
            *counts.entry(receipt.user_id.server_name().to_owned()).or_default() += 1;
        }
    }
    Ok(counts)
}
