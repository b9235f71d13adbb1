//! Other servers: which of them we know, and asking many of them on behalf of one client.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use futures_util::future::join_all;
use http::StatusCode;
use ruma::{
    OwnedServerName, OwnedUserId, ServerName, UserId,
    api::federation::keys::{claim_keys, get_keys},
};
use serde_json::{Value, json, value::RawValue};
use tokio::time::{sleep, timeout};
use wade_limits::{Exceeded, RateLimiter, RateLimits, encryption as limits, sizes};
use wade_net::{Error, FederationRequest, Limits, Transport};
use wade_rooms::Rooms;

use crate::{
    answers::{AnswerBudget, Held, Holder, Turn},
    checks,
    json::has_field,
};

pub(crate) type ByUser<T> = BTreeMap<OwnedUserId, T>;
/// The servers that did not answer, in the form that clients are told.
pub(crate) type Failures = BTreeMap<OwnedServerName, Value>;

/// What a server said of some of its users. Its word counts only for those who were `asked` about.
pub(crate) struct Answer<T> {
    pub asked: ByUser<T>,
    pub json: Box<RawValue>,
}

/// A question about users' keys.
pub(crate) trait KeyRequest: FederationRequest {
    /// The field that every answer has. JSON without it is a proxy's page.
    const SECTION: &str;
}

impl KeyRequest for get_keys::v1::Request {
    const SECTION: &str = "device_keys";
}

impl KeyRequest for claim_keys::v1::Request {
    const SECTION: &str = "one_time_keys";
}

#[derive(Clone)]
pub(crate) struct Peers {
    server_name: OwnedServerName,
    rooms: Rooms,
    transport: Transport,
    strangers_contacted: Arc<RateLimiter<OwnedUserId>>,
    budget: AnswerBudget,
}

impl Peers {
    pub(crate) fn new(server_name: OwnedServerName, rooms: Rooms, transport: Transport) -> Self {
        let strangers_contacted =
            RateLimiter::new(limits::STRANGERS_CONTACTED, RateLimits::Enforced).into();
        Self { server_name, rooms, transport, strangers_contacted, budget: AnswerBudget::new() }
    }

    pub(crate) fn is_local(&self, user: &UserId) -> bool {
        user.server_name() == self.server_name
    }

    /// Whether `server` shares no room with us.
    pub(crate) fn is_stranger(&self, server: &ServerName) -> bool {
        self.rooms.is_stranger(server)
    }

    /// Charges `user` for what a request of theirs stores beyond its own text.
    pub(crate) fn charge_disk(&self, user: &OwnedUserId, bytes: usize) {
        self.rooms.disk_shares().users.charge(user, bytes);
    }

    /// Charges a member for what it has us store outside any room.
    pub(crate) fn spend_disk(
        &self,
        member: &OwnedServerName,
        bytes: usize,
    ) -> Result<(), Exceeded> {
        self.rooms.disk_shares().servers.spend(member, bytes)
    }

    /// Charges `user` for those servers of `others` that share no room with us, and gives the ones
    /// that are over the limit.
    fn charge_for_strangers<T>(
        &self,
        user: &UserId,
        others: &ByUser<T>,
    ) -> BTreeMap<OwnedServerName, Exceeded> {
        let mut strangers = BTreeSet::from_iter(others.keys().map(|other| other.server_name()));
        strangers.retain(|server| self.is_stranger(server));
        let user = user.to_owned();
        let refusal = |server: &ServerName| {
            Some((server.to_owned(), self.strangers_contacted.admit(&user).err()?))
        };
        strangers.into_iter().filter_map(refusal).collect()
    }

