//! Times are checked only from below, where a busy machine cannot fail them.

use std::{
    sync::mpsc,
    time::{Duration, Instant},
};

use futures_util::future::join_all;
use tempfile::TempDir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::oneshot,
    time::sleep,
};
use wade_lab_faults::{
    Cut, Host, HostId, HostKind, Link, Machine, Network, Partition, Plan, run_relay,
};

use crate::{eventually, own_address, role, subject::Subject};

const A: HostId = HostId(0);
const B: HostId = HostId(1);
const C: HostId = HostId(2);

#[test]
#[ignore = "the body of a process that other tests start"]
fn role_relay() {
    if std::env::var_os("RELAY").is_some() {
        run_relay().unwrap();
    }
}

struct World {
    hosts: Vec<Host>,
    listeners: Vec<TcpListener>,
    networks: Vec<Network>,
    _dir: TempDir,
}

fn host(link: Link) -> Host {
    Host { dial: own_address(), listen: own_address(), kind: HostKind::Real, link, machine: 0 }
}

impl World {
    async fn new(hosts: &[Host]) -> Self {
        let dir = TempDir::new().unwrap();
        let machines = hosts.iter().map(|host| host.machine + 1).max().unwrap();
        let trunks = (0..machines).filter(|_| machines > 1).map(|_| own_address().into());
        let plan = Plan { hosts: hosts.into(), machines: trunks.collect() };
        let relay = || {
            let mut relay = role("links::role_relay");
            relay.env("RELAY", "1");
            relay
        };
        let mut networks = Vec::new();
        for here in 0..machines {
            // On one real machine, each pretended one needs doors of its own.
            let mut plan = plan.clone();
            for host in plan.hosts.iter_mut() {
                host.dial.set_port(host.dial.port() + here as u16);
            }
            networks.push(
                Network::start(&Machine::new(dir.path()).unwrap(), plan, here, relay)
                    .await
                    .unwrap(),
            );
        }
        let listeners = join_all(
            hosts.iter().map(|host| async { TcpListener::bind(host.listen).await.unwrap() }),
        );
        Self { hosts: hosts.into(), listeners: listeners.await, networks, _dir: dir }
    }

    async fn perfect() -> Self {
        Self::new(&[Link::PERFECT; 3].map(host)).await
    }

    async fn dial(&self, from: HostId, to: HostId) -> TcpStream {
        self.try_to_dial(from, to).await.unwrap()
    }

    /// How a call fails. The relay may reset it even before the caller has learned that it is connected.
    async fn failure_of_call(&self, from: HostId, to: HostId) -> std::io::Error {
        match self.try_to_dial(from, to).await {
            Err(reset) if reset.kind() == std::io::ErrorKind::ConnectionReset => reset,
            call => call.unwrap().read_u8().await.unwrap_err(),
        }
    }

    async fn try_to_dial(&self, from: HostId, to: HostId) -> std::io::Result<TcpStream> {
        let (from, mut to) = (self.hosts[from.0], self.hosts[to.0].dial);
        to.set_port(to.port() + from.machine as u16);
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((*from.dial.ip(), 0).into()).unwrap();
        socket.connect(to.into()).await
    }

    async fn accept(&self, host: HostId) -> TcpStream {
        self.listeners[host.0].accept().await.unwrap().0
    }

    /// The caller's end and the callee's.
    async fn connect(&self, from: HostId, to: HostId) -> (TcpStream, TcpStream) {
        (self.dial(from, to).await, self.accept(to).await)
    }

    fn cut(&self, cut: Cut, from: HostId, to: HostId) -> Partition {
        self.networks[0].partition(cut, &[from], &[to]).unwrap()
    }

    /// Sends a byte and sees that the partition takes it, and not the receiver.
    async fn assert_held(&self, partition: &Partition, from: &mut TcpStream, to: &TcpStream) {
        let before = self.networks[0].affected(partition);
        from.write_u8(7).await.unwrap();
        eventually(|| self.networks[0].affected(partition) > before).await;
        to.try_read(&mut [0]).expect_err("the byte came through");
    }
}

async fn transfer(from: &mut TcpStream, to: &mut TcpStream, length: usize) {
    let sent: Vec<u8> = (0..length).map(|at| (at % 251) as u8).collect();
    let mut received = vec![0; length];
    tokio::try_join!(from.write_all(&sent), to.read_exact(&mut received)).unwrap();
    assert!(sent == received);
}

#[tokio::test]
async fn a_first_request_costs_two_round_trips_and_the_next_one() {
    let world = World::new(&[Link::SMALL, Link::PERFECT].map(host)).await;
    for (from, to) in [(A, B), (B, A)] {
        let mut start = Instant::now();
        let (mut caller, mut callee) = world.connect(from, to).await;
        for round_trips in [2, 1] {
            transfer(&mut caller, &mut callee, 100).await;
            transfer(&mut callee, &mut caller, 100).await;
            assert!(start.elapsed() >= round_trips * Link::SMALL.round_trip);
            start = Instant::now();
        }
    }
}

