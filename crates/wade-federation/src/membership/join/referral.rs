//! The joiner's side of a [referral](wade_protocol::referral).
//!
//! The resident lets nobody in until it has heard its witnesses on the whole state, since one of them may know
//! of a ban. Each can answer that for one user by a template. So we ask them all, on the terms on which the
//! resident would have heard them (ruling 24), and join through one of them only if none refuses.

use std::{pin::pin, time::Duration};

use futures_util::{
    TryFutureExt,
    future::{self, Either},
};
use http::StatusCode;
use ruma::{OwnedServerName, ServerName};
use serde_json::{Map, Value};
use tokio::time;
use wade_protocol::{
    fast_join::Offer,
    referral::{FIELD, MAX_NAMED, Referral},
};
use wade_resync::{
    cross_check::{TIME_TO_ANSWER, TO_CONFIRM},
    failure::{Failure, Result},
};

use crate::membership::{Remote, handshake::MembershipRequest};

/// A witness that has failed the resident has had its time, and now gets enough for a cold request.
const TIME_FOR_THE_SILENT: Duration = Duration::from_secs(1);

/// Whether a server may answer `make_join` by a referral.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Referrals {
    Welcome,
    Unwelcome,
}

impl Remote {
    /// The offer of `server`, or of a witness that it refers us to.
    pub(super) async fn offer_by_way_of(
        &self,
        wish: &MembershipRequest,
        server: OwnedServerName,
    ) -> Result<(OwnedServerName, Offer)> {
        let ask = |referrals| {
            let offer = self.make_join(wish, server.clone(), referrals);
            offer.map_ok(|offer| (server.clone(), offer)).map_err(Failure::at(&server))
        };
        // In a room that we are in, only its own servers are joined through.
        if self.rooms.get(&wish.room).is_some_and(|room| room.status().local_members > 0) {
            return ask(Referrals::Unwelcome).await;
        }
        let refusal = match ask(Referrals::Welcome).await {
            Ok(offer) => return Ok(offer),
            Err(refusal) => refusal,
        };
        let Some(referral) = referral_in(&refusal) else { return Err(refusal) };
        let theirs = pin!(self.follow(wish, &referral));
        if !referral.is_early {
            return theirs.await?.ok_or(refusal);
        }
        match future::select(pin!(ask(Referrals::Unwelcome)), theirs).await {
            Either::Left((Err(refusal), theirs)) if is_not_ready(&refusal) => {
                theirs.await?.ok_or(refusal)
            }
            Either::Left((its_own, _)) => its_own,
            Either::Right((Ok(Some(offer)), _)) => Ok(offer),
            Either::Right((theirs, its_own)) => match its_own.await {
                Err(refusal) if is_not_ready(&refusal) => theirs?.ok_or(refusal),
                its_own => its_own,
            },
        }
    }

    /// The best of the witnesses' offers, if they bear each other out. A Wade server's is better than a plain one's.
    /// It fails only if a witness asks us to wait, since that is no refusal and is worth another try.
    async fn follow(
        &self,
        wish: &MembershipRequest,
        referral: &Referral,
    ) -> Result<Option<(OwnedServerName, Offer)>> {
        let others = referral.all().filter(|&it| *it != self.identity.server_name);
        let hear = async |witness: &OwnedServerName| {
            let is_silent = referral.silent.contains(witness);
            let timeout = if is_silent { TIME_FOR_THE_SILENT } else { TIME_TO_ANSWER };
            Ok(self.word_of(witness, wish, timeout).await?.map(|offer| (witness.clone(), offer)))
        };
        let words: Result<_> = future::try_join_all(others.map(hear)).await;
        let mut offers = match words {
            Ok(words) => Vec::from_iter(words.into_iter().flatten()),
            Err(busy) if busy.status() == Some(StatusCode::TOO_MANY_REQUESTS) => return Err(busy),
            Err(why) => {
                tracing::info!("a referral is not followed: {why}");
                return Ok(None);
            }
        };
        offers.retain(|(server, _)| referral.residents().any(|it| it == server));
        let agrees = |witness: &OwnedServerName| offers.iter().any(|(server, _)| server == witness);
        if referral.count(agrees) < TO_CONFIRM && !referral.residents().all(agrees) {
            return Ok(None);
        }
        Ok(offers.into_iter().min_by_key(|(_, offer)| offer.key_hints.is_none()))
    }

    /// `None` if `witness` has no say, because it is out of reach or cannot serve the room either.
    async fn word_of(
        &self,
        witness: &ServerName,
        wish: &MembershipRequest,
        timeout: Duration,
    ) -> Result<Option<Offer>> {
        // Its own referral is not followed, but comes sooner than a plain refusal.
        let offer = self.make_join(wish, witness.to_owned(), Referrals::Welcome);
        let offer = time::timeout(timeout, offer).await;
        match offer.unwrap_or(Err(wade_net::Error::TimedOut)).map_err(Failure::at(witness)) {
            Ok(offer) => Ok(Some(offer)),
            Err(failure) if is_not_ready(&failure) => Ok(None),
            Err(failure)
                if failure.refusal().is_some() || self.peer_clients.transport.is_alive(witness) =>
            {
                Err(failure)
            }
            Err(_) => Ok(None),
        }
    }
}

fn is_not_ready(failure: &Failure) -> bool {
    failure.status() == Some(StatusCode::NOT_FOUND)
}

fn referral_in(failure: &Failure) -> Option<Referral> {
    let refusal = failure.refusal().filter(|_| is_not_ready(failure))?;
    let mut fields: Map<String, Value> = serde_json::from_slice(&refusal.body).ok()?;
    let referral: Referral = serde_json::from_value(fields.remove(FIELD)?).ok()?;
    let count = referral.all().count();
    (count <= MAX_NAMED).then_some(referral)
}
