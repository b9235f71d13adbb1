//! Using a peer's state without the events that no key verifies (ruling 4).
//!
//! One such event must not make the whole state unusable, or every later change would wait with it.

use std::{
    collections::{BTreeSet, HashMap},
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::{StreamExt, TryStreamExt, future, stream};
use parking_lot::Mutex;
use ruma::{EventId, OwnedEventId};
use wade_graph::{EventHash, FullState, Listed, Unverified, Verified};
use wade_keys::{Route, Witnesses};
use wade_rooms::{Credence, Lacking, StateIds};

use super::{PeerClient, Sighting};
use crate::failure::Result;

/// How many of a state's events, and of their auth events, are looked into.
const MAX_LOOKED_AT: usize = 16_000;
const REQUESTS_AT_ONCE: usize = 8;
/// How many witnesses are asked for a better copy of an event.
pub(super) const WITNESSES_ASKED: usize = 3;

/// For this long an event's server may just be restarting. Messages are shown meanwhile.
const PATIENCE: Duration = Duration::from_secs(20);
const MAX_REMEMBERED: usize = 4 * MAX_LOOKED_AT;

/// When each event was first found to have no key that verifies it. Clones share it.
#[derive(Clone, Default)]
pub(super) struct KeylessSince(Arc<Mutex<HashMap<EventHash, Instant>>>);

impl KeylessSince {
    /// Notes that `event` is keyless, and says whether it has been so for long enough to do without it.
    pub(super) fn is_overdue(&self, event: EventHash) -> bool {
        let mut all = self.0.lock();
        if all.len() == MAX_REMEMBERED {
            all.clear();
        }
        all.entry(event).or_insert_with(Instant::now).elapsed() >= PATIENCE
    }
}

/// Why the room lacks some events that a server has listed.
#[derive(Default)]
struct Causes {
    /// Those that verify, and so can be lacking only for want of an auth event.
    sound: Vec<Verified>,
    keyless: Vec<Listed>,
}

impl PeerClient {
    /// The state `ids`, some of whose events the room could not be given, with our own entries
    /// in their place. It is still lacking if the server merely fails to serve one of them.
    pub(super) async fn assemble_without(
        &self,
        ids: Arc<StateIds>,
        why: Lacking,
    ) -> Result<Result<FullState, Lacking>> {
        let (listed, is_partial) = (ids.clone(), self.room.status().state.is_partial());
        let lacking = match &why {
            Lacking::Few(few) => few.clone(),
            Lacking::Many if is_partial => return Ok(Err(why)),
            Lacking::Many => self.room.read(move |view| view.not_held(&listed)).await?,
        };
        let Some(Causes { sound, mut keyless }) = self.causes(&lacking).await? else {
            return Ok(Err(why));
        };
        let cited =
            BTreeSet::from_iter(sound.iter().flat_map(|event| event.auth_events().to_vec()));
        let weigh = |event: Listed| {
            let is_cited = cited.contains(&event.hash.event_id());
            async move {
                match is_cited {
                    true => self.credence(&event.hash.event_id()).await.map(|it| (event, it)),
                    false => Ok((event, Credence::None)),
                }
            }
        };
        let weighed = stream::iter(keyless.clone()).map(weigh).buffer_unordered(REQUESTS_AT_ONCE);
        self.room.go_on_without(weighed.try_collect().await?).await?;
        let unstored = self.room.store_outliers(sound).await?;
        keyless.extend(unstored.iter().filter_map(|event| {
            Some(Listed { hash: event.hash(), slot: event.slot()?, membership: event.membership() })
        }));
        let lacking = BTreeSet::from_iter(lacking);
        keyless.retain(|event| lacking.contains(&event.hash));
        let ids = self.room.read(move |view| view.with_stand_ins(&ids, &keyless)).await?;
        Ok(self.room.assemble(ids.into()).await?)
    }

    async fn causes(&self, lacking: &[EventHash]) -> Result<Option<Causes>> {
        let mut unvisited = Vec::from_iter(lacking.iter().map(EventHash::event_id));
        let (mut visited, mut causes) = (BTreeSet::new(), Causes::default());
        let mut is_overdue = true;
        while !unvisited.is_empty() {
            visited.extend(unvisited.iter().cloned());
            if visited.len() > MAX_LOOKED_AT {
                return Ok(None);
            }
            let look = |id: OwnedEventId| async move { self.best_sighting(&id).await };
            let sightings = stream::iter(mem::take(&mut unvisited)).map(look);
            let mut sightings = sightings.buffer_unordered(REQUESTS_AT_ONCE);
            while let Some(sighting) = sightings.next().await {
                match sighting? {
                    Sighting::Proven(event) => causes.sound.push(*event),
                    Sighting::BadSignature(copy, signer) if signer == self.server => {
                        causes.keyless.extend(copy.listed());
                    }
                    Sighting::Unproven(copy) | Sighting::BadSignature(copy, _)
                        if self.may_do_without(&copy) =>
                    {
                        is_overdue &= self.clients.keyless_since.is_overdue(copy.hash());
                        causes.keyless.extend(copy.listed());
                    }
                    _ => return Ok(None),
                }
            }
            (_, unvisited) = self.missing_links(&causes.sound).await?;
            unvisited.retain(|id| !visited.contains(id));
        }
        Ok(is_overdue.then_some(causes))
    }

    /// The state at our join takes such events without proof, unless they are in our own name. Other
    /// states wait until the room is full, and has entries to put in their place.
    fn may_do_without(&self, event: &Unverified) -> bool {
        let status = self.room.status();
        match self.route {
            Route::StateAtJoin => event.claimed_sender().server_name() == status.us,
            _ => !status.state.is_partial(),
        }
    }

    /// What this server has of an event, unless no key verifies that and a witness has a better copy.
    pub(super) async fn best_sighting(&self, id: &EventId) -> Result<Sighting> {
        let sighting = self.sighting(id).await;
        Ok(match sighting {
            Sighting::Unproven(_) | Sighting::BadSignature(..) => {
                self.better_copy(id).await?.map_or(sighting, Sighting::Proven)
            }
            _ => sighting,
        })
    }

    /// A witness's copy of an event, if that verifies. The ID does not cover the signatures, so
    /// whoever passes an event on can spoil them.
    pub(super) async fn better_copy(&self, id: &EventId) -> Result<Option<Box<Verified>>> {
        let (witnesses, us) = (Witnesses::of(&self.room).await?, self.room.status().us);
        let others = witnesses.all().filter(|it| **it != self.server && **it != us);
        let others =
            others.take(WITNESSES_ASKED).map(|it| self.clients.source(&self.room, it.clone()));
        let others = Vec::from_iter(others);
        let sightings = future::join_all(others.iter().map(|witness| witness.sighting(id))).await;
        Ok(sightings.into_iter().find_map(|sighting| match sighting {
            Sighting::Proven(copy) => Some(copy),
            _ => None,
        }))
    }
}
