//! Asking a Wade server for many missing auth events at once.
//!
//! A newcomer lacks the member event of nearly everyone who speaks, and a request to each sender's
//! server costs several times what the message does (journal/a-newcomer-short-of-cpu.md). So each such
//! event is asked for in a batch first. Whatever that does not soon bring is [sought singly](super::missing_events).

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    time::{Duration, Instant},
};

use rand::seq::IteratorRandom;
use ruma::{EventId, OwnedEventId, OwnedServerName};
use wade_protocol::auth_events::MAX_ASKED;

use super::missing_events::CROWD;

/// The slower we are, the larger the batches become.
const MAX_IN_FLIGHT: usize = 3;
const BETWEEN_BATCHES: Duration = Duration::from_millis(40);
/// The servers take turns, so that a storm of newcomers does not fall on its residents alone. A turn is
/// long, since the next server that is drawn may be a newcomer too, and refuse.
const TURN: Duration = Duration::from_mins(1);
/// The resident has more joins to answer, and after this long the others know of ours too.
const RESIDENTS_TURN: Duration = Duration::from_secs(1);
/// Looking for a server takes time in proportion to those that we know.
const BETWEEN_SEARCHES: Duration = Duration::from_secs(1);
/// A server has this long to answer, and [`SLOWDOWN`] times what our room took over the last batch. If
/// it is we who are slow, a request for each event would make us slower.
const TIMEOUT: Duration = Duration::from_secs(1);
const SLOWDOWN: u32 = 3;
/// Of a batch that is late, a few events are sought singly, so that the timeline moves. The rest go to other
/// servers for this long, since hundreds of requests would make the next batch late too.
const LONGEST_IN_BATCHES: Duration = Duration::from_secs(5);
/// How long a server that has failed is left alone.
const REST: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct Batch {
    pub(super) server: OwnedServerName,
    pub(super) events: Vec<OwnedEventId>,
    pub(super) timeout: Duration,
}

#[derive(Debug)]
pub(super) enum Effect {
    Ask(Batch),
    /// No server is left to ask.
    SeekSingly(Vec<OwnedEventId>),
}

#[derive(Default)]
pub(super) struct AuthBatches {
    /// The events that are queued or asked for, and still missing, with when each was first asked for.
    wanted: HashMap<OwnedEventId, Option<Instant>>,
    queue: VecDeque<OwnedEventId>,
    in_flight: usize,
    not_before: Option<Instant>,
    storing: Duration,
    /// Whose turn it is, if anybody's, and until when.
    turn: Option<(Option<OwnedServerName>, Instant)>,
    /// Until when each server rests.
    resting: BTreeSet<(Instant, OwnedServerName)>,
}

impl AuthBatches {
    pub(super) fn want(&mut self, event: OwnedEventId) {
        if !self.wants(&event) {
            self.wanted.insert(event.clone(), None);
            self.queue.push_back(event);
        }
    }

    pub(super) fn wants(&self, event: &EventId) -> bool {
        self.wanted.contains_key(event)
    }

    /// The room has the event, or no longer needs it.
    pub(super) fn forget(&mut self, event: &EventId) {
        self.wanted.remove(event);
    }

    /// When to [poll](Self::poll) again.
    pub(super) fn next_due(&self) -> Option<Instant> {
        self.not_before.filter(|_| !self.queue.is_empty() && self.in_flight < MAX_IN_FLIGHT)
    }

    /// `servers` gives the members that have the extension. The `resident` has the first turn, since
    /// we have a connection to it, and it knows of our join.
    pub(super) fn poll(
        &mut self,
        now: Instant,
        resident: Option<&OwnedServerName>,
        servers: impl FnOnce() -> Vec<OwnedServerName>,
    ) -> Option<Effect> {
        if self.queue.is_empty() || self.in_flight == MAX_IN_FLIGHT || self.not_before > Some(now) {
            return None;
        }
        let server = self.whose_turn(now, resident, servers);
        let queued = std::iter::from_fn(|| self.queue.pop_front());
        let Some(server) = server else {
            return Some(Effect::SeekSingly(
                queued.filter(|it| self.wanted.remove(it).is_some()).collect(),
            ));
        };
        let ask =
            |it: &OwnedEventId| self.wanted.get_mut(it).map(|at| at.get_or_insert(now)).is_some();
        let events = Vec::from_iter(queued.filter(ask).take(MAX_ASKED));
        if events.is_empty() {
            return None;
        }
        self.in_flight += 1;
        self.not_before = Some(now + BETWEEN_BATCHES);
        let timeout = TIMEOUT + SLOWDOWN * self.storing;
        Some(Effect::Ask(Batch { server, events, timeout }))
    }

    fn whose_turn(
        &mut self,
        now: Instant,
        resident: Option<&OwnedServerName>,
        servers: impl FnOnce() -> Vec<OwnedServerName>,
    ) -> Option<OwnedServerName> {
        if self.turn.as_ref().is_none_or(|&(_, until)| until <= now) {
            self.resting.retain(|&(until, _)| now < until);
            let mut servers = servers();
            servers.retain(|server| self.resting.iter().all(|(_, resting)| resting != server));
            let resident = resident.filter(|it| servers.contains(it));
            let other = servers.iter().filter(|&it| Some(it) != resident).choose(&mut rand::rng());
            let server = resident.filter(|_| self.not_before.is_none()).or(other).or(resident);
            let length = match server {
                None => BETWEEN_SEARCHES,
                Some(_) if server == resident => RESIDENTS_TURN,
                Some(_) => TURN,
            };
            self.turn = Some((server.cloned(), now + length));
        }
        self.turn.as_ref()?.0.clone()
    }

