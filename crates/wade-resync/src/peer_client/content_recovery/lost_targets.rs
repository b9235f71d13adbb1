//! Finding the target of a stripped redaction that nobody gives whole, by trying each event that we hold.

use std::sync::Arc;

use tokio::time::{self, Instant};
use wade_graph::{Event, EventIndex, Verified};
use wade_keys::Route;
use wade_rooms::View;

use crate::{failure::Result, peer_client::PeerClient};

const TRIED_IN_A_TURN: usize = 4096;
/// A member can cause any number of searches, so each turn is followed by a rest of so many times its length.
const REST: u32 = 4;

impl PeerClient {
    /// The whole of `event`, if it is a redaction and its hash proves its target. The search goes on from
    /// the first `untried` event.
    pub(super) async fn rebuild_redaction(
        &self,
        event: Arc<Event>,
        untried: &mut EventIndex,
    ) -> Result<Vec<Verified>> {
        let version = self.room.version();
        if !event.is_redaction() || version.rules().redaction.content_field_redacts {
            return Ok(Vec::new());
        }
        loop {
            let (redaction, from) = (event.clone(), *untried);
            let search = move |view: &View| -> wade_rooms::Result<_> {
                let events = view.store().events_from(view.number(), from, TRIED_IN_A_TURN)?;
                let last = events.last().copied();
                Ok((redaction.with_target_among(&view.hashes(events)?), last))
            };
            let (turn, began) = (self.clients.recoveries.searching.lock().await, Instant::now());
            let outcome = self.room.read(search).await?;
            time::sleep(REST * began.elapsed()).await;
            drop(turn);
            match outcome {
                (Some(whole), _) => {
                    let way = self.by(Route::BetterCopy).way_in();
                    return Ok(self.clients.verifier.sift(&way, &self.room, vec![whole]).await?);
                }
                (None, Some(last)) => *untried = EventIndex(last.0 + 1),
                (None, None) => return Ok(Vec::new()),
            }
        }
    }
}
