//! The memory that other servers' answers take while their query or claim waits for the rest.

use std::sync::Arc;

use ruma::{OwnedServerName, ServerName};
use serde_json::value::RawValue;
use tokio::sync::{Mutex, OwnedMutexGuard};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use wade_limits::{Leases, encryption as limits};
use wade_tasks::spawn;

/// What all requests share. Cheap to clone.
#[derive(Clone)]
pub(crate) struct AnswerBudget {
    leases: Leases<OwnedServerName>,
    reading: Arc<Mutex<()>>,
}

/// One request's part of the budget.
pub(crate) struct Holder {
    shared: AnswerBudget,
    own: Leases<OwnedServerName>,
    is_complete: CancellationToken,
}

/// A task holds the answer, so that it is freed as soon as its lease is revoked.
pub(crate) struct Held {
    pub bytes: usize,
    task: AbortOnDropHandle<Option<Box<RawValue>>>,
}

/// To be kept until the answers have been read, which takes several times their size.
pub(crate) type Turn = Option<OwnedMutexGuard<()>>;

impl AnswerBudget {
    pub(crate) fn new() -> Self {
        Self { leases: Leases::new(limits::ANSWERS), reading: Arc::default() }
    }

    pub(crate) fn holder(&self) -> Holder {
        let own = Leases::new(limits::ANSWERS_TO_ONE_REQUEST);
        Holder { shared: self.clone(), own, is_complete: CancellationToken::new() }
    }
}

impl Holder {
    pub(crate) fn hold(&self, server: &ServerName, answer: Box<RawValue>) -> Held {
        let (bytes, revoked) = (answer.get().len(), CancellationToken::new());
        let leases =
            [&self.own, &self.shared.leases].map(|it| it.take(server.to_owned(), bytes, &revoked));
        let is_complete = self.is_complete.clone();
        let task = spawn(async move {
            let _leases = leases;
            revoked.run_until_cancelled(is_complete.cancelled()).await;
            // Both may have happened before this task ran again.
            (!revoked.is_cancelled()).then_some(answer)
        });
        Held { bytes, task: AbortOnDropHandle::new(task) }
    }

    /// Ends the holding of the request's answers, which have that many `bytes`.
    /// That waits only for others to be read.
    pub(crate) async fn complete(self, bytes: usize) -> Turn {
        let turn = match bytes > limits::SMALL_ANSWERS_BYTES {
            true => Some(self.shared.reading.lock_owned().await),
            false => None,
        };
        self.is_complete.cancel();
        turn
    }
}

impl Held {
    /// Waits until its holder is complete. `None` if the answer has had to make way.
    pub(crate) async fn take(self) -> Option<Box<RawValue>> {
        self.task.await.ok().flatten()
    }
}

#[cfg(test)]
mod tests {
    use ruma::server_name;
    use serde_json::value::to_raw_value;

    use super::*;

    #[tokio::test]
    async fn an_answer_that_makes_way_just_before_the_end_is_not_given() {
        let holder = AnswerBudget::new().holder();
        let half = to_raw_value(&"x".repeat(limits::ANSWERS_TO_ONE_REQUEST.total / 2)).unwrap();
        let first = holder.hold(server_name!("a.test"), half.clone());
        tokio::task::yield_now().await;
        let second = holder.hold(server_name!("b.test"), half);
        holder.complete(0).await;
        assert_eq!([first.take().await.is_some(), second.take().await.is_some()], [false, true]);
    }

    #[tokio::test]
    #[should_panic(expected = "known issue: many answers crowd out a larger one")]
    async fn sixty_hostile_answers_leave_room_for_a_larger_honest_one() {
        let holder = AnswerBudget::new().holder();
        let answer = |bytes| to_raw_value(&"x".repeat(bytes)).unwrap();
        let honest = holder.hold(server_name!("honest.test"), answer(800_000));
        let names = (0..60).map(|number| ServerName::parse(format!("s{number}.test")).unwrap());
        let _hostile = Vec::from_iter(names.map(|name| holder.hold(&name, answer(450_000))));
        holder.complete(0).await;
        assert!(honest.take().await.is_some(), "known issue: many answers crowd out a larger one");
    }
}
