//! Our side of another Wade server's [repair](crate::repair).

use wade_rooms::{Acquaintance, LogIndex, Missed, Pupil, Rooms, View};

use super::gate::{Result, read_as_member};
use crate::{
    Peer,
    extension::{heads, missed},
    repair::Repair,
    source::MAX_HEADS,
};

/// Enough for the heads and the milestones.
const MAX_KNOWN: usize = 2 * MAX_HEADS;
const MAX_PAGE_BYTES: usize = 2 << 20;

pub(crate) async fn heads(
    (rooms, repair): (Rooms, Repair),
    Peer(origin): Peer,
    heads::Request { room_id, heads: mut theirs, .. }: heads::Request,
) -> wade_http::Result<heads::Response> {
    theirs.truncate(MAX_HEADS);
    let compare = move |view: &View, _: &_| -> Result<_> {
        let mut has_news = false;
        for head in &theirs {
            has_news |= !matches!(view.acquaintance(head)?, Acquaintance::Known);
        }
        Ok((view.head_ids(MAX_HEADS)?, has_news.then_some(theirs)))
    };
    let (ours, news) = read_as_member(&rooms, &room_id, &origin, compare).await?;
    let room = rooms.get(&room_id).filter(|room| room.status().is_live());
    if let Some((room, theirs)) = room.zip(news) {
        repair.hint(room, origin, theirs);
    }
    Ok(heads::Response { heads: ours })
}

pub(crate) async fn missed(
    rooms: Rooms,
    Peer(origin): Peer,
    missed::Request { room_id, mut known, horizon, .. }: missed::Request,
) -> wade_http::Result<missed::Response> {
    known.truncate(MAX_KNOWN);
    let read = move |view: &View, server: &_| {
        let pupil = Pupil { server, known: &known, horizon };
        let log = LogIndex::MIN..view.status().log_end;
        let Missed { events, has_more, .. } = view.missed_by(&pupil, log, missed::MAX_EVENTS)?;
        let mut size = 0;
        let fitting = events.iter().map(|event| event.json()).take_while(|json| {
            size += json.get().len();
            size <= MAX_PAGE_BYTES
        });
        let pdus = Vec::from_iter(fitting.map(ToOwned::to_owned));
        Ok(missed::Response { has_more: has_more || pdus.len() < events.len(), pdus })
    };
    Ok(read_as_member(&rooms, &room_id, &origin, read).await?)
}
