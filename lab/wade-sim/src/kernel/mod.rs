//! What the operating system would leave to chance: which thread runs, the time, and randomness.
//!
//! Threads are real, but only one runs at a time, and the seed chooses the next. Time stands still
//! until all of them wait. Both work beneath `std`, in place of the C library's [`calls`], so a
//! server needs to know nothing of it and cannot get it wrong (journal/the-simulator.md).

#[expect(unsafe_code, reason = "it stands in for the C library; see journal/the-simulator.md")]
mod calls;
mod dice;
mod process;
mod scheduler;

pub(crate) use self::{
    dice::{Dice, Generator, hash_of},
    process::Process,
    scheduler::{Purpose, draw, now, set_hiccups, start},
};
