//! Asking notaries and witnesses about other servers' keys, a few queries at a time.
//!
//! A room's servers all have the same witnesses, and turn to them when owners are slow, which is
//! when everybody is busy. A connection for each search would bring the witnesses down.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};

use ruma::{
    MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName, ServerName,
    api::federation::discovery::get_remote_server_keys_batch::v2::{QueryCriteria, Request},
};
use tokio::{
    task::{self, JoinSet},
    time,
};
use wade_graph::Unverified;
use wade_net::{Limits, Transport};
use wade_tasks::{Turns, spawn};

use super::{KeyNeed, KeyRing, document::Document, key::Key};

/// Queries that are open at one source.
pub(super) const AT_ONCE: usize = 2;

/// The answer to so many takes about a megabyte.
pub(super) const SERVERS_PER_QUERY: usize = 1280;

pub(super) const MAX_ANSWER_BYTES: usize = 4 << 20;

const LIMITS: Limits =
    Limits { timeout: Duration::from_secs(20), max_bytes: MAX_ANSWER_BYTES as u64 };

/// Each source that was asked, with the documents that it gave, unless it failed.
pub(super) type Answers = JoinSet<(OwnedServerName, Option<Vec<Document>>)>;

#[derive(Clone, Copy)]
pub(super) enum Wanted {
    /// The keys that are needed, which a notary then fetches afresh if it must.
    TheseKeys,
    /// All that the source has for each server, so that we also learn which keys it does not know.
    AllKeys,
}

/// The keys that one witness has given.
pub(crate) struct WitnessedKeys(HashMap<OwnedServerName, Vec<Key>>);

impl WitnessedKeys {
    pub(crate) fn verify(&self, event: &Unverified) -> bool {
        event.is_signed(|server, id| Some(self.0.get(server)?.iter().find(|key| key.id == id)?.key))
    }
}

impl KeyRing {
    /// Starts asking `sources`. Dropping the answers withdraws the queries that are not yet sent.
    pub(super) fn query<'a>(
        &self,
        needs: &[KeyNeed],
        sources: impl IntoIterator<Item = &'a OwnedServerName>,
        wanted: Wanted,
    ) -> Answers {
        let mut answers = Answers::new();
        self.query_more(&mut answers, needs, sources, wanted);
        answers
    }

    pub(super) fn query_more<'a>(
        &self,
        answers: &mut Answers,
        needs: &[KeyNeed],
        sources: impl IntoIterator<Item = &'a OwnedServerName>,
        wanted: Wanted,
    ) {
        for source in sources {
            for query in self.queries_for(needs, source, wanted) {
                let (queries, source) = (self.0.queries.clone(), source.clone());
                let answer = queries.put_in_turn(source.clone(), query);
                answers.spawn(async move { (source, answer.await) });
            }
        }
    }

    fn queries_for(&self, needs: &[KeyNeed], source: &ServerName, wanted: Wanted) -> Vec<Request> {
        let us = &self.0.identity.server_name;
        let mut servers = BTreeMap::<_, BTreeMap<_, QueryCriteria>>::new();
        // A server's word on its own keys is taken as an owner's, or not at all.
        let may_ask = |need: &&KeyNeed| source != us && need.server != *us && need.server != source;
        for need in needs.iter().filter(may_ask) {
            let keys = servers.entry(need.server.clone()).or_default();
            let ids = need.key_ids.iter().filter(|_| matches!(wanted, Wanted::TheseKeys));
            for id in ids.filter_map(|id| id.as_str().try_into().ok()) {
                let minimum = &mut keys.entry(id).or_default().minimum_valid_until_ts;
                *minimum = need.at.max(*minimum);
            }
        }
        let servers = Vec::from_iter(servers);
        let query = |batch: &[_]| Request::new(batch.iter().cloned().collect());
        servers.chunks(SERVERS_PER_QUERY).map(query).collect()
    }

    /// Whether `witness` knows our present key, and no other in our name. It keeps the keys that it has
    /// checked events with, so it then holds no event of an earlier server that had this name.
    pub async fn knows_only_our_present_key(&self, witness: &ServerName) -> bool {
        let us = &self.0.identity;
        let query = Request::new([(us.server_name.clone(), BTreeMap::new())].into());
        let documents = self.0.queries.clone().put(witness.to_owned(), query).await;
        let mut keys = documents.into_iter().flatten().flat_map(|it| it.keys).peekable();
        keys.peek().is_some() && keys.all(|it| it.key.as_bytes() == us.verify_key().as_bytes())
    }

    /// What `witness` alone says of the servers in `needs`. Nothing is remembered of it.
    /// `None` if it has not answered.
    pub(crate) async fn keys_known_to(
        &self,
        witness: &ServerName,
        needs: Vec<KeyNeed>,
    ) -> Option<WitnessedKeys> {
        let mut keys = HashMap::<_, Vec<_>>::new();
        for query in self.queries_for(&needs, witness, Wanted::AllKeys) {
            for document in self.0.queries.clone().put_in_turn(witness.to_owned(), query).await? {
                keys.entry(document.server).or_default().extend(document.keys);
            }
        }
        Some(WitnessedKeys(keys))
    }
}

/// Clones share their turns.
#[derive(Clone)]
pub(super) struct Queries {
    transport: Transport,
    turns: Arc<Turns<OwnedServerName>>,
}

impl Queries {
    pub(super) fn new(transport: Transport) -> Self {
        Self { transport, turns: Turns::new(AT_ONCE).into() }
    }

    /// A query that has been sent is heard out even if this is dropped, since hanging up would cost
    /// the next one a handshake.
    async fn put_in_turn(self, source: OwnedServerName, query: Request) -> Option<Vec<Document>> {
        let turn = time::timeout(LIMITS.timeout, self.turns.take(source.clone())).await.ok()?;
        let asking = spawn(async move {
            let _turn = turn;
            self.put(source, query).await
        });
        asking.await.ok()?
    }

    /// The documents that `source` has of the servers asked about. Its own signature on them is not
    /// checked, since that would only repeat what TLS has shown.
    async fn put(self, source: OwnedServerName, query: Request) -> Option<Vec<Document>> {
        let asked: BTreeSet<_> = query.server_keys.keys().cloned().collect();
        let answer = self.transport.send_within(&source, query, LIMITS).await;
        let answer = answer
            .inspect_err(|error| tracing::debug!(%source, %error, "no answer to a key query"));
        let documents = match answer {
            Ok(answer) => answer.server_keys,
            // It passes on no keys.
            Err(error) if matches!(error.denial()?.as_u16(), 403..=405) => Vec::new(),
            Err(_) => return None,
        };
        let check = move || {
            let now = Timestamp::now();
            let checked = documents.iter().filter_map(|it| Document::check(it.json(), now));
            checked.filter(|document| asked.contains(&document.server)).collect()
        };
        task::spawn_blocking(check).await.ok()
    }
}
