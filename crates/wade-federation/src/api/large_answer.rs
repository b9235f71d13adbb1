//! Writing lists of events that may be too long to hold in memory.

use std::{
    io::{self, Write},
    sync::Arc,
    time::Duration,
};

use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use wade_graph::EventIndex;
use wade_http::{JsonStream, Progress};
use wade_limits::{Exceeded, members};
use wade_net::Uplink;
use wade_rooms::StateAccess;
use wade_tasks::Turns;

use super::pace::slow_down;

/// A stream keeps this many events in memory while it waits for its reader.
const EVENTS_AT_A_TIME: usize = 32;

/// The kinds of answer never wait for each other's turns.
#[derive(Clone, Copy)]
pub(super) enum Length {
    /// See [`members::SHORT_STREAMS`].
    Modest,
    /// See [`members::AUTH_CHAIN_STREAMS`].
    AuthChain,
    /// See [`members::STATE_STREAMS`].
    WholeState,
}

/// Writes long answers in turns, so that slow readers cannot keep the others waiting. Clones share
/// their turns.
#[derive(Clone)]
pub(crate) struct Streams {
    lanes: Arc<[Lane; 3]>,
    pub(crate) uplink: Uplink,
}

/// The turns for one [`Length`].
struct Lane {
    limits: members::Streams,
    by_server: Turns<OwnedServerName>,
    by_room: Turns<OwnedRoomId>,
    total: Arc<Semaphore>,
}

/// The right to write one answer.
pub(super) struct Turn {
    length: Length,
    limits: members::Streams,
    uplink: Uplink,
    _of_server: OwnedSemaphorePermit,
    /// The room's and the total's, which others may be waiting for.
    shared: [OwnedSemaphorePermit; 2],
}

/// Either the room could not be read or the peer stopped reading.
pub(super) type Interrupted = Box<dyn std::error::Error + Send + Sync>;

impl Streams {
    pub(crate) fn new(uplink: Uplink) -> Self {
        let lane = |limits: members::Streams| Lane {
            limits,
            by_server: Turns::new(limits.each_server),
            by_room: Turns::new(limits.each_room),
            total: Semaphore::new(limits.total).into(),
        };
        let lanes = [members::SHORT_STREAMS, members::AUTH_CHAIN_STREAMS, members::STATE_STREAMS]
            .map(lane)
            .into();
        Self { lanes, uplink }
    }

    /// Waits until an answer about `room` may be written to `server`.
    pub(super) async fn turn(&self, room: &RoomId, server: &ServerName, length: Length) -> Turn {
        let lane = &self.lanes[length as usize];
        let _of_server = lane.by_server.take(server.to_owned()).await;
        let of_room = lane.by_room.take(room.to_owned()).await;
        let of_all = lane.total.clone().acquire_owned().await.expect("it is never closed");
        let shared = [of_room, of_all];
        Turn { length, limits: lane.limits, uplink: self.uplink.clone(), _of_server, shared }
    }

    /// Waits for one of the few turns at whole states that `server` has to itself.
    pub(super) async fn turn_of(&self, server: &ServerName) -> OwnedSemaphorePermit {
        self.lanes[Length::WholeState as usize].by_server.take(server.to_owned()).await
    }
}

impl Turn {
    /// Has `write` produce the answer, on a thread of its own.
    pub(super) fn answer(
        self,
        write: impl FnOnce(&mut dyn Write) -> Result<(), Interrupted> + Send + 'static,
    ) -> JsonStream {
        let (limits, shared) =
            (self.limits, self.shared.each_ref().map(|it| it.semaphore().clone()));
        let is_in_the_way = move |progress| {
            is_too_slow(limits, progress) && shared.iter().any(|it| it.available_permits() == 0)
        };
        let stream = JsonStream::spawn(move |out| {
            let turn = self;
            match turn.length {
                Length::Modest | Length::AuthChain => write(out),
                Length::WholeState => write(&mut slow_down(out, turn.uplink.clone())),
            }
            .map_err(io::Error::other)
        });
        stream.unless(move |progress| {
            is_in_the_way(progress)
                .then(|| Exceeded::counted(limits.name, Duration::ZERO))
                .is_some()
        })
    }
}

fn is_too_slow(limits: members::Streams, Progress { bytes_sent, waited }: Progress) -> bool {
    let for_bytes = Duration::from_millis(1000 * bytes_sent / limits.slowest_bytes_per_second);
    waited > limits.reader_timeout + for_bytes
}

/// Writes the JSON member `"name":[PDU,...]`.
pub(super) fn write_events(
    out: &mut dyn Write,
    name: &str,
    access: &StateAccess,
    events: impl IntoIterator<Item = EventIndex>,
) -> Result<(), Interrupted> {
    let mut separator = "";
    write!(out, r#""{name}":["#)?;
    let mut events = events.into_iter().peekable();
    while events.peek().is_some() {
        let some = events.by_ref().take(EVENTS_AT_A_TIME);
        access.visit(some, |event| -> Result<(), Interrupted> {
            write!(out, "{separator}{}", event.json())?;
            separator = ",";
            Ok(())
        })?;
    }
    Ok(write!(out, "]")?)
}
