//! Asking the witnesses for states that are unknown here (rulings 16 and 17).
//!
//! They are asked where each guess begins, and failing that at the room's heads. A Wade witness gets
//! one short request for all of those. Whole lists are rationed, since any member can cause a guess.

mod turns;

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, future, stream::FuturesUnordered};
use ruma::{OwnedEventId, OwnedRoomId, OwnedServerName};
use tokio::time::{self, Instant};
use wade_graph::Prefix;
use wade_keys::Witnesses;
use wade_protocol::states::MAX_EVENTS;
use wade_rooms::{Room, Rooms, StateBefore, Status, SuppliedState, View};
use wade_tasks::{Backoff, spawn_worker};

use self::turns::Turns;
use super::{
    forgone,
    state::{roll_call::TIME_TO_ANSWER, search::FIRST_TIMEOUT},
};
use crate::{
    failure::{Failure, Result},
    peer_client::{Accounts, PeerClient, PeerClients, Precedent},
};

/// A witness that cannot tell a state may yet learn it.
const BETWEEN_ROUNDS: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_hours(1));
/// Plain servers do not expect to be asked any sooner after a join (ruling 10), nor should they be any
/// more often.
const BETWEEN_LISTS: Duration = Duration::from_secs(30);
/// The lists of one round name about this many events, or there is one for the guesses and one for the heads.
const LISTED_IN_A_ROUND: u32 = 5_000;
/// How long the witnesses are awaited if none of them answers.
const SILENCE: Duration = Duration::from_mins(2);

/// Keeps asking for every room that has a guessed state or does without an event, for as long as the server runs.
pub(super) async fn supervise(rooms: Rooms, clients: PeerClients) {
    let mut workers = HashMap::<OwnedRoomId, tokio::task::JoinHandle<()>>::new();
    loop {
        for room in rooms.awaiting_witnesses().await {
            if workers.get(room.id()).is_none_or(|worker| worker.is_finished()) {
                let id = room.id().to_owned();
                let seeking = forgone::keep_seeking(room.clone(), clients.clone());
                let both = future::join(Inquiry::new(room, clients.clone()).run(), seeking);
                workers.insert(id, spawn_worker("ask witnesses", both.map(drop)));
            }
        }
    }
}

pub(super) struct Inquiry {
    room: Room,
    clients: PeerClients,
    /// The lists that a witness has denied or given. None is asked for twice.
    asked: HashSet<(OwnedServerName, OwnedEventId)>,
    /// No list is asked for before then.
    next_lists: Instant,
    /// Since when no witness has answered.
    silent_since: Option<Instant>,
    turns: Turns,
}

/// What came of asking every witness.
#[derive(Default)]
struct Heard {
    has_answer: bool,
    has_silence: bool,
    /// A list was not asked for, because it is too soon for that.
    is_put_off: bool,
    lists: u32,
}

impl Heard {
    fn are_all_silent(&self) -> bool {
        self.has_silence && !self.has_answer
    }
}

impl Inquiry {
    pub(super) fn new(room: Room, clients: PeerClients) -> Self {
        Self {
            room,
            clients,
            asked: HashSet::new(),
            next_lists: Instant::now(),
            silent_since: None,
            turns: Turns::default(),
        }
    }

    async fn run(mut self) {
        let (mut watch, mut pause) = (self.room.watch(), Duration::ZERO);
        let is_due = |status: &Status| status.is_comparable() && !status.guesses.is_empty();
        if self.room.until(is_due).await.awaits_witnesses {
            self.next_lists = Instant::now() + BETWEEN_LISTS;
        }
        while let Ok(guesses) = watch.wait_for(is_due).await.map(|status| status.guesses.clone()) {
            if let Err(failure) = self.round().await {
                tracing::warn!(room = %self.room.id(), "its witnesses cannot be asked: {failure}");
            }
            pause = BETWEEN_ROUNDS.after(pause);
            let another = self.room.until(|status| status.guesses.has_more_than(&guesses));
            if time::timeout(pause, another).await.is_ok() {
                pause = Duration::ZERO;
            }
        }
    }

    async fn round(&mut self) -> Result<()> {
        let (mut heard, guessed) = (Heard::default(), self.room.read(View::guessed).await?);
        let most_lists = self.lists_in_a_round().await?;
        for batch in self.turns.batches(&guessed) {
            self.ask_within(&batch, most_lists, &mut heard).await?;
            if heard.are_all_silent() {
                break;
            }
            self.turns.record(batch);
        }

        self.room.until(|status| status.is_steady).await;
        let read = |view: &View| -> Result<_> {
            Ok((view.status().clone(), view.unknown_heads()?, view.has_unsettled_guess()?))
        };
        let (status, heads, has_unsettled) = self.room.read(read).await?;
        self.ask(&heads, &mut heard).await?;

        self.asked.retain(|(_, event)| guessed.contains(event) || heads.contains(event));
        self.ration_lists(&heard);
        self.silent_since =
            heard.are_all_silent().then(|| self.silent_since.unwrap_or_else(Instant::now));
        if (has_unsettled || !heads.is_empty())
            && !heard.is_put_off
            && self.silent_since.is_none_or(|since| since.elapsed() >= SILENCE)
        {
            self.room.settle_guesses(status.log_end, status.heads).await?;
        }
        Ok(())
    }

