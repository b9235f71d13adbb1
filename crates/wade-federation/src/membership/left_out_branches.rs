//! Ending a page of history where it would pass an event that it lacks (journal/the-order-of-history.md).
//!
//! A server gives the deepest events that it has. So a parent that is not in its page is either older than
//! all of them, or on a branch that the server lacks, which may lead back into the page. A Wade server says
//! which it is. A plain one is asked for those parents while its page is being verified.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures_util::future::{join_all, try_join_all};
use quick_cache::sync::Cache;
use ruma::OwnedEventId;
use wade_protocol::feed::SCREEN;
use wade_resync::{
    failure::Result,
    peer_client::{EVENTS_IN_A_PAGE, MAX_STARTING_POINTS, PROMPT_PAGE, PeerClient, RawPage},
};
use wade_rooms::{GapReach, History, Link, Room};

use super::{Remote, backfill::has_a_short_history};

/// How long a server has for a page, though the next is asked long before.
pub(super) const SLOW_PAGE: Duration = Duration::from_mins(1);
/// Up to so many parents are asked for singly. Synapse delays the eleventh request of a second.
const MOST_ASKED_SINGLY: usize = 8;
const DEPTHS_REMEMBERED: usize = 4096;
/// Some events are no messages, and some are shown already.
const BEYOND_THE_SCREEN: usize = 8;

/// The depths of events that we have seen and not stored. An ID proves its event's depth.
#[derive(Clone)]
pub(super) struct SeenDepths(Arc<Cache<OwnedEventId, u64>>);

/// A page whose events are stored.
pub(super) struct CheckedPage {
    history: History,
    /// The events that the frontier leads to, in the order in which backfill takes them.
    order: Vec<Link>,
    left_out: Vec<LeftOut>,
}

/// An event that a page lacks, and whose ancestors it may have.
#[derive(Debug)]
struct LeftOut {
    id: OwnedEventId,
    depth: Option<u64>,
    /// How many events of the page's order are known not to be its ancestors.
    after: usize,
}

/// The pages from one frontier that had to be cut short.
#[derive(Default)]
pub(super) struct CutPages {
    left_out: Vec<BTreeSet<OwnedEventId>>,
    of_unknown_depth: BTreeSet<OwnedEventId>,
    /// A later page has shown the depth of one of those, so an earlier one may now go further.
    has_learnt_a_depth: bool,
    disowned: Vec<OwnedEventId>,
}

impl CutPages {
    /// The part of `page` that passes nothing. What an earlier server has rejected stays so.
    pub(super) fn cut(&mut self, page: CheckedPage) -> History {
        let CheckedPage { mut history, order, left_out } = page;
        history.disowned.extend_from_slice(&self.disowned);
        self.has_learnt_a_depth |= order.iter().any(|it| self.of_unknown_depth.contains(&it.id));
        if let Some(length) = left_out.iter().map(|it| it.after).min() {
            history.events.retain(|id| order[..length].iter().any(|link| link.id == *id));
            let unknown = left_out.iter().filter(|it| it.depth.is_none());
            self.of_unknown_depth.extend(unknown.map(|it| it.id.clone()));
            self.left_out.push(left_out.into_iter().map(|it| it.id).collect());
            self.disowned.clone_from(&history.disowned);
        }
        history
    }

    /// Backfill may have stopped at any event of `page`, for a state that its giver does not know.
    pub(super) fn note_unknown_state(&mut self, page: History) {
        if !page.not_to_pass.is_empty() {
            self.left_out.push(page.not_to_pass.into_iter().collect());
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.left_out.is_empty()
    }

    /// The events to do without if no better page comes: those that every server left out, or else all,
    /// unless the same pages would do better at another try.
    pub(super) fn obstacles(self) -> BTreeSet<OwnedEventId> {
        let (common, others): (BTreeSet<_>, _) = (self.left_out.iter().flatten().cloned())
            .partition(|id| self.left_out.iter().all(|page| page.contains(id)));
        if common.is_empty() && !self.has_learnt_a_depth { others } else { common }
    }
}

impl SeenDepths {
    pub(super) fn new() -> Self {
        Self(Cache::new(DEPTHS_REMEMBERED).into())
    }

