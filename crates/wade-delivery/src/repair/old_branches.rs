//! A peer's heads that seem older than our join. The room follows no such branch, so after a lost disk
//! it may hide our users' last events.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures_util::future::{join_all, pending};
use ruma::{EventId, OwnedEventId};
use tokio::{
    sync::{Mutex, watch},
    time,
};
use wade_graph::{Graph, Pdu, Verified};
use wade_resync::{
    failure::Result,
    peer_client::{Copies, Question},
    walk::Walk,
};
use wade_rooms::{HeadStatus, LogIndex, View};
use wade_tasks::Backoff;

use super::round::Round;

/// To recover an event takes seconds, so it is worth this long to find that there is no need.
const TIME_TO_TRACE: Duration = Duration::from_millis(1500);
const BETWEEN_QUESTIONS: Backoff =
    Backoff::new(Duration::from_millis(300), Duration::from_secs(30));

/// The walk back from our join in the resident's graph. Most peers' old branches lead to the same event
/// of ours, and a walk for each would fill the resident's link while a user waits.
#[derive(Default)]
pub(super) struct WalkFromOurJoin(Mutex<Option<Walk>>);

/// Heads that seem older than our join, and are not its parents.
#[derive(Default)]
pub(super) struct OldHeads {
    all: Vec<Pdu>,
    /// Those that we have signed and do not hold.
    lost: Vec<Verified>,
}

impl OldHeads {
    pub(super) fn includes(&self, head: &EventId) -> bool {
        self.all.iter().any(|it| it.id() == head)
    }
}

/// Those of `heads` that we hold and that seem older than our join, and those that we lack. Its parents are neither.
fn sort(view: &View, heads: Vec<OwnedEventId>) -> Result<(Vec<Pdu>, Vec<OwnedEventId>)> {
    let (parents, mut old, mut lacking) = (parents_of_our_join(view)?, Vec::new(), Vec::new());
    for head in heads.into_iter().filter(|head| !parents.contains(head)) {
        match view.head_status(&head)? {
            HeadStatus::Known => {}
            HeadStatus::BelowJoin(event) => old.push(event.pdu.clone()),
            HeadStatus::Lacking => lacking.push(head),
        }
    }
    Ok((old, lacking))
}

impl Round {
    pub(super) async fn older_than_our_join(&self, heads: &[OwnedEventId]) -> Result<OldHeads> {
        let (boundary, heads) = (self.room.status().join_boundary, heads.to_vec());
        let (all, lacking) = self.room.read(move |view| sort(view, heads)).await?;
        let (peer, mut old) = (self.source(&self.peer), OldHeads { all, lost: Vec::new() });
        let fetch = |head| peer.ask(Question::Event(head, Copies::Any));
        let answers = join_all(lacking.into_iter().map(fetch)).await;
        for event in answers.into_iter().flatten().flat_map(|answer| answer.events) {
            if boundary.is_after(&event) {
                old.all.push(Pdu::clone(&event));
                old.lost.extend(Some(event).filter(|it| it.author() == Some(&self.shared.us)));
            }
        }
        Ok(old)
    }

    /// Ends once the room has whatever of ours is at or behind the `old` heads and not behind our join. Most peers
    /// that name one merely lag, so the peer is asked again meanwhile.
    pub(super) async fn search_old_branches(
        &self,
        OldHeads { all, lost }: OldHeads,
        traced: &WalkFromOurJoin,
    ) -> Result<()> {
        if all.is_empty() {
            return Ok(());
        }
        let search = async {
            for head in lost {
                // Our next event must follow it, however old it seems.
                if !self.is_behind_our_join(&Walk::at([&*head]), traced).await? {
                    self.shared
                        .inbox
                        .spool
                        .receive(&self.room, vec![head], &self.peer, None)
                        .await?;
                }
            }
            self.recover_own_event_behind(Walk::at(&all), traced).await
        };
        tokio::select! {
            outcome = search => outcome,
            outcome = self.until_it_has_moved_on() => outcome,
        }
    }

    /// Ends once the peer has named heads that all count here. They lead to all that it had before.
    async fn until_it_has_moved_on(&self) -> Result<()> {
        let mut pause = Duration::ZERO;
        loop {
            pause = BETWEEN_QUESTIONS.after(pause);
            let have_come = async {
                let Ok(answer) = self.heads_after_restart().await else { return pending().await };
                let all_count = move |view: &View| -> Result<_> {
                    let (old, lacking) = sort(view, answer.heads.clone())?;
                    Ok(!answer.heads.is_empty() && old.is_empty() && lacking.is_empty())
                };
                self.until(all_count).await
            };
            if let Ok(outcome) = time::timeout(pause, have_come).await {
                return outcome;
            }
        }
    }

    /// Looks again after each of the room's commits.
    async fn until(
        &self,
        holds: impl Fn(&View) -> Result<bool> + Clone + Send + 'static,
    ) -> Result<()> {
        let mut status = self.room.watch();
        while !self.room.read(holds.clone()).await? {
            if status.changed().await.is_err() {
                return pending().await;
            }
        }
        Ok(())
    }

    /// Gives the room our latest event among those ancestors of `branch` that our join lacks.
    async fn recover_own_event_behind(
        &self,
        mut branch: Walk,
        traced: &WalkFromOurJoin,
    ) -> Result<()> {
        let peer = self.source(&self.peer);
        let mut ours = Walk::back_from(self.room.read(parents_of_our_join).await?);
        let ((progress, mut reached), is_unanswered) =
            (watch::channel(Vec::new()), AtomicBool::new(false));
        let (passed, mut rest) = watch::channel(branch.rest());
        rest.mark_changed();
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
        if self.is_behind_our_join(&Walk::at([&*event]), traced).await? {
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
