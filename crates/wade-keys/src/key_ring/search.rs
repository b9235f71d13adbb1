//! Finding keys without letting dead servers hold anyone up.
//!
//! Owners are asked first, and each has a moment of grace in which nobody else is asked. After that
//! its request runs on, while notaries and witnesses are asked about all that is still missing.
//! A whole room's keys are found [the other way round](super::bulk_query).

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{BuildHasher, RandomState},
    time::Duration,
};

use futures_util::{FutureExt, future::join_all};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{OwnedServerName, ServerName};
use tokio::{
    sync::watch,
    time::{self, Instant},
};
use wade_tasks::spawn;

use super::{
    Asker, KeyNeed, KeyRing, KeyUse,
    document::Document,
    owners::{GRACE, IfAskedLately, KeyRequest, SILENCE},
    queries::{Answers, Wanted},
    testimony::Account,
};
use crate::Witnesses;

/// Among this many servers one is likely to be dead, and not just late.
const LIKELY_TO_NEED_OTHERS: usize = 16;

const MAX_FRUITLESS_SEARCHES: usize = 8192;

/// What witnesses have said, by the server that they said it of.
#[derive(Default)]
pub(super) struct Accounts(pub(super) BTreeMap<OwnedServerName, Vec<Account>>);

impl Accounts {
    pub(super) fn add(&mut self, witness: &OwnedServerName, documents: Vec<Document>) {
        for Document { server, keys, .. } in documents {
            let accounts = self.0.entry(server).or_default();
            match accounts.iter_mut().find(|account| account.witness == *witness) {
                Some(account) => account.keys.extend(keys),
                None => accounts.push(Account { witness: witness.clone(), keys }),
            }
        }
    }

    /// Adds the next answer, if one comes by `deadline`. Says how many documents it had.
    pub(super) async fn add_next(
        &mut self,
        from: &mut Answers,
        deadline: Instant,
    ) -> Option<usize> {
        let (witness, documents) =
            time::timeout_at(deadline, from.join_next()).await.ok()??.ok()?;
        let documents = documents.unwrap_or_default();
        let count = documents.len();
        self.add(&witness, documents);
        Some(count)
    }
}

/// The searches that have lately found nothing, and are not worth repeating yet.
pub(super) struct Fruitless {
    hasher: RandomState,
    until: Mutex<Cache<u64, Instant>>,
}

impl Fruitless {
    pub(super) fn new() -> Self {
        Self { hasher: RandomState::new(), until: Cache::new(MAX_FRUITLESS_SEARCHES).into() }
    }

    fn note(&self, need: &KeyNeed, witnesses: &Witnesses, key_use: KeyUse) {
        let backoff = match key_use {
            // A large state needs the same key in batch after batch.
            KeyUse::OldEvents => Duration::from_secs(30),
            KeyUse::FirstHandOnly | KeyUse::NewEvents => Duration::from_secs(2),
        };
        self.until.lock().insert(self.name(need, witnesses, key_use), Instant::now() + backoff);
    }

    fn includes(&self, need: &KeyNeed, witnesses: &Witnesses, key_use: KeyUse) -> bool {
        let name = self.name(need, witnesses, key_use);
        self.until.lock().get(&name).is_some_and(|&until| Instant::now() < until)
    }

    /// Says so once in ten minutes.
    pub(super) fn is_endorsement_due(&self, by: &ServerName, of: &ServerName) -> bool {
        let (name, now, mut until) =
            (self.hasher.hash_one((by, of)), Instant::now(), self.until.lock());
        let is_due = until.get(&name).is_none_or(|&until| until <= now);
        if is_due {
            until.insert(name, now + Duration::from_mins(10));
        }
        is_due
    }

    fn name(&self, need: &KeyNeed, witnesses: &Witnesses, key_use: KeyUse) -> u64 {
        let asked = (&witnesses.room, Vec::from_iter(witnesses.all()), witnesses.bearer());
        self.hasher.hash_one((&need.server, &need.key_ids, asked, key_use))
    }
}

/// The part of a search that follows the owners' grace. It runs on when its caller has what it
/// needs, since a slower witness may still contradict a key.
struct Search {
    keys: KeyRing,
    needs: Vec<KeyNeed>,
    witnesses: Witnesses,
    key_use: KeyUse,
    asker: Asker,
    /// Changes when keys may have come, and closes when the search is over.
    progress: watch::Sender<()>,
}

impl KeyRing {
    /// Looks for keys until every need is met, or every source has answered or had its time. A need
    /// that is still unmet afterwards may be met by a later search.
    pub(crate) async fn search(
        &self,
        mut needs: Vec<KeyNeed>,
        witnesses: &Witnesses,
        key_use: KeyUse,
        asker: Asker,
    ) {
        let is_unmet = |need: &KeyNeed| !self.meets(need, &witnesses.room, key_use);
        let is_fruitless = |need: &KeyNeed| self.0.fruitless.includes(need, witnesses, key_use);
        needs.retain(is_unmet);
        needs.extract_if(.., |need| need.server == self.0.identity.server_name).for_each(|need| {
            self.0.unknown_own_key.call_once(|| {
                tracing::warn!(
                    key_ids = ?need.key_ids,
                    "an event in our name has a key that we do not know; if this server has had that \
                     key, as after a restore from before `wade rotate-key`, put it in `federation.old_keys`"
                );
            });
        });
        let if_asked_lately = match key_use {
            KeyUse::OldEvents => {
                needs.retain(|need| !is_fruitless(need));
                IfAskedLately::BackOff
            }
            KeyUse::FirstHandOnly | KeyUse::NewEvents => IfAskedLately::AskSoon,
        };

        let owners = BTreeSet::from_iter(needs.iter().map(|need| need.server.clone()));
        let are_few = owners.len() < LIKELY_TO_NEED_OTHERS;
        let slow = self.ask_owners(owners, asker, if_asked_lately).await;
        // While all owners answer late, somebody is busy. Asking others too would only add to that.
        // But a user waits for the past, and only a newcomer asks about that.
        if let Some(lateness) = self.lateness().filter(|_| are_few && key_use != KeyUse::OldEvents)
        {
            join_all(slow.iter().map(|request| request.ends_within(lateness))).await;
        }

        needs.retain(is_unmet);
        if needs.is_empty() {
            return;
        }
        let (progress, mut news) = watch::channel(());
        let for_others = needs.iter().filter(|need| !is_fruitless(need)).cloned().collect();
        let (keys, witnesses) = (self.clone(), witnesses.clone());
        let search = Search { keys, needs: for_others, witnesses, key_use, asker, progress };
        spawn(search.run(slow));
        while !needs.is_empty() && news.changed().await.is_ok() {
            needs.retain(is_unmet);
        }
    }

