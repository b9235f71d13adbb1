//! Other servers' events on their way in: checked, recorded, and their missing parents fetched.

use std::{
    collections::HashSet,
    sync::Arc,
    time::{Duration, Instant},
};

use futures_util::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use parking_lot::{Mutex, RwLock};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use quick_cache::sync::Cache;
use ruma::{
    CanonicalJsonObject, OwnedServerName,
    signatures::{self, PublicKeyMap, Verified},
    state_res::{self, Event as _},
};
use serde::Deserialize;
use serde_json::value::{RawValue, to_raw_value};
use tokio::{sync::Semaphore, time::sleep};
use wade_lab_check::history::{Delivery, Recorder};

use super::{
    StandIn,
    arrears::Arrears,
    keyring::Keyring,
    received::Received,
    replica::{Admission, Replica},
    short,
    tally::Counter,
};
use crate::{Call, FederationClient, pdu::Id, server::Rank};

/// Nearly every missing parent is merely on its way, and comes within this time.
const GRACE: Duration = Duration::from_millis(500);
/// The wait doubles after each, so the last is made after about four minutes.
const FETCH_ATTEMPTS: u32 = 9;

/// For what other shards' events cite. A shard that is behind lacks a parent of nearly each, and would
/// only fall further behind by asking for them all.
pub(super) const FETCHES_FROM_SHARDS: usize = 8;

pub(super) const REMEMBERED: usize = 4096;

/// The servers that must sign an event, each behind the IDs of the keys that it used.
type Signers = Arc<[(Vec<String>, OwnedServerName)]>;

pub(super) struct Intake {
    /// The copies that have lately passed, by their text.
    pub(super) verified: Cache<String, (Arc<Received>, Signers)>,
    pub(super) arrears: Mutex<Arrears>,
    /// Those of every shard.
    pub(super) stand_ins: HashSet<OwnedServerName>,
    /// The living one of this shard at which the others' events begin to spread, whoever takes them.
    pub(super) busiest: Option<Rank>,
    pub(super) fetches_from_shards: Semaphore,
    pub(super) replica: Arc<RwLock<Replica>>,
    pub(super) keyring: Arc<Keyring>,
    pub(super) client: Arc<FederationClient>,
    pub(super) recorder: Recorder,
    pub(super) counter: Counter,
}

/// Who handed an event to whom.
#[derive(Clone)]
pub(super) struct Handover {
    pub(super) from: OwnedServerName,
    pub(super) to: Arc<StandIn>,
}

/// The body of a transaction, and of an answer to `/event`.
#[derive(Deserialize)]
pub(super) struct Pdus {
    #[serde(default)]
    pub(super) pdus: Vec<Box<RawValue>>,
}

impl Intake {
    /// Checks an event's form, hashes and signatures. A refusal names it, if it has a name.
    pub(super) async fn verify(
        &self,
        pdu: &RawValue,
        to: &StandIn,
    ) -> Result<Arc<Received>, (Option<Id>, String)> {
        let outcome = match self.verified.get(pdu.get()) {
            // Thousands of neighbours are sent the same bytes. Each needs the keys, and one the sums.
            Some((event, signers)) => match self.keys(&signers, to).await {
                Ok(_) => Ok(event),
                Err(why) => Err((Some(event.id), why)),
            },
            None => Box::pin(self.verify_anew(pdu, to)).await,
        };
        outcome.inspect_err(|(id, why)| {
            self.counter.complain(|tally| &mut tally.invalid, format!("event {id:?}: {why}"));
        })
    }

    async fn verify_anew(
        &self,
        as_sent: &RawValue,
        to: &StandIn,
    ) -> Result<Arc<Received>, (Option<Id>, String)> {
        let mut pdu: CanonicalJsonObject =
            serde_json::from_str(as_sent.get()).map_err(|why| (None, why.to_string()))?;
        pdu.remove("unsigned");
        let rules = self.replica.read().graph.rules.clone();
        let hash = signatures::reference_hash(&pdu, &rules);
        let id = hash.ok().and_then(|hash| Id::parse(&format!("${hash}")));

        let checks = async {
            let id = id.ok_or("it cannot be hashed")?;
            state_res::check_pdu_format(&pdu, &rules.event_format)?;
            let signers =
                signatures::required_server_signatures_to_verify_event(&pdu, &rules.signatures);
            let signers = signers.map_err(|why| why.to_string())?.into_iter();
            let signers = signers.map(|signer| Some((key_ids(&pdu, signer.as_str())?, signer)));
            let signers = signers.collect::<Option<Signers>>().ok_or("a signature is missing")?;
            let keys = self.keys(&signers, to).await?;
            // A newcomer's key comes to many at once, which were all too early to find this.
            if let Some((event, _)) = self.verified.get(as_sent.get()) {
                return Ok(event);
            }
            let verified = signatures::verify_event(&keys, &pdu, &rules);
            if verified.map_err(|why| why.to_string())? != Verified::All {
                return Err("its content does not match its hash".into());
            }
            let json = to_raw_value(&pdu).map_err(|why| why.to_string())?;
            let event = Arc::new(Received::parse(id, json.get().to_owned().into())?);
            if event.room_id() != Some(self.replica.read().graph.room_id()) {
                return Err("it belongs to another room".into());
            }
            self.recorder.pdu(short(id), &json);
            self.verified.insert(as_sent.get().to_owned(), (event.clone(), signers));
            Ok(event)
        };
        checks.await.map_err(|why| (id, why))
    }

