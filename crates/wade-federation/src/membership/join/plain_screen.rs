//! The first screen of history, when the resident is plain (ruling 34).
//!
//! Its offer is its template's parents. An ID proves an event's depth and parents before any key is here,
//! so a page of `/backfill` shows where history ends while the answer's keys are still being found.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use ruma::OwnedServerName;
use tokio::{sync::OwnedSemaphorePermit, time};
use tokio_util::task::AbortOnDropHandle;
use wade_graph::Pdu;
use wade_keys::verify::usable;
use wade_resync::{
    failure::Result,
    peer_client::{EVENTS_IN_A_PAGE, PROMPT_PAGE, PeerClient, RawPage},
};
use wade_rooms::{HistoryEnd, Link};
use wade_tasks::{joined, spawn};

use crate::{
    first_screen::{Screen, are_too_few},
    membership::{Remote, backfill::Purpose},
};

/// How long a join that is ready waits to know its screen, and then to show it. A scroll would take seconds.
pub(super) const PATIENCE: Duration = Duration::from_millis(400);

pub(super) struct PlainScreen {
    pub(super) end: HistoryEnd,
    page: RawPage,
    /// A scroll waits for this page, and does not ask for it again.
    _turn: OwnedSemaphorePermit,
}

pub(super) type Asked = AbortOnDropHandle<Option<PlainScreen>>;

/// For a join that lacks nothing else.
pub(super) async fn in_time(asked: Asked) -> Option<PlainScreen> {
    time::timeout(PATIENCE, joined(asked)).await.ok().flatten()
}

impl Remote {
    /// Begins to fetch its senders' keys too, if they are among the room's `servers`.
    pub(super) fn ask_for_screen(
        &self,
        resident: &PeerClient,
        join: &Pdu,
        servers: &BTreeSet<OwnedServerName>,
    ) -> Asked {
        let (this, resident, join, servers) =
            (self.clone(), resident.clone(), join.clone(), servers.clone());
        AbortOnDropHandle::new(spawn(
            async move { this.find_screen(&resident, &join, &servers).await },
        ))
    }

    /// `None` if the resident lacks a parent of one of its events, since that might belong among them.
    async fn find_screen(
        &self,
        resident: &PeerClient,
        join: &Pdu,
        servers: &BTreeSet<OwnedServerName>,
    ) -> Option<PlainScreen> {
        let parents = join.prev_events();
        let page = resident.ask_for_history(parents.into(), EVENTS_IN_A_PAGE, PROMPT_PAGE);
        let mut page = usable(page.await)?;
        let claims = HashMap::<_, _>::from_iter(page.claimed().map(|event| (event.id(), event)));
        let (mut events, mut shown) = (Link::walk_back(parents, page.links()), Vec::new());
        self.seen_depths.note(page.links());
        events.retain(|link| {
            let is_needed = are_too_few(shown.iter().copied());
            shown.extend(claims.get(&*link.id).copied().filter(|_| is_needed));
            is_needed
        });
        let senders = shown.iter().map(|event| event.sender().server_name().to_owned());
        self.peer_clients
            .keys
            .meet(Vec::from_iter(senders.filter(|it| servers.contains(it))).iter());

        let screen = Screen { events, heads: parents, parents, depth: join.depth() };
        let rest_depth = self.seen_depths.greatest(resident, screen.rest()).await?;
        let end = screen.end(rest_depth)?;
        page.keep_deepest(parents, end.events.len());
        tracing::debug!(events = end.events.len(), "the first screen is known");
        Some(PlainScreen {
            end,
            page,
            _turn: self.backfills.take(resident.room.id().to_owned()).await,
        })
    }

    /// Whatever this fails to add is left to backfill.
    pub(super) async fn show_screen(self, resident: PeerClient, screen: PlainScreen) -> Result<()> {
        let resident = &resident;
        let mut history = resident.store_history(screen.end.events, screen.page).await?;
        if let Some(added) = self.fill_from(resident, Purpose::Gap(1), &mut history).await? {
            self.fetch_content(resident, added, &[]).await?;
        }
        tracing::debug!("the first screen is shown");
        Ok(())
    }
}
