//! The logic of one room. It has no clock, socket or task: it is called, and then told to commit.
//!
//! A peer's event goes through [`receive`], and our own users' events start in [`send`].
//! [`partial_state`] covers a join until the room has full state, and [`backfill`] what came before it.

mod backfill;
mod buffer;
mod loader;
mod partial_state;
mod receive;
mod recovery;
mod saved;
mod send;

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Instant,
};

use ruma::OwnedServerName;
use serde::{Deserialize, Serialize};
use wade_graph::{Edits, EventIndex, Identity, Prefix, RoomState, RoomVersion, State};
use wade_store::{
    StreamPosition,
    rooms::{ClientTransaction, LogIndex, Mark, OutboxIndex},
};

use self::{
    backfill::redaction::LevelsInForce,
    buffer::WriteBuffer,
    partial_state::{
        bridges::Bridges, join::PartialJoin, reauthorize::Reauthorization,
        unconfirmed_auth::UnconfirmedAuth,
    },
    receive::{
        authorize::AuthMode,
        current_state::BackgroundMerge,
        early_messages::EarlyMessages,
        heads::{Behind, Heads},
        pending::Pending,
        resolve::Merges,
        sender_order::{LastShownBySender, Signed, Skips},
        tips::TipTracker,
    },
    recovery::join_confirmation::JoinConfirmation,
    saved::Saved,
    send::{announce::Acl, departures::Departures, rejoin::LastSentByUser, removals::Removals},
};
pub(crate) use self::{
    backfill::{history::gap_field, redaction::too_late_field},
    buffer::Demand,
    loader::Loader,
    partial_state::supplied_state::{SUPPLIED_FIELD, SuppliedAt},
    receive::resolve::MergeJob,
    send::{local::create_event, merge::moderators_in},
};
pub use self::{
    backfill::{
        history::{Backfilled, Gap, History, Stop},
        join_boundary::JoinBoundary,
    },
    partial_state::{
        forgery::Authenticity, gather::MemberBatch, join::Members, unproven::Unproven,
    },
    receive::intake::Arrival,
    send::{merge::is_dummy, removals::Removal},
};
use crate::{Destinations, Result, Resync, Status, Unchecked, cache::ReadCache};

pub(crate) struct Engine {
    version: RoomVersion,
    identity: Arc<Identity>,
    buffer: WriteBuffer,

    progress: Saved<Progress>,
    heads: Saved<Heads>,
    behind: Saved<Behind>,
    bridges: Saved<Bridges>,
    skips: Saved<Option<Skips>>,
    last_sent: Saved<LastSentByUser>,
    /// `Some` exactly while the state is partial.
    partial: Saved<Option<PartialJoin>>,
    supplied: Saved<SuppliedAt>,
    unchecked: Saved<Unchecked>,
    forgeries: Saved<BTreeSet<EventIndex>>,
    unproven: Saved<Arc<Unproven>>,
    unconfirmed_auth: Saved<UnconfirmedAuth>,
    confirmation: Saved<JoinConfirmation>,
    via: Saved<Arc<[OwnedServerName]>>,
    gaps: HashMap<u32, (Saved<Gap>, Saved<LevelsInForce>)>,
    destinations: Destinations,
    pending: Pending,
    tips: TipTracker,
    removals: Removals,
    departures: Departures,

    /// What can be worked out again after a restart.
    reauth: Option<Reauthorization>,
    /// Where the review must begin again, and how far it has come.
    rewind: Option<LogIndex>,
    reauthorized_until: Option<LogIndex>,
    resync: Option<Resync>,
    last_shown: Option<LastShownBySender>,
    signed: Signed,
    early: EarlyMessages,
    merges: Merges,
    background: BackgroundMerge,
    local_members: u32,

    /// The last mark that was committed, and the state that memberships and audience reflect.
    marked: (StreamPosition, Mark),
    announced: RoomState,
    acl: Acl,

