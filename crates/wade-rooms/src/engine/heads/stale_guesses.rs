//! A message behind a missing parent does not bring an old state back (ruling 9).
//!
//! If no witness vouches for the state before it, and that has nothing new to us, the message changes nothing.
//! As a head it would still resolve that state into the present one, which can undo a ban, and only on the servers
//! that were told just that state. So it is [set aside](super::non_members) until its parents come, a witness
//! tells its state, or an event that counts descends from it.
//!
//! A true fork whose parent is lost looks the same. So the message also counts once a further server is seen to
//! count it, since that server's next event would descend from it anyway.

use ruma::ServerName;
use wade_graph::{Event, EventIndex, Graph, Prefix, RoomState, State, cites};

use super::room_heads::Author;
use crate::{
    Result,
    engine::{Engine, receive::authorize::AuthMode},
};

impl Engine {
    /// Whether `event` is another server's message that lacks a parent, and whose state is a guess that
    /// no further server shares.
    pub(crate) fn is_guessed_message(&mut self, event: &Event) -> Result<bool> {
        let meta = self.buffer.meta(event.index)?;
        Ok(meta.supplied_state.is_some()
            && meta.grounds.told.is_none()
            && event.state_key().is_none()
            && self.author(event) == Author::Theirs
            && !self.supplied.shared_guesses.has(&self.buffer.cache, event.index)?
            && self.parents(AuthMode::Full, event)?.is_none())
    }

    /// `teller` has the same state before `event` as was supplied to us. The event's author and the
    /// state's source prove nothing by that.
    pub(crate) fn note_shared_state(
        &mut self,
        event: EventIndex,
        teller: &ServerName,
    ) -> Result<()> {
        let event = self.buffer.event(event)?;
        if event.sender().server_name() != teller
            && self.supplied.unchecked().get(&event.index).is_some_and(|source| source != teller)
            && self.is_guessed_message(&event)?
        {
            self.supplied.shared_guesses.add(&self.buffer.cache, event.index)?;
            if self.buffer.is_from_outside(event.index)? {
                self.reauthorize_from_supplied(event.index)?;
            }
        }
        Ok(())
    }

    /// Whether `guess` differs from the `current` state, and only by what we have had before.
    pub(crate) fn is_stale_guess(&mut self, guess: State, current: State) -> Result<bool> {
        let at_join = self.state_at_start_of(self.log.participation())?;
        let at_join = at_join.map_or(State::EMPTY, RoomState::known);
        let changes = current.diff(&self.buffer, guess, Prefix::ALL)?;
        for change in &changes {
            if let Some(told) = change.new
                && self.buffer.meta(told.event)?.under_full_state.is_none()
                && at_join.get(&self.buffer, told.slot)? != Some(told)
                && !change.old.map_or(Ok(false), |ours| cites(&self.buffer, ours, told))?
            {
                return Ok(false);
            }
        }
        Ok(!changes.is_empty())
    }
}
