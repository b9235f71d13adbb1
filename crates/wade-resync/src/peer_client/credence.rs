//! Telling an event whose key is lost from one that a member has made up, as far as that can be done.

use futures_util::future;
use ruma::{EventId, OwnedServerName};
use wade_graph::{AuthEvents, RoomState, Unverified};
use wade_keys::Witnesses;
use wade_rooms::{Credence, View};

use super::{PeerClient, Sighting, unusable::WITNESSES_ASKED};
use crate::failure::Result;

impl PeerClient {
    /// What speaks for an event of which this server has a copy that no key verifies.
    pub(super) async fn credence(&self, id: &EventId) -> Result<Credence> {
        let (Sighting::Unproven(copy) | Sighting::BadSignature(copy, _)) = self.sighting(id).await
        else {
            return Ok(Credence::None);
        };
        let (author, us) = (copy.claimed_sender().server_name().to_owned(), self.room.status().us);
        let ask = async |server: &OwnedServerName| {
            self.clients.source(&self.room, server.clone()).sighting(id).await
        };
        let witnesses = Witnesses::of(&self.room).await?;
        let others = Vec::from_iter(witnesses.all().filter(|it| **it != author && **it != us));
        if others.contains(&&self.server) {
            return Ok(Credence::Witnessed);
        }
        let sightings =
            future::join_all(others.iter().copied().take(WITNESSES_ASKED).map(&ask)).await;
        if sightings.iter().any(Sighting::has_copy) {
            return Ok(Credence::Witnessed);
        }
        // A plain server has no substitutes, so one that lacks the event rejects whatever cites it.
        let is_plain =
            |it: &OwnedServerName| !self.clients.source(&self.room, it.clone()).has_digests();
        if others
            .iter()
            .zip(&sightings)
            .any(|(it, its)| is_plain(it) && matches!(its, Sighting::Denied))
        {
            return Ok(Credence::None);
        }
        // Anybody can make a member event, so only a witness speaks for one.
        let is_plausible = author != us
            && author != self.server
            && copy.claimed().membership().is_none()
            && self.is_allowed_now(copy).await?
            && matches!(ask(&author).await, Sighting::Silent | Sighting::Useless);
        Ok(if is_plausible { Credence::Plausible } else { Credence::None })
    }

    async fn is_allowed_now(&self, copy: Box<Unverified>) -> Result<bool> {
        let check = move |view: &View| -> Result<_> {
            let (event, state): (_, RoomState) = (copy.claimed(), view.status().state);
            let Ok(slots) = event.auth_slots(view.version()) else { return Ok(false) };
            let actual = AuthEvents::select(view, state, &slots, &AuthEvents::default())?;
            // Its sender's join may be without a key too, so only the rank is asked for.
            let ranked = actual.privileged(view.version()).iter().any(|it| it == event.sender());
            Ok(ranked || actual.check(view.version(), event).is_ok())
        };
        self.room.read(check).await
    }
}
