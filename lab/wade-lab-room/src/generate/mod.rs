//! From a spec to signed events: first who lives what life, then the history that plays it out.

mod cast;
mod chronicle;
mod plot;
mod staff;

use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use rayon::prelude::*;

use self::{chronicle::Chronicle, plot::Plot};
use crate::{Form, RoomSpec, Server, SpecError, graph::Graph, pdu::Unsigned, server::Rank};

/// About when every history ends: the start of 2026. A clock would make rooms differ.
const END: Duration = Duration::from_secs(1_767_225_600);

/// How many events wait to be signed, which bounds the memory that a long history takes.
const BATCH: usize = 8192;

/// A room's history, ready to be played out.
pub(crate) struct Script<'a> {
    spec: &'a RoomSpec,
    servers: Vec<Server>,
    plot: Plot,
    start: Duration,
    rng: Xoshiro256PlusPlus,
}

impl<'a> Script<'a> {
    pub(crate) fn new(spec: &'a RoomSpec) -> Result<Self, SpecError> {
        spec.validate()?;
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(spec.seed);
        let calm_events = spec.state_events + spec.history_messages - spec.recent_messages;
        let start = END.saturating_sub(calm_gap(spec) * calm_events as u32);
        let servers = cast::servers(spec, start..END, &mut rng)?;
        let plot = Plot::new(spec, &servers, &mut rng);
        Ok(Self { spec, servers, plot, start, rng })
    }

    /// Hands the events of `form` to `sink`, signed and in order, and returns the finished room.
    pub(crate) fn play<E>(
        self,
        form: Form,
        mut sink: impl FnMut(Vec<Bytes>) -> Result<(), E>,
    ) -> Result<(Graph, Vec<Server>), E> {
        let Self { spec, mut servers, plot, start, rng } = self;
        let mut chronicle = Chronicle::new(spec, &servers, plot, form, start, rng);
        let mut next_batch = || chronicle.by_ref().take(BATCH).collect::<Vec<_>>();
        // By reference, because freeing this thread's memory on others slows its allocator down.
        let sign = |(rank, event): &mut (Rank, Unsigned)| {
            event.sign(servers[rank.0].key_at(event.pdu.origin_server_ts))
        };
        let mut batch = next_batch();
        while !batch.is_empty() {
            let mut signed = Vec::new();
            batch = rayon::in_place_scope(|scope| {
                scope.spawn(|_| batch.par_iter_mut().map(sign).collect_into_vec(&mut signed));
                next_batch()
            });
            sink(signed)?;
        }
        let graph = chronicle.finish(&mut servers);
        Ok((graph, servers))
    }
}

/// The mean time between events before the peak, which is long beside the time that one takes to spread.
fn calm_gap(spec: &RoomSpec) -> Duration {
    Duration::from_millis(spec.propagation_ms.max(100).into()) * 16
}

/// The time until the next event, `mean` on average.
fn gap(mean: Duration, rng: &mut impl Rng) -> Duration {
    mean.mul_f64(rng.random_range(0.0..2.0))
}
