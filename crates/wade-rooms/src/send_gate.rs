//! Making a room's users wait while what is on our disk may be older than what we once had.

use tokio::sync::watch;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum SendGate {
    #[default]
    Open,
    Blocked,
    /// And somebody is waiting.
    Awaited,
}

/// The room makes no event for as long as this lives.
pub struct SendBlock(watch::Sender<SendGate>);

impl SendBlock {
    pub(crate) fn new(gate: &watch::Sender<SendGate>) -> Self {
        gate.send_replace(SendGate::Blocked);
        Self(gate.clone())
    }

    /// Waits until somebody needs the room.
    pub async fn matters(&self) {
        self.0.subscribe().wait_for(|&now| now == SendGate::Awaited).await.ok();
    }
}

impl Drop for SendBlock {
    fn drop(&mut self) {
        self.0.send_replace(SendGate::Open);
    }
}

pub(crate) async fn wait_until_open(gate: &watch::Sender<SendGate>) {
    gate.send_if_modified(|now| {
        let is_first = *now == SendGate::Blocked;
        *now = if is_first { SendGate::Awaited } else { *now };
        is_first
    });
    gate.subscribe().wait_for(|&now| now == SendGate::Open).await.ok();
}
