//! The logic of one room. It has no clock, socket or task: it is called, and then told to commit.
//!
//! Follow a peer's event through [`intake`], [`hold`], [`judge`] and [`place`]. Our own users'
//! start in [`local`]. A stay begins in [`join`] and turns full in [`review`].

mod adrift;
mod ancestry;
mod announce;
mod bridges;
mod cascade;
mod current;
mod denied;
mod forgery;
mod gather;
mod guessing;
mod heads;
mod hindsight;
mod history;
mod hold;
mod horizon;
mod intake;
mod join;
mod judge;
mod ledger;
mod lineage;
mod loader;
mod local;
mod merge;
mod note;
mod old_heads;
mod orphans;
mod pending;
mod place;
mod reception;
mod redaction;
mod rejoin;
mod review;
mod speakers;
mod suspects;
mod witness;

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use ruma::{OwnedServerName, OwnedUserId};
use serde::{Deserialize, Serialize};
use wade_graph::{Edits, EventIndex, Identity, Prefix, RoomState, RoomVersion, State};
use wade_store::{
    StreamPosition,
    rooms::{ClientTransaction, LogIndex, Mark, OutboxIndex},
};

use self::{
    adrift::Adrift,
    announce::Acl,
    bridges::Bridges,
    current::Chase,
    heads::{Behind, Heads},
    join::PartialJoin,
    judge::World,
    ledger::Ledger,
    merge::Merges,
    note::Note,
    orphans::Adopted,
    pending::Pending,
    reception::Reception,
    redaction::LevelsInForce,
    rejoin::Partings,
    review::Review,
    speakers::{Leaps, Signed, Speakers},
    suspects::Suspects,
};
pub use self::{
    forgery::Authenticity,
    gather::Haul,
    history::{Backfilled, Gap, History, Stop},
    horizon::Horizon,
    intake::Arrival,
    join::Members,
};
pub(crate) use self::{
    history::gap_note,
    ledger::Demand,
    loader::Loader,
    local::create_event,
    merge::Errand,
    redaction::too_late_note,
    witness::{ANCHORS_NOTE, Anchors},
};
use crate::{Audience, Result, Resync, Status, Unchecked, archive::Archive};

pub(crate) struct Engine {
    version: RoomVersion,
    identity: Arc<Identity>,
    ledger: Ledger,

    progress: Note<Progress>,
    heads: Note<Heads>,
    behind: Note<Behind>,
    bridges: Note<Bridges>,
    leaps: Note<Option<Leaps>>,
    partings: Note<Partings>,
    /// That of the deepest event which began an earlier stay.
    earlier_depth: Note<u64>,
    /// `Some` exactly while the state is partial.
    partial: Note<Option<PartialJoin>>,
    anchors: Note<Anchors>,
    unchecked: Note<Unchecked>,
    forgeries: Note<BTreeSet<EventIndex>>,
    suspects: Note<Suspects>,
    reception: Note<Reception>,
    via: Note<Arc<[OwnedServerName]>>,
    gaps: HashMap<u32, (Note<Gap>, Note<LevelsInForce>)>,
    audience: Audience,
    pending: Pending,

    /// What can be worked out again after a restart.
    review: Option<Review>,
    /// Where the review must begin again, and how far it has come.
    rewind: Option<LogIndex>,
    reviewed_until: Option<LogIndex>,
    resync: Option<Resync>,
    speakers: Option<Speakers>,
    signed: Signed,
    adopted: Adopted,
    adrift: Adrift,
    merges: Merges,
    chase: Chase,
    local_members: u32,

    /// The last mark that was committed, and the state that memberships and audience reflect.
    marked: (StreamPosition, Mark),
    announced: RoomState,
    acl: Acl,
    /// What this commit brings.
    concerned: Vec<OwnedUserId>,

    transactions: HashMap<ClientTransaction, EventIndex>,
}

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    /// See [`current`].
    state: State,
    is_interim: bool,
    log_end: LogIndex,
    withdrawals: u64,
    outbox_end: OutboxIndex,
    horizon: Horizon,
    /// No review goes back beyond this: the start of the stay, or the end of an import.
    floor: LogIndex,
    /// Where the review that is under way began.
    review_start: Option<LogIndex>,
    /// Whether a witness has corrected an anchor since the last review ended.
    is_retold: bool,
    /// Where the outbox ended when this stay began.
    outbox_floor: OutboxIndex,
    /// Since the last review, an auth event has got back something that the rules read.
    has_restored: bool,
}

