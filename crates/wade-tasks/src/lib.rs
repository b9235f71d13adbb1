//! Starting tasks, and pausing between their attempts.
//!
//! Every task of the server starts here, as one of three kinds:
//!
//! | | lasts | logs under | if it panics |
//! |---|---|---|---|
//! | [`spawn`] | for one piece of its caller's work | its caller's span | whoever [waits for it](joined) panics |
//! | [`spawn_worker`] | as long as a room, a peer or a job needs it | its own name | that is logged and counted |
//! | [`spawn_service`] | as long as the server | its own name | [the server stops](failed_service) |
//!
//! Those on the way of a join run [`promptly`], on a thread of their own.
//!
//! A task is stopped by being dropped: with its owner's `JoinSet` or `AbortOnDropHandle`, or with
//! the runtime. None needs notice, since the server must survive a crash at any moment anyway.
//! This crate never knows what a task does.

mod backoff;
mod blocking;
mod giving_way;
mod handshakes;
mod priority;
mod prompt;
mod reserve;
mod spawn;
mod turns;

pub use self::{
    backoff::Backoff,
    blocking::{RESERVED_THREADS, blocking, keep_threads},
    giving_way::{Queue, give_way, is_giving_way, may_give_way},
    handshakes::{Side, shake_hands},
    priority::Priority,
    prompt::{is_prompt, start_prompt_thread},
    spawn::{
        Unfinished, failed_service, joined, promptly, spawn, spawn_common, spawn_prompt_worker,
        spawn_service, spawn_worker,
    },
    turns::Turns,
};
