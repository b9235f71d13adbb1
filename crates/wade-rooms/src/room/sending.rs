//! Making our own users' events.

use std::sync::Arc;

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedServerName, OwnedUserId};
use wade_graph::{Draft, Event, EventIndex, Membership, Verified};
use wade_limits::Exceeded;
use wade_store::{
    Store,
    rooms::{ClientTransaction, LogIndex},
};

use super::Room;
use crate::{
    CatchingUp, Error, Result, SendCondition, blocking, dating,
    engine::Engine,
    send_gate::{self, SendBlock},
};

impl Room {
    pub fn block_sends(&self) -> SendBlock {
        SendBlock::new(&self.send_gate)
    }

    /// A place among the messages that wait to be sent, to be held until the answer (ruling 22).
    pub fn place_to_send(
        &self,
        transaction: &ClientTransaction,
    ) -> Result<impl Send + use<>, Exceeded> {
        self.waiting_sends.take(transaction)
    }

    /// Waits until there is no [`SendBlock`]. Whoever answers a user about the room calls this first.
    pub async fn caught_up(&self) {
        send_gate::wait_until_open(&self.send_gate).await;
    }

    /// The same room, where the events that are sent or built through this handle bear `date`
    /// instead of the present time. A bridge gives a message the time that it had on its own network.
    pub fn dated(self, date: Option<MilliSecondsSinceUnixEpoch>) -> Self {
        Self { date, ..self }
    }

    /// The same room, where [`Self::send`] through this handle is refused unless `condition` holds.
    pub fn provided(&self, condition: SendCondition) -> Self {
        Self { condition: Some(condition), ..self.clone() }
    }

    /// It is read in the writer, so that a room's events are dated in the order in which they are made.
    pub(super) fn clock(&self) -> impl Fn() -> MilliSecondsSinceUnixEpoch + Copy + use<> {
        let date = self.date;
        move || date.unwrap_or_else(MilliSecondsSinceUnixEpoch::now)
    }

    /// Makes, saves and queues for delivery an event of one of our own users. A transaction that
    /// has been seen before gives the event that it made then.
    pub async fn send(
        &self,
        draft: Draft,
        transaction: Option<ClientTransaction>,
    ) -> Result<OwnedEventId> {
        blocking::check(&self.cache.store, self.id(), draft.stated_membership()).await?;
        self.check_bans(&draft.sender, draft.stated_membership()).await?;
        self.ready_for(&draft).await?;
        self.check_clock(&draft).await?;
        self.cache.caches.charge_disk_for(&draft);
        if self.has_policy() {
            return self.send_under_policy(draft, transaction).await;
        }
        let (now, condition) = (self.clock(), self.condition);
        let Some(transaction) = transaction.clone().filter(|_| self.cache.store.is_remote()) else {
            let send = move |engine: &mut Engine| {
                engine.check_condition(condition, &draft)?;
                engine.lead_in(&draft, now())?;
                engine.send(&draft, transaction, now())
            };
            return self.writer.call_favoured(send).await;
        };
        let (claim, room) = (self.in_flight.claim(transaction).await, self.cache.number);
        let look_up = move |store: &Store| {
            store.event_of_transaction(room, &claim.transaction).map(|made| (claim, made))
        };
        let (claim, made) = self.cache.store.read(look_up).await?;
        // The claim is a part of the outcome, so it is dropped only after the commit.
        let send = move |engine: &mut Engine| {
            engine.check_condition(condition, &draft)?;
            engine.lead_in(&draft, now())?;
            Ok((engine.send_unless(made, &draft, claim.transaction.clone(), now())?, claim))
        };
        Ok(self.writer.call_favoured(send).await?.0)
    }

    /// Refuses a change of state that the room would undo at its next fork, because our clock has gone
    /// back too far. A bridge that chooses a date knows what it does.
    async fn check_clock(&self, draft: &Draft) -> Result<()> {
        let may_fork = || self.watch().borrow().destinations.servers().next().is_some();
        let Some(slot) = draft.slot().filter(|_| may_fork() && self.date.is_none()) else {
            return Ok(());
        };
        let now = MilliSecondsSinceUnixEpoch::now();
        if self
            .read(move |view| dating::would_lose_by_its_date(view, view.status(), slot, now))
            .await?
        {
            tracing::error!(room = %self.id(), "{}; check the system's time", Error::ClockWentBack);
            return Err(Error::ClockWentBack);
        }
        Ok(())
    }

    /// Like [`Self::send`] for a state event, but only if `old` is still the one that it replaces.
    pub async fn replace(&self, old: EventIndex, draft: Draft) -> Result<Option<OwnedEventId>> {
        self.ready_for(&draft).await?;
        self.cache.caches.charge_disk_for(&draft);
        if self.has_policy() {
            return self.replace_under_policy(old, draft).await;
        }
        let now = MilliSecondsSinceUnixEpoch::now;
        self.writer.call_favoured(move |engine| engine.replace(old, &draft, now())).await
    }

