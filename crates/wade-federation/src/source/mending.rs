//! Getting the content of an event that we had to take without it (journal/202).
//!
//! A third server may have stripped it only because it could not tell whether we may see it. The
//! event's own server can tell, so its answer is final.

use std::{sync::Arc, time::Duration};

use ruma::OwnedEventId;
use tokio::{sync::Semaphore, time};
use wade_graph::{Body, Verified};
use wade_rooms::View;

use super::{Copies, Question, Source};
use crate::failure::Result;

const AT_ONCE: usize = 1024;
/// Each pause is half as long again as the last, which makes about an hour.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const ATTEMPTS: usize = 19;

/// Bounds the events that are being mended, over all rooms.
#[derive(Clone)]
pub(super) struct Menders(Arc<Semaphore>);

impl Default for Menders {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(AT_ONCE)))
    }
}

impl Source {
    /// `copy` is what this server gave us.
    pub(super) fn mend_later(&self, copy: &Verified) {
        let author = copy.sender().server_name();
        if copy.body() == Body::Stripped
            && author != self.server
            && author != self.room.status().us
            && let Ok(turn) = self.means.menders.0.clone().try_acquire_owned()
        {
            let (author, id) = (self.means.source(&self.room, author.into()), copy.id().to_owned());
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
