//! The invariants of ARCHITECTURE.md, asserted after each commit in debug builds and in the simulator.
//!
//! A broken one would otherwise show much later, if at all. Each check looks only at the heads and at what
//! the commit has changed, and changes nothing (journal/invariants.md).

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use wade_graph::{Event, EventIndex, Graph, Memo, State};
use wade_store::rooms::{Display, Mark, Verdict};

use crate::{
    Result,
    engine::{
        Engine,
        base::{AuthMode, Merge},
    },
    scratch::Scratch,
};

/// Only in a room of up to so many events are states resolved a second time, since that takes no shortcut.
const MOST_EVENTS_TO_RESOLVE: u32 = 1000;

static ARE_ASSERTED: AtomicBool = AtomicBool::new(cfg!(debug_assertions));

/// Has an optimized build assert the engine's invariants too. It finds a bug at the commit that it spoils, but
/// costs time and panics, so it is for the simulator and not for a server (journal/invariants.md).
pub fn assert_invariants() {
    ARE_ASSERTED.store(true, Relaxed);
}

/// What a commit is about to change.
pub(super) struct Changes {
    earlier: Mark,
    events: BTreeSet<EventIndex>,
}

impl Changes {
    pub(super) fn of(engine: &Engine) -> Option<Self> {
        ARE_ASSERTED.load(Relaxed).then(|| Self {
            earlier: engine.base.log.marked().1,
            events: engine.base.buffer.amended_events().collect(),
        })
    }

    /// Panics if the commit has broken an invariant. A disk that fails meanwhile only ends the checks.
    pub(super) fn check(self, engine: &mut Engine) {
        Committed(engine).check(&self).ok();
    }
}

/// A room that has just been committed.
struct Committed<'a>(&'a mut Engine);

impl Committed<'_> {
    fn check(&mut self, changes: &Changes) -> Result<()> {
        let base = &self.0.base;
        let (earlier, now) = (changes.earlier, base.log.marked().1);
        only_goes_forwards(earlier, now);
        // Verdicts and states are corrected a slice at a time, and the heads only at the end. A resync
        // does that beside the provisional ones.
        if base.agenda.reauth.is_under_way() && !base.join.is_partial() {
            return Ok(());
        }
        for (head, state) in Vec::from_iter(self.0.present.heads.with_states()) {
            self.head_is_accepted(head, state)?;
        }
        if earlier != now {
            self.current_state_is_resolved()?;
        }
        for &event in &changes.events {
            let event = self.0.base.buffer.event(event)?;
            self.is_hidden_if_rejected(&event)?;
            self.has_the_state_of_its_parents(&event)?;
            self.target_is_owed_events_if_joined(&event)?;
        }
        Ok(())
    }

    fn head_is_accepted(&mut self, head: EventIndex, state: State) -> Result<()> {
        let base = &mut self.0.base;
        let meta = base.buffer.meta(head)?;
        let result = base.mode().auth_result(&meta).map(|(result, _)| result);
        // Our join stands in if nothing else is accepted, and an import keeps the other server's heads.
        let is_given = meta.log_index.is_some_and(|row| row <= base.log.floor());
        let is_accepted = result.is_some_and(|it| it.verdict == Verdict::Accepted);
        assert!(is_accepted || is_given, "a head is not accepted: {meta:?}");
        let is_own = result.is_some_and(|it| it.after == state);
        assert!(is_own, "a head has {state:?}, which is not the state after it: {meta:?}");
        Ok(())
    }

    fn current_state_is_resolved(&self) -> Result<()> {
        let (heads, current) = (&self.0.present.heads, &self.0.present.current);
        assert!(
            current.is_interim() || self.resolves_to(&heads.merge(), current.state())?,
            "the current state is not the resolution of the heads {:?}",
            Vec::from_iter(heads.indexes()),
        );
        Ok(())
    }

    fn is_hidden_if_rejected(&mut self, event: &Event) -> Result<()> {
        let base = &mut self.0.base;
        let result = base.buffer.meta(event.index)?.under_full_state;
        if result.is_some_and(|it| it.verdict == Verdict::Rejected)
            && let Some(row) = base.row_of(event.index)?
        {
            assert!(row.display == Display::Hidden, "a rejected event is shown: {}", event.id());
        }
        Ok(())
    }

    fn has_the_state_of_its_parents(&mut self, event: &Event) -> Result<()> {
        let base = &mut self.0.base;
        let meta = base.buffer.meta(event.index)?;
        if let Some(result) = meta.under_full_state
            && meta.supplied_state.is_none()
            && meta.log_index > Some(base.log.floor())
            && !base.join.is_partial()
            && let Some(parents) = self.0.judge().parents(AuthMode::Full, event)?
        {
            let follows = self.resolves_to(&parents.states, result.before)?;
            assert!(follows, "a state does not follow from the parents: {}", event.id());
        }
        Ok(())
    }

    fn target_is_owed_events_if_joined(&self, event: &Event) -> Result<()> {
        let (base, destinations) = (&self.0.base, self.0.audience.outbox.destinations());
        let state = base.state(&self.0.present);
        if let Some(server) = event.target().map(|user| user.server_name())
            && server != base.identity.server_name
            && !state.is_partial()
        {
            let agree =
                destinations.contains(server) == (state.known_on(&base.buffer, server)?.joined > 0);
            assert!(agree, "the destinations and the members differ about {server}");
        }
        Ok(())
    }

    /// By the whole algorithm, and with nothing that the engine remembers of earlier merges.
    fn resolves_to(&self, merge: &Merge, state: State) -> Result<bool> {
        let base = &self.0.base;
        let mut scratch = Scratch::over(base.cache());
        let resolved = match *merge.states() {
            [] => State::EMPTY,
            [only] => only,
            _ if base.buffer.events_end().0 > MOST_EVENTS_TO_RESOLVE => return Ok(true),
            _ => merge.resolve(&Memo::default(), &scratch, base.version)?.write(&mut scratch)?,
        };
        Ok(resolved == state || resolved.digest(&scratch)? == state.digest(&scratch)?)
    }
}

/// A sync is the difference between two marks.
fn only_goes_forwards(earlier: Mark, now: Mark) {
    let has_joined = earlier.log_end.participation() < now.log_end.participation();
    assert!(
        earlier.log_end <= now.log_end
            && earlier.withdrawals <= now.withdrawals
            && (earlier.state.is_partial() || !now.state.is_partial() || has_joined),
        "the room has gone back from {earlier:?} to {now:?}",
    );
}
