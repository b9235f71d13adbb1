//! Whom a piece of work is for, so that our users wait for no peer's (journal/users-go-first.md).

use crate::{is_prompt, spawn::Boxed};

tokio::task_local! {
    static CURRENT: Priority;
}

/// A user's work never queues behind common work: not for a thread, for a read, or for a room's writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Peers' requests, and the server's own errands.
    Common,
    /// Our users' requests.
    User,
    /// What else runs on the [prompt thread](crate::start_prompt_thread): other servers' joins, and delegations.
    Join,
    /// Rooms' writers and commits, for which all of the others wait.
    Writer,
}

impl Priority {
    /// That of the present task.
    pub fn current() -> Self {
        let usual = |_| if is_prompt() { Self::Join } else { Self::Common };
        CURRENT.try_with(|priority| *priority).unwrap_or_else(usual)
    }

    /// Runs `work` with this priority, and so all that it [spawns](crate::spawn). A [worker](crate::spawn_worker) that it
    /// starts has a life of its own.
    pub fn run<F: Future>(self, work: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, work)
    }

    /// For work that is to be a task of its own.
    pub(crate) fn pass_on<T: 'static>(self, work: Boxed<T>) -> Boxed<T> {
        if self == Self::Common { work } else { Box::pin(self.run(work)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{spawn, spawn_worker};

    #[tokio::test]
    async fn a_piece_of_a_users_request_has_its_priority_and_a_worker_that_it_starts_has_not() {
        let priority = async || Priority::current();
        let priorities =
            async { (spawn(priority()).await.ok(), spawn_worker("worker", priority()).await.ok()) };
        assert_eq!(
            Priority::User.run(priorities).await,
            (Some(Priority::User), Some(Priority::Common))
        );
    }
}
