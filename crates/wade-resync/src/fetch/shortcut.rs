//! Asking a plain server for a few lists in place of one for each boundary event (journal/fewer-lists.md).
//!
//! A list of a huge state weighs as much as twenty thousand events. So we read the history behind the boundary
//! until it grows narrow, ask for the states there, and work out the others from those.

use std::{
    collections::{HashMap, HashSet},
    mem,
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, TryStreamExt, stream};
use ruma::OwnedEventId;
use tokio::{
    sync::{Mutex, MutexGuard},
    time,
};
use wade_graph::{EventHash, FullState, Prefix};
use wade_protocol::states::MAX_EVENTS;
use wade_rooms::{SMALL_STATE, Skeleton, StateIds, View};

use super::state::AT_ONCE;
use crate::{
    failure::{Failure, Result},
    peer_client::{EVENTS_IN_A_PAGE, MAX_STARTING_POINTS, PROMPT_PAGE, PeerClient, Precedent},
};

/// So many lists are not worth a detour.
const FEW_LISTS: usize = AT_ONCE;
/// A list of this many entries takes about as long as a page of history, which is mostly a round trip.
const ENTRIES_FOR_A_PAGE: usize = 20_000;
const MAX_PAGES: usize = 300;
/// Honest pages name about as many events as they have. So many take some 10 MiB.
const MAX_NAMED: usize = 2 * MAX_PAGES * EVENTS_IN_A_PAGE;
/// How long the walk may go on once it alone keeps the room partial.
const TIME_TO_WALK: Duration = Duration::from_secs(10);
/// The first state has nearly all the changes of state. The others are fetched one by one.
const MAX_FETCHED: usize = 100;
/// An obstacle hides those that follow it, so one more cut need not be enough.
const MAX_CUTS: usize = 3;

/// One resync's way to its states. Clones share it.
#[derive(Clone)]
pub(super) struct Shortcut(Arc<Mutex<Option<Walk>>>);

#[derive(Default)]
struct Walk {
    skeleton: Skeleton,
    /// The server that was last asked for the first state.
    teller: Option<PeerClient>,
    pages: usize,
    /// The least width so far, and after how many pages it was reached.
    narrowest: Option<(usize, usize)>,
    /// The states that the teller has listed at the cuts so far.
    listed: Listed,
    /// The events that those were meant for.
    tried: HashSet<OwnedEventId>,
}

type Listed = HashMap<EventHash, FullState>;

/// What is known of the states before the join's parents.
struct AtJoin {
    told: Vec<(OwnedEventId, FullState)>,
    /// How many entries those have.
    entries: usize,
    /// The parents that have no state yet, whether or not they have come.
    open: Vec<OwnedEventId>,
}

/// The right to take the shortcut. Other requests wait for it, since it may answer them too.
pub(super) struct Turn<'a>(MutexGuard<'a, Option<Walk>>);

impl Shortcut {
    pub(super) fn new() -> Self {
        Self(Arc::new(Mutex::new(Some(Walk::default()))))
    }

    pub(super) async fn turn(&self) -> Turn<'_> {
        Turn(self.0.lock().await)
    }

    /// Reads the history while the first state is on its way, which has so many `entries`. It may be dropped at any time.
    pub(super) async fn prepare(&self, peer: &PeerClient, entries: usize) {
        let Some(walk) = &mut *self.0.lock().await else { return };
        walk.teller = Some(peer.clone());
        if is_worth_it(entries, peer.room.status().boundary_events.len()) {
            let tops =
                Vec::from_iter(peer.room.status().boundary_events.keys().take(MAX_EVENTS).cloned());
            if walk.begin_at(peer, tops).await.is_ok() {
                walk.go_on(peer, entries).await;
            }
        }
    }
}

fn is_worth_it(entries: usize, lists: usize) -> bool {
    entries > SMALL_STATE as usize && lists > FEW_LISTS
}

