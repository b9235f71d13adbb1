//! The changes of state that have begun to wait, and have been neither signed nor refused (ruling 36).
//!
//! A client repeats a request that got 503 or no answer, and by then the backlog may be gone. The repeat is held to the
//! state that the first had seen. That is kept on disk, since a restart is one reason for a repeat.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    time::Duration,
};

use ruma::{MilliSecondsSinceUnixEpoch, OwnedUserId};
use serde::{Deserialize, Serialize};
use wade_graph::{Draft, Membership, RoomState, Slot};
use wade_store::Batch;

use super::Room;
use crate::Result;

const FIELD: &str = "unfinished edits";
/// No client goes on repeating for longer.
const REPEATED_FOR: Duration = Duration::from_hours(1);
const MOST_REMEMBERED: usize = 256;

/// A change of what others may change too.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Edit {
    sender: OwnedUserId,
    slot: Slot,
    content_hash: u64,
}

#[derive(Serialize, Deserialize)]
struct Unfinished {
    edit: Edit,
    seen: RoomState,
    came_ms: u64,
}

impl Edit {
    /// A ban is none, since it is right whatever it replaces.
    pub(super) fn of(draft: &Draft) -> Option<Self> {
        let slot = draft.slot().filter(|_| {
            draft.state_key.as_deref() != Some(draft.sender.as_str())
                && draft.stated_membership() != Some(Membership::Ban)
        })?;
        let content = serde_json::to_string(&draft.content).unwrap_or_default();
        let content_hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(content);
        Some(Self { sender: draft.sender.clone(), slot, content_hash })
    }
}

impl Room {
    /// The state that an unfinished request for the same `edit` has seen.
    pub(super) async fn seen_by_earlier(&self, edit: &Edit) -> Result<Option<RoomState>> {
        Ok(self.unfinished_edits().await?.iter().find(|it| it.edit == *edit).map(|it| it.seen))
    }

    pub(super) async fn begin_edit(&self, edit: Edit, seen: RoomState) -> Result<()> {
        self.change_unfinished_edits(|all| {
            all.drain(..(all.len() + 1).saturating_sub(MOST_REMEMBERED));
            all.push(Unfinished { edit, seen, came_ms: now_ms() });
        })
        .await
    }

    pub(super) async fn finish_edit(&self, edit: &Edit) -> Result<()> {
        self.change_unfinished_edits(|all| all.retain(|it| it.edit != *edit)).await
    }

    /// The oldest first.
    async fn unfinished_edits(&self) -> Result<Vec<Unfinished>> {
        let room = self.cache.number;
        let all = self.cache.store.read(move |store| store.room_field(room, FIELD)).await?;
        let mut all: Vec<Unfinished> = all.unwrap_or_default();
        all.retain(|it| Duration::from_millis(now_ms().saturating_sub(it.came_ms)) < REPEATED_FOR);
        Ok(all)
    }

    async fn change_unfinished_edits(
        &self,
        change: impl FnOnce(&mut Vec<Unfinished>),
    ) -> Result<()> {
        let _turn = self.behind.saving_edits.lock().await;
        let (mut all, mut batch) = (self.unfinished_edits().await?, Batch::default());
        change(&mut all);
        match all.is_empty() {
            true => batch.remove_room_field(self.cache.number, FIELD),
            false => batch.set_room_field(self.cache.number, FIELD, &all),
        }
        Ok(self.cache.store.commit(batch).await.map(drop)?)
    }
}

fn now_ms() -> u64 {
    MilliSecondsSinceUnixEpoch::now().get().into()
}
