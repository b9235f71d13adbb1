//! The ways to start a task.
//!
//! Each boxes its work before tokio sees it. Otherwise tokio's task machinery is compiled again for
//! each of a thousand callers (journal/what-a-delivery-costs.md).

use std::{any::Any, future, panic, pin::Pin, thread};

use tokio::{
    sync::SetOnce,
    task::{self, JoinError, JoinHandle},
};
use tracing::Instrument;

pub(crate) type Boxed<T> = Pin<Box<dyn Future<Output = T> + Send>>;

static FAILED_SERVICE: SetOnce<&'static str> = SetOnce::const_new();

/// Runs a piece of the caller's work beside it. The work goes on if the caller is dropped.
pub fn spawn<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    let work: Boxed<T> = Box::pin(work);
    tokio::spawn(work.in_current_span())
}

/// Runs `work` on a thread that may block. Once it has been polled it goes on if the caller is dropped.
pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, JoinError> {
    let work: Box<dyn FnOnce() -> Box<dyn Any + Send> + Send> = Box::new(|| Box::new(work()));
    let result = task::spawn_blocking(work).await?;
    Ok(*result.downcast().expect("it is what the work returned"))
}

/// Starts work that has a life of its own. The metric `wade_tasks` counts such tasks by name.
pub fn spawn_worker<T: Send + 'static>(
    name: &'static str,
    work: impl Future<Output = T> + Send + 'static,
) -> JoinHandle<T> {
    start(name, Kind::Worker, Box::pin(work))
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

/// The result of a task that nobody aborts.
pub async fn joined<T>(task: impl Future<Output = Result<T, JoinError>>) -> T {
    match task.await.map_err(JoinError::try_into_panic) {
        Ok(result) => result,
        Err(Ok(cause)) => panic::resume_unwind(cause),
        // The runtime is shutting down.
        Err(Err(_)) => future::pending().await,
    }
}

#[derive(PartialEq, Eq)]
enum Kind {
    Worker,
    Service,
}

fn start<T: Send + 'static>(name: &'static str, kind: Kind, work: Boxed<T>) -> JoinHandle<T> {
    let counted = async move {
        metrics::gauge!("wade_tasks", "name" => name).increment(1);
        let _running = Running { name, kind };
        work.await
    };
    tokio::spawn(counted.instrument(tracing::info_span!(parent: None, "task", name)))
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
