//! A raid: many servers bring in new users, each of whom sends spam until they are banned.

use std::{collections::HashMap, sync::Arc, time::Duration};

use rand::{RngExt, rngs::Xoshiro256PlusPlus};
use ruma::{OwnedServerName, OwnedUserId};
use tokio::time::{Instant, sleep_until};

use super::{StandIn, traffic::Stage};
use crate::graph::draft::Draft;

/// Joins come at an even rate, from each server in turn, with the messages spread between them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Raid {
    pub servers: Vec<OwnedServerName>,
    pub joins: u32,
    pub messages: u32,
    /// The time that those take. The raiders then go on for [`Self::AFTERWARDS`] of it, if let in.
    pub lasting: Duration,
    /// For how long a raider speaks after joining.
    pub spree: Duration,
}

impl Raid {
    const AFTERWARDS: f64 = 0.1;

    /// Every raider who will try to join, and when, from the raid's start.
    pub fn raiders(&self) -> impl Iterator<Item = (Duration, OwnedUserId)> {
        let tries = (f64::from(self.joins) * (1.0 + Self::AFTERWARDS)) as u32;
        (0..tries).zip(self.servers.iter().cycle()).map(|(nth, server)| {
            let user = format!("@raider-{nth}:{server}");
            (self.lasting * nth / self.joins, user.try_into().expect("that is a valid localpart"))
        })
    }

    /// Plays the part of those servers that are among `living`. Returns how many events they made.
    pub(super) async fn carry_out(
        &self,
        stage: &Stage,
        living: &HashMap<OwnedServerName, Arc<StandIn>>,
        mut rng: Xoshiro256PlusPlus,
    ) -> u64 {
        let (start, raiders) = (Instant::now(), Vec::from_iter(self.raiders()));
        let (each, mut made) = (self.messages.div_ceil(self.joins), 0);
        for (nth, (joined, raider)) in raiders.iter().enumerate() {
            let oldest = raiders.partition_point(|(at, _)| *at + self.spree < *joined);
            for turn in 0..=each {
                let due = start + *joined + self.lasting / self.joins * turn / (each + 1);
                sleep_until(due).await;
                let draft = match turn {
                    0 => Draft::join(raider, &mut rng),
                    _ => Draft::message(&raiders[rng.random_range(oldest..=nth)].1, &mut rng),
                };
                if let Some(home) = living.get(draft.sender.server_name()) {
                    made += u64::from(stage.publish(draft, home, due, &mut rng).is_some());
                }
            }
        }
        made
    }
}
