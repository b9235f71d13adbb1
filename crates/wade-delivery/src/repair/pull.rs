//! Pulling a backlog from a Wade server, oldest first, so that nothing has to wait in memory for its
//! parents. An event that is pulled should cost less than a live one (journal/falling-behind.md).

use std::time::{Duration, Instant};

use futures_util::future::OptionFuture;
use ruma::OwnedEventId;
use tokio::time;
use wade_graph::Unverified;
use wade_keys::{Route, Witnesses};
use wade_protocol::missed::{self, Listing};
use wade_resync::failure::Result;
use wade_rooms::{LogIndex, NeededAs, View};
use wade_tasks::{joined, spawn};

use super::{
    Shared,
    round::{MAX_PAGES, Round},
};

/// In a busy room a peer always has something that is on its way to us.
const IN_FLIGHT: Duration = Duration::from_secs(1);
const LOOK_AGAIN: Duration = Duration::from_millis(150);

/// One peer is pulled from for this long. Then another may be, in case this one's backlog is endless.
/// That costs a second or two, in which the other traces our events to find where to begin.
const TURN: Duration = Duration::from_secs(10);
/// A peer that has none of our heads may begin a little before our histories part.
const MAX_IDLE_PAGES: usize = 4;
const NAMED_OF_A_PAGE: usize = 32;
/// Once other sources have brought this many events, a peer finds our place anew. To list its log
/// from the old one would take a round trip for each page that we have. A neighbour is not asked
/// to: among several streams our place is spread over its log, and takes it seconds to find.
const OVERTAKEN_BY: u64 = 4 * missed::MAX_EVENTS as u64;

/// How far a pull goes.
#[derive(Clone, Copy)]
enum Until {
    WeHaveItsHeads,
    /// For a neighbour whose stream we could not keep up with, and can then read again.
    ItsLogEnds,
}

impl Round {
    /// Ends as soon as we have `heads`, even if another peer has the turn to be pulled from.
    pub(super) async fn pull_unless_they_come(&self, heads: &[OwnedEventId]) -> Result<()> {
        let pull = async {
            if self.fails_to_come(heads).await? {
                self.pull(heads).await?;
            }
            Ok(())
        };
        tokio::select! {
            outcome = self.until_we_have(heads) => outcome,
            outcome = pull => outcome,
        }
    }

    /// Pulls what we lack of the peer's log, `from` where its stream broke off. That brings each event
    /// once, where streams bring it from every neighbour, so it does not wait for an overload to ease.
    pub(super) async fn follow_log_unless_they_come(
        &self,
        heads: &[OwnedEventId],
        from: LogIndex,
    ) -> Result<()> {
        if let Ok(outcome) = time::timeout(IN_FLIGHT, self.until_we_have(heads)).await {
            return outcome;
        }
        let start = Listing { from, events: Vec::new() };
        self.pull_pages(heads, Some(start), Until::ItsLogEnds).await.map(drop)
    }

    pub(super) async fn until_we_have(&self, heads: &[OwnedEventId]) -> Result<()> {
        let mut lacking = self.lacking(heads).await?;
        while !lacking.is_empty() {
            time::sleep(LOOK_AGAIN).await;
            lacking = self.lacking(&lacking).await?;
        }
        Ok(())
    }

    /// Waits for what is on its way, and says whether one of `heads`, or a parent that was missing,
    /// has still not arrived. Otherwise we have it all and are only slow to take it from the spool or to add it
    /// to the graph, and a pull would bring the same events again.
    pub(super) async fn fails_to_come(&self, heads: &[OwnedEventId]) -> Result<bool> {
        let (missing_before, heads) = (self.room.status().missing, heads.to_vec());
        self.let_streams_deliver().await;
        if self.room.is_short() && self.shared.inbox.spool.has_more_for(&self.room) {
            return Ok(false);
        }
        let look = move |view: &View| {
            let mut lacks = view.status().missing.iter().any(|(id, missing)| {
                missing.needed_as == NeededAs::Parent && missing_before.contains_key(id)
            });
            for head in view.lacking(heads)? {
                lacks |= view.find(&head)?.is_none();
            }
            Ok(lacks)
        };
        self.room.read(look).await
    }

    pub(super) async fn let_streams_deliver(&self) {
        time::sleep(IN_FLIGHT).await;
        self.shared.peer_clients.overload.eased(&self.room).await;
    }

    /// Says whether we have seen all that the peer has, though some of it may still be pending.
    /// It lasts for as long as it flows, even if the caller cannot wait for that.
    pub(super) async fn pull(&self, heads: &[OwnedEventId]) -> Result<bool> {
        let only_one = self.shared.pulling.begin(&self.room, &self.peer).await;
        let (round, heads) = (self.clone(), heads.to_vec());
        joined(spawn(async move {
            let has_seen_all = round.pull_pages(&heads, None, Until::WeHaveItsHeads).await;
            round.shared.peer_clients.backlogs.end(&round.room);
            drop(only_one);
            has_seen_all
        }))
        .await
    }