    /// The client transactions of this commit.
    transactions: HashMap<ClientTransaction, EventIndex>,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    /// See [`receive::current_state`].
    state: State,
    is_interim: bool,
    log_end: LogIndex,
    withdrawals: u64,
    outbox_end: OutboxIndex,
    join_boundary: JoinBoundary,
    /// No review goes back beyond this: the start of the stay, or the end of an import.
    floor: LogIndex,
    /// Where the review that is under way began.
    reauth_start: Option<LogIndex>,
    /// Whether a witness has corrected an anchor since the last review ended.
    was_state_corrected: bool,
    /// Where the outbox ended when this stay began.
    outbox_floor: OutboxIndex,
    /// Since the last review, an auth event has got back something that the rules read.
    has_restored: bool,
    /// The first of the participations since we last had full state.
    provisional_since: Option<u32>,
    /// The row of the last event that soft-failed.
    last_soft_failure: LogIndex,
}

impl Engine {
    /// Picks up where the last commit left off. A room with no commits yet is empty.
    pub(crate) fn load(cache: ReadCache, identity: Arc<Identity>) -> Result<Self> {
        let (store, room) = (&cache.store, cache.number);
        let progress: Saved<Progress> = Saved::load(&cache, "progress")?;
        let partial: Saved<Option<PartialJoin>> = Saved::load(&cache, "partial join")?;
        let state = AuthMode::of(&partial).knowing(progress.state);
        let mark = Mark { log_end: progress.log_end, state, withdrawals: progress.withdrawals };
        let marked = store.mark(room, StreamPosition(u64::MAX))?;
        let mut engine = Self {
            version: cache.version,
            heads: Saved::load(&cache, "heads")?,
            behind: Saved::load(&cache, "behind")?,
            bridges: Saved::load(&cache, "bridges")?,
            skips: Saved::load(&cache, "leaps")?,
            last_sent: Saved::load(&cache, "partings")?,
            supplied: Saved::load(&cache, SUPPLIED_FIELD)?,
            unchecked: Saved::load(&cache, "unchecked anchors")?,
            forgeries: Saved::load(&cache, "forgeries")?,
            unproven: Saved::load(&cache, "unproven")?,
            unconfirmed_auth: Saved::load(&cache, "suspects")?,
            confirmation: Saved::load(&cache, "reception")?,
            via: Saved::load(&cache, "via")?,
            gaps: HashMap::new(),
            destinations: store.destinations(room)?.into_iter().collect(),
            pending: store.pending(room)?.into_iter().collect(),
            reauth: None,
            rewind: progress.reauth_start,
            reauthorized_until: None,
            resync: None,
            last_shown: None,
            signed: Signed::new(),
            early: EarlyMessages::default(),
            tips: TipTracker::load(&cache)?,
            removals: Removals::load(&cache)?,
            departures: Departures::load(&cache)?,
            merges: Merges::default(),
            background: BackgroundMerge::default(),
            local_members: state.known_on(&cache, &identity.server_name)?.joined,
            marked: marked.unwrap_or((StreamPosition::default(), mark)),
            announced: state,
            acl: Acl::default(),

            transactions: HashMap::new(),
            progress,
            partial,
            identity,
            buffer: WriteBuffer::load(cache)?,
        };
        engine.gap(engine.progress.log_end.participation())?;
        engine.resume_resync()?;
        engine.refresh_acl()?;
        engine.check_all_unconfirmed_auth()?;
        engine.resume_seeking_holes()?;
        Ok(engine)
    }

    /// Lists a new room among the server's.
    pub(crate) fn register(&mut self) {
        let ReadCache { number, id, version, .. } = &self.buffer.cache;
        self.buffer.batch.add_room(*number, id, *version);
    }

    pub(crate) fn cache(&self) -> &ReadCache {
        &self.buffer.cache
    }

    pub(crate) fn identity(&self) -> &Arc<Identity> {
        &self.identity
    }

