//! How fast the uplink is, as far as the delays of probes show.
//!
//! A link is first in, first out. So a probe's answer shows that all that was sent before it has been
//! carried, and answers that come later and later show that we send more than that. Until they do,
//! the link counts as fast. Slow peers and our own busy processors delay answers too, so a delay counts
//! only as far as the bytes that we have sent can explain it (journal/pacing-by-the-link.md).

use std::{collections::VecDeque, mem, time::Duration};

use tokio::time::Instant;

use super::time_for;

/// Bytes a second. No delay, whatever its cause, slows us to less than 2 Mbit/s.
pub(super) const SLOWEST: f64 = 250e3;
const FASTEST: f64 = 1e9;

/// So much over the quickest round is a queue, and not chance.
const LATE: Duration = Duration::from_millis(80);
const PROMPT: Duration = Duration::from_millis(30);
/// A round that is this much quicker than the last shows a queue that is still draining.
const DRAINING: Duration = Duration::from_millis(8);

/// Of what the link has carried. The rest drains the queue.
const USED: f64 = 0.9;
/// The pace exceeds what the link has carried by this part, and by more each time that no queue comes of it.
const FIRST_GROWTH: f64 = 0.02;
const MOST_GROWTH: f64 = 1.0;
/// Where no pace was holding us back, what the link has carried may be only all that we had to send.
const GROWTH_FROM_A_GUESS: f64 = 0.5;

/// A delay that is not of our making varies, so this many times as much is not held against the link.
const NOISE_MARGIN: u32 = 2;

/// A delay that outlasts either of these is the way's own.
const ROUNDS_LAST: Duration = Duration::from_mins(1);
const MAX_ROUNDS: usize = 100;
/// For this long the link is taken to carry what it has once carried.
const RATES_LAST: Duration = Duration::from_secs(10);
/// Between two rounds that are further apart, the link may have been idle for most of the time.
const LONGEST_PAUSE: Duration = Duration::from_millis(150);

/// One round of probes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Round {
    pub(crate) began: Instant,
    pub(crate) took: Duration,
    /// How much of that may have been a wait for our own processors.
    pub(crate) stalled: Duration,
    /// All the bytes that had been sent when it began.
    pub(crate) sent: u64,
    /// Whether the pace has held anything back since the round before it began.
    pub(crate) was_held: bool,
}

pub(super) struct Gauge {
    bytes_per_second: f64,
    growth: f64,
    /// With the bytes a second that each has shown the link to carry.
    rounds: VecDeque<(Round, f64)>,
    /// The most that the link has carried since the pace last filled it.
    proven: f64,
    /// The delay that our own bytes cannot explain, and when that was measured.
    noise: Option<(Duration, Instant)>,
    /// Until a round is prompt again.
    cut: Option<Cut>,
    /// Whether the last round has met a queue of ours.
    was_ours: bool,
}

/// A cut of the pace, which is undone if its delay turns out to be noise.
struct Cut {
    pace_before: f64,
    longest_delay: Duration,
}

impl Gauge {
    pub(super) fn new() -> Self {
        let (rounds, proven, noise, cut, was_ours) = Default::default();
        Self {
            bytes_per_second: FASTEST,
            growth: FIRST_GROWTH,
            rounds,
            proven,
            noise,
            cut,
            was_ours,
        }
    }

    pub(super) fn bytes_per_second(&self) -> f64 {
        self.bytes_per_second
    }

    /// What a round takes without a queue.
    pub(super) fn round_trip(&self) -> Duration {
        self.rounds.iter().map(|(it, _)| it.took).min().unwrap_or(Duration::MAX)
    }

    /// Whether a round has just met a queue.
    pub(super) fn is_queued(&self, now: Instant) -> bool {
        let last = self.rounds.back().filter(|(it, _)| now < it.began + it.took + LONGEST_PAUSE);
        last.is_some_and(|(it, _)| it.delay_beyond(self.round_trip()) > LATE)
    }

