//! All of a server's application services.

use std::{
    collections::{BTreeSet, HashMap, hash_map::Entry},
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedRoomId, OwnedServerName, RoomAliasId, ServerName, UserId,
    api::error::ErrorCode,
};
use tokio::sync::oneshot;
use wade_http::{MatrixError, Result};
use wade_limits::{Leases, Payer, RateLimiter, RateLimits, strangers};
use wade_net::WebClient;
use wade_store::{Batch, Store, accounts::Account};

use crate::{
    Appservice, Registration, RegistrationError,
    feed::{Feed, Sources, redact_backlogs},
    registration::TokenDigest,
};

/// How long the backlog of a service that is not registered is kept. Its saved transactions have the
/// text of messages, which no expiry reaches.
const KEPT_FOR: Duration = Duration::from_hours(30 * 24);

/// Cheap to clone.
#[derive(Clone)]
pub struct Appservices {
    all: Arc<RwLock<Arc<[Appservice]>>>,
    feeds: Arc<Mutex<Feeds>>,
    us: OwnedServerName,
    web: WebClient,
    store: Store,
    /// Anybody can make us ask an application service something.
    pub(crate) queries: Leases<Payer>,
    outsiders_queries: Arc<RateLimiter<Payer>>,
}

#[derive(Default)]
struct Feeds {
    /// `None` until they are started.
    sources: Option<Sources>,
    /// By the ID of the service. A feed ends when it is sent a channel, which it then drops.
    running: HashMap<String, oneshot::Sender<oneshot::Sender<()>>>,
}

/// Registrations that agree with each other, and are not yet in force.
pub struct Checked(Arc<[Appservice]>);

impl Appservices {
    /// `web` must be allowed to reach private addresses, which is where bridges usually are.
    pub fn new(
        registrations: Vec<Registration>,
        us: &ServerName,
        store: Store,
        web: &WebClient,
        limits: RateLimits,
    ) -> Result<Self, RegistrationError> {
        let this = Self {
            all: Arc::default(),
            feeds: Arc::default(),
            us: us.to_owned(),
            web: web.clone(),
            store,
            queries: Leases::new(strangers::APPSERVICE_QUERIES),
            outsiders_queries: RateLimiter::new(strangers::APPSERVICE_QUERY_RATE, limits).into(),
        };
        let Checked(all) = this.check(registrations)?;
        *this.all.write() = all;
        Ok(this)
    }

    pub(crate) fn all(&self) -> Arc<[Appservice]> {
        self.all.read().clone()
    }

    pub fn check(&self, registrations: Vec<Registration>) -> Result<Checked, RegistrationError> {
        Registration::check_together(&registrations, &self.us)?;
        let (mut all, present) = (Vec::new(), self.all());
        for registration in registrations {
            all.push(match present.iter().find(|it| it.registration.file == registration.file) {
                Some(unchanged) => unchanged.clone(),
                None => Appservice::new(registration, &self.us, self.web.clone())?,
            });
        }
        Ok(Checked(all.into()))
    }

    /// Does what a restart with these registrations would, and does not disturb a service whose file
    /// is the same. After a failure the old ones are in force. Make only one such call at a time.
    pub async fn replace(&self, Checked(new): Checked) -> wade_store::Result<()> {
        let old = self.all();
        let is_kept = |it: &&Appservice| {
            new.iter().any(|new| Arc::ptr_eq(&new.registration, &it.registration))
        };
        if old.len() == new.len() && old.iter().filter(is_kept).count() == old.len() {
            return Ok(());
        }
        for changed in old.iter().filter(|it| !is_kept(it)) {
            let (stop, (done, has_stopped)) =
                (self.feeds.lock().running.remove(changed.id()), oneshot::channel());
            stop.map(|stop| stop.send(done));
            has_stopped.await.ok();
        }
        *self.all.write() = new;
        let this = self.clone();
        let enrol = move |store: &Store| {
            // A stopped feed's last commit may be under way, and its successor must begin after that.
            store.commit_blocking(Batch::default())?;
            this.enrol()
        };
        let outcome = self.store.read(enrol).await.inspect_err(|_| *self.all.write() = old);
        self.start_missing_feeds();
        outcome
    }

