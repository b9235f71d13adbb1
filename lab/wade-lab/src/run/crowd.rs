//! Thousands of the first founder's members, who each follow the room as a chat client does.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, anyhow, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use wade_lab_check::history::{Failure, Followed, Id};
use wade_lab_faults::HostId;

use super::{Lab, retry::Backoff};
use crate::{
    client::{SyncResponse, User},
    plan::silent_members,
};

const LONG_POLL: Duration = Duration::from_secs(30);
const LOGINS_AT_ONCE: usize = 16;

#[derive(Default)]
pub(super) struct Crowd {
    followers: JoinSet<()>,
    dismissed: CancellationToken,
}

impl Crowd {
    /// Returns when each follower has had a first sync. They are in the generated room already, so
    /// they need only an account.
    pub(super) async fn gather(lab: &Arc<Lab>) -> Result<Self> {
        let (mut crowd, size) = (Self::default(), lab.plan.scenario.load.followers);
        let Some(node) = lab.nodes.get(&HostId(0)).filter(|_| size > 0) else { return Ok(crowd) };
        let members = Vec::from_iter(silent_members(&lab.plan.room.servers()[0]).take(size));
        ensure!(members.len() == size, "{} has too few members for the crowd", node.name());

        let task = lab.progress.task("Gathering the crowd", None);
        let logins =
            Vec::from_iter(members.into_iter().map(|member| async {
                Follower::new(node.register(member.localpart()).await?).await
            }));
        let mut arrivals = stream::iter(logins).buffer_unordered(LOGINS_AT_ONCE);
        while let Some(follower) = arrivals.try_next().await? {
            crowd.followers.spawn(follower.run(lab.clone(), crowd.dismissed.clone()));
            task.show(format!("{} of {size}", crowd.followers.len()));
        }
        Ok(crowd)
    }

    /// Each follower syncs once more, so that one who was kept waiting to the end is counted too.
    pub(super) async fn dismiss(self) {
        self.dismissed.cancel();
        self.followers.join_all().await;
    }
}

struct Follower {
    user: User,
    since: String,
    /// The last event that it was shown.
    latest: Id,
}

impl Follower {
    async fn new(user: User) -> Result<Self> {
        let user = user.on_its_own_connection();
        let answer = user.follow(None, Duration::ZERO).await;
        let SyncResponse { next_batch, room } = answer.map_err(|failure| anyhow!("{failure}"))?;
        let latest = room.and_then(|room| Some(room.timeline().last()?.id()));
        let latest = latest.ok_or_else(|| anyhow!("{} is not shown the room", user.id))?;
        Ok(Self { user, since: next_batch, latest })
    }

    async fn run(mut self, lab: Arc<Lab>, dismissed: CancellationToken) {
        let mut backoff = Backoff::default();
        while let Some(outcome) = dismissed.run_until_cancelled(self.sync(&lab, LONG_POLL)).await {
            match outcome {
                Ok(()) => backoff = Backoff::default(),
                Err(_) => backoff.wait().await,
            }
        }
        if self.sync(&lab, Duration::ZERO).await.is_err() {
            lab.recorder.record(Followed { at: lab.recorder.now(), oldest: self.latest });
        }
    }

    async fn sync(&mut self, lab: &Lab, timeout: Duration) -> Result<(), Failure> {
        let answer = self.user.follow(Some(&self.since), timeout).await?;
        self.since = answer.next_batch;
        if let Some(room) = answer.room
            && let Some((first, last)) = room.timeline().first().zip(room.timeline().last())
        {
            let oldest = if room.is_limited() { self.latest } else { first.id() };
            lab.recorder.record(Followed { at: lab.recorder.now(), oldest });
            self.latest = last.id();
        }
        Ok(())
    }
}
