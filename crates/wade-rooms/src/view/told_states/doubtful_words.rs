//! A witness's word that would open a message to more readers than our own graph allows.
//!
//! Reading goes by a state as it was told (ruling 16, who reads follows from a state). But a witness may
//! lie, and a plain one passes on whatever a member has told it. Where our own events speak against its
//! word, that counts only as a guess.

use wade_graph::{AuthEvents, Event, Graph, Prefix, State, resolve};

use crate::{
    Result, View,
    join_boundary::seems_newer,
    more_readers::{access, admits_more_readers},
    our_join::known_state_after,
    scratch::Scratch,
};

impl View {
    /// Whether `told` lets in a reader who came after `event`, or whom its known parents keep out.
    pub(super) fn opens_too_much(&self, event: &Event, told: State) -> Result<bool> {
        let (version, scratch) = (self.version(), &mut Scratch::over(&self.cache));
        let earlier = match &self.states_of_parents(event, known_state_after)?[..] {
            [] => {
                let join = self.latest_join()?.map(|join| self.meta(join)).transpose()?;
                let Some(result) = join.and_then(|it| it.under_full_state) else {
                    return Ok(false);
                };
                result.before
            }
            parents => {
                let known = resolve(scratch, version, parents)?.write(scratch)?;
                if admits_more_readers(scratch, version, known, told)? {
                    return Ok(true);
                }
                known
            }
        };
        // Beside a backdated event, every change seems to have come later.
        if AuthEvents::load(self, &event.auth)?.iter().any(|it| it.depth() >= event.depth()) {
            return Ok(false);
        }
        for change in earlier.diff(scratch, told, Prefix::MEMBERS)? {
            if let Some(new) = change.new.filter(|_| access(change.new) > access(change.old))
                && seems_newer(&*self.event(new.event)?, event)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
