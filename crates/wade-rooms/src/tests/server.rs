//! A real engine on a real store, with a test in the place of the network.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::{Duration, Instant},
};

use ruma::{
    EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, ServerName, UInt, api::Direction,
    owned_server_name,
};
use wade_graph::{Body, Draft, EventHash, Graph, Membership, Prefix, State, Trust, Verified};
use wade_store::{
    Store,
    rooms::{RoomNumber, Verdict},
};

use super::{
    model::{Model, identity, redacted_copy},
    oracle::WholeState,
};
use crate::{
    Arrival, Display, KeySearch, LogIndex, Members, Result, StateIds, Unstorable, View,
    cache::ReadCache,
    engine::{Engine, MergeJob},
    tuning::Tuning,
};

/// The tests' rooms are tiny. With these values they take the paths of large rooms too.
pub(super) const SMALL_STEPS: Tuning = Tuning {
    resolution_reads: 80,
    resolution_reads_during_reauth: 110,
    reauth_rows: 7,
    backfill_reauth_rows: 7,
    checkpoint_every: 16,
    sender_order_flush_every: 16,
    long_resync: 32,
    sweep_rows: 7,
    listed_substitutes: 2,
    moved_rows: 7,
    reconsidered_rows: 7,
    fetched_in_memory: 7,
    parents_on_a_page: 2,
    scratch_nodes: 4,
};

/// A time by which every debt for a resolution has been paid off.
pub(super) fn much_later() -> Instant {
    Instant::now() + Duration::from_hours(1)
}

pub(super) struct Server {
    pub(super) engine: Engine,
    pub(super) urgency: Urgency,
    merging: Vec<MergeJob>,
    pub(super) merges_worked_out: usize,
}

/// How much background work gets done between one input and the next.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Urgency {
    UntilIdle,
    /// Only what the test asks for with [`Server::take_a_turn`].
    OneTurn,
}

impl From<Engine> for Server {
    fn from(engine: Engine) -> Self {
        Self { engine, urgency: Urgency::UntilIdle, merging: Vec::new(), merges_worked_out: 0 }
    }
}

impl Server {
    pub(super) fn new(store: &Store, name: &str, model: &Model) -> Self {
        static ROOMS: AtomicU32 = AtomicU32::new(1);
        let cache = ReadCache {
            number: RoomNumber(ROOMS.fetch_add(1, Ordering::Relaxed)),
            id: model.room_id.clone().unwrap(),
            version: model.oracle.version.into(),
            store: store.clone(),
            caches: Arc::default(),
            tuning: &SMALL_STEPS,
        };
        let identity = Arc::new(identity(<&ServerName>::try_from(name).unwrap()));
        Engine::load(cache, identity).unwrap().into()
    }

    /// A server that has been there since the create event, and has nothing else yet.
    pub(super) fn founding(store: &Store, name: &str, model: &Model) -> Self {
        let mut server = Self::new(store, name, model);
        let create = model[&model.order[0]].event.clone();
        server.engine.found(create, &[], MilliSecondsSinceUnixEpoch(UInt::MIN)).unwrap();
        server.run();
        server
    }

    /// Joins as a resident would let it: with all the state but the members.
    pub(super) fn join(&mut self, model: &Model, join: &EventId) {
        self.join_on(model, join, model[join].before.clone());
    }

    /// The same, where the resident takes `state` for the one before the join.
    pub(super) fn join_on(&mut self, model: &Model, join: &EventId, mut state: WholeState) {
        let joiner = model[join].event.state_key();
        state
            .retain(|(kind, key), _| kind.to_string() != "m.room.member" || Some(&**key) == joiner);
        self.join_with_members(model, join, &state);
    }

    /// The same, where the resident lists whatever members `state` has.
    pub(super) fn join_with_members(&mut self, model: &Model, join: &EventId, state: &WholeState) {
        self.store_outliers(model, model[join].event.authorizers(model.oracle.version));
        let state = self.make_state(model, state);
        let members = Members::Omitted {
            servers_in_room: vec![],
            unverified: [].into(),
            has_only_settings: false,
        };
        self.engine
            .join(model[join].event.clone(), owned_server_name!("hub"), Vec::new(), state, members)
            .unwrap();
        self.run();
    }

