//! The room's present, for a Wade server that is far behind (ruling 23).

use wade_protocol::present;
use wade_resync::peer_client::MAX_HEADS;
use wade_rooms::{Lag, Rooms, View};

use super::{
    gate::read_as_member,
    heads::MAX_KNOWN,
    peer::Peer,
    read_limiter::{ReadKind, ReadLimiter},
};

pub(crate) async fn present(
    (rooms, read_limiter): (Rooms, ReadLimiter),
    Peer(origin): Peer,
    present::Request { room_id, mut known, from, filled_until, .. }: present::Request,
) -> wade_http::Result<present::Response> {
    known.truncate(MAX_KNOWN);
    let lag = rooms.get(&room_id).map(|room| room.lag().clone());
    let is_behind = lag.as_ref().and_then(Lag::lasts_until).is_some();
    let read = move |view: &View, server: &_| {
        let present = view.present_for(server, &known, from, is_behind)?;
        Ok(present::Response {
            pdus: present.messages.iter().map(|it| it.json().to_owned()).collect(),
            has_skipped: present.has_skipped,
            removals: present.removals,
            next: view.status().log_end,
            left: view.rows_after(&filled_until.map_or(known, |it| vec![it]))?,
            heads: view.head_ids(MAX_HEADS)?,
        })
    };
    // The large reads are other servers' pulls, which the present must not wait for.
    let read = read_as_member(&rooms, &room_id, &origin, read);
    Ok(read_limiter.in_turn(ReadKind::Small, read).await?)
}
