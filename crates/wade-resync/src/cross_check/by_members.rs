//! Hearing ordinary members in place of silent witnesses, before we let a server in.
//!
//! Our resident may have hidden a ban. A ban is signed and must pass on our own state, so any member can show it.
//! Each answer may be a whole list, so they are asked only once somebody wants to join through us.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use rand::seq::SliceRandom;
use tokio::{
    sync::{Notify, watch},
    time,
};
use wade_graph::Trust;
use wade_keys::Witnesses;
use wade_rooms::{Result, Room, View};
use wade_tasks::spawn_worker;

use super::comparison::Hearing;
use crate::peer_client::PeerClients;

/// They are drawn by lot, since the resident's accomplices may be the loudest.
const ASKED: usize = 4;
/// After this long the room goes on without those that have not answered.
const TIME_TO_ANSWER: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Default)]
struct Progress {
    /// Whether the room's driver has looked at its witnesses yet.
    is_observed: bool,
    /// The participation whose state no second witness has confirmed, though there is one.
    unconfirmed: Option<u32>,
    /// The last in which the members have had their say.
    heard: Option<u32>,
}

impl Progress {
    fn is_due(&self) -> bool {
        self.unconfirmed.is_some() && self.unconfirmed != self.heard
    }
}

/// Clones share it.
#[derive(Clone, Default)]
pub(super) struct MembersWord {
    progress: watch::Sender<Progress>,
    wanted: Arc<Notify>,
}

impl MembersWord {
    pub(super) fn spawn(room: Room, peer_clients: PeerClients) -> Self {
        let word = Self::default();
        let Self { progress, wanted } = word.clone();
        spawn_worker("members' word", async move {
            loop {
                wanted.notified().await;
                let before = *progress.borrow();
                if !before.is_due() {
                    continue;
                }
                match hear(&room, &peer_clients).await {
                    Ok(()) => progress.send_modify(|it| it.heard = before.unconfirmed),
                    Err(error) => {
                        tracing::warn!(room = %room.id(), "its state cannot be checked: {error}")
                    }
                }
            }
        });
        word
    }

    pub(super) fn observe(&self, unconfirmed: Option<u32>) {
        self.progress.send_modify(|it| (it.is_observed, it.unconfirmed) = (true, unconfirmed));
    }

    /// Returns once the members have had their say, or at once if that is not needed.
    pub(super) async fn heard(&self) {
        let mut progress = self.progress.subscribe();
        if progress.wait_for(|it| it.is_observed).await.is_ok_and(|it| it.is_due()) {
            self.wanted.notify_one();
        }
        progress.wait_for(|it| !it.is_due()).await.ok();
    }
}

async fn hear(room: &Room, peer_clients: &PeerClients) -> Result<()> {
    let (status, witnesses) = (room.status(), Witnesses::named_in(room).await?);
    let unchecked = Vec::from_iter(status.unchecked.keys().copied());
    let events = room.read(move |view| view.behind_state_at_join(&unchecked)).await?;
    let mut members = room.read(View::recent_senders).await?;
    members.extend(status.destinations.servers().cloned());
    members.sort();
    members.dedup();
    members.retain(|it| *it != status.us && !witnesses.includes(it));
    members.shuffle(&mut rand::rng());
    // A user is waiting, and a dead server may take all of the time.
    if members.iter().any(|it| peer_clients.transport.is_alive(it)) {
        members.retain(|it| peer_clients.transport.is_alive(it));
    }
    let hearings = members.into_iter().take(ASKED).map(|member| {
        Hearing::new(peer_clients, room, member, Trust::Stranger).about(&events, None)
    });
    time::timeout(TIME_TO_ANSWER, join_all(hearings)).await.ok();
    room.until(|status| status.is_steady).await;
    Ok(())
}
