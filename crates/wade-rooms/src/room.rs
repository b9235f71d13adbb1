//! The handle through which a room is changed and read.

mod policy;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedServerName, OwnedUserId, RoomId, ServerName,
};
use tokio::sync::watch;
use wade_graph::{
    Draft, Edits, Event, EventHash, EventIndex, FullState, Listed, Prefix, RoomVersion, State,
    Trust, Verified,
};
use wade_store::{Store, rooms::ClientTransaction};

pub use self::policy::PolicyClient;
use self::policy::SendersTurns;
pub(crate) use self::policy::SharedPolicyClient;
use crate::full_state::full;
use crate::{
    Arrival, Authenticity, Backfilled, CatchingUp, Error, History, KeySearch, Lacking, Lag,
    Members, Result, StateIds, Status, View, blocking,
    cache::ReadCache,
    engine::{Demand, Engine, MemberBatch},
    in_flight::InFlight,
    notifier::Notifier,
    send_gate::{self, SendBlock, SendGate},
    view::Reconciled,
    writer::{Queue, Urgency, Writer},
};

/// How many entries of a large state are written in one turn, so that live events pass between.
const ENTRIES_PER_TURN: usize = 16_384;

/// So many events cost more than the commit that they would wait to share.
const WORTH_A_COMMIT: usize = 20;

/// Cheap to clone.
#[derive(Clone)]
pub struct Room {
    cache: Arc<ReadCache>,
    writer: Queue,
    status: watch::Receiver<Status>,
    send_gate: watch::Sender<SendGate>,
    in_flight: Arc<InFlight>,
    policy_client: SharedPolicyClient,
    senders: SendersTurns,
    lag: Lag,
    /// See [`Self::dated`].
    date: Option<MilliSecondsSinceUnixEpoch>,
}

/// A resident's answer to `send_join`, whose events have been given to [`Room::store_outliers`].
pub struct JoinAnswer {
    pub join: Verified,
    pub resident: OwnedServerName,
    /// Servers in the room by the user's word, which owes nothing to the resident's.
    pub via: Vec<OwnedServerName>,
    /// The state before the join.
    pub state: Vec<EventHash>,
    pub members: Members,
    /// When the user asked to join.
    pub asked: Instant,
}

/// A peer's word on the state before an event.
pub struct SuppliedState {
    pub before: OwnedEventId,
    pub state: FullState,
    pub source: OwnedServerName,
}

/// What came of comparing a witness's state with a peer-supplied one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Comparison {
    /// In how many slots the two differ.
    pub differing: usize,
    /// In how many of those the witness proved us wrong. The room is then re-authorized.
    pub corrected: usize,
    /// Whether its state has events that we reject. A lie about another state can be the cause.
    pub has_rejected: bool,
    /// Some of the events that we keep and that its state lacks, each after its auth events.
    pub surplus: Vec<EventIndex>,
}

impl Room {
    pub(crate) fn start(
        engine: Engine,
        news: Arc<Notifier>,
        policy_client: SharedPolicyClient,
    ) -> Self {
        let cache = Arc::new(engine.cache().clone());
        let lag = Lag::default();
        let (writer, status) = Writer::spawn(engine, news, lag.clone());
        Self {
            cache,
            writer,
            status,
            in_flight: Arc::default(),
            send_gate: watch::Sender::default(),
            policy_client,
            senders: SendersTurns::default(),
            lag,
            date: None,
        }
    }

    pub fn id(&self) -> &RoomId {
        &self.cache.id
    }

    pub fn version(&self) -> RoomVersion {
        self.cache.version
    }

    /// Records that it `took` this long to add a batch of `events` to the log. A newcomer never counts
    /// as behind, since much of what it lacks comes only if it asks.
    pub fn record_batch(&self, events: u64, took: Duration) {
        if !self.status.borrow().state.is_partial() {
            self.lag.record_batch(Instant::now(), events, took);
        }
    }

    pub fn lag(&self) -> &Lag {
        &self.lag
    }

    pub fn status(&self) -> Status {
        self.status.borrow().clone()
    }

    /// Follows the status, which is renewed after every commit.
    pub fn watch(&self) -> watch::Receiver<Status> {
        self.status.clone()
    }

    /// Waits for full state, without a deadline.
    pub async fn full_state(&self) -> FullState {
        loop {
            if let Some(state) = self.until(|status| !status.state.is_partial()).await.state.full()
            {
                return state;
            }
        }
    }

