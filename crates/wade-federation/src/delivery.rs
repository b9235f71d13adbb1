//! Getting each room's outbox to every server that is entitled to it.
//!
//! All that is kept is a cursor for each peer in each room. The [`Machine`] decides; this driver
//! gives it the time and the news, and carries out its effects.

mod courier;
mod link;
mod machine;
mod pace;
#[cfg(test)]
mod tests;

use std::{
    collections::HashMap,
    mem,
    num::NonZero,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedServerName, ServerName};
use tokio::{sync::mpsc, time};
use wade_net::Transport;
use wade_rooms::{OutboxIndex, Rooms, Status};
use wade_store::{Batch, Store};

use self::{
    courier::Courier,
    machine::{Effect, Input, Intervals, Machine},
};
pub(crate) use self::{
    courier::{LIMITS, transaction},
    link::MAX_PDUS,
};
use crate::digests::Digests;

const MAX_INPUTS: usize = 1024;

/// A crash repeats at most this much of what was delivered.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

type Unsaved = Arc<Mutex<HashMap<(OwnedRoomId, OwnedServerName), OutboxIndex>>>;

/// A handle on the delivery that runs in the background.
#[derive(Clone)]
pub(crate) struct Delivery(mpsc::Sender<Input>);

impl Delivery {
    /// Resumes from the cursors in `store`.
    pub(crate) async fn start(
        origin: OwnedServerName,
        store: Store,
        rooms: Rooms,
        transport: Transport,
        digests: Digests,
    ) -> wade_store::Result<Self> {
        let cursors = store.read(Store::delivery_cursors).await?;
        let (inputs, inbox) = mpsc::channel(MAX_INPUTS);
        tokio::spawn(follow(rooms.clone(), inputs.clone()));
        let driver = Driver {
            machine: Machine::new(cursors, intervals(), Instant::now()),
            courier: Arc::new(Courier::new(origin, rooms, transport, digests)),
            inputs: inputs.clone(),
            unsaved: Unsaved::default(),
            store: Arc::new(store.into()),
        };
        tokio::spawn(driver.run(inbox));
        Ok(Self(inputs))
    }

    /// Ends any rest that `peer` has earned by failing.
    pub(crate) fn heard_from(&self, peer: &ServerName) {
        // When delivery is this busy, the peer's next request will do.
        self.0.try_send(Input::Alive(peer.to_owned())).ok();
    }
}

/// Rates at which delivery takes about half of the processors, and leaves the rest to users.
fn intervals() -> Intervals {
    let cores = thread::available_parallelism().map_or(1, NonZero::get).min(8) as u32;
    Intervals {
        warm: Duration::from_micros(200) / cores,
        cold: Duration::from_micros(1500) / cores,
        failing: Duration::from_millis(2),
    }
}

async fn follow(rooms: Rooms, inputs: mpsc::Sender<Input>) {
    loop {
        for room in rooms.awaiting_delivery().await {
            let Status { outbox_end: end, audience, .. } = room.status();
            if inputs.send(Input::Room { room: room.id().to_owned(), end, audience }).await.is_err()
            {
                return;
            }
        }
    }
}

struct Driver {
    machine: Machine,
    courier: Arc<Courier>,
    inputs: mpsc::Sender<Input>,
    unsaved: Unsaved,
    /// Locked while saving, so that a slow disk gathers cursors instead of commits.
    store: Arc<tokio::sync::Mutex<Store>>,
}

impl Driver {
    async fn run(mut self, mut inbox: mpsc::Receiver<Input>) {
        loop {
            let alarm = self.machine.wake_at().map(|at| time::sleep_until(at.into()));
            tokio::select! {
                Some(input) = inbox.recv() => self.machine.handle(Instant::now(), input),
                Some(()) = OptionFuture::from(alarm) => {}
                else => return,
            }
            let now = Instant::now();
            while let Some(effect) = self.machine.poll(now) {
                self.carry_out(effect);
            }
        }
    }

    fn carry_out(&self, effect: Effect) {
        match effect {
            Effect::Send(peer, parcel, queue) => {
                let (courier, inputs) = (self.courier.clone(), self.inputs.clone());
                tokio::spawn(async move {
                    let outcome = courier.carry(&peer, parcel, queue).await;
                    inputs.send(Input::Ended(peer, outcome)).await.ok();
                });
            }
            Effect::Save((room, peer, index)) => {
                let mut unsaved = self.unsaved.lock();
                if unsaved.is_empty() {
                    tokio::spawn(save_soon(self.unsaved.clone(), self.store.clone()));
                }
                unsaved.insert((room, peer), index);
            }
        }
    }
}

async fn save_soon(unsaved: Unsaved, store: Arc<tokio::sync::Mutex<Store>>) {
    time::sleep(SAVE_INTERVAL).await;
    let store = store.lock().await;
    let mut batch = Batch::default();
    let cursors = mem::take(&mut *unsaved.lock());
    for ((room, peer), index) in cursors {
        batch.set_delivery_cursor(&room, &peer, index);
    }
    if let Err(error) = store.commit(batch).await {
        tracing::warn!(%error, "some events will be delivered again after a restart");
    }
}
