//! Having a change of state that no key verifies close what it would have closed (ruling 32).
//!
//! Anybody can invent such an event. So it takes a witness that has it, and a sender with the power to make it.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use ruma::OwnedServerName;
use tokio::time;
use wade_graph::{EventHash, Pdu, Unverified};
use wade_keys::{Refused, Route, Witnesses};
use wade_rooms::{Arrival, View};

use super::{PeerClient, Sighting, question::LIMITS, unusable::SILENCE};
use crate::failure::Result;

/// For one that gives us no key either. The room's graph waits meanwhile, and a later denial still counts.
const FOR_A_SILENT_AUTHOR: Duration = Duration::from_secs(2);

/// What the witnesses say of one event.
enum Testimony {
    Has(OwnedServerName, Box<Unverified>),
    /// Some witness is out of reach, and no other has it.
    Incomplete,
    /// None has it, or some key verifies it by now.
    Nothing,
}

impl PeerClient {
    /// Tells the room which of the keyless `changes` a witness has. They may all lead to one that is `awaited`. Says whether the
    /// room may go on without them: a witness that is out of reach is waited for as it is for a listed event.
    pub(super) async fn attest(
        &self,
        mut changes: Vec<Pdu>,
        awaited: Option<EventHash>,
    ) -> Result<bool> {
        changes.retain(|it| it.state_key().is_some());
        if changes.is_empty() {
            return Ok(true);
        }
        self.room.note_keyless(changes.clone(), self.server.clone()).await?;
        let sift = move |view: &View| -> Result<_> {
            let mut needed = Vec::new();
            for change in changes {
                needed.extend(view.needs_attesting(&change)?.then_some(change));
            }
            Ok(needed)
        };
        let mut witnesses = Vec::from_iter(Witnesses::of(&self.room).await?.all().cloned());
        let mut may_go_on = true;
        for change in self.room.read(sift).await? {
            let awaited = awaited.unwrap_or(change.hash());
            match self.testimony(&change, &mut witnesses).await {
                Testimony::Has(witness, copy) => {
                    tracing::warn!(
                        room = %self.room.id(), event = %copy.id(), %witness,
                        "no key verifies this change of state, so it only keeps readers out until its server or one in `federation.notaries` gives one"
                    );
                    self.room.attest_keyless(copy.claimed().clone(), awaited, witness).await?;
                }
                Testimony::Incomplete if self.clients.keyless_since.age(awaited) < SILENCE => {
                    may_go_on = false;
                    break;
                }
                Testimony::Incomplete | Testimony::Nothing => {}
            }
        }
        Ok(may_go_on)
    }

    /// Those of the `witnesses` that prove silent are taken off the list, since each further event would cost their time-out.
    async fn testimony(&self, event: &Pdu, witnesses: &mut Vec<OwnedServerName>) -> Testimony {
        let (author, us) = (event.sender().server_name(), self.room.status().us);
        let ask = async |server: OwnedServerName| {
            (self.clients.source(&self.room, server.clone()).sighting(event.id()).await, server)
        };
        let others = witnesses.iter().filter(|it| **it != author && **it != us).cloned();
        let (mut sightings, mut silent) =
            (FuturesUnordered::from_iter(others.map(ask)), Vec::new());
        while let Some((sighting, witness)) = sightings.next().await {
            match sighting {
                Sighting::Unproven(_) if self.is_disowned(event).await == Some(true) => {
                    return Testimony::Nothing;
                }
                Sighting::Unproven(copy) => return Testimony::Has(witness, copy),
                Sighting::Proven(_) => return Testimony::Nothing,
                Sighting::Silent => silent.push(witness),
                Sighting::BadSignature(..) | Sighting::Denied | Sighting::Useless => {}
            }
        }
        witnesses.retain(|it| !silent.contains(it));
        if silent.is_empty() { Testimony::Nothing } else { Testimony::Incomplete }
    }

    /// Whether its supposed author denies `event`. Otherwise a witness could sign for a living moderator, under a
    /// key ID that does not exist. `None` if the author is out of reach.
    pub(crate) async fn is_disowned(&self, event: &Pdu) -> Option<bool> {
        let author = self.clients.source(&self.room, event.sender().server_name().to_owned());
        let is_silent = !self.clients.keys.sought_in_vain_for(&author.server).is_zero();
        let wait = if is_silent { FOR_A_SILENT_AUTHOR } else { LIMITS.timeout };
        match time::timeout(wait, author.sighting(event.id())).await.ok()? {
            Sighting::Silent => None,
            sighting => Some(matches!(sighting, Sighting::Denied)),
        }
    }

    /// Gives the room those of its attested changes whose keys can now be had, and has it forget the forgeries.
    pub(crate) async fn prove_attested(&self) -> Result<()> {
        let (attested, verifier) = (self.room.status().attested, &self.clients.verifier);
        let (mut changes, mut copies) = (Vec::new(), Vec::new());
        for change in attested.keyless() {
            if let Ok(copy) = Unverified::of_stored(self.room.version(), &change.event) {
                changes.push(change.clone());
                copies.push(copy);
            }
        }
        let way = self.by(Route::BetterCopy).way_in().despite_the_acl();
        let (mut unfounded, mut replaced) = (Vec::new(), Vec::new());
        let mut out_of_reach = BTreeSet::new();
        for (change, outcome) in changes.into_iter().zip(verifier.verify(&way, copies).await) {
            let event = change.event.clone();
            let Some(witness) = change.witnesses().first().cloned() else { continue };
            let copy = match outcome {
                Ok(copy) => Some(copy),
                Err(Refused::KeyUnavailable { .. }) => {
                    let standing = move |view: &View| -> Result<_> {
                        Ok((view.has_banned(&witness)?, view.has_replaced(&change)?))
                    };
                    let (is_discredited, is_replaced) = self.room.read(standing).await?;
                    let author = event.sender().server_name().to_owned();
                    let is_disowned = match out_of_reach.contains(&author) {
                        true => None,
                        false => self.is_disowned(&event).await,
                    };
                    out_of_reach.extend(is_disowned.is_none().then_some(author));
                    if is_disowned == Some(true)
                        || is_discredited && !self.is_still_attested(&event).await?
                    {
                        unfounded.push(event);
                    } else if is_replaced {
                        replaced.push(event);
                    }
                    continue;
                }
                Err(_) => self.better_copy(event.id()).await?.map(|copy| *copy),
            };
            match copy {
                Some(copy) => self.room.receive(vec![copy], witness, Arrival::Fetched).await?,
                None => unfounded.push(event),
            }
        }
        Ok(self.room.review_keyless(unfounded, replaced).await?)
    }

    async fn is_still_attested(&self, event: &Pdu) -> Result<bool> {
        let mut witnesses = Vec::new();
        for witness in Witnesses::of(&self.room).await?.all() {
            let name = witness.clone();
            let is_banned = self.room.read(move |view| view.has_banned(&name)).await?;
            witnesses.extend((!is_banned).then(|| witness.clone()));
        }
        Ok(matches!(self.testimony(event, &mut witnesses).await, Testimony::Has(..)))
    }
}
