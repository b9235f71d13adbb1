//! Heads that have lost a race: they came before the event that put their sender's server out.
//!
//! Had they come after it, they would have been [set aside](super::non_members). So among several
//! heads, one that fails that test against the state without it is set aside too, the newest first,
//! and its parents are tested likewise (ruling 3).
//!
//! Events from outside can vouch for each other: a second join passes where the first has lost. So all
//! the last events that another head does not let in are also tested together.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use roaring::RoaringBitmap;
use wade_graph::{Event, EventIndex, Graph, Prefix, State};
use wade_store::rooms::LogIndex;

use super::{HeadKeeper, traced::Traced};
use crate::{
    Result,
    engine::base::{AuthMode, Basis, Heads, Merge, Payer},
};

/// Whose heads are tested.
#[derive(Clone, Copy)]
pub(crate) enum Pass {
    /// The room's own.
    Live,
    /// Those of the rows `before` this one.
    Reauthorization {
        before: LogIndex,
    },
    EndOfReauthorization,
}

/// The parents of a head that is taken away.
struct Succession {
    /// Those that are heads again.
    parents: Vec<(EventIndex, Basis)>,
    /// Heads that descend from the rest.
    successors: Vec<EventIndex>,
}

/// The heads as they would be without some `events`.
struct Without {
    events: Vec<Arc<Event>>,
    heads: Heads,
    /// The `events`, and those that have been set aside just before them.
    gone: RoaringBitmap,
}

impl Without {
    fn nothing_more(heads: &Heads, gone: &RoaringBitmap) -> Self {
        Self { events: Vec::new(), heads: heads.clone(), gone: gone.clone() }
    }
}

enum Finding {
    AllCount,
    /// A state that the test needs is being resolved in the background.
    Awaited,
    HaveLost(Box<Without>),
}

