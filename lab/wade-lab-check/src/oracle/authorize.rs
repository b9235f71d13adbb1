//! The authorization rules: ruma's, except where Synapse differs (ruling 2).

use ruma::{
    events::{StateEventType, TimelineEventType},
    state_res::{check_state_dependent_auth_rules, check_state_independent_auth_rules},
};
use serde_json::{Map, Value, value::to_raw_value};

use super::{
    event::Event,
    graph::{Graph, Ix},
    state::State,
};

use crate::history::Id;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Allowed {
    ByBoth,
    /// ruma's `resolve` would judge this event differently from Synapse's.
    BySynapseAlone,
}

/// Checks an event against its own `auth_events`, which must all have been accepted.
pub(super) fn by_auth_events(graph: &Graph, ix: Ix) -> Result<Allowed, String> {
    let Some(room) = graph[ix].event.pdu.room_id.as_ref() else {
        return check_independent(graph, ix).map(|()| Allowed::ByBoth);
    };
    check_independent(graph, ix)?;
    // From version 12 on the create event is cited only through the room ID.
    let create = graph.find(Id::of(&format!("${}", room.strip_sigil())));
    check_dependent(graph, ix, |kind, state_key| {
        let key = graph.key(kind, state_key)?;
        graph[ix].auth.iter().copied().chain(create).find(|&cited| graph[cited].key == Some(key))
    })
}

pub(super) fn by_state(graph: &Graph, ix: Ix, state: &State) -> Result<Allowed, String> {
    check_dependent(graph, ix, |kind, state_key| state.get(graph.key(kind, state_key)?))
}

fn check_independent(graph: &Graph, ix: Ix) -> Result<(), String> {
    let rules = &graph.rules.authorization;
    check_state_independent_auth_rules(rules, &graph[ix].event, |id| graph.fetch(id))
}

fn check_dependent(
    graph: &Graph,
    ix: Ix,
    state: impl Fn(&StateEventType, &str) -> Option<Ix>,
) -> Result<Allowed, String> {
    let fetch = |kind: &StateEventType, key: &str| {
        let implied = graph.implied_join_rules.as_ref();
        let implied = implied.filter(|_| *kind == StateEventType::RoomJoinRules);
        state(kind, key).map(|ix| &graph[ix].event).or(implied)
    };
    let check = |event| check_state_dependent_auth_rules(&graph.rules.authorization, event, fetch);
    let event = &graph[ix].event;
    let Err(reason) = check(event) else { return Ok(Allowed::ByBoth) };
    let lenient = fetch(&StateEventType::RoomPowerLevels, "")
        .filter(|_| event.pdu.kind == TimelineEventType::RoomPowerLevels)
        .and_then(|current| without_harmless_levels(event, current))
        .ok_or(reason)?;
    check(&lenient).map(|()| Allowed::BySynapseAlone)
}

/// When a level is added or removed, ruma also holds its default against the sender, and Synapse
/// only the value given. Undoing the changes that Synapse allows leaves ruma to judge the rest.
fn without_harmless_levels(event: &Event, current: &Event) -> Option<Event> {
    const LEVELS: [&str; 7] =
        ["users_default", "events_default", "state_default", "ban", "redact", "kick", "invite"];

    let mut new: Map<String, Value> = serde_json::from_str(event.pdu.content.get()).ok()?;
    let old: Value = serde_json::from_str(current.pdu.content.get()).ok()?;
    let power = old["users"][event.pdu.sender.as_str()].as_i64().or(old["users_default"].as_i64());
    let within_power = |level: &Value| level.as_i64().is_some_and(|l| l <= power.unwrap_or(0));
    for name in LEVELS {
        match (old.get(name), new.get(name)) {
            (None, Some(added)) if within_power(added) => new.remove(name),
            (Some(removed), None) if within_power(removed) => {
                new.insert(name.into(), removed.clone())
            }
            _ => None,
        };
    }
    let mut event = event.clone();
    event.pdu.content = to_raw_value(&new).ok()?;
    Some(event)
}
