//! Hearing one server on some of a room's supplied states.
//!
//! A plain peer's answer is tens of megabytes, and a join may have dozens of supplied states. So it
//! is asked about one event that descends from them all, and about each only if we disagree there.
//! That misses a lie that has lost to the truth by then, and so it is not done in a small room, nor for
//! a state that decides who reads a message or has a moderator who has since gone.
//!
//! In a large room, a plain server that agrees with us is asked for a further list only where no
//! second witness has confirmed the state (ruling 24, checking has an end).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use http::StatusCode;
use ruma::{EventId, OwnedRoomId, OwnedServerName};
use tokio::time::{self, Instant};
use wade_graph::{Event, EventHash, EventIndex, Graph, Prefix, Trust};
use wade_rooms::{CommonDescendant, Comparison, Room, SMALL_STATE, StateIds, View};
use wade_tasks::Turns;

use crate::{
    failure::{Failure, Result},
    peer_client::{Account, Accounts, Heard, PeerClient, PeerClients},
};

/// Enough to download a whole state. A server that dawdles must not keep the others waiting longer.
pub(super) const TIMEOUT: Duration = Duration::from_mins(15);
/// Synapse builds each answer whole before it sends any of it.
pub(super) const FIRST_BYTE: Duration = Duration::from_secs(90);

/// How many long answers a server may give that prove nothing.
const MAX_FRUITLESS: usize = 4;
/// An answer has room for 10,000 differences, and the states beside a join in a raid differ by hundreds.
pub(super) const ASKED_TOGETHER: usize = 32;

#[derive(Default)]
pub(super) struct Findings {
    /// The supplied states on which the server has had its say.
    pub(super) answered: Vec<EventIndex>,
    /// Those for which it has given no list, since it agrees with us elsewhere.
    pub(super) spared: Vec<EventIndex>,
    pub(super) corrected: usize,
    /// Whether a difference remains that the server cannot prove.
    pub(super) is_unresolved: bool,
    /// Whether it does not know one of the states.
    pub(super) has_denied: bool,
    /// Whether it has been asked all that it was to be, and has not failed.
    pub(super) is_complete: bool,
}

impl Findings {
    pub(super) fn has_had_a_say(&self) -> bool {
        !self.answered.is_empty() || !self.spared.is_empty()
    }
}

/// Whether a whole list of the room's state is a short answer.
pub fn has_small_state(view: &View) -> wade_rooms::Result<bool> {
    Ok(view.status().state.known().tally(view, Prefix::ALL)?.entries <= SMALL_STATE)
}

pub(super) struct Hearing {
    source: PeerClient,
    corrections: Arc<Turns<OwnedRoomId>>,
    /// The states that it is about, less those that have been compared.
    left: Vec<EventIndex>,
    room: Room,
    witness: OwnedServerName,
    /// What the server is named as. The room decides how far it is believed.
    trust: Trust,
    findings: Findings,
    /// Whether the room's state is so small that a whole list is a short answer.
    is_small: bool,
    /// The states that are worth a further whole list, or `None` if all are.
    worth_a_list: Option<BTreeSet<EventIndex>>,
    /// What a Wade server has said of many states in one answer.
    told: Accounts,
    fruitless: usize,
    until: Instant,
}

impl Hearing {
    pub(super) fn new(
        means: &PeerClients,
        room: &Room,
        witness: OwnedServerName,
        trust: Trust,
    ) -> Self {
        let (source, until) = (means.source(room, witness.clone()), Instant::now() + TIMEOUT);
        Self {
            source,
            corrections: means.corrections.clone(),
            left: Vec::new(),
            room: room.clone(),
            witness,
            trust,
            findings: Findings::default(),
            is_small: true,
            worth_a_list: None,
            told: Accounts::new(),
            fruitless: 0,
            until,
        }
    }

    pub(super) async fn about(
        mut self,
        supplied: &[EventIndex],
        worth_a_list: Option<BTreeSet<EventIndex>>,
    ) -> Findings {
        (self.left, self.worth_a_list) = (supplied.to_vec(), worth_a_list);
        let outcome =
            time::timeout_at(self.until, self.by_common_descendants(supplied.to_vec())).await;
        self.end(outcome.ok())
    }

    /// For a peer that is known to differ, and whose answers are short where it does not.
    pub(super) async fn about_all(mut self) -> Findings {
        let outcome = time::timeout_at(self.until, self.one_by_one()).await;
        self.end(outcome.ok())
    }

    fn end(mut self, outcome: Option<Result<()>>) -> Findings {
        let (room, witness) = (self.room.id(), &self.witness);
        match outcome {
            Some(Ok(())) => self.findings.is_complete = true,
            Some(Err(failure)) => tracing::info!(%room, "the state is not yet checked: {failure}"),
            None => tracing::warn!(%room, %witness, "a witness took too long"),
        }
        self.findings
    }

