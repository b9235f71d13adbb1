//! What the link model costs, and how true it is, under a full mesh of requests.
//!
//!     cargo run --release -p wade-lab-faults --example mesh -- HOSTS BROADCASTS_PER_S SECONDS [direct]
//!
//! Each broadcast is one host sending a request of 1,500 bytes to every other, over small servers'
//! links. With `direct` there is no model, for comparison.

use std::{
    env, io,
    net::{Ipv4Addr, SocketAddrV4},
    process::Command,
    time::Duration,
};

use futures_util::future::try_join_all;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{Instant, sleep, sleep_until},
};
use wade_lab_faults::{Host, HostKind, Link, Machine, Network, Plan, run_relay};

const REQUEST: usize = 1500;
const ANSWER: usize = 200;
/// Time for every host to listen, and then to connect.
const SETTLE: Duration = Duration::from_secs(10);

struct Load {
    hosts: u32,
    broadcasts_per_s: u32,
    seconds: u32,
    direct: bool,
    /// The first process's number, from which the run takes addresses that no other has.
    run: u32,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> io::Result<()> {
    let args: Vec<String> = env::args().skip(1).collect();
    if args == ["relay"] {
        return run_relay();
    }
    let number = |at: usize| {
        args.get(at).and_then(|arg| arg.parse().ok()).ok_or(io::ErrorKind::InvalidInput)
    };
    let variable = |name| env::var(name).ok().and_then(|value| value.parse().ok());
    let load = Load {
        hosts: number(0)?,
        broadcasts_per_s: number(1)?,
        seconds: number(2)?,
        direct: args.get(3).is_some(),
        run: variable("MESH_RUN").unwrap_or(std::process::id()),
    };
    match variable("MESH_HOST") {
        Some(host) => load.be_host(host).await,
        None => load.measure(&args).await,
    }
}

impl Load {
    fn host(&self, number: u32) -> Host {
        let ip = Ipv4Addr::from_bits(127 << 24 | (self.run % 4000 + 16) << 12 | (number + 1));
        let (dial, listen) = (SocketAddrV4::new(ip, 7448), SocketAddrV4::new(ip, 7449));
        Host { dial, listen, kind: HostKind::Real, link: Link::SMALL, machine: 0 }
    }

    async fn measure(&self, args: &[String]) -> io::Result<()> {
        let (machine, program) = (Machine::new(&env::temp_dir())?, env::current_exe()?);
        let plan = Plan {
            hosts: (0..self.hosts).map(|number| self.host(number)).collect(),
            machines: vec![],
        };
        let relays = plan.relays();
        let relay = || {
            let mut command = Command::new(&program);
            command.arg("relay");
            command
        };
        let network = Network::start(&machine, plan, 0, relay).await?;
        let start = |host: u32| {
            let mut command = Command::new(&program);
            machine.spawn(
                command
                    .args(args)
                    .env("MESH_RUN", self.run.to_string())
                    .env("MESH_HOST", host.to_string()),
            )
        };
        let mut hosts = (0..self.hosts).map(start).collect::<io::Result<Vec<_>>>()?;

        let mut cpu = || [network.usage().cpu, hosts.iter_mut().map(|host| host.usage().cpu).sum()];
        sleep(2 * SETTLE).await;
        let before = cpu();
        sleep(Duration::from_secs(self.seconds.into())).await;
        let after = cpu();
        let requests = self.broadcasts_per_s * self.seconds * (self.hosts - 1);
        let [relays_cpu, hosts_cpu] = [0, 1].map(|who| (after[who] - before[who]) / requests);
        let mib = network.usage().peak_rss_bytes >> 20;
        println!(
            "CPU per request: {hosts_cpu:?} in the hosts, {relays_cpu:?} in {relays} relays of {mib} MiB in all"
        );
        sleep(SETTLE / 2).await;
        network.check()
    }

    async fn be_host(&self, me: u32) -> io::Result<()> {
        let start = Instant::now() + 2 * SETTLE;
        let listener = TcpListener::bind(self.host(me).listen).await?;
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(answer(stream));
            }
        });
        sleep(SETTLE / 2 + SETTLE * me / self.hosts).await;
        let mut peers = Vec::new();
        for peer in (0..self.hosts).filter(|&peer| peer != me).map(|peer| self.host(peer)) {
            let socket = TcpSocket::new_v4()?;
            socket.bind((*self.host(me).dial.ip(), 0).into())?;
            peers.push(
                socket.connect(if self.direct { peer.listen } else { peer.dial }.into()).await?,
            );
        }

        let mut times = Vec::new();
        for broadcast in (me..self.broadcasts_per_s * self.seconds).step_by(self.hosts as usize) {
            sleep_until(start + Duration::from_secs(broadcast.into()) / self.broadcasts_per_s)
                .await;
            times.extend(try_join_all(peers.iter_mut().map(ask)).await?);
        }
        if me == 0 {
            times.sort();
            let [least, median, most] = [0, times.len() / 2, times.len() - 1].map(|at| times[at]);
            println!(
                "the first host's round trips: least {least:?}, median {median:?}, most {most:?}"
            );
        }
        std::future::pending().await
    }
}

async fn ask(peer: &mut TcpStream) -> io::Result<Duration> {
    let start = Instant::now();
    peer.write_all(&[0; REQUEST]).await?;
    peer.read_exact(&mut [0; ANSWER]).await?;
    Ok(start.elapsed())
}

async fn answer(mut peer: TcpStream) -> io::Result<()> {
    // Room to spare, since only a short read tells the runtime that there is no more.
    let mut request = [0; 2 * REQUEST];
    while peer.read(&mut request).await? > 0 {
        peer.write_all(&[0; ANSWER]).await?;
    }
    Ok(())
}
