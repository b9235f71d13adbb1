//! What a room's last commit left, for everyone who waits on the room.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use ruma::{OwnedEventId, OwnedServerName};
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventHash, EventIndex, RoomState, ServerAcl, Slot, State};
use wade_store::{
    StreamPosition,
    rooms::{LogIndex, Mark, OutboxIndex},
};

use crate::{
    CROWD, Destinations, JoinBoundary,
    fair_list::{FairList, LastingTips},
    spare_tips::SpareTips,
};

/// For how many participations the ends are kept. It is more if the last that had full state is older,
/// since any client can be brought to that one.
pub(crate) const RECENT_ENDS: usize = 64;

/// Events, each with the server that supplied the state before it.
pub type Unchecked = Arc<BTreeMap<EventIndex, OwnedServerName>>;

/// The events whose supplied states may wrongly lack an entry that has come to matter.
pub(crate) type Suspects = Arc<BTreeSet<EventIndex>>;

/// The stored events that are [taken to be forged](crate::Room::authenticate).
pub type Forgeries = Arc<BTreeSet<EventIndex>>;

/// Cloning it costs time in proportion to the heads and nothing else.
#[derive(Clone, Debug)]
pub struct Status {
    /// The last commit that changed what clients see.
    pub position: StreamPosition,
    pub state: RoomState,
    pub log_end: LogIndex,
    /// The earliest row that is shown, is in no timeline, and has had no gap notice yet.
    pub untold_from: Option<LogIndex>,
    /// It grows whenever a row of the log is shown otherwise than before, or to other readers.
    pub revision: u64,
    /// The last revision that did anything but [withdraw](crate::View::withdrawn) events.
    pub last_correction: u64,
    /// How much of the log has expired.
    pub horizon: crate::Horizon,
    pub(crate) sticky: Arc<crate::sticky::StickyEvents>,
    /// How many of our own users are joined.
    pub local_members: u32,
    /// Accepted events with no accepted descendant, oldest first.
    pub heads: Vec<EventIndex>,
    /// See [`crate::Room::add_uncounted_head`].
    pub uncounted_heads: Vec<EventIndex>,
    /// Where this participation began, or up to where it has expired. Little from before it is ever fetched.
    pub join_boundary: JoinBoundary,
    /// The resident that we joined through, and then the other servers that the joining user named.
    pub via: Arc<[OwnedServerName]>,
    /// Our join, until others have [shown](crate::Room::confirm_join) that they count it.
    pub unconfirmed: Option<EventIndex>,
    /// Whether they have shown it once. Then it is at most [in doubt](crate::Room::doubt_join).
    pub was_confirmed: bool,
    /// Where the participations ended that this one has followed closely.
    pub(crate) recent_ends: Vec<Mark>,

    /// `Some` while the room has lost events, and so signs none.
    pub catching_up: Option<CatchingUp>,

    /// Where the outbox ended when this participation began.
    pub outbox_floor: OutboxIndex,
    pub outbox_end: OutboxIndex,
    pub destinations: Destinations,
    /// That of `state`.
    pub acl: Arc<ServerAcl>,
    /// The event that has set it, which is an earlier one while we hold the latest stripped.
    pub(crate) acl_event: Option<Arc<Event>>,
    /// Whether `state` has an `m.room.policy` event, which may name a policy server.
    pub(crate) has_policy: bool,

