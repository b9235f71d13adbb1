//! Asking whether a server has an event that we hold, and under whose signature.

use http::StatusCode;
use ruma::{EventId, api::federation::event::get_event};
use wade_graph::Verified;
use wade_keys::verify::parse;

use super::PeerClient;

pub enum Sighting {
    Proven(Box<Verified>),
    /// It has the event, in a copy that our keys do not verify.
    Unproven,
    Denied,
    Silent,
}

impl PeerClient {
    pub(crate) async fn sighting(&self, id: &EventId) -> Sighting {
        let pdu = match self.send(get_event::v1::Request::new(id.to_owned())).await {
            Ok(answer) => answer.pdu,
            Err(why) if why.status() == Some(StatusCode::NOT_FOUND) => return Sighting::Denied,
            Err(_) => return Sighting::Silent,
        };
        let copy = parse(self.room.version(), self.room.id(), &pdu).ok();
        match copy.filter(|copy| copy.id() == id).map(|copy| self.clients.keys.check(copy)) {
            Some(Ok(copy)) => Sighting::Proven(copy.into()),
            Some(Err(_)) => Sighting::Unproven,
            None => Sighting::Silent,
        }
    }
}