    /// Gives the events of `batch` that are to be sought singly. Those that the room now has must have
    /// been [forgotten](Self::forget). `storing` is how long that took, or `None` if the server failed.
    pub(super) fn end(
        &mut self,
        now: Instant,
        batch: Batch,
        storing: Option<Duration>,
    ) -> Vec<OwnedEventId> {
        let Batch { server, mut events, .. } = batch;
        self.in_flight -= 1;
        self.storing = storing.unwrap_or(self.storing);
        if storing.is_none() {
            self.turn.take_if(|(whose, _)| whose.as_ref() == Some(&server));
            self.resting.insert((now + REST, server));
            // In a storm most servers are newcomers too, and refuse at once.
            let mut few = 0..CROWD;
            let has_time = |event: &mut OwnedEventId| {
                self.wanted.get(event).copied().flatten().is_some_and(|asked| {
                    now < asked + TIMEOUT
                        || few.next().is_none() && now < asked + LONGEST_IN_BATCHES
                })
            };
            self.queue.extend(events.extract_if(.., has_time));
        }
        events.retain(|event| self.wanted.remove(event).is_some());
        events
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: usize) -> OwnedEventId {
        format!("${number}").try_into().unwrap()
    }

    fn poll(batches: &mut AuthBatches, now: Instant) -> Option<Effect> {
        let servers = ["resident", "other"].map(|it| OwnedServerName::try_from(it).unwrap());
        batches.poll(now, Some(&servers[0]), || servers.to_vec())
    }

    fn ask(batches: &mut AuthBatches, now: Instant) -> Batch {
        match poll(batches, now) {
            Some(Effect::Ask(batch)) => batch,
            other => panic!("nothing was asked: {other:?}"),
        }
    }

    #[test]
    fn what_is_wanted_while_the_answers_are_slow_goes_in_one_request() {
        let (mut batches, mut now, mut open) = (AuthBatches::default(), Instant::now(), Vec::new());
        for number in 0..100 {
            now += BETWEEN_BATCHES;
            batches.want(id(number));
            open.extend(poll(&mut batches, now));
        }
        assert_eq!(open.len(), MAX_IN_FLIGHT);

        let Effect::Ask(first) = open.remove(0) else { panic!("nothing was asked") };
        batches.end(now, first, Some(TIMEOUT));
        let rest = ask(&mut batches, now);
        assert_eq!((rest.events.len(), rest.timeout), (100 - MAX_IN_FLIGHT, 4 * TIMEOUT));
    }

    #[test]
    fn the_resident_is_asked_only_until_others_can_be() {
        let (mut batches, mut now) = (AuthBatches::default(), Instant::now());
        for number in 0..100 {
            batches.want(id(number));
            let batch = ask(&mut batches, now);
            assert_eq!(batch.server == "resident", number == 0);
            batches.end(now, batch, Some(Duration::ZERO));
            now += RESIDENTS_TURN;
        }
    }

    #[test]
    fn a_batch_that_is_refused_at_once_goes_to_the_next_server() {
        let (mut batches, now) = (AuthBatches::default(), Instant::now());
        batches.want(id(0));
        let (batch, later) = (ask(&mut batches, now), now + BETWEEN_BATCHES);
        assert!(batches.end(later, batch, None).is_empty());
        let next = ask(&mut batches, later);
        assert_eq!((next.server.as_str(), next.events), ("other", vec![id(0)]));
    }

    #[test]
    fn most_of_a_late_batch_goes_to_the_next_server_but_not_for_ever() {
        let (mut batches, now) = (AuthBatches::default(), Instant::now());
        (0..100).for_each(|number| batches.want(id(number)));
        let batch = ask(&mut batches, now);
        assert_eq!(batches.end(now + TIMEOUT, batch, None).len(), CROWD);
        let batch = ask(&mut batches, now + TIMEOUT);
        assert_eq!(batches.end(now + LONGEST_IN_BATCHES, batch, None).len(), 100 - CROWD);
    }

    #[test]
    fn only_what_a_batch_has_not_brought_is_left_to_be_sought_singly() {
        let (mut batches, now) = (AuthBatches::default(), Instant::now());
        (0..2).for_each(|number| batches.want(id(number)));
        let batch = ask(&mut batches, now);
        batches.forget(&id(0));
        assert_eq!(batches.end(now, batch, Some(Duration::ZERO)), [id(1)]);
        assert!(!batches.wants(&id(1)));
    }

    #[test]
    fn nothing_waits_for_a_batch_while_every_server_has_lately_failed() {
        let (mut batches, mut now) = (AuthBatches::default(), Instant::now());
        for (number, server) in ["resident", "other"].into_iter().enumerate() {
            batches.want(id(number));
            let batch = ask(&mut batches, now);
            assert_eq!(batch.server, server);
            now += TIMEOUT;
            assert_eq!(batches.end(now, batch, None), [id(number)]);
        }
        batches.want(id(2));
        assert!(matches!(poll(&mut batches, now), Some(Effect::SeekSingly(it)) if it == [id(2)]));

        batches.want(id(3));
        assert_eq!(ask(&mut batches, now + REST).events, [id(3)]);
    }
}
