//! Who could not be expected to work, and when: the only excuses that the promises allow.

use std::{collections::HashMap, time::Duration};

use crate::history::{Fault, FaultKind, Time};

/// The faults that took effect, by the servers they were done to.
pub(crate) struct Outages(HashMap<String, Vec<Fault>>);

impl Outages {
    pub(super) fn new(faults: &[Fault]) -> Self {
        let mut by_server: HashMap<_, Vec<_>> = HashMap::new();
        for fault in faults.iter().filter(|fault| fault.evidence.is_some()) {
            for server in &fault.servers {
                by_server.entry(server.clone()).or_default().push(fault.clone());
            }
        }
        Self(by_server)
    }

    fn of(&self, server: &str) -> impl Iterator<Item = &Fault> {
        self.0.get(server).into_iter().flatten()
    }

    /// The spans in which `one` and `other` were not both up and connected.
    fn between<'a>(&'a self, one: &'a str, other: &'a str) -> impl Iterator<Item = (Time, Time)> {
        [(one, other), (other, one)].into_iter().flat_map(|(near, far)| {
            let separates = move |fault: &&Fault| match &fault.kind {
                FaultKind::Partition { others } => others.iter().any(|it| it == far),
                kind => kind.is_outage(),
            };
            self.of(near).filter(separates).map(|it| (it.from, it.until.unwrap_or(Time::NEVER)))
        })
    }

    pub(super) fn connected(&self, one: &str, other: &str, from: Time, until: Time) -> bool {
        self.between(one, other).all(|(start, end)| until < start || end <= from)
    }

    /// Whether the link between two servers was cut or slowed at some time in `from..until`.
    pub(super) fn is_link_poor(&self, one: &str, other: &str, from: Time, until: Time) -> bool {
        [(one, other), (other, one)].into_iter().any(|(near, far)| {
            let during = |it: &&Fault| it.from < until && it.until.is_none_or(|end| from < end);
            self.of(near).filter(during).any(|fault| match &fault.kind {
                FaultKind::Partition { others } => others.iter().any(|it| it == far),
                kind => matches!(kind, FaultKind::Slow { .. }),
            })
        })
    }

    /// Whether a server was cut off from any other at some time in `from..until`.
    pub(super) fn is_cut_from_any(&self, server: &str, from: Time, until: Time) -> bool {
        let during = |it: &&Fault| it.from < until && it.until.is_none_or(|end| from < end);
        self.0.values().flatten().filter(during).any(|fault| match &fault.kind {
            FaultKind::Partition { others } => {
                fault.servers.iter().chain(others).any(|it| it == server)
            }
            _ => false,
        })
    }

    pub(super) fn is_starved(&self, server: &str, from: Time, until: Time) -> bool {
        let during = |it: &&Fault| it.from < until && it.until.is_none_or(|end| from < end);
        self.of(server).filter(during).any(|fault| fault.kind == FaultKind::Starve)
    }

    /// Whether a server had been given an old or an empty disk before `at`.
    pub(super) fn has_gone_back(&self, server: &str, at: Time) -> bool {
        self.disk_destroyed(server, Time(0), at).is_some_and(|lost| lost < at)
    }

    /// For how much of `from..until` a server was connected to at least one of `peers`.
    pub(crate) fn connectivity(
        &self,
        server: &str,
        peers: &[&str],
        from: Time,
        until: Time,
    ) -> Duration {
        if peers.iter().any(|peer| self.connected(server, peer, from, until)) {
            return until.since(from);
        }
        let spans = peers.iter().flat_map(|peer| self.between(server, peer));
        let mut changes: Vec<Time> =
            spans.flat_map(<[Time; 2]>::from).chain([from, until]).collect();
        changes.retain(|at| (from..=until).contains(at));
        changes.sort_unstable();
        changes.dedup();
        let connected = changes.windows(2).filter(|span| {
            let middle = Time(span[0].0.midpoint(span[1].0));
            peers.iter().any(|peer| self.connected(server, peer, middle, middle))
        });
        connected.map(|span| span[1].since(span[0])).sum()
    }

    /// When a server lost the disk that it wrote to between `from` and `until`, if it did.
    pub(super) fn disk_destroyed(&self, server: &str, from: Time, until: Time) -> Option<Time> {
        let destroys = |fault: &&Fault| match fault.kind {
            FaultKind::EmptyDisk | FaultKind::Destroy => true,
            FaultKind::OldDisk { copied } => copied <= until,
            _ => false,
        };
        // The old process may have gone on answering for a moment after the fault began.
        let later = self.of(server).filter(|fault| fault.until.is_none_or(|end| from < end));
        later.filter(destroys).map(|fault| fault.from).min()
    }
}
