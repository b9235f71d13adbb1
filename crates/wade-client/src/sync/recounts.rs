//! The rooms whose unread counts have changed with no new event or receipt: by expiry, or because an old
//! backlog has been counted.

use std::collections::BTreeSet;

use ruma::{RoomId, UserId};
use wade_poll::Snapshot;
use wade_push::Notifications;
use wade_rooms::Result;
use wade_store::change_index::{Cursor, Kind};

pub(super) fn rooms<'s>(
    notifications: &Notifications,
    Snapshot { rooms, changed, now, .. }: &'s Snapshot,
    user: &UserId,
    since: Option<Cursor>,
) -> Result<BTreeSet<&'s RoomId>> {
    let candidates = match changed.user.has(Kind::Counts) {
        true => Vec::from_iter(rooms.by_id.values()),
        false => {
            let touched = changed.rooms.iter().filter(|(_, kinds)| kinds.has(Kind::Counts));
            touched.filter_map(|(id, _)| rooms.by_id.get(id)).collect()
        }
    };
    let mut recounted = BTreeSet::new();
    let Some(since) = since.filter(|_| !candidates.is_empty()) else { return Ok(recounted) };
    notifications.of(user, |recipient| {
        for room in candidates {
            if let Some(graph) = room.joined()
                && recipient.is_recounted(&graph.view(), since, now.position)?
            {
                recounted.insert(&*room.record.room_id);
            }
        }
        Ok(recounted)
    })
}
