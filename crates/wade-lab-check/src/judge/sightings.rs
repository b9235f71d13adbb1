//! When each server first showed, or each stand-in first received, each event.

use std::collections::HashMap;

use super::case::Case;
use crate::{
    history::Time,
    oracle::{Ix, Oracle},
};

#[derive(Default)]
struct Seen {
    events: Vec<(Ix, Time)>,
    /// The limited syncs: when each came, and the place of the newest event in it.
    gaps: Vec<(Time, usize)>,
}

#[derive(Default)]
pub(crate) struct Sightings(HashMap<String, Seen>);

impl Sightings {
    fn seen(&mut self, server: &str) -> &mut Seen {
        self.0.entry(server.to_owned()).or_default()
    }

    pub(super) fn add(&mut self, server: &str, at: Time, events: impl Iterator<Item = Ix>) {
        self.seen(server).events.extend(events.map(|ix| (ix, at)));
    }

    pub(super) fn add_gap(&mut self, server: &str, at: Time, newest: usize) {
        self.seen(server).gaps.push((at, newest));
    }

    /// Must follow the last addition.
    pub(super) fn sort(&mut self) {
        for seen in self.0.values_mut() {
            seen.events.sort_unstable();
            seen.gaps.sort_unstable();
        }
    }

    pub(crate) fn first(&self, server: &str, event: Ix) -> Option<Time> {
        self.all(server, event).next()
    }

    pub(super) fn all(&self, server: &str, event: Ix) -> impl Iterator<Item = Time> {
        let events = self.0.get(server).map_or(&[][..], |seen| &seen.events);
        let from = events.partition_point(|&(ix, _)| ix < event);
        events[from..].iter().take_while(move |&&(ix, _)| ix == event).map(|&(_, at)| at)
    }

    /// Whether a server's timelines left out an event after they had shown a false ban of its
    /// sender. Such an event turns valid too late for them, which the `order` promise allows.
    pub(crate) fn is_framed(&self, case: &Case, server: &str, event: Ix) -> bool {
        let oracle = case.oracle;
        let bans = case.false_bans.get(oracle.graph[event].event.pdu.sender.as_str());
        let obeyed = |&ban: &Ix| {
            oracle.place(ban) < oracle.place(event) && self.first(server, ban).is_some()
        };
        bans.is_some_and(|bans| bans.iter().any(obeyed)) && self.first(server, event).is_none()
    }

    /// When a server's clients saw an event or, failing that, a limited sync went past it. A server
    /// that stalls and then sends a gap must not look as if it never stalled.
    pub(crate) fn passed(
        &self,
        oracle: &Oracle,
        server: &str,
        event: Ix,
        due: Time,
    ) -> Option<Time> {
        self.first(server, event).or_else(|| {
            let mut gaps = self.0.get(server)?.gaps.iter();
            gaps.find(|&&(at, newest)| at >= due && newest > oracle.place(event)).map(|gap| gap.0)
        })
    }
}
