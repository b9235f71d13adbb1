//! How another server's copy of a room compares with ours, for a moderator. No decision rests on it.

use std::time::Duration;

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, ServerName};
use wade_graph::Membership;
use wade_protocol::{digest::Landmark, states};
use wade_rooms::{JoinBoundary, LaggingPeer, LogIndex, View};

use super::PeerClient;
use crate::{failure::Result, state_digest::digest_of};

/// Only so many of the events that a server lacks are read.
const MOST_COUNTED: usize = 100;

/// It all rests on the server's own word.
#[derive(Clone, Debug, Default)]
pub struct Comparison {
    /// How many events it lacks that we had when it was asked, up to a hundred.
    pub lacks: usize,
    /// How many of those are bans or server ACLs.
    pub lacks_bans: usize,
    /// The age of the oldest, by the time that it claims.
    pub behind: Duration,
    /// How many of its heads we lack. Unless that is 0, it may have events that it seems to lack.
    pub unknown_heads: usize,
    /// Whether its state before one of its heads is ours. Only a Wade server can say that cheaply.
    pub has_our_state: Option<bool>,
}

impl PeerClient {
    /// Asks one or two questions, whatever the size of the room.
    pub async fn compare_copies(&self, us: &ServerName) -> Result<Comparison> {
        let log_end = self.room.status().log_end;
        let (heads, server) = (self.heads(us).await?.heads, self.server.clone());
        let read = move |view: &View| compare(view, &server, &heads, log_end);
        let (mut comparison, landmark) = self.room.read(read).await?;
        if let Some(landmark) = landmark.filter(|_| self.has_digests()) {
            let events = vec![landmark.event.clone()];
            let request = states::Request::new(self.room.id().to_owned(), landmark, events);
            // A server whose state is partial refuses this.
            let answer = self.send(request).await.ok().filter(|it| it.guessed.is_empty());
            let state = answer.and_then(|mut answer| answer.states.pop());
            comparison.has_our_state = state.map(|it| it.difference.is_some());
        }
        Ok(comparison)
    }
}

fn compare(
    view: &View,
    server: &ServerName,
    heads: &[OwnedEventId],
    log_end: LogIndex,
) -> wade_rooms::Result<(Comparison, Option<Landmark>)> {
    let (mut unknown_heads, mut landmark) = (0, None);
    for id in heads {
        let Some(head) = view.find(id)? else {
            unknown_heads += 1;
            continue;
        };
        if landmark.is_none()
            && let Some(state) = view.steady_state_before(head.index)?
        {
            landmark = Some(Landmark { event: id.clone(), digest: digest_of(view, state)? });
        }
    }
    let peer = LaggingPeer { server, known: heads, join_boundary: JoinBoundary::default() };
    let lacked = view.missed_by(&peer, LogIndex::MIN..log_end, MOST_COUNTED)?.events;
    let bans =
        lacked.iter().filter(|it| it.membership() == Some(Membership::Ban) || it.is_server_acl());
    let now = MilliSecondsSinceUnixEpoch::now().get();
    let ages = lacked.iter().map(|it| now.saturating_sub(it.origin_server_ts().get()));
    let comparison = Comparison {
        lacks: lacked.len(),
        lacks_bans: bans.count(),
        behind: Duration::from_millis(ages.max().unwrap_or_default().into()),
        unknown_heads,
        has_our_state: None,
    };
    Ok((comparison, landmark))
}
