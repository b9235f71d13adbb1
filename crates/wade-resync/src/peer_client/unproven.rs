//! The events of a supplied state that cannot be verified (ruling 4).
//!
//! If nobody has an event's key, it counts when every witness that answers has it in its state or
//! that state's auth chain. Its ID is a hash, so the witnesses agree on every byte of it, and a
//! witness that would lie about it could as well invent the key.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use http::StatusCode;
use ruma::{OwnedServerName, api::federation::event::get_event, events::TimelineEventType};
use serde_json::Value;
use wade_graph::{Event, EventIndex, FullState, Graph, Membership, Slot, Unverified};
use wade_keys::{
    KeyNeed, Route,
    verify::{parse, usable},
};
use wade_rooms::{Authenticity, StateIds, View};

use super::{PeerClient, Sighting};
use crate::failure::{Failure, Result};

/// How many unproven events are checked again at a time.
const BATCH: usize = 4096;

/// How many doubtful events one server is asked for.
const MAX_ASKED_FOR: usize = 64;

impl PeerClient {
    /// Checks the events that the join took without proof, now that their owners have had time to
    /// answer. Where a signature is wrong, this server or a witness may have a better copy. Says
    /// whether any was rejected.
    pub async fn check_unproven_again(&self) -> Result<bool> {
        let (way, unproven) = (self.way_in(), self.room.status().unproven);
        let (verifier, mut spoiled) = (&self.clients.verifier, Vec::new());
        for some in Vec::from_iter(unproven.unlisted().iter().copied()).chunks(BATCH) {
            let copies = self.copies_of(some.to_vec()).await?;
            let outcomes = verifier.verify(&way, copies.clone()).await;
            let mut proven = Vec::new();
            for (copy, outcome) in copies.into_iter().zip(outcomes) {
                match outcome {
                    Ok(event) if event.is_proven() => proven.push(event),
                    _ if spoiled.len() < MAX_ASKED_FOR
                        && verifier.is_signed_wrongly(&way, &copy) =>
                    {
                        spoiled.push(copy);
                    }
                    _ => {}
                }
            }
            self.room.store_outliers(proven).await?;
        }
        let mut has_rejected = false;
        for copy in spoiled {
            if let Sighting::Proven(copy) = self.best_sighting(copy.id()).await? {
                self.room.store_outliers(vec![*copy]).await?;
            } else if copy.claimed_sender().server_name() == self.server
                && let Some(event) = self.room.read(move |view| if_key_is_kept(view, &copy)).await?
            {
                self.reject(&event, "its own server serves it with a wrong signature").await?;
                has_rejected = true;
            }
        }
        Ok(has_rejected)
    }

    /// Clears the events that are or may be forged, if their keys can now be had first-hand. The
    /// witness that lacked one may have lied while its signer was away.
    pub async fn check_forgeries_again(&self) -> Result<()> {
        let read = |view: &View| -> Result<_> {
            let doubtful = view.status().forgeries.iter().chain(view.status().unproven.unlisted());
            let events = doubtful.take(BATCH).map(|&index| view.event(index));
            Ok(as_received(view, events.collect::<Result<_, _>>()?))
        };
        let (verifier, way) = (&self.clients.verifier, self.way_in());
        let forgeries = self.room.read(read).await?;
        let copies = forgeries.iter().map(|(_, copy)| copy.clone()).collect();
        let unproven = verifier.unproven_first_hand(self.room.id(), copies).await;
        let unproven = BTreeSet::from_iter(unproven.iter().map(Unverified::hash));
        for (event, copy) in forgeries {
            if !unproven.contains(&event.hash())
                && let Ok(copy) = verifier.verify_one(&way, copy).await
            {
                tracing::info!(room = %self.room.id(), event = %event.id(), "its key has turned up");
                self.room.authenticate(event.index, Authenticity::Proven(copy.into())).await?;
            }
        }
        Ok(())
    }

    /// Proves the [events that use power](wade_rooms::Status::unproven_power) whose keys can now be had first-hand.
    /// Gives the servers of the rest, each with a key that we lack of it, unless we have all and they do not fit.
    pub(crate) async fn prove_power(&self) -> Result<BTreeMap<OwnedServerName, Option<KeyNeed>>> {
        let (verifier, mut keyless) = (&self.clients.verifier, BTreeMap::new());
        for some in Vec::from_iter(self.room.status().unproven_power()).chunks(BATCH) {
            let copies = self.copies_of(some.to_vec()).await?;
            let unproven = verifier.unproven_first_hand(self.room.id(), copies.clone()).await;
            for event in unproven {
                let need =
                    keyless.entry(event.claimed_sender().server_name().to_owned()).or_insert(None);
                *need = need.take().or_else(|| self.clients.keys.lacking_for(&event).next());
            }
            let way = self.by(Route::StateAtJoin).way_in().despite_the_acl().without_waiting();
            let outcomes = verifier.verify(&way, copies).await.into_iter().flatten();
            self.room.store_outliers(outcomes.filter(|it| it.is_proven()).collect()).await?;
        }
        Ok(keyless)
    }

    /// Asks for the doubtful events from which the room's states descend, and judges them as new
    /// events. That is what we would have done, had we been in the room when they were sent, so a
    /// witness that merely lacks one no longer keeps it out. Says whether all have passed.
    pub(crate) async fn prove_history(&self) -> Result<bool> {
        let doubtful = self.room.history_to_prove().await?;
        let mut copies = Vec::new();
        for event in doubtful.iter().take(MAX_ASKED_FOR) {
            match self.send(get_event::v1::Request::new(event.id().to_owned())).await {
                Ok(answer) => {
                    copies.extend(usable(parse(self.room.version(), self.room.id(), &answer.pdu)))
                }
                Err(failure) if failure.denial() == Some(StatusCode::NOT_FOUND) => {}
                Err(failure) => return Err(failure),
            }
        }
        let (way, mut proven) = (self.by(Route::BetterCopy).before_our_join().way_in(), 0);
        for copy in self.clients.verifier.verify(&way, copies).await.into_iter().flatten() {
            if let Some(event) = doubtful.iter().find(|event| event.hash() == copy.hash()) {
                tracing::info!(room = %self.room.id(), event = %event.id(), "its key has turned up");
                self.room.authenticate(event.index, Authenticity::Proven(copy.into())).await?;
                proven += 1;
            }
        }
        Ok(proven == doubtful.len())
    }

