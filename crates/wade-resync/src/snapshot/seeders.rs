//! Which relay to ask for the next chunk. When none is fit, the teller is asked.

use std::{collections::HashSet, time::Duration};

use ruma::{OwnedServerName, ServerName};
use tokio::time::Instant;

const MAX_RELAYS: usize = 8;

/// A chunk that took longer is kept, and its relay rests.
const SLOW: Duration = Duration::from_millis(1500);
const FIRST_REST: Duration = Duration::from_millis(250);
const LONGEST_REST: Duration = Duration::from_secs(16);

pub struct Relays(Vec<Relay>);

struct Relay {
    server: OwnedServerName,
    in_flight: usize,
    rests_until: Instant,
    next_rest: Duration,
}

/// What came of asking a relay.
#[derive(Clone, Copy, Debug)]
pub enum Service {
    Gave,
    /// It lacks the chunk, is busy or silent, or has yet to hear that we are in the room.
    Failed,
    Lied,
}

impl Relays {
    pub fn new(now: Instant, mut servers: Vec<OwnedServerName>) -> Self {
        let mut named = HashSet::new();
        servers.retain(|server| named.insert(server.clone()));
        let relay =
            |server| Relay { server, in_flight: 0, rests_until: now, next_rest: FIRST_REST };
        Self(servers.into_iter().take(MAX_RELAYS).map(relay).collect())
    }

    /// The one that owes us least, so that each is asked as often as it answers. One that has
    /// failed gets a single request until it gives again. Follow with [`Self::ended`].
    pub fn choose(&mut self, now: Instant, tried: &[OwnedServerName]) -> Option<OwnedServerName> {
        let is_fit = |relay: &&mut Relay| {
            relay.rests_until <= now
                && (relay.in_flight == 0 || relay.next_rest == FIRST_REST)
                && !tried.contains(&relay.server)
        };
        let relay = self.0.iter_mut().filter(is_fit).min_by_key(|relay| relay.in_flight)?;
        relay.in_flight += 1;
        Some(relay.server.clone())
    }

    pub fn ended(&mut self, now: Instant, server: &ServerName, asked: Instant, how: Service) {
        let Some(at) = self.0.iter().position(|relay| relay.server == server) else { return };
        let relay = &mut self.0[at];
        relay.in_flight -= 1;
        match how {
            Service::Lied => drop(self.0.remove(at)),
            Service::Gave if now - asked < SLOW => relay.next_rest = FIRST_REST,
            // Requests that were in flight together fail together, and count once.
            _ if asked < relay.rests_until => {}
            Service::Gave | Service::Failed => {
                relay.rests_until = now + relay.next_rest;
                relay.next_rest = LONGEST_REST.min(2 * relay.next_rest);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn relays(now: Instant) -> Relays {
        Relays::new(now, ["quick", "other"].map(|name| name.try_into().unwrap()).into())
    }

    /// Asks for a chunk, which `quick` gives at once. Gives whoever else was asked.
    fn ask(relays: &mut Relays, now: Instant) -> Option<OwnedServerName> {
        let server = relays.choose(now, &[])?;
        if server == "quick" {
            relays.ended(now, &server, now, Service::Gave);
        }
        Some(server).filter(|server| server != "quick")
    }

    #[test]
    fn a_relay_that_lied_is_never_asked_again() {
        let now = Instant::now();
        let mut relays = relays(now);
        let liar = relays.choose(now, &["quick".try_into().unwrap()]).unwrap();
        relays.ended(now, &liar, now, Service::Lied);

        relays.choose(now, &[]);
        assert_eq!(ask(&mut relays, now + 2 * LONGEST_REST), None);
    }

    #[test]
    fn a_relay_that_is_named_twice_counts_once() {
        let (now, name) = (Instant::now(), OwnedServerName::try_from("twice").unwrap());
        let mut relays = Relays::new(now, vec![name.clone(); 2]);
        let asked = [(); 2].map(|()| relays.choose(now, &[]).unwrap());
        asked.iter().for_each(|relay| relays.ended(now, relay, now, Service::Gave));

        relays.choose(now, &[]);
        relays.ended(now, &name, now, Service::Lied);
        assert_eq!(relays.choose(now, &[]), None);
    }

    #[test]
    fn a_slow_relay_rests_and_then_holds_up_one_chunk_at_a_time() {
        let (start, not_quick) = (Instant::now(), ["quick".try_into().unwrap()]);
        let mut relays = relays(start);
        let slow = relays.choose(start, &not_quick).unwrap();
        let now = start + SLOW;
        relays.ended(now, &slow, start, Service::Gave);

        assert_eq!(relays.choose(now, &not_quick), None);
        assert_eq!(relays.choose(now + FIRST_REST, &not_quick), Some(slow));
        assert_eq!(relays.choose(now + FIRST_REST, &not_quick), None);
    }
}
