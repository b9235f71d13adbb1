//! Accepting each login form once. A browser keeps a form that it has sent, with its password, and
//! sends it again for whoever goes back and reloads.

use std::time::{Duration, Instant};

use wade_accounts::{Expiring, random_word};

const LIFETIME: Duration = Duration::from_hours(1);
const MAX_ID_BYTES: usize = 256;

/// Anybody can ask for a form, so nothing is kept until one has let somebody in. Its ID says which
/// run of the server made it and when, and is too old by the time that its use is forgotten.
pub(super) struct LoginForms {
    run: String,
    started: Instant,
    spent: Expiring<()>,
}

impl LoginForms {
    pub(super) fn new() -> Self {
        Self { run: random_word(), started: Instant::now(), spent: Expiring::new(LIFETIME) }
    }

    pub(super) fn new_id(&self) -> String {
        format!("{}{}.{}", self.run, self.started.elapsed().as_secs(), random_word())
    }

    pub(super) fn is_fresh(&self, id: &str) -> bool {
        let made = id.strip_prefix(&self.run).and_then(|it| it.split_once('.')?.0.parse().ok());
        let age = made.and_then(|it| self.started.elapsed().checked_sub(Duration::from_secs(it)));
        id.len() <= MAX_ID_BYTES && age.is_some_and(|age| age < LIFETIME) && !self.is_spent(id)
    }

    pub(super) fn is_spent(&self, id: &str) -> bool {
        self.spent.update(id, |()| ()).is_some()
    }

    pub(super) fn spend(&self, id: String) {
        self.spent.insert(id, ());
    }
}
