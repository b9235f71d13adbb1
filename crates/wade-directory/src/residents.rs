//! Whom to ask about a room whose state we lack. From version 12 its ID names no server.

use ruma::{OwnedServerName, OwnedUserId, RoomId, serde::Raw};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_graph::Membership;
use wade_http::Result;
use wade_limits::directory::SERVERS_ASKED;
use wade_rooms::{Room, View};

use crate::{Asker, Directory};

#[derive(Deserialize)]
struct Sent {
    sender: OwnedUserId,
}

impl Directory {
    /// The servers that the asker's invite or knock names come last, since anybody can send an invite.
    pub(crate) async fn likely_residents(
        &self,
        asker: &Asker,
        id: &RoomId,
        via: &[OwnedServerName],
    ) -> Result<Vec<OwnedServerName>> {
        let mut servers = via.to_vec();
        servers.extend(id.server_name().map(Into::into));
        let (Asker::User(user), room) = (asker.clone(), id.to_owned()) else { return Ok(servers) };
        let record = self.store.read(move |store| store.membership(&user, &room)).await?;
        let open =
            record.filter(|it| matches!(it.membership, Membership::Invite | Membership::Knock));
        let Some(open) = open else { return Ok(servers) };
        if let Some(outside) = open.outside {
            servers.extend(outside.via.iter().cloned());
            let preview = outside.stripped_state.iter().map(Raw::json);
            let events = [&*outside.pdu].into_iter().chain(preview);
            servers.extend(events.filter_map(senders_server));
        }
        // The invite may have come before our last member left.
        if let Some(room) = self.rooms.get(id) {
            servers.extend(known_residents(&room).await?);
        }
        Ok(servers)
    }

    /// The server on whose word alone the asker is invited to a room that we are not in.
    pub(crate) async fn outside_inviter(
        &self,
        asker: &Asker,
        id: &RoomId,
    ) -> Result<Option<OwnedServerName>> {
        let (Asker::User(user), None) = (asker.clone(), self.live_room(id)) else {
            return Ok(None);
        };
        let room = id.to_owned();
        let record = self.store.read(move |store| store.membership(&user, &room)).await?;
        let invite =
            record.filter(|it| it.membership == Membership::Invite).and_then(|it| it.outside);
        Ok(invite.and_then(|it| senders_server(&it.pdu)))
    }
}

fn senders_server(event: &RawValue) -> Option<OwnedServerName> {
    let Sent { sender } = serde_json::from_str(event.get()).ok()?;
    Some(sender.server_name().to_owned())
}

/// The servers of a room that we are or were in. Those that let us in, or that the room itself relies
/// on, are the likeliest to be up.
pub(crate) async fn known_residents(room: &Room) -> Result<Vec<OwnedServerName>> {
    let servers = |view: &View| {
        let status = view.status();
        let mut servers = Vec::from_iter(status.resync.as_ref().map(|it| it.resident.clone()));
        servers.extend(status.via.iter().filter(|it| status.destinations.contains(it)).cloned());
        servers.extend(view.moderators_servers(SERVERS_ASKED)?);
        servers.extend(status.destinations.servers().cloned());
        Ok(servers)
    };
    room.read(servers).await
}
