//! Waking the syncs that a change concerns, and letting them read in a fair order.
//!
//! A [`Subscription`] outlives the syncs that use it, so a sync does not register with each of its
//! user's rooms. A change rings a subscription once and disarms it for that subject, until a sync
//! arms it again. So a busy room costs one wake-up for each sync, and not one for each event and
//! member. The ringing is done by a task that follows the index of changes, never by a commit.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    mem,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use futures_util::future::select_all;
use parking_lot::Mutex;
use ruma::UserId;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use wade_store::{
    Store,
    change_index::{Cursor, Kinds, Subject},
};
use wade_tasks::spawn_service;

/// So that one user's first syncs, which are slow, cannot take all the readers.
const READS_PER_USER: usize = 2;

#[derive(Clone)]
pub(crate) struct Subscriptions(Arc<Shared>);

struct Shared {
    store: Store,
    reads_per_room: usize,
    next_id: AtomicU64,
    by_subject: Mutex<HashMap<Subject, Subscribers>>,
}

struct Subscribers {
    count: usize,
    armed: BTreeMap<u64, Arc<Bell>>,
    /// The syncs that this subject woke wait here before they read.
    queue: Arc<Semaphore>,
}

struct Bell {
    rung: Notify,
    disarmed: Mutex<Vec<Subject>>,
}

pub(crate) struct Subscription {
    id: u64,
    subjects: HashSet<Subject>,
    bell: Arc<Bell>,
    shared: Arc<Shared>,
}

impl Subscriptions {
    /// At most `reads_per_room` syncs read at once on account of the same room.
    pub(crate) fn start(store: Store, reads_per_room: usize) -> Self {
        let head = store.changes().head();
        let (next_id, by_subject) = Default::default();
        let shared = Arc::new(Shared { store, reads_per_room, next_id, by_subject });
        spawn_service("waking syncs", shared.clone().ring_from(head));
        Self(shared)
    }

    pub(crate) fn subscribe(&self, subjects: HashSet<Subject>) -> Subscription {
        let disarmed = Vec::from_iter(subjects.iter().cloned()).into();
        let mut by_subject = self.0.by_subject.lock();
        for subject in &subjects {
            let subscribers = by_subject.entry(subject.clone()).or_insert_with(|| Subscribers {
                count: 0,
                armed: BTreeMap::new(),
                queue: Semaphore::new(self.0.reads_for(subject)).into(),
            });
            subscribers.count += 1;
        }
        Subscription {
            id: self.0.next_id.fetch_add(1, Ordering::Relaxed),
            subjects,
            bell: Arc::new(Bell { rung: Notify::new(), disarmed }),
            shared: self.0.clone(),
        }
    }

    /// A turn to read without waiting for news. The user must have a subscription.
    pub(crate) async fn turn_of(&self, user: &UserId) -> OwnedSemaphorePermit {
        let queue = self.0.shortest_queue(vec![user.into()]).expect("the user has a subscription");
        queue.acquire_owned().await.expect("queues are never closed")
    }

    /// Waits until something that `subscriptions` follow has changed after `since`, and then for
    /// a turn to read.
    ///
    /// A sync queues under the least-followed subject that has news for it. So the crowd in a
    /// large room takes only a few readers, and a direct message overtakes it, even when that is
    /// for one of the crowd.
    pub(crate) async fn turn(
        &self,
        subscriptions: &[&Subscription],
        since: Cursor,
    ) -> OwnedSemaphorePermit {
        let mut place = pin!(None);
        let mut queued_in = None;
        loop {
            let rung = subscriptions.iter().map(|each| Box::pin(each.bell.rung.notified()));
            let rung = select_all(rung);
            if queued_in.is_none() {
                subscriptions.iter().for_each(|each| each.arm());
            }
            let changed = subscriptions.iter().flat_map(|each| each.changed(since).into_keys());
            if let Some(queue) = self.0.shortest_queue(changed.collect())
                && queued_in.as_ref().is_none_or(|current| !Arc::ptr_eq(current, &queue))
            {
                place.set(Some(queue.clone().acquire_owned()));
                queued_in = Some(queue);
            }
            let Some(place) = place.as_mut().as_pin_mut() else {
                rung.await;
                continue;
            };
            tokio::select! {
                biased;
                turn = place => return turn.expect("queues are never closed"),
                _ = rung => {}
            }
        }
    }
}

impl Shared {
    fn reads_for(&self, subject: &Subject) -> usize {
        match subject {
            Subject::Room(_) => self.reads_per_room,
            Subject::User(_) | Subject::Device(..) => READS_PER_USER,
        }
    }

    async fn ring_from(self: Arc<Self>, mut cursor: Cursor) {
        let index = self.store.changes();
        loop {
            let head = index.head_after(cursor).await;
            let subjects = match index.all_changed(cursor) {
                Some(changed) => Vec::from_iter(changed.into_keys()),
                None => Vec::from_iter(self.by_subject.lock().keys().cloned()),
            };
            subjects.iter().for_each(|subject| self.ring(subject));
            cursor = head;
        }
    }

    fn ring(&self, subject: &Subject) {
        let armed = self.by_subject.lock().get_mut(subject).map(|all| mem::take(&mut all.armed));
        for bell in armed.into_iter().flat_map(BTreeMap::into_values) {
            bell.disarmed.lock().push(subject.clone());
            bell.rung.notify_waiters();
        }
    }

    fn shortest_queue(&self, subjects: Vec<Subject>) -> Option<Arc<Semaphore>> {
        let by_subject = self.by_subject.lock();
        let subscribers = subjects.iter().filter_map(|subject| by_subject.get(subject));
        subscribers.min_by_key(|all| all.count).map(|all| all.queue.clone())
    }
}

impl Subscription {
    /// What may have changed after `since`.
    pub(crate) fn changed(&self, since: Cursor) -> BTreeMap<Subject, Kinds> {
        self.shared.store.changes().changed_among(&self.subjects, since)
    }

    fn arm(&self) {
        // Held throughout, so that another device's sync cannot go on while this is half done.
        let mut disarmed = self.bell.disarmed.lock();
        let mut by_subject = self.shared.by_subject.lock();
        for subject in mem::take(&mut *disarmed) {
            let subscribers = by_subject.get_mut(&subject).expect("it is among the subscribers");
            subscribers.armed.insert(self.id, self.bell.clone());
        }
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let mut by_subject = self.shared.by_subject.lock();
        for subject in &self.subjects {
            let Some(subscribers) = by_subject.get_mut(subject) else { continue };
            subscribers.armed.remove(&self.id);
            subscribers.count -= 1;
            if subscribers.count == 0 {
                by_subject.remove(subject);
            }
        }
    }
}