    /// Says whether the round has met a queue of our making.
    pub(super) fn hear(&mut self, round: Round) -> bool {
        let follows = |last: &Round| round.began < last.began + last.took + LONGEST_PAUSE;
        let last = self.rounds.back().map(|(last, _)| *last).filter(follows);
        self.rounds.retain(|(it, _)| round.began < it.began + it.took + ROUNDS_LAST);
        self.rounds.drain(..self.rounds.len().saturating_sub(MAX_ROUNDS));
        let round_trip = self.round_trip().min(round.took);
        let recent =
            self.rounds.iter().filter(|(it, _)| round.began < it.began + it.took + RATES_LAST);
        let carried = recent.clone().map(|(it, _)| round.carried_since(it, round_trip));
        let carried = carried.fold(0.0, f64::max);
        let earlier_most = recent.map(|(_, carried)| *carried).fold(0.0, f64::max);
        let most = earlier_most.max(carried);
        self.rounds.push_back((round, carried));

        self.proven = self.proven.max(most);

        let Some(last) = last else { return false };
        // The last round's answer has shown that all before it has left. Only the rest can be queued.
        let explicable = time_for((round.sent - last.sent) as usize, most.max(SLOWEST));
        let delay = round.delay_beyond(round_trip);
        let noise = NOISE_MARGIN * self.measure_noise(round.began, delay, explicable);
        let refuted = self.cut.take_if(|cut| cut.longest_delay < noise + LATE);
        let pace = refuted.map_or(self.bytes_per_second, |cut| cut.pace_before);
        self.bytes_per_second = pace.max(USED * most);

        self.cut.take_if(|_| delay < PROMPT);
        let is_draining = last.took >= round.took + last.stalled + noise + DRAINING;
        if delay < noise + PROMPT && round.was_held && !is_draining {
            self.bytes_per_second = self.bytes_per_second.max(most * (1.0 + self.growth));
            // Noise can hide a queue, so then only a link that carries more than before shows that there is room.
            if delay < PROMPT || carried > earlier_most * (1.0 + FIRST_GROWTH) {
                self.growth = (1.5 * self.growth).min(MOST_GROWTH);
            }
        }
        let is_ours = delay >= noise + LATE;
        if is_ours {
            self.cut_to(most, delay, round.was_held);
        }
        if !mem::replace(&mut self.was_ours, is_ours) && is_ours {
            self.growth = if round.was_held { FIRST_GROWTH } else { GROWTH_FROM_A_GUESS };
        }
        is_ours
    }

    /// Noise falls once rounds are quicker. Under a steady load it cannot be told from a queue, so after
    /// a while it is taken for one, and the pause that follows measures it again.
    fn measure_noise(&mut self, now: Instant, delay: Duration, explicable: Duration) -> Duration {
        let earlier = self.noise.filter(|(_, at)| now < *at + RATES_LAST);
        let earlier = earlier.map(|(noise, at)| (noise - noise.saturating_sub(delay) / 8, at));
        let measured = (delay.saturating_sub(explicable), now);
        self.noise.insert(earlier.map_or(measured, |it| it.max(measured))).0
    }

    fn cut_to(&mut self, most: f64, delay: Duration, was_held: bool) {
        let pace_before = self.bytes_per_second;
        // Unless the pace was in use, the link has lately carried only what we had to send.
        if was_held {
            self.proven = most;
        }
        let cut = self.cut.get_or_insert(Cut { pace_before, longest_delay: delay });
        cut.longest_delay = cut.longest_delay.max(delay);
        self.bytes_per_second = (USED * self.proven).clamp(SLOWEST, pace_before);
    }
}

impl Round {
    /// The bytes a second since an `earlier` round, whose probes would have taken `round_trip` without the
    /// bytes in between. The link is no slower than this, whatever else has made this round late.
    fn carried_since(&self, earlier: &Self, round_trip: Duration) -> f64 {
        let time = self.began - earlier.began + (self.took - round_trip);
        (self.sent - earlier.sent) as f64 / time.as_secs_f64()
    }

