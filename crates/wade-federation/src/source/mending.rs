//! Getting the content of an event that a third server gave us without it (journal/202, 215).
//!
//! It may have stripped it to censor it, or because it could not tell whether we may see it. The
//! event's own server can tell, so its answer is final.

use std::{sync::Arc, time::Duration};

use quick_cache::sync::Cache;
use ruma::{OwnedEventId, OwnedServerName};
use tokio::{
    sync::Semaphore,
    time::{self, Instant},
};
use wade_graph::{Body, Verified};
use wade_rooms::View;

use super::{Copies, Question, Source};
use crate::failure::Result;

const AT_ONCE: usize = 1024;
/// Each pause is half as long again as the last, which makes about an hour.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const ATTEMPTS: usize = 19;

/// Until an event is this old, its intact copies may still be on their way.
const FRESH_FOR: Duration = Duration::from_mins(10);
const AUTHORS_PATIENCE: Duration = Duration::from_secs(4);
/// An author that has kept us waiting is not waited for again, or it could slow the room at will.
const SILENCE_REMEMBERED: Duration = Duration::from_mins(30);
const SILENT_AUTHORS: usize = 1024;

/// Over all rooms.
#[derive(Clone)]
pub(super) struct Menders {
    turns: Arc<Semaphore>,
    silent: Arc<Cache<OwnedServerName, Instant>>,
}

impl Default for Menders {
    fn default() -> Self {
        Self { turns: Semaphore::new(AT_ONCE).into(), silent: Cache::new(SILENT_AUTHORS).into() }
    }
}

impl Source {
    /// What to give the room for a `copy` that this server has pushed. Clients are shown an event
    /// once, and a stripped ACL shuts everybody out, so news is not left to be mended later.
    pub(crate) async fn best_copy(&self, copy: Verified) -> Verified {
        let Some(author) = self.better_source(&copy) else { return copy };
        let age = copy.origin_server_ts().to_system_time().and_then(|made| made.elapsed().ok());
        let (id, silent) = (copy.id().to_owned(), &self.means.menders.silent);
        if age < Some(FRESH_FOR)
            && silent.get(&author.server).is_none_or(|since| since.elapsed() > SILENCE_REMEMBERED)
            && let Ok(None) = self.room.read(move |view| view.find(&id)).await
        {
            let (asked, question) =
                (Instant::now(), Question::Event(copy.id().into(), Copies::Intact));
            let answer = time::timeout(AUTHORS_PATIENCE, author.ask_only(question)).await;
            if asked.elapsed() > AUTHORS_PATIENCE / 2 {
                silent.insert(author.server, asked);
            }
            if let Ok(Ok(mut answer)) = answer {
                return answer.events.pop().unwrap_or(copy);
            }
        }
        self.mend_later(&copy);
        copy
    }

    fn better_source(&self, copy: &Verified) -> Option<Self> {
        let author = copy.sender().server_name();
        (copy.body() == Body::Stripped && author != self.server && author != self.room.status().us)
            .then(|| self.means.source(&self.room, author.into()))
    }

    /// `copy` is what this server gave us.
    pub(super) fn mend_later(&self, copy: &Verified) {
        if let Some(author) = self.better_source(copy)
            && let Ok(turn) = self.means.menders.turns.clone().try_acquire_owned()
        {
            let id = copy.id().to_owned();
            tokio::spawn(async move {
                let (_turn, mut pause) = (turn, FIRST_PAUSE);
                for _ in 0..ATTEMPTS {
                    time::sleep(pause).await;
                    if author.mend(id.clone()).await.is_ok_and(|is_done| is_done) {
                        return;
                    }
                    pause += pause / 2;
                }
            });
        }
    }

    /// Says whether there is nothing more to be done.
    async fn mend(&self, id: OwnedEventId) -> Result<bool> {
        let question = Question::Event(id.clone(), Copies::Intact);
        let is_as_it_should_be = move |view: &View| -> Result<_> {
            let Some(event) = view.find(&id)? else { return Ok(None) };
            Ok(Some(view.holds(&id)? || view.shown(event)?.redacted_because.is_some()))
        };
        match self.room.read(is_as_it_should_be).await? {
            Some(false) => self.room.hold(self.ask_only(question).await?.events).await?,
            held => return Ok(held.is_some()),
        };
        Ok(true)
    }
}