    async fn by_common_descendants(&mut self, mut rest: Vec<EventIndex>) -> Result<()> {
        self.is_small = self.room.read(has_small_state).await?;
        while self.fruitless < MAX_FRUITLESS {
            let these = rest.clone();
            let Some(common_descendant) =
                self.room.read(move |view| view.common_descendant(&these)).await?
            else {
                break;
            };
            rest.retain(|&index| common_descendant.supplied.iter().all(|it| it.index != index));
            self.at_confluence(common_descendant).await?;
            let spared = Vec::from_iter(rest.extract_if(.., |index| self.is_spared(*index)));
            self.findings.spared.extend(spared);
            self.ask_together(rest.clone()).await?;
        }
        Ok(())
    }

    /// Whether the server, which has given one list, need give none for the state before `event`.
    fn is_spared(&self, event: EventIndex) -> bool {
        let has_agreed =
            self.findings.corrected + self.fruitless == 0 || self.trust == Trust::Stranger;
        has_agreed && self.worth_a_list.as_ref().is_some_and(|worth| !worth.contains(&event))
    }

    async fn at_confluence(
        &mut self,
        CommonDescendant { event, supplied }: CommonDescendant,
    ) -> Result<()> {
        let is_lone = supplied.iter().any(|it| it.index == event.index);
        let theirs = if is_lone || self.is_small { None } else { self.ask(&event).await? };
        let mut compared_with = None;
        for (done, one) in supplied.iter().enumerate() {
            // At the start, and again after anybody's correction, which may have been the last one needed.
            let corrections = (self.findings.corrected, self.room.watch().borrow().state_epoch);
            if let Some(theirs) = &theirs
                && compared_with.replace(corrections) != Some(corrections)
                && self.agrees(&event, theirs.clone()).await?
            {
                return self.compare_if_decisive(&supplied[done..]).await;
            }
            self.compare(one).await?;
        }
        if let Some(theirs) = theirs
            && !self.agrees(&event, theirs).await?
        {
            let (room, witness, event) = (self.room.id(), &self.witness, event.id());
            tracing::warn!(%room, %witness, %event, "a witness still has another state before this event");
        }
        Ok(())
    }

    /// For states on whose common descendant we agree.
    async fn compare_if_decisive(&mut self, supplied: &[Arc<Event>]) -> Result<()> {
        let mut decisive = Vec::new();
        for one in supplied {
            let index = one.index;
            let is_decisive = move |view: &View| -> Result<_> {
                Ok(view.decides_who_reads(index)? || view.has_a_departed_moderator(index)?)
            };
            match self.room.read(is_decisive).await? {
                true if self.is_spared(index) => self.findings.spared.push(index),
                true => decisive.push(one),
                false => self.findings.answered.push(index),
            }
        }
        self.ask_together(decisive.iter().map(|one| one.index).collect()).await?;
        for one in decisive {
            self.compare(one).await?;
        }
        Ok(())
    }

    /// Spares a Wade server a request for each of many states.
    async fn ask_together(&mut self, supplied: Vec<EventIndex>) -> Result<()> {
        if !self.source.has_digests()
            || supplied.len() < 2
            || self.room.read(has_small_state).await?
        {
            return Ok(());
        }
        let hashes = self.room.read(move |view| view.hashes(supplied)).await?;
        let ids = hashes.iter().map(EventHash::event_id).filter(|id| !self.told.contains_key(id));
        for some in Vec::from_iter(ids).chunks(ASKED_TOGETHER) {
            let untold = || Account { ids: None, is_guess: false };
            self.told.extend(some.iter().map(|id| (id.clone(), untold())));
            self.told.extend(self.source.states_before(some).await?.unwrap_or_default());
        }
        Ok(())
    }

    async fn one_by_one(&mut self) -> Result<()> {
        let supplied = self.room.read(View::events_with_supplied_state).await?;
        self.left = supplied.iter().map(|one| one.index).collect();
        for some in supplied.chunks(ASKED_TOGETHER) {
            if self.fruitless < MAX_FRUITLESS {
                self.ask_together(some.iter().map(|one| one.index).collect()).await?;
            }
            for one in some {
                self.compare(one).await?;
            }
        }
        Ok(())
    }

    async fn agrees(&self, event: &Event, theirs: Arc<StateIds>) -> Result<bool> {
        self.room.until(|status| status.is_steady).await;
        let index = event.index;
        let agrees = move |view: &View| match view.steady_state_before(index)? {
            Some(ours) => view.is_same(ours, &theirs),
            None => Ok(false),
        };
        Ok(self.room.read(agrees).await?)
    }

