//! Finding keys without letting dead servers hold anyone up.
//!
//! Owners are asked first, and each has a moment of grace in which nobody else's word counts. After
//! that its request runs on, while notaries and witnesses are asked about all that is still missing.
//! A whole room's keys are got [the other way round](super::bulk_query).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::{FutureExt, StreamExt, future::OptionFuture, stream, stream::FuturesUnordered};
use ruma::{
    MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName, ServerName,
    api::federation::discovery::{
        get_remote_server_keys_batch::v2::{self as query, QueryCriteria},
        get_server_keys,
    },
};
use tokio::{
    task::JoinSet,
    time::{self, Instant},
};
use wade_graph::VerifyKey;
use wade_net::{Limits, Transport};

use super::{
    document::{Document, MAX_DOCUMENT_BYTES},
    owners::{MAX_BACKOFF, MIN_BACKOFF, Question},
    queries::Busy,
};
use crate::{KeyNeed, KeyRing, Witnesses};

/// Three round trips of 80 ms for a cold HTTPS request, and a little over.
pub(super) const GRACE: Duration = Duration::from_millis(300);
const LONGEST_GRACE: Duration = Duration::from_secs(2);

/// Owners within their grace at once. Silent ones leave when it ends, so they cost no more.
const OWNERS_AT_ONCE: usize = 128;

/// Until we know this many servers, an owner is likely to be asked for more than its keys, and the
/// connection is kept. A resync meets thousands, and wants nothing else of them.
const ACQUAINTANCES: usize = 128;

/// More owners than this take several graces, after which most need no query.
const ASKED_ABOUT_EARLY: usize = 2 * OWNERS_AT_ONCE;
/// Among this many servers one is likely dead, so the others are asked while the grace runs.
const LIKELY_TO_NEED_OTHERS: usize = 16;
/// In haste, any more than the servers that a join is made through.
const MAY_NEED_OTHERS: usize = 4;

/// The rest are asked only if these leave a need unmet, or are slow.
pub(super) const FIRST_WITNESSES: usize = 3;

/// Its answer takes about a megabyte.
pub(super) const SERVERS_PER_QUERY: usize = 1280;

/// For this long, a search that failed is not repeated with the same witnesses.
const FRUITLESS_BACKOFF: Duration = Duration::from_secs(2);

const OWNER_LIMITS: Limits =
    Limits { timeout: Duration::from_secs(15), max_bytes: MAX_DOCUMENT_BYTES as u64 };

/// Who answered a query, and with what.
pub(super) type Answers = JoinSet<(OwnedServerName, Result<Vec<Document>, Busy>)>;

#[derive(Clone, Copy)]
pub enum Urgency {
    Thrifty,
    /// Every witness is asked at once, and ahead of other searches.
    Hasty,
}

impl KeyRing {
    /// Looks for keys until every need is met or every source has answered or timed out. A need
    /// that is still unmet afterwards may be met by a later call.
    pub async fn fetch(&self, needs: Vec<KeyNeed>, witnesses: &Witnesses) {
        self.search(needs, witnesses, Urgency::Thrifty).await.ok();
    }

    /// As [`Self::fetch`], for keys that a user is waiting for.
    pub async fn fetch_in_haste(&self, needs: Vec<KeyNeed>, witnesses: &Witnesses) {
        self.search(needs, witnesses, Urgency::Hasty).await.ok();
    }

    /// As [`Self::fetch`], and again for as long as a key may be lacking only because somebody who
    /// has it was busy. No new search begins after `until`.
    pub(crate) async fn insist(
        &self,
        needs: Vec<KeyNeed>,
        witnesses: &Witnesses,
        pace: Urgency,
        until: Instant,
    ) {
        while self.search(needs.clone(), witnesses, pace).await.is_err()
            && Instant::now() + FRUITLESS_BACKOFF < until
        {
            time::sleep(FRUITLESS_BACKOFF).await;
        }
    }

