//! A witness's word on a key, carried by a member (ruling 9).
//!
//! A server that answers a key query signs the documents that it passes on. Members collect those of
//! the room's moderators, so that their word outlives them. The member is trusted with nothing.

use ruma::{CanonicalJsonObject, OwnedServerName, RoomId, ServerName};
use tokio::time::Instant;
use wade_graph::verify_json;

use super::{
    KeyNeed, KeyRing, document::Document, owners::SILENCE, queries::Wanted, search::Accounts,
};
use crate::Witnesses;

impl KeyRing {
    /// Asks a `moderator` of `room` to sign for those of `servers` whose keys we have from themselves.
    pub async fn collect_endorsements(
        &self,
        room: &RoomId,
        moderator: OwnedServerName,
        servers: impl IntoIterator<Item = OwnedServerName>,
    ) {
        let is_wanted = |server: &OwnedServerName| {
            self.0.ring.read(server, |held| Some(held.wants_endorsement_by(&moderator)))
                == Some(true)
                && self.0.fruitless.is_endorsement_due(&moderator, server)
        };
        let needs = servers.into_iter().filter(is_wanted).map(KeyNeed::for_any_key_of);
        let mut answers = self.query(&Vec::from_iter(needs), [&moderator], Wanted::AllKeys);
        while let Some(Ok((_, documents))) = answers.join_next().await {
            for document in
                documents.into_iter().flatten().filter(|it| self.is_signed_by(it, &moderator))
            {
                let server = document.server.clone();
                self.0.ring.update_or_cache(&server, |held| {
                    held.add_endorsement(room, &moderator, document)
                });
            }
        }
    }

    /// Asks the member that brought some events for what the `witnesses` have signed, about those of
    /// the servers in `needs` that no witness has told us of.
    pub(super) async fn hear_endorsements(&self, witnesses: &Witnesses, mut needs: Vec<KeyNeed>) {
        let room = &witnesses.room;
        if !witnesses.all().any(|witness| self.has_met(witness)) {
            return;
        }
        needs.retain(|need| {
            self.0.ring.read(&need.server, |held| Some(held.testimony_weight(room) > 0))
                != Some(true)
        });
        let mut answers = self.query(&needs, witnesses.bearer(), Wanted::AllKeys);
        let answer = tokio::time::timeout_at(Instant::now() + SILENCE, answers.join_next()).await;
        let Ok(Some(Ok((_, Some(documents))))) = answer else { return };
        let mut accounts = Accounts::default();
        for witness in witnesses.all() {
            let signed = documents.iter().filter(|document| self.is_signed_by(document, witness));
            // A server's word on its own keys is taken as an owner's, or not at all.
            accounts.add(witness, signed.filter(|it| it.server != *witness).cloned().collect());
        }
        self.believe(witnesses, accounts);
    }

    /// Only a key that we have first-hand, and that has not been retired, will do.
    fn is_signed_by(&self, document: &Document, server: &ServerName) -> bool {
        let key = |id: &str| self.0.ring.read(server, |held| held.unretired(id));
        serde_json::from_str::<CanonicalJsonObject>(document.json.get())
            .is_ok_and(|object| verify_json(&object, server, key).is_ok())
    }
}
