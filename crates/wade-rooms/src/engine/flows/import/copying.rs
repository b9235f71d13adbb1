//! Building a room from another homeserver's verdicts and states. See [`crate::RoomCopy`].

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use ruma::{EventId, OwnedEventId, OwnedServerName, OwnedUserId};
use wade_graph::{
    AuthEvents, Edits, Entry, Event, EventIndex, Graph, Membership, Prefix, Slot, State,
    Unauthorized, Verified,
};
use wade_store::{
    Batch, StreamPosition,
    rooms::{AuthResult, Display, LogIndex, Mark, Verdict},
};

use crate::{
    Error, Result,
    engine::{
        Engine,
        base::{AuthMode, Author, Basis, Behind, Demand, FRONTIER_LIMIT, Heads, Predecessors},
    },
    is_dummy,
};

/// How an event reached the other homeserver's timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reception {
    /// As news, which a sync token at or after this reserved position has seen. Without one, it has
    /// come with the room, for clients and for retention alike.
    Live(Option<StreamPosition>),
    Backfilled,
    SoftFailed,
}

/// What the other homeserver knows of an event in its timeline.
#[derive(Clone, Copy, Debug)]
pub struct Placement {
    pub reception: Reception,
    pub state_after: State,
    /// What had its slot in the state before it. For a backfilled event, which may first have been
    /// an outlier, `None` can also mean that this was not recorded.
    pub replaces: Option<Entry>,
}

pub(crate) struct Copier {
    engine: Engine,
    /// Whether the present participation has only backfilled events so far.
    is_all_backfilled: bool,
    /// The missing parents at the start of the present participation.
    frontier: Vec<OwnedEventId>,
    /// What is missing before each rejected or soft-failed event, until one that counts follows it.
    missing_before_hidden: HashMap<LogIndex, Vec<OwnedEventId>>,
    last_mark: Option<(StreamPosition, Mark)>,
    /// Where each of our users last stopped being joined.
    departures: HashMap<OwnedUserId, Mark>,
}

impl Copier {
    pub(crate) fn new(engine: Engine) -> Self {
        Self {
            engine,
            is_all_backfilled: true,
            frontier: Vec::new(),
            missing_before_hidden: HashMap::new(),
            last_mark: None,
            departures: HashMap::new(),
        }
    }

    pub(crate) fn engine(&mut self) -> &mut Engine {
        &mut self.engine
    }

    pub(crate) fn graph(&self) -> &impl Graph<Error = Error> {
        &self.engine.base.buffer
    }

    pub(crate) fn batch(&mut self) -> &mut Batch {
        &mut self.engine.base.buffer.batch
    }

    pub(crate) fn find(&mut self, id: &EventId) -> Result<Option<Arc<Event>>> {
        let buffer = &mut self.engine.base.buffer;
        buffer.find(id)?.map(|index| buffer.event(index)).transpose()
    }

    /// Also gives the reason why our own rules would reject an event that is to be accepted.
    pub(crate) fn store(
        &mut self,
        event: Verified,
        verdict: Verdict,
    ) -> Result<(Arc<Event>, Option<Unauthorized>)> {
        let engine = &mut self.engine;
        let auth = engine.judge().stored_authorizers(&event)?;
        let event = engine.judge().store_event(event, auth, Demand::Soon)?;
        let is_rejected = verdict == Verdict::Rejected;
        if engine.base.buffer.meta(event.index)?.fails_auth_events == is_rejected {
            return Ok((event, None));
        }
        engine.base.buffer.set_fails_auth_events(event.index, is_rejected)?;
        let objection = engine.judge().check_cited(&event, &event.auth)?.err();
        Ok((event, objection))
    }

    /// Gives a stored event the next row of the log.
    pub(crate) fn append(&mut self, event: &Event, placement: Placement) -> Result<()> {
        let Placement { reception, state_after: after, .. } = placement;
        let is_rejected = self.engine.base.buffer.meta(event.index)?.fails_auth_events;
        let verdict = if is_rejected { Verdict::Rejected } else { Verdict::Accepted };
        let before = if is_rejected { after } else { self.state_before(event, placement)? };
        let counts = !is_rejected && reception != Reception::SoftFailed;
        let missing = self.missing_before(event)?;
        if counts || self.engine.base.log.end() == LogIndex::MIN {
            self.follow_gaps(event, missing, before, reception)?;
        } else if !missing.is_empty() {
            self.missing_before_hidden.insert(self.engine.base.log.end(), missing);
        }

        let (row, engine) = (self.engine.base.log.end(), &mut self.engine);
        engine.judge().checkpoint_if_due(row, None);
        engine
            .base
            .buffer
            .set_under_full_state(event.index, AuthResult { verdict, before, after })?;
        // The other server's heads leave out soft-failed events, and ours must be the same.
        engine.base.buffer.set_below_join(event.index, reception == Reception::SoftFailed)?;
        engine.judge().record_reliance(event, row)?;
        let display = match reception {
            _ if !counts || is_dummy(event) => Display::Hidden,
            Reception::Live(_) => Display::Live,
            _ => Display::Quiet,
        };
        engine.present.current.set(before);
        if engine.timeline().append(event, display)? == Display::Live {
            engine.timeline().record_shown(event, row)?;
        }
        if !counts {
            return Ok(());
        }

        engine.present.current.set(after);
        self.advance_heads(event, after)?;
        self.record_departure(event, before)?;
        if let Reception::Live(Some(position)) = reception {
            self.mark(position, row);
        }
        Ok(())
    }

