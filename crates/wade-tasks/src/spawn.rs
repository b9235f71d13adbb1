//! The ways to start a task.
//!
//! Each boxes its work before tokio sees it. Otherwise tokio's task machinery is compiled again for
//! each of a thousand callers (journal/what-a-delivery-costs.md).

use std::{any::Any, fmt, future, panic, pin::Pin, thread};

use tokio::{
    sync::SetOnce,
    task::{JoinError, JoinHandle},
};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::{
    Priority,
    prompt::{is_prompt, start_task},
};

pub(crate) type Boxed<T> = Pin<Box<dyn Future<Output = T> + Send>>;

static FAILED_SERVICE: SetOnce<&'static str> = SetOnce::const_new();

/// Runs a piece of the caller's work beside it, with the same [`Priority`]. The work goes on if the caller is dropped.
pub fn spawn<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    start_piece(is_prompt(), Box::pin(work))
}

/// Runs `work` on the [prompt thread](crate::start_prompt_thread) from this call on, with all that it [spawns](spawn).
/// It ends if the result is dropped.
pub fn promptly<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> {
    joined(AbortOnDropHandle::new(start_piece(true, Box::pin(work))))
}

/// For the bulk of a prompt task's work, which runs on the async threads with no priority. It goes on if the caller is dropped.
pub fn spawn_common<T: Send + 'static>(
    work: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    let work: Boxed<T> = Box::pin(work);
    tokio::spawn(work.in_current_span())
}

fn start_piece<T: Send + 'static>(is_prompt: bool, work: Boxed<T>) -> JoinHandle<T> {
    start_task(is_prompt, Box::pin(Priority::current().pass_on(work).in_current_span()))
}

/// Starts work that has a life of its own. The metric `wade_tasks` counts such tasks by name.
pub fn spawn_worker<T: Send + 'static>(
    name: &'static str,
    work: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    start(name, Kind::Worker, Box::pin(work))
}

/// A [worker](spawn_worker) on the [prompt thread](crate::start_prompt_thread).
pub fn spawn_prompt_worker<T: Send + 'static>(
    name: &'static str,
    work: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    start(name, Kind::PromptWorker, Box::pin(work))
}

/// Starts work without which the server cannot keep its promises.
pub fn spawn_service(name: &'static str, work: impl Future<Output = ()> + Send + 'static) {
    start(name, Kind::Service, Box::pin(work));
}

/// Waits until a service has panicked, and returns its name. The process should then end: a server
/// that goes on without its delivery, say, would acknowledge events and send them to nobody.
pub async fn failed_service() -> &'static str {
    FAILED_SERVICE.wait().await
}

/// Why some work has no result.
#[derive(Debug)]
pub enum Unfinished {
    Panicked(Box<dyn Any + Send>),
    /// It was aborted, or the runtime is shutting down.
    Dropped,
}

impl From<JoinError> for Unfinished {
    fn from(error: JoinError) -> Self {
        error.try_into_panic().map_or(Self::Dropped, Self::Panicked)
    }
}

impl fmt::Display for Unfinished {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Panicked(_) => "the work has panicked",
            Self::Dropped => "the work was dropped",
        })
    }
}

/// The result of a task that nobody aborts.
pub async fn joined<T>(task: impl Future<Output = Result<T, impl Into<Unfinished>>>) -> T {
    match task.await.map_err(Into::into) {
        Ok(result) => result,
        Err(Unfinished::Panicked(cause)) => panic::resume_unwind(cause),
        Err(Unfinished::Dropped) => future::pending().await,
    }
}

#[derive(PartialEq, Eq)]
enum Kind {
    Worker,
    PromptWorker,
    Service,
}

fn start<T: Send + 'static>(name: &'static str, kind: Kind, work: Boxed<T>) -> JoinHandle<T> {
    let is_prompt = kind == Kind::PromptWorker;
    let counted = async move {
        metrics::gauge!("wade_tasks", "name" => name).increment(1);
        let _running = Running { name, kind };
        work.await
    };
    let span = tracing::info_span!(parent: None, "task", name);
    start_task(is_prompt, Box::pin(counted.instrument(span)))
}

/// Notices when and how a task ends.
struct Running {
    name: &'static str,
    kind: Kind,
}

impl Drop for Running {
    fn drop(&mut self) {
        let name = self.name;
        metrics::gauge!("wade_tasks", "name" => name).decrement(1);
        if thread::panicking() {
            tracing::error!("the task has panicked; please report this as a bug");
            metrics::counter!("wade_task_panics_total", "name" => name).increment(1);
            if self.kind == Kind::Service {
                FAILED_SERVICE.set(name).ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_service_that_panics_stops_the_server() {
        spawn_worker("worker", async { panic!("on purpose") }).await.unwrap_err();
        start("finished service", Kind::Service, Box::pin(async {})).await.unwrap();
        assert!(!FAILED_SERVICE.initialized());

        spawn_service("delivery", async { panic!("on purpose") });
        assert_eq!(failed_service().await, "delivery");
    }
}
