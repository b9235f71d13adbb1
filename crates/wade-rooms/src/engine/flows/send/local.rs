//! Events that this server makes, and answers for delivering.

use std::{collections::HashMap, sync::Arc};

use ruma::{
    CanonicalJsonObject, MilliSecondsSinceUnixEpoch, OwnedEventId, RoomId, UserId,
    events::{StateEventType, TimelineEventType},
};
use tokio::sync::oneshot;
use wade_graph::{
    AuthEvents, Citations, Draft, Event, EventIndex, Graph, Identity, Lookup, Membership, Pdu,
    RoomState, RoomVersion, Slot, State, Unauthorized, Verified, repeats_first_join,
};
use wade_store::{Batch, rooms::ClientTransaction};

use crate::{
    Error, Result,
    cache::ReadCache,
    dating,
    engine::{
        Engine,
        base::{Arrival, Basis, MAX_PARENTS, Part, Payer, Waiter},
    },
    is_dummy,
};

pub(crate) fn create_event(
    version: RoomVersion,
    creator: &UserId,
    mut content: CanonicalJsonObject,
    now: MilliSecondsSinceUnixEpoch,
    identity: &Identity,
) -> Result<Verified> {
    let rules = &version.rules().authorization;
    content.insert("room_version".to_owned(), version.id().as_str().into());
    content.remove("creator");
    if !rules.use_room_create_sender {
        content.insert("creator".to_owned(), creator.as_str().into());
    }
    let room_id =
        (!rules.room_create_event_id_as_room_id).then(|| RoomId::new_v1(&identity.server_name));
    let (sender, kind) = (creator.to_owned(), TimelineEventType::RoomCreate);
    let draft = Draft { sender, kind, state_key: Some(String::new()), content };
    let citations =
        Citations { prev_events: vec![], auth_events: vec![], depth: 1, origin_server_ts: now };
    Ok(draft.sign(version, room_id.as_deref(), &citations, identity)?)
}

/// The client transactions since the last commit, with the event that each made.
#[derive(Default)]
pub(crate) struct Transactions(HashMap<ClientTransaction, EventIndex>);

impl Part for Transactions {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        for (transaction, event) in self.0.drain() {
            batch.add_transaction(cache.number, event, transaction);
        }
    }
}

