//! Old events that are stored although their signatures could not be checked.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wade_graph::{EventIndex, Graph, Pdu, State};

/// A room's unproven events.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unproven {
    pub(crate) all: BTreeSet<EventIndex>,
    /// Those that the state at our latest join has not been seen to rest on.
    pub(crate) unlisted: BTreeSet<EventIndex>,
}

impl Unproven {
    pub fn contains(&self, event: EventIndex) -> bool {
        self.all.contains(&event)
    }

    pub fn unlisted(&self) -> &BTreeSet<EventIndex> {
        &self.unlisted
    }

    /// The unlisted events that `state` has, or has in its auth chain. It takes time in proportion to those
    /// and to what cites them, and not to the state.
    pub(crate) fn behind<G: Graph>(
        &self,
        graph: &G,
        state: State,
    ) -> Result<Vec<EventIndex>, G::Error> {
        let (mut listed, mut fruitless) = (BTreeSet::new(), BTreeSet::new());
        for &event in self.unlisted.iter().rev() {
            let (mut unvisited, mut visited) = (vec![(event, event)], BTreeSet::from([event]));
            let mut is_listed = is_in(graph, state, event)?;
            while !is_listed && let Some((cited, after)) = unvisited.pop() {
                let citers = graph.citers(cited, after)?;
                unvisited.extend(citers.last().map(|&last| (cited, last)));
                for citer in citers.into_iter().filter(|it| !fruitless.contains(it)) {
                    if !is_listed && visited.insert(citer) {
                        is_listed = listed.contains(&citer) || is_in(graph, state, citer)?;
                        unvisited.push((citer, citer));
                    }
                }
            }
            if is_listed { _ = listed.insert(event) } else { fruitless.extend(visited) }
        }
        Ok(listed.into_iter().collect())
    }
}

pub(crate) fn is_in<G: Graph>(
    graph: &G,
    state: State,
    event: EventIndex,
) -> Result<bool, G::Error> {
    let Some(entry) = graph.event(event)?.entry() else { return Ok(false) };
    Ok(state.get(graph, entry.slot)? == Some(entry))
}

/// Whether `event` needs no power over anybody else. Only for these is a second-hand key enough (ruling 32).
pub fn is_own_membership_or_message(event: &Pdu) -> bool {
    match event.state_key() {
        Some(_) => event.target() == Some(event.sender()),
        None => !event.is_redaction(),
    }
}
