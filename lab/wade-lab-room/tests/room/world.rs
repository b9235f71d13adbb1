//! A small room with its stand-ins running.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, TcpListener},
    sync::Arc,
    time::Duration,
};

use ruma::{OwnedServerName, RoomVersionId};
use tempfile::NamedTempFile;
use tokio::time::{sleep, timeout};
use wade_lab_check::history::{Clock, Record, Recorder};
use wade_lab_room::{Authority, Fate, Form, Layout, Room, RoomSpec, StandIns, Tally, Tcp, Traffic};

use crate::{lines, oracle::Oracle, small_room};

pub(crate) const BUSY: Traffic = Traffic { per_s: 100.0, churn_share: 0.4, old_parent_share: 0.0 };

pub(crate) struct World {
    pub(crate) room: Room,
    pub(crate) authority: Authority,
    recorder: Recorder,
    history: NamedTempFile,
    /// Held so that no other world is given its port, which every server here uses on its own address.
    /// That is for good, since the servers stop listening only some time after they are dropped.
    port: &'static TcpListener,
}

impl World {
    pub(crate) fn new(version: RoomVersionId) -> Self {
        let port = &*Box::leak(Box::new(TcpListener::bind("127.0.0.1:0").unwrap()));
        let servers = (1..=12).map(|n| name(address(port, n))).collect();
        let spec = small_room(1, version, servers).graveyard();
        let calm = RoomSpec { history_messages: 150, recent_messages: 50, ..spec };
        let history = NamedTempFile::new().unwrap();
        Self {
            room: Room::generate(RoomSpec { rotated_share: 0.5, ..calm }).unwrap(),
            authority: Authority::generate().unwrap(),
            recorder: Recorder::create(history.path(), Clock::start()).unwrap(),
            history,
            port,
        }
    }

    /// An address that none of the room's servers has.
    pub(crate) fn spare_address(&self) -> SocketAddr {
        address(self.port, 200)
    }

    pub(crate) fn servers(&self, fate: Fate) -> Vec<OwnedServerName> {
        let servers = self.room.servers().iter().filter(|server| server.fate == fate);
        servers.map(|server| server.name.clone()).collect()
    }

    /// All the room's servers, dealt out to shards.
    pub(crate) fn layout(&self, shards: usize) -> Layout {
        let servers = self.room.spec().servers.iter();
        Layout::dealt(servers.map(|name| (name.clone(), name.as_str().parse().unwrap())), shards)
    }

    pub(crate) fn start(&self, layout: &Layout, shard: usize) -> StandIns {
        let (sockets, recorder) = (Arc::new(Tcp), self.recorder.clone());
        StandIns::start(&self.room, &self.authority, layout, shard, sockets, recorder).unwrap()
    }

    pub(crate) fn records(&self) -> Vec<Record> {
        self.recorder.finish().unwrap();
        let history = fs::read_to_string(self.history.path()).unwrap();
        let whole_lines = history.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        whole_lines.map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// An oracle that knows the generated room.
    pub(crate) fn oracle(&self) -> Oracle {
        let mut oracle = Oracle::new(&self.room);
        lines(&self.room, Form::Whole).iter().for_each(|line| drop(oracle.take(line)));
        oracle
    }

    /// Shows the oracle every event of the run so far, parents first.
    pub(crate) fn replay(&self, oracle: &mut Oracle) {
        let mut pdus: Vec<_> = (self.records().into_iter())
            .filter_map(|record| if let Record::Pdu(pdu) = record { Some(pdu.0) } else { None })
            .collect();
        pdus.sort_by_cached_key(|pdu| {
            serde_json::from_str::<serde_json::Value>(pdu.get()).unwrap()["depth"].as_u64()
        });
        pdus.iter().for_each(|pdu| drop(oracle.take(pdu.get())));
    }
}

/// The port also picks the block of addresses. On shared ones, another test's outgoing connection
/// could be given our port.
fn address(port: &TcpListener, host: u8) -> SocketAddr {
    let port = port.local_addr().unwrap().port();
    let [high, low] = port.to_be_bytes();
    (Ipv4Addr::new(127, high, low, host), port).into()
}

pub(crate) fn name(address: SocketAddr) -> OwnedServerName {
    address.to_string().try_into().unwrap()
}

/// Waits for something that is bound to happen.
pub(crate) async fn until(mut holds: impl FnMut() -> bool) {
    let polling = async {
        while !holds() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(120), polling).await.expect("it never happened");
}

/// Lets the shards talk until each has made `events` more, and then until all is delivered.
pub(crate) async fn chat(shards: &[&StandIns], events: u64) {
    let goals: Vec<_> = shards.iter().map(|shard| shard.tally().published + events).collect();
    shards.iter().for_each(|shard| shard.set_traffic(BUSY));
    until(|| shards.iter().zip(&goals).all(|(shard, &goal)| shard.tally().published >= goal)).await;
    shards.iter().for_each(|shard| shard.set_traffic(Traffic::SILENCE));
    let is_idle = |Tally { backlog, waiting, .. }| backlog + waiting == 0;
    until(|| shards.iter().all(|shard| is_idle(shard.tally()))).await;
}
