//! The conditions that nearly every user's rules have, which are decided once for each event.
//!
//! What is left to do for each user is then mostly to compare bits.

use std::sync::LazyLock;

use ruma::{
    push::{PushCondition, Ruleset},
    user_id,
};
use serde_json::{Value, json};
use wade_rooms::Result;

use super::{Condition, ParsedEvent, RoomContext};

/// A set of common conditions, with a bit for each.
#[derive(Clone, Copy, Default)]
pub(super) struct Common(u32);

/// Those of the default rules that are the same for all users and read only the event, as JSON.
static CONDITIONS: LazyLock<Vec<(Value, Condition)>> = LazyLock::new(|| {
    let user = user_id!("@someone:example.org");
    let Ruleset { override_, underride, .. } = Ruleset::server_default(user);
    let mut common: Vec<(Value, Condition)> = Vec::new();
    let defaults = override_.into_iter().chain(underride).flat_map(|rule| rule.conditions);
    for condition in defaults {
        let json = json!(condition);
        if !json.to_string().contains(user.as_str())
            && !matches!(condition, PushCondition::SenderNotificationPermission(_))
            && common.iter().all(|(known, _)| *known != json)
        {
            common.push((json, Condition::new(&condition)));
        }
    }
    common.truncate(Common::LISTED);
    common
});

impl Common {
    /// How many bits stand for [`CONDITIONS`].
    const LISTED: usize = 31;
    /// The event's `m.mentions` lists at least one user.
    pub(super) const MENTIONS_USERS: Self = Self(1 << 31);

    /// `None` if the condition is not a common one.
    pub(super) fn of_condition(condition: &PushCondition) -> Option<Self> {
        let json = json!(condition);
        CONDITIONS.iter().position(|(known, _)| *known == json).map(|bit| Self(1 << bit))
    }

    /// Those that hold for the event.
    pub(super) fn of_event(event: &ParsedEvent, room: &RoomContext) -> Result<Self> {
        if let Some(&known) = event.common.get() {
            return Ok(known);
        }
        let mut all = match event.content.get("m.mentions") {
            Some(mentions) if !mentions["user_ids"].items().is_empty() => Self::MENTIONS_USERS,
            _ => Self::default(),
        };
        for (bit, (_, condition)) in CONDITIONS.iter().enumerate() {
            all.0 |= u32::from(condition.holds(event, room)?) << bit;
        }
        Ok(*event.common.get_or_init(|| all))
    }

    pub(super) fn add(&mut self, other: Self) {
        self.0 |= other.0;
    }

    pub(super) fn includes(self, other: Self) -> bool {
        self.0 & other.0 == other.0
    }
}
