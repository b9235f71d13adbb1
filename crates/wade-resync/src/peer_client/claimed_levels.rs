//! Asking whether power levels have been redacted, where one witness's state says so (ruling 4).
//!
//! A server that still serves them whole has no such redaction.

use std::time::Duration;

use futures_util::future::join_all;
use ruma::OwnedServerName;
use tokio::time;
use wade_graph::{Body, Event, Graph};
use wade_keys::Witnesses;
use wade_rooms::{HeardOnLevels, Result, View};

use super::{PeerClient, Sighting};

const TIME_TO_ANSWER: Duration = Duration::from_secs(10);

impl PeerClient {
    /// Has the room decide on its [claimed levels](wade_rooms::Status::claimed_levels), but only on the new ones
    /// unless it is to do so `again`.
    pub(crate) async fn weigh_claimed_levels(&self, again: bool) -> Result<()> {
        let claims = self.room.watch().borrow().claimed_levels.clone();
        for (&index, claim) in claims.iter().filter(|(_, claim)| again || !claim.is_weighed) {
            let own_server = move |view: &View| -> Result<_> {
                let levels = view.event(index)?;
                // One that has left may have missed the redaction too.
                let server = levels.sender().server_name().to_owned();
                Ok((levels, view.is_in_room(&server)?.then_some(server)))
            };
            let (levels, own_server) = self.room.read(own_server).await?;
            let witnesses = Witnesses::of(&self.room).await?;
            let others = witnesses.all().filter(|it| claim.by.as_ref() != Some(it));
            let (own_word, words) = tokio::join!(
                join_all(own_server.iter().map(|server| self.has_redacted(server, &levels))),
                join_all(others.map(|server| self.has_redacted(server, &levels))),
            );
            let words = Vec::from_iter(words.into_iter().flatten());
            let (are_redacted, heard) = match own_word[..] {
                [Some(word)] => (word, HeardOnLevels::OwnServer),
                // Silence undoes no word.
                _ if words.is_empty() && claim.is_weighed => continue,
                _ => (words.iter().all(|&it| it), HeardOnLevels::Witnesses),
            };
            self.room.decide_on_levels(index, are_redacted, heard).await?;
        }
        Ok(())
    }

    /// `None` if `server` does not serve the `levels` at all.
    async fn has_redacted(&self, server: &OwnedServerName, levels: &Event) -> Option<bool> {
        let source = (*server != self.room.status().us)
            .then(|| self.clients.source(&self.room, server.clone()))?;
        let body = match time::timeout(TIME_TO_ANSWER, source.sighting(levels.id())).await.ok()? {
            Sighting::Proven(copy) => copy.body(),
            Sighting::Unproven(copy) | Sighting::BadSignature(copy, _) => copy.body(),
            Sighting::Denied | Sighting::Useless | Sighting::Silent => return None,
        };
        Some(body == Body::Redacted)
    }
}
