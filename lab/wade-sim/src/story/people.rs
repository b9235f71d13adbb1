//! What people do in the room.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use anyhow::Result;
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{
    STORM, a_while,
    follower::Picture,
    world::{FOUNDER, Receipt, World},
};
use crate::{
    client::{Answer, Client, Failure, items, text},
    kernel::now,
    network::name_of,
};

const SEND_ATTEMPTS: usize = 8;
const PAUSE_BEFORE_RETRY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Creator,
    /// Once in, they never leave and nobody removes them.
    Regular,
    /// May leave, be kicked or banned, and come back.
    Drifter,
}

pub(super) struct Person {
    pub client: Client,
    pub role: Role,
    /// When each of their joins was answered.
    pub joins: RefCell<Vec<Duration>>,
    /// Whether they, or anyone, ever tried to get them out of the room.
    pub was_unsettled: Cell<bool>,
    pub picture: RefCell<Picture>,
}

impl Person {
    pub(super) fn new(client: Client, role: Role) -> Self {
        let joins = Vec::from_iter((role == Role::Creator).then(now)).into();
        let (was_unsettled, picture) = Default::default();
        Self { client, role, joins, was_unsettled, picture }
    }

    /// The time since which they have been in the room beyond doubt, and their server has known it.
    pub(super) fn settled_since(&self, world: &World) -> Option<Duration> {
        let server = world.home_of(self);
        let remembered = self.joins.borrow().iter().copied().find(|&at| !server.has_lost(at, at));
        remembered.filter(|_| !self.was_unsettled.get())
    }
}

#[derive(Clone, Copy, Debug)]
enum Deed {
    Join,
    Say,
    Rename,
    SetTopic,
    SetPower,
    Moderate(&'static str),
    Leave,
    ListMembers,
    ReadBack,
}

const HABITS: [(Deed, u32); 10] = [
    (Deed::Say, 12),
    (Deed::Rename, 2),
    (Deed::SetTopic, 3),
    (Deed::SetPower, 3),
    (Deed::Moderate("ban"), 2),
    (Deed::Moderate("unban"), 2),
    (Deed::Moderate("kick"), 1),
    (Deed::Leave, 1),
    (Deed::ListMembers, 2),
    (Deed::ReadBack, 1),
];

/// Acts about once in every `pace` until the storm is over.
pub(super) async fn live(world: &World, me: &Person, pace: Duration, rng: StdRng) -> Result<()> {
    let (mut life, mut is_inside) = (Life { world, me, rng, deeds: 0 }, me.role == Role::Creator);
    let (end, mut pause) = (world.founded + STORM, a_while(STORM, &mut life.rng));
    while now() + pause < end {
        sleep(pause).await;
        let habit = HABITS.choose_weighted(&mut life.rng, |&(_, weight)| weight)?.0;
        let deed = match habit {
            _ if !is_inside => Deed::Join,
            Deed::Leave if me.role != Role::Drifter => Deed::Say,
            habit => habit,
        };
        pause = a_while(pace * 4, &mut life.rng);
        match (deed, life.attempt(deed).await?) {
            (Deed::Join, Ok(_)) => {
                // While the state is still partial.
                (is_inside, pause) = (true, a_while(Duration::from_secs(1), &mut life.rng));
            }
            (Deed::Leave, Ok(_)) => is_inside = false,
            (_, Err(failure)) if failure.is("M_UNKNOWN_TOKEN") => {
                is_inside = false;
                me.client.register().await.ok();
            }
            (Deed::Say, Err(failure)) if failure.is_final() => is_inside = false,
            _ => {}
        }
    }
    Ok(())
}

/// Whoever lost their account with a disk takes the name again, and with it the memberships.
pub(super) async fn regain_accounts(world: &World) -> Result<()> {
    for Person { client, .. } in &world.people {
        if client.get("/account/whoami").await.is_err_and(|why| why.is("M_UNKNOWN_TOKEN")) {
            // If the answer to an earlier attempt was lost, they are locked out for good.
            client.register().await.ok();
        }
    }
    Ok(())
}

struct Life<'a> {
    world: &'a World,
    me: &'a Person,
    rng: StdRng,
    deeds: u64,
}