    /// Within a turn, each page is asked for while the last is being taken.
    async fn pull_pages(
        &self,
        heads: &[OwnedEventId],
        mut listing: Option<Listing>,
        until: Until,
    ) -> Result<bool> {
        let (source, mut last, mut idle_pages) = (self.source(&self.peer), Vec::new(), 0);
        let (mut turn, mut was_given_any, mut fruitless_pages) = (None, false, 0);
        let mut ahead: Option<Result<missed::Response>> = None;
        while fruitless_pages < MAX_PAGES {
            if ahead.is_none() {
                drop(turn.take());
                let before = self.log_end();
                // Neighbours are few, so they keep no witness waiting for long.
                let is_neighbour = matches!(until, Until::ItsLogEnds);
                let goes_first =
                    is_neighbour || Witnesses::of(&self.room).await?.includes(&self.peer);
                turn =
                    Some((self.shared.pulling.take(&self.room, goes_first).await, Instant::now()));
                if !is_neighbour && self.log_end().saturating_sub(before) > OVERTAKEN_BY {
                    (listing, last) = (None, Vec::new());
                }
                // Only here. A page that has come already has what the peer has added since it named its
                // heads, and its pushes would bring that only after they had repeated the whole backlog.
                if self.lacking(heads).await?.is_empty() {
                    return Ok(true);
                } else if !is_neighbour {
                    self.note_pull().await?;
                }
            }
            let before = self.log_end();
            let mut page = match (ahead.take(), listing.take()) {
                (Some(page), _) => page?,
                (None, Some(listing)) => source.missed_of(listing).await?,
                (None, None) => source.missed(last).await?,
            };
            let has_more = page.has_more;
            was_given_any |= !page.pdus.is_empty();
            listing = page.next.take().filter(|_| has_more);
            last = page.pdus.iter().rev().take(NAMED_OF_A_PAGE).cloned().collect();

            let is_our_turn = turn.as_ref().is_some_and(|(_, began)| began.elapsed() < TURN);
            let next = listing.take_if(|_| is_our_turn).map(|listing| source.missed_of(listing));
            let is_listed = listing.is_some() || next.is_some();
            let (is_useful, next) = tokio::join!(self.take(page, until), OptionFuture::from(next));
            if is_useful? || is_listed && last.is_empty() {
                ahead = next;
            } else {
                // We lack something earlier, or had it all. The peer must search again.
                (listing, idle_pages) = (None, idle_pages + 1);
            }
            fruitless_pages += usize::from(last.is_empty() || self.log_end() == before);
            if !has_more {
                // A peer that knows none of our events cannot tell what we lack, and gives nothing.
                return Ok(was_given_any);
            } else if idle_pages == MAX_IDLE_PAGES {
                break;
            }
        }
        Ok(false)
    }

    pub(super) fn log_end(&self) -> u64 {
        self.room.watch().borrow().log_end.0
    }

    /// Gives a page to the room, and says whether it is worth going on from there.
    async fn take(&self, page: missed::Response, until: Until) -> Result<bool> {
        let (room, count) = (self.room.id(), page.pdus.len() as u64);
        let (began, before) = (Instant::now(), self.log_end());
        tracing::debug!(%room, peer = %self.peer, count, "pulled events that we had missed");
        let Shared { inbox, peer_clients, .. } = &*self.shared;
        let last = page.pdus.last().and_then(|it| Unverified::parse(self.room.version(), it).ok());
        if let Some(last) = last.as_ref().filter(|_| page.has_more)
            && matches!(until, Until::WeHaveItsHeads)
        {
            self.note_backlog(Some(last.id().to_owned()));
        }
        let report = inbox.take(Route::Repair, room.to_owned(), page.pdus, &self.peer).await?;
        self.room.until_ready_for_more().await;
        let rows = self.log_end().saturating_sub(before);
        self.room.record_batch(rows.min(count), began.elapsed());
        // Live events lengthen the log too, so a few rows prove nothing. Pushes may have come first.
        let is_in_graph =
            move |view: &View| last.map_or(Ok(false), |event| view.is_in_graph(event.hash()));
        let was_added = rows > count / 2 || self.room.read(is_in_graph).await?;
        let is_flowing = was_added && page.has_more && count > 0;
        Ok(match until {
            Until::WeHaveItsHeads => {
                if is_flowing && peer_clients.backlogs.expect_more(&self.room) {
                    self.room.lag().expect_next_page();
                } else if !page.has_more && count > 0 && !peer_clients.overload.is_under_way(room) {
                    self.room.lag().end_backlog(Instant::now());
                }
                was_added
            }
            // To stop short would leave a hole before all that its stream brings next.
            Until::ItsLogEnds => {
                if is_flowing {
                    peer_clients.overload.note(&self.room);
                }
                report.values().filter(|taken| taken.is_ok()).count() as u64 > count / 2
            }
        })
    }
}
