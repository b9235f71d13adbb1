//! A scenario that draws everything from its seed, as real rooms vary.
//!
//! The draw is an ordinary scenario, which a run saves beside its report. One that fails can so be
//! cut down by hand.

use std::{ops::RangeInclusive, time::Duration};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use serde::Deserialize;
use toml::{Table, toml};

/// No join or fault begins before this second, nor ends within so many of the load's end.
const MARGIN: u64 = 5;
/// How long a resident keeps up a lie, or a notary stays away, from just before a join.
const AROUND_A_JOIN: u64 = 12;

/// The most that a draw may ask of the machine.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Bounds {
    founders: u64,
    joiners: u64,
    /// The room has at most the members and state of the Riverbend room at this many servers.
    scale: u64,
    faults: u64,
}

impl Bounds {
    /// The settings `room`, `servers`, `load`, `joins`, `faults` and `aims`.
    pub(crate) fn draw(self, seed: u64, duration: Duration) -> Table {
        let rng = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32));
        let mut draw = Draw { bounds: self, seconds: duration.as_secs(), rng, faults: Vec::new() };
        let founders = draw.evenly(4..=self.founders);
        let (room, is_open) = draw.room(founders);
        let (servers, load) = (draw.servers(founders), draw.load());
        let joins = draw.joins(is_open);
        for _ in 0..draw.evenly(0..=self.faults) {
            draw.fault(founders);
        }
        let faults = without_masking_stalls(&draw.faults);
        toml! {
            room = room
            servers = servers
            load = load
            joins = joins
            faults = faults
            aims = { no_waits = true }
        }
    }
}

struct Draw {
    bounds: Bounds,
    /// How long the load lasts.
    seconds: u64,
    rng: Xoshiro256PlusPlus,
    faults: Vec<Table>,
}

impl Draw {
    /// The room, and whether anybody may join it.
    fn room(&mut self, founders: u64) -> (Table, bool) {
        let servers = self.by_magnitude(founders + 8..=self.bounds.scale.min(120));
        let mut join_rules = Vec::new();
        for _ in 0..self.one_of(&[0, 1, 1, 2, 3]) {
            join_rules.extend([self.one_of(&["invite", "knock", "restricted"]), "public"]);
        }
        let is_open = self.rng.random_bool(0.7) || join_rules.pop().is_none();
        let visibility = ["shared", "shared", "world_readable", "invited", "joined"];
        let room = toml! {
            servers = (servers as u32)
            scale = (self.by_magnitude(servers..=self.bounds.scale) as u32)
            version = (self.one_of(&["10", "11", "12"]))
            join_rules = join_rules
            history_visibility = (self.one_of(&visibility))
            other_state = (self.by_magnitude(2..=10 * self.bounds.scale) as u32)
            power_level_edits = (self.by_magnitude(8..=4 * self.bounds.scale) as u32)
            peak_per_s = (self.by_magnitude(2..=300) as f64)
            messages_per_change = (self.one_of(&[1, 2, 5, 20]))
            dead_share = (self.one_of(&[0.0, 0.1, 0.3]))
            rotated_share = (self.one_of(&[0.0, 0.05, 0.25]))
            dead_keys = (self.one_of(&["all-stand-ins", "busiest-stand-in", "nobody"]))
        };
        (room, is_open)
    }

    fn servers(&mut self, founders: u64) -> Table {
        let plain = (founders - 2) as f64 * self.one_of(&[0.0, 0.0, 0.3, 0.7]);
        toml! {
            founders = (founders as u32)
            residents = 2
            plain_founders = (plain as u32)
            size = "small"
            fsync = "1ms"
            notary = (self.rng.random_bool(0.5))
            federation = {
                relay_above = (self.one_of(&[4, 32, 200])),
                chunks_above = (self.one_of(&[255, 255, 100_000]))
            }
        }
    }

    fn load(&mut self) -> Table {
        toml! {
            founder_messages = (self.by_magnitude(2..=10) as f64)
            founder_churn = (self.one_of(&[0.0, 0.3, 1.5]))
            stand_in_messages = (self.by_magnitude(3..=25) as f64)
            stand_in_churn = (self.one_of(&[0.0, 0.5, 4.0]))
            old_parent_messages = (self.one_of(&[0.0, 0.0, 0.05, 0.3]))
            joiner_messages = 0.5
        }
    }

    /// The waves of joins. It adds the faults that are aimed at them.
    fn joins(&mut self, is_open: bool) -> Vec<Table> {
        let (mut waves, mut left) = (Vec::new(), self.bounds.joiners);
        while left > 0 {
            let (joiners, at) = (self.by_magnitude(1..=left), self.time(AROUND_A_JOIN));
            left -= joiners;
            let standing = match is_open {
                true => self.one_of(&["stranger", "stranger", "stranger", "invited", "banned"]),
                false => self.one_of(&["invited", "invited", "invited", "stranger", "banned"]),
            };
            let through = self.one_of(&["residents", "residents", "busiest-stand-in"]);
            let mut wave = toml! {
                joiners = (joiners as u32)
                at = (seconds(at))
                within = "1s"
                standing = standing
                through = through
            };
            let gets_in = standing == "invited" || standing == "stranger" && is_open;
            if gets_in && self.rng.random_bool(0.3) {
                wave.insert("leaves_after".into(), seconds(self.evenly(4..=8)).into());
            }
            if gets_in {
                self.aim_at_join(at, through == "residents", is_open);
            }
            waves.push(wave);
        }
        if self.rng.random_bool(0.4) {
            let count = self.evenly(1..=self.bounds.joiners);
            self.add_fault("clock-skew", "joiners", count, 0, self.seconds - MARGIN);
        }
        waves
    }

