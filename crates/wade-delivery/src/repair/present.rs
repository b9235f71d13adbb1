//! Reading the end of a witness's log while a long gap is pulled (ruling 23, journal/the-present-first.md).
//!
//! Any sign of a backlog has the witnesses asked how long it is. If it is long, one of them is asked for
//! its newest messages ten times a second, and pulled from, until we are level with it.

use std::{
    collections::{BTreeSet, HashMap, hash_map::Entry},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedServerName};
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::time::{self, Instant};
use wade_graph::{Unverified, Verified};
use wade_keys::Witnesses;
use wade_protocol::{Extension, present};
use wade_resync::failure::{Failure, Result};
use wade_rooms::{Glimpse, ReportedRemoval, Rooms, View};
use wade_tasks::spawn;

use super::{Shared, round::Round, who_is_out};
use crate::transaction::MAX_PDUS;

/// A live event reaches us within this time.
const ON_ITS_WAY: Duration = Duration::from_secs(3);
const BETWEEN_READS: Duration = Duration::from_millis(100);
/// A witness that has had no message for this long may be withholding them, so the others are asked.
const SILENCE: Duration = Duration::from_secs(2);
/// How many witnesses are asked, and how long after each other.
const ASKED: usize = 4;
const HEAD_START: Duration = Duration::from_millis(250);
/// The least time between two readings of a room.
const PAUSE: Duration = Duration::from_secs(1);

/// Each message that is shown ahead is taken in twice. If the pull brings fewer events in this time than were
/// shown, the machine is short and the gap would never close. So the room is left to the pull for a while.
const TIME_TO_GAIN: Duration = Duration::from_secs(10);
const FEW_MESSAGES: u64 = 500;
const PAUSE_WHEN_SHORT: Duration = Duration::from_mins(1);
/// While the present is read, nothing but the pull fills the gap. So a witness is left after this many in a
/// row that fail, and the room then seeks the parents of what it has shown, as it does among plain peers.
const MOST_FAILED_PULLS: usize = 3;

pub(super) struct Readings {
    /// A gap of more events than this is long.
    long_gap: u64,
    /// The rooms that are being read, each with the last event that has come of its backlog.
    filled_until: Mutex<HashMap<OwnedRoomId, Option<OwnedEventId>>>,
}

impl Readings {
    pub(super) fn new(long_gap: u64) -> Self {
        Self { long_gap, filled_until: Mutex::default() }
    }
}

/// Why we have stopped reading from a witness.
enum End {
    Level,
    Silence,
    NotGaining,
    PullFails(Failure),
}

fn age_of(date: MilliSecondsSinceUnixEpoch, now: MilliSecondsSinceUnixEpoch) -> Duration {
    Duration::from_millis(now.get().saturating_sub(date.get()).into())
}

/// A full transaction of old events that we lack may be the beginning of a long queue.
pub(super) async fn note_transaction(
    shared: &Arc<Shared>,
    rooms: &Rooms,
    pdus: &[Box<RawValue>],
    origin: &OwnedServerName,
) {
    #[derive(Deserialize)]
    struct Dated {
        room_id: OwnedRoomId,
        origin_server_ts: MilliSecondsSinceUnixEpoch,
    }
    let is_full = pdus.len() as u64 >= shared.readings.long_gap.min(MAX_PDUS.into());
    if let Some(last) = pdus.last().filter(|_| is_full)
        && let Ok(Dated { room_id, origin_server_ts }) = serde_json::from_str(last.get())
        && age_of(origin_server_ts, MilliSecondsSinceUnixEpoch::now()) > ON_ITS_WAY
        && let Some(room) = rooms.get(&room_id)
        && room.status().destinations.contains(origin)
        && let Ok(last) = Unverified::parse(room.version(), last)
        && let hash = last.hash()
        && room.read(move |view| view.has(hash)).await.is_ok_and(|has| !has)
    {
        let round = Round { room, peer: origin.clone(), shared: shared.clone() };
        round.note_backlog(Some(last.id().to_owned()));
    }
}

impl Round {
    /// A pull is about to begin. Unless our heads are old, only its pages can show that the gap is long.
    pub(super) async fn note_pull(&self) -> Result<()> {
        if self.room.read(View::age_of_oldest_head).await? > ON_ITS_WAY {
            self.note_backlog(None);
        }
        Ok(())
    }

