//! When to ask which peer whether it really has what a delegate says it took.

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    ops::Range,
    time::{Duration, Instant},
};

use ruma::{OwnedRoomId, OwnedServerName, ServerName};
use wade_rooms::OutboxIndex;

use super::delegates::samples;

/// For each event that is asked for, in all rooms together. Each is a TLS handshake.
const PACE: Duration = Duration::from_millis(100);
/// Among the other peers of a delegate that has been contradicted.
const HASTY_PACE: Duration = Duration::from_millis(5);

/// A room, and a peer in it.
pub(super) type Subject = (OwnedRoomId, OwnedServerName);

pub(super) struct Doubts {
    open: HashMap<Subject, Doubt>,
    order: BTreeSet<(Instant, Subject)>,
    urgent: VecDeque<Subject>,
    paid_until: Instant,
}

struct Doubt {
    /// The latest to report on the peer. A restart forgets it.
    delegate: Option<OwnedServerName>,
    /// `None` while it is being looked into.
    due: Option<Instant>,
    is_urgent: bool,
}

impl Doubts {
    pub(super) fn new(now: Instant) -> Self {
        let (open, order, urgent) = Default::default();
        Self { open, order, urgent, paid_until: now }
    }

    pub(super) fn raise(&mut self, due: Instant, subject: Subject, delegate: Option<&ServerName>) {
        let doubt = self.open.entry(subject).or_insert_with_key(|subject| {
            self.order.insert((due, subject.clone()));
            Doubt { delegate: None, due: Some(due), is_urgent: false }
        });
        if doubt.delegate.as_deref() != delegate {
            doubt.delegate = delegate.map(ToOwned::to_owned);
        }
    }

    /// The next inquiry to make. `stretch` gives what is still in doubt.
    pub(super) fn poll(
        &mut self,
        now: Instant,
        mut stretch: impl FnMut(&Subject) -> Option<Range<OutboxIndex>>,
    ) -> Option<(Subject, Range<OutboxIndex>)> {
        while self.wake_at()? <= now {
            let subject = self.urgent.pop_front().or_else(|| Some(self.order.pop_first()?.1))?;
            let Some(doubt) = self.open.get_mut(&subject) else { continue };
            doubt.due = None;
            let Some(range) = stretch(&subject) else {
                self.open.remove(&subject);
                continue;
            };
            let pace = if doubt.is_urgent { HASTY_PACE } else { PACE };
            self.paid_until = now + pace * samples(&range);
            return Some((subject, range));
        }
        None
    }

    pub(super) fn wake_at(&self) -> Option<Instant> {
        let urgent = self.urgent.front().map(|_| self.paid_until);
        urgent.or_else(|| Some(self.order.first()?.0.max(self.paid_until)))
    }

    /// Ends an inquiry. Whatever is left in doubt comes up again, no sooner than `due`.
    pub(super) fn put_off(&mut self, subject: Subject, due: Instant) {
        let delegate = self.open.remove(&subject).and_then(|doubt| doubt.delegate);
        self.raise(due, subject, delegate.as_deref());
    }

    /// Ends an inquiry in which the peer lacked an event. One peer may be slow or lying, so the
    /// delegate's other peers are asked next, and it is given out once one of those lacks some too.
    pub(super) fn contradict(&mut self, subject: &Subject) -> Option<OwnedServerName> {
        let Doubt { delegate, is_urgent, .. } = self.open.remove(subject)?;
        if is_urgent {
            return delegate;
        }
        let is_alike = |(other, doubt): &(&Subject, &mut Doubt)| {
            other.0 == subject.0 && doubt.delegate == delegate
        };
        for (other, doubt) in self.open.iter_mut().filter(is_alike) {
            doubt.is_urgent = true;
            if let Some(due) = doubt.due.take() {
                self.order.remove(&(due, other.clone()));
                self.urgent.push_back(other.clone());
            }
        }
        None
    }
}
