//! The latest ancestor of an event whose state is known, where the event's own is not.
//!
//! If no witness can tell the state before a message, it is read by those who are joined, by the same
//! join, both at that ancestor and now (ruling 16, who reads follows from a state). So it is if the
//! state is merely slow: then we hold every ancestor, and would see a ban among them.

use wade_graph::{Entry, Event, EventIndex};
use wade_store::rooms::PartialGround;

use super::Timeline;
use crate::{Result, ancestry, ancestry::Next, who_reads::is_never_told};

/// How many pending ancestors are looked at for one message.
const MOST_VISITED: usize = 64;

impl Timeline<'_> {
    /// Says whether we hold all the ancestors of the pending `message`, and each of our users has been a
    /// member as they are now since one whose state is known. If so, that is recorded.
    pub(super) fn is_for_our_present_members(&mut self, message: &Event) -> Result<bool> {
        let Some(nearest) = self.ends_of_held_ancestry(message)? else { return Ok(false) };
        let Some(ancestor) = self.base.latest_known_among(nearest)? else { return Ok(false) };
        let Some(then) = self.base.buffer.meta(ancestor)?.state_after_for_reading() else {
            return Ok(false);
        };
        let changes = then.known().diff(
            &self.base.buffer,
            self.present.current.state(),
            self.base.local_prefix(),
        )?;
        let membership = |entry: Option<Entry>| entry?.membership;
        if changes.iter().any(|it| membership(it.old) != membership(it.new)) {
            return Ok(false);
        }
        self.base.buffer.set_known_ancestor(message.index, ancestor)?;
        Ok(true)
    }

    /// Where the ways back from `message` leave the pending events. `None` if one of them ends at a missing
    /// event or a guess. An event that lacks an auth event is not stored, but its ID proves its parents.
    fn ends_of_held_ancestry(&mut self, message: &Event) -> Result<Option<Vec<EventIndex>>> {
        let (mut ends, mut ancestors) = (Vec::new(), Vec::from_iter(message.prev_events()));
        let is_partial = self.base.join.is_partial();
        for next in 0..MOST_VISITED {
            let Some(&id) = ancestors.get(next) else { return Ok(Some(ends)) };
            if let Some((index, meta)) = self.base.buffer.find_meta(id)?
                && (meta.grounds.lacks_no_ancestor && meta.log_index.is_none()
                    || meta.state_after_for_reading().is_some()
                    || is_partial
                        && meta.provisional.is_some()
                        && meta.grounds.partial == PartialGround::BesideJoin)
            {
                ends.push(index);
                continue;
            }
            let Some(waiting) = self.base.pending.get(id) else { break };
            for parent in waiting.event.prev_events() {
                ancestors.extend((!ancestors.contains(&parent)).then_some(parent));
            }
        }
        Ok(None)
    }

    /// Nobody can tell the state before the pending `event`, nor therefore before its pending ancestors.
    pub(crate) fn go_by_known_ancestors(&mut self, event: &Event) -> Result<()> {
        let (mut untold, pending) = (Vec::new(), &self.base.pending);
        ancestry::walk(&mut self.base.buffer, [event.hash()], |_, event, meta| {
            if pending.get(event.id()).is_none() || is_never_told(meta) {
                return Ok(Next::NoFurther);
            }
            untold.push(event.clone());
            Ok(Next::Parents)
        })?;
        // With false depths an event gets an older ancestor than it might, and so fewer readers.
        untold.sort_by_key(|event| event.depth());
        for event in untold {
            let ancestor = self.base.known_ancestor_of(&event)?;
            self.base.buffer.mark_never_told(event.index, ancestor)?;
            self.show_early_if_allowed(event.id())?;
            self.base.pending.look_again(event.id());
            self.base.pending.wake_waiters_of(event.id());
            // A parent that every server has denied may only be late.
            if self.lacks_a_parent(&event)? {
                self.open_gap_before(event.id())?;
            }
        }
        Ok(())
    }
}