    /// Ends a turn as the writer does, and takes more until there is nothing left to do.
    pub(super) fn run(&mut self) {
        loop {
            self.engine.advance_while(|| true).unwrap();
            self.engine.leave_again(MilliSecondsSinceUnixEpoch(u32::MAX.into())).unwrap();
            self.engine.commit().unwrap();
            self.merging.extend(self.engine.heads().merges_to_start(much_later()));
            let is_idle = !self.engine.has_work() && self.merging.is_empty();
            if is_idle || self.urgency == Urgency::OneTurn {
                return;
            }
            self.turn();
        }
    }

    /// Lets the messages that are waiting for a state wait for as long as they may.
    pub(super) fn wait_a_moment(&mut self) {
        self.wait_for(Duration::from_secs(1));
    }

    /// Lets the messages that are waiting do so for `time`.
    pub(super) fn wait_for(&mut self, time: Duration) {
        let now = Instant::now();
        self.engine.timeline().show_overdue_messages(now).unwrap();
        self.engine.timeline().show_overdue_messages(now + time).unwrap();
        self.run();
    }

    /// Every peer has denied the state before each pending event, and no witness can replace a guess.
    pub(super) fn despair_of_states(&mut self) {
        self.give_up_on_missing();
        let cache = self.engine.base.cache();
        for record in cache.store.pending(cache.number).unwrap() {
            self.engine.set_aside(record.event.id()).unwrap();
        }
        self.settle_guesses();
        self.wait_for(Duration::from_mins(2));
    }

    pub(super) fn take_a_turn(&mut self) {
        self.turn();
        self.run();
    }

    /// Begins a turn, in which one merge comes back from the background.
    fn turn(&mut self) {
        // One slice more, so that re-authorization ends both within a turn and between two.
        let has_time = std::cell::Cell::new(true);
        self.engine.reauthorize_while(|| has_time.take()).unwrap();
        if let Some(merge) = self.merging.pop() {
            let resolution = merge.work_out(self.engine.base.cache()).unwrap();
            self.engine.merged(&merge, resolution).unwrap();
            self.merges_worked_out += 1;
        }
    }

    /// Compares each peer-supplied state with what `witness` says it is.
    pub(super) fn compare(
        &mut self,
        model: &Model,
        trust: Trust,
        witness: impl Fn(&EventId) -> WholeState,
    ) {
        for supplied_at in self.view().events_with_supplied_state().unwrap() {
            let state = witness(supplied_at.id());
            self.store_outliers(model, state.values().cloned());
            let hashes = state.values().map(|id| EventHash::of(id).unwrap()).collect();
            let (view, theirs) = (self.view(), StateIds::Whole(hashes));
            let ours = view.meta(supplied_at.index).unwrap().supplied_state.unwrap();
            let found = view.reconcile(supplied_at.index, ours, &theirs, trust).unwrap().unwrap();
            if trust == Trust::Vouched {
                let dispute = (found.undecided_since.map(crate::Dispute::Since))
                    .or(found.has_rejected.then_some(crate::Dispute::Unusable));
                self.engine.told().note_dispute(
                    supplied_at.index,
                    ruma::server_name!("witness"),
                    dispute,
                    found
                        .restrictions
                        .iter()
                        .map(|&it| view.event(it).unwrap().pdu.clone())
                        .collect(),
                );
            }
            let new = self.engine.base.edit_state(found.ours, found.edits).unwrap();
            assert!(
                self.engine
                    .judge()
                    .replace_supplied_state(supplied_at.index, found.ours, new)
                    .unwrap()
            );
            self.run();
        }
    }

    pub(super) fn restart(&mut self) {
        let cache = ReadCache { caches: Arc::default(), ..self.engine.base.cache().clone() };
        self.engine = Engine::load(cache, self.engine.identity().clone()).unwrap();
        self.merging.clear();
        self.run();
    }

    pub(super) fn push(&mut self, model: &Model, id: &EventId) {
        self.receive(model[id].event.clone(), Arrival::Pushed);
    }

    pub(super) fn push_redacted(&mut self, model: &Model, id: &EventId) {
        self.receive(redacted_copy(model.oracle.version, &model[id].event), Arrival::Pushed);
    }

