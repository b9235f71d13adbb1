//! Rooms: one writer for each, and the views that readers use.
//!
//! This crate decides which events a room has, what its state is and what clients are shown. It never
//! knows HTTP or a peer's address: it says what it lacks, and is given events and states.
//!
//! - [`Rooms`] finds, creates and imports rooms.
//! - A [`Room`] takes changes. Each returns once it is on disk, and changes that arrive together
//!   share a commit.
//! - Its [`Status`] is what the last commit left: the state, what is to be delivered, and what
//!   must be fetched.
//! - A [`View`] reads what is on disk, and never waits for the writer.
//!
//! # How far an event has come
//!
//! 1. *Pending*: verified, but waiting for auth events or parents.
//! 2. *Stored*, with its whole auth chain. If it goes no further it is an outlier.
//! 3. *In the graph*: authorized against the state before it, and given a row in the room's log.
//!    A verdict under partial state is *provisional*, and is checked again under full state.
//!
//! An event's state comes from its parents, except at a *boundary event*: one from before our join,
//! whose parents we do not follow. There a peer must supply the state.

mod ancestry;
mod attested;
mod backlog;
mod blocking;
mod by_server;
mod cache;
mod claimed_levels;
mod copy;
mod dating;
mod destinations;
mod disk_shares;
mod disputed_past;
mod disputes;
mod dummy;
mod engine;
mod error;
mod expiry;
mod export;
mod fair_list;
mod flagged_marks;
mod full_state;
mod gate;
mod guesses;
mod history_end;
mod history_gap;
mod horizon;
mod import;
mod imported;
mod in_flight;
mod interim;
mod join_boundary;
mod lag;
mod latest_rows;
mod link;
mod more_readers;
mod notifier;
mod open_room;
mod our_join;
mod prechecked;
mod read_ahead;
mod redactions;
mod removal;
mod restrictions;
mod room;
mod room_fields;
mod rooms;
mod scratch;
mod seal;
mod send_gate;
mod skeleton;
mod spare_tips;
mod state_settings;
mod status;
mod sticky;
#[cfg(test)]
mod tests;
#[cfg(all(fuzzing, not(test)))]
#[path = "tests/fuzzing.rs"]
mod tests;
mod tuning;
mod unmeasured;
mod unproven;
mod unused_nodes;
mod view;
mod waiting_sends;
mod who_reads;
mod writer;

pub use wade_store::rooms::{
    ClientTransaction, Display, HistoryIndex, KnownHashes, LogIndex, Mark, MembershipRecord,
    OutboxIndex, Outside, PackedEvent, StateBefore,
};

#[cfg(all(fuzzing, not(test)))]
pub use self::tests::play_random_room;
pub use self::{
    ancestry::{Descent, long_walk::LongWalk},
    attested::{Attested, AttestedChange},
    backlog::{Backlog, UnappliedChange},
    claimed_levels::{Claim, ClaimedLevels, HeardOnLevels},
    copy::{Difference, ListedState, RoomCopy},
    destinations::Destinations,
    disputed_past::DisputedPast,
    disputes::{Dispute, Disputes},
    dummy::is_dummy,
    engine::{
        Arrival, Authenticity, Backfilled, Credence, Giver, Glimpse, History, JoinTemplate,
        KeySearch, MemberBatch, Members, Placement, Reception, Replay, Replayed, SendCondition,
        Stop, Unstorable, assert_invariants,
    },
    error::{Error, PolicyRefusal, Result},
    expiry::Sweep,
    gate::MOST_SERVERS_FOR_EDUS,
    guesses::Guesses,
    history_end::HistoryEnd,
    history_gap::Gap,
    horizon::Horizon,
    import::Import,
    imported::Imported,
    interim::Interim,
    join_boundary::JoinBoundary,
    lag::{Lag, SpoolFront},
    link::Link,
    prechecked::Prechecked,
    removal::Removal,
    restrictions::ReportedRemoval,
    room::{Comparison, Derived, JoinAnswer, PolicyClient, Room, SuppliedState, WINDOW},
    rooms::Rooms,
    send_gate::SendBlock,
    skeleton::Skeleton,
    spare_tips::TipCursor,
    status::{
        CatchingUp, CaughtUp, ContentSearch, Forgeries, MissingEvent, NeededAs, Resync, StateEpoch,
        Status, Tips, Unchecked,
    },
    tuning::{CROWD, SMALL_STATE},
    unproven::{Unproven, is_own_membership_or_message},
    view::{
        Absence, Access, CommonDescendant, Cut, Disclosed, Excerpt, FromCut, GapReach, HeadStatus,
        HistoryPage, HistorySince, Lacking, LaggingPeer, Links, LogEntry, MAX_MODERATORS, MadeUp,
        Missed, Order, Outgoing, Present, Scroll, Shown, StateAccess, StateIds, SynapseScroll,
        View, WalkBack,
        precheck::{AllowedStandpoints, Precheck},
    },
};