    /// Waits for a status of which `holds` is true.
    pub async fn until(&self, holds: impl FnMut(&Status) -> bool) -> Status {
        let status = self.watch().wait_for(holds).await.map(|status| status.clone());
        match status {
            Ok(status) => status,
            // The writer ends only with the runtime.
            Err(_) => std::future::pending().await,
        }
    }

    pub fn block_sends(&self) -> SendBlock {
        SendBlock::new(&self.send_gate)
    }

    /// Waits until there is no [`SendBlock`]. Whoever answers a user about the room calls this first.
    pub async fn caught_up(&self) {
        send_gate::wait_until_open(&self.send_gate).await;
    }

    /// A view for a thread that may block.
    pub fn view(&self) -> View {
        // In this order, since the status must be at least as new.
        let current_until = self.writer.published_until(&self.cache.store);
        View::new(self.cache.clone(), self.status(), current_until)
    }

    /// Runs `read` away from the async threads.
    pub async fn read<T: Send + 'static, E: From<wade_store::Error> + Send + 'static>(
        &self,
        read: impl FnOnce(&View) -> Result<T, E> + Send + 'static,
    ) -> Result<T, E> {
        let view = self.view();
        self.cache.store.read(move |_| read(&view)).await
    }

    pub(crate) fn writer(&self) -> &Queue {
        &self.writer
    }

    pub(crate) fn cache(&self) -> &ReadCache {
        &self.cache
    }

    /// The same room, where the events that are sent or built through this handle bear `date`
    /// instead of the present time. A bridge gives a message the time that it had on its own network.
    pub fn dated(self, date: Option<MilliSecondsSinceUnixEpoch>) -> Self {
        Self { date, ..self }
    }

    /// It is read in the writer, so that a room's events are dated in the order in which they are made.
    fn clock(&self) -> impl Fn() -> MilliSecondsSinceUnixEpoch + Copy + use<> {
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
        self.caught_up().await;
        if self.has_policy() {
            return self.send_under_policy(draft, transaction).await;
        }
        let now = self.clock();
        let Some(transaction) = transaction.clone().filter(|_| self.cache.store.is_remote()) else {
            return self.writer.call(move |engine| engine.send(&draft, transaction, now())).await;
        };
        let (claim, room) = (self.in_flight.claim(transaction).await, self.cache.number);
        let look_up = move |store: &Store| {
            store.event_of_transaction(room, &claim.transaction).map(|made| (claim, made))
        };
        let (claim, made) = self.cache.store.read(look_up).await?;
        // The claim is a part of the outcome, so it is dropped only after the commit.
        let send = move |engine: &mut Engine| {
            Ok((engine.send_unless(made, &draft, claim.transaction.clone(), now())?, claim))
        };
        Ok(self.writer.call(send).await?.0)
    }

    /// Like [`Self::send`] for a state event, but only if `old` is still the one that it replaces.
    pub async fn replace(&self, old: EventIndex, draft: Draft) -> Result<Option<OwnedEventId>> {
        self.caught_up().await;
        if self.has_policy() {
            return self.replace_under_policy(old, draft).await;
        }
        let now = MilliSecondsSinceUnixEpoch::now;
        self.writer.call(move |engine| engine.replace(old, &draft, now())).await
    }

    /// Makes an authorized event and does not save it: a template for a peer, or an invite that
    /// the invited server must sign first. It carries our signature, whoever the sender is.
    pub async fn build(&self, draft: Draft) -> Result<Verified> {
        blocking::check(&self.cache.store, self.id(), draft.stated_membership()).await?;
        self.caught_up().await;
        let now = self.clock();
        self.writer.call(move |engine| engine.build(&draft, now())).await
    }

    /// Saves an event that came of [`Self::build`] and queues it for delivery, or refuses it and
    /// changes nothing. Admitting it again is harmless.
    pub async fn admit(&self, event: Verified) -> Result<Arc<Event>> {
        let event = self.with_policy_signature(event).await?;
        loop {
            let event = event.clone();
            match self.writer.call(move |engine| engine.admit_if_cheap(event)).await? {
                Ok(admitted) => return Ok(admitted),
                // It fails only if the engine is reloaded, and then the merge is asked for again.
                Err(resolved) => resolved.await.unwrap_or_default(),
            }
        }
    }