impl Engine {
    /// Fills an empty room with its first events.
    pub(crate) fn found(
        &mut self,
        create: Verified,
        drafts: &[Draft],
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<()> {
        self.judge().check_cited(&create, &[])??;
        let create = self.judge().store_outlier(create)?;
        self.begin_participation(&create, State::EMPTY)?;
        self.add_to_graph(&create, Basis::firm(State::EMPTY), Arrival::Pushed)?;
        self.announce()?;
        drafts.iter().try_for_each(|draft| self.send(draft, None, now).map(drop))
    }

    pub(crate) fn send(
        &mut self,
        draft: &Draft,
        transaction: Option<ClientTransaction>,
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<OwnedEventId> {
        if let Some(made) = self.made_by(transaction.as_ref())? {
            return Ok(made);
        }
        let event = self.build(draft, now)?;
        self.send_built(event, transaction)
    }

    /// [`Self::send`] for a caller who knows what the transaction has `made` so far.
    pub(crate) fn send_unless(
        &mut self,
        made: Option<EventIndex>,
        draft: &Draft,
        transaction: ClientTransaction,
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<OwnedEventId> {
        if let Some(made) = made {
            return Ok(self.base.buffer.event(made)?.id().to_owned());
        }
        let event = self.build(draft, now)?;
        self.send_built(event, Some(transaction))
    }

    /// The event that a transaction made, if it has been seen before.
    pub(crate) fn made_by(
        &self,
        transaction: Option<&ClientTransaction>,
    ) -> Result<Option<OwnedEventId>> {
        let Some(transaction) = transaction else { return Ok(None) };
        let made = match self.transactions.0.get(transaction) {
            Some(&index) => Some(index),
            None => self
                .base
                .cache()
                .store
                .event_of_transaction(self.base.cache().number, transaction)?,
        };
        made.map(|index| Ok(self.base.buffer.event(index)?.id().to_owned())).transpose()
    }

    pub(crate) fn send_built(
        &mut self,
        event: Verified,
        transaction: Option<ClientTransaction>,
    ) -> Result<OwnedEventId> {
        let event = self.admit(event)?;
        if let Some(transaction) = transaction {
            self.transactions.0.insert(transaction, event.index);
        }
        Ok(event.id().to_owned())
    }

    pub(crate) fn replace(
        &mut self,
        old: EventIndex,
        draft: &Draft,
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<Option<OwnedEventId>> {
        self.would_replace(old, draft)?.then(|| self.send(draft, None, now)).transpose()
    }

    pub(crate) fn would_replace(&self, old: EventIndex, draft: &Draft) -> Result<bool> {
        let current =
            draft.slot().map(|slot| self.present.current.state().get(&self.base.buffer, slot));
        Ok(current.transpose()?.flatten().is_some_and(|entry| entry.event == old))
    }

    pub(crate) fn build(
        &mut self,
        draft: &Draft,
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<Verified> {
        if draft.kind == TimelineEventType::RoomCreate {
            return Err(wade_graph::Unauthorized("a room is created only once".to_owned()).into());
        }
        let all = self.present.heads.to_cite();
        let merge = self.judge().merge_of(&all)?;
        let is_costly = self.heads().resolve_heads_if_cheap(&merge)?.is_none();
        // Resolving them here stops the room, which one that is behind cannot afford.
        let is_behind =
            self.base.pending.ready() > 0 || self.timeline.stalled.behind_until().is_some();
        let must_merge = self.present.current.is_hopeless() && !is_behind;
        if is_costly && !must_merge || self.base.agenda.merges.is_deep_fork_arriving() {
            // A deep fork is being resolved. Meanwhile our users carry on along their own side.
            // If there are more heads than an event can cite, nothing else would resolve these.
            if is_costly
                && !self.present.current.is_interim()
                && self.base.agenda.merges.is_idle(&Payer::Heads)
            {
                self.base.agenda.merges.request(Payer::Heads, merge, None);
            }
            let own_side = self.build_after(&self.present.heads.to_follow(), draft, now);
            if !matches!(own_side, Err(Error::Unauthorized(_))) {
                return own_side;
            }
        }
        let all = self.heads().with_harmless_outsiders(all)?;
        self.build_after(&all, draft, now)
    }

    pub(super) fn build_after(
        &mut self,
        parents: &[EventIndex],
        draft: &Draft,
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<Verified> {
        self.outbox().ensure_may_sign(draft)?;
        let (mode, mut parents) = (self.base.mode(), parents.to_vec());
        if let Some(last_event) = self.uncited_last_event(&draft.sender, &parents)? {
            parents.truncate(MAX_PARENTS - 1);
            parents.push(last_event);
        }
        let before = self.judge().state_after(&parents)?;
        let parents = parents.iter().map(|&parent| self.base.buffer.event(parent));
        let parents = parents.collect::<Result<Vec<_>>>()?;
        let source = self.base.join.confirmed_state().unwrap_or(before);
        let slots = self.slots_to_cite(draft)?;
        let actual = self.auth_events_in(mode.knowing(source), &slots)?;

        // A template also tells its user's server which membership and settings we count, so it has the true ones.
        let is_template = draft.sender.server_name() != self.base.identity.server_name;
        let older = if is_template && !self.base.supplied.awaits_witnesses() {
            actual.clone()
        } else {
            self.outbox().without_unchecked_auth(draft, &actual)?
        };
        let mut cited =
            self.judge().without_unconfirmed_auth(&older, draft.slot().filter(|_| is_template))?;
        let (state, us) = (self.present.current.state(), &self.base.identity.server_name);
        let date = match draft.slot().filter(|_| !is_template) {
            Some(slot) => dating::of_state_event(
                &self.base.buffer,
                state,
                &self.base.evidence.unproven,
                slot,
                us,
                now,
            )?,
            None => now,
        };
        let mut event = self.sign(draft, &parents, &cited, date)?;
        // If only an unconfirmed auth event allows it, the user has no right without that one.
        for fallback in [older, actual] {
            if !cited.same_as(&fallback) && cited.check_cited(self.base.version, &event).is_err() {
                (event, cited) = (self.sign(draft, &parents, &fallback, date)?, fallback);
            }
        }

        // The current state has the last word, even if it is provisional (ruling 5). If only the
        // confirmed state objects, the user may well be right, and we cannot know yet.
        let current = self.auth_events_in(self.base.state(&self.present), &slots);
        current?.check(self.base.version, &event)?;
        let is_levels = draft.slot() == Some(Slot::of(StateEventType::RoomPowerLevels));
        match cited.check_cited(self.base.version, &event) {
            Err(_) if self.base.join.is_partial() => Err(Error::PartialState),
            // All that our users sign afterwards cites the levels, and would be rejected with them.
            Ok(())
                if is_levels
                    && (self.base.join.is_partial() || self.base.supplied.awaits_witnesses()) =>
            {
                Err(Error::PartialState)
            }
            checked => Ok(checked.map(|()| event)?),
        }
    }

    fn sign(
        &self,
        draft: &Draft,
        parents: &[Arc<Event>],
        cited: &AuthEvents,
        now: MilliSecondsSinceUnixEpoch,
    ) -> Result<Verified> {
        let is_implied = |event: &Event| {
            self.base.version.rules().authorization.room_create_event_id_as_room_id
                && *event.kind() == TimelineEventType::RoomCreate
        };
        let stated = cited.iter().filter(|event| !is_implied(event));
        let citations = Citations {
            prev_events: parents.iter().map(|parent| parent.id().to_owned()).collect(),
            auth_events: stated.map(|event| event.id().to_owned()).collect(),
            depth: parents.iter().map(|parent| parent.depth()).max().unwrap_or(0) + 1,
            origin_server_ts: now,
        };
        self.sign_citing(draft, citations)
    }

    /// `event`, which was built from `draft`, or one like it that is deeper than `depth`.
    pub(super) fn deepen(&self, draft: &Draft, event: Verified, depth: u64) -> Result<Verified> {
        if event.depth() > depth {
            return Ok(event);
        }
        let citations = Citations {
            prev_events: event.prev_events().to_vec(),
            auth_events: event.auth_events().to_vec(),
            depth: depth + 1,
            origin_server_ts: event.origin_server_ts(),
        };
        self.sign_citing(draft, citations)
    }

    fn sign_citing(&self, draft: &Draft, citations: Citations) -> Result<Verified> {
        Ok(draft.sign(
            self.base.version,
            Some(&self.base.cache().id),
            &citations,
            &self.base.identity,
        )?)
    }

    /// An event must not cite less than it should merely because we do not know of it. What a partial
    /// state has omitted, the resident may have confirmed since.
    pub(super) fn auth_events_in(&self, state: RoomState, slots: &[Slot]) -> Result<AuthEvents> {
        let event = |&slot| match state.lookup(&self.base.buffer, slot) {
            Ok(Lookup::Found(entry)) => Some(self.base.buffer.event(entry.event)),
            Ok(Lookup::Absent) => None,
            Ok(Lookup::Unknown) => Some(self.confirmed_in(slot)),
            Err(error) => Some(Err(error)),
        };
        slots.iter().filter_map(event).collect()
    }

    fn confirmed_in(&self, slot: Slot) -> Result<Arc<Event>> {
        let confirmed = self.base.join.confirmed_state().unwrap_or(State::EMPTY);
        confirmed.event(&self.base.buffer, slot)?.ok_or(Error::PartialState)
    }

    /// Whoever asks may have chosen the parents, so a costly merge of them is not waited for. The
    /// receiver then says when to try again.
    pub(crate) fn admit_if_cheap(
        &mut self,
        event: Verified,
    ) -> Result<Result<Arc<Event>, oneshot::Receiver<()>>> {
        let mode = self.base.mode();
        if let Some(parents) = self.judge().parents(mode, &event)? {
            let auth = self.judge().stored_authorizers(&event)?;
            self.judge().check_cited(&event, &auth)??;
            if self.base.resolve_if_cheap(&parents.states)?.is_none() {
                let payer = Payer::Server(event.sender().server_name().to_owned());
                let (caller, resolved) = oneshot::channel();
                self.base.agenda.merges.request(
                    payer,
                    parents.states,
                    Some(Waiter::Caller(caller)),
                );
                return Ok(Err(resolved));
            }
        }
        self.admit(event).map(Ok)
    }

    /// Accepts an event at once and queues it for delivery, or refuses it and changes nothing.
    pub(crate) fn admit(&mut self, event: Verified) -> Result<Arc<Event>> {
        let mode = self.base.mode();
        if let Some((index, meta)) = self.base.buffer.find_meta(event.id())?
            && mode.auth_result(&meta).is_some()
            && !mode.rejects(&meta)
        {
            // The answer to a join or a knock tells of the room as it is now.
            let stored = self.base.buffer.event(index)?;
            if matches!(stored.membership(), Some(Membership::Join | Membership::Knock)) {
                self.check_against_the_present(&stored, &stored.auth)?;
            }
            return Ok(stored);
        }
        if self.base.join.is_partial()
            && event.sender().server_name() != self.base.identity.server_name
        {
            return Err(Error::PartialState);
        }
        let auth = self.judge().stored_authorizers(&event)?;
        let Some(basis) = self.outbox().derive_own(&event)? else {
            return Err(Error::invalid("the event follows events that this server does not have"));
        };
        self.judge().check_cited(&event, &auth)??;
        self.judge().check_at(mode, &event, &auth, basis.state)??;
        if basis.state != self.present.current.state() {
            self.check_against_the_present(&event, &auth)?;
        }
        let event = self.judge().store_outlier(event)?;
        if !is_dummy(&event) {
            self.timeline().record_signed(&event);
        }
        let server = event.sender().server_name();
        // Any other server is known to have come after us.
        if event.membership() == Some(Membership::Join)
            && server != self.base.identity.server_name
            && self.audience.outbox.destinations().contains(server)
        {
            self.base.supplied.note_join_through_us(server);
        }
        self.add_to_graph(&event, basis, Arrival::Pushed)?;
        self.outbox().record_sent(&event, basis.state)?;
        self.outbox().record_own_act(&event);
        self.outbox().note_if_redaction(&event)?;
        self.outbox().note_if_new_slot(&event, basis.state)?;
        self.outbox().push_out(&event)?;
        self.announce()?;
        Ok(event)
    }

    fn check_against_the_present(&mut self, event: &Pdu, auth: &[EventIndex]) -> Result<()> {
        let current = self.present.current.state();
        if repeats_first_join(&self.base.buffer, current, event)? {
            return Err(Unauthorized("the room's creator is no longer in it".to_owned()).into());
        }
        let mode = self.base.mode();
        self.judge().check_at(mode, event, auth, current)??;
        Ok(())
    }
}