impl Turn<'_> {
    /// The server that has told the first state, and so is the likeliest to know those before it.
    pub(super) fn teller(&self) -> Option<PeerClient> {
        self.0.as_ref()?.teller.clone()
    }

    /// The word of a witness on the states before as many of `events` as it can be had for in this way. That is
    /// tried once for each, and what it leaves open must be asked for. The walk and its lists are kept for the
    /// join's other parents, since those are fetched one by one and may come at any time.
    pub(super) async fn states_before(
        &mut self,
        events: Vec<OwnedEventId>,
        peer: &PeerClient,
        precedent: &Precedent,
        timeout: Duration,
    ) -> Result<Vec<(OwnedEventId, FullState)>> {
        let (room, Some(walk)) = (&peer.room, &mut *self.0) else { return Ok(Vec::new()) };
        let AtJoin { told, entries, open } = room.read(AtJoin::read).await?;
        let to_come = open.iter().filter(|&it| !events.contains(it) && !walk.tried.contains(it));
        let to_come = to_come.count();
        let is_worth_it = match walk.tried.is_empty() {
            true => is_worth_it(entries, events.len() + to_come),
            false => events.iter().any(|it| open.contains(it) && !walk.tried.contains(it)),
        };
        if events.is_empty() || !is_worth_it || !peer.is_witness().await? {
            return Ok(Vec::new());
        }
        let controls = told.iter().map(|(event, _)| event.clone());
        walk.begin_at(peer, events.iter().cloned().chain(controls).collect()).await?;
        time::timeout(TIME_TO_WALK, walk.go_on(peer, entries)).await.ok();
        let Some(mut walk) = self.0.take() else { return Ok(Vec::new()) };
        tracing::info!(room = %room.id(), pages = walk.pages, "read the history behind the boundary");
        // A cut that saves nothing now will save the lists of those to come.
        let most = events.len() + usize::from(to_come > 0);
        let mut states = walk.follow_cuts(most, peer, precedent, timeout).await?;
        for (event, theirs) in told {
            let Some(&ours) = states.get(&event) else { continue };
            let is_same = move |view: &View| -> Result<_> {
                Ok(ours.state().digest(view)? == theirs.state().digest(view)?)
            };
            if !room.read(is_same).await? {
                tracing::warn!(room = %room.id(), %event, "a peer's state does not follow from its earlier ones");
                return Ok(Vec::new());
            }
        }
        if to_come > 0 {
            walk.tried.extend(events.iter().cloned());
            *self.0 = Some(Walk { teller: Some(peer.clone()), narrowest: None, ..walk });
        }
        Ok(events.into_iter().filter_map(|event| states.remove_entry(&event)).collect())
    }
}

impl AtJoin {
    fn read(view: &View) -> Result<Self> {
        let (mut entries, mut told, mut open) = (0, Vec::new(), Vec::new());
        for parent in view.status().resync.iter().flat_map(|it| &it.join_parents) {
            let meta = view.find(parent)?.map(|it| view.meta(it.index)).transpose()?;
            if let Some(state) = meta.and_then(|it| it.supplied()) {
                entries = state.state().tally(view, Prefix::ALL)?.entries as usize;
                told.push((parent.clone(), state));
            } else if meta.and_then(|it| it.state_before()?.full()).is_none() {
                open.push(parent.clone());
            }
        }
        Ok(Self { told, entries, open })
    }
}

/// With the changes of state after that cut which the room lacks.
fn find_cut(view: &View, skeleton: Skeleton) -> Result<(Skeleton, Vec<EventHash>, Vec<EventHash>)> {
    let (cut, mut lacking) = (skeleton.cut(), Vec::new());
    for change in skeleton.changes_above(&cut) {
        lacking.extend((!view.has(change)?).then_some(change));
    }
    Ok((skeleton, cut, lacking))
}