    /// Events to fetch and give to [`crate::Room::receive`].
    pub missing: imbl::OrdMap<OwnedEventId, MissingEvent>,
    /// Events before which a peer must [supply](crate::Room::supply_states) the state, each with the
    /// server that it came from.
    pub boundary_events: imbl::OrdMap<OwnedEventId, OwnedServerName>,
    /// The pending events that have waited for minutes while peers answered, so that what they lack seems lost.
    pub overdue: imbl::OrdSet<EventHash>,
    pub tips: Tips,
    /// The servers that are yet to be [shown](crate::Room::mark_removal_shown) why they are out.
    pub removed: Arc<BTreeSet<OwnedServerName>>,
    /// The peer-supplied states still to be [compared](crate::Room::compare) with other servers'.
    pub unchecked: Unchecked,
    /// The servers that have joined through us meanwhile.
    pub(crate) told_by_us: Arc<BTreeSet<OwnedServerName>>,
    /// No descendant can stand for these in that comparison.
    pub suspects: Suspects,
    pub disputes: crate::Disputes,
    pub guesses: crate::Guesses,
    /// The events that the state [does without](crate::Room::forgo).
    pub forgone: Arc<BTreeSet<EventHash>>,
    /// The state events that we hold without their content, and that are to be sought whole.
    pub stripped: Arc<BTreeMap<EventIndex, ContentSearch>>,
    /// The state events that are shown stripped whatever we hold, since a witness's state has them so.
    pub withheld_state: Arc<BTreeSet<EventIndex>>,
    /// The newest events of the branches that were too old to follow, each with the server that has given it.
    /// They are to be [searched](crate::Room::mark_branch_searched) for redactions of state.
    pub expired_branches: Arc<Vec<(OwnedEventId, OwnedServerName)>>,
    pub(crate) has_doubtful_levels: bool,
    pub claimed_levels: crate::ClaimedLevels,
    /// The state is full, but some witness has yet to be heard on the state at our join. That may lack
    /// a ban or a stricter history visibility, so we let no server in, and share no history.
    pub awaits_witnesses: bool,
    /// See [`crate::Room::set_awaits_second_list`].
    pub awaits_second_list: bool,
    /// The participations whose history must be [backfilled](crate::Room::backfill) though no user
    /// asks for it, latest first. A branch that we are owed may have forked before any of our joins.
    pub to_backfill: Vec<u32>,
    pub forgeries: Forgeries,
    pub unproven: Arc<crate::Unproven>,
    pub(crate) power_to_prove: Arc<BTreeSet<EventIndex>>,
    pub(crate) restrictions: crate::restrictions::Restrictions,
    pub attested: crate::Attested,
    pub(crate) holds: crate::gate::Holds,
    pub(crate) server_holds: crate::gate::ServerHolds,
    /// Those that the gate keeps out, if the room [is small](Self::is_small).
    pub(crate) restricted_servers: Arc<BTreeSet<OwnedServerName>>,
    pub(crate) seals: crate::seal::Seals,
    /// How many events wait for others.
    pub pending: usize,
    /// How many of those only wait for the writer to look at them.
    pub(crate) queued: usize,
    /// `Some` exactly while the state is partial.
    pub resync: Option<Resync>,
    /// The members that the resync has fetched in chunks so far. Nothing rests on them yet.
    pub downloaded_members: Option<State>,
    /// False while the state may yet change without any new event: during re-authorization, and while
    /// a deep fork is being resolved.
    pub is_steady: bool,
    /// Some event counts that cites an old one, which may yet prove forged.
    pub(crate) checks_auth_events: bool,
    /// A tip that is set aside would change the state.
    pub(crate) is_contested: bool,
    /// So would one of the [`uncounted_heads`](Self::uncounted_heads).
    pub(crate) has_uncounted_change: bool,
    /// A change of state since our join is held up until an earlier state has been told or resolved.
    pub(crate) has_changes_waiting: bool,
    pub backlog: crate::Backlog,
    pub(crate) delays: crate::flagged_marks::Delays,
    /// The members' changes of state that we have seen, and that no key verifies yet.
    pub keyless_changes: Arc<Vec<crate::UnappliedChange>>,
    /// The witnesses that went without such a change when they told us the state at our join, each with its depth.
    pub doubtful_tellers: Arc<BTreeMap<OwnedServerName, u64>>,
    pub(crate) flagged_marks: crate::flagged_marks::FlaggedMarks,
    /// An event has gone ahead of a parent that we hold, and that may yet get a state.
    pub(crate) has_unplaced_parent: bool,
    /// How many pending events have no way back to the graph but through a parent that nobody serves.
    pub cut_off: usize,
    pub state_epoch: StateEpoch,

    pub us: OwnedServerName,
    /// The one that was left at `position`.
    pub(crate) mark: Mark,
    /// A full state that is likely to be close to whatever a peer supplies next.
    pub(crate) reference_state: State,
    /// The current state without anything provisional that a third server could have forged.
    pub(crate) confirmed_state: State,
}

impl Status {
    /// Whether the room was ever created, imported or joined here.
    pub fn is_established(&self) -> bool {
        self.log_end != LogIndex::MIN
    }

    /// Whether we follow the room. A kick during partial state may be forged, so that does not stop
    /// us. Once we are out we still take what is pushed to us, since it may undo a ban.
    pub fn is_live(&self) -> bool {
        self.local_members > 0 || self.resync.is_some()
    }

    /// The servers of our earlier states that could confirm the present one, and so lift a seal.
    pub fn sealed_servers(&self) -> impl Iterator<Item = &OwnedServerName> {
        self.seals.unconfirmed().flat_map(|seal| &seal.servers)
    }

    /// Whether there are so many heads that events may be waiting for them to become fewer.
    pub fn is_crowded(&self) -> bool {
        self.heads.len() >= CROWD
    }

    /// Whether the servers in reach are yet to be asked for some [stripped](Self::stripped) event.
    pub fn awaits_content(&self) -> bool {
        self.stripped.values().any(|search| *search == ContentSearch::Due)
    }

    /// The events that use power, and count only on the witnesses' word (ruling 32).
    pub fn unproven_power(&self) -> impl Iterator<Item = EventIndex> {
        let counts = |it: &_| !self.unproven.unlisted.contains(it) && !self.forgeries.contains(it);
        self.power_to_prove.iter().copied().filter(counts)
    }

