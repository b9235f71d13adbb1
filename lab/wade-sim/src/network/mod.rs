//! The links between servers, and what goes wrong on them.
//!
//! It carries the bytes of real HTTP. Discovery, TLS and bandwidth are left out.

mod wire;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    hash::{DefaultHasher, Hash, Hasher},
    io,
    sync::Arc,
    time::Duration,
};

use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use percent_encoding::percent_decode;
use rand::RngExt;
use ruma::ServerName;
use tokio::{sync::mpsc, time::sleep};
use wade_lab_check::history::Id;
use wade_net::Stream;

pub(crate) use self::wire::Socket;
use crate::kernel::{Dice, Process, hash_of, now};

const LONGEST_STALL: Duration = Duration::from_secs(20);

/// A server's number.
pub(crate) type Host = usize;

pub(crate) type Listener = mpsc::UnboundedReceiver<(Api, Socket)>;
type Doorbell = mpsc::UnboundedSender<(Api, Socket)>;

pub(crate) fn name_of(host: Host) -> String {
    format!("s{host}")
}

pub(crate) fn host_of(name: &str) -> Option<Host> {
    name.strip_prefix('s')?.parse().ok()
}

#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Route {
    Link {
        from: Host,
        to: Host,
    },
    /// Between a server and its client, or an auditor. Nothing goes wrong here.
    Local,
}

impl Route {
    fn reversed(self) -> Self {
        match self {
            Self::Link { from, to } => Self::Link { from: to, to: from },
            Self::Local => self,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Api {
    Client,
    Federation,
}

/// What can be wrong with a link in one direction.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Trouble {
    /// Nothing gets through, and what was sent arrives afterwards, as with TCP.
    Blocked,
    /// Every write vanishes.
    Severed,
    /// Each write has this chance of a mishap.
    Flaky(f64),
    /// Every request to a third of the endpoints has a mishap. The number picks which.
    Picky(u64),
    /// Requests arrive only afterwards, if a word of their path begins with one of these.
    Slow(&'static [&'static str]),
}

/// Each route has a generator for each of these.
#[derive(Clone, Copy, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    Delays,
    Mishaps,
}

enum Fate {
    Arrives(Duration),
    /// The connection is reset after some of the bytes.
    Cut {
        at: Duration,
        after: usize,
    },
    /// So does all that follows on the connection, and nobody is told.
    Vanishes,
}

#[derive(Clone)]
pub(crate) struct Network(Arc<Mutex<Links>>);

struct Links {
    dice: Dice<(Route, Purpose)>,
    delays: BTreeMap<Route, Duration>,
    /// Each with its end.
    troubles: Vec<(Route, Trouble, Duration)>,
    listeners: BTreeMap<Host, (&'static Process, Doorbell)>,
    trace: DefaultHasher,
    extensions_used: BTreeSet<String>,
    /// The event of each `send_join`, with the server that sent it, and when it first did.
    joins_sent: BTreeMap<(Host, Id), Duration>,
    /// The resident to which each server last sent one.
    residents: BTreeMap<Host, Host>,
}

impl Network {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Links {
            dice: Dice::new(seed),
            delays: [(Route::Local, Duration::ZERO)].into(),
            troubles: Vec::new(),
            listeners: BTreeMap::new(),
            trace: DefaultHasher::new(),
            extensions_used: BTreeSet::new(),
            joins_sent: BTreeMap::new(),
            residents: BTreeMap::new(),
        })))
    }

    /// A digest of every byte that anyone has sent, and when.
    pub(crate) fn trace(&self) -> u64 {
        self.0.lock().trace.finish()
    }

    /// The endpoints beyond the specification that have been asked.
    pub(crate) fn extensions_used(&self) -> BTreeSet<String> {
        self.0.lock().extensions_used.clone()
    }

    /// The joins that `host` has tried to make through a resident, each with its time.
    pub(crate) fn joins_sent_by(&self, host: Host) -> Vec<(Id, Duration)> {
        let joins = &self.0.lock().joins_sent;
        joins.iter().filter(|(join, _)| join.0 == host).map(|(join, &at)| (join.1, at)).collect()
    }

    pub(crate) fn last_resident_of(&self, host: Host) -> Option<Host> {
        self.0.lock().residents.get(&host).copied()
    }

    pub(crate) fn afflict(&self, from: Host, to: Host, trouble: Trouble, length: Duration) {
        self.0.lock().troubles.push((Route::Link { from, to }, trouble, now() + length));
    }

    pub(crate) fn listen(&self, host: Host, process: &'static Process) -> Listener {
        let (sender, connections) = mpsc::unbounded_channel();
        self.0.lock().listeners.insert(host, (process, sender));
        connections
    }

    /// How `process` reaches servers' federation APIs: from a host, or from nowhere as an auditor.
    pub(crate) fn access(
        &self,
        from: Option<Host>,
        process: &'static Process,
    ) -> Arc<dyn wade_net::Network> {
        Arc::new(Access { network: self.clone(), from, process })
    }

    pub(crate) fn open(
        &self,
        caller: &'static Process,
        route: Route,
        (to, api): (Host, Api),
    ) -> io::Result<Socket> {
        let listener = self.0.lock().listeners.get(&to).cloned();
        let (callee, accept) = listener.ok_or(io::ErrorKind::ConnectionRefused)?;
        let [ours, theirs] = Socket::pair(self, route, [caller, callee]);
        accept.send((api, theirs)).or(Err(io::ErrorKind::ConnectionRefused))?;
        Ok(ours)
    }

    fn arrival(&self, route: Route) -> Duration {
        self.0.lock().arrival(route)
    }

    fn carry(&self, route: Route, bytes: &[u8]) -> Fate {
        let mut links = self.0.lock();
        (now(), route, bytes).hash(&mut links.trace);
        links.extensions_used.extend(extension(bytes));
        if let (Route::Link { from, to }, Some(join)) = (route, join_sent(bytes)) {
            links.joins_sent.entry((from, join)).or_insert_with(now);
            links.residents.insert(from, to);
        }
        let at = links.arrival(route).max(links.withheld_until(route, bytes));
        if links.troubles.iter().any(|it| it.0 == route && matches!(it.1, Trouble::Severed)) {
            return Fate::Vanishes;
        } else if !links.has_mishap(route, bytes) {
            return Fate::Arrives(at);
        }
        let rng = links.dice.of((route, Purpose::Mishaps));
        match rng.random_range(0..8) {
            0 => Fate::Vanishes,
            1..=3 => Fate::Cut { at, after: rng.random_range(0..=bytes.len()) },
            _ => Fate::Arrives(at + LONGEST_STALL.mul_f64(rng.random::<f64>().powi(2))),
        }
    }
}

