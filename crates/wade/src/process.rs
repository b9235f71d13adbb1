//! What the server asks of the operating system: threads, open files and signals.

use std::{
    env, ffi::CString, io, num::NonZero, os::unix::ffi::OsStringExt, thread, time::Duration,
};

use nix::unistd::execvp;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    runtime::{self, Runtime},
    signal::unix::{Signal, SignalKind, signal},
};

/// These threads only move bytes: signatures, rooms and the database run elsewhere. More would
/// cost memory on a large machine and find nothing to do.
const MAX_ASYNC_THREADS: usize = 4;

/// For reads, signatures and rooms' writers, none of which waits for another. Without a bound,
/// a server that is short of CPU starts a thread for every request that it is behind on.
const MAX_BLOCKING_THREADS: usize = 24;

/// Each thread keeps some 3 MiB that it has freed, and a server that is behind uses all that it may.
/// So it has only a few more than its cores can keep busy, unless they wait for a remote database.
const BLOCKING_THREADS_FOR_A_CORE: usize = 4;

/// A busy async thread looks at its sockets and timers after so many steps. Tokio's 61 take a third of a second
/// on a starved server, and a join would wait that long for each of them (journal/being-heard.md).
const STEPS_BETWEEN_LOOKS: u32 = 4;

pub(crate) fn runtime(has_remote_database: bool) -> io::Result<Runtime> {
    let cpus = cpus();
    let blocking_threads = match has_remote_database {
        true => MAX_BLOCKING_THREADS,
        false => MAX_BLOCKING_THREADS.min((cpus + 1) * BLOCKING_THREADS_FOR_A_CORE),
    };
    let queue = wade_tasks::Queue::default();
    runtime::Builder::new_multi_thread()
        .on_thread_start(move || queue.use_on_this_thread())
        .event_interval(STEPS_BETWEEN_LOOKS)
        .worker_threads(async_threads())
        .max_blocking_threads(blocking_threads + wade_tasks::RESERVED_THREADS)
        .thread_keep_alive(Duration::from_secs(1))
        .enable_all()
        .build()
}

pub(crate) fn async_threads() -> usize {
    cpus().min(MAX_ASYNC_THREADS)
}

/// How many of the blocking threads are enough, beside the reserved ones, while the server keeps up.
pub(crate) fn usual_threads() -> usize {
    cpus().min(MAX_BLOCKING_THREADS / BLOCKING_THREADS_FOR_A_CORE)
}

/// This honours CPU affinity and a container's quota.
fn cpus() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

/// The usual soft limit of 1,024 is less than one connection to each server of a large room.
pub(crate) fn raise_open_files_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(limit = limit.current, "cannot raise the limit on open files: {error}");
    }
}

/// Replaces this process by a new one with the same ID and arguments. Returns only if that fails.
pub(crate) fn start_over() -> io::Error {
    let arguments = env::args_os().flat_map(|argument| CString::new(argument.into_vec()));
    let arguments = Vec::from_iter(arguments);
    // The standard library's `exec` first makes SIGPIPE fatal again. Another thread that wrote to
    // a closed connection in that moment would end the process.
    let Err(error) = execvp(&arguments.first().cloned().unwrap_or_default(), &arguments);
    error.into()
}

/// Starts listening for SIGTERM and SIGINT at once, and resolves on the first.
pub(crate) fn stop_signal() -> io::Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}

/// Starts listening for SIGHUP, which from then on no longer ends the process.
pub(crate) fn hangups() -> io::Result<Signal> {
    signal(SignalKind::hangup())
}
