//! Racing a slow download of a state against other servers (journal/racing-slow-downloads.md).
//!
//! Its source may be dripping, or our own link or processors may be slow, and then any other source would
//! be no better. So a few rivals are asked for the state's list, which we read and drop. The download ends
//! only if one of them is so quick with that as to be worth beginning again for.

use std::{collections::VecDeque, future, io, iter, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use ruma::{OwnedEventId, OwnedServerName, api::federation::event::get_room_state_ids};
use tokio::time::{self, Instant};
use wade_net::{Begun, Error};
use wade_rooms::{Room, View};

use super::LargeAnswers;

const RIVALS_AT_ONCE: usize = 3;
/// Synapse builds a list whole before it sends any.
const TIME_TO_BEGIN: Duration = Duration::from_secs(90);
/// A rival wins with its list in this part of the time that the download still needs. The state's events
/// would take it three to ten times as long as the list.
const LEAD: u32 = 12;
/// A heat takes most of a slow link, so the first are short, and later ones are rare.
const FIRST_HEAT: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: u32 = 2;

/// The other servers that may tell the state before an event. Clones share them.
#[derive(Clone)]
pub(crate) struct Rivals(Arc<Field>);

struct Field {
    room: Room,
    event: OwnedEventId,
    /// They take turns.
    servers: Mutex<VecDeque<OwnedServerName>>,
    winner: Mutex<Option<OwnedServerName>>,
}

/// How a rival has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Run {
    Won,
    Lost,
    /// That shows nothing about our link, and a dripping source could name any number of such servers.
    NeverBegan,
}

impl Rivals {
    pub(crate) fn new(room: Room, event: OwnedEventId, servers: Vec<OwnedServerName>) -> Self {
        let (servers, winner) = (Mutex::new(servers.into()), Mutex::default());
        Self(Field { room, event, servers, winner }.into())
    }

    /// The one that has outrun a download.
    pub(crate) fn winner(&self) -> Option<OwnedServerName> {
        self.0.winner.lock().clone()
    }

    /// Each once, beginning after the last that has run.
    fn in_turn(&self) -> impl Iterator<Item = OwnedServerName> {
        let count = self.0.servers.lock().len();
        let next = || {
            let mut servers = self.0.servers.lock();
            servers.rotate_left(1);
            servers.back().cloned()
        };
        iter::from_fn(next).take(count)
    }
}

impl LargeAnswers {
    /// Without rivals, a download ends as soon as it would be raced.
    pub(crate) fn raced_by(self, rivals: Rivals) -> Self {
        Self { rivals: Some(rivals), ..self }
    }

    /// Gives up the `download` of `answer` only if it stalls or is outrun.
    pub(super) async fn raced<T, F: Future<Output = Result<T, Error>>>(
        &self,
        answer: Begun,
        download: impl FnOnce(Begun) -> F,
    ) -> Result<T, Error> {
        let (answer, usual_time) = answer.without_deadline();
        // Its size is not known, so it is taken to be half done.
        tokio::select! {
            biased;
            outcome = download(answer) => outcome,
            () = self.until_outrun(usual_time, Some) => Err(Error::TimedOut),
        }
    }

    /// Resolves when a download that begins now should give way. After each `period`, `time_left` is told how
    /// long it has taken, and says how much longer it would take if that is too long.
    pub(crate) async fn until_outrun(
        &self,
        period: Duration,
        time_left: impl FnMut(Duration) -> Option<Duration>,
    ) {
        let heat = |allowed| async move {
            let Some(rivals) = &self.rivals else { return true };
            let runs = rivals.in_turn().map(|server| self.run(rivals, server, allowed));
            is_outrun(runs).await
        };
        race(period, time_left, heat).await;
    }