impl Walk {
    /// The states before its tops, as far as they can be had for fewer than `most` more lists.
    async fn follow_cuts(
        &mut self,
        most: usize,
        peer: &PeerClient,
        precedent: &Precedent,
        timeout: Duration,
    ) -> Result<HashMap<OwnedEventId, FullState>> {
        let (mut skeleton, mut told) = (mem::take(&mut self.skeleton), mem::take(&mut self.listed));
        let (room, most, mut states) = (&peer.room, most + told.len(), HashMap::new());
        for _ in 0..MAX_CUTS {
            let (mut cut, lacking);
            (skeleton, cut, lacking) = room.read(move |view| find_cut(view, skeleton)).await?;
            if !lacking.is_empty() {
                let some = lacking.iter().take(MAX_FETCHED).map(EventHash::event_id).collect();
                peer.hold(peer.fetch(some).await?).await?;
                let avoid_the_rest = move |view: &View| {
                    skeleton
                        .stop_at(&view.not_held(&StateIds::Whole(lacking.into_iter().collect()))?);
                    find_cut(view, skeleton)
                };
                (skeleton, cut, _) = room.read(avoid_the_rest).await?;
            }
            cut.retain(|event| !told.contains_key(event));
            if told.len() + cut.len() + states.len() >= most {
                break;
            }
            let learn = |event: EventHash| async move {
                let ids = peer.whole_list(&event.event_id(), timeout).await?;
                let state =
                    peer.learn_listed_state(&event.event_id(), ids, precedent, timeout).await?;
                Ok::<_, Failure>((
                    event,
                    state.map_err(|why| Failure::bad_answer(&peer.server, why))?,
                ))
            };
            let lists = stream::iter(cut).map(learn).buffer_unordered(AT_ONCE);
            told.extend(lists.try_collect::<Vec<_>>().await?);
            let derive = move |view: &View| {
                view.states_from_cut(&skeleton, &told).map(|it| (it, skeleton, told))
            };
            let found;
            (found, skeleton, told) = room.read(derive).await?;
            for (ids, tops) in found.states {
                if let Ok(state) = room.assemble(ids).await? {
                    states.extend(tops.iter().map(|top| (top.event_id(), state)));
                }
            }
            let (lists, obstacles) = (told.len(), found.obstacles.len());
            tracing::info!(room = %room.id(), states = states.len(), lists, obstacles, "worked out states from a few lists");
            if obstacles == 0 {
                break;
            }
            skeleton.stop_at(&found.obstacles);
        }
        (self.skeleton, self.listed) = (skeleton, told);
        Ok(states)
    }

    async fn begin_at(&mut self, peer: &PeerClient, tops: Vec<OwnedEventId>) -> Result<()> {
        let find = move |view: &View| -> wade_rooms::Result<Vec<_>> {
            tops.iter().map(|id| view.find(id)).collect()
        };
        let tops = peer.room.read(find).await?;
        tops.iter().flatten().for_each(|top| self.skeleton.add_top(top));
        Ok(())
    }

    /// Goes back for as long as the pages since the last gain have cost less than the lists that may yet be saved.
    async fn go_on(&mut self, peer: &PeerClient, entries: usize) {
        loop {
            let width = self.skeleton.width();
            self.narrowest.take_if(|&mut (least, _)| width < least);
            let (least, since) = *self.narrowest.get_or_insert((width, self.pages));
            let worth = (least.saturating_sub(1) * entries).div_ceil(ENTRIES_FOR_A_PAGE);
            let unseen = self.skeleton.unseen();
            if self.pages >= MAX_PAGES.min(since + worth)
                || unseen.is_empty()
                || self.skeleton.size() > MAX_NAMED
            {
                return;
            }
            let from = unseen.iter().take(MAX_STARTING_POINTS).map(EventHash::event_id).collect();
            let page = peer.ask_for_history(from, EVENTS_IN_A_PAGE, PROMPT_PAGE).await;
            self.pages += 1;
            if page.map_or(0, |page| self.skeleton.extend(page.claimed())) == 0 {
                return;
            }
        }
    }
}
