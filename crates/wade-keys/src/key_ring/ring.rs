//! Every server's keys, in memory, and copied to the store as they change.

use std::{
    collections::{HashMap, HashSet},
    mem,
    sync::Arc,
};

use parking_lot::{Mutex, RwLock};
use ruma::{OwnedServerName, ServerName};
use tokio::sync::{Notify, watch};
use wade_store::{Batch, Error, Result, Store};

use super::held::HeldKeys;
use crate::Announced;

pub(super) struct Ring {
    servers: RwLock<HashMap<OwnedServerName, HeldKeys>>,
    unsaved: Mutex<HashSet<OwnedServerName>>,
    pub(super) contradicted: Notify,
    pub(super) announced: watch::Sender<Announced>,
    /// Locked while saving, so that an older copy never overwrites a newer one.
    store: tokio::sync::Mutex<Store>,
}

impl Ring {
    pub(super) async fn load(store: Store) -> Result<Arc<Self>> {
        let parse = |(server, json): (_, String)| {
            let mut held: HeldKeys = serde_json::from_str(&json).map_err(Error::damaged)?;
            // Nobody is listening any more for the witnesses that were to bear them out.
            held.withdraw_unapproved();
            Ok((server, held))
        };
        let load = move |store: &Store| -> Result<HashMap<_, _>> {
            store.server_keys()?.into_iter().map(parse).collect()
        };
        let servers = store.read(load).await?;
        let announced =
            servers.iter().filter_map(|(server, held): (&OwnedServerName, &HeldKeys)| {
                Some((server.clone(), held.announced()?.clone()))
            });
        let (announced, servers) = (watch::Sender::new(announced.collect()), servers.into());
        let (unsaved, contradicted) = Default::default();
        Ok(Arc::new(Self { servers, unsaved, contradicted, announced, store: store.into() }))
    }

    pub(super) fn read<T>(
        &self,
        server: &ServerName,
        read: impl FnOnce(&HeldKeys) -> Option<T>,
    ) -> Option<T> {
        self.servers.read().get(server).and_then(read)
    }

    pub(super) fn gather<I: IntoIterator>(
        &self,
        pick: impl Fn(&ServerName, &HeldKeys) -> I,
    ) -> Vec<I::Item> {
        self.servers.read().iter().flat_map(|(server, held)| pick(server, held)).collect()
    }

    /// The change counts at once. It is saved soon after, and a crash between costs only a fetch.
    pub(super) fn update(
        self: &Arc<Self>,
        server: &ServerName,
        change: impl FnOnce(&mut HeldKeys),
    ) {
        let mut servers = self.servers.write();
        let held = servers.entry(server.to_owned()).or_default();
        change(held);
        if !held.disputed.is_empty() {
            self.contradicted.notify_one();
        }
        if let Some(new) =
            held.announced().filter(|&new| self.announced.borrow().get(server) != Some(new))
        {
            self.announced.send_modify(|all| drop(all.insert(server.to_owned(), new.clone())));
        }
        drop(servers);
        let mut unsaved = self.unsaved.lock();
        if unsaved.is_empty() {
            let ring = self.clone();
            tokio::spawn(async move {
                if let Err(error) = ring.save().await {
                    tracing::warn!(%error, "some keys will be fetched again after a restart");
                }
            });
        }
        unsaved.insert(server.to_owned());
    }

    pub(super) async fn save(&self) -> Result<()> {
        let store = self.store.lock().await;
        let mut batch = Batch::default();
        let unsaved = mem::take(&mut *self.unsaved.lock());
        for server in unsaved {
            if let Some(json) = self.read(&server, |held| serde_json::to_string(held).ok()) {
                batch.put_server_keys(&server, json);
            }
        }
        if !batch.is_empty() {
            store.commit(batch).await?;
        }
        Ok(())
    }
}
