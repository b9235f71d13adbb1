//! Overlapping the waits of reads that cannot share a round trip, because each depends on the last.

use std::{panic, thread};

use parking_lot::Mutex;

use crate::Database;

/// As many as PostgreSQL has connections for reading.
const MAX_THREADS: usize = 16;

/// Applies `read` to every item, and returns the results in order. It stops at the first error.
/// If the database is across a network, several items are read at once, on threads of their own.
pub(crate) fn map<T: Send, U: Send, E: Send>(
    database: &dyn Database,
    items: impl IntoIterator<Item = T>,
    read: impl Fn(T) -> Result<U, E> + Sync,
) -> Result<Vec<U>, E> {
    if !database.is_remote() {
        return items.into_iter().map(read).collect();
    }
    let items = Vec::from_iter(items.into_iter().enumerate());
    let (threads, queue) = (items.len().min(MAX_THREADS), Mutex::new(items.into_iter()));
    let next = || queue.lock().next();
    let work = || {
        let results = std::iter::from_fn(next).map(|(at, item)| Ok((at, read(item)?)));
        results.collect::<Result<Vec<_>, E>>().inspect_err(|_| queue.lock().by_ref().for_each(drop))
    };
    let mut results = thread::scope(|scope| {
        // A thread that cannot be started leaves its share to the others.
        let start = |_| thread::Builder::new().spawn_scoped(scope, work).ok();
        let others = Vec::from_iter((1..threads).filter_map(start));
        let mut results = work()?;
        for other in others {
            results.extend(other.join().unwrap_or_else(|panic| panic::resume_unwind(panic))?);
        }
        Ok(results)
    })?;
    results.sort_unstable_by_key(|&(at, _)| at);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}
