//! Other servers' keys, as each stand-in knows them.
//!
//! The room's generated servers are old acquaintances. A newcomer's keys are fetched by every
//! stand-in for itself, because that rush is part of what a newcomer's first message costs.

use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use ruma::{
    CanonicalJsonObject, OwnedServerName, ServerName,
    api::federation::discovery::ServerSigningKeys,
    signatures::{self, PublicKeyMap, PublicKeySet},
};
use serde_json::json;

use super::{Layout, StandIn, now};
use crate::{Call, Caller, DeadKeys, Fate, FederationClient, Key, Room, server::Rank};

const VALIDITY: Duration = Duration::from_secs(24 * 60 * 60);

pub(super) struct Keyring {
    generated: HashMap<OwnedServerName, Generated>,
    fetched: Mutex<HashMap<OwnedServerName, Fetched>>,
    /// The stand-ins that answer for dead servers.
    keepers_of_the_dead: HashSet<OwnedServerName>,
    client: Arc<FederationClient>,
}

struct Generated {
    key: Key,
    retired_key: Option<(Key, u64)>,
    public: PublicKeySet,
    /// A dead server's last word on its keys ran out at this time.
    died_ts: Option<u64>,
    document: OnceLock<Option<CanonicalJsonObject>>,
}

struct Fetched {
    json: Vec<u8>,
    document: CanonicalJsonObject,
    public: PublicKeySet,
    known_to: HashSet<Rank>,
}

impl Keyring {
    pub(super) fn new(room: &Room, layout: &Layout, client: Arc<FederationClient>) -> Self {
        let heads = room.graph.frontier.heads().into_iter();
        let heads = heads.filter_map(|head| room.graph.find(head.id));
        let end_ts = heads.map(|head| room.graph[head].origin_server_ts).max();
        let generated = room.servers().iter().map(|server| {
            let keys = server.retired_key.iter().map(|(key, _)| key).chain([&server.key]);
            let generated = Generated {
                key: server.key.clone(),
                retired_key: server.retired_key.clone(),
                public: keys.map(|key| (key.id().to_string(), key.public())).collect(),
                died_ts: end_ts.filter(|_| server.fate != Fate::Alive),
                document: OnceLock::new(),
            };
            (server.name.clone(), generated)
        });
        let keepers = match room.spec().dead_keys {
            DeadKeys::AllStandIns => usize::MAX,
            DeadKeys::BusiestStandIn => 1,
            DeadKeys::Nobody => 0,
        };
        let living =
            room.servers().iter().filter(|it| it.fate == Fate::Alive && layout.plays(&it.name));
        let keepers_of_the_dead = living.take(keepers).map(|it| it.name.clone()).collect();
        Self {
            generated: generated.collect(),
            fetched: Mutex::default(),
            keepers_of_the_dead,
            client,
        }
    }

    /// The keys of `server`, fetched if `asker` knows none of those `wanted`.
    pub(super) async fn keys(
        &self,
        asker: &StandIn,
        server: &ServerName,
        wanted: &[&str],
    ) -> Result<PublicKeySet, String> {
        let suffice = |keys: &&PublicKeySet| wanted.iter().any(|id| keys.contains_key(*id));
        if let Some(keys) = self.generated.get(server).map(|it| &it.public).filter(suffice) {
            return Ok(keys.clone());
        }
        let (cached, is_own) = match self.fetched.lock().get(server) {
            Some(it) if suffice(&&it.public) => {
                (Some(it.public.clone()), it.known_to.contains(&asker.rank))
            }
            _ => (None, false),
        };
        match cached {
            Some(keys) if is_own => Ok(keys),
            // Should the server be down by now, the neighbours act as a notary would.
            cached => self.fetch(asker, server).await.or_else(|why| cached.ok_or(why)),
        }
    }

    /// What a generated server says of its own keys.
    pub(super) fn document(&self, server: &ServerName) -> Option<CanonicalJsonObject> {
        let generated = self.generated.get(server)?;
        generated.document.get_or_init(|| Self::publish(server, generated)).clone()
    }

    fn publish(server: &ServerName, generated: &Generated) -> Option<CanonicalJsonObject> {
        let Generated { key, retired_key, died_ts, .. } = generated;
        let old_verify_keys: HashMap<_, _> = (retired_key.iter())
            .map(|(key, expired)| (key.id(), json!({ "key": key.public(), "expired_ts": expired })))
            .collect();
        let document = json!({
            "server_name": server,
            "valid_until_ts": died_ts.unwrap_or((now() + VALIDITY).as_millis() as u64),
            "verify_keys": { key.id().as_str(): { "key": key.public() } },
            "old_verify_keys": old_verify_keys,
        });
        let mut document = serde_json::from_value(document).ok()?;
        signatures::sign_json(server.as_str(), key, &mut document).ok()?;
        Some(document)
    }

    /// A server's keys under the countersignature of `notary`.
    pub(super) async fn notarize(
        &self,
        notary: &StandIn,
        server: &ServerName,
    ) -> Option<CanonicalJsonObject> {
        let is_dead = self.generated.get(server).is_some_and(|it| it.died_ts.is_some());
        if is_dead && !self.keepers_of_the_dead.contains(&notary.caller.name) {
            return None;
        }
        let fetched = || Some(self.fetched.lock().get(server)?.document.clone());
        let mut document = match fetched().or_else(|| self.document(server)) {
            Some(document) => document,
            None => self.fetch(notary, server).await.ok().and_then(|_| fetched())?,
        };
        let Caller { name, key } = &notary.caller;
        signatures::sign_json(name.as_str(), key, &mut document).ok()?;
        Some(document)
    }

    async fn fetch(&self, asker: &StandIn, server: &ServerName) -> Result<PublicKeySet, String> {
        let answer = self.client.call(&asker.caller, server, Call::get("/_matrix/key/v2/server"));
        let failed = |why| format!("cannot get the keys of {server}: {why}");
        let json = Box::pin(answer).await.map_err(|why| failed(why.to_string()))?.into_body();
        if let Some(same) = self.fetched.lock().get_mut(server).filter(|it| it.json == json) {
            same.known_to.insert(asker.rank);
            return Ok(same.public.clone());
        }
        let (document, public) = self_signed(server, &json).map_err(failed)?;

        let mut fetched = self.fetched.lock();
        let mut known_to = fetched.remove(server).map(|it| it.known_to).unwrap_or_default();
        known_to.insert(asker.rank);
        fetched.insert(
            server.to_owned(),
            Fetched { json: json.to_vec(), document, public: public.clone(), known_to },
        );
        Ok(public)
    }
}

/// Checks a key document, and lists its keys both current and old.
fn self_signed(
    server: &ServerName,
    json: &[u8],
) -> Result<(CanonicalJsonObject, PublicKeySet), String> {
    let keys: ServerSigningKeys = serde_json::from_slice(json).map_err(|why| why.to_string())?;
    let document = serde_json::from_slice(json).map_err(|why| why.to_string())?;
    if keys.server_name != server || !keys.signatures.contains_key(server) {
        return Err("they are not in its name".into());
    }
    let mut public: PublicKeySet =
        keys.verify_keys.into_iter().map(|(id, key)| (id.to_string(), key.key)).collect();
    let signer = PublicKeyMap::from([(server.to_string(), public.clone())]);
    signatures::verify_json(&signer, &document).map_err(|why| why.to_string())?;
    public.extend(keys.old_verify_keys.into_iter().map(|(id, key)| (id.to_string(), key.key)));
    Ok((document, public))
}
