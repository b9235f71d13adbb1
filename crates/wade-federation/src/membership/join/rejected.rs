//! Joins that a resident has taken, and whose answers we have rejected.
//!
//! Each shows in the room, though its user is told that it failed. So before another is sent on the same
//! terms we send that one again, which adds nothing to the room, and see whether the answer has got better.
//! It has been given up, and cannot itself put the user in.

use std::{sync::Arc, time::Duration};

use quick_cache::sync::Cache;
use ruma::OwnedEventId;
use tokio::time::Instant;
use wade_graph::Verified;
use wade_resync::failure::{Failure, Result};
use wade_rooms::{Error, View};

use super::{Sent, blame, flow::Flow, way_in};
use crate::membership::{Remote, handshake::Signed};

/// The fault may be in the state at that join alone, so in the end a new one gets its chance.
const REMEMBERED_FOR: Duration = Duration::from_mins(5);
const MOST_REMEMBERED: usize = 256;

#[derive(Clone)]
pub(in crate::membership) struct RejectedJoins(Arc<Cache<OwnedEventId, (Signed, Instant)>>);

impl RejectedJoins {
    pub(in crate::membership) fn new() -> Self {
        Self(Cache::new(MOST_REMEMBERED).into())
    }

    pub(super) fn note(&self, join: Signed, failure: &Failure) {
        if is_a_bad_answer(failure) {
            self.0.insert(join.event.id().to_owned(), (join, Instant::now()));
        }
    }

    /// The one that `join` cites, if it goes to the same resident and cites nothing else that is new.
    fn repeated_by(&self, join: &Signed) -> Option<Signed> {
        let cited = join.event.auth_events();
        let (earlier, at) = cited.iter().find_map(|id| self.0.get(id))?;
        let is_old = |id: &OwnedEventId| {
            id == earlier.event.id() || earlier.event.auth_events().contains(id)
        };
        (at.elapsed() < REMEMBERED_FOR
            && (&earlier.server, earlier.version) == (&join.server, join.version)
            && cited.iter().all(is_old))
        .then_some(earlier)
    }
}

impl Remote {
    /// Fails if `join` repeats a rejected one, whose answer is still of no use.
    pub(super) async fn check_worth_sending(&self, join: &Signed, flow: &Flow) -> Result<()> {
        let Some(earlier) = self.rejected_joins.repeated_by(join) else { return Ok(()) };
        let check = async {
            let sent = self.send_join(earlier, flow).await?;
            self.check_answer(sent).await.map_err(|failure| blame(&join.server, failure))
        };
        check.await.err().filter(is_a_bad_answer).map_or(Ok(()), Err)
    }

    async fn check_answer(&self, Sent { signed, answer, .. }: Sent) -> Result<()> {
        let Signed { server: resident, version, event: join, .. } = signed;
        let room = self.rooms.prepare(join.room_id(), version).await?;
        let join = self.authorized(version, join, &answer, &resident).await?;
        let way = way_in(&room, &resident, &answer, None).await;
        self.take_in(&room, &join, &answer, &resident, &way).await?;
        self.peer_clients.source(&room, resident).hold_auth_chain_of(&join).await?;
        room.read(move |view| check_cited(view, &join)).await
    }
}

fn check_cited(view: &View, join: &Verified) -> Result<()> {
    for id in join.auth_events() {
        let meta = view.find(id)?.map(|it| view.meta(it.index)).transpose()?;
        if meta.is_none_or(|it| it.fails_auth_events) {
            return Err(Error::Lacks(id.clone()).into());
        }
    }
    Ok(())
}

fn is_a_bad_answer(failure: &Failure) -> bool {
    matches!(failure, Failure::Peer(_, wade_net::Error::BadAnswer(_)))
}
