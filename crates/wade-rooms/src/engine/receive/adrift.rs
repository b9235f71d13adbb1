//! Events that nobody can place, since their ancestors were lost with a disk (journal/repair.md).
//!
//! They are no heads and have no rows, so nothing else leads a peer to them, and their own server
//! has most likely lost them too. Anybody can make them, so only so many are listed.

use std::collections::{HashMap, HashSet, VecDeque};

use ruma::OwnedServerName;
use wade_graph::{Body, Event, EventIndex, Graph};

use super::pending::weight;
use crate::Result;
use crate::engine::Engine;

/// In [`weight`], and so in about kibibytes.
const PER_SENDING_SERVER: usize = 256;
const IN_ALL: usize = 1024;

#[derive(Default)]
pub(crate) struct Adrift {
    pub(crate) events: imbl::OrdSet<EventIndex>,
    weights: HashMap<OwnedServerName, usize>,
}

impl Adrift {
    fn add(&mut self, event: &Event) {
        let (server, weight) = (event.sender().server_name(), weight(event));
        let theirs = self.weights.get(server).copied().unwrap_or(0) + weight;
        if theirs <= PER_SENDING_SERVER
            && self.weights.values().sum::<usize>() + weight <= IN_ALL
            && self.events.insert(event.index).is_none()
        {
            self.weights.insert(server.to_owned(), theirs);
        }
    }

    pub(crate) fn remove(&mut self, event: &Event) {
        if self.events.remove(&event.index).is_some() {
            let server = event.sender().server_name();
            self.weights
                .entry(server.to_owned())
                .and_modify(|theirs| *theirs -= weight(event).min(*theirs));
            self.weights.retain(|_, theirs| *theirs > 0);
        }
    }
}

impl Engine {
    /// Every peer denies the state before `boundary_event`. Its siblings and descendants share its fate.
    pub(crate) fn cast_adrift(&mut self, boundary_event: &Event) -> Result<()> {
        let mut unvisited = VecDeque::from([boundary_event.id().to_owned()]);
        let lacking =
            boundary_event.prev_events().iter().filter(|&id| self.pending.missing.contains_key(id));
        unvisited.extend(lacking.cloned());
        let mut seen = HashSet::<_>::from_iter(unvisited.clone());
        while let Some(id) = unvisited.pop_front() {
            if let Some(waiting) = self.pending.get(&id)
                && let Some((index, meta)) = self.buffer.find_meta(&id)?
                && let event = self.buffer.event(index)?
                && !meta.fails_auth_events
                // Ours may be the only copy even of what came before our stay (journal/repair.md). But
                // what we were not allowed to read must not reach its readers without its words.
                && (!self.is_boundary_event(&event) || waiting.event.body() == Body::Intact)
            {
                self.adrift.add(&event);
            }
            let children = self.pending.children_of(&id).into_iter().map(|(child, _)| child);
            unvisited.extend(children.filter(|it| seen.len() < IN_ALL && seen.insert(it.clone())));
        }
        Ok(())
    }
}
