//! Bringing a resident up to date before we join through it again (ruling 18: settle one
//! participation before the next).

use std::{sync::Arc, time::Duration};

use quick_cache::sync::Cache;
use ruma::{OwnedRoomId, OwnedServerName, OwnedUserId};
use tokio::time::{self, Instant};
use wade_graph::EventIndex;
use wade_protocol::fast_join::Offer;
use wade_resync::failure::{Failure, Result};
use wade_rooms::Room;
use wade_tasks::{Backoff, spawn};

use super::referral::Referrals;
use crate::membership::{
    Remote,
    handshake::{MembershipRequest, TIME_TO_CATCH_UP},
};

const PAUSES: Backoff = Backoff::new(Duration::from_millis(40), Duration::from_millis(300));
/// The room may have rejected what we hold, and then no resident will ever count it.
const LONGEST_REFUSAL: Duration = Duration::from_mins(1);
const MOST_REFUSED: usize = 1024;

/// When each user's join was first refused for a stale template, and in which participation.
#[derive(Clone)]
pub(in crate::membership) struct Refusals(Arc<Cache<(OwnedRoomId, OwnedUserId, u32), Instant>>);

impl Refusals {
    pub(in crate::membership) fn new() -> Self {
        Self(Cache::new(MOST_REFUSED).into())
    }

    /// Notes one more, and says for how long they have gone on.
    fn add(&self, room: &Room, wish: &MembershipRequest) -> Duration {
        let key = (wish.room.clone(), wish.user.clone(), room.status().log_end.participation());
        let first = self.0.get(&key).unwrap_or_else(Instant::now);
        self.0.insert(key, first);
        first.elapsed()
    }
}

impl Remote {
    /// The offer of `server`, or of one that it refers us to. It counts what we hold of the room, if we hold anything.
    pub(super) async fn up_to_date_offer(
        &self,
        wish: &MembershipRequest,
        server: OwnedServerName,
    ) -> Result<(OwnedServerName, Offer)> {
        let (resident, first) = self.offer_by_way_of(wish, server).await?;
        let offer = self.bring_up_to_date(wish, &resident, first).await?;
        Ok((resident, offer))
    }

    async fn bring_up_to_date(
        &self,
        wish: &MembershipRequest,
        resident: &OwnedServerName,
        first: Offer,
    ) -> Result<Offer> {
        let ask = async || {
            let offer = self.make_join(wish, resident.clone(), Referrals::Unwelcome);
            offer.await.map_err(Failure::at(resident))
        };
        let Some(room) = self.rooms.get(&wish.room) else { return Ok(first) };
        let missing = missing_from(&first, &room, wish).await?;
        if missing.is_empty() {
            return Ok(first);
        }
        tracing::info!(%resident, events = missing.len(), "the resident is behind us");
        // It goes on if this join is refused, for the sake of the next.
        let peer = self.peer_clients.source(&room, resident.clone());
        let pushed = spawn(async move { peer.hand_over_events(missing).await });
        let caught_up = async {
            if let Ok(Err(failure)) = pushed.await {
                tracing::info!("it did not take what it lacks: {failure}");
            }
            let mut attempts = 0;
            loop {
                let offer = ask().await?;
                if missing_from(&offer, &room, wish).await?.is_empty() {
                    return Ok(offer);
                }
                // Synapse acknowledges a transaction before it has looked at the events.
                time::sleep(PAUSES.nth(attempts)).await;
                attempts += 1;
            }
        };
        match time::timeout(TIME_TO_CATCH_UP, caught_up).await {
            Ok(outcome) => outcome,
            Err(_) if self.refusals.add(&room, wish) < LONGEST_REFUSAL => Err(Failure::Behind),
            Err(_) => {
                tracing::warn!(%resident, "we join beside events that the resident does not count");
                Ok(first)
            }
        }
    }
}

async fn missing_from(
    offer: &Offer,
    room: &Room,
    wish: &MembershipRequest,
) -> Result<Vec<EventIndex>> {
    // One that cannot be read is refused when it is to be signed.
    let Ok(template) = serde_json::from_str(offer.event.get()) else { return Ok(Vec::new()) };
    Ok(room.missing_from_template(wish.user.clone(), template).await?)
}