#[tokio::test]
async fn connections_share_their_hosts_link_in_each_direction() {
    let world = World::perfect().await;
    let ((mut a_to_b, mut b), (mut a_to_c, mut c)) =
        (world.connect(A, B).await, world.connect(C, A).await);
    let megabyte_a_second = Some(8_000_000);

    world.networks[0].set_link(A, Link { up_bit_s: megabyte_a_second, ..Link::PERFECT });
    let start = Instant::now();
    tokio::join!(transfer(&mut a_to_b, &mut b, 250_000), transfer(&mut c, &mut a_to_c, 250_000));
    assert!(start.elapsed() >= Duration::from_millis(500));

    world.networks[0].set_link(A, Link { down_bit_s: megabyte_a_second, ..Link::PERFECT });
    let start = Instant::now();
    tokio::join!(transfer(&mut b, &mut a_to_b, 250_000), transfer(&mut a_to_c, &mut c, 250_000));
    assert!(start.elapsed() >= Duration::from_millis(500));
}

#[tokio::test]
async fn a_large_answer_arrives_whole_before_its_close() {
    let near = Link { round_trip: Duration::from_millis(4), ..Link::PERFECT };
    let world = World::new(&[near; 2].map(host)).await;
    let (mut caller, mut callee) = world.connect(A, B).await;
    caller.shutdown().await.unwrap();
    tokio::spawn(async move { callee.write_all(&vec![1; 30_000_000]).await });
    assert_eq!(tokio::io::copy(&mut caller, &mut tokio::io::sink()).await.unwrap(), 30_000_000);
}

#[tokio::test]
async fn a_real_process_is_known_by_its_address_and_its_bytes_are_counted() {
    let subject = Subject::start().await;
    let mut caller = host(Link::PERFECT);
    caller.dial.set_ip(*subject.address.ip());
    let world = World::new(&[caller, host(Link::PERFECT)]).await;

    let _done = subject.send(&format!("call {}", world.hosts[B.0].dial));
    let mut callee = world.accept(B).await;
    callee.read_exact(&mut [0; 5]).await.unwrap();
    let network = &world.networks[0];
    assert_eq!(callee.peer_addr().unwrap().ip(), *subject.address.ip());
    assert_eq!(
        (network.traffic(A).sent_bytes, network.traffic(B).received_bytes),
        (5 + 52, 5 + 52)
    );
    assert_eq!((network.traffic(B).sent_bytes, network.unknown_callers()), (0, 0));

    let mut stranger = TcpStream::connect(world.hosts[B.0].dial).await.unwrap();
    transfer(&mut stranger, &mut world.accept(B).await, 100).await;
    assert_eq!(network.unknown_callers(), 1);
}

#[tokio::test]
async fn a_partition_holds_traffic_until_it_heals_and_spares_third_parties() {
    let world = World::perfect().await;
    let (mut a, mut b) = world.connect(A, B).await;
    let partition = world.cut(Cut::BothWays, A, B);
    world.assert_held(&partition, &mut a, &b).await;
    world.assert_held(&partition, &mut b, &a).await;
    for (from, to) in [(A, C), (C, B)] {
        let (mut caller, mut callee) = world.connect(from, to).await;
        transfer(&mut caller, &mut callee, 100).await;
    }

    assert_eq!(world.networks[0].heal(partition), 2);
    assert_eq!((a.read_u8().await.unwrap(), b.read_u8().await.unwrap()), (7, 7));
}

#[tokio::test]
async fn a_partition_that_met_no_traffic_says_so() {
    let world = World::perfect().await;
    let partition = world.cut(Cut::BothWays, A, B);
    let (mut caller, mut callee) = world.connect(A, C).await;
    transfer(&mut caller, &mut callee, 100).await;
    assert_eq!(world.networks[0].heal(partition), 0);
}

#[tokio::test]
async fn one_way_a_request_arrives_and_its_answer_does_not() {
    let world = World::perfect().await;
    let (mut b, mut a) = world.connect(B, A).await;
    let partition = world.cut(Cut::OneWay, A, B);
    transfer(&mut b, &mut a, 100).await;
    world.assert_held(&partition, &mut a, &b).await;

    let _new = world.dial(B, A).await;
    eventually(|| world.networks[0].affected(&partition) == 2).await;
    world.networks[0].heal(partition);
    world.accept(A).await;
}

#[tokio::test]
async fn a_host_that_cannot_call_can_still_be_called() {
    let world = World::perfect().await;
    let (mut a, b) = world.connect(A, B).await;
    let partition = world.cut(Cut::Calls, A, B);
    world.assert_held(&partition, &mut a, &b).await;

    let (mut b, mut a) = world.connect(B, A).await;
    transfer(&mut b, &mut a, 100).await;
    transfer(&mut a, &mut b, 100).await;
}

#[tokio::test]
async fn traffic_flows_only_when_the_last_of_two_partitions_heals() {
    let world = World::perfect().await;
    let (mut a, mut b) = world.connect(A, B).await;
    let (first, second) = (world.cut(Cut::BothWays, A, B), world.cut(Cut::BothWays, B, A));
    world.networks[0].heal(first);
    world.assert_held(&second, &mut a, &b).await;
    world.networks[0].heal(second);
    assert_eq!(b.read_u8().await.unwrap(), 7);
}