    async fn search(
        &self,
        mut needs: Vec<KeyNeed>,
        witnesses: &Witnesses,
        pace: Urgency,
    ) -> Result<(), Busy> {
        let is_unmet = |need: &KeyNeed| !self.meets(need, &witnesses.room);
        needs.retain(is_unmet);
        let owners: BTreeSet<_> = needs.iter().map(|need| need.server.clone()).collect();
        let (at_first, fewest_owners) = match pace {
            Urgency::Thrifty => (FIRST_WITNESSES, LIKELY_TO_NEED_OTHERS),
            Urgency::Hasty => (usize::MAX, MAY_NEED_OTHERS),
        };
        let first = self.0.notaries.iter().chain(witnesses.all().take(at_first));
        let first = Vec::from_iter(first.cloned());
        let query =
            |needs: &[KeyNeed]| self.query(&self.worth_asking(needs, witnesses), &first, pace);

        let is_routine = matches!(pace, Urgency::Thrifty) && owners.len() < fewest_owners;
        let early = (fewest_owners..=ASKED_ABOUT_EARLY).contains(&owners.len());
        let early_answers = early.then(|| query(&needs));
        let questions = self.ask_owners(owners).await;
        if is_routine {
            self.allow_for_lateness(&questions).await;
        }

        needs.retain(is_unmet);
        let answers = early_answers.unwrap_or_else(|| query(&needs));
        let rest = witnesses.all().skip(at_first);
        let rest = Vec::from_iter(rest.filter(|w| !self.0.notaries.contains(w)).cloned());
        let outcome = self.weigh(&mut needs, witnesses, rest, questions, answers, pace).await;

        let mut fruitless = self.0.fruitless.lock();
        for need in needs {
            let search = (need.server, need.key_ids, witnesses.clone());
            if fruitless.get(&search).is_none_or(|at| at.elapsed() >= FRUITLESS_BACKOFF) {
                fruitless.insert(search, Instant::now());
            }
        }
        outcome
    }

    /// While all owners answer late, one that is late is not likely to be dead. Somebody is busy,
    /// and to ask the witnesses too would only add to that (journal/260).
    async fn allow_for_lateness(&self, questions: &[Question]) {
        let Some(timeout) = self.lateness() else { return };
        for question in questions {
            time::timeout_at(question.asked + timeout, question.clone().ended()).await.ok();
        }
    }

    /// How long an owner may take, if they have lately been taking longer than their grace.
    pub fn lateness(&self) -> Option<Duration> {
        let usual = *self.0.usual_wait.lock();
        (usual > GRACE).then(|| LONGEST_GRACE.min(3 * usual))
    }

    fn note_answer_after(&self, wait: Duration) {
        let mut usual = self.0.usual_wait.lock();
        *usual = (7 * *usual + wait.min(LONGEST_GRACE)) / 8;
    }

    /// The key to authenticate a request with, after asking its owner again and any notaries.
    pub async fn refresh_request_key(
        &self,
        server: &ServerName,
        key_id: &str,
    ) -> Option<VerifyKey> {
        // The request is a sign of life, so a long rest that the server earned while down is over.
        let (heard, question) = (Instant::now(), self.ask_owner(server, MIN_BACKOFF));
        let is_fresh = question.as_ref().is_some_and(|question| question.asked >= heard);
        let key = self.await_request_key(server, key_id, question).await;
        if key.is_some() || is_fresh || self.has_met(server) {
            return key;
        }
        // It may have been restarting when we last asked, and its join should not fail for that.
        time::sleep(MIN_BACKOFF).await;
        self.await_request_key(server, key_id, self.ask_owner(server, MIN_BACKOFF)).await
    }

    async fn await_request_key(
        &self,
        server: &ServerName,
        key_id: &str,
        question: Option<Question>,
    ) -> Option<VerifyKey> {
        let Some(question) = question else { return self.request_key(server, key_id) };
        time::timeout_at(question.asked + GRACE, question.clone().ended()).await.ok();
        if self.request_key(server, key_id).is_none() {
            let need = KeyNeed::new(server, [key_id], Timestamp::now());
            let mut answers = self.query(&[need], &self.0.notaries, Urgency::Thrifty);
            let owner = question.ended();
            let notaries = async {
                while let Some(Ok((_, documents))) = answers.join_next().await {
                    self.learn_from_notary(documents.unwrap_or_default());
                }
            };
            let mut sources =
                FuturesUnordered::from_iter([owner.left_future(), notaries.right_future()]);
            while self.request_key(server, key_id).is_none() && sources.next().await.is_some() {}
        }
        self.request_key(server, key_id)
    }

    /// Gives each owner its grace, and returns the questions, some of which may still be open.
    pub(super) async fn ask_owners(&self, owners: BTreeSet<OwnedServerName>) -> Vec<Question> {
        let ask = |owner: OwnedServerName| async move {
            let transport = match self.0.ring.announced.borrow().len() {
                ..ACQUAINTANCES => self.0.transport.clone(),
                _ => self.0.transport.in_passing(),
            };
            let question = self.ask_owner_over(transport, &owner, MAX_BACKOFF)?;
            let answered = time::timeout_at(question.asked + GRACE, question.clone().ended());
            answered.await.is_err().then_some(question)
        };
        let slow = stream::iter(owners).map(ask).buffer_unordered(OWNERS_AT_ONCE);
        slow.filter_map(std::future::ready).collect().await
    }

