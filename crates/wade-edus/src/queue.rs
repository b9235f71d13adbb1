//! The EDUs that wait for each destination.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeSet, HashMap, VecDeque},
    mem,
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName, UserId};
use tokio::{sync::Notify, time::Instant};
use wade_store::{
    Batch, Result, Store, StreamPosition,
    edus::{EduKey, NewEdu},
    receipts::Receipt,
    seen_users::SeenUser,
};

use crate::{Edu, MAX_EDUS};

/// A transaction takes no further EDU once it has this much, to pass proxies with a limit of 1 MiB.
const BUNDLE_BYTES: usize = 512 * 1024;
/// An EDU that is not durable is no longer news after this.
const TRANSIENT_LIFETIME: Duration = Duration::from_secs(30);
/// A sender's later EDUs go on once this many earlier ones have been refused again.
const OFFERED_FIRST: u32 = 2;

/// An EDU that is kept on disk, and repeated until its destination acknowledges it.
#[derive(Clone, Debug)]
pub struct Durable {
    pub destination: OwnedServerName,
    /// If given, the EDU replaces any that waits for the same destination with the same subject.
    pub subject: Option<String>,
    pub edu: Edu,
}

impl Durable {
    /// Queues it as the batch's EDU with that `number`. A running server must use
    /// [`EduQueue::commit`] instead, which has it sent.
    pub fn add_to(&self, batch: &mut Batch, sender: &UserId, number: u32) {
        let (destination, subject, json) =
            (&*self.destination, self.subject.as_deref(), self.edu.json());
        batch.queue_edu(NewEdu { destination, number, subject, sender, json });
    }
}

/// Cheap to clone.
#[derive(Clone)]
pub struct EduQueue {
    store: Store,
    waiting: Arc<Mutex<Waiting>>,
    added: Arc<Notify>,
    owed_added: Arc<Notify>,
}

#[derive(Default)]
struct Waiting {
    /// The destinations that delivery has yet to be told of.
    unreported: BTreeSet<OwnedServerName>,
    transient: HashMap<OwnedServerName, VecDeque<(Instant, Trace, Edu)>>,
}

/// What is on disk of an EDU until its destination has taken it.
#[derive(Clone, Copy, Debug)]
enum Trace {
    Nothing,
    Queued(EduKey),
    OwedReceipt(StreamPosition),
    OwedPresence(EduKey),
}

/// The EDUs of one transaction.
#[derive(Debug, Default)]
pub struct Bundle {
    edus: Vec<(Trace, Edu)>,
    /// Makes a bundle with transient EDUs unlike any other.
    nonce: u64,
}

impl EduQueue {
    /// Resumes with what is on disk.
    pub async fn open(store: Store) -> Result<Self> {
        let destinations = store.read(Store::edu_destinations).await?;
        let queue = Self {
            store,
            waiting: Arc::default(),
            added: Arc::default(),
            owed_added: Arc::default(),
        };
        queue.report(destinations);
        Ok(queue)
    }

    /// Commits `batch` together with `edus`, which are sent on behalf of the local user `sender`.
    ///
    /// The queue refuses nothing and evicts nothing. The caller bounds what it adds, by a rate or by
    /// giving subjects.
    pub async fn commit(
        &self,
        mut batch: Batch,
        sender: &UserId,
        edus: Vec<Durable>,
    ) -> Result<StreamPosition> {
        for (number, edu) in (0..).zip(&edus) {
            edu.add_to(&mut batch, sender, number);
        }
        let outcome = self.store.commit(batch).await;
        // Even a commit that fails may have reached the disk.
        self.report(edus.into_iter().map(|edu| edu.destination));
        outcome
    }

    /// Commits `batch`, which sets the public `receipt`, and sends that once. It stays
    /// [owed](Store::owed_receipts) to those that do not take it, outside the queue, where it holds up nothing.
    /// To those from which it is `withheld` it is only owed.
    pub async fn commit_receipt(
        &self,
        mut batch: Batch,
        receipt: &Receipt,
        destinations: BTreeSet<OwnedServerName>,
        withheld: BTreeSet<OwnedServerName>,
    ) -> Result<()> {
        destinations.union(&withheld).for_each(|it| batch.add_owed_receipt(it, receipt));
        let position = self.store.commit(batch).await?;
        if !destinations.is_empty() || !withheld.is_empty() {
            self.add_transient(
                destinations,
                Trace::OwedReceipt(position),
                &Edu::of_receipt(receipt),
            );
            self.owed_added.notify_one();
        }
        Ok(())
    }

