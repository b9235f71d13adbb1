//! A server that lacks one branch of history answers with the others, and a scroll would pass the place of
//! that one. So other servers are asked before such a page is used.

use futures_util::future::join_all;
use ruma::{OwnedEventId, OwnedServerName};
use wade_resync::peer_client::{PROMPT_PAGE, PeerClient};
use wade_rooms::{History, Result, Room};

use super::Remote;

impl Remote {
    /// The best of the `others`' pages from `frontier`, if that leaves out less than `page` does.
    pub(super) async fn fuller_page(
        &self,
        room: &Room,
        page: &History,
        frontier: &[OwnedEventId],
        others: &[OwnedServerName],
    ) -> Result<Option<(History, PeerClient)>> {
        let lacking = self.left_out_of(room, page, frontier).await?;
        if lacking.is_empty() {
            return Ok(None);
        }
        let ask = |server: &OwnedServerName| {
            let (source, from) =
                (self.peer_clients.source(room, server.clone()), frontier.to_vec());
            async move { Some((self.fetch_history(&source, from, PROMPT_PAGE).await.ok()?, source)) }
        };
        let asking = Vec::from_iter(others.iter().filter(|it| !self.silent.includes(it)).map(ask));
        let (mut best, mut fewest) = (None, lacking.len());
        for (page, source) in join_all(asking).await.into_iter().flatten() {
            let count = self.left_out_of(room, &page, frontier).await?.len();
            if count < fewest && !page.events.is_empty() {
                (best, fewest) = (Some((page, source)), count);
            }
        }
        if best.is_none() {
            lacking.into_iter().for_each(|id| self.left_out.insert((room.id().to_owned(), id)));
        }
        Ok(best)
    }

    async fn left_out_of(
        &self,
        room: &Room,
        page: &History,
        frontier: &[OwnedEventId],
    ) -> Result<Vec<OwnedEventId>> {
        let (events, frontier) = (page.events.clone(), frontier.to_vec());
        let mut ids = room.read(move |view| view.left_out_of(&events, frontier)).await?;
        ids.retain(|id| !self.left_out.includes(&(room.id().to_owned(), id.clone())));
        Ok(ids)
    }
}
