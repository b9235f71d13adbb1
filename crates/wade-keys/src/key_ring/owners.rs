//! Asking a server for its own keys: one request at a time, and not again too soon.

use std::{pin::pin, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{OwnedServerName, ServerName};
use tokio::{
    sync::{Semaphore, watch},
    time::{self, Instant},
};

const MAX_IN_FLIGHT: usize = 2048;
const MAX_REMEMBERED: usize = 16_384;

pub(super) const MIN_BACKOFF: Duration = Duration::from_secs(1);
pub(super) const MAX_BACKOFF: Duration = Duration::from_mins(5);

/// An owner that takes longer is more likely dead than busy.
const AWAITED_FOR: Duration = Duration::from_millis(1500);

/// After this long without a question, the rests start short again.
const FORGET_AFTER: Duration = Duration::from_hours(1);

/// The latest question put to each owner.
pub(super) struct Owners {
    questions: Mutex<Cache<OwnedServerName, Question>>,
    in_flight: Arc<Semaphore>,
    /// Each question holds a clone for as long as it is awaited.
    awaited: Arc<()>,
}

/// A request to an owner, which any number of callers may wait for.
#[derive(Clone)]
pub(super) struct Question {
    pub(super) asked: Instant,
    ended: watch::Receiver<Option<Instant>>,
    /// Being asked again means that the last answer did not help, whether or not it came.
    repeats: u32,
}

impl Question {
    pub(super) async fn ended(mut self) {
        self.ended.wait_for(Option::is_some).await.ok();
    }
}

impl Owners {
    pub(super) fn new() -> Self {
        Self {
            questions: Cache::new(MAX_REMEMBERED).into(),
            in_flight: Semaphore::new(MAX_IN_FLIGHT).into(),
            awaited: Arc::default(),
        }
    }

    pub(super) fn awaited(&self) -> usize {
        Arc::strong_count(&self.awaited) - 1
    }

    pub(super) fn open_question(&self, owner: &ServerName) -> Option<Question> {
        self.questions.lock().peek(owner).filter(|last| last.ended.borrow().is_none()).cloned()
    }

    /// Runs `request` to its end, unless one is under way or ended within the owner's rest.
    /// Returns whichever is under way.
    pub(super) fn ask(
        &self,
        owner: &ServerName,
        max_backoff: Duration,
        request: impl Future<Output = ()> + Send + 'static,
    ) -> Option<Question> {
        let mut questions = self.questions.lock();
        let mut repeats = 0;
        if let Some(last) = questions.get(owner) {
            let Some(ended) = *last.ended.borrow() else { return Some(last.clone()) };
            let rest = MIN_BACKOFF * 2u32.pow(last.repeats.min(16));
            if ended.elapsed() < rest.min(max_backoff) {
                return None;
            }
            repeats = if ended.elapsed() < FORGET_AFTER { last.repeats + 1 } else { 0 };
        }

        let permit = self.in_flight.clone().try_acquire_owned().ok()?;
        let (end, ended) = watch::channel(None);
        let awaited = self.awaited.clone();
        tokio::spawn(async move {
            let mut request = pin!(request);
            let is_overdue = time::timeout(AWAITED_FOR, &mut request).await.is_err();
            drop(awaited);
            if is_overdue {
                request.await;
            }
            end.send_replace(Some(Instant::now()));
            drop(permit);
        });
        let question = Question { asked: Instant::now(), ended, repeats };
        questions.insert(owner.to_owned(), question.clone());
        Some(question)
    }
}
