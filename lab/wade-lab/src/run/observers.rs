//! The clients that follow `/sync`, and so see everything that a server shows.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::watch, task::JoinSet};
use wade_lab_check::history::{Client, ClientId, Failure, Members, Recorder, Synced};
use wade_lab_faults::HostId;

use super::{ledger::Ledger, retry::Backoff};
use crate::{
    client::{StateField, User},
    node::Node,
};

const LONG_POLL: Duration = Duration::from_secs(30);
/// How often a client offers a refused token before it starts afresh: about 20 s, long enough to find
/// a server that takes the token for one of its own once its stream has caught up.
const REFUSALS: u32 = 24;

/// How a client was last shown the room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Sight {
    Nothing,
    Partial,
    Interim,
    Full,
}

pub(crate) struct Observers {
    recorder: Recorder,
    ledger: Arc<Ledger>,
    next_id: AtomicU32,
    clients: Mutex<HashMap<HostId, Clients>>,
}

/// Those of one server.
#[derive(Default)]
struct Clients {
    tasks: JoinSet<()>,
    lazy: Option<watch::Receiver<Sight>>,
}

impl Observers {
    pub(crate) fn new(recorder: Recorder, ledger: Arc<Ledger>, machine: usize) -> Self {
        let next_id = AtomicU32::new(machine as u32 * 1_000_000);
        Self { recorder, ledger, next_id, clients: Mutex::default() }
    }

    /// Starts a client of the node's first user. It keeps its token through any outage.
    pub(crate) fn follow(&self, node: &Node, members: Members) -> watch::Receiver<Sight> {
        let (user, host) = (node.first_user(), node.part.id);
        let id = ClientId(self.next_id.fetch_add(1, Ordering::Relaxed));
        self.recorder.record(Client { id, server: node.name(), user: user.id.clone(), members });
        let (sight, seen) = watch::channel(Sight::Nothing);
        let (recorder, ledger) = (self.recorder.clone(), self.ledger.clone());
        let observer = Observer { id, host, user, members, sight, recorder, ledger };
        let mut clients = self.clients.lock();
        let clients = clients.entry(host).or_default();
        clients.tasks.spawn(observer.run());
        if members == Members::Lazy {
            clients.lazy = Some(seen.clone());
        }
        seen
    }

    /// Whether a server's lazy-loading client was last shown the interim flag.
    pub(crate) fn is_interim(&self, host: HostId) -> bool {
        let clients = self.clients.lock();
        let sight = clients.get(&host).and_then(|it| it.lazy.as_ref());
        sight.is_some_and(|sight| *sight.borrow() == Sight::Interim)
    }

    /// Ends the clients of a server whose accounts are gone.
    pub(crate) fn dismiss(&self, host: HostId) {
        self.clients.lock().remove(&host);
    }

    pub(crate) fn dismiss_all(&self) {
        self.clients.lock().clear();
    }
}

struct Observer {
    id: ClientId,
    host: HostId,
    user: User,
    members: Members,
    sight: watch::Sender<Sight>,
    recorder: Recorder,
    ledger: Arc<Ledger>,
}

impl Observer {
    async fn run(self) {
        // Each kind of filter meets each field, on one server or its neighbour.
        let field = match (self.host.0 % 2, self.members) {
            (0, Members::Lazy) | (1, Members::All) => StateField::StateAfter,
            _ => StateField::State,
        };
        let mut since: Option<String> = None;
        let (mut backoff, mut refusals) = (Backoff::default(), 0);
        loop {
            let answer = self.user.sync(self.members, field, since.as_deref(), LONG_POLL).await;
            let (client, at) = (self.id, self.recorder.now());
            let synced = Synced { client, at, since: since.clone(), ..Synced::default() };
            let answer = match answer {
                Ok(answer) => answer,
                Err(failure) => {
                    refusals += u32::from(matches!(failure, Failure::Refused { status: 400, .. }));
                    // The lazy client's latencies are the run's, so it does not dawdle.
                    if refusals > if self.members == Members::Lazy { 0 } else { REFUSALS } {
                        since = None;
                    }
                    self.recorder.record(Synced { failure: Some(failure), ..synced });
                    backoff.wait().await;
                    continue;
                }
            };
            let room = answer.room.as_ref().map(|room| room.to_update(&self.recorder));
            self.recorder.record(Synced { next: answer.next_batch.clone(), room, ..synced });
            if let Some(room) = &answer.room {
                if self.members == Members::Lazy {
                    self.ledger.shown(self.host, room.timeline().iter().map(|it| &*it.event_id));
                    if room.is_limited()
                        || since.is_none()
                        || *self.sight.borrow() == Sight::Nothing
                    {
                        self.ledger.note_gap(self.host, &answer.next_batch);
                    }
                }
                self.sight.send_replace(match room.partial {
                    _ if room.left => Sight::Nothing,
                    Some(true) => Sight::Partial,
                    _ if room.interim => Sight::Interim,
                    _ => Sight::Full,
                });
            }
            (since, backoff, refusals) = (Some(answer.next_batch), Backoff::default(), 0);
        }
    }
}
