//! Using a peer's state without the events that no key verifies (ruling 4), and those that nobody
//! serves (ruling 20, journal/old-rooms.md).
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
use rand::seq::IteratorRandom;
use ruma::{EventId, OwnedEventId, OwnedServerName, events::StateEventType};
use tokio::time;
use wade_graph::{
    EventHash, FullState, HistoryVisibility, Listed, Membership, Pdu, Slot, Unverified, Verified,
};
use wade_keys::{Route, Witnesses};
use wade_rooms::{Credence, Lacking, StateIds};

use super::{PeerClient, Sighting};
use crate::failure::{Failure, Result};

/// How many of a state's events, and of their auth events, are looked into, unless a witness lists
/// them and they are merely keyless.
const MAX_LOOKED_AT: usize = 16_000;
/// Each event that a mere member lists and does not serve costs requests to other servers.
const MAX_UNSERVED_BY_A_MEMBER: usize = 16;
/// Beyond so many, each event that a room does without counts as a listed event of this size.
const SOUGHT_FOR_FREE: usize = 16_384;
const BYTES_FOR_SEEKING: usize = 1024;
const LOOKED_AT_REPEATEDLY: usize = 1_000;
const MEMBERS_ASKED: usize = 3;
/// How long a witness may be out of reach, before we do without an event that it may have.
pub(super) const SILENCE: Duration = Duration::from_mins(2);
const REQUESTS_AT_ONCE: usize = 8;
/// How many witnesses are asked for a better copy of an event.
pub(super) const WITNESSES_ASKED: usize = 3;

/// For this long an event's server may just be restarting. Messages are shown meanwhile.
pub(super) const PATIENCE: Duration = Duration::from_secs(20);
const MAX_REMEMBERED: usize = 4 * MAX_LOOKED_AT;

/// When each event was first found to have no key that verifies it, or no copy. Clones share it.
#[derive(Clone, Default)]
pub(super) struct KeylessSince(Arc<Mutex<HashMap<EventHash, Instant>>>);

impl KeylessSince {
    /// Notes that `event` is keyless, and says whether it has been so for long enough to do without it.
    pub(super) fn is_overdue(&self, event: EventHash) -> bool {
        self.age(event) >= PATIENCE
    }

    pub(super) fn age(&self, event: EventHash) -> Duration {
        let mut all = self.0.lock();
        if all.len() == MAX_REMEMBERED {
            all.clear();
        }
        all.entry(event).or_insert_with(Instant::now).elapsed()
    }
}

/// Why the room lacks some events that a server has listed.
#[derive(Default)]
struct Causes {
    /// Those that verify, and so can be lacking only for want of an auth event.
    sound: Vec<Verified>,
    keyless: Vec<Listed>,
    /// The strictest history visibility that one of the `keyless` sets. An event's ID covers that.
    setting: Option<HistoryVisibility>,
    unserved: Vec<EventHash>,
    /// Those of the `keyless` that are no user's own join.
    changes: Vec<Pdu>,
}

impl Causes {
    fn add_keyless(&mut self, event: &Unverified) {
        self.keyless.extend(event.listed());
        let is_join = event.claimed().membership() == Some(Membership::Join);
        self.changes.extend((!is_join).then(|| event.claimed().clone()));
        self.setting = self.setting.into_iter().chain(setting_of(event.claimed())).min();
    }
}

fn setting_of(event: &Pdu) -> Option<HistoryVisibility> {
    (event.slot() == Some(Slot::of(StateEventType::RoomHistoryVisibility)))
        .then(|| HistoryVisibility::set_by(event))
}

/// Who is asked for the events that a server lists and does not serve: every witness, and a few members.
struct Others {
    witnesses: BTreeSet<OwnedServerName>,
    in_reach: Mutex<BTreeSet<OwnedServerName>>,
}

impl Others {
    fn has_silent_witness(&self) -> bool {
        !self.witnesses.is_subset(&self.in_reach.lock())
    }
}