    fn receive(&mut self, event: Verified, arrival: Arrival) {
        self.offer(event, arrival).unwrap();
    }

    /// Has the event's own server give it to us.
    pub(super) fn offer(&mut self, event: Verified, arrival: Arrival) -> Result<()> {
        let origin = event.sender().server_name().to_owned();
        let outcome = self.engine.receive(vec![event], &origin, arrival);
        self.run();
        outcome
    }

    /// Sends as a local user, and lets the rest of the federation have the event.
    pub(super) fn send(&mut self, model: &mut Model, draft: Draft) -> Result<OwnedEventId> {
        model.clock += 10;
        let sent = self.engine.send(&draft, None, MilliSecondsSinceUnixEpoch(model.clock.into()));
        self.run();
        Ok(self.publish(model, &sent?))
    }

    /// Lets the federation have an event of ours, and those before it that the engine signed unasked.
    fn publish(&self, model: &mut Model, id: &EventId) -> OwnedEventId {
        let event = self.view().find(id).unwrap().unwrap();
        for parent in event.prev_events() {
            if !model.oracle.events.contains_key(parent) {
                self.publish(model, parent);
            }
        }
        model.adopt(Verified::from_storage(event.pdu.clone(), Body::Intact))
    }

    /// Does what repair does when a witness has all our heads and `head` too.
    pub(super) fn cite_on_a_witnesses_word(&mut self, model: &mut Model, head: &EventId) {
        let index = self.view().find(head).unwrap().unwrap().index;
        // The first time, the state there may still have to be fetched.
        for _ in 0..2 {
            self.engine.add_uncounted_head(index, ruma::server_name!("hub")).unwrap();
            self.resync(model);
        }
        self.merge_any_fork(model);
    }

    /// Does what repair does when the heads have stayed as they are for a while.
    pub(super) fn merge_any_fork(&mut self, model: &mut Model) -> Option<OwnedEventId> {
        self.view().fork().unwrap()?;
        model.clock += 10;
        let merge = self.engine.merge_heads(MilliSecondsSinceUnixEpoch(model.clock.into()));
        self.run();
        let event = self.view().find(&merge.ok()?).unwrap().unwrap();
        Some(model.adopt(Verified::from_storage(event.pdu.clone(), Body::Intact)))
    }

    /// Fetches every missing event, but supplies no state.
    pub(super) fn fetch_all(&mut self, model: &Model) {
        while let Some((id, _)) = self.engine.status().missing.get_min() {
            self.receive(model[id].event.clone(), Arrival::Fetched);
        }
    }

    /// Gives `id` a witness's word for its state. After our join only an older database has such a bridge, or else
    /// a join or a removal of our own users. [`Self::is_told_state`] is what any other word does there.
    pub(super) fn supply_state(&mut self, model: &Model, id: &EventId) {
        if !self.has_taken_state(model, id, &model[id].before, "hub") {
            // Its users have left, so another witness is asked.
            assert!(!self.view().is_in_room(ruma::server_name!("hub")).unwrap());
            self.supply_state_as(model, id, &model[id].before);
        }
    }

    /// A witness answers our question about the state before `id`.
    fn answer_for_state(&mut self, model: &Model, id: &EventId) {
        let state = self.make_state(model, &model[id].before);
        match self.engine.told().hear_state(id, state, ruma::server_name!("hub"), true).unwrap() {
            true => self.supply_state(model, id),
            false => self.run(),
        }
    }

    /// A peer has served the missing event `id`, and no key verifies it.
    pub(super) fn lacks_key_for(&mut self, model: &Model, id: &EventId, search: KeySearch) {
        let event = &model[id].event;
        let (parents, is_change) = (event.prev_events().to_vec(), event.state_key().is_some());
        self.engine.report_keyless(id, search);
        self.engine.pass_through(id, Unstorable { parents, is_change });
        self.run();
    }

    /// Nobody serves what is missing now, nor anything that it leads to.
    pub(super) fn give_up_on_missing(&mut self) {
        let is_new = |engine: &Engine, id: &&OwnedEventId| !engine.base.is_lost(id);
        while let missing = self.engine.status().missing
            && let lost @ [_, ..] =
                &Vec::from_iter(missing.keys().filter(|id| is_new(&self.engine, id)).cloned())[..]
        {
            self.engine.report_lost(lost);
            self.run();
        }
    }