    /// The peer has a backlog for us, of which the `last` event has just come.
    pub(super) fn note_backlog(&self, last: Option<OwnedEventId>) {
        let status = self.room.status();
        if !status.is_comparable() || status.catching_up.is_some() {
            return;
        }
        match self.shared.readings.filled_until.lock().entry(self.room.id().to_owned()) {
            Entry::Occupied(mut known) => *known.get_mut() = last.or(known.get_mut().take()),
            // After an outage a gap is long from the start. This one has grown while the room did its best.
            Entry::Vacant(_) if self.room.lag().so_far() > TIME_TO_GAIN => {}
            Entry::Vacant(_) if self.room.has_been_busy() => {}
            Entry::Vacant(place) => {
                place.insert(last);
                spawn(self.clone().read_the_present());
            }
        }
    }

    async fn read_the_present(self) {
        let (room, mut pause) = (self.room.id(), PAUSE);
        let mut witnesses = self.witnesses_of_the_present().await.unwrap_or_default();
        let mut has_read = false;
        while let Some((witness, request, first)) = self.find_long_gap(&witnesses).await {
            let (peer, left) = (&witness.peer, first.left);
            if !std::mem::replace(&mut has_read, true) {
                self.room.note_heads(peer, &first.heads);
                self.room.declare_backlog().await.ok();
                tracing::info!(%room, %peer, left, "reading the present while a gap is filled");
            }
            witnesses.retain(|it| it != peer);
            match witness.read_until_level(request, first).await {
                Ok(End::Level) => break,
                Ok(End::Silence) => witnesses.push(peer.clone()),
                Ok(End::NotGaining) => {
                    pause = PAUSE_WHEN_SHORT;
                    break;
                }
                Ok(End::PullFails(failure)) => {
                    tracing::warn!(%room, %peer, "a witness does not give the gap: {failure}");
                    pause = PAUSE_WHEN_SHORT;
                }
                Err(failure) => tracing::debug!(%room, "the present was not read: {failure}"),
            }
        }
        if has_read {
            tracing::info!(%room, "no longer reading the present");
            self.room.lag().set_events_left(0);
            // If this fails, the room is loaded again, which ends the reading too.
            self.room.end_reading().await.ok();
        }
        time::sleep(pause).await;
        self.shared.readings.filled_until.lock().remove(room);
    }

    /// The peer comes first if it is one. If the room has no witness, nobody but ourselves can have closed it
    /// or put our users out, and the peer will do.
    async fn witnesses_of_the_present(&self) -> Result<Vec<OwnedServerName>> {
        let mut all = Vec::from_iter(Witnesses::of(&self.room).await?.all().cloned());
        all.retain(|it| *it != self.shared.us);
        if all.is_empty() {
            all.push(self.peer.clone());
        }
        all.retain(|it| self.shared.peer_clients.keys.shares(it, Extension::Present));
        all.sort_by_key(|it| *it != self.peer);
        Ok(all)
    }

    fn filled_until(&self) -> Option<OwnedEventId> {
        self.shared.readings.filled_until.lock().get(self.room.id()).cloned().flatten()
    }

    /// The first of `witnesses` to say that we are far behind it.
    async fn find_long_gap(
        &self,
        witnesses: &[OwnedServerName],
    ) -> Option<(Self, present::Request, present::Response)> {
        let request = self.source(witnesses.first()?).request_for_the_present().await.ok()?;
        let request = present::Request { filled_until: self.filled_until(), ..request };
        let mut answers = FuturesUnordered::new();
        for (nth, peer) in (0..).zip(witnesses.iter().take(ASKED).cloned()) {
            let (source, request) = (self.source(&peer), request.clone());
            answers.push(async move {
                time::sleep(nth * HEAD_START).await;
                (peer, source.present(request).await)
            });
        }
        while let Some((peer, answer)) = answers.next().await {
            if let Some(answer) = answer.ok().filter(|it| it.left > self.shared.readings.long_gap) {
                return Some((Self { peer, ..self.clone() }, request, answer));
            }
        }
        None
    }

    async fn read_until_level(
        &self,
        request: present::Request,
        first: present::Response,
    ) -> Result<End> {
        let (heads, long_gap) = (Mutex::new(first.heads.clone()), self.shared.readings.long_gap);
        let fill = pin!(async {
            let mut failed = 0;
            loop {
                let (before, heads) = (self.log_end(), heads.lock().clone());
                let failure = match self.pull(&heads).await {
                    // Much may have been said meanwhile.
                    Ok(_) if self.log_end().saturating_sub(before) > long_gap => {
                        failed = 0;
                        continue;
                    }
                    Ok(true) => return End::Level,
                    Ok(false) => Failure::bad_answer(&self.peer, "its pages bring nothing new"),
                    Err(failure) => failure,
                };
                let has_gained = self.log_end().saturating_sub(before) > long_gap;
                failed = if has_gained { 1 } else { failed + 1 };
                if failed == MOST_FAILED_PULLS {
                    return End::PullFails(failure);
                }
                time::sleep(PAUSE).await;
            }
        });
        tokio::select! {
            biased;
            end = fill => Ok(end),
            end = self.read(request, first, &heads) => end,
        }
    }

