//! Moving events from the spool into the room.

use wade_limits::memory;
use wade_store::rooms::Spooled;

use crate::{
    Error, Result,
    engine::{Engine, base::Arrival},
};

impl Engine {
    /// Says whether the event was taken. If so, the same commit removes it from the spool.
    pub(crate) fn receive_spooled(&mut self, spooled: &Spooled) -> Result<bool> {
        match self.receive(vec![spooled.event.clone()], &spooled.origin, Arrival::Pushed) {
            Err(Error::Busy) => return Ok(false),
            outcome => outcome?,
        }
        match self.base.pending.get(spooled.event.id()) {
            Some(_) => self.unapplied().note_progress(),
            None => self.unapplied().note_unwanted(&spooled.event),
        }
        // An event is charged for what it lacks only when it is looked at, so a page can overrun a quota
        // that has shrunk. Otherwise that is left to the writer, which lets our users' sends go between.
        if memory::is_short() {
            self.advance(spooled.event.id())?;
        }
        let room = self.base.cache().number;
        self.base.buffer.batch.unspool(room, spooled.key);
        Ok(true)
    }
}
