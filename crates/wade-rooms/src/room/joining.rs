//! Beginning a participation, and finding out who counts us in.

use std::{sync::Arc, time::Instant};

use ruma::{OwnedEventId, OwnedServerName, OwnedUserId, ServerName};
use wade_graph::{Event, EventHash, EventIndex, RoomVersion, State, Verified};
use wade_store::Batch;

use super::Room;
use crate::{Error, HistoryEnd, JoinTemplate, Members, Result, StateIds, Status, engine::Engine};

/// A resident's answer to `send_join`, whose events have been given to [`Room::store_outliers`].
pub struct JoinAnswer {
    pub join: Verified,
    pub resident: OwnedServerName,
    /// Servers in the room by the user's word, which owes nothing to the resident's.
    pub via: Vec<OwnedServerName>,
    /// The state before the join.
    pub state: Vec<EventHash>,
    pub members: Members,
    pub history_end: Option<HistoryEnd>,
    /// When the user asked to join.
    pub asked: Instant,
}

impl Room {
    /// What a resident must take in before `user` joins on its `template`, parents first. That is
    /// nothing unless the template cites a membership, join rule or power levels that we have seen
    /// replaced or lose, or leaves ours out.
    pub async fn missing_from_template(
        &self,
        user: OwnedUserId,
        template: JoinTemplate,
    ) -> Result<Vec<EventIndex>> {
        self.writer
            .call(move |engine| engine.outbox().missing_from_template(&user, &template))
            .await
    }

    /// Whether the next event of `user` would leave out their last from an earlier participation, only
    /// because the history of our absence is missing. That would show whether it is safe to cite.
    pub async fn lacks_way_to_last_event(&self, user: OwnedUserId) -> Result<bool> {
        self.writer.call(move |engine| engine.outbox().lacks_way_to_last_event(&user)).await
    }

    /// Begins a participation in the room. If one of our users is in it already, the join is instead
    /// received like any event, and may still be pending when this returns. Fails with
    /// [`Error::PartialState`] if the join has come by another way and does not count, and must be made again.
    pub async fn join(&self, answer: JoinAnswer) -> Result<()> {
        let JoinAnswer { join, resident, via, state, members, history_end, asked } = answer;
        if self.status().has_doubtful_levels {
            let join = join.clone();
            self.writer.call(move |engine| engine.judge().vouch_for_auth_events_of(&join)).await?;
        }
        let state = StateIds::Whole(state.into_iter().collect()).into();
        let state = match self.make_state(State::EMPTY, state).await? {
            Ok(state) => state,
            Err(_) => return Err(Error::invalid("the state at the join has unusable events")),
        };
        let join = move |engine: &mut Engine| {
            engine.timeline().hurry_first_messages(asked);
            let is_first = engine.base.log.participation() == 0;
            engine.join(join, resident, via, state, members)?;
            history_end
                .filter(|_| is_first)
                .map_or(Ok(()), |end| engine.history().end_history_at(end))
        };
        self.writer.call(join).await
    }

    /// These events reached the resident after its offer. So they are news, whatever their depths and dates.
    pub async fn note_news(&self, ids: Vec<OwnedEventId>) -> Result<()> {
        self.writer.call(move |engine| engine.history().note_news(&ids)).await
    }

    /// Has a further user's `join`, which [`Self::join`] was given, count without waiting for its
    /// ancestors, as far as that can be done. Says whether the state now shows what comes of it.
    /// Fails with [`Error::PartialState`] if the join is older than our first, and must be made again.
    pub async fn count_join(&self, join: OwnedEventId, resident: OwnedServerName) -> Result<bool> {
        self.writer.call(move |engine| engine.count_join(&join, &resident)).await
    }

    /// What an event of ours would cite now. `None` if a join would begin a new participation.
    pub async fn parents_for_a_further_join(&self) -> Result<Option<Vec<Arc<Event>>>> {
        self.writer.call(|engine| engine.parents_for_a_further_join()).await
    }

    /// Records that `server` has the same state as we have before our `join`.
    pub async fn lift_seals_of(&self, server: OwnedServerName, join: EventIndex) -> Result<()> {
        let lift = move |engine: &mut Engine| engine.base.lift_seals_if_latest(&server, join);
        self.writer.call(lift).await
    }

    /// Rejects `events`, which [`crate::View::contradicted_by`] gave, and has the next [join](Self::join)
    /// begin a new participation.
    pub async fn overturn_join(
        &self,
        events: Vec<EventIndex>,
        proven_create: Option<EventIndex>,
    ) -> Result<()> {
        self.writer.call(move |engine| engine.judge().overturn_join(&events, proven_create)).await
    }