    /// Takes events from a peer. Those that must wait for others show up in [`Status::missing`].
    /// A rejected event is not an error.
    pub async fn receive(
        &self,
        events: Vec<Verified>,
        origin: OwnedServerName,
        arrival: Arrival,
    ) -> Result<()> {
        let events = self.read_ahead(events).await?;
        let (events, refused) = self.screen(events).await?;
        let receive = move |engine: &mut Engine| engine.receive(events, &origin, arrival);
        self.writer.call(|engine| engine.receive_screened(refused, receive)).await
    }

    /// [`Self::receive`] for a peer's [tips](crate::Tips). Those from before our join are only stored.
    pub async fn receive_tips(&self, tips: Vec<Verified>, origin: OwnedServerName) -> Result<()> {
        let (tips, refused) = self.screen(tips).await?;
        let receive = move |engine: &mut Engine| engine.receive_tips(tips, &origin);
        self.writer.call(|engine| engine.receive_screened(refused, receive)).await
    }

    /// [`Self::receive`] for a transaction. While several servers are pushing small ones, it waits
    /// a moment in order to share a commit with the others. Gives the events that are too old to keep.
    pub async fn receive_transaction(
        &self,
        events: Vec<Verified>,
        origin: OwnedServerName,
    ) -> Result<Vec<OwnedEventId>> {
        let urgency = match events.len() {
            ..WORTH_A_COMMIT => Urgency::Batched(origin.clone()),
            _ => Urgency::AtOnce,
        };
        let events = self.read_ahead(events).await?;
        let (events, refused) = self.screen(events).await?;
        let take = move |engine: &mut Engine| {
            let too_old = engine.too_old_among(&events)?;
            engine.receive_screened(refused, |it| it.receive(events, &origin, Arrival::Pushed))?;
            Ok(too_old)
        };
        self.writer.call_with(urgency, take).await
    }

    /// Stores events as outliers, in any order, and gives back those whose auth events are neither
    /// stored nor among them. Live events wait meanwhile, so give about a thousand at most.
    pub async fn store_outliers(&self, events: Vec<Verified>) -> Result<Vec<Verified>> {
        self.writer.call(move |engine| engine.store_outliers(events, Demand::Soon)).await
    }

    /// Begins a participation in the room. If one of our users is in it already, the join is instead
    /// received like any event, and may still be pending when this returns.
    pub async fn join(&self, answer: JoinAnswer) -> Result<()> {
        let JoinAnswer { join, resident, via, state, members, asked } = answer;
        let state = StateIds::Whole(state.into_iter().collect()).into();
        let state = match self.make_state(State::EMPTY, state).await? {
            Ok(state) => state,
            Err(_) => return Err(Error::invalid("the state at the join has unusable events")),
        };
        let join = move |engine: &mut Engine| {
            engine.hurry_first_messages(asked);
            engine.join(join, resident, via, state, members)
        };
        self.writer.call(join).await
    }

    /// Has a further user's `join`, which [`Self::join`] was given, count without waiting for its
    /// ancestors, as far as that can be done. Says whether the state now shows what comes of it.
    /// Fails with [`Error::PartialState`] if the join is older than our first, and must be made again.
    pub async fn count_join(&self, join: OwnedEventId, resident: OwnedServerName) -> Result<bool> {
        self.writer.call(move |engine| engine.count_join(&join, &resident)).await
    }

    /// [`Self::store_outliers`], and then adds the `listed` members to `members`.
    pub async fn store_listed(
        &self,
        events: Vec<Verified>,
        listed: Vec<Listed>,
        mut members: MemberBatch,
    ) -> Result<(Vec<Verified>, MemberBatch)> {
        self.writer
            .call(|engine| Ok((engine.store_listed(events, listed, &mut members)?, members)))
            .await
    }

    /// Replaces the [gathered](Self::gathered) members under `within` with `members`. Gives back
    /// those that are not stored.
    pub async fn gather(&self, within: Prefix, members: MemberBatch) -> Result<Vec<EventHash>> {
        self.writer.call(move |engine| engine.gather(within, members)).await
    }

    /// The members that the present resync has gathered, before and after any restart.
    pub async fn gathered(&self) -> Result<FullState> {
        self.writer.call(|engine| engine.gathered().map(full)).await
    }

