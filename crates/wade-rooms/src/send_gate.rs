//! Holding a room back while what is on our disk may be older than what we once had.

use tokio::sync::watch;

use crate::Room;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Confidence {
    #[default]
    Sure,
    Unsure,
    /// And somebody is waiting.
    Asked,
}

/// The room makes no event for as long as this lives.
pub struct Doubt(watch::Sender<Confidence>);

impl Doubt {
    /// Waits until somebody needs the room.
    pub async fn matters(&self) {
        self.0.subscribe().wait_for(|&now| now == Confidence::Asked).await.ok();
    }
}

impl Drop for Doubt {
    fn drop(&mut self) {
        self.0.send_replace(Confidence::Sure);
    }
}

impl Room {
    pub fn doubt(&self) -> Doubt {
        self.confidence.send_replace(Confidence::Unsure);
        Doubt(self.confidence.clone())
    }

    /// Waits until there is no [`Doubt`]. Whoever answers a user about the room calls this first.
    pub async fn caught_up(&self) {
        self.confidence.send_if_modified(|now| {
            let is_first = *now == Confidence::Unsure;
            *now = if is_first { Confidence::Asked } else { *now };
            is_first
        });
        self.confidence.subscribe().wait_for(|&now| now == Confidence::Sure).await.ok();
    }
}
