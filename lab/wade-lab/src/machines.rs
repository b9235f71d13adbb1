//! The machines of one run.
//!
//! Each is started from its own command line and derives the whole plan from the seed. What passes
//! between them is data alone: the time, what each has seen so far, and at the end the histories.

use std::{
    fs::{File, OpenOptions},
    io,
    net::{IpAddr, SocketAddr},
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::{sleep, timeout},
};
use wade_lab_check::history::{Clock, Time, condense};

use crate::aside;

/// How long the machines wait for the last of them to be started.
const GATHERING: Duration = Duration::from_secs(300);
const CLOCK_READINGS: usize = 16;
const LONGEST_MESSAGE: u32 = 1 << 30;

/// Where the machines are, and which of them this is. The first one leads.
#[derive(Clone)]
pub(crate) struct Roster {
    pub(crate) addresses: Vec<IpAddr>,
    pub(crate) this: usize,
    /// Where the leader listens for the others.
    pub(crate) port: u16,
}

/// This machine's connections: the leader's to all the others, another's to the leader.
pub(crate) struct Machines {
    role: Role,
    pub(crate) clock: Clock,
    pub(crate) clock_error: Duration,
}

enum Role {
    Leader { followers: Vec<Peer> },
    Follower { leader: Peer },
}

impl Machines {
    pub(crate) async fn gather(roster: &Roster) -> Result<Self> {
        let leader = SocketAddr::new(roster.addresses[0], roster.port);
        let gathered = async {
            match roster.this {
                0 => Self::lead(leader, roster.addresses.len() - 1).await,
                this => Self::follow(leader, this).await,
            }
        };
        timeout(GATHERING, gathered).await.context("not all of the machines were started")?
    }

    async fn lead(address: SocketAddr, others: usize) -> Result<Self> {
        let clock = Clock::start();
        let mut followers = Vec::new();
        if others > 0 {
            let listener = TcpListener::bind(address)
                .await
                .with_context(|| format!("cannot listen for the other machines on {address}"))?;
            while followers.len() < others {
                let mut peer = Peer::new(listener.accept().await?.0)?;
                let number: usize = peer.read().await?;
                for _ in 0..CLOCK_READINGS {
                    peer.read::<()>().await?;
                    peer.write(&clock.now()).await?;
                }
                followers.push((number, peer));
            }
        }
        followers.sort_by_key(|&(number, _)| number);
        let numbers = followers.iter().map(|&(number, _)| number);
        ensure!(numbers.eq(1..=others), "two machines were given the same --this");
        let followers = followers.into_iter().map(|(_, peer)| peer).collect();
        Ok(Self { role: Role::Leader { followers }, clock, clock_error: Duration::ZERO })
    }

    async fn follow(address: SocketAddr, this: usize) -> Result<Self> {
        let mut leader = loop {
            match TcpStream::connect(address).await {
                Ok(stream) => break Peer::new(stream)?,
                Err(_) => sleep(Duration::from_millis(200)).await,
            }
        };
        leader.write(&this).await?;
        let (mut clock, mut clock_error) = (Clock::start(), Duration::MAX);
        for _ in 0..CLOCK_READINGS {
            let asked = Instant::now();
            leader.write(&()).await?;
            let time: Time = leader.read().await?;
            let error = asked.elapsed() / 2;
            if error < clock_error {
                (clock, clock_error) = (Clock::aligned(asked + error, time), error);
            }
        }
        Ok(Self { role: Role::Follower { leader }, clock, clock_error })
    }

    /// Waits until every machine has offered a value, and returns them all in the roster's order.
    pub(crate) async fn exchange<T: Serialize + DeserializeOwned>(
        &mut self,
        ours: T,
    ) -> Result<Vec<T>> {
        match &mut self.role {
            Role::Leader { followers } => {
                let mut all = vec![ours];
                for follower in followers.iter_mut() {
                    all.push(follower.read().await?);
                }
                for follower in followers {
                    follower.write(&all).await?;
                }
                Ok(all)
            }
            Role::Follower { leader } => {
                leader.write(&ours).await?;
                leader.read().await
            }
        }
    }

    /// Appends every other machine's history to the leader's. Each first compresses its own, and
    /// [condenses](condense) it if `disks` allows.
    pub(crate) async fn merge_histories(&mut self, history: &Path, disks: Disks) -> Result<()> {
        let history = history.to_owned();
        match &mut self.role {
            Role::Leader { followers } => {
                let packed = try_join_all(followers.iter_mut().map(Peer::read_bytes)).await?;
                aside(move || {
                    let merged = OpenOptions::new().append(true).open(history)?;
                    Ok(packed
                        .iter()
                        .try_for_each(|it| zstd::stream::copy_decode(&it[..], &merged))?)
                })
                .await?
            }
            Role::Follower { leader } => {
                leader.write_bytes(&aside(move || pack(&history, disks)).await??).await
            }
        }
    }
}

/// What a run does to its servers' disks.
#[derive(Clone, Copy)]
pub(crate) enum Disks {
    AllLast,
    MayBeLost,
}

fn pack(history: &Path, disks: Disks) -> Result<Vec<u8>> {
    let mut packer = zstd::Encoder::new(Vec::new(), zstd::DEFAULT_COMPRESSION_LEVEL)?;
    match disks {
        Disks::AllLast => condense(history, &mut packer)?,
        Disks::MayBeLost => _ = io::copy(&mut File::open(history)?, &mut packer)?,
    }
    Ok(packer.finish()?)
}

/// Another machine. A message is JSON after its length.
struct Peer(TcpStream);

impl Peer {
    fn new(stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self(stream))
    }

    async fn write(&mut self, message: &impl Serialize) -> Result<()> {
        self.write_bytes(&serde_json::to_vec(message)?).await
    }

    async fn read<T: DeserializeOwned>(&mut self) -> Result<T> {
        Ok(serde_json::from_slice(&self.read_bytes().await?)?)
    }

    async fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        let frame = [&u32::try_from(bytes.len())?.to_be_bytes()[..], bytes].concat();
        self.0.write_all(&frame).await.context("another machine left the run")
    }

    async fn read_bytes(&mut self) -> Result<Vec<u8>> {
        let length = self.0.read_u32().await.context("another machine left the run")?;
        ensure!(length <= LONGEST_MESSAGE, "something that is not a lab has connected");
        let mut bytes = vec![0; length as usize];
        self.0.read_exact(&mut bytes).await.context("another machine left the run")?;
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, net::Ipv4Addr};

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test]
    async fn machines_hear_each_other_in_order_and_the_leader_gets_every_history() {
        let folder = tempfile::tempdir().unwrap();
        // A port that is taken on one loopback address is not given to anybody on all of them.
        let taken = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let port = taken.local_addr().unwrap().port();
        let machine = async |this: usize| {
            let addresses = vec![Ipv4Addr::new(127, 99, 0, 1).into(); 3];
            let mut machines = Machines::gather(&Roster { addresses, this, port }).await.unwrap();
            assert_eq!(machines.exchange(this * 10).await.unwrap(), [0, 10, 20]);

            let history = folder.path().join(this.to_string());
            fs::write(&history, format!("{this}\n")).unwrap();
            machines
                .merge_histories(&history, [Disks::AllLast, Disks::MayBeLost][this % 2])
                .await
                .unwrap();
            machines.exchange(()).await.unwrap();
        };
        join_all([2, 0, 1].map(machine)).await;

        assert_eq!(fs::read_to_string(folder.path().join("0")).unwrap(), "0\n1\n2\n");
    }
}
