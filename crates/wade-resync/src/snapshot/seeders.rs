//! Which seeder to ask for the next chunk. When none is fit, the state source is asked.

use std::{collections::HashSet, time::Duration};

use ruma::{OwnedServerName, ServerName};
use tokio::time::Instant;
use wade_tasks::Backoff;

const MAX_SEEDERS: usize = 8;

/// A chunk that took longer is kept, and its seeder rests.
const SLOW: Duration = Duration::from_millis(1500);
const BACKOFF: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(16));

pub struct Seeders(Vec<Seeder>);

struct Seeder {
    server: OwnedServerName,
    in_flight: usize,
    backoff_until: Instant,
    next_backoff: Duration,
}

/// What came of asking a seeder.
#[derive(Clone, Copy, Debug)]
pub enum Service {
    Gave,
    /// It lacks the chunk, is busy or silent, or has yet to hear that we are in the room.
    Failed,
    Lied,
}

impl Seeders {
    pub fn new(now: Instant, mut servers: Vec<OwnedServerName>) -> Self {
        let mut named = HashSet::new();
        servers.retain(|server| named.insert(server.clone()));
        let seeder = |server| Seeder {
            server,
            in_flight: 0,
            backoff_until: now,
            next_backoff: BACKOFF.first,
        };
        Self(servers.into_iter().take(MAX_SEEDERS).map(seeder).collect())
    }

    /// The one that owes us least, so that each is asked as often as it answers. One that has
    /// failed gets a single request until it gives again. Follow with [`Self::ended`].
    pub fn choose(&mut self, now: Instant, tried: &[OwnedServerName]) -> Option<OwnedServerName> {
        let is_fit = |seeder: &&mut Seeder| {
            seeder.backoff_until <= now
                && (seeder.in_flight == 0 || seeder.next_backoff == BACKOFF.first)
                && !tried.contains(&seeder.server)
        };
        let seeder = self.0.iter_mut().filter(is_fit).min_by_key(|seeder| seeder.in_flight)?;
        seeder.in_flight += 1;
        Some(seeder.server.clone())
    }

    pub fn ended(&mut self, now: Instant, server: &ServerName, asked: Instant, how: Service) {
        let Some(at) = self.0.iter().position(|seeder| seeder.server == server) else { return };
        let seeder = &mut self.0[at];
        seeder.in_flight -= 1;
        match how {
            Service::Lied => drop(self.0.remove(at)),
            Service::Gave if now - asked < SLOW => seeder.next_backoff = BACKOFF.first,
            // Requests that were in flight together fail together, and count once.
            _ if asked < seeder.backoff_until => {}
            Service::Gave | Service::Failed => {
                seeder.backoff_until = now + seeder.next_backoff;
                seeder.next_backoff = BACKOFF.after(seeder.next_backoff);
            }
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
