//! Pushers: where a user's notifications go while no client of theirs is syncing.
//!
//! Each pusher is a task that waits for changes as a sync does. A supervisor keeps those tasks in
//! line with the table, so that whoever changes the table need not know of them.

mod gateway;
mod pending;
mod worker;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use ruma::{
    DeviceId, OwnedUserId, SecondsSinceUnixEpoch, UserId,
    api::client::push::{Pusher, PusherIds, PusherKind},
};
use tokio::{sync::Mutex, time::sleep};
use tokio_util::task::AbortOnDropHandle;
use wade_http::{MatrixError, Result};
use wade_net::WebClient;
use wade_poll::Poller;
use wade_store::{
    Batch, Store,
    change_index::{Cursor, Kind, Subject},
    pushers::{PusherKey, PusherRecord},
};
use wade_tasks::{spawn_service, spawn_worker};

use self::{gateway::Gateway, worker::Worker};
use crate::notifications::Notifications;

/// One for each phone and browser, with room for those that were never logged out.
const MAX_PER_USER: usize = 50;
const MAX_BYTES: usize = 8192;
/// The specification's limits (`POST /pushers/set`).
const MAX_APP_ID_CHARS: usize = 64;
const MAX_PUSHKEY_BYTES: usize = 512;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(5);

/// Cheap to clone.
#[derive(Clone)]
pub struct Pushers {
    store: Store,
    /// Held while a pusher is added, so that two at once cannot pass the limit.
    adding: Arc<Mutex<()>>,
}

impl Pushers {
    pub(crate) fn start(
        store: Store,
        poller: Poller,
        notifications: Notifications,
        web: WebClient,
    ) -> Self {
        let running = BTreeMap::new();
        spawn_service(
            "pushers",
            Supervisor { store: store.clone(), poller, notifications, web, running }.run(),
        );
        Self { store, adding: Arc::default() }
    }

    pub async fn list(&self, user: &UserId) -> Result<Vec<Pusher>> {
        let parse = |record: &PusherRecord| serde_json::from_str(&record.json);
        let records = read(&self.store, user).await?;
        records.iter().map(parse).collect::<Result<_, _>>().map_err(MatrixError::internal)
    }

    /// Unless `append` is set, it takes the place of other users' pushers with the same key.
    pub async fn set(
        &self,
        user: &UserId,
        device: &DeviceId,
        pusher: Pusher,
        append: bool,
    ) -> Result<()> {
        let PusherKind::Http(data) = &pusher.kind else {
            return Err(MatrixError::invalid_param("Only pushers of kind `http` are supported"));
        };
        Gateway::parse_url(&data.url)?;
        let json = serde_json::to_string(&pusher).map_err(MatrixError::internal)?;
        let key = key(user, pusher.ids);
        if key.app_id.chars().count() > MAX_APP_ID_CHARS
            || key.pushkey.len() > MAX_PUSHKEY_BYTES
            || json.len() > MAX_BYTES
        {
            return Err(MatrixError::invalid_param(
                "The pusher, its key or its app ID is too long",
            ));
        }

        let _adding = self.adding.lock().await;
        if read(&self.store, user).await?.iter().filter(|it| it.key != key).count() >= MAX_PER_USER
        {
            return Err(MatrixError::forbidden(format!("You have {MAX_PER_USER} pushers already")));
        }
        let mut batch = Batch::default();
        if !append {
            let same = key.clone();
            let users =
                self.store.read(move |it| it.users_with_pushkey(&same.app_id, &same.pushkey));
            for user_id in users.await?.into_iter().filter(|other| other != user) {
                batch.remove_pusher(&PusherKey { user_id, ..key.clone() });
            }
        }
        batch.set_pusher(&key, device, json, SecondsSinceUnixEpoch::now().get().into());
        Ok(self.store.commit(batch).await.map(drop)?)
    }

    pub async fn remove(&self, user: &UserId, ids: PusherIds) -> Result<()> {
        let mut batch = Batch::default();
        batch.remove_pusher(&key(user, ids));
        Ok(self.store.commit(batch).await.map(drop)?)
    }
}

fn key(user: &UserId, PusherIds { app_id, pushkey, .. }: PusherIds) -> PusherKey {
    PusherKey { user_id: user.to_owned(), app_id, pushkey }
}

async fn read(store: &Store, user: &UserId) -> Result<Vec<PusherRecord>> {
    let user = user.to_owned();
    Ok(store.read(move |store| store.pushers(&user)).await?)
}

struct Supervisor {
    store: Store,
    poller: Poller,
    notifications: Notifications,
    web: WebClient,
    /// Each user's workers, by the JSON of their pushers.
    running: BTreeMap<OwnedUserId, BTreeMap<String, AbortOnDropHandle<()>>>,
}

impl Supervisor {
    async fn run(mut self) {
        let (store, mut since) = (self.store.clone(), None);
        loop {
            let head = store.changes().head();
            match self.follow(since).await {
                Ok(()) => since = Some(head),
                Err(error) => {
                    tracing::warn!("cannot start pushers: {error}");
                    sleep(PAUSE_AFTER_FAILURE).await;
                    continue;
                }
            }
            // Nothing is lost meanwhile, since a pusher starts from the moment when it was set.
            sleep(Duration::from_millis(100)).await;
            store.changes().head_after(head).await;
        }
    }

    async fn follow(&mut self, since: Option<Cursor>) -> Result<()> {
        let users = match since.and_then(|since| self.store.changes().all_changed(since)) {
            Some(changed) => {
                Vec::from_iter(changed.into_iter().filter_map(|change| match change {
                    (Subject::User(user), kinds) if kinds.has(Kind::Pushers) => Some(user),
                    _ => None,
                }))
            }
            None => {
                let stored = self.store.read(Store::users_with_pushers).await?;
                stored.into_iter().chain(self.running.keys().cloned()).collect()
            }
        };
        for user in users {
            let records = read(&self.store, &user).await?;
            let mut workers = self.running.remove(&user).unwrap_or_default();
            workers.retain(|json, worker| {
                !worker.is_finished() && records.iter().any(|record| record.json == *json)
            });
            for record in records {
                workers.entry(record.json.clone()).or_insert_with(|| self.spawn(record));
            }
            self.running.extend((!workers.is_empty()).then_some((user, workers)));
        }
        Ok(())
    }

    fn spawn(&self, record: PusherRecord) -> AbortOnDropHandle<()> {
        let Self { store, poller, notifications, web, .. } = self;
        let gateway = Gateway::new(web.clone(), &record);
        let (store, poller, notifications) = (store.clone(), poller.clone(), notifications.clone());
        AbortOnDropHandle::new(spawn_worker("pusher", async move {
            match gateway {
                Ok(gateway) => {
                    Worker::new(store, poller, notifications, gateway, record).run().await
                }
                Err(error) => {
                    tracing::warn!(user = %record.key.user_id, "a pusher is invalid: {error}")
                }
            }
        }))
    }
}