#[tokio::test]
async fn calling_a_dead_server_fails() {
    let mut world = World::perfect().await;
    world.listeners.clear();
    let error = world.failure_of_call(A, B).await;
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    world.networks[0].check().unwrap();
}

#[tokio::test]
async fn a_sender_learns_that_its_receiver_has_gone() {
    let world = World::perfect().await;
    let (caller, mut callee) = world.connect(A, B).await;
    drop(caller);
    let mut long_answer = tokio::io::repeat(1).take(1 << 30);
    tokio::io::copy(&mut long_answer, &mut callee).await.expect_err("nobody is reading");
}

#[tokio::test]
async fn links_hold_between_machines() {
    let world = World::new(&[host(Link::PERFECT), Host { machine: 1, ..host(Link::SMALL) }]).await;
    let start = Instant::now();
    let (mut a, mut b) = world.connect(A, B).await;
    transfer(&mut a, &mut b, 100).await;
    transfer(&mut b, &mut a, 10).await;
    assert!(start.elapsed() >= 2 * Link::SMALL.round_trip);
    let [here, there] = [world.networks[0].traffic(A), world.networks[1].traffic(B)];
    assert_eq!(
        [here.sent_bytes, there.received_bytes, there.sent_bytes, here.received_bytes],
        [152, 152, 62, 62]
    );

    let partition = world.cut(Cut::BothWays, A, B);
    world.assert_held(&partition, &mut b, &a).await;
    world.networks[0].heal(partition);
    assert_eq!(a.read_u8().await.unwrap(), 7);
}

fn stand_in(link: Link) -> Host {
    Host { kind: HostKind::StandIn, ..host(link) }
}

#[tokio::test]
async fn a_stand_in_calls_and_is_called_over_its_link_and_one_stalled_call_holds_up_no_other() {
    let link = Link { round_trip: Duration::from_millis(40), ..Link::PERFECT };
    let mut world = World::new(&[host(link), stand_in(link)]).await;
    let (switchboard, own) = (world.networks[0].switchboard().unwrap(), world.hosts[B.0].dial);
    let mut calls = switchboard.listen((*own.ip()).into()).unwrap();
    let long = Vec::from_iter((0..8u32 << 20).map(|n| (n % 251) as u8));

    let (mut stalled, mut unread) = (world.dial(A, B).await, calls.recv().await.unwrap());
    let sending = async {
        stalled.write_all(&long).await.unwrap();
        stalled.shutdown().await.unwrap();
    };
    let meanwhile = async {
        let began = Instant::now();
        let to = world.hosts[A.0].dial.into();
        let mut call = switchboard.connect((*own.ip()).into(), to).unwrap();
        call.write_all(&long).await.unwrap();
        (call, began)
    };
    let receiving = async {
        let (mut callee, from) = world.listeners[A.0].accept().await.unwrap();
        let mut bytes = vec![0; long.len()];
        callee.read_exact(&mut bytes).await.unwrap();
        assert!(bytes == long && from.ip() == *own.ip());
        bytes.clear();
        unread.read_to_end(&mut bytes).await.unwrap();
        assert!(bytes == long);
    };
    let ((), (_call, began), ()) = tokio::join!(sending, meanwhile, receiving);

    assert!(began.elapsed() > 2 * link.round_trip);
    assert!(world.networks[0].traffic(B).sent_bytes > long.len() as u64);
}

#[tokio::test]
async fn a_stand_in_that_does_not_listen_refuses() {
    let world = World::new(&[host(Link::PERFECT), stand_in(Link::SMALL)]).await;
    world.failure_of_call(A, B).await;
}

#[tokio::test]
async fn a_notary_is_called_while_the_other_stand_ins_thread_is_stuck_and_that_lag_is_reported() {
    const STUCK: Duration = Duration::from_millis(300);

    let notary = Host { kind: HostKind::Notary, ..host(Link::PERFECT) };
    let mut world = World::new(&[host(Link::PERFECT), notary, stand_in(Link::PERFECT)]).await;
    let switchboard = world.networks[0].switchboard().unwrap();
    let address = |host: HostId| (*world.hosts[host.0].dial.ip()).into();
    let mut calls = switchboard.listen(address(B)).unwrap();
    let others = switchboard.runtime(address(C)).unwrap();
    let ((stuck, is_stuck), (free, is_freed)) = (oneshot::channel(), mpsc::channel());
    others.spawn(async move { (stuck.send(()), is_freed.recv()) });
    is_stuck.await.unwrap();

    let mut call = world.dial(A, B).await;
    call.write_u8(7).await.unwrap();
    assert_eq!(calls.recv().await.unwrap().read_u8().await.unwrap(), 7);

    sleep(2 * STUCK).await;
    free.send(()).unwrap();
    others.spawn(async { sleep(STUCK).await }).await.unwrap();
    let lags = switchboard.take_lags();
    assert!(lags.len() == 2 && lags[0].longest > STUCK && lags[0].total > STUCK, "{lags:?}");
}
