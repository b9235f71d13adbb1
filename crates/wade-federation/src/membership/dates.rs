//! Asking a room's other servers for the event nearest to a date.

use std::time::Duration;

use ruma::{
    MilliSecondsSinceUnixEpoch,
    api::{
        Direction,
        federation::event::get_event_by_timestamp::v1::{Request, Response},
    },
};
use wade_limits::sizes;
use wade_net::Limits;
use wade_rooms::Room;

use super::Remote;

/// A user is waiting, so only a few servers are asked, and none for long.
const SERVERS_TO_TRY: usize = 3;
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
        for server in servers.into_iter().take(SERVERS_TO_TRY) {
            let request = Request::new(room.id().to_owned(), time, direction);
            let answer = self.peer_clients.transport.send_within(&server, request, LIMITS).await;
            if let Some(answer) = answer.ok().filter(is_beyond) {
                return Some(answer);
            }
        }
        None
    }
}
