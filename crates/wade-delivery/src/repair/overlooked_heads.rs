//! Bringing up the branches below our join that no other server has merged (journal/merging-forks.md).
//!
//! If a tip looks like our own past, only the history between it and our heads can tell. That is walked
//! through peers' pages without being stored. A member can start such a walk, so it slows down as it goes.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use ruma::OwnedServerName;
use tokio::{sync::Mutex, task::JoinHandle, time};
use wade_graph::{Event, EventHash};
use wade_resync::{
    fetch::Sources,
    peer_client::{EVENTS_IN_A_PAGE, PROMPT_PAGE},
};
use wade_rooms::{Descent, Link, LogIndex, LongWalk, Result, Room, Status, View};
use wade_tasks::{Backoff, spawn_worker};

use super::{Shared, machine::RIPENING};

/// The longest pause between two looks at the tips, while the room has news.
const LONGEST_BETWEEN_LOOKS: Duration = Duration::from_mins(6);
const WAIT_FOR_BACKFILL: Duration = Duration::from_secs(15);
/// A member can make each look cost resolutions of the whole state, so it is followed by so long a rest.
const REST_PER_SECOND_OF_LOOKING: u32 = 30;

/// Each page of a walk waits so much longer than the last. A room's walks take turns, so in the end
/// they cost 20 events a second in all.
const SLOWING_PER_PAGE: Duration = Duration::from_millis(10);
const LONGEST_BETWEEN_PAGES: Duration = Duration::from_secs(5);
const SERVERS_TO_TRY: usize = 5;
const BETWEEN_TRIES: Backoff = Backoff::new(Duration::from_secs(10), Duration::from_mins(10));

/// It looks soon after the tips have changed, and then ever more rarely, until the room has no more news.
pub(super) async fn find_overlooked_heads(room: Room, shared: Arc<Shared>) {
    let news = |status: &Status| (status.log_end, Vec::from_iter(status.tips.lasting()));
    let (mut seen, mut pause) = ((LogIndex::MIN, Vec::new()), RIPENING);
    let (walker, mut walks) = (Walker { room, shared, turn: Arc::default() }, BTreeMap::new());
    let room = &walker.room;
    loop {
        let has_tips = |status: &Status| status.tips.lasting().next().is_some();
        room.until(|status| status.is_comparable() && has_tips(status) && news(status) != seen)
            .await;
        let changed = room.until(|status| status.tips.lasting().ne(seen.1.iter().copied()));
        pause = match time::timeout(pause, changed).await {
            Ok(_) => RIPENING,
            Err(_) => (2 * pause).min(LONGEST_BETWEEN_LOOKS),
        };
        time::sleep(RIPENING).await;
        // That history shows which of the tips beside our join are its ancestors.
        let backfilled = room.until(|status| !status.is_due_for_backfill());
        time::timeout(WAIT_FOR_BACKFILL, backfilled).await.ok();
        let status = room.until(Status::is_comparable).await;
        let began = Instant::now();
        match walker.look_into_tips(&mut walks).await {
            Ok(()) => seen = news(&status),
            Err(error) => {
                tracing::warn!(room = %room.id(), "its tips were not looked into: {error}")
            }
        }
        time::sleep(began.elapsed() * REST_PER_SECOND_OF_LOOKING).await;
    }
}

#[derive(Clone)]
struct Walker {
    room: Room,
    shared: Arc<Shared>,
    turn: Arc<Mutex<()>>,
}

impl Walker {
    async fn look_into_tips(&self, walks: &mut BTreeMap<EventHash, JoinHandle<()>>) -> Result<()> {
        let look = |view: &View| -> Result<_> {
            let found = view.overlooked_heads()?;
            let mut open = view.hashes(found.heads.iter().copied())?;
            open.extend(found.doubtful.iter().map(|tip| tip.hash()));
            Ok((found, view.status().tips.lasting().filter(|it| !open.contains(it)).collect()))
        };
        let (found, others) = self.room.read(look).await?;
        self.room.dismiss_tips(others).await?;
        for head in found.heads {
            self.room.add_uncounted_head(head, self.shared.us.clone()).await?;
        }
        walks.retain(|_, walk| !walk.is_finished());
        for tip in found.doubtful {
            let start = || spawn_worker("walking to a tip", self.clone().settle(tip.clone()));
            walks.entry(tip.hash()).or_insert_with(start);
        }
        Ok(())
    }

