//! All of a server's application services.

use std::{collections::BTreeSet, net::IpAddr, sync::Arc, time::Duration};

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedRoomId, RoomAliasId, ServerName, UserId, api::error::ErrorCode,
};
use wade_http::{MatrixError, Result};
use wade_limits::{Leases, Payer, RateLimiter, RateLimits, strangers};
use wade_net::WebClient;
use wade_store::{Batch, Store, accounts::Account};

use crate::{
    Appservice, Registration, RegistrationError,
    feed::{Feed, Sources},
    registration::TokenDigest,
};

/// How long the backlog of a service that is not registered is kept. Its saved transactions have the
/// text of messages, which no redaction or expiry reaches while nothing is sent.
const KEPT_FOR: Duration = Duration::from_hours(30 * 24);

/// Cheap to clone.
#[derive(Clone)]
pub struct Appservices {
    pub(crate) all: Arc<[Appservice]>,
    store: Store,
    /// Anybody can make us ask an application service something.
    pub(crate) queries: Leases<Payer>,
    outsiders_queries: Arc<RateLimiter<Payer>>,
}

impl Appservices {
    /// `web` must be allowed to reach private addresses, which is where bridges usually are.
    pub fn new(
        registrations: Vec<Registration>,
        us: &ServerName,
        store: Store,
        web: &WebClient,
        limits: RateLimits,
    ) -> Result<Self, RegistrationError> {
        let mut all = Vec::<Appservice>::new();
        for registration in registrations {
            if all.iter().any(|other| other.id() == registration.id) {
                return Err(RegistrationError::SameId(registration.id));
            }
            if let Some(other) = with_token(&all, &registration.as_token) {
                return Err(RegistrationError::SameToken(other.id().into(), registration.id));
            }
            all.push(Appservice::new(registration, us, web.clone())?);
        }
        Ok(Self {
            all: all.into(),
            store,
            queries: Leases::new(strangers::APPSERVICE_QUERIES),
            outsiders_queries: RateLimiter::new(strangers::APPSERVICE_QUERY_RATE, limits).into(),
        })
    }

    /// Gives each sender an account, and each new application service its cursor: it is owed what
    /// happens from now on. The sessions end that a service has opened which is no longer registered, as
    /// do those of users who have left its namespace. Their devices stay, with the room keys that wait
    /// for them, since a file may be left out by mistake. This blocks.
    pub fn enrol(&self) -> wade_store::Result<()> {
        let (mut batch, known) = (Batch::default(), self.store.appservices()?);
        for (id, absent_since) in &known {
            self.follow_presence_of(id, *absent_since, &mut batch);
        }
        for new in self.with_url().filter(|it| known.iter().all(|(id, _)| id != it.id())) {
            batch.add_appservice(new.id());
        }
        for (user, device, id) in self.store.appservice_sessions()? {
            if !self.all.iter().any(|it| it.id() == id && it.has_user(&user)) {
                batch.revoke_session(&user, &device);
            }
        }
        let senders = self.all.iter().map(Appservice::sender);
        for sender in BTreeSet::from_iter(senders) {
            if self.store.account(sender)?.is_none() {
                let account =
                    Account { password_hash: None, is_admin: false, is_deactivated: false };
                batch.add_account(sender, account, sender.localpart());
            }
        }
        if !batch.is_empty() {
            self.store.commit_blocking(batch)?;
        }
        Ok(())
    }

    /// A service that is no longer registered keeps its backlog, and is owed no events of that time.
    fn follow_presence_of(&self, appservice: &str, absent_since: Option<u64>, batch: &mut Batch) {
        let now = u64::from(MilliSecondsSinceUnixEpoch::now().get());
        match (self.with_url().any(|it| it.id() == appservice), absent_since) {
            (true, None) => {}
            (true, Some(_)) => batch.end_appservice_absence(appservice),
            (false, None) => {
                tracing::warn!(appservice, "it is no longer registered, and is sent nothing");
                batch.begin_appservice_absence(appservice, now);
            }
            (false, Some(since)) if Duration::from_millis(now.saturating_sub(since)) > KEPT_FOR => {
                tracing::warn!(appservice, "it has long been gone, and its backlog is dropped");
                batch.remove_appservice(appservice);
            }
            (false, Some(_)) => {}
        }
    }

