//! Getting keys from their owners, and from configured notaries.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{
    FutureExt, StreamExt,
    future::OptionFuture,
    stream::{self, FuturesUnordered},
};
use http::StatusCode;
use ruma::{
    MilliSecondsSinceUnixEpoch as Timestamp, OwnedServerName, ServerName,
    api::federation::discovery::get_server_keys,
};
use wade_graph::VerifyKey;
use wade_limits::Address;
use wade_net::Limits;
use wade_tasks::spawn;

use super::{
    Asker, KeyNeed, KeyRing, Provenance,
    document::{Document, MAX_DOCUMENT_BYTES},
    owners::{GRACE, IfAskedLately, KeyRequest, Reach},
    queries::Wanted,
};

/// Owners within their grace at once. Silent ones leave when it ends, so they cost no more.
const OWNERS_AT_ONCE: usize = 128;

/// Until we know this many servers, an owner is likely to be asked for more than its keys, and the
/// connection is kept. A resync meets thousands, and wants nothing else of them.
const ACQUAINTANCES: usize = 128;

const OWNER_LIMITS: Limits =
    Limits { timeout: Duration::from_secs(15), max_bytes: MAX_DOCUMENT_BYTES as u64 };

/// What becomes of the connection to an owner.
#[derive(Clone, Copy)]
enum Afterwards {
    Keep,
    Close,
}

impl KeyRing {
    /// Asks again for the key of a request that the keys at hand did not authenticate. The request
    /// came from `caller`, or is an answer to one of ours if that is `None`.
    pub async fn refresh_request_key(
        &self,
        server: &ServerName,
        key_id: &str,
        caller: Option<Address>,
    ) -> Option<VerifyKey> {
        let (held, asker) =
            (self.request_key(server, key_id), caller.map_or(Asker::Rooms, Asker::Caller));
        let is_new = || self.request_key(server, key_id) != held;
        // A request that is under way may have been answered before the server changed its key, or
        // sent while it was restarting. So that one is followed by another, and so is the first that
        // an owner fails at once: it may have dropped us in a crowd of callers.
        let owners = &self.0.owners;
        let (was_open, had_failed) =
            (owners.open_request(server).is_some(), owners.has_failed(server));
        for _ in 0..2 {
            // A server that we know second-hand is one of a large room's thousands.
            let afterwards = match self.0.ring.read(server, |held| Some(held.is_only_second_hand()))
            {
                Some(true) => Afterwards::Close,
                _ => Afterwards::Keep,
            };
            let request = self.ask_owner(server, asker, IfAskedLately::AskSoon, afterwards)?;
            request.ends_within(GRACE).await;
            let need = [KeyNeed::new(server, [key_id], Timestamp::now())];
            let notaries = self.ask_notaries(&need, asker, || {}).map(drop);
            let mut sources = FuturesUnordered::from_iter([
                request.ended().left_future(),
                notaries.right_future(),
            ]);
            while !is_new() && sources.next().await.is_some() {}
            let was_dropped = !had_failed && owners.has_failed(server) && !owners.is_late(server);
            if is_new() || !(was_open || was_dropped) {
                break;
            }
        }
        self.request_key(server, key_id)
    }

    /// Whether the keys of `owner` have failed to come only because it is slow or busy, or we are.
    pub fn is_late(&self, owner: &ServerName) -> bool {
        self.0.owners.is_late(owner)
    }