    async fn keys(&self, signers: &Signers, asker: &StandIn) -> Result<PublicKeyMap, String> {
        let mut keys = PublicKeyMap::new();
        for (wanted, signer) in signers.iter() {
            let wanted = Vec::from_iter(wanted.iter().map(String::as_str));
            keys.insert(signer.to_string(), self.keyring.keys(asker, signer, &wanted).await?);
        }
        Ok(keys)
    }

    /// Offers an event to the room, and asks the server that pushed it for whatever it cites that
    /// does not come.
    pub(super) fn admit(self: &Arc<Self>, event: Arc<Received>, handover: &Handover) -> Admission {
        self.admit_then_wait(event, handover, GRACE)
    }

    /// What real servers make and bring, they owe to each stand-in itself.
    pub(super) fn owe_if_real(&self, event: &Received, via: &Handover) {
        let is_real = |server| !self.stand_ins.contains(server);
        if is_real(&*via.from) && is_real(event.sender().server_name()) {
            self.arrears.lock().owe_to_all(event.id, Instant::now());
        }
    }

    pub(super) fn record_delivery(&self, to: &StandIn, events: &[Id]) {
        if !events.is_empty() {
            self.arrears.lock().settle(to.rank, events);
            let (to, events) = (to.caller.name.to_string(), events.iter().copied().map(short));
            self.recorder.record(Delivery {
                to,
                at: self.recorder.now(),
                events: events.collect(),
            });
        }
    }

    fn admit_then_wait(
        self: &Arc<Self>,
        event: Arc<Received>,
        via: &Handover,
        wait: Duration,
    ) -> Admission {
        if let Some(index) = self.replica.read().graph.find(event.id) {
            return Admission::Held(index);
        }
        let at = self.busiest.filter(|_| self.stand_ins.contains(&via.from)).unwrap_or(via.to.rank);
        let admission = self.replica.write().admit(Arc::unwrap_or_clone(event), at);
        if let Admission::Waiting(missing) = &admission {
            for &id in missing {
                via.to.tasks.spawn(self.clone().pursue(id, via.clone(), wait));
            }
        }
        admission
    }

    /// Boxed because what it fetches may set off the next pursuit.
    fn pursue(self: Arc<Self>, id: Id, via: Handover, wait: Duration) -> BoxFuture<'static, ()> {
        async move {
            sleep(wait).await;
            for attempt in 1..=FETCH_ATTEMPTS {
                let is_from_a_shard = self.stand_ins.contains(&via.from);
                let turn = is_from_a_shard.then(|| self.fetches_from_shards.acquire());
                let turn = OptionFuture::from(turn).await;
                if !self.replica.read().lacks(id) {
                    return;
                }
                // Boxed, so that the many that only wait are small.
                let fetched = Box::pin(self.fetch(id, &via)).await;
                drop(turn);
                if let Some(event) = fetched {
                    self.owe_if_real(&event, &via);
                    self.record_delivery(&via.to, &[id]);
                    // Its own parents are older still, and have had their time to come.
                    self.admit_then_wait(event, &via, Duration::ZERO);
                    return;
                }
                sleep(GRACE * 2u32.pow(attempt - 1)).await;
            }
        }
        .boxed()
    }

    pub(super) async fn fetch(&self, id: Id, via: &Handover) -> Option<Arc<Received>> {
        let encoded = utf8_percent_encode(id.as_str(), NON_ALPHANUMERIC);
        let uri = format!("/_matrix/federation/v1/event/{encoded}");
        let answer = self.client.call(&via.to.caller, &via.from, Call::get(&uri)).await.ok()?;
        let Pdus { mut pdus } = serde_json::from_slice(answer.body()).ok()?;
        self.verify(&pdus.pop()?, &via.to).await.ok().filter(|event| event.id == id)
    }
}

fn key_ids(pdu: &CanonicalJsonObject, signer: &str) -> Option<Vec<String>> {
    let signatures = pdu.get("signatures")?.as_object()?.get(signer)?.as_object()?;
    Some(signatures.keys().cloned().collect())
}