    /// Starts asking those of `owners` that we have never met, and expect to have business with.
    pub fn meet<'a>(&self, owners: impl Iterator<Item = &'a OwnedServerName>) {
        for owner in owners.filter(|owner| !self.has_met(owner)) {
            self.ask_owner(owner, MAX_BACKOFF);
        }
    }

    /// Starts asking a server whose own word we lack, or have only for the past, and says whether
    /// that was due. We have no other business with it, so the connection is not kept.
    pub fn ask_ahead(&self, owner: &ServerName) -> bool {
        let is_current = self.0.ring.read(owner, |held| Some(held.is_current(Timestamp::now())));
        is_current != Some(true)
            && self.0.owners.open_question(owner).is_none()
            && self.ask_owner_over(self.0.transport.in_passing(), owner, MAX_BACKOFF).is_some()
    }

    /// How many owners have been asked in the last moments, and have yet to answer.
    pub fn awaited_owners(&self) -> usize {
        self.0.owners.awaited()
    }

    /// Waits for as long as `owner` is being asked.
    pub async fn answer_of(&self, owner: &ServerName) {
        OptionFuture::from(self.0.owners.open_question(owner).map(Question::ended)).await;
    }

    fn ask_owner(&self, owner: &ServerName, max_backoff: Duration) -> Option<Question> {
        // Then it is likely one of a large room's thousands, most of which we never call again.
        let is_known_second_hand = self.0.ring.read(owner, |held| Some(held.is_only_second_hand()));
        let transport = match is_known_second_hand {
            Some(true) => self.0.transport.in_passing(),
            _ => self.0.transport.clone(),
        };
        self.ask_owner_over(transport, owner, max_backoff)
    }

    fn ask_owner_over(
        &self,
        transport: Transport,
        owner: &ServerName,
        max_backoff: Duration,
    ) -> Option<Question> {
        if owner == self.0.identity.server_name {
            return None;
        }
        let (ring, server) = (self.clone(), owner.to_owned());
        self.0.owners.ask(owner, max_backoff, async move {
            let (request, asked) = (get_server_keys::v2::Request::new(), Instant::now());
            let answer = transport.send_within(&server, request, OWNER_LIMITS).await;
            match answer.map(|answer| Document::check(answer.server_key.json(), Timestamp::now())) {
                Ok(Some(document)) if document.server == server => {
                    ring.note_answer_after(asked.elapsed());
                    ring.0.ring.update(&server, |held| held.learn_from_owner(document));
                }
                Ok(_) => tracing::warn!(%server, "its key document is invalid"),
                Err(error) => tracing::debug!(%server, %error, "no keys from their owner"),
            }
        })
    }

    /// Starts asking `sources`.
    fn query(&self, needs: &[KeyNeed], sources: &[OwnedServerName], pace: Urgency) -> Answers {
        let mut answers = Answers::new();
        self.query_more(&mut answers, needs, sources, pace);
        answers
    }

    pub(super) fn query_more(
        &self,
        answers: &mut Answers,
        needs: &[KeyNeed],
        sources: &[OwnedServerName],
        pace: Urgency,
    ) {
        let mut wanted = BTreeMap::<_, BTreeMap<_, QueryCriteria>>::new();
        for need in needs {
            let keys = wanted.entry(need.server.clone()).or_default();
            for id in need.key_ids.iter().filter_map(|id| id.as_str().try_into().ok()) {
                let minimum = &mut keys.entry(id).or_default().minimum_valid_until_ts;
                *minimum = need.at.max(*minimum);
            }
        }

        let sources = BTreeSet::from_iter(sources);
        for source in sources.into_iter().filter(|name| **name != self.0.identity.server_name) {
            // A witness is asked for all that it has, so that we learn which keys it does not know.
            let is_notary = self.0.notaries.contains(source);
            let criteria = |keys: &BTreeMap<_, _>| if is_notary { keys.clone() } else { [].into() };
            // A server's word on its own keys is taken as an owner's, or not at all.
            let others: Vec<_> = wanted.iter().filter(|(server, _)| *server != source).collect();
            for batch in others.chunks(SERVERS_PER_QUERY) {
                let batch = batch.iter().map(|&(server, keys)| (server.clone(), criteria(keys)));
                let (queries, source) = (self.0.queries.clone(), source.clone());
                let query = query::Request::new(batch.collect());
                answers.spawn(async move {
                    let documents = match pace {
                        Urgency::Thrifty => queries.put_in_turn(source.clone(), query).await,
                        Urgency::Hasty => queries.put(source.clone(), query).await,
                    };
                    (source, documents)
                });
            }
        }
    }

    pub(super) fn worth_asking(&self, needs: &[KeyNeed], witnesses: &Witnesses) -> Vec<KeyNeed> {
        let was_just_fruitless = |need: &KeyNeed| {
            let search = (need.server.clone(), need.key_ids.clone(), witnesses.clone());
            self.0.fruitless.lock().get(&search).is_some_and(|at| at.elapsed() < FRUITLESS_BACKOFF)
        };
        needs.iter().filter(|need| !was_just_fruitless(need)).cloned().collect()
    }
}