    /// A parent's own state is used where it is the same, so that the two share all their nodes.
    fn state_before(&mut self, event: &Event, placement: Placement) -> Result<State> {
        let (buffer, after) = (&mut self.engine.base.buffer, placement.state_after);
        let Some(slot) = event.slot() else { return Ok(after) };
        let recorded = placement.replaces.filter(|entry| entry.slot == slot);
        let is_unknown = recorded.is_none() && placement.reception == Reception::Backfilled;
        for parent in event.prev_events() {
            let parent = buffer.find_meta(parent)?.and_then(|(_, meta)| meta.under_full_state);
            if let Some(AuthResult { after: state, .. }) = parent
                && let [change] = &state.diff(buffer, after, Prefix::ALL)?[..]
                && change.slot == slot
                && (is_unknown || change.old == recorded)
            {
                return Ok(state);
            }
        }
        let replaced = match is_unknown {
            true => AuthEvents::load(buffer, &event.auth)?.in_slot(slot).and_then(|it| it.entry()),
            false => recorded,
        };
        after.edited(buffer, Edits::from([(slot, replaced)]))
    }

    /// Its parents that are not in the log, and those of any parents that do not count.
    fn missing_before(&mut self, event: &Event) -> Result<Vec<OwnedEventId>> {
        let mut missing = BTreeSet::new();
        for parent in event.prev_events() {
            match self.engine.base.buffer.find_meta(parent)?.and_then(|(_, meta)| meta.log_index) {
                Some(row) => {
                    missing.extend(self.missing_before_hidden.remove(&row).unwrap_or_default())
                }
                None => missing.extend([parent.clone()]),
            }
        }
        Ok(Vec::from_iter(missing))
    }

    /// Begins a participation wherever history is missing, so that backfill puts it in its place,
    /// and where live events follow backfilled ones, as they do after a join.
    fn follow_gaps(
        &mut self,
        event: &Event,
        mut missing: Vec<OwnedEventId>,
        before: State,
        reception: Reception,
    ) -> Result<()> {
        let (engine, is_live) = (&mut self.engine, matches!(reception, Reception::Live(_)));
        let lacks_a_parent = !missing.is_empty();
        missing.retain(|id| !self.frontier.contains(id));
        if let Some(arrived) = self.frontier.iter().position(|id| id == event.id()) {
            self.frontier.remove(arrived);
            engine.history().replace_frontier(&self.frontier)?;
        }
        // The parents of a deeper event may descend from what follows the last gap.
        let shares_last_gap = !self.frontier.is_empty()
            && event.depth() <= engine.base.log.join_boundary().depth.saturating_add(1)
            && self.frontier.len() + missing.len() <= FRONTIER_LIMIT;
        let follows_gap = !missing.is_empty() && !shares_last_gap;
        if engine.base.log.end() == LogIndex::MIN
            || follows_gap
            || is_live && self.is_all_backfilled
        {
            // Otherwise they would be offered to peers as tips.
            engine.present.heads.replace(Heads::default(), Behind::new());
            engine.begin_participation(event, before)?;
            engine.timeline.sender_order.forget_carried();
            (self.frontier, self.is_all_backfilled) = (missing, !is_live);
            return engine.history().replace_frontier(&self.frontier);
        }
        if lacks_a_parent {
            engine.timeline().record_skip(event);
            self.frontier.splice(..0, missing);
            engine.history().replace_frontier(&self.frontier)?;
        }
        Ok(())
    }

    /// These heads serve only the checkpoints, at which old history is later made to expire.
    fn advance_heads(&mut self, event: &Event, after: State) -> Result<()> {
        let (buffer, heads) = (&mut self.engine.base.buffer, &mut self.engine.present.heads);
        let predecessors = Predecessors::of(buffer, heads, AuthMode::Full, event, LogIndex::MAX)?;
        heads.supersede(&predecessors);
        if heads.is_full() {
            **heads = Heads::default();
        }
        if !heads.behind().contains(&event.hash()) {
            heads.add(event.index, Basis::firm(after), Author::Theirs, &predecessors);
        }
        Ok(())
    }

