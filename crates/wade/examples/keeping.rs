//! What it costs to keep events: CPU, bytes written, disk and memory, without a network.
//!
//!     cargo run --release --example riverbend -- 2400 > room.jsonl
//!     cargo run --release --example keeping -- hold room.jsonl
//!     cargo run --release --example keeping -- live room.jsonl 900
//!
//! The database goes into `TMPDIR`. It needs Linux, for the counters in `/proc`.

#![allow(clippy::disallowed_methods, reason = "these events come from no peer")]

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    io::{self, BufRead, BufReader},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use ruma::{OwnedServerName, api::Direction};
use rustix::time::{ClockId, clock_gettime};
use wade_graph::{Identity, Prefix, RoomVersion, Slot, Unverified, Verified};
use wade_rooms::{Arrival, Display, Import, Room, Rooms, StateIds, View};
use wade_store::{Limits, Store, StreamPosition};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const COMMIT_SIZES: [usize; 3] = [1, 5, 15];

#[derive(Parser)]
enum Command {
    /// Holds the room's state events in bulk, builds their state, and reads them all back.
    Hold {
        room: PathBuf,
        /// In the order of a resync, in place of the order in which they were sent.
        #[arg(long)]
        by_member: bool,
    },
    /// Imports the room, restarts, and receives its last events: so many for each size of commit.
    /// Each commit is read as a sync would.
    Live {
        room: PathBuf,
        events: usize,
        /// Zero writes to every table at every commit.
        #[arg(long, default_value_t = Limits::SERVING.unflushed_bytes)]
        unflushed_bytes: usize,
    },
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let folder = tempfile::tempdir()?;
    match Command::parse() {
        Command::Hold { room, by_member } => {
            hold(state_events(&room, by_member)?, folder.path()).await?
        }
        Command::Live { room, events, unflushed_bytes } => {
            live(&room, events, Limits { unflushed_bytes, ..Limits::SERVING }, folder.path())
                .await?
        }
    }
    let sizes = fs::read_dir(folder.path())?.map(|file| Ok(file?.metadata()?.len()));
    println!("disk: {:.1} MB", sizes.sum::<Result<u64>>()? as f64 / 1e6);
    Ok(())
}

fn state_events(file: &Path, by_member: bool) -> Result<Vec<Verified>> {
    let mut events = lines(file)?.map(|line| parse(&line?)).collect::<Result<Vec<_>>>()?;
    events.retain(|event| event.state_key().is_some());
    if by_member {
        // First whoever acts on others, since theirs are the events that others cite.
        let on_others = events.iter().filter(|event| event.target() != Some(event.sender()));
        let staff: HashSet<_> = on_others.map(|event| event.sender().to_owned()).collect();
        events.sort_by_cached_key(|event| {
            event.target().filter(|&user| !staff.contains(user)).map(Slot::member)
        });
        events = events.iter().map(|event| parse(event.json().get())).collect::<Result<_>>()?;
    }
    Ok(events)
}

async fn hold(events: Vec<Verified>, folder: &Path) -> Result<()> {
    let latest = HashMap::<_, _>::from_iter(events.iter().map(|e| (e.slot(), e.hash())));
    let state = Arc::new(StateIds::Whole(latest.into_values().collect()));
    let rooms = Rooms::open(Store::open_in(folder)?, identity()?).await?;
    let room = rooms.prepare(events[0].room_id(), RoomVersion::V12).await?;

    let (meter, count, mut events) = (Meter::start()?, events.len(), events.into_iter());
    while events.len() > 0 {
        let left = room.store_outliers(events.by_ref().take(1000).collect()).await?;
        ensure!(left.is_empty(), "an event came before its auth events");
    }
    meter.report("hold", count)?;

    let meter = Meter::start()?;
    let state = room.assemble(state).await??;
    meter.report("assemble", count)?;

    let meter = Meter::start()?;
    let read = move |view: &View| -> Result<_> {
        let entries = state.entries(view, Prefix::ALL).map(|entry| entry.map(|entry| entry.event));
        let mut events = entries.collect::<Result<Vec<_>, _>>()?;
        events.extend(view.auth_chain(events.clone())?);
        events.sort_unstable();
        events.dedup();
        view.visit_shown(events.iter().copied(), |_| anyhow::Ok(())).map(|()| events.len())
    };
    meter.report("read", room.read(read).await?)
}

