//! Erasing content from the disk. Until then a redaction is only applied when its target is read.

use std::{collections::BTreeMap, sync::Arc};

use ruma::{OwnedEventId, events::TimelineEventType::RoomServerAcl};
use wade_graph::{Body, Event, EventHash, EventIndex, Graph, Membership};
use wade_store::StreamPosition;

use crate::{Result, cache::ReadCache, engine::Engine};

/// What is to be erased or removed in one commit.
pub(super) struct Edits {
    /// It has all that the engine has, since nothing is uncommitted at the start of a turn.
    cache: ReadCache,
    erased: Vec<Arc<Event>>,
    removed: BTreeMap<EventIndex, EventHash>,
}

impl Edits {
    pub(super) fn new(engine: &Engine) -> Self {
        Self { cache: engine.base.cache().clone(), erased: Vec::new(), removed: BTreeMap::new() }
    }

    pub(super) fn erase(&mut self, event: &Event) -> Result<()> {
        let redacted = self.cache.redacted_copy(event);
        // A copy that came without its content would still be replaced by an intact one.
        if redacted.size() != event.size() || self.cache.body(event.index)? == Body::Redacted {
            self.erased.push(redacted);
        }
        Ok(())
    }

    pub(super) fn remove(&mut self, event: &Event) {
        self.removed.insert(event.index, event.hash());
    }
}

impl Engine {
    /// Erases some of the events that were redacted by `until`, and says whether there may be more.
    /// Call it first in a turn.
    pub(crate) fn erase_redacted(&mut self, until: StreamPosition) -> Result<bool> {
        // The redaction could still be withdrawn.
        if self.base.join.is_partial() || self.base.agenda.reauth.is_under_way() {
            return Ok(false);
        }
        let (cache, mut edits) = (self.base.cache().clone(), Edits::new(self));
        let most = cache.store.make_room_to_delete(cache.tuning.sweep_rows)?;
        let due = cache.store.erasures(cache.number, until, most)?;
        for &(hash, at) in &due {
            self.base.buffer.batch.remove_erasure(cache.number, hash, at);
            let Some(target) = stored(&edits.cache, hash)? else { continue };
            if edits.cache.redaction_of(&target)?.is_some() {
                if is_erasable(&target) {
                    edits.erase(&target)?;
                }
            } else if self.has_pending_redaction(hash)? {
                self.base.buffer.batch.add_erasure(cache.number, hash);
            }
        }
        self.commit_edits(edits)?;
        Ok(!due.is_empty())
    }

    /// Erases those of `events` that can be, with no redaction. Nothing may be uncommitted.
    pub(crate) fn erase_all(&mut self, events: &[Arc<Event>]) -> Result<()> {
        let mut edits = Edits::new(self);
        events.iter().filter(|it| is_erasable(it)).try_for_each(|it| edits.erase(it))?;
        self.commit_edits(edits)
    }

    fn has_pending_redaction(&self, target: EventHash) -> Result<bool> {
        for redaction in self.base.cache().store.redactions(self.base.cache().number, target)? {
            if self.base.pending.get(self.base.buffer.event(redaction)?.id()).is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// If `event` is a redaction in force, erases its target, which would otherwise show its content
    /// again once `event` has gone. Says whether `event` may go.
    pub(super) fn finish_redaction(&self, event: &Event, edits: &mut Edits) -> Result<bool> {
        let cache = self.base.cache();
        let target = event.is_redaction().then(|| cache.store.target_of(cache.number, event.index));
        let target = target.transpose()?.flatten().map(|hash| stored(&edits.cache, hash));
        let Some(target) = target.transpose()?.flatten() else { return Ok(true) };
        if edits.cache.redaction_of(&target)?.is_none_or(|it| it.index != event.index) {
            return Ok(true);
        }
        if is_erasable(&target) {
            edits.erase(&target)?;
        }
        Ok(is_erasable(&target))
    }

    /// Commits at once, since the rest of the turn must not find what has gone.
    pub(super) fn commit_edits(&mut self, Edits { erased, removed, .. }: Edits) -> Result<()> {
        for event in &erased {
            if event.is_join_that_can_lose_its_authorizer(self.base.version)
                && let Some(authorizer) = self.base.buffer.event(event.index)?.authorizer()
            {
                self.base.buffer.note_authorizer(event.index, &authorizer);
            }
        }
        self.save_parts();
        self.base.buffer.commit_with_removals(&erased, &removed)
    }

    /// See [`crate::Room::erase_again`]. Call it first in a turn.
    pub(crate) fn erase_again(&mut self, ids: &[OwnedEventId]) -> Result<()> {
        let mut events = Vec::new();
        for id in ids {
            events.extend(
                self.base.buffer.find(id)?.map(|it| self.base.buffer.event(it)).transpose()?,
            );
        }
        self.erase_all(&events)
    }
}

fn stored(cache: &ReadCache, hash: EventHash) -> Result<Option<Arc<Event>>> {
    cache.store.index_of(cache.number, hash)?.map(|index| cache.event(index)).transpose()
}

/// We authorize events by what was sent, redacted or not, so that must stay for all to agree.
fn is_erasable(event: &Event) -> bool {
    let is_plain_invite = event.membership() == Some(Membership::Invite)
        && !event.content().get().contains("third_party_invite");
    is_plain_invite || !event.loses_rules_when_redacted() && *event.kind() != RoomServerAcl
}