    fn record_departure(&mut self, event: &Event, before: State) -> Result<()> {
        let engine = &self.engine;
        if let (Some(user), Some(slot)) = (event.target(), event.slot())
            && user.server_name() == engine.base.identity.server_name
            && event.membership() != Some(Membership::Join)
            && before.get(&engine.base.buffer, slot)?.and_then(|it| it.membership)
                == Some(Membership::Join)
        {
            self.departures.insert(user.to_owned(), engine.base.mark(&engine.present));
        }
        Ok(())
    }

    /// Marks the room as it is after the live event in `row`. The position just before that event
    /// is a pagination token too, from which all earlier rows must be reached.
    fn mark(&mut self, position: StreamPosition, row: LogIndex) {
        let Engine { base, present, .. } = &self.engine;
        let (room, now) = (base.cache().number, base.mark(present));
        let nothing = Mark { state: AuthMode::Full.knowing(State::EMPTY), ..now };
        let earlier = self.last_mark.replace((position, now)).map_or(nothing, |(_, mark)| mark);
        if earlier.log_end != row {
            let just_before = StreamPosition(position.0.saturating_sub(1));
            self.batch().set_past_mark(room, just_before, Mark { log_end: row, ..earlier });
        }
        self.batch().set_past_mark(room, position, now);
    }

    /// Takes the other server's heads, unless none of them is in the log, and resolves their states.
    pub(crate) fn set_heads(&mut self, ids: &[OwnedEventId]) -> Result<State> {
        let (engine, mut heads) = (&mut self.engine, Heads::default());
        for id in ids {
            if let Some((index, meta)) = engine.base.buffer.find_meta(id)?
                && let Some(result) = meta.under_full_state
            {
                // Any of them may follow an event of our users, so their next must cite them all.
                heads.add(index, Basis::firm(result.after), Author::Ours, &Predecessors::default());
            }
        }
        if heads.indexes().next().is_some() {
            *engine.present.heads = heads;
        }
        let state = engine.base.resolve_now(&engine.present.heads.merge())?;
        engine.present.current.set(state);
        engine.judge().check_create(state)?;
        Ok(state)
    }

    /// Writes out events and states, but nothing that would make the room appear.
    pub(crate) fn commit(&mut self) -> Result<()> {
        self.engine.timeline().flush_sender_order_if_due();
        self.engine.base.agenda.history_order.skip_import();
        self.engine.base.agenda.gap_notices.skip_import();
        self.engine.base.buffer.commit().map(drop)
    }

    /// Makes the room appear. Each server is owed the `undelivered` events from its index on.
    pub(crate) fn finish(
        mut self,
        undelivered: &[EventIndex],
        owed: &BTreeMap<OwnedServerName, usize>,
    ) -> Result<()> {
        let engine = &mut self.engine;
        let (room, state) = (engine.base.cache().clone(), engine.present.current.state());
        engine.base.log.end_import();
        engine.older.import_holes.skip_scan();
        engine.base.agenda.history_order.skip_import();
        engine.base.agenda.gap_notices.skip_import();
        engine.base.agenda.reauth.cancel();
        let floor = engine.base.log.floor();
        engine.judge().checkpoint_if_due(floor, None);
        engine.outbox().push_out_backlog(undelivered, owed)?;
        let servers = engine.outbox().servers_in(state)?;
        engine.outbox().replace_destinations(servers, |_| false);
        engine.announce()?;
        for (user, departure) in self.departures {
            let member = state.event(&engine.base.buffer, Slot::member(&user))?;
            let membership = member.as_ref().and_then(|event| event.membership());
            engine.base.buffer.batch.set_membership(
                &user,
                &room.id,
                membership.unwrap_or(Membership::Leave),
                member.as_ref().map(|event| event.id()),
                Some(departure),
            );
        }
        // A client that has seen the last event has the resolved state, and nothing is news to it.
        if let Some((position, _)) = self.last_mark {
            let mark = engine.base.mark(&engine.present);
            engine.base.buffer.batch.set_past_mark(room.number, position, mark);
        }
        engine.register();
        engine.commit()
    }
}

#[cfg(test)]
impl Engine {
    /// A parent that seems to have a row opens no gap.
    pub(crate) fn pretend_row(&mut self, event: EventIndex, row: Option<LogIndex>) {
        self.base.buffer.pretend_row(event, row).unwrap();
    }
}
