//! Our side of another Wade server's [repair](wade_delivery::repair).
//!
//! The push of a kick or a ban can be missed like any other. So a server that was in the room can
//! still catch up as far as the event that took it out (journal/lost-disks.md).

use rand::seq::IteratorRandom;
use ruma::{OwnedEventId, ServerName};
use wade_delivery::repair::Repair;
use wade_protocol::{heads, missed};
use wade_resync::peer_client::MAX_HEADS;
use wade_rooms::{Farewell, HeadStatus, LaggingPeer, LogIndex, Missed, Rooms, View};

use super::{
    gate::{Result, read_up_to_farewell},
    peer::Peer,
    read_limiter::{ReadKind, ReadLimiter},
};

/// Enough for the heads, the milestones and the end of the last page.
const MAX_KNOWN: usize = 3 * MAX_HEADS;
const MAX_PAGE_BYTES: usize = 2 << 20;

pub(crate) async fn heads(
    (rooms, repair): (Rooms, Repair),
    Peer(origin): Peer,
    heads::Request { room_id, heads: mut theirs, .. }: heads::Request,
) -> wade_http::Result<heads::Response> {
    theirs.truncate(MAX_HEADS);
    if let Some(room) = rooms.get(&room_id).filter(|room| room.status().is_live()) {
        let server = origin.clone();
        if let Some(theirs) = room.read(move |view| news(view, &server, theirs)).await? {
            repair.hint(room, origin.clone(), theirs);
        }
    }
    let list = |view: &View, _: &_, farewell: Option<Farewell>| match farewell {
        Some(farewell) => Ok(vec![farewell.event]),
        None => Ok(view.head_ids(MAX_HEADS)?),
    };
    let heads = read_up_to_farewell(&rooms, &room_id, &origin, list).await?;
    let is_out = rooms.get(&room_id).is_none_or(|room| room.status().local_members == 0);
    let tips = rooms
        .get(&room_id)
        .map(|room| room.status())
        .filter(|it| it.destinations.contains(&origin));
    let tips =
        tips.map_or_else(Vec::new, |status| status.tips.iter().sample(&mut rand::rng(), MAX_HEADS));
    Ok(heads::Response { heads, tips: tips.iter().map(|tip| tip.event_id()).collect(), is_out })
}

/// A member's heads, if we lack any. An outsider must push them, since our questions about them
/// would tell it about the room.
fn news(
    view: &View,
    server: &ServerName,
    heads: Vec<OwnedEventId>,
) -> Result<Option<Vec<OwnedEventId>>> {
    let mut has_news = false;
    for head in &heads {
        has_news |= !matches!(view.head_status(head)?, HeadStatus::Known);
    }
    let is_heard = has_news && view.is_open_to(server)?;
    Ok(is_heard.then_some(heads))
}

pub(crate) async fn missed(
    (rooms, read_limiter): (Rooms, ReadLimiter),
    Peer(origin): Peer,
    missed::Request { room_id, mut known, horizon, .. }: missed::Request,
) -> wade_http::Result<missed::Response> {
    known.truncate(MAX_KNOWN);
    let read = move |view: &View, server: &_, farewell: Option<Farewell>| {
        let lagging_peer = LaggingPeer { server, known: &known, join_boundary: horizon };
        let log = LogIndex::MIN..farewell.map_or(view.status().log_end, |last| last.log_end);
        let Missed { events, has_more, .. } =
            view.missed_by(&lagging_peer, log, missed::MAX_EVENTS)?;
        let mut size = 0;
        let fitting = events.iter().map(|event| event.json()).take_while(|json| {
            size += json.get().len();
            size <= MAX_PAGE_BYTES
        });
        let pdus = Vec::from_iter(fitting.map(ToOwned::to_owned));
        Ok(missed::Response { has_more: has_more || pdus.len() < events.len(), pdus })
    };
    Ok(read_limiter
        .in_turn(ReadKind::Large, read_up_to_farewell(&rooms, &room_id, &origin, read))
        .await?)
}