    /// Takes the `version` in which the room's creator knows it, in place of an unproven create event's.
    /// Stored events keep their IDs, and a join can then [overturn](Self::overturn_join) them.
    pub async fn correct_version(&self, version: RoomVersion) -> Result<()> {
        let mut batch = Batch::default();
        batch.set_room_version(self.cache.number, self.id(), version);
        self.cache.store.commit(batch).await?;
        // First, so that an engine which is loaded again after a failure has it too.
        self.cache.version.set(version);
        self.writer.call(|engine| engine.judge().follow_version()).await
    }

    /// While it is set, and the state is only the resident's word, messages go to none but the witnesses. The
    /// resident may not have heard that another server is out.
    pub async fn set_awaits_second_list(&self, awaits: bool) -> Result<()> {
        self.writer
            .call_favoured(move |engine| {
                engine.outbox().set_awaits_second_list(awaits);
                Ok(())
            })
            .await
    }

    /// Takes a witness's word that `servers` are in the room too, if the witness is listed itself and does not seem
    /// to be out. Unless the room is public, it takes two. Full state needs nobody's word.
    pub async fn add_listed_servers(
        &self,
        witness: OwnedServerName,
        servers: Vec<OwnedServerName>,
    ) -> Result<()> {
        self.writer.call(move |engine| engine.outbox().add_listed_servers(&witness, &servers)).await
    }

    /// Takes the word of such a witness that the listed `servers` are not in the room. It may be behind or
    /// lying, so they are only kept waiting until the witnesses have been heard on a full state.
    pub async fn doubt_listed_servers(
        &self,
        witness: OwnedServerName,
        servers: Vec<OwnedServerName>,
    ) -> Result<()> {
        self.writer
            .call(move |engine| engine.outbox().doubt_listed_servers(&witness, &servers))
            .await
    }

    /// Takes the resident's word that the stored `event` is the membership of `user`, or that they have none, so that our
    /// own events know what to cite. It does nothing if they have one to cite already, as under full state.
    pub async fn confirm_member(
        &self,
        user: OwnedUserId,
        event: Option<OwnedEventId>,
    ) -> Result<()> {
        self.writer.call(move |engine| engine.confirm_member(&user, event.as_deref())).await
    }

    /// Pushes the join that began our participation to the room's servers, which is otherwise left
    /// to its resident. Under partial state those of its parents that the resident made go first.
    pub async fn push_own_join(&self) -> Result<()> {
        self.writer.call(Engine::push_own_join).await
    }

    /// Records that peers count the [unconfirmed](Status::unconfirmed) `event`.
    pub async fn confirm_join(&self, event: EventIndex) -> Result<()> {
        self.update(move |engine| engine.base.confirm_join(event)).await
    }

    /// Likewise, but it stays [in doubt](Self::doubt_join).
    pub async fn confirm_doubted_join(&self, event: EventIndex) -> Result<()> {
        self.update(move |engine| {
            engine.base.confirm_join(event);
            engine.base.doubt_join(event);
        })
        .await
    }

    /// Records that peers cannot count it. The next [join](Self::join) then begins a new participation.
    pub async fn refute_join(&self, event: EventIndex) -> Result<()> {
        self.update(move |engine| engine.base.refute_join(event)).await
    }

    /// Has the next [join](Self::join) begin a new participation, since the room has built on a gap that nobody serves.
    pub async fn give_up_participation(&self) -> Result<()> {
        self.update(|engine| engine.base.give_up_participation()).await
    }

    /// Makes `event`, a join of one of our users, [unconfirmed](Status::unconfirmed) again, unless
    /// another is.
    pub async fn doubt_join(&self, event: EventIndex) -> Result<()> {
        self.update(move |engine| engine.base.doubt_join(event)).await
    }

    /// `server` has asked about the room. If it is out, it is shown why once more.
    pub async fn record_request_from(&self, server: &ServerName) -> Result<()> {
        let is_settled =
            |it: &Status| it.destinations.contains(server) || it.removed.contains(server);
        if is_settled(&self.watch().borrow()) {
            return Ok(());
        }
        let (asker, server) = (server.to_owned(), server.to_owned());
        if self.read(move |view| view.removal(&asker)).await?.is_some() {
            self.update(move |engine| engine.outbox().record_contact_from(&server)).await?;
        }
        Ok(())
    }

    /// For when no member answers. Shows our heads to the servers that went shortly before our join,
    /// which may not know that they are out, and may know members that we do not.
    pub async fn turn_to_former_members(&self) -> Result<()> {
        self.writer.call(|engine| engine.outbox().turn_to_former_members()).await
    }

    /// Takes `server` off [`Status::removed`].
    pub async fn mark_removal_shown(&self, server: OwnedServerName) -> Result<()> {
        self.update(move |engine| engine.outbox().mark_removal_shown(&server)).await
    }
}