    /// `None` for a server that does not tell the state.
    async fn run(
        &self,
        rivals: &Rivals,
        server: OwnedServerName,
        allowed: Duration,
    ) -> Option<Run> {
        let Field { room, event, winner, .. } = &*rivals.0;
        let (rival, id) = (server.clone(), event.clone());
        let may_tell = move |view: &View| {
            view.find(&id)?.map_or(Ok(false), |event| view.may_tell_state(&rival, &event))
        };
        room.read(may_tell).await.ok().filter(|may_tell| *may_tell)?;
        let request = get_room_state_ids::v1::Request::new(event.clone(), room.id().into());
        let answer = match self.transport.begin(&server, request, Self::limits(TIME_TO_BEGIN)).await
        {
            Err(Error::TimedOut) => return Some(Run::NeverBegan),
            answer => answer.ok()?,
        };
        let Ok(list) = time::timeout(allowed, answer.pour(io::sink())).await else {
            tracing::info!(room = %room.id(), %server, "it is no quicker with the state");
            return Some(Run::Lost);
        };
        list.ok()?;
        *winner.lock() = Some(server);
        Some(Run::Won)
    }
}

/// A `heat` is told how long a rival may take, and says whether the download has been outrun.
async fn race<F: Future<Output = bool>>(
    period: Duration,
    mut time_left: impl FnMut(Duration) -> Option<Duration>,
    heat: impl Fn(Duration) -> F,
) {
    let (began, mut doublings) = (Instant::now(), 0);
    loop {
        time::sleep(period * (1 << doublings)).await;
        let Some(left) = time_left(began.elapsed()) else { continue };
        if heat((left / LEAD).min(FIRST_HEAT * (1 << doublings))).await {
            return;
        }
        doublings = MOST_DOUBLINGS.min(doublings + 1);
    }
}

/// A download goes on if nobody else tells the state, or if one that does is no quicker.
async fn is_outrun(runs: impl Iterator<Item = impl Future<Output = Option<Run>>>) -> bool {
    let runs = stream::iter(runs).buffer_unordered(RIVALS_AT_ONCE).filter_map(future::ready);
    let (mut runs, mut ended) = (runs.take(RIVALS_AT_ONCE), Vec::new());
    while let Some(run) = runs.next().await {
        if run == Run::Won {
            return true;
        }
        ended.push(run);
    }
    ended.contains(&Run::NeverBegan) && !ended.contains(&Run::Lost)
}

#[cfg(test)]
mod tests {
    use super::{Run::*, *};

    const PERIOD: Duration = Duration::from_secs(45);

    /// When a download that takes `total` is outrun by rivals whose lists take `list`, and how long they have run.
    async fn race_of(total: Duration, list: Duration) -> (Option<Duration>, Duration) {
        let (began, run) = (Instant::now(), &Mutex::new(Duration::ZERO));
        let heat = |allowed: Duration| async move {
            *run.lock() += allowed.min(list);
            time::timeout(allowed, time::sleep(list)).await.is_ok()
        };
        let outrun = time::timeout(total, race(PERIOD, |spent| total.checked_sub(spent), heat));
        (outrun.await.ok().map(|()| began.elapsed()), *run.lock())
    }

    #[tokio::test(start_paused = true)]
    async fn a_download_that_our_link_slows_goes_on_and_loses_little_to_its_rivals() {
        for total in [5, 12, 60].map(Duration::from_mins) {
            let (outrun, run) = race_of(total, total / 3).await;
            assert!(outrun.is_none() && run < total / 5, "{total:?}: {outrun:?}, {run:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_dripping_source_is_outrun_within_minutes_even_on_a_narrow_link() {
        for (list, within) in [(2, 50), (30, 400)] {
            let (outrun, _) = race_of(Duration::from_hours(1), Duration::from_secs(list)).await;
            assert!(outrun.is_some_and(|it| it.as_secs() < within), "{list} s: {outrun:?}");
        }
    }

    #[tokio::test]
    async fn only_a_rival_that_begins_and_loses_shows_that_we_are_the_slow_one() {
        let cases: [(&[Option<Run>], bool); 5] = [
            (&[], false),
            (&[None, None, None, None, Some(Won)], true),
            (&[Some(Lost), Some(Lost), Some(Won)], true),
            (&[Some(NeverBegan), Some(Lost), Some(NeverBegan)], false),
            (&[Some(NeverBegan); 4], true),
        ];
        for (runs, expected) in cases {
            assert_eq!(is_outrun(runs.iter().copied().map(future::ready)).await, expected);
        }
    }
}