    /// Charges `user` for those of `servers` that share no room with us: for all of them, or for none.
    pub(crate) fn admit_strangers<'s>(
        &self,
        user: &UserId,
        servers: impl Iterator<Item = &'s ServerName>,
    ) -> Result<(), Exceeded> {
        let strangers = BTreeSet::from_iter(servers.filter(|it| self.is_stranger(it))).len();
        if strangers > 0 {
            self.strangers_contacted.check_up_to_a_share(&user.to_owned(), strangers)?;
            self.strangers_contacted.charge(&user.to_owned(), strangers);
        }
        Ok(())
    }

    /// Our own users, and the others.
    pub(crate) fn partition<T>(&self, users: ByUser<T>) -> (ByUser<T>, ByUser<T>) {
        users.into_iter().partition(|(user, _)| self.is_local(user))
    }

    /// Sends each server the requests that `request` makes of its own users. A server may both have
    /// answers and be among the failures, if it answered for only some of them.
    pub(crate) async fn ask<T: Clone, R: KeyRequest>(
        &self,
        asker: &UserId,
        users: ByUser<T>,
        wait: Option<Duration>,
        request: fn(ByUser<T>) -> R,
    ) -> (Vec<Answer<T>>, Failures, Turn) {
        let wait = wait.unwrap_or(limits::DEFAULT_WAIT).min(limits::LONGEST_WAIT);
        let failure = |status: u16| json!({ "status": status, "message": "No usable answer" });
        let refused = self.charge_for_strangers(asker, &users).into_keys();
        let mut failures = Failures::from_iter(refused.map(|server| (server, failure(429))));
        let mut by_server = BTreeMap::<_, Vec<_>>::new();
        for (user, question) in
            users.into_iter().filter(|(user, _)| !failures.contains_key(user.server_name()))
        {
            by_server.entry(user.server_name().to_owned()).or_default().push((user, question));
        }
        let (holder, mut asking) = (self.budget.holder(), Vec::new());
        for (turn, (server, users)) in (0..).zip(by_server) {
            let holder = &holder;
            asking.push(async move {
                if turn > 0 {
                    sleep(limits::ASKING_INTERVAL * turn).await;
                }
                let mut answers = Vec::new();
                let asking = self.ask_in_parts(&server, &users, request, holder, &mut answers);
                let outcome = timeout(wait, asking).await.unwrap_or(Err(Error::TimedOut));
                (server, answers, outcome)
            });
        }
        let outcomes = join_all(asking).await;
        let bytes = outcomes.iter().flat_map(|(_, it, _)| it).map(|(_, held)| held.bytes).sum();
        let (turn, mut all_answers) = (holder.complete(bytes).await, Vec::new());
        for (server, answers, mut outcome) in outcomes {
            for (asked, held) in answers {
                match held.take().await {
                    Some(json) => all_answers.push(Answer { asked, json }),
                    None => outcome = Err(Error::bad_answer("there is no room for it")),
                }
            }
            if let Err(error) = outcome {
                tracing::debug!(%server, %error, "a server did not give its users' keys");
                let status = error.refusal().map_or(503, |refusal| refusal.status.as_u16());
                failures.insert(server, failure(status));
            }
        }
        (all_answers, failures, turn)
    }

    /// A question or an answer that is too large is halved, so that one user hides nobody else's keys.
    async fn ask_in_parts<T: Clone, R: KeyRequest>(
        &self,
        server: &ServerName,
        users: &[(OwnedUserId, T)],
        request: fn(ByUser<T>) -> R,
        holder: &Holder,
        answers: &mut Vec<(ByUser<T>, Held)>,
    ) -> Result<(), Error> {
        let most = checks::users_per_peer_request(self.is_stranger(server));
        let (mut parts, mut outcome) = (VecDeque::from_iter(users.chunks(most)), Ok(()));
        while let Some(part) = parts.pop_front() {
            let asked = || ByUser::from_iter(part.iter().cloned());
            match self.send(server, request(asked())).await {
                Ok(json) if !has_field(&json, R::SECTION) => {
                    return Err(Error::bad_answer("it says nothing of keys"));
                }
                Ok(json) => answers.push((asked(), holder.hold(server, part.len(), json))),
                Err(error) if !may_be_too_large(&error) => return Err(error),
                Err(error) if part.len() == 1 => outcome = Err(error),
                Err(_) => parts.extend(part.chunks(part.len().div_ceil(2))),
            }
        }
        outcome
    }

    async fn send(
        &self,
        server: &ServerName,
        request: impl FederationRequest,
    ) -> Result<Box<RawValue>, Error> {
        let size = Limits::up_to(sizes::DEVICE_KEYS);
        let answer = self.transport.send_raw(server, request, size).await?;
        serde_json::from_slice(answer.body()).map_err(Error::bad_answer)
    }
}

fn may_be_too_large(error: &Error) -> bool {
    matches!(error, Error::BadAnswer(_))
        || error
            .anybodys_refusal()
            .is_some_and(|refusal| refusal.status == StatusCode::PAYLOAD_TOO_LARGE)
}
