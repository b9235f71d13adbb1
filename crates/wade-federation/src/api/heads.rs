//! Our side of another Wade server's [repair](wade_delivery::repair).
//!
//! A server that was in the room can still catch up as far as the heads that show why it is out.

use std::collections::HashSet;

use rand::seq::IteratorRandom;
use ruma::{OwnedEventId, ServerName};
use wade_delivery::repair::{Claim, Repair, digest_for};
use wade_graph::EventHash;
use wade_protocol::{head_digests, heads, missed};
use wade_resync::peer_client::MAX_HEADS;
use wade_rooms::{
    HeadStatus, JoinBoundary, LaggingPeer, LogIndex, Missed, Removal, Room, Rooms, View,
};

use super::{
    gate::read_until_removal,
    peer::Peer,
    read_limiter::{ReadKind, ReadLimiter},
};

/// Enough for the heads, the milestones and the end of the last page.
pub(super) const MAX_KNOWN: usize = 3 * MAX_HEADS;
const MAX_PAGE_BYTES: usize = 2 << 20;

pub(crate) async fn heads(
    (rooms, repair, read_limiter): (Rooms, Repair, ReadLimiter),
    Peer(origin): Peer,
    heads::Request { room_id, heads: mut theirs, tips: mut their_tips, has_restarted, .. }: heads::Request,
) -> wade_http::Result<heads::Response> {
    theirs.truncate(MAX_HEADS);
    their_tips.truncate(MAX_HEADS);
    let read = move |view: &View, server: &_, removal: Option<Removal>| {
        let lacks_own_events = match has_restarted && removal.is_none() {
            true => lacks_own_events(view, server, &theirs)?,
            false => None,
        };
        // To follow up a claim is to name our own heads, which are not for a removed server.
        let mut has_news = false;
        for head in theirs.iter().filter(|_| removal.is_none()) {
            has_news |= !matches!(view.head_status(head)?, HeadStatus::Known);
        }
        let claim = Claim {
            heads: if has_news { theirs } else { Vec::new() },
            tips: if removal.is_none() { view.lacking(their_tips)? } else { Vec::new() },
        };
        let (status, is_caller_out) = (view.status(), removal.is_some());
        let (heads, tips) = match removal {
            Some(removal) => (view.hashes(removal.heads.into_iter().take(MAX_HEADS))?, Vec::new()),
            None => {
                let mut tips = view.some_spare_tips(rand::random())?;
                tips.extend(status.tips.iter().sample(&mut rand::rng(), MAX_HEADS - tips.len()));
                (view.hashes(status.heads.iter().copied().take(MAX_HEADS))?, tips)
            }
        };
        let [heads, tips] = [heads, tips].map(|it| it.iter().map(EventHash::event_id).collect());
        let is_out = status.local_members == 0;
        let keyless_from = status.keyless_from(server).filter(|_| !is_caller_out);
        let answer =
            heads::Response { heads, tips, is_out, is_caller_out, lacks_own_events, keyless_from };
        Ok((answer, (has_news || !claim.tips.is_empty()).then_some(claim)))
    };
    let read = read_until_removal(&rooms, &room_id, &origin, read);
    let (answer, news) = match has_restarted {
        true => read_limiter.in_turn(ReadKind::Large, read).await?,
        false => read.await?,
    };
    if let (Some(room), Some(claim)) = (rooms.get(&room_id), news) {
        repair.hint(room, origin, claim);
    }
    Ok(answer)
}

/// A room that the caller is not in is answered like one that differs, and costs no reading.
pub(crate) async fn head_digests(
    (rooms, read_limiter): (Rooms, ReadLimiter),
    Peer(origin): Peer,
    request: head_digests::Request,
) -> wade_http::Result<head_digests::Response> {
    let (mut level, mut seen) = (Vec::new(), HashSet::new());
    for (place, (id, theirs)) in request.rooms.iter().enumerate().take(head_digests::MAX_ROOMS) {
        let is_shared = |room: &Room| room.watch().borrow().destinations.contains(&origin);
        let Some(room) = rooms.get(id).filter(|it| is_shared(it) && seen.insert(id)) else {
            continue;
        };
        let server = origin.clone();
        let read = room.read(move |view| digest_for(view, &server));
        let ours = read_limiter.in_turn(ReadKind::Large, read).await;
        level.extend(ours.is_ok_and(|ours| ours.as_ref() == Some(theirs)).then_some(place));
    }
    Ok(head_digests::Response { level })
}

/// It takes as much reading as one page of [`missed`]. It is `None` if `server` lacks more than that,
/// and we have restarted since or have taken an event of its own since.
fn lacks_own_events(
    view: &View,
    server: &ServerName,
    heads: &[OwnedEventId],
) -> wade_rooms::Result<Option<bool>> {
    let peer = LaggingPeer { server, known: heads, join_boundary: JoinBoundary::default() };
    let Missed { events, end, has_more } =
        view.missed_by(&peer, LogIndex::MIN..view.status().log_end, missed::MAX_EVENTS)?;
    let lacks_own = events.iter().any(|event| event.author() == Some(server));
    let has_seen_all = !has_more || view.has_nothing_later_by(server, heads, end)?;
    // We also find nothing if we know none of its heads.
    Ok((lacks_own || has_seen_all && !events.is_empty()).then_some(lacks_own))
}

pub(crate) async fn missed(
    (rooms, read_limiter): (Rooms, ReadLimiter),
    Peer(origin): Peer,
    missed::Request { room_id, mut known, horizon, choice, .. }: missed::Request,
) -> wade_http::Result<missed::Response> {
    known.truncate(MAX_KNOWN);
    let read = move |view: &View, server: &_, removal: Option<Removal>| {
        let lagging_peer = LaggingPeer { server, known: &known, join_boundary: horizon };
        let log = LogIndex::MIN..removal.as_ref().map_or(view.status().log_end, |it| it.log_end);
        let Missed { events, end, has_more } = match choice.filter(|_| removal.is_none()) {
            Some(missed::Choice { from, mut lacks }) => {
                lacks.truncate(missed::MAX_EVENTS);
                let chosen = view.chosen_by(&lagging_peer, from, &lacks)?;
                // A short listing reached the end of the log. In a busy room there is always more.
                let was_last = (1..missed::MAX_EVENTS).contains(&lacks.len());
                Missed { has_more: chosen.has_more && !was_last, ..chosen }
            }
            None => view.missed_by(&lagging_peer, log, missed::MAX_EVENTS)?,
        };
        let mut size = 0;
        let fitting = events.iter().map(|event| event.json()).take_while(|json| {
            size += json.get().len();
            size <= MAX_PAGE_BYTES
        });
        let pdus = Vec::from_iter(fitting.map(ToOwned::to_owned));
        let is_cut = pdus.len() < events.len();
        let list = || view.ids_from(end, missed::MAX_EVENTS);
        let next = (has_more && !is_cut && removal.is_none()).then(list).transpose()?;
        let next = next.map(|events| missed::Listing { from: end, events });
        Ok(missed::Response { pdus, has_more: has_more || is_cut, next })
    };
    Ok(read_limiter
        .in_turn(ReadKind::Large, read_until_removal(&rooms, &room_id, &origin, read))
        .await?)
}