    /// Rejects the events of `ours`, our state before `event`, that this witness's state lacks, that we cannot
    /// prove to it, and that it does not serve. Says whether there were any.
    pub(super) async fn reject_unproven_outside(
        &self,
        event: EventIndex,
        ours: FullState,
        theirs: Arc<StateIds>,
    ) -> Result<bool> {
        let verifier = self.clients.verifier.clone();
        let read = move |view: &View| -> Result<_> {
            let mut beyond = as_received(view, view.denied_by(event, ours, &theirs)?);
            // Nor may a lying witness make the room laxer by leaving out a dead server's event.
            let mut kept = BTreeSet::new();
            for (event, copy) in &beyond {
                let is_safeguard = *event.kind() == TimelineEventType::RoomEncryption
                    || restricts(event) && verifier.still_verifies(view.id(), copy);
                if is_safeguard {
                    kept.insert(event.index);
                    kept.extend(memberships_behind(view, event)?);
                }
            }
            beyond.retain(|(event, _)| !kept.contains(&event.index));
            Ok(beyond)
        };
        let (events, copies): (Vec<_>, Vec<_>) = self.room.read(read).await?.into_iter().unzip();
        if copies.is_empty() {
            return Ok(false);
        }
        let unproven =
            self.clients.verifier.unproven_to(&self.server, self.room.id(), copies).await;
        let silent = || Failure::bad_answer(&self.server, "it has not said which keys it has");
        let unproven =
            BTreeSet::from_iter(unproven.ok_or_else(silent)?.iter().map(Unverified::hash));
        let mut has_rejected = false;
        for (nth, event) in events.iter().filter(|it| unproven.contains(&it.hash())).enumerate() {
            // It may have worked out that state without a lost parent, and have the event all the same.
            if nth >= MAX_ASKED_FOR || !self.serves(event).await? {
                self.reject(event, "nobody can prove it, and this witness does not have it")
                    .await?;
                has_rejected = true;
            }
        }
        Ok(has_rejected)
    }

    async fn serves(&self, event: &Event) -> Result<bool> {
        match self.sighting(event.id()).await {
            Sighting::Proven(_) | Sighting::Unproven(_) => Ok(true),
            Sighting::Denied | Sighting::Useless | Sighting::BadSignature(..) => Ok(false),
            Sighting::Silent => {
                Err(Failure::bad_answer(&self.server, "it has not said which events it has"))
            }
        }
    }

    /// The stored `events`, as a peer would send them.
    async fn copies_of(&self, events: Vec<EventIndex>) -> Result<Vec<Unverified>> {
        let read = move |view: &View| -> Result<_> {
            let events = events.into_iter().map(|index| view.event(index));
            Ok(as_received(view, events.collect::<Result<_, _>>()?))
        };
        Ok(self.room.read(read).await?.into_iter().map(|(_, copy)| copy).collect())
    }

    async fn reject(&self, event: &Event, why: &str) -> Result<()> {
        let (room, server) = (self.room.id(), &self.server);
        tracing::warn!(%room, %server, event = %event.id(), "left out of the state: {why}");
        Ok(self.room.authenticate(event.index, Authenticity::Forged).await?)
    }
}

/// Whether `event` keeps somebody out, and can give nobody a right.
fn restricts(event: &Event) -> bool {
    let says = |field: &str, value: &str| {
        event.content_as::<Value>().is_some_and(|content| content[field] == value)
    };
    match event.kind() {
        TimelineEventType::RoomMember => event.membership() == Some(Membership::Ban),
        TimelineEventType::RoomServerAcl => true,
        TimelineEventType::RoomJoinRules => says("join_rule", "invite"),
        TimelineEventType::RoomHistoryVisibility => says("history_visibility", "joined"),
        _ => false,
    }
}

/// The member events of the sender of `event` that it rests on, and would fall with.
fn memberships_behind(view: &View, event: &Event) -> Result<Vec<EventIndex>> {
    let mut line = Vec::new();
    for index in view.auth_chain([event.index])? {
        line.extend((view.event(index)?.target() == Some(event.sender())).then_some(index));
    }
    Ok(line)
}

/// The stored `event`, if it still counts and its sender's membership is proven, so that no lost
/// key can excuse it.
fn if_key_is_kept(view: &View, event: &Unverified) -> Result<Option<Arc<Event>>> {
    let (pdu, unproven) = (event.claimed(), &view.status().unproven);
    let member = view.find_in_slot(pdu.auth_events(), Slot::member(pdu.sender()))?;
    let is_kept =
        member.is_some_and(|it| it.sender() == pdu.sender() && !unproven.contains(it.index));
    Ok(view.find(event.id())?.filter(|it| is_kept && !view.status().forgeries.contains(&it.index)))
}

/// Each of `events` beside the copy that a peer would send of it.
fn as_received(view: &View, events: Vec<Arc<Event>>) -> Vec<(Arc<Event>, Unverified)> {
    let copy = |event: &Event| usable(Unverified::of_stored(view.version(), event));
    events.into_iter().filter_map(|event| copy(&event).map(|copy| (event, copy))).collect()
}
