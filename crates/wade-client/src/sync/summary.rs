//! What a client needs to name a room without its member list.

use ruma::{OwnedUserId, UserId, events::StateEventType};
use serde::Serialize;
use serde_json::Value;
use wade_graph::{FullState, Graph, Prefix, RoomState, Slot};
use wade_rooms::{Result, View};

use super::room::Window;

const HEROES: usize = 5;

#[derive(Serialize)]
pub(super) struct Summary {
    #[serde(rename = "m.heroes", skip_serializing_if = "Option::is_none")]
    heroes: Option<Vec<OwnedUserId>>,
    #[serde(rename = "m.joined_member_count")]
    pub joined: u32,
    #[serde(rename = "m.invited_member_count")]
    pub invited: u32,
}

impl Summary {
    /// `None` if the client has it already, and during partial state (ruling 7).
    pub(super) fn of(window: &Window) -> Result<Option<Self>> {
        let is_same = window.start.followed().is_some_and(|start| start.state == window.end.state);
        if is_same
            && !window.ask.full_state
            && !has_just_lost_a_name(window)?
            && window.changed_content()?.is_empty()
        {
            return Ok(None);
        }
        Self::at(&window.viewer.view, window.end.state, &window.ask.session.user_id)
    }

    /// `None` if the state is partial.
    pub(super) fn at(view: &View, state: RoomState, user: &UserId) -> Result<Option<Self>> {
        let Some(full) = state.full() else { return Ok(None) };
        let is_named = has(view, state, StateEventType::RoomName, "name")?
            || has(view, state, StateEventType::RoomCanonicalAlias, "alias")?;
        let heroes = if is_named { None } else { Some(heroes(view, full, user)?) };
        let counts = full.member_counts(view)?;
        Ok(Some(Self { heroes, joined: counts.joined, invited: counts.invited }))
    }

    pub(super) fn heroes(&self) -> impl Iterator<Item = &UserId> {
        self.heroes.iter().flatten().map(AsRef::as_ref)
    }
}

/// A redaction takes a room's name away and leaves its state the same.
fn has_just_lost_a_name(window: &Window) -> Result<bool> {
    let (view, Some(start)) = (&window.viewer.view, window.start.followed()) else {
        return Ok(false);
    };
    for kind in [StateEventType::RoomName, StateEventType::RoomCanonicalAlias] {
        if let Some(event) = window.end.state.event(view, kind)?
            && let Some(redaction) = view.shown(event)?.redacted_because
            && view.log_entry(redaction.index)?.is_some_and(|it| it.log_index >= start.log_end)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn has(view: &View, state: RoomState, kind: StateEventType, field: &str) -> Result<bool> {
    let shown = state.event(view, kind)?.map(|event| view.shown(event)).transpose()?;
    let content: Value = shown.and_then(|shown| shown.event.content_as()).unwrap_or_default();
    Ok(content[field].as_str().is_some_and(|text| !text.is_empty()))
}

/// Some of the others who are in the room or invited to it, or else some of those who were.
fn heroes(view: &View, state: FullState, user: &UserId) -> Result<Vec<OwnedUserId>> {
    let own = Slot::member(user);
    let mut members = state.some_present(view, HEROES + 1)?;
    if members.iter().all(|member| member.slot == own) {
        members = state.entries(view, Prefix::MEMBERS).take(HEROES + 1).collect::<Result<_>>()?;
    }
    members.retain(|member| member.slot != own);
    members.sort_by_key(|member| member.event);
    let mut heroes = Vec::new();
    for member in members.iter().take(HEROES) {
        heroes.extend(view.event(member.event)?.target().map(UserId::to_owned));
    }
    Ok(heroes)
}
