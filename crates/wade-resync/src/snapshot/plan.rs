//! What the state source knows of its own snapshot: where it is cut, and who has asked for it.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};

use parking_lot::Mutex;
use ruma::{OwnedEventId, OwnedServerName, RoomId};
use tokio::time::Instant;
use wade_graph::{Change, Digest, EventIndex, FullState, Identity, Prefix, Subtree};
use wade_protocol::manifest::Manifest;
use wade_rooms::{KnownHashes, LogIndex, PackedEvent, Result, View};

use super::{
    chunk::{Events, MAX_JSON_BYTES},
    pass::Pass,
};
use crate::large_answer::Listing;

/// A chunk is then about 700 kB at most, and a sixteenth of that at least.
const MEMBERS_PER_CHUNK: u32 = 2048;

/// A snapshot is replaced once this many members have changed, and serves states within twice
/// as many.
const MAX_DRIFT: usize = 1000;

const SEEDERS_NAMED: usize = 5;

pub(super) struct Plan {
    pub(super) id: u32,
    /// Until then it is not replaced for being [tainted](Self::is_tainted).
    pub(super) kept_until: Instant,
    state: FullState,
    /// The members, or the whole state if a newcomer does not have the rest from its join.
    chunked: Prefix,
    subtrees: Vec<Subtree>,
    /// Where the log ended at the cut. Once that has expired, `state` may no longer be readable.
    log_end: LogIndex,
    /// No chunk was packed before this event came.
    cut_after: EventIndex,
    /// What the redactions since then had done already, and so is in no chunk.
    redacted_at_cut: BTreeSet<OwnedEventId>,
    /// What a newcomer has from its join, with its auth chain.
    spine: HashSet<EventIndex>,
    /// The latest last.
    askers: Mutex<VecDeque<OwnedServerName>>,
    /// For as long as its chunks are being packed.
    pub(super) hashes: Mutex<KnownHashes>,
}

impl Plan {
    pub(super) fn cut(view: &View, state: FullState, kept_until: Instant) -> Result<Self> {
        let mut spine = HashSet::from_iter(view.sent_with_a_join(state.state())?);
        spine.extend(view.auth_chain(spine.clone())?);
        let chunked =
            if view.has_much_other_state(state.state())? { Prefix::ALL } else { Prefix::MEMBERS };
        let subtrees = state.state().subtrees(view, chunked, MEMBERS_PER_CHUNK)?;
        let cut_after = view.status().heads.iter().copied().min().unwrap_or(EventIndex(0));
        let redacted_at_cut = view.state_redacted_since(cut_after)?;
        let (id, askers) = (rand::random(), Mutex::default());
        Ok(Self {
            id,
            kept_until,
            state,
            chunked,
            subtrees,
            log_end: view.status().log_end,
            cut_after,
            redacted_at_cut,
            spine,
            askers,
            hashes: Mutex::default(),
        })
    }

    /// Whether a chunk may have content that has been redacted since it was packed.
    pub(super) fn is_tainted(&self, view: &View) -> Result<bool> {
        Ok(!view.state_redacted_since(self.cut_after)?.is_subset(&self.redacted_at_cut))
    }

    pub(super) fn is_near(&self, view: &View, state: FullState) -> Result<bool> {
        Ok(self.log_end >= view.status().horizon.shown_from
            && self.changes(view, state, MAX_DRIFT)?.is_some())
    }

    pub(super) fn manifest(
        &self,
        view: &View,
        room: &RoomId,
        state: FullState,
        asker: OwnedServerName,
        identity: &Identity,
    ) -> Result<Option<Manifest>> {
        let Some(changes) = self.changes(view, state, 2 * MAX_DRIFT)? else { return Ok(None) };
        let old = || changes.iter().filter_map(|change| change.old);
        let new = || changes.iter().filter_map(|change| change.new);
        let in_chunks = HashSet::from_iter(old().map(|entry| entry.event));
        let roots = Vec::from_iter(new().map(|entry| entry.event));
        let hashes = &mut KnownHashes::default();
        let Some(events) = self.with_chains(view, &roots, &in_chunks, hashes)? else {
            return Ok(None);
        };
        let rest =
            (self.chunked == Prefix::MEMBERS).then(|| state.entries(view, Prefix::NOT_MEMBERS));
        let added = rest.into_iter().flatten().chain(new().map(Ok));
        let Some(access) = view.state_access(&asker, None)? else { return Ok(None) };
        Ok(Some(Manifest {
            id: self.id,
            key_id: identity.key_id(),
            pass: Some(Pass { room, snapshot: self.id, holder: &asker }.signed_by(identity)),
            chunks: self.subtrees.iter().map(Into::into).collect(),
            seeders: self.seeders_for(asker),
            removed: old().map(|entry| entry.hash.event_id()).collect(),
            added: added.map(|entry| Ok(entry?.hash.event_id())).collect::<Result<_>>()?,
            redacted: view.state_redacted_since(self.cut_after)?,
            pdus: access.copies(events.iter().map(|event| event.index))?,
        }))
    }