    /// The state that a peer has listed, less the events that we reject. Nothing rests on it yet.
    pub async fn assemble(&self, state: Arc<StateIds>) -> Result<Result<FullState, Lacking>> {
        let reference = match *state {
            StateIds::Whole(_) => self.status.borrow().reference_state,
            StateIds::Relative { base, .. } => base.state(),
        };
        let state = self.make_state(reference, state).await?;
        let is_all_listed = self.status.borrow().unproven.unlisted().is_empty();
        let (Ok(made), false) = (&state, is_all_listed) else {
            return Ok(state.map(full));
        };
        let made = *made;
        Ok(self.read(move |view| view.lacking_proof(made)).await?.map_or(Ok(full(made)), Err))
    }

    /// An [assembled](Self::assemble) state before `event`, with what another server's word proves it
    /// to lack (ruling 9).
    pub async fn improve(
        &self,
        event: EventIndex,
        ours: FullState,
        theirs: Arc<StateIds>,
        trust: Trust,
    ) -> Result<Result<FullState, Lacking>> {
        let ours = ours.state();
        Ok(match self.read(move |view| view.reconcile(event, ours, &theirs, trust)).await? {
            Ok(Reconciled { edits, .. }) => Ok(full(self.write_state(ours, edits).await?)),
            Err(lacking) => Err(lacking),
        })
    }

    /// Takes peers' word on the states before some events, in one commit and only as far as it fills
    /// what we cannot know (ruling 9). Each event must be stored, and be a boundary event or one
    /// whose parent nobody serves. Gives those for which another server must be asked.
    pub async fn supply_states(&self, told: Vec<SuppliedState>) -> Result<Vec<OwnedEventId>> {
        let (mut believed, mut refused) = (Vec::new(), Vec::new());
        for SuppliedState { before, state, source } in told {
            let (id, teller, state) = (before.clone(), source.clone(), state.state());
            let believe = move |view: &View| {
                let event = view.find(&id)?.ok_or(Error::Lacks(id))?;
                view.edits_to_believe(&event, state, &teller)
            };
            match self.read(believe).await? {
                Some(edits) => {
                    believed.push((before, self.write_state(state, edits).await?, source))
                }
                None => refused.push(before),
            }
        }
        let supply = move |engine: &mut Engine| {
            (believed.iter())
                .try_for_each(|(id, state, source)| engine.supply_state(id, *state, source))
        };
        self.writer.call(supply).await.map(|()| refused)
    }

    /// Takes `supplied` off [`Status::unchecked`].
    pub async fn mark_checked(&self, supplied: Vec<EventIndex>) -> Result<()> {
        self.update(move |engine| supplied.into_iter().for_each(|event| engine.mark_checked(event)))
            .await
    }

    /// Ends [`Status::awaits_witnesses`].
    pub async fn stop_awaiting_witnesses(&self) -> Result<()> {
        self.update(Engine::stop_awaiting_witnesses).await
    }

    /// Checks one of the [peer-supplied states](View::events_with_supplied_state) against a second
    /// server's, and corrects ours where that proves it wrong (ruling 9).
    pub async fn compare(
        &self,
        supplied_at: EventIndex,
        state: Arc<StateIds>,
        trust: Trust,
    ) -> Result<Result<Comparison, Lacking>> {
        loop {
            self.until(|status| status.is_steady).await;
            let events = state.clone();
            let reconcile = move |view: &View| {
                let supplied_state = view.meta(supplied_at)?.supplied_state;
                let ours =
                    supplied_state.ok_or_else(|| Error::invalid("no peer supplied that state"))?;
                view.reconcile(supplied_at, ours, &events, trust)
            };
            let Reconciled { ours, differing, edits, has_rejected, surplus } =
                match self.read(reconcile).await? {
                    Ok(reconciled) => reconciled,
                    Err(lacking) => return Ok(Err(lacking)),
                };
            let corrected = edits.len();
            let new = self.write_state(ours, edits).await?;
            // Another comparison may have corrected it meanwhile.
            if new == ours
                || self
                    .writer
                    .call(move |engine| engine.replace_supplied_state(supplied_at, ours, new))
                    .await?
            {
                return Ok(Ok(Comparison { differing, corrected, has_rejected, surplus }));
            }
        }
    }

    /// The events that we lack and that [`Self::derive_supplied_states`] needs next, or `None` if
    /// the room's history is too long for that.
    pub async fn history_to_fetch(&self) -> Result<Option<Vec<OwnedEventId>>> {
        self.writer.call(Engine::history_to_fetch).await
    }