    pub(super) fn note(&self, links: impl IntoIterator<Item = Link>) {
        links.into_iter().for_each(|link| self.0.insert(link.id, link.depth));
    }

    /// The greatest depth among `ids`, unless `source` lacks one of them.
    pub(super) async fn greatest(
        &self,
        source: &PeerClient,
        ids: BTreeSet<OwnedEventId>,
    ) -> Option<u64> {
        self.learn_from(source, ids.iter().cloned().collect()).await;
        ids.iter().try_fold(0, |greatest, id| Some(self.0.get(id)?.max(greatest)))
    }

    async fn learn_from(&self, source: &PeerClient, ids: Vec<OwnedEventId>) {
        let page = |from, limit| async move {
            let page = source.ask_for_history(from, limit, PROMPT_PAGE).await;
            page.iter().flat_map(RawPage::links).collect()
        };
        self.learn(ids, page).await;
    }

    /// Learns the depths of those of `ids` that a server has. Each round finds at least the deepest.
    async fn learn<Page: Future<Output = Vec<Link>>>(
        &self,
        mut ids: Vec<OwnedEventId>,
        page: impl Fn(Vec<OwnedEventId>, usize) -> Page,
    ) {
        let mut asked = 0;
        loop {
            ids.retain(|id| self.0.get(id).is_none());
            if ids.is_empty() || ids.len() == asked {
                break;
            }
            asked = ids.len();
            tracing::debug!(parents = asked, "asking for the parents that a page lacks");
            let (at_once, limit) = match asked {
                ..=MOST_ASKED_SINGLY => (1, 1),
                _ => (MAX_STARTING_POINTS, EVENTS_IN_A_PAGE),
            };
            let ask = |ids: &[_]| page(ids.to_vec(), limit);
            let pages = join_all(Vec::from_iter(ids.chunks(at_once).map(ask))).await;
            self.note(pages.into_iter().flatten());
        }
    }
}

/// How many events of a page will do, if a newcomer waits for its first screen of history, or for the order
/// of what it has. Each further one costs a key and a member event, and gives late branches more rows to
/// unsettle (journal/the-first-screen.md).
async fn needed_for_first_screen(
    room: &Room,
    frontier: &[OwnedEventId],
    order: &[Link],
) -> Result<Option<usize>> {
    let status = room.status();
    let is_newcomer = status.state.is_partial() && status.log_end.participation() == 1;
    if !is_newcomer || frontier.len() == 1 || has_a_short_history(room) {
        return Ok(None);
    }
    let Some(GapReach { rows, depth, is_settled }) = room.read(|view| view.reach_of_gap(1)).await?
    else {
        return Ok(None);
    };
    let among_rows = order.iter().rposition(|link| link.depth >= depth).map_or(0, |nth| nth + 1);
    let length = among_rows + SCREEN.saturating_sub(rows) + BEYOND_THE_SCREEN;
    Ok(Some(length).filter(|_| rows < SCREEN || !is_settled))
}

/// The deepest events that `source` has from the whole of `frontier`.
pub(super) async fn ask_for_frontier(
    source: &PeerClient,
    frontier: &[OwnedEventId],
) -> Result<RawPage> {
    let ask = |ids: &[_]| source.ask_for_history(ids.to_vec(), EVENTS_IN_A_PAGE, SLOW_PAGE);
    let parts = Vec::from_iter(frontier.chunks(MAX_STARTING_POINTS).map(ask));
    Ok(RawPage::merge(try_join_all(parts).await?, frontier))
}

impl Remote {
    /// Stores the `page` that `source` has given for `frontier`. What it leaves out is of interest only if
    /// the room `has_other_servers`.
    pub(super) async fn check_page(
        &self,
        source: &PeerClient,
        frontier: &[OwnedEventId],
        mut page: RawPage,
        has_other_servers: bool,
    ) -> Result<CheckedPage> {
        let (order, lacking) = (Link::walk_back(frontier, page.links()), page.lacking.clone());
        if let Some(length) = needed_for_first_screen(&source.room, frontier, &order).await? {
            page.keep_deepest(frontier, length);
        }
        let check = async {
            match has_other_servers {
                true => self.left_out_of(source, frontier, &order, lacking).await,
                false => Ok(Vec::new()),
            }
        };
        let (history, left_out) = tokio::join!(source.store_history(frontier.into(), page), check);
        order.iter().for_each(|link| self.seen_depths.0.insert(link.id.clone(), link.depth));
        let ids = order.iter().map(|link| link.id.clone());
        let not_to_pass =
            ids.filter(|id| has_other_servers && !self.does_without(source, id)).collect();
        Ok(CheckedPage { history: History { not_to_pass, ..history? }, left_out: left_out?, order })
    }