    /// The same for a `batch` that sets some users' presence, each with the servers that are to be told.
    pub async fn commit_presence(
        &self,
        mut batch: Batch,
        changes: Vec<(SeenUser, BTreeSet<OwnedServerName>)>,
    ) -> Result<()> {
        for (number, (seen, destinations)) in (0..).zip(&changes) {
            destinations.iter().for_each(|it| batch.add_owed_presence(it, &seen.user_id, number));
        }
        let position = self.store.commit(batch).await?;
        for (number, (seen, destinations)) in (0..).zip(changes) {
            let trace = Trace::OwedPresence(EduKey { position, number });
            self.add_transient(destinations, trace, &Edu::of_presence(&seen));
            self.owed_added.notify_one();
        }
        Ok(())
    }

    /// Waits until a receipt or a presence has been sent since the last call. For one caller only.
    pub async fn next_owed(&self) {
        self.owed_added.notified().await;
    }

    /// Sends `edu` once, if that can be done soon. It is lost in an outage or a restart.
    pub fn send_once(&self, destinations: impl IntoIterator<Item = OwnedServerName>, edu: &Edu) {
        self.add_transient(destinations, Trace::Nothing, edu);
    }

    fn add_transient(
        &self,
        destinations: impl IntoIterator<Item = OwnedServerName>,
        trace: Trace,
        edu: &Edu,
    ) {
        let (destinations, expiry) =
            (Vec::from_iter(destinations), Instant::now() + TRANSIENT_LIFETIME);
        let mut waiting = self.waiting.lock();
        for destination in &destinations {
            let edus = waiting.transient.entry(destination.clone()).or_default();
            if edus.len() == MAX_EDUS {
                edus.pop_front();
            }
            edus.push_back((expiry, trace, edu.clone()));
        }
        drop(waiting);
        self.report(destinations);
    }

    /// Waits for destinations that may have more to be sent. For one caller only.
    pub async fn awaiting_delivery(&self) -> BTreeSet<OwnedServerName> {
        loop {
            let destinations = mem::take(&mut self.waiting.lock().unreported);
            if !destinations.is_empty() {
                return destinations;
            }
            self.added.notified().await;
        }
    }

    /// What to send next. Its durable EDUs come again until they are [removed](Self::remove).
    pub async fn next(&self, destination: &ServerName) -> Result<Bundle> {
        self.next_few(destination, MAX_EDUS).await
    }

    /// [`Self::next`], but no more than `most`.
    pub async fn next_few(&self, destination: &ServerName, most: usize) -> Result<Bundle> {
        let name = destination.to_owned();
        let durable = self.store.read(move |store| store.queued_edus(&name, most as u32)).await?;
        let mut transient = self.waiting.lock().transient.remove(destination).unwrap_or_default();
        transient.retain(|(expiry, ..)| Instant::now() < *expiry);
        let nonce = if transient.is_empty() { 0 } else { rand::random() };

        let durable = durable.into_iter().map(|(key, json)| (Trace::Queued(key), Edu(json.into())));
        let mut all = durable.chain(transient.into_iter().map(|(_, trace, edu)| (trace, edu)));
        let (mut edus, mut bytes) = (Vec::new(), 0);
        while edus.len() < most && bytes < BUNDLE_BYTES {
            let Some((trace, edu)) = all.next() else { return Ok(Bundle { edus, nonce }) };
            bytes += edu.json().len();
            edus.push((trace, edu));
        }
        all.filter(|(trace, _)| !matches!(trace, Trace::Queued(_)))
            .for_each(|(trace, edu)| self.add_transient([destination.to_owned()], trace, &edu));
        self.report([destination.to_owned()]);
        Ok(Bundle { edus, nonce })
    }

