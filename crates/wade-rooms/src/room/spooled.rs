//! Taking the events that have waited in the spool.

use wade_graph::Pdu;
use wade_store::rooms::Spooled;

use super::Room;
use crate::{Result, engine::Engine, restrictions::Restriction};

impl Room {
    /// Whether `event` has an effect even while it is pending, and so must not be spooled. One of our own
    /// may show that we have lost some, and a restriction keeps readers out where a state is not derived.
    pub fn needs_at_once(&self, event: &Pdu) -> bool {
        let status = self.status.borrow();
        let is_about_others = event.target().is_some_and(|user| user.server_name() != status.us);
        event.sender().server_name() == status.us
            || Restriction::of(event).is_some() && (status.state.is_partial() || !is_about_others)
    }

    /// Takes each of `page` as if its origin had pushed it now, and removes it from the spool in the
    /// same commit. Gives those that it took. The others are over a quota, and stay spooled.
    pub async fn receive_spooled(&self, mut page: Vec<Spooled>) -> Result<Vec<Spooled>> {
        page.retain(|it| self.spend_disk(&it.origin, it.event.size()).is_ok());
        if page.is_empty() {
            return Ok(page);
        }
        let events = self.read_ahead(page.iter().map(|it| it.event.clone()).collect()).await?;
        let (events, refused) = self.screen(events).await?;
        let take = move |engine: &mut Engine| {
            let mut taken = Vec::new();
            engine.receive_screened(refused, |engine| {
                for (spooled, event) in page.into_iter().zip(events) {
                    let spooled = Spooled { event, ..spooled };
                    taken.extend(engine.receive_spooled(&spooled)?.then_some(spooled));
                }
                Ok(())
            })?;
            Ok(taken)
        };
        self.writer.call(take).await
    }

    /// Records that a page of a backlog has been added to the log, and that there are more. A newcomer
    /// never counts as behind, since much of what it lacks comes only if it asks.
    pub fn expect_next_page(&self) {
        if !self.status.borrow().state.is_partial() {
            self.lag.expect_next_page();
        }
    }
}