    fn does_without(&self, source: &PeerClient, event: &OwnedEventId) -> bool {
        self.left_out.includes(&(source.room.id().to_owned(), event.clone()))
    }

    /// See [`RawPage::lacking`].
    async fn left_out_of(
        &self,
        source: &PeerClient,
        frontier: &[OwnedEventId],
        order: &[Link],
        lacking: Option<Vec<OwnedEventId>>,
    ) -> Result<Vec<LeftOut>> {
        let first_below =
            |depth: u64, from: usize| (from..order.len()).find(|&nth| order[nth].depth < depth);
        // Until its depth is known, an event may belong just after the last of its children.
        let mut limits = BTreeMap::from_iter(frontier.iter().map(|id| (id, (u64::MAX, 0))));
        for (nth, child) in order.iter().enumerate() {
            let limit = (child.depth.saturating_sub(1), nth + 1);
            limits.extend(child.parents.iter().map(|id| (id, limit)));
        }
        order.iter().for_each(|link| _ = limits.remove(&link.id));
        limits.retain(|&id, _| {
            lacking.as_ref().is_none_or(|lacking| lacking.contains(id))
                && !self.does_without(source, id)
        });
        let lengths = limits.into_iter().filter_map(|(id, (depth, from))| {
            first_below(depth, from).map(|length| (id.clone(), length))
        });
        let lengths = BTreeMap::from_iter(lengths);

        let ids = Vec::from_iter(lengths.keys().cloned());
        let unplaced = source.room.read(move |view| view.depths_of_unplaced(ids)).await?;
        if lacking.is_none() {
            let unknown = unplaced.iter().filter(|(_, depth)| depth.is_none());
            self.seen_depths.learn_from(source, unknown.map(|(id, _)| id.clone()).collect()).await;
        }
        let left_out = unplaced.into_iter().filter_map(|(id, depth)| {
            let depth = depth.or_else(|| self.seen_depths.0.get(&id));
            first_below(depth.unwrap_or(u64::MAX), lengths[&id]).map(|after| LeftOut {
                id,
                depth,
                after,
            })
        });
        let left_out = Vec::from_iter(left_out);
        if !left_out.is_empty() {
            tracing::debug!(server = %source.server, ?left_out, "a page leaves out a branch");
        }
        Ok(left_out)
    }
}

#[cfg(test)]
mod tests {
    use wade_graph::EventHash;

    use super::*;

    #[tokio::test]
    async fn every_parent_is_found_though_each_page_reaches_only_one() {
        let (seen, ids) =
            (SeenDepths::new(), Vec::from_iter((0..40).map(|n| EventHash([n; 32]).event_id())));
        let page = |from: Vec<OwnedEventId>, _| async move {
            vec![Link { id: from[0].clone(), depth: 7, parents: Vec::new() }]
        };

        seen.learn(ids.clone(), page).await;

        assert!(ids.iter().all(|id| seen.0.get(id) == Some(7)));
    }
}
