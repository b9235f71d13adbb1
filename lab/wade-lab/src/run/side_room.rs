//! A small room that all the real servers share, to see whether trouble in the big one spreads.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, anyhow};
use tokio::task::JoinSet;
use wade_lab_check::history::{Id, Members, SideSent, SideShown};

use super::{Lab, load::beats, retry::Backoff};
use crate::{
    client::{Draft, StateField, User},
    machines::Machines,
};

const NEIGHBOUR: &str = "a-neighbour";
const LONG_POLL: Duration = Duration::from_secs(30);

/// A user on each of this machine's servers, with that server's name.
pub(super) struct SideRoom(Vec<(String, User)>);

impl SideRoom {
    /// The first real server makes the room, and the others join it. It has no users in a scenario
    /// that sends nothing there.
    pub(super) async fn open(lab: &Lab, machines: &mut Machines) -> Result<Self> {
        let wanted = lab.plan.scenario.load.side_room_messages > 0.0;
        let Some(host) = lab.plan.cast.all().find(|part| wanted && part.role.is_real()) else {
            return Ok(Self(Vec::new()));
        };
        let failed = |failure| anyhow!("cannot open the side room: {failure}");
        let (mut users, mut made) = (Vec::new(), None);
        for node in lab.nodes.values() {
            let user = node.register(NEIGHBOUR).await?;
            if node.part.id == host.id {
                made = Some(user.create_room().await.map_err(failed)?);
            }
            users.push((node.name(), user));
        }
        let room: String = machines.exchange(made).await?.into_iter().flatten().collect();
        for (_, user) in &mut users {
            user.turn_to(&room);
            user.join(&[host.name.to_string()]).await.map_err(failed)?;
        }
        machines.exchange(()).await?;
        Ok(Self(users))
    }

    /// Its users speak until the load is over, and read until the result is dropped.
    pub(super) fn play(self, lab: &Arc<Lab>) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        for (server, user) in self.0 {
            tasks.spawn(read(lab.clone(), server.clone(), user.clone()));
            tasks.spawn(speak(lab.clone(), server, user));
        }
        tasks
    }
}

async fn speak(lab: Arc<Lab>, server: String, user: User) {
    let say = |due| {
        let (lab, server, user) = (lab.clone(), server.clone(), user.clone());
        async move {
            let body = "All quiet over here.".to_owned();
            let answer = user.send(&Draft::Message { transaction: format!("{due:?}"), body }).await;
            let outcome = answer.map(|event_id| Id::of(&event_id));
            lab.recorder.record(SideSent { server, due, outcome });
        }
    };
    beats(&lab, lab.plan.scenario.load.side_room_messages, say).await;
}

async fn read(lab: Arc<Lab>, server: String, user: User) {
    let (mut since, mut backoff) = (None, Backoff::default());
    loop {
        let answer = user.sync(Members::Lazy, StateField::State, since.as_deref(), LONG_POLL).await;
        let Ok(answer) = answer else {
            backoff.wait().await;
            continue;
        };
        if let Some(room) = answer.room {
            let events = room.timeline().iter().map(|event| event.id()).collect();
            lab.recorder.record(SideShown {
                server: server.clone(),
                at: lab.recorder.now(),
                events,
            });
        }
        (since, backoff) = (Some(answer.next_batch), Backoff::default());
    }
}