    /// Has the room go on without the `lost` events, each of which comes with whether it has been denied for long.
    /// The witnesses are heard on their children first, since those states may name a ban.
    pub(super) async fn give_up_on(&mut self, mut lost: Vec<(OwnedEventId, bool)>) -> Result<()> {
        let ids = |lost: &[(OwnedEventId, _)]| Vec::from_iter(lost.iter().map(|it| it.0.clone()));
        let (mut heard, children) = (Heard::default(), self.room.waiting_for(ids(&lost)).await?);
        let asked = self.ask(&children, &mut heard).await;
        self.ration_lists(&heard);
        self.asked.retain(|(_, event)| children.contains(event));
        if asked.is_err() || heard.are_all_silent() || heard.is_put_off && heard.lists == 0 {
            lost.retain(|&(_, is_hopeless)| is_hopeless);
        }
        self.room.report_lost(ids(&lost)).await?;
        asked
    }

    fn ration_lists(&mut self, heard: &Heard) {
        if heard.lists > 0 {
            self.next_lists = Instant::now() + BETWEEN_LISTS;
        }
    }

    /// Gives the room what the witnesses know of the states before `events`, the quickest witness first.
    async fn ask(&mut self, events: &[OwnedEventId], heard: &mut Heard) -> Result<()> {
        let events = &events[..events.len().min(MAX_EVENTS)];
        if events.is_empty() {
            return Ok(());
        }
        let most_lists = heard.lists + self.lists_in_a_round().await?;
        self.ask_within(events, most_lists, heard).await
    }

    async fn lists_in_a_round(&self) -> Result<u32> {
        let size = |view: &View| view.status().state.known().tally(view, Prefix::ALL);
        Ok((LISTED_IN_A_ROUND / self.room.read(size).await?.entries.max(1)).max(1))
    }

    async fn ask_within(
        &mut self,
        events: &[OwnedEventId],
        most_lists: u32,
        heard: &mut Heard,
    ) -> Result<()> {
        let reach = |witness: PeerClient| async move {
            let accounts = match witness.has_digests() {
                true => witness.states_before(events).await.ok(),
                false => witness.is_up(TIME_TO_ANSWER).await.then_some(None),
            };
            (witness, accounts)
        };
        let witnesses = Witnesses::of(&self.room).await?;
        let witnesses = witnesses.all().map(|it| self.clients.source(&self.room, it.clone()));
        let mut answers = FuturesUnordered::from_iter(witnesses.map(reach));

        let mut unknown = events.to_vec();
        while !unknown.is_empty()
            && let Some((witness, accounts)) = answers.next().await
        {
            let Some(accounts) = accounts else {
                heard.has_silence = true;
                continue;
            };
            match self.hear(&witness, accounts, &unknown, most_lists, heard).await {
                Ok(()) => heard.has_answer = true,
                Err(failure) => {
                    tracing::info!(room = %self.room.id(), "a state stays unknown: {failure}");
                    heard.has_silence = true;
                }
            }
            unknown = self.room.read(move |view| still_unknown(view, unknown)).await?;
        }
        Ok(())
    }

    /// `accounts` is the short answer of a Wade witness.
    async fn hear(
        &mut self,
        witness: &PeerClient,
        accounts: Option<Accounts>,
        events: &[OwnedEventId],
        most_lists: u32,
        heard: &mut Heard,
    ) -> Result<()> {
        let precedent = Precedent::default();
        for event in events {
            let question = (witness.server.clone(), event.clone());
            let brief = match accounts.as_ref().map(|all| all.get(event)) {
                Some(Some(account)) if !account.is_guess => account.ids.as_ref(),
                Some(_) => continue,
                None => None,
            };
            let state = match brief {
                Some(ids) => witness.assemble(event, ids, FIRST_TIMEOUT).await?.ok(),
                None if self.asked.contains(&question) || heard.lists == most_lists => continue,
                None if Instant::now() < self.next_lists => {
                    heard.is_put_off = true;
                    continue;
                }
                None => {
                    let listed = witness.learn_state(event, &precedent, FIRST_TIMEOUT).await;
                    let is_denied = listed.as_ref().is_err_and(|it| it.denial().is_some());
                    heard.lists += u32::from(!is_denied);
                    let state = if is_denied { None } else { listed?.ok() };
                    self.asked.insert(question);
                    state
                }
            };
            if let Some(state) = state
                && !witness.withholds_a_parent_of(event).await?
            {
                let (before, source) = (event.clone(), witness.server.clone());
                self.room.supply_states(vec![SuppliedState { before, state, source }]).await?;
            }
        }
        Ok(())
    }
}

fn still_unknown(view: &View, events: Vec<OwnedEventId>) -> Result<Vec<OwnedEventId>, Failure> {
    let mut unknown = Vec::new();
    for id in events {
        if let Some(event) = view.find(&id)?
            && view.state_before(event.index)? == StateBefore::Unknown
        {
            unknown.push(id);
        }
    }
    Ok(unknown)
}
