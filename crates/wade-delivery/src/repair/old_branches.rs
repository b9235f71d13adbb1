//! A peer's heads that seem older than our join. The room follows no such branch, so after a lost disk
//! it may hide our users' last events.

use std::time::Duration;

use ruma::{EventId, OwnedEventId};
use tokio::time::Instant;
use wade_graph::Graph;
use wade_resync::{
    failure::Result,
    peer_client::{Behind, Copies, Question},
};
use wade_rooms::{HeadStatus, LogIndex, View};

use super::round::Round;

const MOST_FETCHED: usize = 8;
/// How long a branch is followed that may be the room's whole past. It must end before an attempt does.
const SEARCH_WITHOUT_A_SIGN: Duration = Duration::from_secs(15);

impl Round {
    /// Those of `heads` that seem older than our join, and are not its parents.
    pub(super) async fn older_than_our_join(
        &self,
        heads: &[OwnedEventId],
    ) -> Result<Vec<OwnedEventId>> {
        let (boundary, all) = (self.room.status().join_boundary, heads.to_vec());
        let sort = move |view: &View| -> Result<_> {
            let (parents, mut old, mut lacking) =
                (parents_of_our_join(view)?, Vec::new(), Vec::new());
            for head in all.into_iter().filter(|head| !parents.contains(head)) {
                match view.head_status(&head)? {
                    HeadStatus::Known => {}
                    HeadStatus::BelowJoin(_) => old.push(head),
                    HeadStatus::Lacking => lacking.push(head),
                }
            }
            Ok((old, lacking))
        };
        let (mut old, lacking) = self.room.read(sort).await?;
        for head in lacking.into_iter().take(MOST_FETCHED) {
            let answer = self.source(&self.peer).ask(Question::Event(head, Copies::Any)).await;
            let events = answer.iter().flat_map(|answer| &answer.events);
            old.extend(
                events.filter(|it| boundary.is_after(it)).map(|it| EventId::to_owned(it.id())),
            );
        }
        Ok(old)
    }

    /// Gives the room our latest event among the ancestors of `heads`. The peer may have said that it `has_one`.
    pub(super) async fn recover_own_event_behind(
        &self,
        mut heads: Vec<OwnedEventId>,
        has_one: bool,
    ) -> Result<()> {
        let began = Instant::now();
        loop {
            heads = match self.source(&self.peer).own_event_behind(&self.shared.us, heads).await? {
                Behind::OwnEvent(event) => {
                    return Ok(self.room.recover_own_event(*event, self.peer.clone()).await?);
                }
                Behind::NoneOfOurs => return Ok(()),
                Behind::More(oldest) => oldest,
            };
            let is_beside =
                if has_one { Some(true) } else { self.resident_lacks_any(&heads).await };
            if !is_beside.unwrap_or(began.elapsed() < SEARCH_WITHOUT_A_SIGN) {
                return Ok(());
            }
        }
    }

    /// If it does, the branch has not yet met the ancestors of our join. If not, the resident's own heads
    /// lead to the rest. `None` if it cannot be asked about that.
    async fn resident_lacks_any(&self, events: &[OwnedEventId]) -> Option<bool> {
        let resident = self.room.status().via.first().filter(|&it| *it != self.peer)?.clone();
        for id in events {
            let answer =
                self.source(&resident).ask(Question::Event(id.clone(), Copies::Intact)).await;
            if let Err(failure) = answer {
                return failure.denial().map(|_| true);
            }
        }
        Some(false)
    }
}

fn parents_of_our_join(view: &View) -> Result<Vec<OwnedEventId>> {
    let start = LogIndex::start_of(view.status().log_end.participation());
    let Some(row) = view.store().log_row(view.number(), start)? else { return Ok(Vec::new()) };
    Ok(view.event(row.event)?.prev_events().to_vec())
}