    /// Makes an authorized event and does not save it: a template for a peer, or an invite that
    /// the invited server must sign first. It carries our signature, whoever the sender is.
    pub async fn build(&self, draft: Draft) -> Result<Verified> {
        blocking::check(&self.cache.store, self.id(), draft.stated_membership()).await?;
        self.check_bans(&draft.sender, draft.stated_membership()).await?;
        if !self.is_question_for_heads(&draft) {
            self.ready_for(&draft).await?;
        }
        let now = self.clock();
        self.writer.call_favoured(move |engine| engine.build(&draft, now())).await
    }

    /// A server that is in the room asks for a join's template to learn our heads. It may be catching
    /// up too, and two servers that start together must not wait for each other.
    fn is_question_for_heads(&self, draft: &Draft) -> bool {
        let (status, server) = (self.status.borrow(), draft.sender.server_name());
        draft.stated_membership() == Some(Membership::Join)
            && server != status.us
            && status.destinations.contains(server)
    }

    /// Saves an event that came of [`Self::build`] and queues it for delivery, or refuses it and
    /// changes nothing. Admitting it again is harmless.
    pub async fn admit(&self, event: Verified) -> Result<Arc<Event>> {
        // Its template may be old, or may have passed for a question about our heads.
        let (sender, is_join) = (event.sender(), event.membership() == Some(Membership::Join));
        if is_join && sender.server_name() != self.status.borrow().us {
            self.ready_for(&Draft::membership(sender, sender, Membership::Join, [].into())).await?;
        }
        let event = self.with_policy_signature(event).await?;
        loop {
            let event = event.clone();
            match self.writer.call_favoured(move |engine| engine.admit_if_cheap(event)).await? {
                Ok(admitted) => return Ok(admitted),
                // It fails only if the engine is reloaded, and then the merge is asked for again.
                Err(resolved) => resolved.await.unwrap_or_default(),
            }
        }
    }

    /// Records that `user` has turned the room down, without an event in its graph.
    /// If the room then turns out to count them in, they leave it.
    pub async fn record_departure(&self, user: OwnedUserId) -> Result<()> {
        let date = self.date_of_departure(user.clone()).await?;
        self.update(move |engine| engine.outbox().record_departure(&user, date)).await
    }

    /// The same for a user who forgets the room. Says false, and does nothing, if they are in it.
    pub async fn record_forgetting(&self, user: OwnedUserId) -> Result<bool> {
        let date = self.date_of_departure(user.clone()).await?;
        self.writer.call(move |engine| engine.outbox().record_forgetting(&user, date)).await
    }

    /// No join that we have signed is dated later.
    async fn date_of_departure(&self, who: OwnedUserId) -> Result<MilliSecondsSinceUnixEpoch> {
        let now = MilliSecondsSinceUnixEpoch::now();
        let date = self.read(move |view| {
            dating::from_outside(view.store(), Some((view, view.status())), view.id(), &who, now)
        });
        date.await
    }

    /// Sends a dummy event that cites the heads, in the name of one of our members who may send.
    pub async fn merge_heads(&self) -> Result<OwnedEventId> {
        self.caught_up().await;
        self.writer.call(|engine| engine.merge_heads(MilliSecondsSinceUnixEpoch::now())).await
    }

    /// As [`merge_heads`](Self::merge_heads), but the event states a depth beyond `depth`, whatever its parents do.
    pub async fn merge_heads_deeper_than(&self, depth: u64) -> Result<OwnedEventId> {
        self.caught_up().await;
        let now = MilliSecondsSinceUnixEpoch::now;
        self.writer.call(move |engine| engine.merge_heads_deeper_than(depth, now())).await
    }

    /// Has our next [merge](Self::merge_heads) cite an event that is a head for `witness` and not
    /// for us. Until then it does not count in our state.
    pub async fn add_uncounted_head(
        &self,
        head: EventIndex,
        witness: OwnedServerName,
    ) -> Result<()> {
        self.writer.call(move |engine| engine.add_uncounted_head(head, &witness)).await
    }

    /// See [`crate::View::searched_for_holes`].
    pub async fn record_search_for_holes(
        &self,
        server: OwnedServerName,
        end: LogIndex,
    ) -> Result<()> {
        self.update(move |engine| engine.outbox().record_search_for_holes(&server, end)).await
    }

    /// Has a room that may be shared sign nothing until it has caught up, since its disk is known to be old.
    pub async fn begin_catching_up(&self) -> Result<()> {
        self.writer.call(|engine| engine.outbox().begin_catching_up()).await
    }

    /// Shows these users as having left, if they are all our members. A plain peer tells nothing to a
    /// server without one, so their exits might never come back.
    pub async fn record_lost_exits(&self, exits: Vec<wade_store::LostExit>) -> Result<()> {
        self.writer
            .call(move |engine| {
                engine.outbox().record_lost_exits(&exits);
                Ok(())
            })
            .await
    }

    /// While the room is catching up, has our next events follow `event`, which is ours and lies on a
    /// branch from before our join.
    pub async fn recover_own_event(&self, event: Verified, origin: OwnedServerName) -> Result<()> {
        self.writer.call(move |engine| engine.outbox().recover_own_event(event, &origin)).await
    }

    /// Lets the room sign again, unless more of our lost events have come back since `as_of`.
    pub async fn end_catching_up(&self, as_of: CatchingUp) -> Result<()> {
        self.writer.call(move |engine| engine.outbox().end_catching_up(as_of)).await
    }
}
