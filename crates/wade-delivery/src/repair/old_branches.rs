//! A peer's heads that seem older than our join. The room follows no such branch, so after a lost disk
//! it may hide our users' last events.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures_util::future::join_all;
use ruma::{EventId, OwnedEventId};
use tokio::{
    sync::{Mutex, watch},
    time,
};
use wade_graph::Graph;
use wade_resync::{
    failure::Result,
    peer_client::{Copies, Question},
    walk::Walk,
};
use wade_rooms::{HeadStatus, LogIndex, View};

use super::round::Round;

const MOST_FETCHED: usize = 8;
/// To recover an event takes seconds, so it is worth this long to find that there is no need.
const TIME_TO_TRACE: Duration = Duration::from_millis(1500);

/// The walk back from our join in the resident's graph. Most peers' old branches lead to the same event
/// of ours, and a walk for each would fill the resident's link while a user waits.
#[derive(Default)]
pub(super) struct WalkFromOurJoin(Mutex<Option<Walk>>);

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
        let peer = self.source(&self.peer);
        let fetch = |head| peer.ask(Question::Event(head, Copies::Any));
        for answer in join_all(lacking.into_iter().take(MOST_FETCHED).map(fetch)).await {
            let events = answer.iter().flat_map(|answer| &answer.events);
            old.extend(
                events.filter(|it| boundary.is_after(it)).map(|it| EventId::to_owned(it.id())),
            );
        }
        Ok(old)
    }

    /// Gives the room our latest event among those ancestors of `heads` that our join lacks.
    pub(super) async fn recover_own_event_behind(
        &self,
        heads: Vec<OwnedEventId>,
        traced: &WalkFromOurJoin,
    ) -> Result<()> {
        let (peer, mut branch) = (self.source(&self.peer), Walk::back_from(heads));
        let mut ours = Walk::back_from(self.room.read(parents_of_our_join).await?);
        let ((progress, mut reached), is_unanswered) =
            (watch::channel(Vec::new()), AtomicBool::new(false));
        let (passed, mut rest) = watch::channel(branch.rest());
        let pass = |branch: &Walk| drop(passed.send_replace(branch.rest()));
        let search = async {
            loop {
                let found = peer.own_event_on(&mut branch, &self.shared.us, pass).await?;
                if found.is_some()
                    || branch.has_ended()
                    || is_unanswered.load(Relaxed)
                        && peer.leads_to(&mut ours, &branch).await.unwrap_or(false)
                {
                    break Result::Ok(found);
                }
                progress.send_replace(branch.oldest());
            }
        };
        // The resident is asked beside the search, so that a silent one does not hold it up.
        let resident_has_the_rest = async {
            while reached.changed().await.is_ok() {
                let oldest = reached.borrow_and_update().clone();
                match self.resident_has_all(&oldest).await {
                    Some(true) => break,
                    answer => is_unanswered.store(answer.is_none(), Relaxed),
                }
            }
        };
        // Most branches fork a page or two back, and our last event lies far behind that.
        let our_join_has_the_rest = async {
            while rest.changed().await.is_ok() {
                let rest = rest.borrow_and_update().rest();
                if self.is_behind_our_join(&rest, traced).await? {
                    break;
                }
            }
            Ok(None)
        };
        let found: Result<_> = tokio::select! {
            biased;
            found = search => found,
            nothing = our_join_has_the_rest => nothing,
            () = resident_has_the_rest => Ok(None),
        };
        let Some(event) = found? else { return Ok(()) };
        // That the resident has it is not enough, since it may have come after that named its heads.
        if self.is_behind_our_join(&Walk::at(&event), traced).await? {
            return Ok(());
        }
        Ok(self.room.recover_own_event(event, self.peer.clone()).await?)
    }

    /// Whether the resident soon shows that our join descends from all that `walk` has yet to go through.
    async fn is_behind_our_join(&self, walk: &Walk, traced: &WalkFromOurJoin) -> Result<bool> {
        let Some(resident) = self.room.status().via.first().cloned() else { return Ok(false) };
        let start = Walk::back_from(self.room.read(parents_of_our_join).await?);
        let resident = self.source(&resident);
        let trace =
            async { resident.leads_to(traced.0.lock().await.get_or_insert(start), walk).await };
        let answer = time::timeout(TIME_TO_TRACE, trace).await;
        Ok(matches!(answer, Ok(Ok(true))))
    }

    /// If so, the resident's own heads lead to the rest. To ask is cheap, however far the peer lags.
    /// `None` if it is the peer itself, or does not answer.
    async fn resident_has_all(&self, events: &[OwnedEventId]) -> Option<bool> {
        let resident = self.room.status().via.first().filter(|&it| *it != self.peer)?.clone();
        for id in events {
            let answer =
                self.source(&resident).ask(Question::Event(id.clone(), Copies::Intact)).await;
            if let Err(failure) = answer {
                return failure.denial().map(|_| false);
            }
        }
        Some(true)
    }
}

fn parents_of_our_join(view: &View) -> Result<Vec<OwnedEventId>> {
    let start = LogIndex::start_of(view.status().log_end.participation());
    let Some(row) = view.store().log_row(view.number(), start)? else { return Ok(Vec::new()) };
    Ok(view.event(row.event)?.prev_events().to_vec())
}
