//! Following a [`Manifest`]: fetching its chunks, finding their keys, and having the room hold them.
//!
//! The three overlap. Chunks come as fast as they can and wait in stock, so a dead server's key
//! holds up only its own chunk, and memory holds only the few that are being checked.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    mem,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future, stream};
use ruma::OwnedEventId;
use tokio::{
    sync::{Semaphore, mpsc},
    task::JoinSet,
    time,
};
use wade_graph::{EventHash, Prefix, State, Subtree};
use wade_keys::{BulkQuery, Witnesses};
use wade_protocol::manifest::Manifest;
use wade_rooms::{StateIds, View};

use super::{
    PeerClient,
    chunks::Download,
    loading::Loading,
    stages::{Stage, Stages},
    window::{self, Window},
};
use crate::failure::{Failure, Result};

/// Each has one batch with the room's writer while its next is checked. Most chunks have few, and
/// spend longer in waiting for commits than in being checked (journal/what-the-state-costs.md).
pub(super) const LOADED_AT_ONCE: usize = 8;
/// Gathering a chunk's members is little work, but waits for another commit.
const GATHERED_AT_ONCE: usize = 32;
/// Each holds the names of its signers, and a state source may list thousands of chunks.
const AWAITING_KEYS_AT_ONCE: usize = 256;

/// So many chunks would take our link and our cores from the servers that come for our key after a join.
const MANY_CHUNKS: usize = 32;
/// One of so many may take this many times as long as one of few, or a slow link would idle between them.
const LONGER_AMONG_MANY: u32 = 3;
/// The keys of so many moderators' servers are asked for before all others.
const MODERATORS_AHEAD: usize = 64;
/// The first callers for our key are a push and two round trips behind the join.
const CALLERS_COME_WITHIN: Duration = Duration::from_millis(500);

/// A source must not hold the state back by giving it slowly. Its pace is judged this often, and it is
/// raced if all the chunks would take longer than so many of its timeouts, which is four minutes at first.
const JUDGED_EVERY: Duration = Duration::from_secs(45);
const TIMEOUTS_FOR_ALL: u32 = 27;

impl PeerClient {
    /// The state that `manifest` describes, for which we `asked` then. The room then holds all of its members that verify.
    pub(super) async fn gather(
        &self,
        manifest: Manifest,
        asked: time::Instant,
        timeout: Duration,
    ) -> Result<StateIds> {
        let (room, source) = (self.room.id(), &self.server);
        let unsound = || Failure::bad_answer(source, "chunks are missing, empty or overlapping");
        let subtrees = manifest.subtrees().ok_or_else(unsound)?;
        let earlier = self.room.gathered().await?.state();
        let (wanted, mut removed) =
            self.room.read(move |view| take_stock(view, earlier, &subtrees)).await?;
        let (chunks, seeders) = (wanted.len(), manifest.seeders.len());
        tracing::info!(%room, %source, chunks, seeders, "downloading the state");

        if chunks >= MANY_CHUNKS {
            time::sleep_until(asked + CALLERS_COME_WITHIN).await;
        }
        self.clients.keys.give_way_to_callers(asked).await;
        // A use of power needs its key first-hand, and a notary may take long over thousands.
        let moderators = self.room.read(|view| view.moderators_servers(MODERATORS_AHEAD)).await?;
        self.clients.keys.ask_first_hand(moderators);
        let witnesses = Witnesses::of(&self.room).await?;
        let loading = Loading::new(self.way_in(), &manifest.redacted);
        let servers = self.room.status().destinations;
        let bulk_query = self.clients.keys.fetch_bulk_query(servers.servers().cloned(), witnesses);
        let download = Download::new(self, &manifest, timeout).await?;
        let mut added = self.load_all(&download, wanted, bulk_query, &loading, asked).await?;
        self.hold(self.clients.verifier.sift(&loading.way, &self.room, manifest.pdus).await?)
            .await?;
        tracing::info!(%room, %source, "stored the state");

        let hashes = |ids: Vec<OwnedEventId>| ids.into_iter().filter_map(|id| EventHash::of(&id));
        removed.extend(hashes(manifest.removed));
        added.retain(|hash| !removed.contains(hash));
        added.extend(hashes(manifest.added));
        Ok(StateIds::Relative { base: self.room.gathered().await?, removed, added })
    }

