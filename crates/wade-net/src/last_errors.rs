//! What last went wrong with each server, for the operator. No decision rests on it, and a request
//! that succeeds never comes here.

use std::time::Duration;

use http::StatusCode;
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use ruma::{OwnedServerName, ServerName};
use tokio::time::Instant;

use crate::Error;

const MAX_SERVERS: usize = 4096;
/// The other server chooses some of the words.
const MAX_CHARACTERS: usize = 300;
const LOG_EVERY: Duration = Duration::from_hours(1);

/// It tells what a name resolves to and which ports are open there, so only admins may see it.
#[derive(Clone, Debug)]
pub struct LastError {
    pub text: String,
    pub age: Duration,
}

struct Entry {
    text: String,
    at: Instant,
    logged_at: Option<Instant>,
}

impl Entry {
    fn read(&self) -> LastError {
        LastError { text: self.text.clone(), age: self.at.elapsed() }
    }
}

pub struct LastErrors(Mutex<Cache<OwnedServerName, Entry>>);

impl LastErrors {
    pub(crate) fn new() -> Self {
        Self(Cache::new(MAX_SERVERS).into())
    }

    pub fn of(&self, server: &ServerName) -> Option<LastError> {
        self.0.lock().peek(server).map(Entry::read)
    }

    /// The servers that have had an error within `time`.
    pub fn within(&self, time: Duration) -> Vec<(OwnedServerName, LastError)> {
        let all = self.0.lock();
        let recent = all.iter().filter(|(_, entry)| entry.at.elapsed() < time);
        recent.map(|(server, entry)| (server.clone(), entry.read())).collect()
    }

    /// That a server lacks what it is asked for is an ordinary answer.
    pub(crate) fn note(&self, server: &ServerName, error: &Error) {
        if error.refusal().is_none_or(|it| it.status != StatusCode::NOT_FOUND) {
            self.replace(server, error, false);
        }
    }

    /// Only these are logged, since anybody can have us ask a question of any server.
    pub(crate) fn note_of_transaction(&self, server: &ServerName, error: &Error) {
        if self.replace(server, error, true) {
            tracing::info!("{server} does not take our transactions: {}", text_of(error));
        }
    }

    /// Says whether a line of the log is due.
    fn replace(&self, server: &ServerName, error: &Error, may_log: bool) -> bool {
        let (text, at, mut all) = (text_of(error), Instant::now(), self.0.lock());
        let logged_at = all.peek(server).and_then(|entry| entry.logged_at);
        let is_due = may_log && logged_at.is_none_or(|then| then.elapsed() >= LOG_EVERY);
        let logged_at = if is_due { Some(at) } else { logged_at };
        all.insert(server.to_owned(), Entry { text, at, logged_at });
        is_due
    }
}

fn text_of(error: &Error) -> String {
    error.to_string().chars().take(MAX_CHARACTERS).collect()
}