    /// Has the engine believe `state`, whatever it is.
    pub(super) fn supply_state_as(&mut self, model: &Model, id: &EventId, state: &WholeState) {
        let state = self.make_state(model, state);
        self.engine.told().supply_state(id, state, ruma::server_name!("hub")).unwrap();
        self.run();
    }

    /// Says whether the word of `source` was taken.
    pub(super) fn is_told_state(
        &mut self,
        model: &Model,
        id: &EventId,
        state: &WholeState,
        source: &str,
    ) -> bool {
        let (told, teller) = (self.make_state(model, state), source.try_into().unwrap());
        let vouches = self.view().is_present_witness(teller).unwrap();
        let may_be_taken = self.engine.told().hear_state(id, told, teller, vouches).unwrap();
        self.run();
        may_be_taken && self.has_taken_state(model, id, state, source)
    }

    /// `source` tells `state` for an event after our join, and then nobody serves what is missing.
    #[track_caller]
    pub(super) fn hears_and_gives_up(
        &mut self,
        model: &Model,
        id: &EventId,
        state: &WholeState,
        source: &str,
    ) {
        assert!(!self.is_told_state(model, id, state, source), "a peer's word has entered a state");
        self.give_up_on_missing();
    }

    /// Says whether the word of `source` was taken, wherever `id` lies. After our join, that gives what an older database may hold.
    pub(super) fn has_taken_state(
        &mut self,
        model: &Model,
        id: &EventId,
        state: &WholeState,
        source: &str,
    ) -> bool {
        let (told, source) = (self.make_state(model, state), source.try_into().unwrap());
        self.engine.commit().unwrap();
        let view = self.view();
        let event = view.find(id).unwrap().unwrap();
        let Some(edits) = view.edits_to_believe(&event, told, Some(source)).unwrap() else {
            return false;
        };
        let state = self.engine.base.edit_state(told, edits).unwrap();
        let told = view.is_word_of_a_witness(&event, told, Some(source)).unwrap().then_some(told);
        self.engine.told().supply_believed(id, state, told, source).unwrap();
        self.run();
        true
    }

    /// Fetches every missing event and supplies the state at every boundary event.
    pub(super) fn resync(&mut self, model: &Model) {
        self.resync_on_one_peers_word(model);
        self.engine.told().stop_awaiting_witnesses();
        self.run();
    }

    /// [`Self::resync`], but no further witness is heard.
    pub(super) fn resync_on_one_peers_word(&mut self, model: &Model) {
        self.urgency = Urgency::UntilIdle;
        self.run();
        self.fetch_all(model);
        let mut asked = Vec::new();
        while let Some((boundary_event, _)) = self.engine.status().boundary_events.get_min() {
            asked.push(model.number(boundary_event));
            assert!(asked.len() < 10 * model.order.len(), "it asks for ever: {:?}", asked.last());
            self.answer_for_state(model, boundary_event);
            self.fetch_all(model);
        }
    }

    /// As [`Self::resync`], where no peer supplies the state before one boundary event.
    pub(super) fn resync_without(&mut self, model: &Model, denied: &OwnedEventId) {
        // Once for the resync that it holds up, and once for whatever then waits for it.
        for _ in 0..2 {
            self.engine.set_aside(denied).unwrap();
            self.run();
            self.fetch_all(model);
            while let Some(boundary_event) = self
                .engine
                .status()
                .boundary_events
                .keys()
                .find(|&boundary_event| boundary_event != denied)
            {
                self.answer_for_state(model, boundary_event);
                self.fetch_all(model);
            }
        }
    }

    pub(super) fn store_outliers(
        &mut self,
        model: &Model,
        ids: impl IntoIterator<Item = OwnedEventId>,
    ) {
        let mut chain = Vec::from_iter(model.oracle.chain(ids));
        chain.sort();
        let events = chain.iter().map(|id| model[id].event.clone()).collect();
        assert!(
            self.engine
                .judge()
                .store_outliers(events, crate::engine::Demand::Soon)
                .unwrap()
                .is_empty()
        );
        self.run();
    }

    pub(super) fn make_state(&mut self, model: &Model, state: &WholeState) -> State {
        self.store_outliers(model, state.values().cloned());
        self.state_of_stored(state)
    }