/// `events`, and those of `others` that have one of them in their auth chain.
fn with_citers(events: Vec<EventHash>, mut others: Vec<Verified>) -> Vec<EventHash> {
    let (mut all, mut left) = (BTreeSet::from_iter(events), usize::MAX);
    others.sort_by_key(|event| event.depth());
    while mem::replace(&mut left, others.len()) > others.len() {
        others.retain(|event| {
            let mut cited = event.auth_events().iter().filter_map(|id| EventHash::of(id));
            !(cited.any(|it| all.contains(&it)) && all.insert(event.hash()))
        });
    }
    Vec::from_iter(all)
}

impl PeerClient {
    /// The state `ids`, some of whose events the room could not be given, with our own entries
    /// in their place. It is still lacking while some server may yet give one of them.
    pub(super) async fn assemble_without(
        &self,
        ids: Arc<StateIds>,
        why: Lacking,
    ) -> Result<Result<FullState, Lacking>> {
        let (listed, is_partial) = (ids.clone(), self.room.status().state.is_partial());
        let lacking = match &why {
            Lacking::Few(few) => few.clone(),
            Lacking::Restriction => return Ok(Err(why)),
            Lacking::Many if is_partial && self.route != Route::StateAtJoin => return Ok(Err(why)),
            Lacking::Many => self.room.read(move |view| view.not_held(&listed)).await?,
        };
        let Some(Causes { sound, mut keyless, setting, unserved, changes }) =
            self.causes(&lacking).await?
        else {
            return Ok(Err(why));
        };
        if !self.is_before_our_join && !self.attest(changes, None).await? {
            return Ok(Err(why));
        }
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
        let setting = unstored.iter().filter_map(|event| setting_of(event)).chain(setting).min();
        let lacking = BTreeSet::from_iter(lacking);
        keyless.retain(|event| lacking.contains(&event.hash));
        let forgone = with_citers(unserved, unstored);
        let ids = ids.without(&forgone);
        if !forgone.is_empty() && self.is_witness().await? {
            self.pay_for_seeking(&forgone)?;
            self.room.forgo(forgone).await?;
        }
        let is_past = self.is_before_our_join;
        let ids = self.room.read(move |view| match is_past {
            true => view.with_substitutes_in_past(&ids, &keyless, setting),
            false => view.with_substitutes(&ids, &keyless).map(Ok),
        });
        match ids.await? {
            Ok(ids) => Ok(self.room.assemble(ids.into()).await?),
            Err(why) => Ok(Err(why)),
        }
    }

    /// The room keeps its list of them in memory, so a witness may not lengthen that at any rate.
    fn pay_for_seeking(&self, forgone: &[EventHash]) -> Result<()> {
        let known = self.room.status().forgone;
        let new = forgone.iter().filter(|it| !known.contains(it)).count();
        if new > 0 && known.len() + new > SOUGHT_FOR_FREE {
            let payer = (self.room.id().into(), self.server.clone());
            let over = |_| Failure::bad_answer(&self.server, "it has listed too many lost events");
            self.clients.listed.check(&payer, 1).map_err(over)?;
            self.clients.listed.charge(&payer, new * BYTES_FOR_SEEKING);
        }
        Ok(())
    }

