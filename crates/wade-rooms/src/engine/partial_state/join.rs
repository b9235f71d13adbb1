//! Joining with partial state, and learning the states that will end it.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{EventId, OwnedServerName, ServerName};
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventIndex, Graph, Pdu, Slot, State, Verified};
use wade_store::rooms::{Footing, LogIndex, OutboxIndex};

use super::{
    Engine,
    adrift::Adrift,
    guessing::Rounds,
    heads::{Author, Heads},
    horizon::Horizon,
    intake::Arrival,
    judge::{Basis, World},
};
use crate::{Error, Need, Result, Resync, Unchecked};

/// After this many events under partial state, the state at the join is too old to go on from.
const LONG_RESYNC: u64 = if cfg!(test) { 32 } else { 1000 };

/// What a resident said of the members.
#[derive(Clone, Debug)]
pub enum Members {
    Included,
    /// Included, by a word that is to be tested as the members of a partial join are.
    Doubted,
    Omitted {
        servers_in_room: Vec<OwnedServerName>,
        /// The events that it listed and that could not be verified in time fill these slots.
        unverified: BTreeSet<Slot>,
    },
}

#[derive(Serialize, Deserialize)]
pub(super) struct PartialJoin {
    pub(super) join: EventIndex,
    pub(super) resident: OwnedServerName,
    pub(super) outbox_start: OutboxIndex,
    /// The state before the join, which stands in for the state at every edge.
    guess: State,
    /// The resident's state with our own users' changes: nothing that a third server could have
    /// forged. Our users' events cite it (ruling 5).
    pub(super) confirmed: State,
    /// The edges that were placed by a guess and still await their state, with their origins.
    pub(super) guessed: BTreeMap<EventIndex, OwnedServerName>,
    #[serde(skip)]
    pub(super) rounds: Rounds,
    pub(super) last_told: State,
    /// See [`super::gather`].
    pub(super) gathered: State,
    unverified: BTreeSet<Slot>,
}

impl Engine {
    pub(crate) fn join(
        &mut self,
        join: Verified,
        resident: OwnedServerName,
        mut via: Vec<OwnedServerName>,
        state: State,
        members: Members,
    ) -> Result<()> {
        if !self.reception.is_denied && (self.local_members > 0 || self.resumes_stay(&join)?) {
            return self.receive(vec![join], &resident, Arrival::Pushed);
        }
        let auth = self.held_authorizers(&join)?;
        self.check_cited(&join, &auth)??;
        self.check_create(state)?;
        let world = World::Provisional { join: EventIndex(u32::MAX) };
        self.check_at(world, &join, &auth, state)??;
        let join = self.hold(join)?;
        if self.ledger.standing(join.index)?.place.is_some() {
            return Err(Error::invalid("that join has been made before"));
        }

        self.note_partings()?;
        let last_stay = self.fate_of_last_stay(state)?;
        self.begin_stay(&join, state)?;
        via.retain(|server| *server != resident);
        *self.via = [resident.clone()].into_iter().chain(via).collect();
        let outbox_start = self.progress.outbox_end;
        *self.partial = Some(PartialJoin {
            join: join.index,
            resident: resident.clone(),
            outbox_start,
            guess: state,
            confirmed: state,
            guessed: BTreeMap::new(),
            rounds: Rounds::default(),
            last_told: State::EMPTY,
            gathered: State::EMPTY,
            unverified: match &members {
                Members::Included | Members::Doubted => BTreeSet::new(),
                Members::Omitted { unverified, .. } => unverified.clone(),
            },
        });
        self.place(&join, Basis::firm(state), Arrival::Pushed)?;
        let listed = match members {
            Members::Included => {
                self.tell(join.id(), state, &resident)?;
                self.servers_in(state)?
            }
            Members::Doubted => self.servers_in(state)?,
            Members::Omitted { servers_in_room, .. } => servers_in_room.into_iter().collect(),
        };
        self.replace_audience(listed.into_iter().chain([resident.clone()]).collect(), |_| {
            outbox_start
        });
        self.begin_reception(join.index, last_stay)?;
        self.review_from(self.progress.floor);
        self.resume_resync()?;
        self.guess_at_partings(state, &resident)?;
        self.announce()
    }

    /// Whether a join follows straight on from an unfinished resync that our last user left. A new
    /// stay would have to ask for the whole state once more, at an event that we can work out.
    fn resumes_stay(&mut self, join: &Verified) -> Result<bool> {
        if self.partial.is_none() {
            return Ok(false);
        }
        let world = self.world();
        let basis = self.derive_now(world, join)?.filter(|basis| basis.footing == Footing::Join);
        let (Some(basis), Ok(auth)) = (basis, self.authorizers(join)?) else { return Ok(false) };
        Ok(self.check_at(world, join, &auth, basis.state)?.is_ok())
    }

    /// Starts a stretch of the log whose first event is `first`, and forgets the old heads.
    pub(super) fn begin_stay(&mut self, first: &Event, state: State) -> Result<()> {
        let stay = self.progress.log_end.stay() + 1;
        self.carry_speakers_into(stay)?;
        self.progress.log_end = LogIndex::start_of(stay);
        *self.earlier_depth = self.progress.horizon.depth.max(*self.earlier_depth);
        self.progress.horizon = Horizon::at(first);
        self.progress.floor = self.progress.log_end;
        self.progress.outbox_floor = self.progress.outbox_end;
        (self.progress.review_start, self.review) = (None, None);
        (self.rewind, self.reviewed_until) = (None, None);
        self.set_current(state);
        self.anchors.clear();
        *self.unchecked = Unchecked::default();
        *self.heads = Heads::default();
        self.behind.clear();
        self.pending.clear();
        self.adrift = Adrift::default();
        self.bridges.clear();
        self.suspects.clear();
        self.signed.clear();
        if !first.prev_events().is_empty() {
            self.note_leap(first);
        }
        self.open_gap(stay, first, state)
    }