    pub(super) fn state_of_stored(&mut self, state: &WholeState) -> State {
        let hashes = state.values().map(|id| EventHash::of(id).unwrap()).collect();
        let reference = self.engine.status().reference_state;
        let edits =
            self.view().edits_towards(reference, &StateIds::Whole(hashes)).unwrap().unwrap();
        self.engine.base.edit_state(reference, edits).unwrap()
    }

    pub(super) fn view(&self) -> View {
        View::new(
            Arc::new(self.engine.base.cache().clone()),
            self.engine.status(),
            Default::default(),
        )
    }

    /// The tips that would be pushed to a plain `server`, oldest first.
    pub(super) fn tips_for(&self, server: &str) -> Vec<OwnedEventId> {
        let (view, mut cursor) = (self.view(), crate::TipCursor::default());
        let (mut tips, mut owed) = (Vec::from_iter(self.engine.status().tips.iter()), Vec::new());
        while let spare @ [.., (_, past)] = &view.spare_tips(cursor).unwrap()[..] {
            tips.extend(spare.iter().map(|&(tip, _)| tip));
            cursor = *past;
        }
        while !tips.is_empty() {
            let (copies, put_off) = view.tips_for(server.try_into().unwrap(), &tips).unwrap();
            owed.extend(copies);
            tips = if put_off == tips { Vec::new() } else { put_off };
        }
        owed.sort_by_key(|tip| tip.origin_server_ts());
        owed.iter().map(|tip| tip.id().to_owned()).collect()
    }

    /// Whether `server` would be given the event with its content.
    pub(super) fn serves(&self, server: &str, id: &EventId) -> bool {
        let copy = self.view().find_copy_for(server.try_into().unwrap(), id).unwrap();
        copy.is_some_and(|copy| copy.content().get() != "{}")
    }

    /// What the clients of our `user` are told.
    pub(super) fn membership(&self, user: &str) -> Membership {
        let cache = self.engine.base.cache();
        cache.store.membership(user.try_into().unwrap(), &cache.id).unwrap().unwrap().membership
    }

    pub(super) fn shown(&self, display: Display) -> Vec<OwnedEventId> {
        let all =
            self.view().log(LogIndex::MIN..LogIndex::MAX, Direction::Forward, display, 1 << 20);
        all.unwrap().iter().map(|entry| entry.event.id().to_owned()).collect()
    }

    pub(super) fn whole(&self, model: &Model, state: State) -> WholeState {
        let view = self.view();
        model.oracle.state_of(state.entries(&view, Prefix::ALL).map(|e| e.unwrap().hash.event_id()))
    }

    /// The state is full and the model's, and so is every verdict and state on the way.
    #[track_caller]
    pub(super) fn assert_agrees(&self, model: &Model) {
        let (view, status) = (self.view(), self.engine.status());
        for id in &model.order {
            let Some(event) = view.find(id).unwrap() else { continue };
            let meta = view.meta(event.index).unwrap();
            let Some(under_full_state) = meta.under_full_state else { continue };
            let (number, before) = (model.number(id), self.whole(model, under_full_state.before));
            assert_eq!(model.numbers(&before), model.numbers(&model[id].before), "before {number}");
            assert_eq!(
                under_full_state.verdict == Verdict::Accepted,
                model[id].accepted,
                "event {number}"
            );
        }
        let open = Vec::from_iter(status.missing.keys().chain(status.boundary_events.keys()));
        assert!(open.is_empty(), "it asks for {:?}", model.number(open[0]));
        assert!(status.is_steady);
        let heads = status.heads.iter().map(|&head| view.event(head).unwrap().id().to_owned());
        let heads = Vec::from_iter(heads);
        let state = self.whole(model, status.state.full().unwrap().state());
        let expected = match state == model.current() {
            true => model.heads(),
            false => model.heads_with_outsiders_set_aside(&heads, &state),
        };
        assert_eq!(
            model.numbers(&state),
            model.numbers(&model.oracle.resolve_after(&expected)),
            "the heads are {:?} and should be {:?}",
            Vec::from_iter(heads.iter().map(|head| model.number(head))),
            Vec::from_iter(expected.iter().map(|head| model.number(head))),
        );
    }
}
