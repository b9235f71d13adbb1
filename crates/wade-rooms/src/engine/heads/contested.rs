//! Whether a tip that is [set aside](super::non_members) would change the state (ruling 31).
//!
//! Two servers that put each other out in a partition each see just what they would if the other were
//! citing old parents on purpose. No rule can pick the true side, so each keeps its own, and flags it.

use std::collections::{BTreeMap, BTreeSet};

use wade_graph::{Digest, EventIndex};

use super::{merge_queue::Payer, resolve::Merge, tips::strangers};
use crate::{Result, engine::Engine};

/// What counting a tip would do to the state.
enum Effect {
    Nothing,
    Change,
    /// This is being resolved in the background, to be compared with the state of that time.
    Awaited(Merge, Digest),
}

#[derive(Default)]
pub(crate) struct Contest {
    effects: BTreeMap<EventIndex, Effect>,
}

impl Contest {
    pub(crate) fn is_open(&self) -> bool {
        self.effects.values().any(|effect| !matches!(effect, Effect::Nothing))
    }
}

impl Engine {
    /// Weighs `tips` against the current state. A costly resolution is made once for each, since an
    /// outsider could otherwise have it repeated at every change of state.
    pub(super) fn weigh_outside_tips(&mut self, tips: &BTreeSet<EventIndex>) -> Result<()> {
        let mut earlier = std::mem::take(&mut self.outsiders.contest.effects);
        let current = self.current.state().digest(&self.buffer)?;
        let mut is_open = false;
        for &tip in tips {
            let earlier = earlier.remove(&tip);
            // One is enough for the flag.
            let effect = if is_open { earlier } else { Some(self.weigh(tip, current, earlier)?) };
            is_open |= effect.as_ref().is_some_and(|it| matches!(it, Effect::Change));
            self.outsiders.contest.effects.extend(effect.map(|effect| (tip, effect)));
        }
        Ok(())
    }

    fn weigh(
        &mut self,
        tip: EventIndex,
        current: Digest,
        earlier: Option<Effect>,
    ) -> Result<Effect> {
        let merge = self.merge_of(&Vec::from_iter(self.heads.indexes().chain([tip])))?;
        Ok(match self.resolve_if_cheap(&merge)? {
            Some(state) if state.digest(&self.buffer)? == current => Effect::Nothing,
            Some(_) => Effect::Change,
            None => earlier.unwrap_or(Effect::Awaited(merge, current)),
        })
    }

    /// Takes in the resolutions that have come back, and asks for the others.
    pub(super) fn follow_contest(&mut self) -> Result<()> {
        for effect in self.outsiders.contest.effects.values_mut() {
            let Effect::Awaited(merge, then) = effect else { continue };
            match self.merges.known(merge) {
                Some(state) if state.digest(&self.buffer)? == *then => *effect = Effect::Nothing,
                Some(_) => *effect = Effect::Change,
                None => self.merges.request(Payer::Server(strangers().into()), merge.clone(), None),
            }
        }
        Ok(())
    }
}