    async fn compare(&mut self, supplied: &Event) -> Result<()> {
        if self.fruitless >= MAX_FRUITLESS {
            return Ok(());
        }
        let Some(theirs) = self.ask(supplied).await? else {
            // One that joined after us knows none of them.
            self.findings.has_denied = true;
            self.fruitless += usize::from(!self.is_small);
            return Ok(());
        };
        // Any number of strangers could differ at the common descendant, and agree at each state.
        let must_be_brief =
            self.source.has_digests() || self.trust == Trust::Stranger && !self.is_small;
        let is_needlessly_long = must_be_brief && matches!(*theirs, StateIds::Whole(_));
        let (Comparison { differing, corrected, has_rejected, surplus, .. }, heard) =
            self.source.compare_state(supplied, theirs, FIRST_BYTE).await?;
        self.findings.corrected += corrected;
        let is_wasteful = differing > 0 || is_needlessly_long || heard == Heard::InPart;
        self.fruitless += usize::from(corrected == 0 && is_wasteful);

        let (room, witness, event) = (self.room.id(), &self.witness, supplied.id());
        if corrected > 0 {
            tracing::warn!(%room, %witness, %event, corrected, "a witness has corrected the state that a peer supplied");
        }
        // A correction can also change slots in which we agreed.
        if let unresolved @ 1.. = differing.saturating_sub(corrected) {
            tracing::warn!(%room, %witness, %event, unresolved, "a witness differs from us, and cannot prove us wrong");
        }
        self.findings.is_unresolved |= differing > corrected || has_rejected;
        if has_rejected {
            self.source.check_forgeries_again().await?;
        }
        // We cannot drop what only our state source had, but the rest of the room can take it up.
        if self.trust == Trust::Vouched && self.room.status().destinations.contains(witness) {
            self.source.hand_over(surplus).await?;
        }
        // What we reject now we may accept after another correction, so it is then asked again.
        let is_answered = heard == Heard::InFull && !has_rejected;
        self.findings.answered.extend(is_answered.then_some(supplied.index));
        self.left.retain(|&it| it != supplied.index);
        if corrected > 0 && self.trust == Trust::Vouched && self.source.has_digests() {
            self.correct_the_rest(supplied.id()).await?;
        }
        Ok(())
    }

    /// What the state before `corrected` lacked, its neighbours are likely to lack too, and each correction by itself would
    /// have the room authorized again. They are still compared one by one afterwards.
    async fn correct_the_rest(&mut self, corrected: &EventId) -> Result<()> {
        if self.left.len() < 2 || self.room.read(has_small_state).await? {
            return Ok(());
        }
        self.room.until(|status| status.is_steady).await;
        let (left, witness) = (self.left.clone(), self.witness.clone());
        let may_be_told = move |view: &View| -> Result<_> {
            let mut events = Vec::new();
            for event in left.into_iter().map(|index| view.event(index)) {
                let event = event?;
                // An author could make up a state to suit its event.
                if event.author() != Some(&witness) && view.may_tell_state(&witness, &event)? {
                    events.push(event);
                }
            }
            Ok(events)
        };
        let mut words = Vec::new();
        for some in self.room.read(may_be_told).await?.chunks(ASKED_TOGETHER) {
            // The answers are differences from the first state, which must be one that we share.
            let ids = [corrected].into_iter().chain(some.iter().map(|it| it.id()));
            let ids = Vec::from_iter(ids.map(EventId::to_owned));
            let accounts = self.source.states_before(&ids).await?.unwrap_or_default();
            for event in some {
                if let Some(Account { ids: Some(ids), is_guess: false }) = accounts.get(event.id())
                {
                    words.push((event.index, ids.clone()));
                }
            }
            self.told.extend(accounts);
        }
        let _turn = self.corrections.take(self.room.id().to_owned()).await;
        if let states @ 1.. = self.room.correct_together(words, self.witness.clone()).await? {
            let (room, witness) = (self.room.id(), &self.witness);
            tracing::warn!(%room, %witness, states, "a witness has corrected further states at once");
            self.findings.corrected += states;
        }
        Ok(())
    }

    /// `None` if the server does not know the state there.
    async fn ask(&self, event: &Event) -> Result<Option<Arc<StateIds>>, Failure> {
        // It may still be a witness of the other states.
        if !self.source.may_tell_state(event.id()).await? {
            return Ok(None);
        }
        if let Some(Account { ids: Some(state), is_guess: false }) = self.told.get(event.id()) {
            return Ok(Some(state.clone()));
        }
        match self.source.state_ids(event.id(), FIRST_BYTE).await {
            Err(failure) if failure.denial() == Some(StatusCode::NOT_FOUND) => Ok(None),
            answer => answer.map(Some),
        }
    }
}