    /// Whether there is more to do without any new input.
    pub(crate) fn has_work(&self) -> bool {
        let may_resume = self.pending.has_deferred() && self.heads.vacancies() > 0;
        self.pending.ready() > 0
            || may_resume
            || self.can_reauthorize()
            || self.needs_background_merge()
    }

    /// When there will be more to do without any new input, as of a turn that ended `now`.
    pub(crate) fn next_due(&self, now: Instant) -> Option<Instant> {
        self.early.next_due().into_iter().chain(self.merges.next_due(now)).min()
    }

    pub(crate) fn edit_state(&mut self, state: State, edits: Edits) -> Result<State> {
        state.edited(&mut self.buffer, edits)
    }

    /// Returns once everything is on disk.
    pub(crate) fn commit(&mut self) -> Result<()> {
        self.flush_sender_order_if_due();
        self.follow_removals()?;
        self.refresh_acl()?;
        let mark = self.mark();
        let is_news = mark != self.marked.1;
        let WriteBuffer { cache, batch, .. } = &mut self.buffer;
        if is_news {
            batch.add_mark(cache.number, &cache.id, mark);
        }
        self.progress.save(cache, batch);
        self.heads.save(cache, batch);
        self.behind.save(cache, batch);
        self.bridges.save(cache, batch);
        self.skips.save(cache, batch);
        self.last_sent.save(cache, batch);
        self.partial.save(cache, batch);
        self.supplied.save(cache, batch);
        self.unchecked.save(cache, batch);
        self.forgeries.save(cache, batch);
        self.unproven.save(cache, batch);
        self.unconfirmed_auth.save(cache, batch);
        self.confirmation.save(cache, batch);
        self.via.save(cache, batch);
        self.tips.save(cache, batch);
        self.removals.save(cache, batch);
        self.departures.save(cache, batch);
        for (gap, levels) in self.gaps.values_mut() {
            gap.save(cache, batch);
            levels.save(cache, batch);
        }
        self.pending.save(cache.number, batch);

        if let Some(position) = self.buffer.commit()?.filter(|_| is_news) {
            self.marked = (position, mark);
        }
        self.transactions.clear();
        Ok(())
    }

    pub(crate) fn status(&self) -> Status {
        let reference_state = self.partial.as_ref().map(|partial| partial.last_supplied);
        Status {
            us: self.identity.server_name.clone(),
            position: self.marked.0,
            state: self.state(),
            log_end: self.progress.log_end,
            local_members: self.local_members,
            heads: self.heads.indexes().collect(),
            uncounted_heads: self.heads.uncounted().collect(),
            join_boundary: self.progress.join_boundary,
            via: self.via.clone(),
            outbox_end: self.progress.outbox_end,
            abandoned: self.confirmation.abandoned(),
            unconfirmed: self.confirmation.unconfirmed(),
            destinations: self.destinations.clone(),
            acl: self.acl.parsed.clone(),
            mark: self.marked.1,
            missing: self.pending.missing.clone(),
            boundary_events: self.pending.boundary_events.clone(),
            tips: self.tips.list(),
            removed: self.removals.due(),
            unchecked: self.unchecked.clone(),
            needs_backfill: self.needs_backfill(),
            forgeries: self.forgeries.len(),
            unproven: Arc::clone(&self.unproven),
            pending: self.pending.len(),
            resync: self.resync.clone(),
            is_steady: self.progress.reauth_start.is_none() && !self.progress.is_interim,
            reference_state: reference_state.unwrap_or(self.progress.state),
            confirmed_state: self.partial.as_ref().map_or(self.progress.state, |p| p.confirmed),
        }
    }

    /// The world in which new events are judged.
    fn mode(&self) -> AuthMode {
        AuthMode::of(&self.partial)
    }

    fn state(&self) -> RoomState {
        self.mode().knowing(self.progress.state)
    }

    fn mark(&self) -> Mark {
        let Progress { log_end, withdrawals, .. } = *self.progress;
        Mark { log_end, state: self.state(), withdrawals }
    }

    fn local_prefix(&self) -> Prefix {
        Prefix::server(&self.identity.server_name)
    }
}
