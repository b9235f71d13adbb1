//! What there is to say about each room.

use std::{cmp::Reverse, time::Duration};

use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, events::StateEventType};
use serde::Serialize;
use serde_json::Value;
use wade_federation::Reports;
use wade_graph::Prefix;
use wade_rooms::{Lag, Result, Room, View};

use super::resync::Resync;
use crate::history::is_catching_up;

/// The page asks every second, and a server may be in thousands of rooms.
const LISTED: usize = 100;
const WITHDRAWALS_LISTED: u32 = 5;

#[derive(Serialize)]
pub(super) struct RoomLine {
    room_id: OwnedRoomId,
    name: Option<String>,
    is_partial: bool,
    /// It has lost events, or is taking in a backlog.
    is_catching_up: bool,
    /// It signs none until it has them again.
    has_lost_events: bool,
    /// How far back the backlog that it is taking in still reaches.
    backlog_s: Option<u64>,
    /// How many events of a long gap are still to be fetched, by a witness's word.
    gap_events: u64,
    /// While it is partial, those that have arrived so far.
    members: u32,
    local_members: u32,
    servers: usize,
    pending_events: usize,
    resync: Option<Resync>,
    corrections: Corrections,
}

#[derive(Serialize)]
struct Corrections {
    /// Events that clients had been shown, and that turned out not to count.
    withdrawn: u64,
    /// Events in a state that we were given, which turned out to be forged.
    forged: usize,
    latest: Vec<Withdrawn>,
}

#[derive(Serialize)]
struct Withdrawn {
    event_id: OwnedEventId,
    sender: OwnedUserId,
    #[serde(rename = "type")]
    kind: String,
}

/// This blocks.
pub(super) fn describe(rooms: &[Room], reports: &Reports) -> Result<Vec<RoomLine>> {
    let rank = |room: &Room| {
        let view = room.view();
        let needs_attention =
            view.status().state.is_partial() || view.status().catching_up.is_some();
        Ok((Reverse((needs_attention, members(&view)?)), view, room.lag().clone()))
    };
    let mut ranked = rooms.iter().map(rank).collect::<Result<Vec<_>>>()?;
    ranked.sort_by(|(a, one, _), (b, other, _)| (a, one.id()).cmp(&(b, other.id())));
    ranked.iter().take(LISTED).map(|(_, view, lag)| RoomLine::of(view, lag, reports)).collect()
}

impl RoomLine {
    fn of(view: &View, lag: &Lag, reports: &Reports) -> Result<Self> {
        let status = view.status();
        Ok(Self {
            room_id: view.id().to_owned(),
            name: name(view)?,
            is_partial: status.state.is_partial(),
            is_catching_up: is_catching_up(view, lag)?,
            has_lost_events: status.catching_up.is_some(),
            backlog_s: backlog(view, lag)?.map(|left| left.as_secs()),
            gap_events: lag.events_left(),
            members: members(view)?,
            local_members: status.local_members,
            servers: status.destinations.servers().count() + usize::from(status.local_members > 0),
            pending_events: status.pending,
            resync: status.resync.as_ref().and(reports.resync(view.id())).map(Resync::of),
            corrections: Corrections::of(view)?,
        })
    }
}

impl Corrections {
    fn of(view: &View) -> Result<Self> {
        let withdrawn = view.store().count_withdrawals(view.number())?;
        let mut latest = Vec::new();
        if withdrawn > 0 {
            for id in view.store().latest_withdrawals(
                view.number(),
                view.status().position,
                WITHDRAWALS_LISTED,
            )? {
                latest.extend(view.find(&id)?.map(|event| Withdrawn {
                    event_id: id,
                    sender: event.sender().to_owned(),
                    kind: event.kind().to_string(),
                }));
            }
        }
        Ok(Self { withdrawn, forged: view.status().forgeries.len(), latest })
    }
}

pub(super) fn backlog(view: &View, lag: &Lag) -> Result<Option<Duration>> {
    lag.has_backlog(view)?.then(|| Lag::age_of_backlog(view)).transpose()
}

fn members(view: &View) -> Result<u32> {
    let (status, joined) =
        (view.status(), |state: wade_graph::State| state.tally(view, Prefix::MEMBERS));
    let downloaded = status.downloaded_members.map(joined).transpose()?.unwrap_or_default();
    Ok(joined(status.state.known())?.joined.max(downloaded.joined))
}

/// Its name, or else its alias.
pub(super) fn name(view: &View) -> Result<Option<String>> {
    let text = |kind, field: &str| -> Result<_> {
        let shown = view.status().state.event(view, kind)?.map(|it| view.shown(it)).transpose()?;
        let content: Value = shown.and_then(|shown| shown.event.content_as()).unwrap_or_default();
        Ok(content[field].as_str().filter(|text| !text.is_empty()).map(str::to_owned))
    };
    match text(StateEventType::RoomName, "name")? {
        None => text(StateEventType::RoomCanonicalAlias, "alias"),
        name => Ok(name),
    }
}