    /// Whether the other witnesses are yet to be asked about some [claimed levels](Self::claimed_levels).
    pub fn has_unweighed_claim(&self) -> bool {
        self.claimed_levels.values().any(|claim| !claim.is_weighed)
    }

    /// Loose ends wait for the resync, which brings most of what their events cite.
    pub fn is_due_for_backfill(&self) -> bool {
        !self.to_backfill.is_empty() && self.is_comparable()
    }

    /// Whether the state is partial, or [awaits the witnesses](Self::awaits_witnesses).
    pub fn is_unwitnessed(&self) -> bool {
        self.state.is_partial() || self.awaits_witnesses
    }

    /// Whether some event that we withhold from a member may yet be given to it.
    pub fn may_give_more(&self) -> bool {
        self.is_unwitnessed() || self.attested.closes_anything()
    }

    /// Whether some events are [cut off](Self::cut_off), and we have a stake in the room.
    pub fn is_cut_off(&self) -> bool {
        self.cut_off > 0 && self.is_comparable()
    }

    /// Whether there is a full state to compare with other servers', and a stake in it.
    pub fn is_comparable(&self) -> bool {
        self.local_members > 0 && !self.state.is_partial()
    }
}

/// How far the search for the content of a state event has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ContentSearch {
    Due,
    /// Nobody in reach has it, so it passes for redacted. The others are asked again.
    Unfinished,
    /// All who should have it have only a stripped copy, so it was redacted.
    Over,
    /// A witness has it stripped, and another server has it whole. The history since says who is right.
    Disputed,
}

/// For how long an [assembled](crate::Room::assemble) state may be kept, which no record names. An epoch
/// ends when the room is loaded again, removes unused states, changes a verdict, has a supplied state
/// corrected, or goes on without an event whose key it lacks. No two rooms have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StateEpoch(u64);

impl StateEpoch {
    pub(crate) fn begin() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Ordering::Relaxed))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MissingEvent {
    pub needed_as: NeededAs,
    /// One of the events that cite it.
    pub cited_by: OwnedEventId,
    /// That of `cited_by`.
    pub depth: u64,
    /// The server that gave us `cited_by`, which ought to have it.
    pub origin: OwnedServerName,
    /// The server that made `cited_by`, which did have it. We may not know that it is in the room.
    /// If we made it, this is the origin again.
    pub author: OwnedServerName,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum NeededAs {
    /// As an auth event. It is stored as an outlier, so its own parents are not needed.
    Auth,
    /// As the parent of an event that was added on a peer-supplied state, and so waits for nothing.
    Hole,
    Parent,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Resync {
    pub join: OwnedEventId,
    /// Each is first missing and then a boundary event. Supplying the state at `join` itself does as
    /// well.
    pub join_parents: Vec<OwnedEventId>,
    /// Slots that the resident filled with events which we could not verify in time.
    pub unverified: imbl::OrdSet<Slot>,
    /// Whether the resident left out all but the room's settings, and not only the members.
    pub has_only_settings: bool,
    pub resident: OwnedServerName,
}

/// Events that came as news, are not heads, and have no child that would lead a peer to them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tips {
    pub(crate) lasting: LastingTips,
    pub(crate) waiting: FairList,
    pub(crate) spare: SpareTips,
}

impl Tips {
    /// The latest few of each server. [`crate::View::spare_tips`] has the rest.
    pub fn iter(&self) -> impl Iterator<Item = EventHash> {
        self.lasting().chain(self.waiting.iter())
    }

    /// Those that are not pending.
    pub fn lasting(&self) -> impl Iterator<Item = EventHash> {
        self.lasting.iter()
    }
}

/// The room has lost events, and has not caught up yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatchingUp {
    /// How many of our own events have come back so far.
    pub(crate) own_events_found: u32,
    /// The deepest of those, with its depth. Our next event must descend from it.
    pub latest_found: Option<(u64, EventHash)>,
}

/// Where the room stood when it last finished [catching up](CatchingUp).
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CaughtUp {
    log_end: LogIndex,
    withdrawals: u64,
}

impl CaughtUp {
    pub(crate) const FIELD: &str = "caught up";
    pub(crate) const NOT_YET: Self = Self { log_end: LogIndex::MAX, withdrawals: u64::MAX };

    pub(crate) fn at(Mark { log_end, withdrawals, .. }: Mark) -> Self {
        Self { log_end, withdrawals }
    }

    pub fn is_after_mark(self, mark: Mark) -> bool {
        mark.withdrawals < self.withdrawals
    }

    pub fn is_after_row(self, row: LogIndex) -> bool {
        row < self.log_end
    }
}

impl CatchingUp {
    pub(crate) const FIELD: &str = "catching up";

    /// From the layout without `latest_found`.
    pub(crate) fn upgrade(earlier: Option<u32>) -> Option<Self> {
        earlier.map(|own_events_found| Self { own_events_found, latest_found: None })
    }
}
