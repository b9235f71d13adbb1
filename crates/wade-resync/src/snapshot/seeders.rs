//! Which seeder to ask for the next chunk, and how much to ask of the state source when none is fit.
//!
//! Newcomers that come together all wait for the chunk that the first of them is waiting for. If each
//! then queued for it at the state source, the first would get it later still, and the source would
//! end up sending every chunk to everybody (journal/the-storm.md).

use std::{collections::HashSet, time::Duration};

use ruma::{OwnedServerName, ServerName};
use tokio::time::Instant;
use wade_tasks::Backoff;

const MAX_SEEDERS: usize = 8;

/// A chunk that took longer is kept, and its seeder rests.
const SLOW: Duration = Duration::from_millis(1500);
/// Enough for a cold connection, the seeder's look at our key, and its wait for the chunk.
const TIMEOUT: Duration = Duration::from_millis(2500);
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(4));
/// Seeders that have given nothing for this long are no longer counted on.
const COUNTED_ON_FOR: Duration = Duration::from_secs(10);
/// A state source that took longer had nothing to spare, though it may not know how narrow its link is.
/// This is well below the time for which a seeder keeps a request waiting.
const SLOW_TO_SPARE: Duration = Duration::from_millis(500);

pub struct Seeders {
    all: Vec<(OwnedServerName, Record)>,
    last_gave: Instant,
    /// Of the requests for what the state source can spare.
    source: Record,
    /// What is added to [`SLOW`] and [`TIMEOUT`], since our own link or processors may be what is slow.
    allowance: Duration,
}

/// How one server has been answering.
struct Record {
    in_flight: usize,
    backoff_until: Instant,
    next_backoff: Duration,
}

/// What came of asking a seeder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    Gave,
    /// It lacks the chunk, is busy or silent, or has yet to hear that we are in the room.
    Failed,
    Lied,
}

/// How the state source may be asked for a chunk that no seeder has given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recourse {
    /// The seeders are no longer counted on, so we wait our turn for its uplink.
    InTurn,
    /// Only if nobody else would wait for it. Follow with [`Seeders::source_ended`].
    IfIdle,
    NotNow,
}

impl Seeders {
    pub fn new(now: Instant, mut servers: Vec<OwnedServerName>) -> Self {
        let mut named = HashSet::new();
        servers.retain(|server| named.insert(server.clone()));
        let record = |next_backoff| Record { in_flight: 0, backoff_until: now, next_backoff };
        let all = servers.into_iter().take(MAX_SEEDERS).map(|it| (it, record(BACKOFF.first)));
        // The source begins with a single request, as if it had failed.
        let source = record(BACKOFF.after(BACKOFF.first));
        Self { all: all.collect(), last_gave: now, source, allowance: Duration::ZERO }
    }

    /// How long a seeder may take over a chunk.
    pub fn timeout(&self) -> Duration {
        TIMEOUT + self.allowance
    }

    /// The state source has given a chunk in that `time`. A seeder is slow only if it is much slower.
    pub fn source_took(&mut self, time: Duration) {
        self.allowance = 2 * time;
    }

    /// The one that owes us least, so that each is asked as often as it answers. Follow with
    /// [`Self::ended`].
    pub fn choose(&mut self, now: Instant, tried: &[OwnedServerName]) -> Option<OwnedServerName> {
        let fit =
            self.all.iter_mut().filter(|(it, record)| record.is_fit(now) && !tried.contains(it));
        let (server, record) = fit.min_by_key(|(_, record)| record.in_flight)?;
        record.in_flight += 1;
        Some(server.clone())
    }

    pub fn ended(&mut self, now: Instant, server: &ServerName, asked: Instant, how: Service) {
        let Some(at) = self.all.iter().position(|(seeder, _)| seeder == server) else { return };
        self.all[at].1.end(now, asked, how == Service::Gave && now - asked < SLOW + self.allowance);
        match how {
            Service::Gave => self.last_gave = now,
            Service::Failed => {}
            Service::Lied => drop(self.all.remove(at)),
        }
    }

    pub fn recourse(&mut self, now: Instant) -> Recourse {
        if self.all.is_empty() || self.last_gave + COUNTED_ON_FOR <= now {
            Recourse::InTurn
        } else if self.source.is_fit(now) {
            self.source.in_flight += 1;
            Recourse::IfIdle
        } else {
            Recourse::NotNow
        }
    }

    pub fn source_ended(&mut self, now: Instant, asked: Instant, how: Service) {
        self.source.end(now, asked, how == Service::Gave && now - asked < SLOW_TO_SPARE);
    }
}

