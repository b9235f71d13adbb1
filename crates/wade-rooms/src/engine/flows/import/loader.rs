//! Building a room from events in a file. See [`crate::Import`].

use std::sync::Arc;

use roaring::RoaringBitmap;
use ruma::events::TimelineEventType;
use wade_graph::{Edits, Event, State, Verified};
use wade_store::rooms::{LogIndex, Verdict};

use crate::{
    Result,
    engine::{
        Engine,
        base::{Arrival, AuthMode, Basis, Behind, Heads},
    },
};

/// A longer chain of state events is added to the graph even if no message follows it.
const RUN_LIMIT: usize = 1000;

/// State events between absent messages are stored as outliers, and added to the state together.
/// Adding them to the graph would write a state for each, which nobody could ask for.
pub(crate) struct Loader {
    engine: Engine,
    /// State events that each follow an earlier one, since the last absent parent.
    run: Vec<Arc<Event>>,
    /// The effect of the runs that led nowhere.
    skipped: Edits,
    rejected: u64,
}

impl Loader {
    pub(crate) fn new(engine: Engine) -> Self {
        Self { engine, run: Vec::new(), skipped: Edits::new(), rejected: 0 }
    }

    pub(crate) fn add(&mut self, event: Verified) -> Result<()> {
        if self.engine.base.buffer.find(event.id())?.is_some() {
            return Ok(());
        }
        let event = self.engine.judge().store_outlier(event)?;
        let is_in_run = |id| self.run.iter().any(|earlier| earlier.id() == id);
        if !event.prev_events().iter().any(is_in_run) {
            if has_rivals(&self.run) {
                self.add_run()?
            } else {
                self.skip_run()?
            }
            if self.skipped.is_empty() && self.is_rooted(&event)? {
                return self.add_to_graph(&event);
            }
        }
        let may_be_skipped = event.state_key().is_some();
        self.run.push(event);
        if !may_be_skipped || self.run.len() == RUN_LIMIT { self.add_run() } else { Ok(()) }
    }

    fn is_rooted(&mut self, event: &Event) -> Result<bool> {
        Ok(!event.prev_events().is_empty()
            && self.engine.judge().parents(AuthMode::Full, event)?.is_some())
    }

    fn skip_run(&mut self) -> Result<()> {
        for event in std::mem::take(&mut self.run) {
            if self.engine.base.buffer.meta(event.index)?.is_rejected() {
                self.rejected += 1;
            } else {
                self.skipped.extend(event.entry().map(|entry| (entry.slot, Some(entry))));
            }
        }
        Ok(())
    }

    fn add_run(&mut self) -> Result<()> {
        std::mem::take(&mut self.run).iter().try_for_each(|event| self.add_to_graph(event))
    }

    fn add_to_graph(&mut self, event: &Event) -> Result<()> {
        let engine = &mut self.engine;
        let derived =
            engine.judge().derive_now(AuthMode::Full, event)?.filter(|_| self.skipped.is_empty());
        let is_first = engine.base.log.end() == LogIndex::MIN;
        let basis = match derived.filter(|_| !is_first) {
            Some(basis) => basis,
            None => {
                let current = if is_first {
                    State::EMPTY
                } else {
                    engine.base.resolve_now(&engine.present.heads.merge())?
                };
                let so_far = engine.base.edit_state(current, std::mem::take(&mut self.skipped))?;
                if is_first {
                    engine.begin_participation(event, so_far)?;
                }
                engine.present.current.set(so_far);
                engine.base.log.join_boundary_mut().reach(event);
                engine.present.heads.replace(Heads::default(), Behind::new());
                if !is_first {
                    engine.timeline().record_skip(event);
                }
                engine.base.buffer.set_told_state(event.index, Some(so_far))?;
                Basis::firm(so_far)
            }
        };
        let auth_result = engine.add_to_graph(event, basis, Arrival::Pushed)?;
        self.rejected += u64::from(auth_result.verdict == Verdict::Rejected);
        Ok(())
    }

    /// Writes out events and states, but nothing that would make the room appear.
    pub(crate) fn commit(&mut self) -> Result<()> {
        self.engine.timeline().flush_sender_order_if_due();
        self.engine.base.agenda.history_order.skip_import();
        self.engine.base.agenda.gap_notices.skip_import();
        self.engine.base.buffer.commit().map(drop)
    }

    /// Makes the room appear, and gives its state and how many events were rejected.
    pub(crate) fn finish(&mut self) -> Result<(State, u64)> {
        self.add_run()?;
        let engine = &mut self.engine;
        let state = engine.base.resolve_now(&engine.present.heads.merge())?;
        engine.present.current.set(state);
        engine.base.log.end_import();
        engine.base.agenda.history_order.skip_import();
        engine.base.agenda.gap_notices.skip_import();
        engine.base.agenda.reauth.cancel();
        let floor = engine.base.log.floor();
        engine.judge().checkpoint_if_due(floor, None);
        let servers = engine.outbox().servers_in(state)?;
        engine.outbox().replace_destinations(servers, |_| true);
        engine.announce()?;
        engine.refresh_current()?;
        engine.register();
        engine.commit()?;
        Ok((engine.present.current.state(), self.rejected))
    }
}

/// Whether its forks must be resolved, because an event may undo one that it does not follow.
fn has_rivals(run: &[Arc<Event>]) -> bool {
    let mut ancestors: Vec<RoaringBitmap> = Vec::new();
    for event in run {
        let earlier = || (0..).zip(run).take(ancestors.len());
        let mut its = RoaringBitmap::new();
        for (at, _) in earlier().filter(|(_, e)| event.prev_events().iter().any(|id| id == e.id()))
        {
            its |= &ancestors[at as usize];
            its.insert(at);
        }
        let mut others = earlier().filter(|&(at, _)| !its.contains(at)).map(|(_, other)| other);
        if others.any(|other| may_undo(event, other) || may_undo(other, event)) {
            return true;
        }
        ancestors.push(its);
    }
    false
}

fn may_undo(event: &Event, other: &Event) -> bool {
    event.slot() == other.slot()
        || match event.kind() {
            TimelineEventType::RoomMember => {
                event.target() == Some(other.sender()) || is_let_in(other)
            }
            // Nobody needs a level to join or to leave, unless another lets them in.
            TimelineEventType::RoomPowerLevels => {
                other.target() != Some(other.sender()) || is_let_in(other)
            }
            TimelineEventType::RoomJoinRules | TimelineEventType::RoomThirdPartyInvite => true,
            _ => false,
        }
}

fn is_let_in(event: &Event) -> bool {
    event.content().get().contains("join_authorised_via_users_server")
}
