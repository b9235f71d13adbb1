//! Looking for redactions of state on a branch that is [too old to follow](wade_rooms::Status::expired_branches).
//!
//! What we had of the time of its fork has expired, so the walk goes on to an event that we know to have had:
//! a change of state, or one of our own. Nothing but the redactions is stored.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use ruma::{OwnedEventId, OwnedServerName};
use tokio::time;
use wade_graph::Unverified;
use wade_rooms::{Arrival, Room, Rooms, View};
use wade_tasks::{Backoff, spawn_worker};

use super::{PeerClient, PeerClients, lost_events::EVENTS_IN_A_LONG_PAGE};
use crate::{failure::Result, walk::Walk};

/// An expired backlog that is being pushed has another newest event with each transaction.
const ROUNDS: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_hours(1));
const BETWEEN_PAGES: Duration = Duration::from_millis(50);
/// A member can invent ancestors without end. This is at least 100,000 events.
const MOST_PAGES: usize = 5000;
const MOST_REMEMBERED: usize = 1024;

type Branch = (OwnedEventId, OwnedServerName);

impl PeerClients {
    pub async fn search_expired_branches(self, rooms: Rooms) {
        let mut attended = BTreeSet::new();
        loop {
            for room in rooms.awaiting_search_of_branches().await {
                if attended.insert(room.view().number()) {
                    spawn_worker("expired branches", self.clone().keep_searching(room));
                }
            }
        }
    }

    async fn keep_searching(self, room: Room) {
        // A peer's head is given to us again and again, until somebody cites it.
        let (mut watch, mut searched, mut pause) = (room.watch(), BTreeSet::new(), ROUNDS.first);
        while watch.wait_for(|it| !it.expired_branches.is_empty()).await.is_ok() {
            time::sleep(ROUNDS.first).await;
            let listed = room.status().expired_branches;
            for branch in listed.iter().rev() {
                if let Err(why) = self.search(&room, branch, &mut searched).await {
                    tracing::debug!(room = %room.id(), "an old branch will be searched again: {why}");
                }
            }
            let has_more = |now: &wade_rooms::Status| {
                now.expired_branches.is_empty()
                    || now.expired_branches.iter().any(|it| !listed.contains(it))
            };
            let is_in_vain = time::timeout(pause, room.until(has_more)).await.is_err();
            pause = if is_in_vain { ROUNDS.after(pause) } else { ROUNDS.first };
        }
    }

    async fn search(
        &self,
        room: &Room,
        branch: &Branch,
        searched: &mut BTreeSet<Branch>,
    ) -> Result<()> {
        let (newest, server) = branch;
        if !searched.contains(branch) && room.status().destinations.contains(server) {
            let outcome =
                self.source(room, server.clone()).fetch_redactions_behind(newest, searched).await;
            outcome.or_else(|why| why.denial().map(drop).ok_or(why))?;
            if searched.len() == MOST_REMEMBERED {
                searched.clear();
            }
            searched.insert(branch.clone());
        }
        Ok(room.mark_branch_searched(branch.clone()).await?)
    }
}

impl PeerClient {
    async fn fetch_redactions_behind(
        &self,
        newest: &OwnedEventId,
        searched: &BTreeSet<Branch>,
    ) -> Result<()> {
        let mut walk = Walk::back_from(vec![newest.clone()]);
        let ours = searched.iter().filter(|(_, server)| *server == self.server);
        let mut had = BTreeSet::from_iter(ours.map(|(id, _)| id.clone()));
        for _ in 0..MOST_PAGES {
            let (page, redactions);
            page = self.next_page(&mut walk, EVENTS_IN_A_LONG_PAGE).await?;
            (redactions, had) = self.room.read(move |view| sort(view, page, had)).await?;
            if !redactions.is_empty() {
                let redactions = self.verified(redactions).await;
                self.room.receive(redactions, self.server.clone(), Arrival::Pushed).await?;
            }
            walk.end_at(|step| step.parents.iter().all(|parent| had.contains(parent)));
            if walk.has_ended() {
                return Ok(());
            }
            time::sleep(BETWEEN_PAGES).await;
        }
        tracing::warn!(room = %self.room.id(), peer = %self.server, "an old branch is too long to search");
        Ok(())
    }
}

/// Gives the redactions in `page` that name state which we show whole. It adds to the events that we have `had`
/// the parents of those in `page`.
fn sort(
    view: &View,
    mut page: Vec<Unverified>,
    mut had: BTreeSet<OwnedEventId>,
) -> Result<(Vec<Unverified>, BTreeSet<OwnedEventId>)> {
    page.sort_by_key(|event| Reverse(event.claimed().depth()));
    let (status, mut redactions) = (view.status(), Vec::new());
    for event in page {
        let held = view.find(event.id())?.map(|it| view.meta(it.index)).transpose()?;
        if had.remove(event.id())
            || event.claimed().author() == Some(&status.us) && event.claimed().state_key().is_none()
            || held.and_then(|it| it.log_index).is_some_and(|row| row < status.horizon.shown_from)
        {
            had.extend(event.prev_events().iter().cloned());
        } else if let Some(target) = event.claimed().redacts(view.version())
            && let Some(target) = view.find(&target)?.filter(|it| it.state_key().is_some())
            && !target.lacks_content()
            && view.shown(target)?.redacted_because.is_none()
        {
            redactions.push(event);
        }
    }
    Ok((redactions, had))
}