    /// Takes what is durable in `bundle` out of the queue, and keeps it among the
    /// [refused](Self::refused).
    pub async fn put_aside(&self, destination: &ServerName, bundle: &Bundle) -> Result<()> {
        let mut batch = Batch::default();
        for key in bundle.keys() {
            batch.note_refused_edu(destination, key);
        }
        self.store.commit(batch).await.map(drop)
    }

    /// A bundle for each of up to `most` EDUs that were put aside, the least often refused first.
    pub async fn refused(&self, destination: &ServerName, most: u32) -> Result<Vec<Bundle>> {
        let name = destination.to_owned();
        let refused = self.store.read(move |store| store.refused_edus(&name, most)).await?;
        Ok(refused.into_iter().map(Bundle::alone).collect())
    }

    /// Offers again, in order, what was put aside and would be overtaken by `bundle`, since the fault
    /// may have passed. `tried` collects whether each was taken, by its identity.
    pub async fn offer_earlier<F: Future<Output = bool>>(
        &self,
        destination: &ServerName,
        bundle: &Bundle,
        tried: &mut HashMap<String, bool>,
        is_taken: impl Fn(&Bundle) -> F,
    ) -> Result<()> {
        let keys = Vec::from_iter(bundle.keys());
        if keys.is_empty() || self.refused(destination, 1).await?.is_empty() {
            return Ok(());
        }
        for key in keys {
            loop {
                let name = destination.to_owned();
                let read = move |it: &Store| it.refused_edus_before(&name, key, OFFERED_FIRST);
                let mut oldest = self.store.read(read).await?.into_iter().map(Bundle::alone);
                let Some(edu) = oldest.find(|it| !tried.contains_key(&it.identity())) else {
                    break;
                };
                let is_taken = is_taken(&edu).await;
                tried.insert(edu.identity(), is_taken);
                if is_taken {
                    self.remove(destination, &edu).await?;
                }
            }
        }
        Ok(())
    }

    /// Ends the sending of `bundle`, which `destination` has taken.
    pub async fn remove(&self, destination: &ServerName, bundle: &Bundle) -> Result<()> {
        let mut batch = Batch::default();
        for (trace, _) in &bundle.edus {
            match *trace {
                Trace::Nothing => {}
                Trace::Queued(key) => batch.remove_edu(destination, key),
                Trace::OwedReceipt(position) => batch.remove_owed_receipt(destination, position),
                Trace::OwedPresence(change) => batch.remove_owed_presence(destination, change),
            }
        }
        if !batch.is_empty() {
            self.store.commit(batch).await?;
        }
        Ok(())
    }

    fn report(&self, destinations: impl IntoIterator<Item = OwnedServerName>) {
        self.waiting.lock().unreported.extend(destinations);
        self.added.notify_one();
    }
}

impl Bundle {
    fn alone((key, json): (EduKey, String)) -> Self {
        Self { edus: vec![(Trace::Queued(key), Edu(json.into()))], nonce: 0 }
    }

    pub fn of_owed_receipts(owed: &[(StreamPosition, Receipt)]) -> Self {
        let edus =
            owed.iter().map(|(at, receipt)| (Trace::OwedReceipt(*at), Edu::of_receipt(receipt)));
        Self { edus: edus.collect(), nonce: rand::random() }
    }

    pub fn of_owed_presence(owed: &[(EduKey, SeenUser)]) -> Self {
        let edus = owed.iter().map(|(key, it)| (Trace::OwedPresence(*key), Edu::of_presence(it)));
        Self { edus: edus.collect(), nonce: rand::random() }
    }

    fn keys(&self) -> impl Iterator<Item = EduKey> {
        self.edus.iter().filter_map(|(trace, _)| match trace {
            Trace::Queued(key) => Some(*key),
            Trace::Nothing | Trace::OwedReceipt(_) | Trace::OwedPresence(_) => None,
        })
    }

    pub fn edus(&self) -> impl ExactSizeIterator<Item = &Edu> {
        self.edus.iter().map(|(_, edu)| edu)
    }

    /// The same for a bundle that is repeated, and different for a later one with equal EDUs. A
    /// transaction's ID covers it, or its receiver would take the later one for a repeat.
    pub fn identity(&self) -> String {
        let keys =
            self.keys().map(|EduKey { position, number }| format!("{}.{number},", position.0));
        keys.chain([self.nonce.to_string()]).collect()
    }
}
