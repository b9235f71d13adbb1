//! Who holds a copy of whose device list, so that no change goes untold across the move.

use std::collections::BTreeSet;

use ruma::{OwnedDeviceId, OwnedRoomId, OwnedServerName, OwnedUserId, UserId};
use wade_graph::Membership;
use wade_store::{Store, encryption::Reader};

use super::{devices::IS_COPIED, in_rooms::CopiedRooms};
use crate::{Result, steps::Steps};

pub(super) fn copy(steps: Steps<'_>, rooms: &CopiedRooms) -> Result<()> {
    for_servers(steps, rooms)?;

    // A client's token says which changes it has seen, but in terms that we do not keep. So it is
    // told to fetch again the list of everybody with whom it shares an encrypted room.
    let sql = "SELECT m.room_id, m.state_key FROM current_state_events e
               JOIN current_state_events m ON m.room_id = e.room_id AND m.type = 'm.room.member'
               WHERE e.type = 'm.room.encryption' AND e.state_key = ''
               AND m.membership IN ('join', 'invite') ORDER BY m.room_id, m.state_key";
    steps.copy(
        "members of encrypted rooms",
        sql,
        |(room, user): (OwnedRoomId, OwnedUserId), batch| {
            batch.report_device_list_to_room(&room, &user);
            Ok(())
        },
    )
}

/// Any server that shares a room with a user may hold their list. One that Synapse had yet to tell
/// of a change is recorded as behind, and so is told at the first start.
fn for_servers(steps: Steps<'_>, rooms: &CopiedRooms) -> Result<()> {
    // No server has seen the version before this one, so our first update makes each fetch the list.
    let version = steps.source.number("SELECT MAX(stream_id) FROM device_lists_stream")? as u64 + 2;
    let unqueued = "SELECT DISTINCT user_id FROM device_lists_changes_in_room
                    WHERE NOT converted_to_destinations AND stream_id >=
                        (SELECT stream_id FROM device_lists_changes_converted_stream_position)
                    UNION SELECT user_id FROM dehydrated_devices";
    let unqueued = BTreeSet::from_iter(steps.source.all::<(String,)>(unqueued, &[])?);
    let untold = "SELECT 1 FROM device_lists_outbound_pokes
                  WHERE destination = $1 AND user_id = $2 LIMIT 1";
    let sql = format!(
        "SELECT user_id, MAX(device_id) FROM (
            SELECT user_id, device_id FROM devices d WHERE {IS_COPIED}
            UNION ALL SELECT user_id, device_id FROM device_lists_outbound_pokes
         ) AS named GROUP BY user_id ORDER BY user_id"
    );
    steps.copy("device lists", &sql, |(user, device): (OwnedUserId, OwnedDeviceId), batch| {
        let is_unqueued = unqueued.contains(&(user.to_string(),));
        for server in servers_around(steps.store, rooms, &user)? {
            let pokes =
                steps.source.first::<(i64,)>(untold, &[(&*server).into(), (&*user).into()])?;
            let version = version - u64::from(is_unqueued || pokes.is_some());
            let reader = Reader { version, has_asked: true, is_stranger: false };
            batch.set_device_list_reader(&user, &server, reader);
        }
        batch.start_device_list(&user, version, &device);
        batch.report_device_list_to_user(&user, &user);
        Ok(())
    })
}

fn servers_around(
    store: &Store,
    rooms: &CopiedRooms,
    user: &UserId,
) -> Result<BTreeSet<OwnedServerName>> {
    let mut servers = BTreeSet::new();
    for record in store.memberships(user)?.iter().filter(|it| it.membership == Membership::Join) {
        let Some(room) = rooms.get(&record.room_id) else { continue };
        for (server, spans) in store.destinations(room.number)? {
            servers.extend(spans.last().is_some_and(|span| span.end.is_none()).then_some(server));
        }
    }
    Ok(servers)
}
