//! How fast one server takes in the Riverbend room's traffic: parsed, verified, authorized and on
//! disk, in full transactions and without HTTP. Then how fast it reviews all that after a late
//! surprise.
//!
//!     taskset -c 0,1 cargo bench -p wade-rooms --bench intake [-- SERVERS [MESSAGES_PER_CHANGE]]
//!
//! The lab's scenarios change the state once in 150 messages. Once in 5 makes it a test of merges.

#![allow(clippy::disallowed_methods, reason = "these events come from no peer")]

use std::{collections::HashMap, sync::Arc, time::Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use ruma::{OwnedServerName, ServerName, owned_server_name};
use rustix::time::{ClockId, clock_gettime};
use serde_json::value::RawValue;
use wade_graph::{Identity, RoomVersion, Unverified, Verified, VerifyKey};
use wade_lab_room::{Form, Room, RoomSpec};
use wade_rooms::{Arrival, Authenticity, Import, Rooms};
use wade_store::Store;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EVENTS: usize = 30_000;
const TRANSACTION: usize = 50;
const IN_FLIGHT: usize = 8;

type Keys = HashMap<OwnedServerName, VerifyKey>;

fn generate(servers: usize, messages_per_change: usize) -> Result<(Vec<String>, Keys)> {
    let names = (0..servers).map(|rank| ServerName::parse(format!("server{rank}.example")));
    let mut spec = RoomSpec::riverbend(1, names.collect::<Result<_, _>>()?);
    spec.recent_messages += EVENTS;
    spec.history_messages += EVENTS;
    (spec.messages_per_s, spec.messages_per_change) = (300.0, messages_per_change);
    let (room, mut file) = (Room::generate(spec)?, Vec::new());
    room.write(Form::Short, &mut file)?;
    let keys = room.servers().iter().filter_map(|server| {
        Some((server.name.clone(), VerifyKey::from_bytes(server.key.public().as_bytes())?))
    });
    Ok((str::from_utf8(&file)?.lines().map(str::to_owned).collect(), keys.collect()))
}

fn examine(transaction: Vec<String>, keys: &Keys) -> Result<Vec<Verified>> {
    let examine = |json| {
        let event = Unverified::parse(RoomVersion::V12, &RawValue::from_string(json)?)?;
        Ok(event.verify(|server, _| keys.get(server).copied()).map_err(|(_, error)| error)?)
    };
    transaction.into_iter().map(examine).collect()
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

async fn measure(name: &str, work: impl Future<Output = Result<()>>) -> Result<()> {
    println!("{name}:");
    let (start, cpu) = (Instant::now(), cpu_seconds());
    work.await?;
    let rate = EVENTS as f64 / start.elapsed().as_secs_f64();
    let micros = (cpu_seconds() - cpu) * 1e6 / EVENTS as f64;
    println!("    {rate:.0} events/s, {micros:.0} µs of CPU each");
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse().ok());
    let (servers, messages_per_change) = (numbers.next(), numbers.next());
    let (mut history, keys) =
        generate(servers.unwrap_or(2400), messages_per_change.unwrap_or(150))?;
    let (traffic, keys) = (history.split_off(history.len() - EVENTS), Arc::new(keys));

    let folder = tempfile::tempdir()?;
    let store = Store::open_in(folder.path())?;
    let us = Arc::new(Identity::from_seed(owned_server_name!("us.example"), "a".into(), &[1; 32]));
    let (into, by) = (store.clone(), us.clone());
    let import = move || Import::run(into, by, history.into_iter().map(Ok));
    let imported = tokio::task::spawn_blocking(import).await?.map_err(|(_, why)| anyhow!(why))?;
    let room = Rooms::open(store, us).await?.get(&imported.room_id).context("it was imported")?;
    println!("{} members; taking in {EVENTS} events", imported.joined_members);

    let before = room.status().log_end;
    let first_change = traffic.iter().find(|json| json.contains("state_key")).cloned();
    let first_change = examine(Vec::from_iter(first_change), &keys)?.pop().context("no change")?;
    let examined = stream::iter(traffic).chunks(TRANSACTION).map(|transaction| {
        let keys = keys.clone();
        tokio::task::spawn_blocking(move || examine(transaction, &keys))
    });
    let taken = examined.buffered(2).map(async |events| {
        // A sender would be told to wait.
        room.until(|status| status.pending < IN_FLIGHT * TRANSACTION).await;
        let origin = owned_server_name!("server0.example");
        anyhow::Ok(room.receive(events??, origin, Arrival::Pushed).await?)
    });
    let intake = async {
        taken.buffered(IN_FLIGHT).try_collect::<()>().await?;
        let after = room.until(|status| status.pending == 0).await.log_end;
        ensure!(after.0 - before.0 == EVENTS as u64, "some events were not added to the graph");
        Ok(())
    };
    measure("intake", intake).await?;

    // Without it, every state since is another.
    let forged = room.view().find(first_change.id())?.context("it was taken in")?.index;
    let reauth = async {
        room.authenticate(forged, Authenticity::Forged).await?;
        room.until(|status| status.is_steady).await;
        Ok(())
    };
    measure("review", reauth).await
}
