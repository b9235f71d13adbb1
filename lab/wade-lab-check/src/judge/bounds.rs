//! What a complete answer about members or state may hold while changes are in flight.
//!
//! Nobody outside knows which of the run's events a server had when it answered. But it had those
//! behind its join, and no more than all of them, so each entry must be as at the join, as at the
//! end, or set by an accepted event in between.

use std::{
    collections::{HashMap, HashSet},
    ops::RangeInclusive,
};

use super::{
    case::{Case, Participation},
    findings::some_of,
};
use crate::{
    history::Id,
    oracle::{Ix, Key, State, Verdict},
};

pub(super) struct Bounds<'a> {
    case: &'a Case<'a>,
    first: &'a State,
    join: Option<Ix>,
}

impl<'a> Bounds<'a> {
    pub(super) fn of(case: &'a Case, participation: &Participation) -> Self {
        let at_join = participation.join_event.and_then(|ix| case.oracle.state_after(ix));
        Self { case, first: at_join.unwrap_or(&case.first_state), join: participation.join_event }
    }

    /// Whether the key was there throughout.
    pub(super) fn requires(&self, key: Key) -> bool {
        self.first.get(key).is_some() && self.case.last_state.get(key).is_some()
    }

    fn is_change(&self, ix: Ix) -> bool {
        let oracle = self.case.oracle;
        oracle.graph.is_live(ix)
            && oracle.verdict(ix) == Verdict::Accepted
            && self.join.is_none_or(|join| !oracle.descends(join, ix))
    }

    fn allows(&self, key: Key, ix: Ix) -> bool {
        [self.first, &self.case.last_state].iter().any(|state| state.get(key) == Some(ix))
            || self.is_change(ix)
    }

    /// Says what is wrong with `answer` as the whole of the state events that `asked` selects.
    pub(super) fn check_events(
        &self,
        answer: impl Iterator<Item = Id>,
        asked: impl Fn(Ix) -> bool,
    ) -> Result<(), String> {
        let graph = &self.case.oracle.graph;
        let mut keys = HashSet::new();
        let wrong: Vec<Id> = answer
            .filter(|&id| {
                let entry = graph.find(id).and_then(|ix| Some((graph[ix].key?, ix)));
                !entry.is_some_and(|(key, ix)| keys.insert(key) && self.allows(key, ix))
            })
            .collect();
        let missing: Vec<Ix> = (self.first.entries())
            .filter(|&(key, ix)| !keys.contains(&key) && self.requires(key) && asked(ix))
            .map(|(_, ix)| ix)
            .collect();
        if !missing.is_empty() {
            Err(format!("lacks {}", some_of(&missing, |&ix| graph.describe(ix))))
        } else if !wrong.is_empty() {
            Err(format!("wrongly has {}", some_of(&wrong, |&id| self.case.describe(id))))
        } else {
            Ok(())
        }
    }

    /// The users who were joined at some time, and whether each was throughout.
    pub(super) fn joined(&self) -> HashMap<&'a str, bool> {
        let (graph, last) = (&self.case.oracle.graph, &self.case.last_state);
        let is_joined = |state: &State, key| {
            state.get(key).is_some_and(|ix| graph[ix].event.joined().is_some())
        };
        let mut users = HashMap::new();
        for (key, ix) in self.first.entries().chain(last.entries()) {
            if let Some(user) = graph[ix].event.joined() {
                users.insert(user, is_joined(self.first, key) && is_joined(last, key));
            }
        }
        for ix in graph.live() {
            let event = &graph[ix].event;
            let Some(user) = event.member() else { continue };
            match (event.joined(), users.get(user)) {
                (Some(_), None) | (None, Some(true)) if self.is_change(ix) => {
                    users.insert(user, false)
                }
                _ => None,
            };
        }
        users
    }

    pub(super) fn check_joined(&self, answer: &[Id]) -> Result<(), String> {
        let mut answer: HashSet<Id> = answer.iter().copied().collect();
        let mut missing = Vec::new();
        for (user, throughout) in self.joined() {
            if !answer.remove(&Id::of(user)) && throughout {
                missing.push(user);
            }
        }
        missing.sort_unstable();
        if !missing.is_empty() {
            Err(format!("lacks {}", some_of(&missing, ToString::to_string)))
        } else if !answer.is_empty() {
            Err(format!("has {} who had not joined", answer.len()))
        } else {
            Ok(())
        }
    }

    pub(super) fn joined_count(&self) -> RangeInclusive<u64> {
        let users = self.joined();
        users.values().filter(|&&throughout| throughout).count() as u64..=users.len() as u64
    }
}
