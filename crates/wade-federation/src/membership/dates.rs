//! Asking a room's other servers for the event nearest to a date.

use std::time::Duration;

use futures_util::future::join_all;
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedServerName,
    api::{
        Direction,
        federation::event::get_event_by_timestamp::v1::{Request, Response},
    },
};
use wade_limits::sizes;
use wade_net::Limits;
use wade_rooms::Room;

use super::Remote;

/// A user is waiting, so after so many servers the rest are asked at once, and none for long.
const ASKED_SINGLY: usize = 3;
const LIMITS: Limits =
    Limits { timeout: Duration::from_secs(5), ..Limits::up_to(sizes::SMALL_ANSWER) };

impl Remote {
    /// The first answer that lies on the right side of `time`. It is only that server's word.
    pub async fn nearest_event(
        &self,
        room: &Room,
        time: MilliSecondsSinceUnixEpoch,
        direction: Direction,
    ) -> Option<Response> {
        let is_beyond = |answer: &Response| match direction {
            Direction::Forward => answer.origin_server_ts >= time,
            Direction::Backward => answer.origin_server_ts <= time,
        };
        let servers = self.history_sources(room, Vec::new()).await.ok()?;
        let ask = async |server: &OwnedServerName| {
            let request = Request::new(room.id().to_owned(), time, direction);
            self.peer_clients.transport.send_within(server, request, LIMITS).await
        };
        let (likeliest, rest) = servers.split_at(servers.len().min(ASKED_SINGLY));
        for some in likeliest.chunks(1).chain([rest]) {
            let answers = join_all(some.iter().map(ask)).await;
            if let Some(answer) = answers.into_iter().flatten().find(is_beyond) {
                return Some(answer);
            }
        }
        None
    }
}
