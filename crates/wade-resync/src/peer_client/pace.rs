//! Slowing a run of questions down once their server says 429, which means "later" and not "not here".

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use http::StatusCode;
use tokio::{sync::Mutex, time};
use wade_tasks::Backoff;

use super::{PeerClient, Question, question::Answer};
use crate::failure::Result;

/// A longer wait than these is left to the caller, which may have other servers to ask.
const PAUSES: Backoff = Backoff::new(Duration::from_millis(500), LONGEST_PAUSE);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
const RETRIES: u32 = 4;

/// Shared by the questions that are put to one server side by side.
#[derive(Default)]
pub(super) struct Pace {
    /// From the first 429 on, they take turns.
    is_slowed: AtomicBool,
    turn: Mutex<()>,
}

impl Pace {
    pub(super) async fn ask(&self, peer: &PeerClient, question: Question) -> Result<Answer> {
        let mut turn = None;
        if self.is_slowed.load(Relaxed) {
            turn = Some(self.turn.lock().await);
        }
        for retry in 0..RETRIES {
            let answer = peer.ask(question.clone()).await;
            let refusal = answer.as_ref().err().and_then(|failure| failure.anybodys_refusal());
            let busy = refusal.filter(|it| it.status == StatusCode::TOO_MANY_REQUESTS);
            let pause = busy.map(|it| it.retry_after.unwrap_or_default().max(PAUSES.nth(retry)));
            let Some(pause) = pause.filter(|&pause| pause <= LONGEST_PAUSE) else { return answer };
            self.is_slowed.store(true, Relaxed);
            let waiting = time::sleep(pause);
            if turn.is_none() {
                turn = Some(self.turn.lock().await);
            }
            waiting.await;
        }
        peer.ask(question).await
    }
}