impl Record {
    /// One that has failed gets a single request until it gives promptly again.
    fn is_fit(&self, now: Instant) -> bool {
        self.backoff_until <= now && (self.in_flight == 0 || self.next_backoff == BACKOFF.first)
    }

    fn end(&mut self, now: Instant, asked: Instant, gave_promptly: bool) {
        self.in_flight -= 1;
        if gave_promptly {
            self.next_backoff = BACKOFF.first;
        // Requests that were in flight together fail together, and count once.
        } else if self.backoff_until <= asked {
            self.backoff_until = now + self.next_backoff;
            self.next_backoff = BACKOFF.after(self.next_backoff);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seeders(now: Instant) -> Seeders {
        Seeders::new(now, ["quick", "other"].map(|name| name.try_into().unwrap()).into())
    }

    /// Asks for a chunk, which `quick` gives at once. Gives whoever else was asked.
    fn ask(seeders: &mut Seeders, now: Instant) -> Option<OwnedServerName> {
        let server = seeders.choose(now, &[])?;
        if server == "quick" {
            seeders.ended(now, &server, now, Service::Gave);
        }
        Some(server).filter(|server| server != "quick")
    }

    #[test]
    fn a_seeder_that_lied_is_never_asked_again() {
        let now = Instant::now();
        let mut seeders = seeders(now);
        let liar = seeders.choose(now, &["quick".try_into().unwrap()]).unwrap();
        seeders.ended(now, &liar, now, Service::Lied);

        seeders.choose(now, &[]);
        assert_eq!(ask(&mut seeders, now + 2 * BACKOFF.longest), None);
    }

    #[test]
    fn seeders_are_counted_on_through_a_pause_but_not_once_they_have_long_given_nothing() {
        let start = Instant::now();
        let (mut seeders, late) = (seeders(start), start + COUNTED_ON_FOR);
        while let Some(seeder) = seeders.choose(start, &[]) {
            seeders.ended(start + SLOW, &seeder, start, Service::Failed);
        }
        assert_eq!(seeders.recourse(start + SLOW), Recourse::IfIdle);
        assert_eq!(seeders.recourse(late), Recourse::InTurn);

        ask(&mut seeders, late);
        assert_eq!(seeders.recourse(late), Recourse::NotNow);
        assert_eq!(Seeders::new(start, Vec::new()).recourse(start), Recourse::InTurn);
    }

    #[test]
    fn the_state_source_is_asked_to_spare_many_chunks_only_while_it_gives_them_promptly() {
        for (took, expected) in [(Duration::ZERO, 10), (SLOW_TO_SPARE, 1)] {
            let start = Instant::now();
            let (mut seeders, rested) = (seeders(start), start + BACKOFF.longest);
            assert_eq!(seeders.recourse(start), Recourse::IfIdle);
            seeders.source_ended(start + took, start, Service::Gave);
            let asked = (0..10).filter(|_| seeders.recourse(rested) == Recourse::IfIdle);
            assert_eq!(asked.count(), expected);
        }
    }

    #[test]
    fn a_seeder_that_is_no_slower_than_the_state_source_does_not_rest() {
        let (start, not_quick, took) = (Instant::now(), ["quick".try_into().unwrap()], 4 * TIMEOUT);
        let mut seeders = seeders(start);
        seeders.source_took(took);
        let other = seeders.choose(start, &not_quick).unwrap();
        seeders.ended(start + took, &other, start, Service::Gave);

        assert!(seeders.timeout() > took);
        assert_eq!(seeders.choose(start + took, &not_quick), Some(other));
    }

    #[test]
    fn a_seeder_that_is_named_twice_counts_once() {
        let (now, name) = (Instant::now(), OwnedServerName::try_from("twice").unwrap());
        let mut seeders = Seeders::new(now, vec![name.clone(); 2]);
        let asked = [(); 2].map(|()| seeders.choose(now, &[]).unwrap());
        asked.iter().for_each(|seeder| seeders.ended(now, seeder, now, Service::Gave));

        seeders.choose(now, &[]);
        seeders.ended(now, &name, now, Service::Lied);
        assert_eq!(seeders.choose(now, &[]), None);
    }

    #[test]
    fn a_slow_seeder_rests_and_then_holds_up_one_chunk_at_a_time() {
        let (start, not_quick) = (Instant::now(), ["quick".try_into().unwrap()]);
        let mut seeders = seeders(start);
        let slow = seeders.choose(start, &not_quick).unwrap();
        let now = start + SLOW;
        seeders.ended(now, &slow, start, Service::Gave);

        assert_eq!(seeders.choose(now, &not_quick), None);
        assert_eq!(seeders.choose(now + BACKOFF.first, &not_quick), Some(slow));
        assert_eq!(seeders.choose(now + BACKOFF.first, &not_quick), None);
    }
}