    /// Gives each sender an account, and each new application service its cursor: it is owed what
    /// happens from now on. The sessions end that a service has opened which is no longer registered, as
    /// do those of users who have left its namespace. Their devices stay, with the room keys that wait
    /// for them, since a file may be left out by mistake. This blocks.
    pub fn enrol(&self) -> wade_store::Result<()> {
        let (mut batch, known, all) = (Batch::default(), self.store.appservices()?, self.all());
        for (id, absent_since) in &known {
            self.follow_presence_of(id, *absent_since, &mut batch);
        }
        for new in self.with_url().filter(|it| known.iter().all(|(id, _)| id != it.id())) {
            batch.add_appservice(new.id());
        }
        for (user, device, id) in self.store.appservice_sessions()? {
            if !all.iter().any(|it| it.id() == id && it.has_user(&user)) {
                batch.revoke_session(&user, &device);
            }
        }
        let senders = all.iter().map(Appservice::sender);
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
            (false, Some(_)) => {
                tracing::warn!(appservice, "it is not registered, and its backlog waits")
            }
        }
    }

    /// Starts sending transactions, from where each application service had come to.
    pub fn start_feeds(&self, sources: &Sources) {
        self.feeds.lock().sources = Some(sources.clone());
        self.start_missing_feeds();
    }

    /// Takes what has been redacted out of every saved transaction. The feeds must have been started.
    pub async fn redact_backlogs(&self) -> wade_rooms::Result<()> {
        let Some(sources) = self.feeds.lock().sources.clone() else { return Ok(()) };
        self.store.read(move |store| redact_backlogs(store, &sources)).await
    }

    fn start_missing_feeds(&self) {
        let Feeds { sources: Some(sources), running } = &mut *self.feeds.lock() else { return };
        for appservice in self.with_url() {
            let Entry::Vacant(place) = running.entry(appservice.id().to_owned()) else { continue };
            let (store, queries) = (self.store.clone(), self.outsiders_queries.clone());
            let feed = Feed::new(appservice, store, sources.clone(), queries);
            let (stop, stopped) = oneshot::channel();
            place.insert(stop);
            // To be dropped at any point is like a crash, after which a feed goes on from the disk.
            wade_tasks::spawn_service("appservice transactions", async move {
                tokio::select! {
                    biased;
                    Ok(_done) = stopped => {}
                    () = feed.run() => {}
                }
            });
        }
    }

    fn with_url(&self) -> impl Iterator<Item = Appservice> {
        let all = self.all();
        Vec::from_iter(all.iter().filter(|it| it.registration.url.is_some()).cloned()).into_iter()
    }

    /// The one whose `as_token` this is, if it may be used from `ip`.
    pub fn authenticate(&self, token: &str, ip: IpAddr) -> Option<Appservice> {
        let all = self.all.read();
        if all.is_empty() {
            return None;
        }
        let token = TokenDigest::of(token);
        all.iter().find(|it| it.registration.as_token == token && it.may_connect_from(ip)).cloned()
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
        if self.all().iter().any(|it| by.is_none_or(|by| by.id() != it.id()) && reserves(it)) {
            return refusal("That name is reserved for an application service");
        }
        Ok(())
    }

    /// The room that one of our aliases leads to. If there is none, each application service whose
    /// namespace has the alias gets the chance to create it.
    pub async fn resolve(&self, payer: Payer, alias: &RoomAliasId) -> Result<Option<OwnedRoomId>> {
        let all = self.all();
        let mut owners = all.iter().filter(|it| it.has_alias(alias));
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
        for owner in self.all().iter().filter(|it| it.has_user(user)) {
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