    /// If `tip` is an ancestor of our heads, this lasts for as long as it is a tip, so it is walked to once.
    async fn settle(self, tip: Arc<Event>) {
        let stay = self.room.status().log_end.participation();
        let is_moot = |status: &Status| {
            status.log_end.participation() != stay
                || status.tips.lasting().all(|it| it != tip.hash())
        };
        tokio::select! {
            biased;
            _ = self.room.until(is_moot) => {}
            outcome = self.bring_up_if_a_head(&tip) => match outcome {
                Ok(Descent::Yes) => _ = self.room.until(is_moot).await,
                Ok(_) => {}
                Err(error) => tracing::warn!(room = %self.room.id(), "a walk has failed: {error}"),
            },
        }
    }

    async fn bring_up_if_a_head(&self, tip: &Event) -> Result<Descent> {
        let (room, index) = (&self.room, tip.index);
        let (mut walk, mut pause) = (LongWalk::new(Link::of(tip)), Duration::ZERO);
        loop {
            walk.start_from(room.read(|view| view.head_ids(usize::MAX)).await?);
            let before = walk.pages();
            self.finish(&mut walk).await?;
            let pages = walk.pages() - before;
            tracing::debug!(tip = %tip.id(), pages, descent = ?walk.descent(), "walked to a tip");
            if walk.descent() == Descent::Yes {
                room.dismiss_tips(vec![tip.hash()]).await?;
                return Ok(Descent::Yes);
            } else if pages > 1 {
                // Somebody may have merged it meanwhile.
                continue;
            }
            // Without a state, this only has it fetched.
            let state = room.read(move |view| view.meta(index)).await?.under_full_state;
            room.add_uncounted_head(index, self.shared.us.clone()).await?;
            if state.is_some() {
                return Ok(Descent::No);
            }
            pause = BETWEEN_TRIES.after(pause);
            time::sleep(pause).await;
        }
    }

    /// Goes on until `walk` has an answer.
    async fn finish(&self, walk: &mut LongWalk) -> Result<()> {
        let (mut pause, mut giver) = (Duration::ZERO, None);
        while walk.descent() == Descent::Missing {
            time::sleep(pause).await;
            self.room.until(Status::is_comparable).await;
            let _turn = self.turn.lock().await;
            time::sleep(LONGEST_BETWEEN_PAGES.min(SLOWING_PER_PAGE * walk.pages())).await;
            let frontier = walk.frontier();
            let stored = self.room.read(move |view| view.stored_links(&frontier)).await?;
            if !stored.is_empty() {
                walk.pass(stored.into_iter());
                pause = Duration::ZERO;
            } else {
                giver = self.pass_a_peers_page(walk, giver).await;
                pause = if giver.is_some() { Duration::ZERO } else { BETWEEN_TRIES.after(pause) };
            }
        }
        Ok(())
    }

    /// Asks the `last_giver` first, and says who has helped.
    async fn pass_a_peers_page(
        &self,
        walk: &mut LongWalk,
        mut last_giver: Option<OwnedServerName>,
    ) -> Option<OwnedServerName> {
        let (mut sources, mut tried) = (Sources::new(&self.room.status()), Vec::new());
        let open_ends = Vec::from_iter(walk.open_ends().cloned());
        while tried.len() < SERVERS_TO_TRY {
            let server = last_giver.take().or_else(|| sources.next(&tried))?;
            let source = self.shared.peer_clients.source(&self.room, server.clone());
            let ask = async |from, limit| {
                let page = source.ask_for_history(from, limit, PROMPT_PAGE).await;
                page.map_or(Vec::new(), |page| page.links().collect())
            };
            // Or a lost event would have us walk on from the others, to the start of the room.
            let helps = |page: &[Link]| page.iter().any(|link| open_ends.contains(&link.id));
            let page = ask(walk.frontier(), EVENTS_IN_A_PAGE).await;
            let more = if helps(&page) { Vec::new() } else { ask(open_ends.clone(), 1).await };
            if helps(&page) || helps(&more) {
                walk.pass(page.into_iter().chain(more));
                return Some(server);
            }
            tried.push(server);
        }
        None
    }
}