    fn delay_beyond(&self, round_trip: Duration) -> Duration {
        self.took.saturating_sub(self.stalled).saturating_sub(round_trip)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOME: f64 = 2.25e6;
    /// What the processors allow.
    const EAGER: f64 = 13e6;
    /// One transaction for each of a large room's servers.
    const IN_FLIGHT: f64 = 5e6;

    /// A link with a queue of any length, and a sender that always has more to send.
    struct Line {
        gauge: Gauge,
        now: Instant,
        sent: f64,
        queued: f64,
        pause: f64,
        was_held: bool,
        demand: f64,
    }

    /// The bytes a second that were carried, and the longest that the queue was, in seconds.
    struct Outcome {
        rate: f64,
        queue: f64,
    }

    impl Line {
        fn new() -> Self {
            let (gauge, now) = (Gauge::new(), Instant::now());
            Self { gauge, now, sent: 0.0, queued: 0.0, pause: 0.0, was_held: false, demand: EAGER }
        }

        /// Each round is later by `delay()` seconds, beside the queue and a round trip of 80 ms.
        fn run(&mut self, seconds: u64, link: f64, mut delay: impl FnMut() -> f64) -> Outcome {
            let (start, carried_before, mut queue) = (self.now, self.sent - self.queued, 0.0);
            while self.now < start + Duration::from_secs(seconds) {
                queue = f64::max(queue, self.queued / link);
                let took = 0.08 + self.queued / link + delay();
                let (time, pace) = (took.max(0.1), self.gauge.bytes_per_second().min(self.demand));
                let paused = self.pause.clamp(0.0, time);
                let pace =
                    (pace * (1.0 - paused / time)).min(link + (IN_FLIGHT - self.queued) / time);
                self.pause -= paused;
                let round = Round {
                    began: self.now,
                    took: Duration::from_secs_f64(took),
                    stalled: Duration::ZERO,
                    sent: self.sent as u64,
                    was_held: self.was_held,
                };
                let is_ours = self.gauge.hear(round);
                self.now += Duration::from_secs_f64(time);
                (self.sent, self.was_held) = (self.sent + pace * time, pace < self.demand);
                self.queued = (self.queued + (pace - link) * time).max(0.0);
                // The account then pauses, for as long as the queue should take to drain.
                let queue = pace * time / self.gauge.bytes_per_second();
                self.pause =
                    if is_ours { queue - self.gauge.round_trip().as_secs_f64() } else { 0.0 };
            }
            let carried = self.sent - self.queued - carried_before;
            Outcome { rate: carried / (self.now - start).as_secs_f64(), queue }
        }
    }

    #[track_caller]
    fn assert_is_full_without_a_queue(Outcome { rate, queue }: Outcome, link: f64) {
        assert!(rate > 0.9 * link && queue < 0.4, "{rate} B/s, behind {queue} s");
    }

    #[test]
    fn a_slow_link_is_kept_full_and_its_queue_short() {
        for link in [HOME / 4.0, HOME, 3.0 * HOME] {
            let mut line = Line::new();
            line.run(20, link, || 0.0);
            assert_is_full_without_a_queue(line.run(600, link, || 0.0), link);
        }
    }

    #[test]
    fn slow_peers_do_not_hide_the_queue_of_a_slow_link() {
        let mut jitter = [0.0, 0.3, 0.02, 0.0, 0.15, 0.2, 0.0, 0.0, 0.1, 0.01].into_iter().cycle();
        let mut line = Line::new();
        line.run(20, HOME, || jitter.next().unwrap());
        let Outcome { rate, queue } = line.run(600, HOME, || jitter.next().unwrap());
        assert!(rate > 0.8 * HOME && queue < 1.0, "{rate} B/s, behind {queue} s");
    }

    #[test]
    fn the_pace_follows_a_link_that_changes_within_a_minute() {
        let mut line = Line::new();
        for link in [3.0 * HOME, HOME, 4.0 * HOME] {
            line.run(60, link, || 0.0);
            assert_is_full_without_a_queue(line.run(30, link, || 0.0), link);
        }
    }

    #[test]
    fn a_fast_link_is_never_held_back() {
        let mut line = Line::new();
        line.run(60, 2.0 * EAGER, || 0.0);
        assert_eq!(line.gauge.bytes_per_second(), FASTEST);
    }

    #[test]
    fn peers_that_were_slow_while_we_had_little_to_send_hardly_hold_up_a_burst() {
        for hiccup in [&[0.5][..], &[0.1, 0.45], &[0.05, 0.2, 0.6], &[2.0]] {
            let (mut line, mut delays) = (Line { demand: 0.3e6, ..Line::new() }, hiccup.iter());
            line.run(5, 2.0 * EAGER, || 0.0);
            line.run(1, 2.0 * EAGER, || delays.next().copied().unwrap_or(0.0));
            line.demand = EAGER;
            let rate = line.run(2, 2.0 * EAGER, || 0.0).rate;
            assert!(rate > 0.4 * EAGER, "{rate} B/s after {hiccup:?}");
        }
    }

    #[test]
    fn delays_that_are_not_of_our_making_cost_little() {
        let mut jitter = [0.0, 0.3, 0.02, 0.0, 0.15, 0.2, 0.0, 0.0, 0.6, 0.01].into_iter().cycle();
        let delays: [&mut dyn FnMut() -> f64; 2] = [&mut || 0.5, &mut || jitter.next().unwrap()];
        for delay in delays {
            let mut line = Line::new();
            line.run(1, 2.0 * EAGER, || 0.0);
            let rate = line.run(60, 2.0 * EAGER, delay).rate;
            assert!(rate > 0.8 * EAGER, "{rate} B/s");
        }
    }
}
