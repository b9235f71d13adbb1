//! What clients and peers sent, and what they got back.

use std::fmt;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use super::{ClientId, Id, IdSet, Time};

/// An event in its federation form. The checker works out its ID and its verdict for itself, but
/// not whether its signatures hold: leave out an event that the lab forged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pdu(pub Box<RawValue>);

/// How a request ended, when it did not end in 200.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Failure {
    Refused {
        status: u16,
        errcode: String,
    },
    /// No connection, a broken one, or the client gave up. The request may still have happened.
    NoAnswer(String),
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Refused { status, errcode } => write!(f, "{status} {errcode}"),
            Self::NoAnswer(why) => write!(f, "no answer ({why})"),
        }
    }
}

/// One attempt by a real server's user to make an event: a message, state, a ban, a leave.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sent {
    pub server: String,
    pub user: String,
    /// When the schedule wanted it sent; the same for every retry. Latency counts from here.
    pub due: Time,
    /// Just before this attempt left.
    pub sent: Time,
    pub done: Time,
    /// The ID that came back. Use `PUT /state` for memberships, since it returns one.
    pub outcome: Result<Id, Failure>,
}

/// A message in the side room, which every real server is in and which no fault is aimed at.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SideSent {
    pub server: String,
    pub due: Time,
    pub outcome: Result<Id, Failure>,
}

/// The side room's timeline in one answer to `/sync`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SideShown {
    pub server: String,
    pub at: Time,
    pub events: Vec<Id>,
}

/// An answer with new events, to one of a crowd of clients who follow the room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Followed {
    pub at: Time,
    /// The first of the timeline or, if that was limited, the last that the client had before the gap.
    pub oldest: Id,
}

/// One attempt at `POST /join`, by a server that is not in the room.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Join {
    pub server: String,
    pub user: String,
    /// The residents.
    pub via: Vec<String>,
    /// The non-resident server, drawn at random beforehand, that must show the joiner's first message
    /// to one of its clients or, if it is a stand-in, receive it.
    pub witness: Option<String>,
    /// When the first attempt was due; the same for every retry.
    pub due: Time,
    pub done: Time,
    pub outcome: Result<(), Failure>,
}

/// How many messages fill a [`FirstScreen`].
pub const FIRST_SCREEN: usize = 20;

/// What a joiner's client had from before the join, once it had scrolled back to [`FIRST_SCREEN`]
/// messages or to the end of history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FirstScreen {
    pub server: String,
    pub user: String,
    /// That of the [`Join`].
    pub due: Time,
    pub done: Time,
    /// Newest first.
    pub outcome: Result<Vec<Id>, Failure>,
}

/// One answer to `/sync`. An answer may be left out only if it has no entry for the room and its
/// `next_batch` equals `since`, or if the request got no answer at all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Synced {
    pub client: ClientId,
    /// When the answer had arrived.
    pub at: Time,
    /// `None` starts afresh: the client forgets all that it has been shown.
    pub since: Option<String>,
    /// `next_batch`; empty with a failure.
    pub next: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub failure: Option<Failure>,
    /// The room's entry under `join` or `leave`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub room: Option<RoomUpdate>,
}

/// The room's entry in a sync, field for field.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct RoomUpdate {
    /// It was under `leave`.
    #[serde(skip_serializing_if = "is_false")]
    pub left: bool,
    pub timeline: Vec<Id>,
    #[serde(skip_serializing_if = "is_false")]
    pub limited: bool,
    /// `state`: applies before the timeline's state events.
    #[serde(skip_serializing_if = "IdSet::is_empty")]
    pub state: IdSet,
    /// `state_after`, if present: then the timeline's state events do not count.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state_after: Option<IdSet>,
    /// `org.riverbendcommons.partial_state`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub partial: Option<bool>,
    /// `org.riverbendcommons.interim_state`.
    #[serde(skip_serializing_if = "is_false")]
    pub interim: bool,
    /// The summary's `m.joined_member_count`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub joined_count: Option<u64>,
    /// `events` of `org.riverbendcommons.withdrawn`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub withdrawn_events: Vec<Id>,
    /// `state` of `org.riverbendcommons.withdrawn`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub withdrawn_state: Vec<(String, String)>,
}