    /// The events of that history which are taken for forgeries, or held without proof. No state that
    /// follows one can be derived.
    pub async fn history_to_prove(&self) -> Result<Vec<Arc<Event>>> {
        self.writer.call(Engine::history_to_prove).await
    }

    /// Replaces each peer-supplied state whose event's ancestors are all stored by the state that
    /// follows from them, and likewise gives boundary events theirs. Says how many were wrong.
    pub async fn derive_supplied_states(&self) -> Result<usize> {
        self.writer.call(Engine::derive_supplied_states).await
    }

    /// Lets the [unproven](crate::Unproven) events count that `state`, the state at our join, has
    /// or rests on.
    pub async fn list_unproven(&self, state: FullState) -> Result<()> {
        if self.status.borrow().unproven.unlisted().is_empty() {
            return Ok(());
        }
        let listed = self.read(move |view| view.unproven_behind(state)).await?;
        let list = move |engine: &mut Engine| {
            engine.list_unproven(&listed);
            Ok(())
        };
        self.writer.call(list).await
    }

    /// Records that `server` has the same state as we have before our `join`.
    pub async fn lift_seals_of(&self, server: OwnedServerName, join: EventIndex) -> Result<()> {
        let lift = move |engine: &mut Engine| engine.lift_seals_if_latest(&server, join);
        self.writer.call(lift).await
    }

    /// Rejects `events`, which [`View::contradicted_by`] gave, and has the next [join](Self::join)
    /// begin a new participation.
    pub async fn overturn_join(
        &self,
        events: Vec<EventIndex>,
        proven_create: Option<EventIndex>,
    ) -> Result<()> {
        self.writer.call(move |engine| engine.overturn_join(&events, proven_create)).await
    }

    /// `state` less the events that were found to be forged, and all that rests on them.
    pub async fn without_forgeries(&self, state: FullState) -> Result<FullState> {
        self.writer.call(move |engine| engine.without_forgeries(state.state()).map(full)).await
    }

    /// Takes a finding on a stored event whose key was contradicted. A later one may overturn it.
    pub async fn authenticate(&self, event: EventIndex, finding: Authenticity) -> Result<()> {
        self.writer.call(move |engine| engine.authenticate(event, finding)).await
    }

    /// Lets the room turn full without a boundary event whose state nobody will supply. It and its
    /// descendants are withdrawn and become pending. A parent of our join cannot be set aside.
    pub async fn set_aside(&self, boundary_event: OwnedEventId) -> Result<()> {
        self.writer.call(move |engine| engine.set_aside(&boundary_event)).await
    }

    /// Records that a peer does not know the state before `event`, so that messages do not wait for it.
    pub async fn report_denied(&self, event: OwnedEventId) -> Result<()> {
        self.writer.call(move |engine| engine.report_denied(&event)).await
    }

    /// Makes boundary events of some pushed events that have waited for too long. Call it about once
    /// a minute, while peers answer and events are still missing.
    pub async fn review_waiting(&self) -> Result<()> {
        self.writer.call(|engine| engine.review_waiting()).await
    }

    /// Takes a witness's word that `servers` are in the room too, if the witness is known to be in
    /// it or the room is public. Full state needs nobody's word.
    pub async fn add_listed_servers(
        &self,
        witness: OwnedServerName,
        servers: Vec<OwnedServerName>,
    ) -> Result<()> {
        self.writer.call(move |engine| engine.add_listed_servers(&witness, &servers)).await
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
    /// to its resident.
    pub async fn push_own_join(&self) -> Result<()> {
        self.writer.call(Engine::push_own_join).await
    }

    /// Says that a peer has served a missing event whose key we do not have. Later messages are shown
    /// meanwhile. If the `search` has failed, we ask for the state before the event's children instead.
    pub async fn report_keyless(&self, id: OwnedEventId, search: KeySearch) -> Result<()> {
        self.update(move |engine| engine.report_keyless(&id, search)).await
    }

    /// Says that no peer has a copy of these state events that a key verifies. Under full state, our
    /// own entries then stand in for them where they are cited as auth events, as far as their credence allows.
    pub async fn go_on_without(&self, events: Vec<(Listed, crate::Credence)>) -> Result<()> {
        self.update(move |engine| engine.go_on_without(events)).await
    }

    /// Records that peers count the [unconfirmed](Status::unconfirmed) `event`.
    pub async fn confirm_join(&self, event: EventIndex) -> Result<()> {
        self.update(move |engine| engine.confirm_join(event)).await
    }

    /// Records that they cannot. The next [join](Self::join) then begins a new participation.
    pub async fn refute_join(&self, event: EventIndex) -> Result<()> {
        self.update(move |engine| engine.refute_join(event)).await
    }

    /// Makes `event`, a join of one of our users, [unconfirmed](Status::unconfirmed) again, unless
    /// another is.
    pub async fn doubt_join(&self, event: EventIndex) -> Result<()> {
        self.update(move |engine| engine.doubt_join(event)).await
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
            self.update(move |engine| engine.record_contact_from(&server)).await?;
        }
        Ok(())
    }

