//! Every server's keys, in memory.
//!
//! Those that our rooms have use for are *kept*, and copied to the store as they change. Anybody
//! can make us fetch the keys of any name, so the rest are only cached, in a fixed amount of memory.
//! A member can give our rooms use for any name too, so the kept ones grow at a fixed rate, up to a total.
//! Beyond those, each room has a reserve of its own. What witnesses say cannot be forgotten, so each
//! room has a fixed amount of memory for it, and each member a share of that.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use tokio::{
    runtime::Handle,
    sync::{Notify, watch},
    time,
};
use wade_limits::{
    RateLimiter, RateLimits, Usage,
    members::{KEPT_KEY_BYTES, KEPT_KEY_RESERVE, KEPT_KEYS, TESTIMONY_BYTES},
    strangers::CACHED_KEY_BYTES,
};
use wade_store::{Batch, Error, Result, Store};
use wade_tasks::Backoff;

use super::{Announced, Asker, arrivals::Arrivals, held::HeldKeys, testimony::Account};
use crate::Witnesses;

/// While the disk fails. A key's owner may be gone by the next start, and its events are still here.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(30));

pub(super) struct Ring {
    servers: RwLock<Servers>,
    unsaved: Mutex<HashSet<OwnedServerName>>,
    newly_kept: RateLimiter<()>,
    /// The memory that each room's witnesses have taken, by the member for whose events they were asked.
    /// It never falls while we run, or a liar could be heard just after an honest witness was not.
    testimony_bytes: Mutex<HashMap<OwnedRoomId, Usage<Option<OwnedServerName>>>>,
    pub(super) contradicted: Notify,
    pub(super) arrivals: Arrivals,
    pub(super) announced: watch::Sender<Announced>,
    /// Locked while saving, so that an older copy never overwrites a newer one.
    store: tokio::sync::Mutex<Store>,
    /// Keys also change on the threads that check signatures, which belong to no runtime.
    runtime: Handle,
}

#[derive(Default)]
struct Servers {
    keys: HashMap<OwnedServerName, HeldKeys>,
    /// Each time that a stranger's keys grew, and by how much, the oldest first.
    cached: VecDeque<(OwnedServerName, usize)>,
    cached_bytes: usize,
    kept_bytes: KeptBytes,
}

/// The weight of the kept keys, by the room in whose reserve they are, if any.
#[derive(Default)]
struct KeptBytes(HashMap<Option<OwnedRoomId>, usize>);

impl KeptBytes {
    fn beside(&mut self, held: &HeldKeys) -> &mut usize {
        self.0.entry(held.in_reserve_of.clone()).or_default()
    }

    fn has_room_for(&mut self, held: &HeldKeys) -> bool {
        let (weight, beside) = (held.weight(), *self.beside(held));
        if held.in_reserve_of.is_none() {
            return KEPT_KEY_BYTES.check(weight, beside + weight).is_ok();
        }
        let reserves = self.0.iter().filter(|(room, _)| room.is_some()).map(|(_, bytes)| bytes);
        KEPT_KEY_RESERVE.check(beside + weight, reserves.sum::<usize>() + weight).is_ok()
    }
}

fn no_testimony() -> Usage<Option<OwnedServerName>> {
    Usage::new(TESTIMONY_BYTES)
}

impl Ring {
    pub(super) async fn load(store: Store) -> Result<Arc<Self>> {
        let parse = |(server, json): (_, String)| {
            let mut held: HeldKeys = serde_json::from_str(&json).map_err(Error::damaged)?;
            held.is_kept = true;
            Ok((server, held))
        };
        let load = move |store: &Store| -> Result<HashMap<_, _>> {
            store.server_keys()?.into_iter().map(parse).collect()
        };
        let keys = store.read(load).await?;
        let announced = keys.iter().filter_map(|(server, held): (&OwnedServerName, &HeldKeys)| {
            Some((server.clone(), held.announced()?.clone()))
        });
        let announced = watch::Sender::new(announced.collect());
        let mut testimony_bytes = HashMap::new();
        for (room, bytes) in keys.values().flat_map(HeldKeys::testimony_weights) {
            testimony_bytes.entry(room.clone()).or_insert_with(no_testimony).add(None, bytes);
        }
        let mut kept_bytes = KeptBytes::default();
        keys.values().for_each(|held| *kept_bytes.beside(held) += held.weight());
        let servers = Servers { keys, kept_bytes, ..Servers::default() }.into();
        let (unsaved, contradicted) = Default::default();
        Ok(Arc::new(Self {
            servers,
            unsaved,
            newly_kept: RateLimiter::new(KEPT_KEYS, RateLimits::Enforced),
            testimony_bytes: testimony_bytes.into(),
            contradicted,
            arrivals: Arrivals::default(),
            announced,
            store: store.into(),
            runtime: Handle::current(),
        }))
    }

    pub(super) fn read<T>(
        &self,
        server: &ServerName,
        read: impl FnOnce(&HeldKeys) -> Option<T>,
    ) -> Option<T> {
        self.servers.read().keys.get(server).and_then(read)
    }

    pub(super) fn gather<I: IntoIterator>(
        &self,
        pick: impl Fn(&ServerName, &HeldKeys) -> I,
    ) -> Vec<I::Item> {
        self.servers.read().keys.iter().flat_map(|(server, held)| pick(server, held)).collect()
    }