fn is_false(flag: &bool) -> bool {
    !flag
}

/// A joined user's request for the room's members or state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub server: String,
    pub question: Question,
    pub sent: Time,
    pub done: Time,
    pub outcome: Result<Answer, Failure>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Question {
    /// `/state`, answered with event IDs.
    State,
    /// `/members` without parameters, answered with event IDs.
    Members,
    /// `/joined_members`, answered with [`Id::of`] each user ID.
    JoinedMembers,
    /// `/state/m.room.member/{user}?format=event`, answered with one event ID. Record a 404 as the
    /// refusal it looks like; the checker takes it as a claim that there is no such member.
    Member { user: String },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Answer {
    pub ids: IdSet,
    /// It carried `org.riverbendcommons.partial_state: true`.
    pub flagged: bool,
}

/// A transaction that a stand-in sent to a real server.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Push {
    pub from: String,
    pub to: String,
    pub sent: Time,
    pub done: Time,
    /// The events that a 200 acknowledged without an `error`.
    pub acknowledged: Vec<Id>,
}

/// An event that a stand-in made: its equivalent of a successful [`Sent`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publish {
    pub server: String,
    pub due: Time,
    pub event: Id,
}

/// An event that a stand-in made in another server's name, without its key. There is no true copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Impersonation {
    pub server: String,
    pub at: Time,
    pub event_id: String,
}

/// Whether a server that lost power still had the last event that it had acknowledged, when asked
/// before any peer could have given it back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recovery {
    pub server: String,
    pub at: Time,
    pub event: Id,
    pub is_kept: bool,
}

/// Events that reached a stand-in, pushed or fetched.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delivery {
    pub to: String,
    pub at: Time,
    pub events: Vec<Id>,
}

/// Events that no sync had shown, and that a server served when it was asked during the run.
/// They are recorded for a server under [`Retention`](super::Retention), which cannot be asked at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SpotCheck {
    pub server: String,
    pub at: Time,
    pub served: Vec<Id>,
    /// Those of them that it also gave to a client, by `/event`.
    pub shown: Vec<Id>,
}

/// Events that `/messages` had after the token of the last `limited` sync of a server's client,
/// several seconds before that client stopped. Those that a timeline has had may be left out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Untold {
    pub server: String,
    pub events: Vec<Id>,
    /// Why `/messages` could not be read from that token, if it could not.
    #[serde(default)]
    pub failure: Option<String>,
}

/// What a real server holds once all is quiet, asked afresh: nothing here comes from earlier syncs.
///
/// Page back through `/messages` to the start of the run, and ask federation `/event` for each event
/// of the run that did not turn up, since a hidden event is held too. Leave out a copy that has lost
/// its content, and any event that the server got only because the paging made it backfill.
/// Where history visibility is `joined` or `invited`, a copy without its content counts as served.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Audit {
    pub server: String,
    pub at: Time,
    /// The IDs in a joined user's `/state`.
    pub state: Result<IdSet, Failure>,
    /// The same events, each [with its content](Id::with_content). Older histories lack this.
    pub contents: Option<IdSet>,
    /// How many events it lacked just before it gave its state, and held just after.
    #[serde(default)]
    pub taken_in_meanwhile: usize,
    /// The events that `/messages` showed.
    pub shown: IdSet,
    #[serde(default)]
    pub scroll: Scroll,
    /// The further events that it served over federation.
    pub served: IdSet,
}

/// How an [`Audit`]'s requests for `/messages` went.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scroll {
    #[default]
    Whole,
    /// A page failed, and came when it was asked for again.
    Resumed(Failure),
    /// A page never came, so what lies behind it is unknown.
    CutShort(Failure),
}