impl Links {
    fn arrival(&mut self, route: Route) -> Duration {
        let (now, rng) = (now(), self.dice.of((route, Purpose::Delays)));
        self.troubles.retain(|&(.., end)| now < end);
        let blocks = self.troubles.iter().filter_map(|&(on, trouble, end)| {
            (on == route && matches!(trouble, Trouble::Blocked)).then_some(end)
        });
        let usual = || Duration::from_millis(rng.random_range(1..=80));
        let delay = *self.delays.entry(route).or_insert_with(usual);
        blocks.max().unwrap_or(now) + delay.mul_f64(rng.random_range(1.0..1.5))
    }

    fn withheld_until(&self, route: Route, bytes: &[u8]) -> Duration {
        let asks_for = |start: &&str| {
            endpoint(bytes).into_iter().flatten().any(|word| word.starts_with(start.as_bytes()))
        };
        let ends = self.troubles.iter().filter_map(|&(on, trouble, end)| match trouble {
            Trouble::Slow(endpoints) if on == route && endpoints.iter().any(asks_for) => Some(end),
            _ => None,
        });
        ends.max().unwrap_or_default()
    }

    fn has_mishap(&mut self, route: Route, bytes: &[u8]) -> bool {
        self.troubles.iter().filter(|(on, ..)| *on == route).any(|(_, trouble, _)| match *trouble {
            Trouble::Blocked | Trouble::Severed | Trouble::Slow(_) => false,
            Trouble::Flaky(chance) => self.dice.of((route, Purpose::Mishaps)).random_bool(chance),
            Trouble::Picky(taste) => {
                endpoint(bytes).is_some_and(|it| hash_of((taste, it)).is_multiple_of(3))
            }
        })
    }
}

/// The plain words in the path, if `bytes` begin a request.
fn endpoint(bytes: &[u8]) -> Option<Vec<&[u8]>> {
    let path = bytes.split(|byte| b" ?".contains(byte)).nth(1)?.strip_prefix(b"/_matrix/")?;
    let is_word = |part: &&[u8]| part.iter().all(|byte| byte.is_ascii_lowercase() || *byte == b'_');
    Some(path.split(|byte| b"/.".contains(byte)).filter(is_word).collect())
}

/// The event's ID, if `bytes` begin a `send_join`.
fn join_sent(bytes: &[u8]) -> Option<Id> {
    let path = bytes.strip_prefix(b"PUT /_matrix/federation/v2/send_join/")?;
    let event = path.split(|byte| b" ?/".contains(byte)).nth(1)?;
    Some(Id::of(&percent_decode(event).decode_utf8().ok()?))
}

fn extension(bytes: &[u8]) -> Option<String> {
    match endpoint(bytes)?[..] {
        [b"federation", b"unstable", _, _, name, ..] => String::from_utf8(name.to_vec()).ok(),
        _ => None,
    }
}

#[derive(Clone)]
struct Access {
    network: Network,
    from: Option<Host>,
    process: &'static Process,
}

impl fmt::Debug for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the simulated network, from {}", self.process.name)
    }
}

impl wade_net::Network for Access {
    fn connect(&self, server: &ServerName) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let (Self { network, from, process }, to) = (self.clone(), host_of(server.as_str()));
        Box::pin(async move {
            let to = to.ok_or(io::ErrorKind::HostUnreachable)?;
            let route = from.map_or(Route::Local, |from| Route::Link { from, to });
            for leg in [route, route.reversed()] {
                sleep(network.arrival(leg).saturating_sub(now())).await;
            }
            Ok(Box::new(network.open(process, route, (to, Api::Federation))?) as Box<dyn Stream>)
        })
    }
}