async fn live(file: &Path, count: usize, limits: Limits, folder: &Path) -> Result<()> {
    let old = lines(file)?.count() - count * COMMIT_SIZES.len();
    let (mut lines, meter) = (lines(file)?, Meter::start()?);
    let unreadable = |error: io::Error| wade_rooms::Error::Invalid(error.to_string());
    let events = lines.by_ref().take(old).map(|line| line.map_err(unreadable));
    let imported = Import::run(Store::open_in(folder)?, identity()?, events).map_err(|(_, e)| e)?;
    meter.report("import", old)?;

    let meter = Meter::start()?;
    let store = Store::open_in(folder)?.within(limits);
    let rooms = Rooms::open(store.clone(), identity()?).await?;
    let room = rooms.get(&imported.room_id).context("the room is gone")?;
    meter.report("restart", old)?;

    for size in COMMIT_SIZES {
        let events = lines.by_ref().take(count).map(|line| parse(&line?));
        let mut events = events.collect::<Result<Vec<_>>>()?.into_iter();
        let meter = Meter::start()?;
        while events.len() > 0 {
            let since = store.position();
            room.receive(events.by_ref().take(size).collect(), name()?, Arrival::Pushed).await?;
            sync(&room, since, store.position()).await?;
        }
        meter.report(&format!("live, by {size}"), count)?;
    }
    Ok(())
}

async fn sync(room: &Room, since: StreamPosition, now: StreamPosition) -> Result<()> {
    let read = move |view: &View| {
        let (from, to) = view.mark(since)?.zip(view.mark(now)?).context("there is no mark")?;
        for entry in view.log(from.log_end..to.log_end, Direction::Backward, Display::Live, 20)? {
            view.shown(entry.event)?;
        }
        Ok(())
    };
    room.read(read).await
}

fn lines(file: &Path) -> Result<io::Lines<BufReader<File>>> {
    Ok(BufReader::with_capacity(1 << 18, File::open(file)?).lines())
}

fn parse(line: &str) -> Result<Verified> {
    Ok(Unverified::parse(RoomVersion::V12, serde_json::from_str(line)?)?.take_from_operator())
}

fn name() -> Result<OwnedServerName> {
    Ok("bench.test".try_into()?)
}

fn identity() -> Result<Arc<Identity>> {
    Ok(Arc::new(Identity::from_seed(name()?, "a".to_owned(), &[1; 32])))
}

struct Meter {
    at: Instant,
    cpu: Duration,
    written: u64,
    reads: u64,
}

impl Meter {
    fn start() -> Result<Self> {
        let cpu = clock_gettime(ClockId::ProcessCPUTime).try_into()?;
        Ok(Self {
            at: Instant::now(),
            cpu,
            written: counter("io", "wchar:")?,
            reads: counter("io", "syscr:")?,
        })
    }

    fn report(self, what: &str, events: usize) -> Result<()> {
        let (now, events) = (Self::start()?, events as f64);
        let cpu = (now.cpu - self.cpu).as_secs_f64();
        println!(
            "{what:12} {:6.2} s, {cpu:6.2} s of CPU; for each event {:6.1} µs, {:6.0} B written, {:5.2} reads; {} MiB",
            self.at.elapsed().as_secs_f64(),
            cpu * 1e6 / events,
            (now.written - self.written) as f64 / events,
            (now.reads - self.reads) as f64 / events,
            counter("status", "RssAnon:")? >> 10,
        );
        Ok(())
    }
}

fn counter(file: &str, name: &str) -> Result<u64> {
    let text = fs::read_to_string(Path::new("/proc/self").join(file))?;
    let mut words = text.split_whitespace().skip_while(|&word| word != name);
    Ok(words.nth(1).context("a counter is missing")?.parse()?)
}
