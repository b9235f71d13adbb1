//! Dummy events ahead of our first message in a room whose history is hidden from us.
//!
//! A Synapse that has missed a message from before our join asks us for it, and we withhold our blank
//! copy (ruling 26). It then drops our events until it can take the state behind them instead, which is
//! from the third after the join. So the first two are not our user's.

use ruma::MilliSecondsSinceUnixEpoch;
use wade_graph::{Draft, Graph, Membership};
use wade_store::rooms::OutboxIndex;

use crate::{Error, Result, dummy::dummy_of, engine::Engine};

const DUMMIES: usize = 2;
/// A join and its twenty parents.
const LONGEST_ANNOUNCEMENT: u32 = 21;

impl Engine {
    /// To be called just before `draft` is sent. It is not done at the join, since most who join never speak.
    pub(crate) fn lead_in(&mut self, draft: &Draft, now: MilliSecondsSinceUnixEpoch) -> Result<()> {
        // With only one other server, nobody can have missed that one's messages.
        let needs_it = draft.stated_membership().is_none()
            && self.has_sent_nothing_since_joining()?
            && self.audience.outbox.destinations().servers().nth(1).is_some()
            && !self.outbox().history_is_shared()?;
        for _ in (0..DUMMIES).take_while(|_| needs_it) {
            match self.send(&dummy_of(draft.sender.clone()), None, now) {
                // The user's own event gets its own verdict.
                Err(Error::Unauthorized(_) | Error::PartialState) => break,
                outcome => outcome?,
            };
        }
        Ok(())
    }

    /// Other than the join itself, if we have had to [push that](Self::push_own_join).
    fn has_sent_nothing_since_joining(&mut self) -> Result<bool> {
        let (floor, end) = (self.audience.outbox.floor(), self.audience.outbox.end());
        if end.0 - floor.0 > LONGEST_ANNOUNCEMENT {
            return Ok(false);
        }
        let Some(first) = self.base.latest_join()? else {
            return Ok(false);
        };
        Ok(self.base.buffer.event(first)?.membership() == Some(Membership::Join)
            && (floor == end || self.base.cache().outbox(OutboxIndex(end.0 - 1)..end)? == [first]))
    }
}
