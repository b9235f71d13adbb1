//! Looking up profiles and aliases on other servers, at the expense of whoever asked.
//!
//! The specification lets anyone ask for these, so an anonymous caller can make us contact any
//! server. Such look-ups come out of a small budget that all strangers share.

use ruma::{
    OwnedUserId, RoomAliasId, UserId,
    api::{
        auth_scheme::{AccessToken, AuthScheme},
        federation::query::get_room_information::v1 as alias,
    },
    serde::JsonObject,
};
use wade_federation::{Remote, RemoteError};
use wade_http::{Anyone, Caller, Incoming, Result, Satisfies};
use wade_limits::{Leases, Payer, strangers, users};
use wade_store::accounts::Profile;

use crate::session::Session;

/// The caller of a public endpoint: a user if it has an access token, and else a stranger.
#[derive(Clone)]
pub(crate) struct Enquirer(Payer);

impl Enquirer {
    pub(crate) fn user(user_id: impl Into<OwnedUserId>) -> Self {
        Self(Payer::User(user_id.into()))
    }

    pub(crate) fn into_payer(self) -> Payer {
        self.0
    }

    pub(crate) fn user_id(&self) -> Option<&OwnedUserId> {
        match &self.0 {
            Payer::User(user_id) => Some(user_id),
            Payer::Stranger(_) | Payer::Member(_) => None,
        }
    }
}

impl<Scheme> Satisfies<Scheme> for Enquirer where Anyone: Satisfies<Scheme> {}

impl<S: Sync> Caller<S> for Enquirer
where
    Session: Caller<S>,
{
    async fn authenticate(request: &Incoming, services: &S) -> Result<Self> {
        Ok(match AccessToken::extract_authentication(request.http()) {
            Ok(_) => Self::user(Session::authenticate(request, services).await?.user_id),
            Err(_) => Self(Payer::Stranger(request.address())),
        })
    }

    fn payer(&self, _: &S) -> Option<Payer> {
        Some(self.0.clone())
    }
}

/// Clones share their budgets.
#[derive(Clone)]
pub(crate) struct Lookups {
    remote: Remote,
    for_strangers: Leases<Payer>,
    for_users: Leases<Payer>,
}

impl Lookups {
    pub(crate) fn new(remote: Remote) -> Self {
        Self {
            remote,
            for_strangers: Leases::new(strangers::REMOTE_LOOKUPS),
            for_users: Leases::new(users::REMOTE_LOOKUPS),
        }
    }

    pub(crate) async fn profile(&self, enquirer: Enquirer, user_id: &UserId) -> Result<Profile> {
        self.whole_profile(enquirer, user_id).await.map(Profile::from)
    }

    pub(crate) async fn whole_profile(
        &self,
        enquirer: Enquirer,
        user_id: &UserId,
    ) -> Result<JsonObject> {
        let fields = self.charge(enquirer, self.remote.profile(user_id, None)).await?;
        Ok(fields.into_iter().collect())
    }

    pub(crate) async fn alias(
        &self,
        enquirer: Enquirer,
        alias: &RoomAliasId,
    ) -> Result<alias::Response> {
        self.charge(enquirer, self.remote.resolve_alias(alias)).await
    }

    async fn charge<T>(
        &self,
        Enquirer(payer): Enquirer,
        lookup: impl Future<Output = Result<T, RemoteError>>,
    ) -> Result<T> {
        let budget = match payer {
            Payer::User(_) => &self.for_users,
            Payer::Stranger(_) | Payer::Member(_) => &self.for_strangers,
        };
        Ok(budget.run(payer, 1, lookup).await??)
    }
}
