//! What a purged room still owes its peers.
//!
//! It is kept for as long as it has the only copy of a message of ours. Its leaves do not keep it. A peer
//! could not fetch the ancestors of one that we pushed later, so each is made again from outside, through
//! the servers that have not taken it.

use ruma::{OwnedServerName, RoomId, serde::Raw};
use wade_graph::{EventHash, Membership};

use super::{Cursors, OutboxIndex, RoomNumber, Span};
use crate::{
    Batch, Result, Store,
    joins::UnheardLeave,
    value::{Packed, params},
};

/// The place in the outbox of the event that a purged room is kept for.
const KEPT_FOR: &str = "purge awaits delivery of";

impl Store {
    /// Whether the event at `place` is owed to some server, and none is known to have taken it. From
    /// one that has, the others get it.
    pub fn has_only_copy(
        &self,
        number: RoomNumber,
        room: &RoomId,
        place: OutboxIndex,
    ) -> Result<bool> {
        let (taken, destinations) = (self.cursors_of(room)?.taken, self.destinations(number)?);
        let owed = Vec::from_iter(entitled_to(place, &destinations));
        // Our own cursor says how far gossip has the events.
        let us = self.owner()?;
        let has_it = |peer| taken.get(peer).is_some_and(|&cursor| cursor > place);
        Ok(!owed.is_empty() && !owed.into_iter().chain(&us).any(has_it))
    }

    pub(super) fn purge_awaits_delivery(&self, number: RoomNumber, room: &RoomId) -> Result<bool> {
        let place = self.room_field(number, KEPT_FOR)?;
        place.map_or(Ok(false), |place| self.has_only_copy(number, room, place))
    }

    fn cursors_of(&self, room: &RoomId) -> Result<Cursors> {
        let sql = "SELECT cursors FROM delivery_cursors WHERE room_id = ?1";
        Ok(self.value(sql, params![room])?.map(|Packed(cursors)| cursors).unwrap_or_default())
    }

    pub(super) fn undelivered_leaves(
        &self,
        number: RoomNumber,
        room: &RoomId,
    ) -> Result<Vec<UnheardLeave>> {
        let Cursors { taken, unconfirmed } = self.cursors_of(room)?;
        let (destinations, mut leaves) = (self.destinations(number)?, Vec::new());
        for (user, _) in self.users_in(room)?.into_iter().filter(|it| it.1 == Membership::Leave) {
            let Some(record) = self.membership(&user, room)? else { continue };
            let Some((ended, outside)) = record.event_id.zip(record.outside) else { continue };
            let Some(hash) = EventHash::parse(ended.as_str()) else { continue };
            let Some(event) = self.index_of(number, hash)? else { continue };
            let Some(place) = self.place_in_outbox(number, event)? else { continue };
            let with_cursor = entitled_to(place, &destinations)
                .map(|peer| (unconfirmed.get(peer).or(taken.get(peer)), peer));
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
}

impl Batch {
    /// No start erases the purged room while it [has the only copy](Store::has_only_copy) of the event at `place`.
    pub fn keep_purged_room_for(&mut self, number: RoomNumber, place: Option<OutboxIndex>) {
        match place {
            Some(place) => self.set_room_field(number, KEPT_FOR, &place),
            None => self.remove_room_field(number, KEPT_FOR),
        }
    }
}

fn entitled_to(
    place: OutboxIndex,
    destinations: &[(OwnedServerName, Vec<Span>)],
) -> impl Iterator<Item = &OwnedServerName> {
    let is_within =
        move |span: &Span| span.start <= place && span.end.is_none_or(|end| place < end);
    destinations.iter().filter(move |(_, spans)| spans.iter().any(is_within)).map(|(peer, _)| peer)
}
