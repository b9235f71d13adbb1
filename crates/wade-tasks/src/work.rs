//! Work in a box, so that what runs it is compiled once.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    pin::Pin,
};

pub(crate) type Boxed<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// Work that may block.
pub(crate) type Work = Box<dyn FnOnce() + Send>;

/// The panic has been reported, and the thread must not be lost.
pub(crate) fn run_whatever_happens(work: Work) {
    catch_unwind(AssertUnwindSafe(work)).ok();
}