impl HeadKeeper<'_> {
    /// Says whether the heads have changed.
    pub(crate) fn set_aside_raced_heads(&mut self) -> Result<bool> {
        if self.present.heads.are_tested() {
            return Ok(false);
        }
        let mut heads = self.present.heads.take();
        let have_changed = self.set_aside_raced(&mut heads, Pass::Live);
        *self.present.heads = heads;
        have_changed
    }

    /// Says whether `heads` have changed. Unless they [are tested](Heads::are_tested) afterwards, a
    /// resolution is awaited.
    pub(crate) fn set_aside_raced(&mut self, heads: &mut Heads, pass: Pass) -> Result<bool> {
        let (mut gone, mut traced) = (RoaringBitmap::new(), Traced::behind(heads.indexes()));
        // Each doubtful head may cost a resolution, and a crowd is merged away in any case.
        while !heads.are_tested() && heads.vacancies() > 0 {
            match self.find_losers(heads, &gone, pass, &mut traced)? {
                Finding::AllCount => break,
                Finding::Awaited => return Ok(!gone.is_empty()),
                Finding::HaveLost(without) => {
                    without.events.iter().rev().try_for_each(|event| self.keep_outside(event))?;
                    (*heads, gone) = (without.heads, without.gone);
                }
            }
        }
        heads.mark_tested();
        Ok(!gone.is_empty())
    }

    fn find_losers(
        &mut self,
        heads: &Heads,
        gone: &RoaringBitmap,
        pass: Pass,
        traced: &mut Traced,
    ) -> Result<Finding> {
        let (doubtful, mut rivals) = (self.doubtful_heads(heads, pass)?, Vec::new());
        for (head, doubters) in doubtful {
            let mut without = Without::nothing_more(heads, gone);
            self.take_away(&mut without, head, pass, traced)?;
            match self.test(without, pass)? {
                Finding::AllCount => {}
                finding => return Ok(finding),
            }
            for state in doubters {
                if !rivals.contains(&state) {
                    rivals.push(state);
                }
            }
        }
        for rival in rivals {
            let without = self.without_those_outside(heads, gone, rival, pass, traced)?;
            match self.test(without, pass)? {
                Finding::AllCount => {}
                finding => return Ok(finding),
            }
        }
        Ok(Finding::AllCount)
    }

    /// The heads that the states after other heads do not let in, with those states, the newest first.
    fn doubtful_heads(
        &mut self,
        heads: &Heads,
        pass: Pass,
    ) -> Result<Vec<(Arc<Event>, Vec<State>)>> {
        let (mode, mut doubtful) = (self.mode_of(pass), Vec::new());
        let states = BTreeSet::from_iter(heads.states());
        let mut candidates = Vec::new();
        for (head, own) in heads.with_states().filter(|_| states.len() > 1) {
            let head = self.base.buffer.event(head)?;
            candidates.push((head.author().map(Prefix::server), head, own));
        }
        // A state that has a head's server lets it in.
        let servers = candidates.iter().filter_map(|(server, ..)| *server).collect();
        let lacking = State::lacking_servers(&self.base.buffer, &states, &servers)?;
        let all = Vec::from_iter(states);
        for (server, head, own) in candidates {
            let (without, mut doubters) =
                (server.map_or(Some(&all), |server| lacking.get(&server)), Vec::new());
            for &state in without.into_iter().flatten().filter(|&&state| state != own) {
                if !self.lets_in(mode, state, &head)? {
                    doubters.push(state);
                }
            }
            doubtful.extend((!doubters.is_empty()).then_some((head, doubters)));
        }
        doubtful.sort_by_key(|(head, _)| Reverse((head.origin_server_ts(), head.hash())));
        Ok(doubtful)
    }

    /// Takes heads away for as long as there is one that the state `rival` does not let in.
    fn without_those_outside(
        &mut self,
        heads: &Heads,
        gone: &RoaringBitmap,
        rival: State,
        pass: Pass,
        traced: &mut Traced,
    ) -> Result<Without> {
        let mut without = Without::nothing_more(heads, gone);
        let with_states = heads.indexes().zip(heads.states());
        let mut staying =
            BTreeSet::from_iter(with_states.filter_map(|(at, it)| (it == rival).then_some(at)));
        loop {
            let Some(head) = without.heads.indexes().find(|it| !staying.contains(it)) else {
                return Ok(without);
            };
            staying.insert(head);
            let head = self.base.buffer.event(head)?;
            if !self.lets_in(self.mode_of(pass), rival, &head)? {
                self.take_away(&mut without, head, pass, traced)?;
            }
        }
    }

    /// Does nothing if we cannot tell what the heads would be then.
    fn take_away(
        &mut self,
        without: &mut Without,
        head: Arc<Event>,
        pass: Pass,
        traced: &mut Traced,
    ) -> Result<()> {
        if !self.is_in_anothers_state(&without.heads, &head)?
            && let Some(Succession { parents, successors }) =
                self.succession(without, &head, pass, traced)?
        {
            without.heads.retract(head.index, self.base.author(&head), &parents, &successors);
            without.gone.insert(head.index.0);
            without.events.push(head);
        }
        Ok(())
    }

    /// Then that head follows `head` across a gap, and there was no race. To go back to its parents
    /// would resolve the present with its own past, in which a kick undoes what its target had done.
    fn is_in_anothers_state(&self, heads: &Heads, head: &Event) -> Result<bool> {
        let Some(entry) = head.entry() else { return Ok(false) };
        for (other, state) in heads.with_states() {
            if other != head.index && state.get(&self.base.buffer, entry.slot)? == Some(entry) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The events have lost if the state without them lets none of them in.
    fn test(&mut self, without: Without, pass: Pass) -> Result<Finding> {
        let Some(first) = without.events.first() else { return Ok(Finding::AllCount) };
        let Some(state) = self.resolve_without(first, without.heads.merge(), pass)? else {
            return Ok(Finding::Awaited);
        };
        for event in without.events.iter().rev() {
            if self.lets_in(self.mode_of(pass), state, event)? {
                return Ok(Finding::AllCount);
            }
        }
        Ok(Finding::HaveLost(without.into()))
    }

    fn resolve_without(&mut self, head: &Event, merge: Merge, pass: Pass) -> Result<Option<State>> {
        match pass {
            Pass::Reauthorization { .. } => self.base.resolve_for_reauth(merge),
            Pass::EndOfReauthorization => self.base.resolve_now(&merge).map(Some),
            Pass::Live => {
                let state = self.base.resolve_if_cheap(&merge)?;
                if state.is_none() {
                    let payer = Payer::Server(head.sender().server_name().to_owned());
                    self.base.agenda.merges.request(payer, merge, None);
                }
                Ok(state)
            }
        }
    }

    /// `None` if we cannot tell what the heads would be without `head`.
    fn succession(
        &mut self,
        Without { heads, gone, .. }: &Without,
        head: &Event,
        pass: Pass,
        traced: &mut Traced,
    ) -> Result<Option<Succession>> {
        let Some(mut parents) = self.possible_heads_before(head, pass)? else {
            return Ok(None);
        };
        traced.go_back_to(&mut self.base.buffer, parents.keys().copied())?;
        let (all, mut successors) = (BTreeSet::from_iter(parents.keys().copied()), Vec::new());
        parents.retain(|&parent, _| {
            let descendant = traced.descendant(
                parent,
                |it| heads.contains(it) || all.contains(&it),
                |it| it == head.index || gone.contains(it.0),
            );
            successors.extend(descendant.filter(|&it| heads.contains(it)));
            descendant.is_none()
        });
        Ok(Some(Succession { parents: parents.into_iter().collect(), successors }))
    }

    /// The accepted events of this participation that `head` directly follows, with the states after
    /// them. `None` if it follows a gap or is our join, since it then stands for more than itself.
    fn possible_heads_before(
        &mut self,
        head: &Event,
        pass: Pass,
    ) -> Result<Option<BTreeMap<EventIndex, Basis>>> {
        let (mode, start) = (self.mode_of(pass), self.base.log.start());
        let end = if let Pass::Reauthorization { before } = pass { before } else { LogIndex::MAX };
        if self.base.buffer.meta(head.index)?.log_index <= Some(start) {
            return Ok(None);
        }
        let (mut found, mut seen) = (BTreeMap::new(), BTreeSet::new());
        let mut unvisited = head.prev_events().to_vec();
        while let Some(id) = unvisited.pop() {
            let Some((index, meta)) = self.base.buffer.find_meta(&id)? else { return Ok(None) };
            let in_graph = mode.auth_result(&meta).filter(|_| meta.log_index < Some(end));
            let Some((result, provenance)) = in_graph else { return Ok(None) };
            if meta.below_join || meta.log_index < Some(start) || !seen.insert(index) {
                continue;
            } else if mode.rejects(&meta) {
                unvisited.extend_from_slice(self.base.buffer.event(index)?.prev_events());
            } else {
                found.insert(index, Basis { state: result.after, provenance });
            }
        }
        Ok(Some(found))
    }

    fn mode_of(&self, pass: Pass) -> AuthMode {
        if matches!(pass, Pass::Live) { self.base.mode() } else { AuthMode::Full }
    }
}