    /// Shows what `answer` has, and goes on asking. It keeps `heads` those of the witness.
    async fn read(
        &self,
        mut request: present::Request,
        mut answer: present::Response,
        heads: &Mutex<Vec<OwnedEventId>>,
    ) -> Result<End> {
        let (source, mut removals) = (self.source(&self.peer), BTreeSet::new());
        let (mut asked, mut heard) = (Instant::now(), Instant::now());
        let (mut gain, mut has_skipped) = (Gain::from(self.log_end()), true);
        loop {
            self.room.lag().set_events_left(answer.left);
            self.room.note_heads(&self.peer, &answer.heads);
            *heads.lock() = answer.heads;
            removals
                .extend(who_is_out::unknown_among(&self.room, &self.peer, answer.removals).await?);
            if removals.len() > ReportedRemoval::MOST {
                return Err(Failure::bad_answer(&self.peer, "it reports too many removals"));
            }
            let (messages, last) = source.verify_messages(answer.pdus).await;
            if request.from.is_none() && self.has_any_of_the_latest(&messages).await? {
                return Ok(End::Level);
            }
            has_skipped |= answer.has_skipped;
            if !messages.is_empty() {
                self.room.spend_disk(&self.peer, messages.iter().map(|it| it.size()).sum())?;
                source.hold(messages.clone()).await?;
                let glimpse = Glimpse {
                    witness: self.peer.clone(),
                    messages: messages.iter().map(|it| it.id().to_owned()).collect(),
                    has_skipped,
                    removals: removals.iter().cloned().collect(),
                };
                let shown = self.room.show_ahead(glimpse, messages).await? as u64;
                has_skipped &= shown == 0;
                gain.shown += shown;
                heard = Instant::now();
            }
            if heard.elapsed() > SILENCE {
                return Ok(End::Silence);
            } else if gain.has_failed(self.log_end()) {
                return Ok(End::NotGaining);
            }
            time::sleep_until(asked + BETWEEN_READS).await;
            asked = Instant::now();
            request.known = last.map_or(request.known, |last| vec![last]);
            // Without an event of the backlog, the witness would count from its own last message.
            let filled_until = self.filled_until();
            let left = filled_until.is_none().then_some(answer.left);
            (request.from, request.filled_until) = (Some(answer.next), filled_until);
            answer = source.present(request.clone()).await?;
            answer.left = left.unwrap_or(answer.left);
        }
    }

    /// If so, we have only lacked some old events, and the present reaches us by itself.
    async fn has_any_of_the_latest(&self, messages: &[Verified]) -> Result<bool> {
        let Some(newest) = messages.iter().map(|it| it.origin_server_ts()).max() else {
            return Ok(false);
        };
        let latest =
            messages.iter().filter(|it| age_of(it.origin_server_ts(), newest) < ON_ITS_WAY);
        let latest = Vec::from_iter(latest.map(|it| it.hash()));
        let look = move |view: &View| {
            latest.into_iter().try_fold(false, |any, it| Ok(any || view.is_in_graph(it)?))
        };
        self.room.read(look).await
    }
}

/// Whether the pull is faster than the room.
struct Gain {
    since: Instant,
    log_end: u64,
    shown: u64,
}

impl Gain {
    fn from(log_end: u64) -> Self {
        Self { since: Instant::now(), log_end, shown: 0 }
    }

    fn has_failed(&mut self, log_end: u64) -> bool {
        if self.since.elapsed() < TIME_TO_GAIN {
            return false;
        }
        let Self { log_end: before, shown, .. } = std::mem::replace(self, Self::from(log_end));
        shown > FEW_MESSAGES && log_end.saturating_sub(before) < 2 * shown
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reading_is_given_up_only_if_a_busy_room_outruns_the_pull() {
        for (shown, pulled, has_failed) in [(3000, 2999, true), (3000, 3000, false), (9, 0, false)]
        {
            let mut gain = Gain { shown, ..Gain::from(100) };
            assert!(!gain.has_failed(100 + shown));
            time::sleep(TIME_TO_GAIN).await;
            assert_eq!(gain.has_failed(100 + shown + pulled), has_failed);
        }
    }
}
