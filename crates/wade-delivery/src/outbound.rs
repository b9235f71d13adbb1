//! Getting each room's outbox to every server that is entitled to it.
//!
//! All that is kept is a cursor for each peer in each room. The [`Machine`] decides; this driver
//! gives it the time and the news, and carries out its effects. In a large room we send little
//! ourselves: the [relay](crate::gossip) reaches the Wade servers, and others [`carry`] to the rest.
//! EDUs share each peer's turns and back-off with events, and wait in their own [`EduQueue`].

mod backlogs;
mod delegates;
mod doubts;
mod fallback;
mod link;
mod links;
mod load;
mod machine;
mod missed;
mod order;
mod outbox;
mod pace;
mod refused;
mod report;
mod sender;
mod slow_peers;
mod stretches;
mod suspects;
#[cfg(test)]
mod tests;
mod withheld;

use std::{
    collections::HashMap,
    num::NonZero,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use futures_util::future::OptionFuture;
use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use tokio::{
    sync::{mpsc, oneshot},
    time,
};
use wade_edus::EduQueue;
use wade_net::Transport;
use wade_resync::cross_check::digests::Digests;
use wade_rooms::{OutboxIndex, Rooms, Status};
use wade_store::{Batch, Store};
use wade_tasks::{may_give_way, promptly, spawn_common, spawn_prompt_worker, spawn_service};

use self::{
    backlogs::Backlogs,
    delegates::Delegates,
    link::Outcome,
    links::{Intervals, Push},
    machine::{Effect, Input, Machine},
    order::Order,
    outbox::{DelegatedRange, News},
    sender::Sender,
    withheld::Certainty,
};
pub use self::{
    delegates::{DelegateService, Job, Unfit},
    report::{PeerReport, PeerReports},
};
use crate::{gossip::Gossip, inbound::Inbox, roster::Rosters};

const MAX_INPUTS: usize = 1024;

/// A handle on the delivery that runs in the background.
#[derive(Clone)]
pub struct Delivery {
    inputs: mpsc::Sender<Input>,
    backlogs: Backlogs,
}

pub struct Parts {
    pub us: OwnedServerName,
    pub store: Store,
    pub rooms: Rooms,
    pub transport: Transport,
    pub digests: Digests,
    pub gossip: Gossip,
    pub rosters: Rosters,
    pub inbox: Inbox,
    pub edus: EduQueue,
    /// In a room with up to this many other servers, we push to each ourselves when we cannot wait
    /// for others to pass our events on. In any quiet room we push to up to this many Wade servers.
    pub push_to_all_up_to: usize,
}

impl Delivery {
    /// Resumes from the cursors in the store. The delegate service takes what others have us
    /// deliver.
    pub async fn start(parts: Parts) -> wade_store::Result<(Self, DelegateService)> {
        let Parts { us, store, rooms, transport, digests, gossip, rosters, inbox, edus, .. } =
            parts;
        let cursors = store.read(Store::delivery_cursors).await?;
        let (inputs, incoming) = mpsc::channel(MAX_INPUTS);
        let signs_of_life = inputs.clone();
        transport.on_answer(move |peer| report_alive(&signs_of_life, peer));
        let delegates =
            Delegates::new(us.clone(), rosters.clone(), transport.clone(), inputs.clone());
        let news = follow(
            rooms.clone(),
            gossip,
            delegates.clone(),
            parts.push_to_all_up_to,
            inputs.clone(),
        );
        spawn_service("new events to deliver", async { promptly(news).await });
        spawn_service("new EDUs to deliver", follow_edus(edus.clone(), inputs.clone()));
        let (refusers, refusing) = mpsc::unbounded_channel();
        for peer in store.read(Store::refusing_destinations).await? {
            refusers.send(peer).ok();
        }
        let sender = Arc::new(Sender::new(
            us.clone(),
            store.clone(),
            rooms.clone(),
            transport.clone(),
            (digests, rosters),
            edus,
            inputs.clone(),
        ));
        spawn_service("missed receipts and presence", missed::send(sender.clone()));
        spawn_service("refused events and EDUs", refused::retry(sender.clone(), refusing));
        let backlogs = Backlogs::new(sender.clone());
        let driver = Driver {
            machine: Machine::new(us.clone(), cursors, intervals(), Instant::now()),
            sender,
            refusers,
            delegates: delegates.clone(),
            consignments: HashMap::new(),
            inputs: inputs.clone(),
            rooms,
            store,
            transport,
        };
        spawn_service("delivery", async { promptly(driver.run(incoming)).await });
        Ok((Self { inputs, backlogs }, DelegateService::new(delegates, inbox)))
    }

    /// It costs time in proportion to the servers of all rooms.
    pub async fn report(&self) -> PeerReports {
        let (reply, report) = oneshot::channel();
        self.inputs.send(Input::Report(reply)).await.ok();
        report.await.unwrap_or_default()
    }

    /// Nothing before this in the room's outbox is owed to anybody. Asking has plain peers' backlogs confirmed.
    pub async fn first_undelivered(&self, room: &RoomId) -> wade_rooms::Result<OutboxIndex> {
        let (reply, first) = oneshot::channel();
        self.inputs.send(Input::FirstUndelivered(room.to_owned(), reply)).await.ok();
        let first = first.await.unwrap_or_default();
        // In this order, since a backlog is noted before the cursor passes it.
        Ok(self.backlogs.first_unconfirmed(room).await?.map_or(first, |it| it.min(first)))
    }

    /// Ends any rest that `peer` has earned by failing.
    pub fn heard_from(&self, peer: &ServerName) {
        report_alive(&self.inputs, peer);
    }
}

fn report_alive(inputs: &mpsc::Sender<Input>, peer: &ServerName) {
    // When delivery is this busy, the peer's next request will do.
    inputs.try_send(Input::Alive(peer.to_owned())).ok();
}

/// Rates at which delivery takes about half of the processors, and leaves the rest to users.
fn intervals() -> Intervals {
    let cores = thread::available_parallelism().map_or(1, NonZero::get).min(8) as u32;
    Intervals {
        warm: Duration::from_micros(120) / cores,
        cold: Duration::from_micros(1500) / cores,
        failing: Duration::from_millis(2),
    }
}

async fn follow(
    rooms: Rooms,
    gossip: Gossip,
    delegates: Delegates,
    push_to_all_up_to: usize,
    inputs: mpsc::Sender<Input>,
) {
    loop {
        for room in rooms.awaiting_delivery().await {
            let status = room.status();
            let certainty = Certainty::of(&status);
            let (route, carriage) =
                (gossip.route(&room, push_to_all_up_to), delegates.carriage(&room, &status));
            let Status { outbox_end: end, log_end, destinations, state, .. } = status;
            let may_push_to_all = destinations.servers().nth(push_to_all_up_to).is_none();
            let news =
                News { end, log_end, destinations, certainty, route, carriage, may_push_to_all };
            // A newcomer's first words cannot wait even for the fallback, since the join has taken
            // much of their time (journal/never-kept-waiting.md).
            let news =
                if may_push_to_all && state.is_partial() { news.pushed_to_all() } else { news };
            if inputs.send(Input::Room(room.id().to_owned(), news)).await.is_err() {
                return;
            }
        }
    }
}

async fn follow_edus(edus: EduQueue, inputs: mpsc::Sender<Input>) {
    while inputs.send(Input::Edus(edus.awaiting_delivery().await)).await.is_ok() {}
}

struct Driver {
    machine: Machine,
    sender: Arc<Sender>,
    /// Told of each peer for which something has been put aside.
    refusers: mpsc::UnboundedSender<OwnedServerName>,
    delegates: Delegates,
    consignments: HashMap<OwnedRoomId, Consignments>,
    inputs: mpsc::Sender<Input>,
    rooms: Rooms,
    store: Store,
    transport: Transport,
}

/// A room's consignments set out in the order of its outbox, and are reported in that order.
#[derive(Default)]
struct Consignments {
    starts: Order,
    ends: Order,
}

impl Driver {
    async fn run(mut self, mut incoming: mpsc::Receiver<Input>) {
        loop {
            let alarm = self.machine.wake_at().map(|at| time::sleep_until(at.into()));
            tokio::select! {
                Some(input) = incoming.recv() => self.machine.handle(Instant::now(), input),
                Some(()) = OptionFuture::from(alarm) => {}
                else => return,
            }
            let now = Instant::now();
            while let Some(effect) = self.machine.poll(now) {
                self.carry_out(now, effect);
            }
        }
    }

    fn carry_out(&mut self, now: Instant, effect: Effect) {
        match effect {
            Effect::Send(Push { peer, contents, caution, bytes, can_wait }) => {
                let wait = self.transport.uplink().book_push(bytes);
                self.machine.handle(now, Input::UplinkFull(wait));
                let (sender, refusers) = (self.sender.clone(), self.refusers.clone());
                let inputs = self.inputs.clone();
                spawn_common(may_give_way(can_wait, async move {
                    let outcome = sender.send(&peer, contents, caution).await;
                    if matches!(outcome, Outcome::PutAside) {
                        refusers.send(peer.clone()).ok();
                    }
                    inputs.send(Input::Ended(peer, outcome)).await.ok();
                }));
            }
            Effect::Save(room, cursors) => {
                let store = self.store.clone();
                self.report(async move {
                    let mut batch = Batch::default();
                    batch.set_delivery_cursors(&room, &cursors);
                    if let Err(error) = store.commit(batch).await {
                        tracing::warn!(%error, "some events will be delivered again after a restart");
                    }
                    Input::Saved(room)
                });
            }
            Effect::Consign(room, consignment) => self.consign(room, consignment),
            Effect::LetFollow(room, reply) => {
                let mut start = self.consignments.entry(room).or_default().starts.take_place();
                spawn_prompt_worker("following a join", async move {
                    start.comes().await;
                    drop(start);
                    reply.send(()).ok();
                });
            }
            Effect::Inquire(subject, range) => {
                let Some(room) = self.rooms.get(&subject.0) else { return };
                let (transport, plain) = (self.transport.clone(), self.delegates.plain(&room));
                self.report(async move {
                    let finding =
                        delegates::inquire(&transport, &room, &subject.1, range.clone(), plain).await;
                    tracing::debug!(room = %subject.0, peer = %subject.1, ?finding, "a report was checked");
                    Input::Inquired(subject, range, finding)
                });
            }
            Effect::Dismiss(room, delegate) => {
                self.rooms.get(&room).inspect(|room| self.delegates.dismiss(room, &delegate));
            }
        }
    }

    fn consign(&mut self, id: OwnedRoomId, consignment: DelegatedRange) {
        let Some(room) = self.rooms.get(&id) else { return };
        let (sender, delegates) = (self.sender.clone(), self.delegates.clone());
        let Consignments { starts, ends } = self.consignments.entry(id.clone()).or_default();
        let (mut start, mut end) = (starts.take_place(), ends.take_place());
        let inputs = self.inputs.clone();
        spawn_prompt_worker("consignment", async move {
            let reserves = || delegates.reserves(&room);
            let stretch = sender.stretches.for_delegates(&room, &consignment, reserves).await;
            start.comes().await;
            let fates = match stretch {
                Ok(stretch) if !stretch.events.is_empty() => {
                    Some(delegates.consign(&room, &stretch, &consignment).await)
                }
                // The peers are then pushed to directly, which reports any failure.
                Ok(_) | Err(_) => None,
            };
            drop(start);
            let fates = OptionFuture::from(fates).await.unwrap_or_default();
            end.comes().await;
            inputs.send(Input::Consigned(id, consignment, fates)).await.ok();
        });
    }

    fn report(&self, work: impl Future<Output = Input> + Send + 'static) {
        let inputs = self.inputs.clone();
        spawn_common(async move { inputs.send(work.await).await.ok() });
    }
}