    /// Waits until the owners that a search has asked for `needs` have answered or failed, and so has
    /// `witness`. A key that is still missing is then not merely late.
    pub async fn await_sources(&self, needs: Vec<KeyNeed>, witness: &ServerName) {
        let requests = needs.iter().filter_map(|need| self.0.owners.open_request(&need.server));
        let owners = join_all(requests.map(KeyRequest::ended_if_hopeful));
        tokio::join!(owners, self.keys_known_to(witness, needs));
    }

    pub(super) fn believe(&self, witnesses: &Witnesses, accounts: Accounts) {
        for (server, accounts) in accounts.0 {
            self.0.ring.hear(witnesses, &server, accounts);
        }
    }

    /// Takes in the answers that are still to come, any of which may contradict a key.
    pub(super) async fn hear_out(self, witnesses: Witnesses, mut answers: Answers) {
        while let Some(Ok((witness, documents))) = answers.join_next().await {
            let mut accounts = Accounts::default();
            accounts.add(&witness, documents.unwrap_or_default());
            self.believe(&witnesses, accounts);
        }
    }
}

impl Search {
    async fn run(self, slow: Vec<KeyRequest>) {
        let began = Instant::now();
        let owners = join_all(slow.iter().map(async |request| {
            request.ends_within(SILENCE).await;
            self.report();
        }));
        // A slow notary's answer is still worth having for the next time.
        let (keys, needs, asker) = (self.keys.clone(), self.needs.clone(), self.asker);
        let (answered, mut answers) = watch::channel(());
        spawn(async move { keys.ask_notaries(&needs, asker, || answered.send_replace(())).await });
        let notaries = time::timeout(SILENCE, async {
            while answers.changed().await.is_ok() {
                self.report();
            }
        });
        tokio::join!(owners, notaries.map(drop), self.ask_witnesses(&slow));

        for need in self.unmet() {
            self.keys.0.fruitless.note(&need, &self.witnesses, self.key_use);
        }
        // An outsider's search may have failed for want of its turn.
        let is_silent =
            |need: &&KeyNeed| self.asker == Asker::Rooms && self.keys.lacks_every_key(need);
        for need in self.needs.iter().filter(is_silent) {
            self.keys.0.silent_signers.note_failure(&need.server, began);
        }
    }

    async fn ask_witnesses(&self, slow: &[KeyRequest]) {
        let needs = match self.key_use {
            KeyUse::FirstHandOnly => return,
            // A room's witnesses are not to be troubled, nor our store filled, for any outsider.
            _ if self.asker != Asker::Rooms => return,
            KeyUse::OldEvents => self.unmet(),
            KeyUse::NewEvents => {
                join_all(slow.iter().map(KeyRequest::settled)).await;
                self.report();
                let mut needs = self.unmet();
                needs.retain(|need| self.keys.0.owners.is_unreachable(&need.server));
                needs
            }
        };
        let mut answers = self.keys.query(&needs, self.witnesses.all(), Wanted::AllKeys);
        let (room, end) = (&self.witnesses.room, Instant::now() + SILENCE);
        while !answers.is_empty() && Instant::now() < end {
            // The first witness to speak is not believed until the others have had time to differ.
            let (mut accounts, mut deadline) = (Accounts::default(), end);
            while let Some(documents) = accounts.add_next(&mut answers, deadline).await {
                if documents > 0 {
                    deadline = deadline.min(Instant::now() + GRACE);
                }
            }
            self.keys.believe(&self.witnesses, accounts);
            self.report();
        }

        if self.key_use == KeyUse::NewEvents {
            self.keys.hear_endorsements(&self.witnesses, needs.clone()).await;
        }
        for need in &needs {
            if self.keys.0.ring.read(&need.server, |held| Some(held.is_kept)) == Some(true) {
                self.keys.0.ring.update(&need.server, |held| held.close_hearing(room));
            }
        }
        if self.key_use == KeyUse::NewEvents {
            // The owners may have come back meanwhile.
            let owners = needs.into_iter().map(|need| need.server).collect();
            let slow = self.keys.ask_owners(owners, self.asker, IfAskedLately::AskSoon).await;
            join_all(slow.iter().map(KeyRequest::settled)).await;
        }
        self.report();
        spawn(self.keys.clone().hear_out(self.witnesses.clone(), answers));
    }

    fn unmet(&self) -> Vec<KeyNeed> {
        let is_unmet = |need: &&KeyNeed| !self.keys.meets(need, &self.witnesses.room, self.key_use);
        self.needs.iter().filter(is_unmet).cloned().collect()
    }

    fn report(&self) {
        self.progress.send_replace(());
    }
}
