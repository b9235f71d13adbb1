//! What a generated room should look like.

use std::collections::BTreeSet;

use ruma::{OwnedServerName, OwnedUserId, RoomVersionId};
use serde::{Deserialize, Serialize};

/// Create, the founder's join, power levels, join rules, history visibility, name, alias and topic.
pub(crate) const FOUNDING_EVENTS: usize = 8;

/// Everything that decides a room's events. Equal specs give equal rooms, byte for byte.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoomSpec {
    pub seed: u64,
    /// 10, 11 or 12.
    pub version: RoomVersionId,
    /// Busiest first: members and traffic are Zipf over this list. The first founded the room.
    pub servers: Vec<OwnedServerName>,
    /// Servers that neither die nor rotate their key, such as those that real processes will play.
    /// The founder's server never does.
    pub spared: BTreeSet<OwnedServerName>,
    /// A server, by its place in `servers`, that is sure to have one of the admins.
    pub admin_on: Option<usize>,
    /// Exactly this many users end up joined, at least one on every server.
    pub members: usize,
    /// Exactly this many events are in the final state or its auth chain.
    pub state_events: usize,
    /// How many of those change the power levels after the room's founding.
    pub power_level_edits: usize,
    /// How many of those are extra non-member state, which a partial join cannot leave out.
    pub other_state: usize,
    /// Messages in the whole history. Generating takes time in proportion, whichever form is kept.
    pub history_messages: usize,
    /// The last of those, which were sent at the peak rate and which every server holds.
    pub recent_messages: usize,
    /// So many of those come between two changes of state.
    pub messages_per_change: usize,
    /// The peak rate. With `propagation_ms` it decides how wide the graph gets.
    pub messages_per_s: f64,
    /// The mean time for an event to get from one server to another.
    pub propagation_ms: u32,
    /// The share of all servers that died before the recent messages.
    pub dead_share: f64,
    /// The share of the dead that leave a connection hanging instead of refusing it.
    pub silent_share: f64,
    /// The share of all servers that signed their older events with a key they have since retired.
    pub rotated_share: f64,
    /// Who still has the keys of the dead.
    pub dead_keys: DeadKeys,
    /// The room begins public, and is given each of these in turn before the recent messages. While
    /// it is closed, a moderator invites whoever joins. These events and those for `outsiders` come on
    /// top of `state_events`.
    pub join_rules: Vec<String>,
    pub history_visibility: String,
    /// Users of servers that are not in the room, and what the founder has done about each.
    pub outsiders: Vec<(OwnedUserId, Standing)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Standing {
    /// The room has never heard of them.
    #[default]
    Stranger,
    Invited,
    Banned,
}

/// The stand-ins that answer, as notaries, for the keys of dead servers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DeadKeys {
    #[default]
    AllStandIns,
    BusiestStandIn,
    Nobody,
}

/// Why no room fits a [`RoomSpec`].
#[derive(Debug, thiserror::Error)]
pub enum SpecError {
    #[error("room version {0} is not 10, 11 or 12")]
    Version(RoomVersionId),
    #[error("a room needs at least one server, and each only once")]
    Servers,
    #[error("{0} servers need at least as many members")]
    TooFewMembers(usize),
    #[error("these members, power-level edits and other state need at least {0} state events")]
    TooFewStateEvents(usize),
    #[error("recent messages must number at least one, and no more than the whole history")]
    RecentMessages,
    #[error("a room holds fewer than 2^32 events")]
    TooManyEvents,
    #[error("the rate must be above 0, and each share between 0 and 1")]
    OutOfRange,
    #[error("only {0} servers are not spared, too few to die or rotate their keys")]
    TooManySpared(usize),
}

impl RoomSpec {
    /// The Riverbend room, scaled to the number of servers: 2,400 give 180,000 members, 400,000
    /// state events and 300 messages a second. Its history is kept short and nobody has died.
    pub fn riverbend(seed: u64, servers: Vec<OwnedServerName>) -> Self {
        let count = servers.len();
        Self::riverbend_at_scale(seed, servers, count)
    }

    /// As big and as busy as the Riverbend room of `count` servers, whatever the number it is on.
    pub fn riverbend_at_scale(seed: u64, servers: Vec<OwnedServerName>, count: usize) -> Self {
        let scaled = |full_size: usize| (full_size * count + 1200) / 2400;
        let recent_messages = scaled(3000).max(100);
        Self {
            seed,
            version: RoomVersionId::V12,
            servers,
            spared: BTreeSet::new(),
            admin_on: None,
            members: scaled(180_000),
            state_events: scaled(400_000),
            power_level_edits: scaled(240).max(8),
            other_state: scaled(100).max(2),
            history_messages: scaled(400_000) + recent_messages,
            recent_messages,
            messages_per_change: 5,
            messages_per_s: 300.0 * count as f64 / 2400.0,
            propagation_ms: 150,
            dead_share: 0.0,
            silent_share: 0.0,
            rotated_share: 0.0,
            dead_keys: DeadKeys::default(),
            join_rules: Vec::new(),
            history_visibility: "shared".to_owned(),
            outsiders: Vec::new(),
        }
    }

    /// The graveyard form: 30% of the servers are dead, half of them silently, and 5% have
    /// rotated their keys.
    pub fn graveyard(self) -> Self {
        Self { dead_share: 0.3, silent_share: 0.5, rotated_share: 0.05, ..self }
    }

    /// The room's canonical alias, which is on the founder's server.
    pub fn alias(&self) -> String {
        format!("#open-hardware:{}", self.servers[0])
    }

    /// The state events that a room of this shape has before anybody renames, leaves or is banned.
    pub(crate) fn least_state_events(&self) -> usize {
        FOUNDING_EVENTS + (self.members - 1) + self.power_level_edits + self.other_state
    }

    pub(crate) fn validate(&self) -> Result<(), SpecError> {
        use RoomVersionId::{V10, V11, V12};

        let shares = [self.dead_share, self.silent_share, self.rotated_share];
        let distinct = self.servers.iter().collect::<BTreeSet<_>>().len();
        if !matches!(self.version, V10 | V11 | V12) {
            Err(SpecError::Version(self.version.clone()))
        } else if distinct == 0 || distinct < self.servers.len() {
            Err(SpecError::Servers)
        } else if self.members < distinct {
            Err(SpecError::TooFewMembers(distinct))
        } else if self.state_events < self.least_state_events() {
            Err(SpecError::TooFewStateEvents(self.least_state_events()))
        } else if !(1..=self.history_messages).contains(&self.recent_messages) {
            Err(SpecError::RecentMessages)
        } else if u32::try_from(self.state_events.saturating_add(self.history_messages)).is_err() {
            Err(SpecError::TooManyEvents)
        } else if self.messages_per_s > 0.0 && shares.iter().all(|s| (0.0..=1.0).contains(s)) {
            Ok(())
        } else {
            Err(SpecError::OutOfRange)
        }
    }
}

/// How much of a room's history a file holds. Both forms end in the same heads and state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// Every event, each after all its parents: what the founders hold.
    Whole,
    /// Every state event, then the recent history. Older messages are absent.
    Short,
}