    /// Takes in what some of the `witnesses` say of `server`.
    pub(super) fn hear(
        self: &Arc<Self>,
        witnesses: &Witnesses,
        server: &ServerName,
        said: Vec<Account>,
    ) {
        let (room, supplier) = (&witnesses.room, witnesses.supplier());
        let mut all = self.testimony_bytes.lock();
        let used = all.entry(room.clone()).or_insert_with(no_testimony);
        if used.check(supplier, 1).is_ok() {
            self.update(server, |held| {
                let before = held.testimony_weight(room);
                held.hear(room, said);
                used.add(supplier.clone(), held.testimony_weight(room).saturating_sub(before));
            });
        } else if self.read(server, |held| Some(held.testimony_weight(room) > 0)) == Some(true) {
            self.update(server, |held| held.hear_objections(room, said));
        }
    }

    /// Changes a server's keys, and keeps them from now on whatever the rate. It is for our own keys
    /// and for what witnesses say, since to forget one witness's word could let another's lie pass.
    pub(super) fn update(
        self: &Arc<Self>,
        server: &ServerName,
        change: impl FnOnce(&mut HeldKeys),
    ) {
        self.update_or_cache(server, |held| {
            held.is_kept = true;
            change(held);
        });
    }

    /// Changes a server's keys, and keeps them if `asker` is one of our rooms and the rate allows.
    pub(super) fn update_for(
        self: &Arc<Self>,
        asker: Asker,
        server: &ServerName,
        change: impl FnOnce(&mut HeldKeys),
    ) {
        self.update_or_cache(server, |held| {
            held.is_kept =
                held.is_kept || asker == Asker::Rooms && self.newly_kept.admit(&()).is_ok();
            change(held);
        });
    }

    /// Keeps the keys of a server that `room` has use for, if need be in its reserve.
    pub(super) fn keep_for(self: &Arc<Self>, room: &RoomId, server: &ServerName) {
        self.update_for(Asker::Rooms, server, |_| {});
        if self.read(server, |held| Some(held.is_kept)) == Some(false) {
            self.update(server, |held| held.in_reserve_of = Some(room.to_owned()));
        }
    }

    /// Changes a server's keys. The change counts at once. If they are kept it is saved soon
    /// after, and a crash in between costs only another fetch.
    pub(super) fn update_or_cache(
        self: &Arc<Self>,
        server: &ServerName,
        change: impl FnOnce(&mut HeldKeys),
    ) {
        let mut servers = self.servers.write();
        let Servers { keys, kept_bytes, .. } = &mut *servers;
        let before = keys.get(server).map(|held| (held.is_kept, held.weight()));
        let (was_kept, weight_before) = before.unwrap_or_default();
        let (kept_before, cached_before) =
            if was_kept { (weight_before, 0) } else { (0, weight_before) };
        let held = keys.entry(server.to_owned()).or_default();
        *kept_bytes.beside(held) -= kept_before;
        change(held);
        self.arrivals.note_change(server);
        // What outgrows the total is only cached. Any copy in the store stays as it was.
        let weight = held.weight();
        held.is_kept &=
            weight <= kept_before || held.must_be_kept() || kept_bytes.has_room_for(held);
        match held.is_kept {
            true => *kept_bytes.beside(held) += weight,
            false => held.in_reserve_of = None,
        }
        if !held.disputed.is_empty() {
            self.contradicted.notify_one();
        }
        if let Some(new) =
            held.announced().filter(|&new| self.announced.borrow().get(server) != Some(new))
        {
            self.announced.send_modify(|all| drop(all.insert(server.to_owned(), new.clone())));
        }
        if held.is_kept {
            drop(servers);
            self.save_soon(server);
        } else if let growth @ 1.. = weight.saturating_sub(cached_before) {
            servers.cached.push_back((server.to_owned(), growth));
            servers.cached_bytes += growth;
            self.evict(&mut servers);
        }
    }

    fn evict(&self, servers: &mut Servers) {
        while servers.cached_bytes > CACHED_KEY_BYTES
            && let Some((oldest, bytes)) = servers.cached.pop_front()
        {
            servers.cached_bytes -= bytes;
            if servers.keys.get(&oldest).is_some_and(|held| !held.is_kept) {
                servers.keys.remove(&oldest);
                self.announced.send_modify(|all| drop(all.remove(&oldest)));
            }
        }
    }

    fn save_soon(self: &Arc<Self>, server: &ServerName) {
        let mut unsaved = self.unsaved.lock();
        if unsaved.is_empty() {
            let ring = self.clone();
            self.runtime.spawn(async move {
                let mut pause = Duration::ZERO;
                while let Err(error) = ring.save().await {
                    tracing::warn!(%error, "some keys are not saved yet");
                    pause = BACKOFF.after(pause);
                    time::sleep(pause).await;
                }
            });
        }
        unsaved.insert(server.to_owned());
    }

    pub(super) async fn save(&self) -> Result<()> {
        let store = self.store.lock().await;
        let mut batch = Batch::default();
        let unsaved = mem::take(&mut *self.unsaved.lock());
        for server in &unsaved {
            if let Some(json) = self.read(server, |held| serde_json::to_string(held).ok()) {
                batch.put_server_keys(server, json);
            }
        }
        if !batch.is_empty() {
            store.commit(batch).await.inspect_err(|_| self.unsaved.lock().extend(unsaved))?;
        }
        Ok(())
    }
}