impl<'a> Life<'a> {
    async fn attempt(&mut self, deed: Deed) -> Result<Answer> {
        let (world, client, asked) = (self.world, &self.me.client, now());
        self.deeds += 1;
        let answer = self.perform(deed).await;
        let (id, since) = (&client.id, asked.as_secs_f64());
        match (&answer, deed) {
            (Err(failure), _) => {
                tracing::info!("{id}: {deed:?} since {since:.3} failed: {failure}");
                if failure.is("ORG.RIVERBENDCOMMONS.PARTIAL_STATE") {
                    world.count("requests refused for partial state");
                }
            }
            (Ok(body), Deed::ListMembers) => {
                let members = items(&body["chunk"]).iter().map(|event| text(&event["state_key"]));
                world.check_complete(client, members)?;
            }
            (Ok(body), _) => {
                let event = text(&body["event_id"]);
                tracing::info!("{id}: {deed:?} since {since:.3} is done {event}");
                if !event.is_empty() {
                    let receipt = Receipt { event, origin: client.host, asked, answered: now() };
                    world.receipts.borrow_mut().push(receipt);
                    world.count("event IDs returned");
                }
            }
        }
        Ok(answer)
    }

    async fn perform(&mut self, deed: Deed) -> Answer {
        let (world, me, client) = (self.world, self.me, &self.me.client);
        let words = format!("{} {}", client.id, self.deeds);
        match deed {
            Deed::Join => self.join().await,
            Deed::Say => self.say().await,
            Deed::Rename => {
                let path = format!("/profile/{}/displayname", client.id);
                client.put(&path, json!({ "displayname": words })).await
            }
            Deed::SetTopic => {
                client.put(&world.path("state/m.room.topic"), json!({ "topic": words })).await
            }
            Deed::SetPower => {
                let (path, target) = (world.path("state/m.room.power_levels"), self.anyone());
                let level = 25 * self.rng.random_range(0..=3);
                let mut levels = client.get(&path).await?;
                levels["users"][&target.client.id] = level.into();
                tracing::info!("{} wants {} at {level}", client.id, target.client.id);
                client.put(&path, levels).await
            }
            Deed::Moderate(how) => {
                let drifters = world.people.iter().filter(|person| person.role == Role::Drifter);
                let Some(target) = Vec::from_iter(drifters).choose(&mut self.rng).copied() else {
                    return Ok(Value::Null);
                };
                target.was_unsettled.set(true);
                tracing::info!("{} wants to {how} {}", client.id, target.client.id);
                client.post(&world.path(how), json!({ "user_id": target.client.id })).await
            }
            Deed::Leave => {
                me.was_unsettled.set(true);
                client.post(&world.path("leave"), json!({})).await
            }
            Deed::ListMembers => client.get(&world.path("members")).await,
            Deed::ReadBack => client.get(&world.path("messages?dir=b&limit=30")).await,
        }
    }

    fn anyone(&mut self) -> &'a Person {
        &self.world.people[self.rng.random_range(1..self.world.people.len())]
    }

    /// Through servers that have been in the room, whether or not they still are.
    async fn join(&mut self) -> Answer {
        let (world, client) = (self.world, &self.me.client);
        let guides = [self.anyone(), self.anyone()].into_iter();
        let guides = guides.filter(|guide| !guide.joins.borrow().is_empty());
        let mut via: Vec<_> = guides.map(|guide| guide.client.host).collect();
        if self.rng.random_bool(0.3) || via.is_empty() {
            via.push(FOUNDER);
        }
        let via = Vec::from_iter(via.into_iter().map(|host| format!("via={}", name_of(host))));
        tracing::info!("{} wants to join {via:?}", client.id);
        let path = format!("/join/{}?{}", world.room, via.join("&"));
        let answer = client.post(&path, json!({})).await?;
        self.me.joins.borrow_mut().push(now());
        world.count("joins");
        Ok(answer)
    }

    /// Retries under the same transaction ID, as a client should.
    async fn say(&self) -> Answer {
        let path = self.world.path(&format!("send/m.room.message/{}", self.deeds));
        let content = json!({ "msgtype": "m.text", "body": "Hello", "number": self.deeds });
        for _ in 1..SEND_ATTEMPTS {
            match self.me.client.put(&path, content.clone()).await {
                Err(failure) if !Failure::is_final(&failure) => sleep(PAUSE_BEFORE_RETRY).await,
                answer => return answer,
            }
        }
        self.me.client.put(&path, content).await
    }
}