    /// In the order in which newcomers ask for them.
    pub(super) fn chunks(&self) -> Vec<Digest> {
        self.subtrees.iter().map(|subtree| subtree.digest).collect()
    }

    /// `None` if there is no such chunk, or it would be too large.
    pub(super) fn events_of(&self, view: &View, digest: Digest) -> Result<Option<Events>> {
        let Some(subtree) = self.subtrees.iter().find(|subtree| subtree.digest == digest) else {
            return Ok(None);
        };
        let members = self.state.entries(view, subtree.prefix).map(|entry| Ok(entry?.event));
        let members = members.collect::<Result<Vec<_>>>()?;
        let events = self.with_chains(view, &members, &HashSet::new(), &mut self.hashes.lock())?;
        let members = HashSet::<_>::from_iter(members);
        let listed = |event: PackedEvent| match members.contains(&event.index) {
            true => (Listing::State, event),
            false => (Listing::AuthChain, event),
        };
        Ok(events.map(|events| events.into_iter().map(listed).collect()))
    }

    /// `roots` and what they cite, as far as the spine and the `known`.
    #[expect(
        clippy::disallowed_methods,
        reason = "chunks are packed once, and served only to members"
    )]
    fn with_chains(
        &self,
        view: &View,
        roots: &[EventIndex],
        known: &HashSet<EventIndex>,
        hashes: &mut KnownHashes,
    ) -> Result<Option<Vec<PackedEvent>>> {
        let (mut events, mut bytes) = (HashMap::new(), 0);
        let (mut next, mut seen) = (roots.to_vec(), HashSet::<_>::from_iter(roots.to_vec()));
        while !next.is_empty() && bytes <= MAX_JSON_BYTES {
            next.sort_unstable();
            view.visit_packed(&std::mem::take(&mut next), hashes, |event| {
                let cited = event.auth.iter().copied();
                let is_new = |cited: &_| !self.spine.contains(cited) && !known.contains(cited);
                next.extend(cited.filter(|cited| is_new(cited) && seen.insert(*cited)));
                bytes += event.pdu.json_bytes();
                events.extend((bytes <= MAX_JSON_BYTES).then_some((event.index, event)));
            })?;
        }
        Ok((bytes <= MAX_JSON_BYTES).then(|| chain_by_chain(roots, events)))
    }

    fn changes(&self, view: &View, state: FullState, limit: usize) -> Result<Option<Vec<Change>>> {
        let mut changes = Vec::new();
        self.state.state().visit_diff(view, state.state(), self.chunked, &mut |change| {
            changes.extend((changes.len() <= limit).then_some(change));
        })?;
        Ok((changes.len() <= limit).then_some(changes))
    }

    /// Each newcomer draws on the few before it, so none has more than a few drawing on it.
    fn seeders_for(&self, asker: OwnedServerName) -> Vec<OwnedServerName> {
        let mut askers = self.askers.lock();
        askers.retain(|earlier| *earlier != asker);
        let seeders = askers.iter().cloned().collect();
        if askers.len() == SEEDERS_NAMED {
            askers.pop_front();
        }
        askers.push_back(asker);
        seeders
    }
}

/// Each root straight after what it cites. One user's events then compress together, one server's
/// are checked together, and whoever stores an event still has its auth events at hand.
fn chain_by_chain(
    roots: &[EventIndex],
    mut events: HashMap<EventIndex, PackedEvent>,
) -> Vec<PackedEvent> {
    let (mut ordered, mut stack) = (Vec::new(), Vec::from_iter(roots.iter().rev().copied()));
    while let Some(index) = stack.pop() {
        let mut cited = events.get(&index).into_iter().flat_map(|event| &event.auth);
        match cited.find(|cited| events.contains_key(cited)) {
            Some(&cited) => stack.extend([index, cited]),
            None => ordered.extend(events.remove(&index)),
        }
    }
    ordered
}
