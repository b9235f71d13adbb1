//! What one attempt to join has asked of residents, and not heard back about.
//!
//! The attempt ends with one failure. That one resident has refused says nothing of what another has taken.

use parking_lot::Mutex;
use wade_resync::failure::{Failure, Result};
use wade_store::joins::SentJoin;

use super::resume::may_have_been_taken;

#[derive(Default)]
pub(super) struct Unanswered(Mutex<Requests>);

#[derive(Default)]
struct Requests {
    offers: usize,
    joins: Vec<SentJoin>,
    has_sent_a_join: bool,
}

fn is_no_answer(failure: &Failure) -> bool {
    may_have_been_taken(failure) && failure.denial().is_none()
}

impl Unanswered {
    pub(super) async fn offer<T>(&self, asking: impl Future<Output = Result<T>>) -> Result<T> {
        self.0.lock().offers += 1;
        let outcome = asking.await;
        if !outcome.as_ref().is_err_and(is_no_answer) {
            self.0.lock().offers -= 1;
        }
        outcome
    }

    pub(super) async fn join<T>(
        &self,
        join: SentJoin,
        sending: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let id = join.id.clone();
        self.0.lock().has_sent_a_join = true;
        self.0.lock().joins.push(join);
        let outcome = sending.await;
        let joins = &mut self.0.lock().joins;
        // Two residents may have been sent the same event.
        if !outcome.as_ref().is_err_and(is_no_answer)
            && let Some(nth) = joins.iter().position(|it| it.id == id)
        {
            joins.remove(nth);
        }
        outcome
    }

    pub(super) fn joins(&self) -> Vec<SentJoin> {
        self.0.lock().joins.clone()
    }

    pub(super) fn is_empty(&self) -> bool {
        let requests = self.0.lock();
        requests.offers == 0 && requests.joins.is_empty()
    }

    /// Whether it was answered or not.
    pub(super) fn has_sent_a_join(&self) -> bool {
        self.0.lock().has_sent_a_join
    }
}