    /// Starts asking those of `owners` that we have never met, and expect to have business with.
    pub fn meet<'a>(&self, owners: impl Iterator<Item = &'a OwnedServerName>) {
        for owner in owners.filter(|owner| !self.has_met(owner)) {
            self.ask_owner(owner, Asker::Rooms, IfAskedLately::BackOff, Afterwards::Keep);
        }
    }

    /// Starts asking a server whose own word we lack, or have only for the past, and says whether
    /// that was due. We have no other business with it, so the connection is not kept.
    pub fn ask_ahead(&self, owner: &ServerName) -> bool {
        let is_current = self.0.ring.read(owner, |held| Some(held.is_current(Timestamp::now())));
        is_current != Some(true)
            && self.0.owners.open_request(owner).is_none()
            && self
                .ask_owner(owner, Asker::Rooms, IfAskedLately::BackOff, Afterwards::Close)
                .is_some()
    }

    /// How many owners have been asked in the last moments, and have yet to answer.
    pub fn awaited_owners(&self) -> usize {
        self.0.owners.awaited()
    }

    /// Whether `owner` has been asked for its keys in vain, and has never served them.
    pub fn has_always_failed(&self, owner: &ServerName) -> bool {
        !self.has_met(owner) && self.0.owners.has_failed(owner)
    }

    /// Waits for as long as `owner` is being asked.
    pub async fn answer_of(&self, owner: &ServerName) {
        OptionFuture::from(self.0.owners.open_request(owner).map(KeyRequest::ended)).await;
    }

    /// How long an owner may take, if they have lately been taking longer than their grace.
    pub fn lateness(&self) -> Option<Duration> {
        self.0.owners.lateness()
    }

    /// Gives each owner its grace, and returns the requests that are still open after it.
    pub(super) async fn ask_owners(
        &self,
        owners: BTreeSet<OwnedServerName>,
        asker: Asker,
        if_asked_lately: IfAskedLately,
    ) -> Vec<KeyRequest> {
        let ask = |owner: OwnedServerName| async move {
            let afterwards = match (asker, self.0.ring.announced.borrow().len()) {
                (Asker::Rooms, ..ACQUAINTANCES) => Afterwards::Keep,
                _ => Afterwards::Close,
            };
            let request = self.ask_owner(&owner, asker, if_asked_lately, afterwards)?;
            let has_ended =
                !self.0.owners.is_unreachable(&owner) && request.ends_within(GRACE).await;
            (!has_ended).then_some(request)
        };
        let slow = stream::iter(owners).map(ask).buffer_unordered(OWNERS_AT_ONCE);
        slow.filter_map(std::future::ready).collect().await
    }

    fn ask_owner(
        &self,
        owner: &ServerName,
        asker: Asker,
        if_asked_lately: IfAskedLately,
        afterwards: Afterwards,
    ) -> Option<KeyRequest> {
        if owner == self.0.identity.server_name {
            return None;
        }
        let transport = match afterwards {
            Afterwards::Keep => self.0.transport.clone(),
            Afterwards::Close => self.0.transport.in_passing(),
        };
        let (ring, server) = (self.0.ring.clone(), owner.to_owned());
        self.0.owners.ask(owner, asker, if_asked_lately, async move {
            let request = get_server_keys::v2::Request::new();
            let answer = transport.send_within(&server, request, OWNER_LIMITS).await;
            match answer.map(|answer| Document::check(answer.server_key.json(), Timestamp::now())) {
                Ok(Some(document)) if document.server == server => {
                    ring.update_for(asker, &server, |held| held.learn_from_owner(document));
                    Reach::Answered
                }
                Ok(_) => {
                    tracing::debug!(%server, "its key document is invalid");
                    Reach::Failed
                }
                Err(error) => {
                    tracing::debug!(%server, %error, "no keys from their owner");
                    let status = error.anybodys_refusal().map(|refusal| refusal.status);
                    // Anybody can make a server busy.
                    let is_busy = status == Some(StatusCode::TOO_MANY_REQUESTS);
                    if is_busy { Reach::Unknown } else { Reach::Failed }
                }
            }
        })
    }

    /// Starts asking the owners and the notaries for those of a few `servers` of which we have no first-hand key.
    pub fn ask_first_hand(&self, mut servers: Vec<OwnedServerName>) {
        servers.retain(|it| self.0.ring.read(it, |held| Some(held.has_first_hand())) != Some(true));
        servers.iter().for_each(|owner| _ = self.ask_ahead(owner));
        let needs = Vec::from_iter(servers.into_iter().map(KeyNeed::for_any_key_of));
        let keys = self.clone();
        spawn(async move { keys.silent_notaries(&needs).await });
    }

    /// Asks the notaries for `needs`, and hears them out. Gives those that have failed to answer.
    pub async fn silent_notaries(&self, needs: &[KeyNeed]) -> BTreeSet<OwnedServerName> {
        self.ask_notaries(needs, Asker::Rooms, || {}).await
    }

    /// Takes the notaries' word for `needs`, and calls `on_answer` after each of them. Gives those that have failed.
    pub(super) async fn ask_notaries(
        &self,
        needs: &[KeyNeed],
        asker: Asker,
        on_answer: impl Fn(),
    ) -> BTreeSet<OwnedServerName> {
        let mut answers = self.query(needs, &self.0.trusted.notaries, Wanted::TheseKeys);
        let mut silent = BTreeSet::new();
        while let Some(Ok((notary, documents))) = answers.join_next().await {
            silent.extend(documents.is_none().then_some(notary));
            for Document { server, keys, .. } in documents.into_iter().flatten() {
                self.0.ring.update_for(asker, &server, |held| {
                    keys.into_iter().for_each(|key| held.learn(Provenance::Notary, key));
                });
            }
            on_answer();
        }
        silent
    }
}
