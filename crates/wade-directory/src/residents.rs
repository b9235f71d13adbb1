//! Whom to ask about a room whose state we lack. From version 12 its ID names no server.

use ruma::{
    OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, ServerName,
    api::federation::membership::prepare_leave_event::v1 as make_leave, serde::Raw,
};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_graph::Membership;
use wade_http::Result;
use wade_limits::{
    directory::{SERVERS_ASKED, SUMMARY_TIMEOUT},
    sizes,
};
use wade_net::Limits;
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

    /// The asker's invite to a room that we are not in, if we have only its sender's word for it.
    pub(crate) async fn outside_invite(
        &self,
        asker: &Asker,
        id: &RoomId,
    ) -> Result<Option<OutsideInvite>> {
        let (Asker::User(user), None) = (asker, self.live_room(id)) else { return Ok(None) };
        let (who, room) = (user.clone(), id.to_owned());
        let record = self.store.read(move |store| store.membership(&who, &room)).await?;
        Ok(record.filter(|it| it.membership == Membership::Invite).and_then(|it| {
            let inviter = senders_server(&it.outside?.pdu)?;
            Some(OutsideInvite {
                room: it.room_id,
                user: user.clone(),
                event: it.event_id?,
                inviter,
            })
        }))
    }

    /// Whether `server` has sent the `invite`, or cites it in a template for its user's leave.
    pub(crate) async fn vouches_for(&self, server: &ServerName, invite: OutsideInvite) -> bool {
        if server == invite.inviter {
            return true;
        }
        let request = make_leave::Request::new(invite.room, invite.user);
        let limits = Limits { timeout: SUMMARY_TIMEOUT, ..Limits::up_to(sizes::EVENT_ANSWER) };
        let offer = self.transport.send_within(server, request, limits).await.ok();
        let cited =
            offer.and_then(|it| Raw::<()>::from_json(it.event).get_field("auth_events").ok()?);
        cited.is_some_and(|ids: Vec<OwnedEventId>| ids.contains(&invite.event))
    }
}

pub(crate) struct OutsideInvite {
    room: OwnedRoomId,
    user: OwnedUserId,
    event: OwnedEventId,
    pub(crate) inviter: OwnedServerName,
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