    /// Asks for whatever a resync still needs, at the join and again after each restart.
    pub(super) fn resume_resync(&mut self) -> Result<()> {
        let Some(partial) = &*self.partial else { return Ok(()) };
        let (join, resident) = (self.ledger.event(partial.join)?, partial.resident.clone());
        for (&edge, origin) in &partial.guessed {
            self.pending.edges.insert(self.ledger.event(edge)?.id().to_owned(), origin.clone());
        }

        self.resync = Some(Resync {
            unverified: partial.unverified.iter().copied().collect(),
            join: join.id().to_owned(),
            join_parents: join.prev_events().to_vec(),
            resident,
        });
        self.want_join_parents()
    }

    pub(super) fn want_join_parents(&mut self) -> Result<()> {
        let Some(partial) = &*self.partial else { return Ok(()) };
        let (join, resident) = (self.ledger.event(partial.join)?, partial.resident.clone());
        if self.ledger.standing(join.index)?.told.is_some() {
            return Ok(());
        }
        for parent in join.prev_events() {
            // After a short absence we may know the state there already.
            if self.ledger.find_standing(parent)?.is_none_or(|(_, s)| s.settled.is_none()) {
                self.want_parent(parent, &join, &resident)?;
            }
        }
        Ok(())
    }

    pub(super) fn is_guessed(&self, event: EventIndex) -> bool {
        self.partial.as_ref().is_some_and(|partial| partial.guessed.contains_key(&event))
    }

    pub(super) fn close_edge(&mut self, index: EventIndex, id: &EventId) {
        self.pending.edges.remove(id);
        if let Some(partial) = &mut *self.partial {
            partial.guessed.remove(&index);
        }
        self.unblock_review();
    }

    /// Whether our users may build on an event whatever guesses lie behind it. Otherwise, in a busy
    /// room, each of theirs would fork from the join, and cost every server a merge of all that has
    /// changed since. The resident holds what it builds on, and we rely on it for the join's parents
    /// in the same way. Only a message counts, since another server may sign an invite (journal/226).
    pub(super) fn vouches_for_its_past(&self, pdu: &Pdu) -> bool {
        self.partial.as_ref().is_some_and(|partial| pdu.sender().server_name() == partial.resident)
            && pdu.state_key().is_none()
            && self.progress.log_end.0 - self.progress.floor.0 >= LONG_RESYNC
    }

    /// Ends partial state, once a review has settled all but the `unsettled` events.
    pub(super) fn turn_full(&mut self, unsettled: &[EventIndex]) -> Result<()> {
        let Some(partial) = self.partial.take() else { return Ok(()) };
        self.resync = None;
        let join = self.ledger.event(partial.join)?;
        self.pending.stop_waiting(&join);
        for &event in unsettled {
            if self.ledger.standing(event)?.settled.is_none() {
                self.withdraw(event)?;
                let held = self.held_as_received(event)?;
                self.pending.add(held, &partial.resident, Need::Parent, Arrival::Pushed);
            }
        }

        let at_join = self.ledger.standing(join.index)?.settled.map_or(State::EMPTY, |j| j.after);
        self.complete_audience(at_join, partial.outbox_start)?;
        let reviewed = self.progress.log_end.0 - self.progress.floor.0;
        tracing::info!(room = %self.archive().id, reviewed, set_aside = unsettled.len(), "the room has full state");
        Ok(())
    }

    pub(super) fn place_by_guess(
        &mut self,
        event: &Event,
        origin: &ServerName,
        arrival: Arrival,
    ) -> Result<()> {
        let Some(partial) = &*self.partial else { return Ok(()) };
        // A parent of the join is no firmer than any other edge: we may be told the state at the
        // join itself, and then set the parent aside with all else that follows from it.
        self.place(event, Basis { state: partial.guess, footing: Footing::Guess }, arrival)?;
        let standing = self.ledger.standing(event.index)?;
        if standing.state_before().is_some_and(|state| !state.is_partial())
            || self.parents(World::Settled, event)?.is_some()
        {
            self.close_edge(event.index, event.id());
        } else if let Some(partial) = &mut *self.partial {
            partial.guessed.insert(event.index, origin.to_owned());
            self.pending.edges.insert(event.id().to_owned(), origin.to_owned());
        }
        Ok(())
    }

    /// Notes what an accepted event of our own users changes, unless it is from an earlier stay.
    pub(super) fn confirm(&mut self, event: &Event) -> Result<()> {
        if self.partial.as_ref().is_some_and(|partial| event.index >= partial.join)
            && self.author(event) == Author::Ours
            && let (Some(partial), Some(entry)) = (&mut *self.partial, event.entry())
        {
            partial.confirmed = partial.confirmed.with(&mut self.ledger, entry)?;
        }
        Ok(())
    }

    pub(super) fn is_join_parent(&self, pdu: &Pdu) -> bool {
        self.resync.as_ref().is_some_and(|r| r.join_parents.iter().any(|id| id == pdu.id()))
    }

    pub(super) fn precedes_join(&self, event: &Event) -> bool {
        self.is_join_parent(event) || self.partial.as_ref().is_some_and(|p| event.index < p.join)
    }
}