    /// Starts sending transactions, from where each application service had come to.
    pub fn start_feeds(&self, sources: &Sources) {
        for appservice in self.with_url() {
            let feed = Feed::new(
                appservice.clone(),
                self.store.clone(),
                sources.clone(),
                self.outsiders_queries.clone(),
            );
            wade_tasks::spawn_service("appservice transactions", feed.run());
        }
    }

    fn with_url(&self) -> impl Iterator<Item = &Appservice> {
        self.all.iter().filter(|it| it.registration.url.is_some())
    }

    /// The one whose `as_token` this is, if it may be used from `ip`.
    pub fn authenticate(&self, token: &str, ip: IpAddr) -> Option<&Appservice> {
        if self.all.is_empty() {
            return None;
        }
        with_token(&self.all, &TokenDigest::of(token)).filter(|it| it.may_connect_from(ip))
    }

    /// Refuses a user ID that an application service other than `by` has reserved, or that lies
    /// outside the namespace of `by`.
    pub fn check_may_register(&self, by: Option<&Appservice>, user: &UserId) -> Result<()> {
        self.check_name(by, |it| it.has_user(user), |it| it.reserves_user(user))
    }

    /// The same for creating or deleting an alias.
    pub fn check_may_manage(&self, by: Option<&Appservice>, alias: &RoomAliasId) -> Result<()> {
        let reserves =
            |it: &Appservice| it.registration.namespaces.aliases.reserves(alias.as_str());
        self.check_name(by, |it| it.has_alias(alias), reserves)
    }

    fn check_name(
        &self,
        by: Option<&Appservice>,
        has: impl Fn(&Appservice) -> bool,
        reserves: impl Fn(&Appservice) -> bool,
    ) -> Result<()> {
        let refusal = |why| Err(MatrixError::bad_request(ErrorCode::Exclusive, why));
        if by.is_some_and(|by| !has(by)) {
            return refusal("That name is outside the application service's namespace");
        }
        if self.all.iter().any(|it| by.is_none_or(|by| by.id() != it.id()) && reserves(it)) {
            return refusal("That name is reserved for an application service");
        }
        Ok(())
    }

    /// The room that one of our aliases leads to. If there is none, each application service whose
    /// namespace has the alias gets the chance to create it.
    pub async fn resolve(&self, payer: Payer, alias: &RoomAliasId) -> Result<Option<OwnedRoomId>> {
        let mut owners = self.all.iter().filter(|it| it.has_alias(alias));
        loop {
            let name = alias.to_owned();
            if let Some(found) = self.store.read(move |store| store.alias(&name)).await? {
                return Ok(Some(found.room_id));
            }
            let Some(owner) = owners.next() else { return Ok(None) };
            self.admit_query(&payer)?;
            self.queries
                .run(payer.clone(), 1, owner.query(&["rooms", alias.as_str()], &[]))
                .await?;
        }
    }

    /// Gives each application service whose namespace has `user` the chance to create the account,
    /// if there is none.
    pub async fn provision(&self, payer: Payer, user: &UserId) -> Result<()> {
        for owner in self.all.iter().filter(|it| it.has_user(user)) {
            let id = user.to_owned();
            if self.store.read(move |store| store.account(&id)).await?.is_none() {
                self.admit_query(&payer)?;
                self.queries.run(payer.clone(), 1, owner.provision(&self.store, user)).await??;
            }
        }
        Ok(())
    }

    fn admit_query(&self, payer: &Payer) -> Result<()> {
        match payer {
            Payer::User(_) => Ok(()),
            Payer::Stranger(_) | Payer::Member(_) => Ok(self.outsiders_queries.admit(payer)?),
        }
    }
}

fn with_token<'a>(all: &'a [Appservice], token: &TokenDigest) -> Option<&'a Appservice> {
    all.iter().find(|it| it.registration.as_token == *token)
}