    async fn causes(&self, lacking: &[EventHash]) -> Result<Option<Causes>> {
        let mut unvisited = Vec::from_iter(lacking.iter().map(EventHash::event_id));
        let (mut visited, mut causes) = (BTreeSet::new(), Causes::default());
        let (mut is_overdue, is_witness) = (true, self.is_witness().await?);
        let most_unserved = if is_witness { MAX_LOOKED_AT } else { MAX_UNSERVED_BY_A_MEMBER };
        let (mut are_keyless_overdue, began) = (true, Instant::now());
        let others = &self.others_to_ask().await?;
        while !unvisited.is_empty() {
            visited.extend(unvisited.iter().cloned());
            if visited.len() > MAX_LOOKED_AT && !is_witness {
                return Ok(None);
            }
            let look = |id: OwnedEventId| async move {
                let sighting = self.look_into(&id, others).await;
                (EventHash::of(&id), sighting)
            };
            let sightings = stream::iter(mem::take(&mut unvisited)).map(look);
            let mut sightings = sightings.buffer_unordered(REQUESTS_AT_ONCE);
            while let Some((hash, sighting)) = sightings.next().await {
                if causes.sound.len() > MAX_LOOKED_AT || causes.unserved.len() > most_unserved {
                    return Ok(None);
                }
                match sighting? {
                    Sighting::Proven(event) => causes.sound.push(*event),
                    Sighting::BadSignature(copy, signer) if signer == self.server => {
                        causes.add_keyless(&copy);
                    }
                    Sighting::Unproven(copy) | Sighting::BadSignature(copy, _)
                        if self.may_do_without(&copy) =>
                    {
                        are_keyless_overdue &= causes.keyless.len() >= LOOKED_AT_REPEATEDLY
                            || self.clients.keyless_since.is_overdue(copy.hash());
                        causes.add_keyless(&copy);
                    }
                    Sighting::Unproven(_) | Sighting::BadSignature(..) => return Ok(None),
                    unserved @ (Sighting::Denied | Sighting::Useless | Sighting::Silent) => {
                        let Some(hash) = hash else { continue };
                        let age = self.clients.keyless_since.age(hash);
                        let is_held = self.room.read(move |view| view.has(hash)).await?;
                        let is_silent = matches!(unserved, Sighting::Silent);
                        // Each further event would cost a silent lister's whole time-out.
                        if is_held || is_silent && causes.unserved.len() > MAX_UNSERVED_BY_A_MEMBER
                        {
                            return Ok(None);
                        }
                        let may_be_had = is_silent || others.has_silent_witness();
                        is_overdue &= age >= if may_be_had { SILENCE } else { PATIENCE };
                        causes.unserved.push(hash);
                    }
                }
            }
            (_, unvisited) = self.missing_links(&causes.sound).await?;
            unvisited.retain(|id| !visited.contains(id));
        }
        // To ask for so many again would cost more than to correct the state if their key does come.
        if causes.keyless.len() > LOOKED_AT_REPEATEDLY && !are_keyless_overdue {
            time::sleep(PATIENCE.saturating_sub(began.elapsed())).await;
        } else {
            is_overdue &= are_keyless_overdue;
        }
        Ok(is_overdue.then_some(causes))
    }

    /// The best copy that this server or the `others` have. If none has any, what this one said.
    async fn look_into(&self, id: &EventId, others: &Others) -> Result<Sighting> {
        let (mut sighting, mut holder) = (self.best_sighting(id).await?, self.server.clone());
        if !sighting.has_copy() {
            let ask = |server: OwnedServerName| async move {
                (self.clients.source(&self.room, server.clone()).sighting(id).await, server)
            };
            let in_reach = others.in_reach.lock().clone();
            for (theirs, server) in future::join_all(in_reach.into_iter().map(ask)).await {
                if matches!(theirs, Sighting::Silent) {
                    others.in_reach.lock().remove(&server);
                } else if theirs.has_copy() && !matches!(sighting, Sighting::Proven(_)) {
                    (sighting, holder) = (theirs, server);
                }
            }
        }
        // A witness has listed its hash, so it is taken without proof whoever serves it.
        if self.route == Route::StateAtJoin
            && let Sighting::Unproven(copy) = &sighting
            && !self.may_do_without(copy)
            && let (hash, holder) =
                (copy.hash(), self.clients.source(&self.room, holder).by(self.route))
            && !self.room.read(move |view| view.has(hash)).await?
            && let Some(copy) = holder.fetch(vec![id.to_owned()]).await?.pop()
        {
            sighting = Sighting::Proven(copy.into());
        }
        Ok(sighting)
    }

    async fn others_to_ask(&self) -> Result<Others> {
        let witnesses = Witnesses::of(&self.room).await?;
        let witnesses =
            BTreeSet::from_iter(witnesses.all().filter(|it| **it != self.server).cloned());
        let status = self.room.status();
        let members = status
            .destinations
            .servers()
            .filter(|it| **it != self.server && !witnesses.contains(*it));
        let members = members.cloned().sample(&mut rand::rng(), MEMBERS_ASKED);
        let in_reach = Mutex::new(witnesses.iter().cloned().chain(members).collect());
        Ok(Others { witnesses, in_reach })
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
