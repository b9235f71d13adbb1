//! Finding what a plain peer lacks behind its heads.
//!
//! Synapse fetches ten of an event's missing ancestors and skips the rest, which its heads do not show. So
//! we go through our log once for each plain peer, and ask it for what third servers have sent.

use std::{collections::HashSet, ops::Range, time::Duration};

use ruma::ServerName;
use tokio::time;
use wade_resync::{
    failure::Result,
    peer_client::{Copies, PROMPT_PAGE, Question},
};
use wade_rooms::{Disclosed, JoinBoundary, LaggingPeer, LogIndex, Missed, View};

use super::round::Round;
use crate::transaction::MAX_PDUS;

/// What one visit may cost: the pages that it reads, and those that it asks for in vain. The next goes on from there.
const MAX_PAGES: usize = 20;
const MAX_WHOLE_PAGES: usize = 4;
/// The peer's page may have events of other branches in between.
const SPARE_EVENTS: usize = 10;
/// Synapse drops the pushed events that it has yet to look at, once it has over a hundred.
const POLLS: usize = 20;
const POLL_PAUSE: Duration = Duration::from_millis(500);

impl Round {
    /// Goes on with the search, up to the row `end`.
    pub(super) async fn fill_holes(&self, end: LogIndex) -> Result<()> {
        let (mut whole_pages, mut is_in_a_hole) = (0, false);
        for _ in 0..MAX_PAGES {
            let peer = self.peer.clone();
            let read =
                move |view: &View| owed_to(view, &peer, view.searched_for_holes(&peer)?..end);
            let Some(Missed { events, end, .. }) = self.room.read(read).await? else { break };
            let unlisted = self.unlisted(&events).await?;
            // Synapse holds the event after a hole without showing it, and the changes of state within.
            let first =
                if is_in_a_hole { Some(0) } else { self.first_denied(&events, &unlisted).await? };
            if let Some(first) = first {
                self.send_page(&events[first..]).await?;
            }
            self.room.record_search_for_holes(self.peer.clone(), end).await?;
            let last = first.and(unlisted.last().copied());
            is_in_a_hole = last.is_some_and(|last| last + 1 == events.len());
            whole_pages += usize::from(first.is_none() && !events.is_empty());
            let is_keeping_up = match last {
                Some(last) => self.soon_has(&events[last]).await?,
                None => true,
            };
            if !is_keeping_up || whole_pages == MAX_WHOLE_PAGES {
                break;
            }
        }
        Ok(())
    }

    /// The places of those `events` that the peer leaves out when it is asked for all of them.
    async fn unlisted(&self, events: &[Disclosed]) -> Result<Vec<usize>> {
        if events.is_empty() {
            return Ok(Vec::new());
        }
        let ids = events.iter().map(|event| event.id().to_owned()).collect();
        let limit = MAX_PDUS as usize + SPARE_EVENTS;
        let page = self.source(&self.peer).ask_for_history(ids, limit, PROMPT_PAGE).await?;
        let listed = HashSet::<_>::from_iter(page.links().map(|link| link.id));
        Ok((0..events.len()).filter(|&nth| !listed.contains(events[nth].id())).collect())
    }

    async fn first_denied(&self, events: &[Disclosed], places: &[usize]) -> Result<Option<usize>> {
        for &nth in places {
            if self.denies(&events[nth]).await? {
                return Ok(Some(nth));
            }
        }
        Ok(None)
    }

    async fn soon_has(&self, event: &Disclosed) -> Result<bool> {
        for _ in 0..POLLS {
            time::sleep(POLL_PAUSE).await;
            if !self.denies(event).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn denies(&self, event: &Disclosed) -> Result<bool> {
        match self.source(&self.peer).ask(Question::Event(event.id().to_owned(), Copies::Any)).await
        {
            Err(failure) if failure.anybodys_refusal().is_some_and(|it| it.status == 404) => {
                Ok(true)
            }
            answer => answer.map(|_| false),
        }
    }
}

/// The events on the first page of `rows` that third servers sent while `peer` was in the room. `None` if
/// there are no rows.
fn owed_to(
    view: &View,
    peer: &ServerName,
    rows: Range<LogIndex>,
) -> wade_rooms::Result<Option<Missed>> {
    if rows.is_empty() || !view.is_open_to(peer)? {
        return Ok(None);
    }
    let all = vec![true; (rows.end.0 - rows.start.0).min(MAX_PDUS.into()) as usize];
    let reader = LaggingPeer { server: peer, known: &[], join_boundary: JoinBoundary::default() };
    let mut page = view.chosen_by(&reader, rows.start, &all)?;
    for copy in std::mem::take(&mut page.events) {
        if ![peer, &view.status().us].contains(&copy.sender().server_name())
            && let Some(event) = view.find(copy.id())?
            && let Some(before) = view.meta(event.index)?.state_before()
            && before.known_on(view, peer)?.joined > 0
        {
            page.events.push(copy);
        }
    }
    Ok(Some(page).filter(|page| page.end > rows.start))
}