    fn aim_at_join(&mut self, at: u64, is_through_residents: bool, is_open: bool) {
        let lies = ["omit-state", "stale-state", "omit-servers", "stall-resync"];
        let has_forgery = self.faults.iter().any(|it| it["kind"].as_str() == Some("forgery"));
        match self.evenly(0..=5) {
            0..3 if !is_through_residents => {
                let lie = self.one_of(&lies);
                self.add_fault(lie, "busiest-stand-ins", 1, at - 1, AROUND_A_JOIN);
            }
            // That is the notary, if there is one.
            0 => self.add_fault("stall", "busiest-stand-ins", 1, at - 1, AROUND_A_JOIN),
            1 => self.add_fault("pause", "residents", 1, at + 1, 4),
            2 | 3 if is_open && !has_forgery => self.add_fault("forgery", "stand-ins", 1, at, 6),
            _ => {}
        }
    }

    fn fault(&mut self, founders: u64) {
        let to_a_server = [
            "kill",
            "restart",
            "pause",
            "power-loss",
            "full-disk",
            "old-disk",
            "empty-disk",
            "clock-skew",
            "slow-link",
            "lossy-link",
        ];
        let cuts = ["partition", "one-way-partition", "non-transitive-partition", "firewall"];
        let (kind, on, servers) = match self.evenly(0..=9) {
            0..5 => (self.one_of(&to_a_server), "founders", 1),
            5..7 => (self.one_of(&cuts), "founders", self.evenly(1..=founders - 2)),
            7 => (self.one_of(&["kill", "power-loss", "partition", "fork"]), "residents", 1),
            8 => (self.one_of(&["stall", "truncate"]), "stand-ins", self.evenly(1..=3)),
            _ => ("impersonation", "stand-ins", 1),
        };
        let lasting = self.by_magnitude(4..=self.seconds / 3);
        let at = self.time(lasting);
        self.add_fault(kind, on, servers, at, lasting);
    }

    fn add_fault(&mut self, kind: &str, on: &str, servers: u64, at: u64, lasting: u64) {
        self.faults.push(toml! {
            kind = kind
            on = on
            servers = (servers as u32)
            at = (seconds(at))
            lasting = (seconds(lasting))
            per_s = 5
        });
    }

    /// A second at which something that takes `lasting` may begin.
    fn time(&mut self, lasting: u64) -> u64 {
        self.evenly(MARGIN..=self.seconds.saturating_sub(MARGIN + lasting).max(MARGIN))
    }

    fn evenly(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.rng.random_range(range)
    }

    /// Each doubling within the range is as likely as any other.
    fn by_magnitude(&mut self, range: RangeInclusive<u64>) -> u64 {
        let (least, most) = (*range.start(), *range.end().max(range.start()));
        let ratio = (most + 1) as f64 / least as f64;
        ((least as f64 * ratio.powf(self.rng.random())) as u64).min(most)
    }

    fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("there is something to choose")
    }
}

/// A stand-in that stalls while a join comes never tells the lie that was meant for that join. The
/// stall is left out rather than the lie, since a lie excuses nothing.
fn without_masking_stalls(faults: &[Table]) -> Vec<Table> {
    let masks = |stall: &Table, lie: &Table| {
        let field = |fault: &Table, name| fault[name].as_str().unwrap_or_default().to_owned();
        let at = |fault| field(fault, "at").trim_end_matches('s').parse::<u64>().unwrap_or(0);
        let is_covered = matches!(
            (field(stall, "kind").as_str(), field(lie, "kind").as_str()),
            ("stall" | "stall-resync", "omit-state" | "stale-state")
                | ("stall", "omit-servers" | "stall-resync")
        );
        // The joiners come in the lie's second second, and ask for the state in its third.
        let is_during = at(stall) <= at(lie) + 2 && at(lie) + 1 < at(stall) + AROUND_A_JOIN;
        is_covered && is_during && field(stall, "on") == field(lie, "on")
    };
    faults.iter().filter(|stall| !faults.iter().any(|lie| masks(stall, lie))).cloned().collect()
}

fn seconds(count: u64) -> String {
    format!("{count}s")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_stall_that_would_keep_a_lie_from_being_told_is_left_out() {
        let kept = |faults: &[(&str, u64)]| {
            let fault = |&(kind, at): &(&str, u64)| {
                toml! { kind = kind on = "busiest-stand-ins" at = (seconds(at)) }
            };
            let kept = without_masking_stalls(&Vec::from_iter(faults.iter().map(fault)));
            Vec::from_iter(kept.iter().filter_map(|it| it["kind"].as_str().map(str::to_owned)))
        };
        assert_eq!(kept(&[("omit-servers", 21), ("stall", 21)]), ["omit-servers"]);
        let three = [("stall-resync", 41), ("stale-state", 45), ("stall", 49)];
        assert_eq!(kept(&three), ["stale-state", "stall"]);
        assert_eq!(kept(&[("omit-state", 21), ("stale-state", 21), ("stall", 9)]).len(), 3);
        assert_eq!(kept(&[("omit-servers", 21), ("stall-resync", 21)]).len(), 2);
    }
}
