//! What a purged room still owes its peers when its outbox goes.
//!
//! A peer could not fetch the ancestors of a leave that we pushed later. So each is made again from
//! outside, through the servers that have not taken it.

use ruma::{OwnedServerName, RoomId, serde::Raw};
use wade_graph::{EventHash, Membership};

use super::{Cursors, OutboxIndex, RoomNumber, Span};
use crate::{
    Result, Store,
    joins::UnheardLeave,
    value::{Packed, params},
};

impl Store {
    pub(super) fn undelivered_leaves(
        &self,
        number: RoomNumber,
        room: &RoomId,
    ) -> Result<Vec<UnheardLeave>> {
        let sql = "SELECT cursors FROM delivery_cursors WHERE room_id = ?1";
        let cursors = self.value(sql, params![room])?.map(|Packed(cursors)| cursors);
        let Cursors { taken, unconfirmed } = cursors.unwrap_or_default();
        let (destinations, mut leaves) = (self.destinations(number)?, Vec::new());
        for (user, _) in self.users_in(room)?.into_iter().filter(|it| it.1 == Membership::Leave) {
            let Some(record) = self.membership(&user, room)? else { continue };
            let Some((ended, outside)) = record.event_id.zip(record.outside) else { continue };
            let Some(hash) = EventHash::parse(ended.as_str()) else { continue };
            let Some(place) = self.place_in_outbox(number, hash)? else { continue };
            let is_within =
                |span: &Span| span.start <= place && span.end.is_none_or(|end| place < end);
            let entitled = destinations.iter().filter(|(_, spans)| spans.iter().any(is_within));
            let with_cursor =
                entitled.map(|(peer, _)| (unconfirmed.get(peer).or(taken.get(peer)), peer));
            let mut behind =
                Vec::from_iter(with_cursor.filter(|(cursor, _)| *cursor <= Some(&place)));
            // Those that had come furthest are the likeliest to be alive.
            behind.sort_unstable_by(|one, other| other.cmp(one));
            let sql =
                "SELECT destination FROM refused_events WHERE room_id = ?1 AND outbox_index = ?2";
            let mut via: Vec<OwnedServerName> = self.values(sql, params![room, place])?;
            via.extend(behind.into_iter().map(|(_, peer)| peer.clone()));
            via.retain(|peer| peer != user.server_name());
            if !via.is_empty() {
                let content = Raw::<()>::from_json(outside.pdu).get_field("content");
                let (room, content) = (room.to_owned(), content.ok().flatten().unwrap_or_default());
                // The peer may have any earlier membership of the user.
                leaves.push(UnheardLeave {
                    room,
                    user,
                    via,
                    content,
                    ended,
                    may_follow_a_knock: true,
                });
            }
        }
        Ok(leaves)
    }

    fn place_in_outbox(&self, room: RoomNumber, event: EventHash) -> Result<Option<OutboxIndex>> {
        let Some(event) = self.index_of(room, event)? else { return Ok(None) };
        let sql = "SELECT key - ?1 FROM outbox WHERE key >= ?1 AND key < ?2 AND event = ?3
                   ORDER BY key DESC LIMIT 1";
        self.value(sql, params![room.keys().start, room.keys().end, event])
    }
}
