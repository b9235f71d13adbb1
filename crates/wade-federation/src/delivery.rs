//! Getting each room's outbox to every server that is entitled to it.
//!
//! All that is kept is a cursor for each peer in each room. The [`Machine`] decides; this driver
//! gives it the time and the news, and carries out its effects. In a large room only a few of the
//! Wade servers are sent anything, and the [relay](crate::relay) reaches the rest.

mod courier;
mod link;
mod machine;
mod pace;
mod stretches;
#[cfg(test)]
mod tests;
mod transaction;

use std::{
    num::NonZero,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use futures_util::future::OptionFuture;
use ruma::{OwnedServerName, ServerName};
use tokio::{sync::mpsc, time};
use wade_net::Transport;
use wade_rooms::{Rooms, Status};
use wade_store::{Batch, Store};

use self::{
    courier::Courier,
    machine::{Effect, Input, Intervals, Machine},
};
pub(crate) use self::{link::MAX_PDUS, transaction::Transaction};
use crate::{digests::Digests, relay::Relay};

const MAX_INPUTS: usize = 1024;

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
        relay: Relay,
    ) -> wade_store::Result<Self> {
        let cursors = store.read(Store::delivery_cursors).await?;
        let (inputs, inbox) = mpsc::channel(MAX_INPUTS);
        tokio::spawn(follow(rooms.clone(), relay, inputs.clone()));
        let driver = Driver {
            machine: Machine::new(origin.clone(), cursors, intervals(), Instant::now()),
            courier: Arc::new(Courier::new(origin, rooms, transport, digests)),
            inputs: inputs.clone(),
            store,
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
        warm: Duration::from_micros(120) / cores,
        cold: Duration::from_micros(1500) / cores,
        failing: Duration::from_millis(2),
    }
}

async fn follow(rooms: Rooms, relay: Relay, inputs: mpsc::Sender<Input>) {
    loop {
        for room in rooms.awaiting_delivery().await {
            let Status { outbox_end: end, audience, .. } = room.status();
            let (route, room) = (relay.route(&room), room.id().to_owned());
            if inputs.send(Input::Room { room, end, audience, route }).await.is_err() {
                return;
            }
        }
    }
}

struct Driver {
    machine: Machine,
    courier: Arc<Courier>,
    inputs: mpsc::Sender<Input>,
    store: Store,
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
            Effect::Send(peer, parcel) => {
                let (courier, inputs) = (self.courier.clone(), self.inputs.clone());
                tokio::spawn(async move {
                    let outcome = courier.carry(&peer, parcel).await;
                    inputs.send(Input::Ended(peer, outcome)).await.ok();
                });
            }
            Effect::Save(room, cursors) => {
                let (store, inputs) = (self.store.clone(), self.inputs.clone());
                tokio::spawn(async move {
                    let mut batch = Batch::default();
                    batch.set_delivery_cursors(&room, &cursors);
                    if let Err(error) = store.commit(batch).await {
                        tracing::warn!(%error, "some events will be delivered again after a restart");
                    }
                    inputs.send(Input::Saved(room)).await.ok();
                });
            }
        }
    }
}