    /// For when no member answers. Shows our heads to the servers that went shortly before our join,
    /// which may not know that they are out, and may know members that we do not.
    pub async fn turn_to_former_members(&self) -> Result<()> {
        self.writer.call(Engine::turn_to_former_members).await
    }

    /// Takes `server` off [`Status::removed`].
    pub async fn mark_removal_shown(&self, server: OwnedServerName) -> Result<()> {
        self.update(move |engine| engine.mark_removal_shown(&server)).await
    }

    /// Records that `user` has turned the room down or forgotten it, without an event in its graph.
    /// If the room then turns out to count them in, they leave it.
    pub async fn record_departure(&self, user: OwnedUserId) -> Result<()> {
        self.update(move |engine| engine.record_departure(&user, MilliSecondsSinceUnixEpoch::now()))
            .await
    }

    /// Sends a dummy event that cites the heads, in the name of one of our members who may send.
    pub async fn merge_heads(&self) -> Result<OwnedEventId> {
        self.caught_up().await;
        self.writer.call(|engine| engine.merge_heads(MilliSecondsSinceUnixEpoch::now())).await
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

    /// Has a room that may be shared sign nothing until it has caught up, since its disk is known to be old.
    pub async fn begin_catching_up(&self) -> Result<()> {
        self.writer.call(Engine::begin_catching_up).await
    }

    /// Lets the room sign again, unless more of our lost events have come back since `as_of`.
    pub async fn end_catching_up(&self, as_of: CatchingUp) -> Result<()> {
        let end = move |engine: &mut Engine| {
            engine.end_catching_up(as_of);
            Ok(())
        };
        self.writer.call(end).await
    }

    /// Extends a participation's history with those events of `history` that continue it.
    pub async fn backfill(&self, participation: u32, history: History) -> Result<Backfilled> {
        self.writer.call(move |engine| engine.backfill(participation, &history)).await
    }

    /// Extends a participation's history with events that are held already, and says whether it has grown.
    pub async fn backfill_from_store(&self, participation: u32) -> Result<bool> {
        self.writer.call(move |engine| engine.backfill_from_store(participation)).await
    }

    /// For a frontier that no server knows. Adds older state events to it, and says whether there were any.
    pub async fn pass_lost_history(&self, participation: u32) -> Result<bool> {
        self.writer.call(move |engine| engine.pass_lost_history(participation)).await
    }

    /// Makes a change that cannot be refused.
    pub(crate) async fn update(
        &self,
        change: impl FnOnce(&mut Engine) + Send + 'static,
    ) -> Result<()> {
        let change = move |engine: &mut Engine| {
            change(engine);
            Ok(())
        };
        self.writer.call(change).await
    }

    /// The state that consists of `events`, sharing all it can with `reference`.
    async fn make_state(
        &self,
        reference: State,
        events: Arc<StateIds>,
    ) -> Result<Result<State, Lacking>> {
        Ok(match self.read(move |view| view.edits_towards(reference, &events)).await? {
            Ok(edits) => Ok(self.write_state(reference, edits).await?),
            Err(lacking) => Err(lacking),
        })
    }

    async fn write_state(&self, mut state: State, edits: Edits) -> Result<State> {
        let mut edits = edits.into_iter();
        while edits.len() > 0 {
            let some: Edits = edits.by_ref().take(ENTRIES_PER_TURN).collect();
            state = self.writer.call(move |engine| engine.edit_state(state, some)).await?;
        }
        Ok(state)
    }
}
