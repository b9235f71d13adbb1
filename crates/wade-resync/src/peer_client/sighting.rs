//! Asking whether a server has an event that we hold, and under whose signature.

use http::StatusCode;
use ruma::{EventId, OwnedEventId, OwnedServerName, api::federation::event::get_event};
use wade_graph::{Unverified, Verified};
use wade_keys::{Refused, Route, verify::parse};
use wade_rooms::View;

use super::PeerClient;
use crate::failure::Failure;

pub enum Sighting {
    Proven(Box<Verified>),
    /// It has the event, in a copy for which we have no key, or that Synapse could not store.
    Unproven(Box<Unverified>),
    /// It has the event, in a copy on which this server's signature is wrong.
    BadSignature(Box<Unverified>, OwnedServerName),
    Denied,
    /// It answers, with nothing that we can read as that event.
    Useless,
    Silent,
}

impl Sighting {
    pub(super) fn has_copy(&self) -> bool {
        matches!(self, Self::Proven(_) | Self::Unproven(_) | Self::BadSignature(..))
    }
}

impl PeerClient {
    /// Whether this witness has made `event`, and denies a parent of it that we lack. It must have had
    /// that parent, so its word on the state there is worth no more than a guess.
    pub(crate) async fn withholds_a_parent_of(&self, event: &EventId) -> wade_rooms::Result<bool> {
        let (id, server) = (event.to_owned(), self.server.clone());
        let missing = move |view: &View| -> wade_rooms::Result<_> {
            let own = view.find(&id)?.filter(|event| event.author() == Some(&server));
            // A boundary event's parents are not sought. A resync has too many of those to ask for.
            let decides_who_reads = view.status().resync.is_none() && !view.is_open()?;
            let mut missing = Vec::new();
            for parent in own.iter().flat_map(|event| event.prev_events()) {
                if view.status().missing.contains_key(parent)
                    || decides_who_reads && view.find(parent)?.is_none()
                {
                    missing.push(parent.clone());
                }
            }
            Ok(if missing.is_empty() || view.is_witness(&server)? { missing } else { Vec::new() })
        };
        Ok(self.withholds_any(&self.room.read(missing).await?).await)
    }

    pub(super) async fn withholds_any(&self, events: &[OwnedEventId]) -> bool {
        for event in events {
            if matches!(self.sighting(event).await, Sighting::Denied | Sighting::Useless) {
                return true;
            }
        }
        false
    }

    pub async fn sighting(&self, id: &EventId) -> Sighting {
        let pdu = match self.send(get_event::v1::Request::new(id.to_owned())).await {
            Ok(answer) => answer.pdu,
            Err(why) if why.denial() == Some(StatusCode::NOT_FOUND) => return Sighting::Denied,
            Err(Failure::Peer(_, wade_net::Error::BadAnswer(_))) => return Sighting::Useless,
            Err(_) => return Sighting::Silent,
        };
        let copy = parse(self.room.version(), self.room.id(), &pdu).ok();
        let Some(copy) = copy.filter(|copy| copy.id() == id) else { return Sighting::Useless };
        let way = self.by(Route::BetterCopy).way_in().without_waiting();
        match self.clients.verifier.verify_one(&way, copy.clone()).await {
            Ok(copy) => Sighting::Proven(copy.into()),
            Err(Refused::BadSignature(signer)) => Sighting::BadSignature(copy.into(), signer),
            Err(Refused::KeyUnavailable { event, .. }) => Sighting::Unproven(event),
            Err(Refused::Unstorable(_)) => Sighting::Unproven(copy.into()),
            Err(Refused::Banned | Refused::WrongRoom) => Sighting::Silent,
        }
    }
}
