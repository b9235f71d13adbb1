//! Reading and tidying what [`crate::tables`] has written, whether or not it has been flushed.

mod citers;
mod finding;
mod reading;
mod warming;

use crate::{Batch, Limits, Result, Store};

impl Store {
    /// Flushes and sweeps until a start has no more to read than a serving store would leave it.
    pub fn tidy(&self) -> Result<()> {
        let limits = Limits { unflushed_bytes: 0, least_swept: 1 << 16, ..Limits::SERVING };
        loop {
            self.within(limits).commit_blocking(Batch::default())?;
            if self.remembered(|memory| memory.ids.unswept <= limits.unswept_ids)? {
                return Ok(());
            }
        }
    }
}