impl Engine {
    /// Picks up where the last commit left off. A room with no commits yet is empty.
    pub(crate) fn load(archive: Archive, identity: Arc<Identity>) -> Result<Self> {
        let (store, room) = (&archive.store, archive.number);
        let progress: Note<Progress> = Note::load(&archive, "progress")?;
        let partial: Note<Option<PartialJoin>> = Note::load(&archive, "partial join")?;
        let state = World::of(&partial).knowing(progress.state);
        let mark = Mark { log_end: progress.log_end, state, withdrawals: progress.withdrawals };
        let marked = store.mark(room, StreamPosition(u64::MAX))?;
        let mut engine = Self {
            version: archive.version,
            heads: Note::load(&archive, "heads")?,
            behind: Note::load(&archive, "behind")?,
            bridges: Note::load(&archive, "bridges")?,
            leaps: Note::load(&archive, "leaps")?,
            earlier_depth: Note::load(&archive, "earlier depth")?,
            partings: Note::load(&archive, "partings")?,
            anchors: Note::load(&archive, ANCHORS_NOTE)?,
            unchecked: Note::load(&archive, "unchecked anchors")?,
            forgeries: Note::load(&archive, "forgeries")?,
            suspects: Note::load(&archive, "suspects")?,
            reception: Note::load(&archive, "reception")?,
            via: Note::load(&archive, "via")?,
            gaps: HashMap::new(),
            audience: store.audience(room)?.into_iter().collect(),
            pending: store.pending(room)?.into_iter().collect(),
            review: None,
            rewind: progress.review_start,
            reviewed_until: None,
            resync: None,
            speakers: None,
            signed: Signed::new(),
            adopted: Adopted::new(),
            adrift: Adrift::default(),
            merges: Merges::default(),
            chase: Chase::default(),
            local_members: state.known_on(&archive, &identity.server_name)?.joined,
            marked: marked.unwrap_or((StreamPosition::default(), mark)),
            announced: state,
            acl: Acl::default(),
            concerned: Vec::new(),

            transactions: HashMap::new(),
            progress,
            partial,
            identity,
            ledger: Ledger::load(archive)?,
        };
        engine.gap(engine.progress.log_end.stay())?;
        engine.resume_resync()?;
        engine.refresh_acl()?;
        engine.question_suspects()?;
        engine.resume_seeking_holes()?;
        Ok(engine)
    }

    /// Lists a new room among the server's.
    pub(crate) fn register(&mut self) {
        let Archive { number, id, version, .. } = &self.ledger.archive;
        self.ledger.batch.add_room(*number, id, *version);
    }

    pub(crate) fn archive(&self) -> &Archive {
        &self.ledger.archive
    }

    pub(crate) fn identity(&self) -> &Arc<Identity> {
        &self.identity
    }

    /// Whether there is more to do without any new input.
    pub(crate) fn has_work(&self) -> bool {
        let may_resume = self.pending.has_deferred() && self.heads.vacancies() > 0;
        self.pending.ready() > 0 || may_resume || self.can_review() || self.needs_chase()
    }

    pub(crate) fn edit_state(&mut self, state: State, edits: Edits) -> Result<State> {
        state.edited(&mut self.ledger, edits)
    }

    /// Returns once everything is on disk, with the users whose memberships changed.
    pub(crate) fn commit(&mut self) -> Result<Vec<OwnedUserId>> {
        self.file_speakers_if_due();
        self.refresh_acl()?;
        let mark = self.mark();
        let is_news = mark != self.marked.1;
        let Ledger { archive, batch, .. } = &mut self.ledger;
        if is_news {
            batch.add_mark(archive.number, mark);
        }
        self.progress.save(archive, batch);
        self.heads.save(archive, batch);
        self.behind.save(archive, batch);
        self.bridges.save(archive, batch);
        self.leaps.save(archive, batch);
        self.partings.save(archive, batch);
        self.earlier_depth.save(archive, batch);
        self.partial.save(archive, batch);
        self.anchors.save(archive, batch);
        self.unchecked.save(archive, batch);
        self.forgeries.save(archive, batch);
        self.suspects.save(archive, batch);
        self.reception.save(archive, batch);
        self.via.save(archive, batch);
        for (gap, levels) in self.gaps.values_mut() {
            gap.save(archive, batch);
            levels.save(archive, batch);
        }
        self.pending.save(archive.number, batch);

        if let Some(position) = self.ledger.commit()?.filter(|_| is_news) {
            self.marked = (position, mark);
        }
        self.transactions.clear();
        Ok(std::mem::take(&mut self.concerned))
    }

    pub(crate) fn status(&self) -> Status {
        let reference_state = self.partial.as_ref().map(|partial| partial.last_told);
        Status {
            us: self.identity.server_name.clone(),
            position: self.marked.0,
            state: self.state(),
            log_end: self.progress.log_end,
            local_members: self.local_members,
            heads: self.heads.indexes().collect(),
            horizon: self.progress.horizon,
            via: self.via.clone(),
            outbox_end: self.progress.outbox_end,
            repeated: self.reception.repeated.clone(),
            forsaken: self.reception.forsaken,
            unconfirmed: self.reception.unconfirmed,
            audience: self.audience.clone(),
            acl: self.acl.parsed.clone(),
            mark: self.marked.1,
            wants: self.pending.wants_and_holes(),
            edges: self.pending.edges.clone(),
            adrift: self.adrift.events.clone(),
            unchecked: self.unchecked.clone(),
            has_loose_ends: self.has_loose_ends(),
            forgeries: self.forgeries.len(),
            pending: self.pending.len(),
            resync: self.resync.clone(),
            is_steady: self.progress.review_start.is_none() && !self.progress.is_interim,
            reference_state: reference_state.unwrap_or(self.progress.state),
            confirmed_state: self.partial.as_ref().map_or(self.progress.state, |p| p.confirmed),
        }
    }

    /// The world in which new events are judged.
    fn world(&self) -> World {
        World::of(&self.partial)
    }

    fn state(&self) -> RoomState {
        self.world().knowing(self.progress.state)
    }

    fn mark(&self) -> Mark {
        let Progress { log_end, withdrawals, .. } = *self.progress;
        Mark { log_end, state: self.state(), withdrawals }
    }

    fn local_prefix(&self) -> Prefix {
        Prefix::server(&self.identity.server_name)
    }
}
