//! Telling new events from those that may have been here before a disk was lost.

use wade_graph::Event;
use wade_store::rooms::LogIndex;

use crate::{
    Result, View,
    ancestry::{self, Next},
};

impl View {
    /// Whether `event` is, or descends from, one that a client has sent here since the log ended at
    /// `log_end`. One that has come back from a peer has no client's transaction.
    pub fn follows_one_sent_here(&self, event: &Event, log_end: LogIndex) -> Result<bool> {
        let mut is_found = false;
        ancestry::walk(self, [event.hash()], |view, event, meta| {
            if is_found || meta.log_index.is_some_and(|row| row < log_end) {
                return Ok(Next::NoFurther);
            }
            is_found = event.sender().server_name() == view.status.us
                && view.transaction_of(event.index)?.is_some();
            Ok(Next::Parents)
        })?;
        Ok(is_found)
    }
}