    /// Gives the members that the room could not hold.
    async fn load_all(
        &self,
        download: &Download<'_>,
        wanted: Vec<Subtree>,
        bulk_query: BulkQuery,
        loading: &Loading,
        asked: time::Instant,
    ) -> Result<BTreeSet<EventHash>> {
        let (ready, mut readied) = mpsc::channel(wanted.len().max(1));
        let stages = &Stages::new(&self.clients.reports, self.room.id(), wanted.len());
        let size = wanted.len();
        let fetching = async move {
            let _expecting = download.chunk_file.expect(wanted.iter().map(|chunk| chunk.digest));
            // A place is taken before the request, which would time out unread while it waited.
            let places = &Arc::new(Semaphore::new(AWAITING_KEYS_AT_ONCE));
            // A busy state source's chunks are slow too, and hundreds must not then come one by one. Those
            // are slow to begin, so of many only the time counts for which their bytes were coming.
            let are_many = wanted.len() >= MANY_CHUNKS;
            let window = &if are_many { Window::wide() } else { Window::narrow() };
            let counted =
                move |took| if are_many { download.last_flow() / LONGER_AMONG_MANY } else { took };
            let fetch = |chunk: Subtree| async move {
                let place = places.clone().acquire_owned().await;
                self.clients.keys.give_way_to_callers(asked).await;
                let needs = window.pass(download.fetch(chunk.digest), counted).await;
                Ok::<_, Failure>((chunk, needs?, place))
            };
            let (total, done) = (wanted.len() as u32, &AtomicU32::new(0));
            let mut last_look = (Duration::ZERO, 0);
            let time_left = |spent| {
                let done = done.load(Relaxed);
                let (since, done_then) = mem::replace(&mut last_look, (spent, done));
                let left = ((spent - since) * (total - done)).checked_div(done - done_then);
                let left = left.unwrap_or(Duration::MAX);
                let is_slow = spent.saturating_add(left) > TIMEOUTS_FOR_ALL * download.timeout;
                // Without a free place it is keys that we wait for.
                (is_slow && places.available_permits() > 0).then_some(left)
            };
            let mut outrun = pin!(self.clients.bulk.until_outrun(JUDGED_EVERY, time_left));
            let mut fetched = stream::iter(wanted).map(fetch).buffer_unordered(window::WIDEST);
            let mut searches = JoinSet::new();
            loop {
                let next = tokio::select! {
                    biased;
                    next = fetched.try_next() => next,
                    () = &mut outrun => Err(Failure::at(&self.server)(wade_net::Error::TimedOut)),
                };
                let (chunk, needs, place) = match next {
                    Ok(Some(fetched)) => fetched,
                    end => break (searches, end.map(drop)),
                };
                stages.reach(Stage::Fetched);
                let (verifier, way, ready) =
                    (self.clients.verifier.clone(), loading.way.clone(), ready.clone());
                let (bulk_query, stages) = (bulk_query.clone(), stages.clone());
                searches.spawn(async move {
                    verifier.find_keys(&way, bulk_query.meet(needs).await).await;
                    drop(place);
                    stages.reach(Stage::Keyed);
                    ready.send(chunk).await.ok();
                });
                done.fetch_add(1, Relaxed);
            }
        };
        let load = |Subtree { prefix, digest }| {
            let room = self.room.clone();
            let urgency = move || (room.last_opened(), Reverse(size));
            let load = self.load(download.chunk_file.clone(), digest, loading);
            self.clients.loading_order.in_turn(urgency, load).map_ok(move |it| (prefix, it))
        };
        let gather = |(prefix, members)| async move {
            let lacking = self.room.gather(prefix, members).await?;
            tracing::debug!(room = %self.room.id(), lacking = lacking.len(), "gathered a chunk");
            Ok(lacking)
        };
        let storing = stream::poll_fn(|context| readied.poll_recv(context))
            .map(load)
            .buffer_unordered(LOADED_AT_ONCE)
            .map_ok(gather)
            .try_buffer_unordered(GATHERED_AT_ONCE)
            .inspect(|_| stages.reach(Stage::Stored))
            .try_concat();
        // What came before a state source failed is still loaded: the next state source has mostly the same.
        let ((_searches, fetched), lacking) = tokio::select! {
            ended = future::try_join(fetching.map(Ok), storing) => ended?,
            never = stages.keep_reporting() => match never {},
        };
        fetched.map(|()| lacking.into_iter().collect())
    }
}

/// The subtrees that `earlier` lacks, and what another manifest left in it outside all of them.
fn take_stock(
    view: &View,
    earlier: State,
    subtrees: &[Subtree],
) -> Result<(Vec<Subtree>, BTreeSet<EventHash>)> {
    let (mut wanted, mut leftovers) = (Vec::new(), BTreeSet::new());
    for &subtree in subtrees {
        wanted.extend((!earlier.has(view, subtree)?).then_some(subtree));
    }
    for entry in earlier.entries(view, Prefix::ALL) {
        let entry = entry?;
        let after = subtrees.partition_point(|subtree| subtree.prefix <= entry.slot.into());
        if subtrees[..after].last().is_none_or(|subtree| !subtree.prefix.contains(&entry.slot)) {
            leftovers.insert(entry.hash);
        }
    }
    Ok((wanted, leftovers))
}
