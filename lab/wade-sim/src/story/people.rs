//! What people do in the room.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use tokio::time::sleep;
use wade_lab_check::history::Id;

use super::{
    STORM, Twist, a_while,
    follower::Picture,
    founding::{join_rule, visibility},
    world::{FOUNDER, Receipt, World},
};
use crate::{
    client::{Answer, Client, Failure, escape, items, text},
    kernel::now,
    network::name_of,
};

const SEND_ATTEMPTS: usize = 8;
/// Floods end when the room has this many events, which is more than the longest page of any API.
const MOST_RECEIPTS: usize = 600;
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
    /// Pairs of one sender's messages that their sync had in this order, which is not the order sent.
    pub overtakings: RefCell<Vec<[Id; 2]>>,
    /// The messages whose text a sync or a page has shown them, and when it first did.
    pub read: RefCell<BTreeMap<Id, Duration>>,
    /// The number of their latest message that was given an ID, and that ID.
    last_message: Cell<Option<(u64, Id)>>,
    deeds: Cell<u64>,
}

impl Person {
    pub(super) fn new(client: Client, role: Role) -> Self {
        let joins = Vec::from_iter((role == Role::Creator).then(now)).into();
        let (was_unsettled, picture, overtakings, read, last_message, deeds) = Default::default();
        Self { client, role, joins, was_unsettled, picture, overtakings, read, last_message, deeds }
    }

    pub(super) fn reads(&self, events: &[Value]) {
        for event in events.iter().filter(|event| event["content"].get("body").is_some()) {
            self.read.borrow_mut().entry(Id::of(&text(&event["event_id"]))).or_insert_with(now);
        }
    }

    /// The time since which they have been in the room beyond doubt, and their server has known it.
    pub(super) fn settled_since(&self, world: &World) -> Option<Duration> {
        let server = world.home_of(self);
        let remembered = self.joins.borrow().iter().copied().find(|&at| !server.has_lost(at, at));
        remembered.filter(|_| !self.was_unsettled.get())
    }

    /// Sends their last message again, as a client does that missed the answer. The client-server
    /// API's "Transaction identifiers" demands the same event ID, which only a lost disk excuses.
    /// Returns the failure, if the request failed.
    pub(super) async fn repeat_last_message(&self, world: &World) -> Result<Option<Failure>> {
        let has_forgotten = || !world.home_of(self).losses.borrow().is_empty();
        let Some((number, first)) = self.last_message.get().filter(|_| !has_forgotten()) else {
            return Ok(None);
        };
        let answer = self.send_message(world, number).await;
        if let Ok(answer) = &answer {
            let (again, me) = (Id::of(&text(&answer["event_id"])), &self.client.id);
            let is_right = again == first || has_forgotten();
            ensure!(is_right, "order: one transaction of {me} made both {first} and {again}");
            world.count("transactions repeated");
        }
        Ok(answer.err())
    }

    /// Sends a message beside whatever else they are doing, and so in no order with that. Gives its ID.
    pub(super) async fn remark(&self, world: &World) -> Result<String, Failure> {
        let (path, asked) = (format!("send/m.room.message/{}", self.next_number()), now());
        let answer = self.client.put(&world.path(&path), json!({ "body": "By the way" })).await?;
        let event = text(&answer["event_id"]);
        self.keep_receipt(world, Id::of(&event), asked);
        Ok(event)
    }

    fn next_number(&self) -> u64 {
        self.deeds.update(|count| count + 1);
        self.deeds.get()
    }

    fn keep_receipt(&self, world: &World, event: Id, asked: Duration) {
        let receipt = Receipt { event, origin: self.client.host, asked, answered: now() };
        world.receipts.borrow_mut().push(receipt);
        world.count("event IDs returned");
    }

    async fn send_message(&self, world: &World, number: u64) -> Answer {
        let content = json!({ "msgtype": "m.text", "body": "Hello", "number": number });
        self.client.put(&world.path(&format!("send/m.room.message/{number}")), content).await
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
    /// Send the last message again.
    Repeat,
    /// Say hundreds of things.
    Flood,
    Invite,
    Knock,
    SetJoinRule,
    SetVisibility,
    Redact,
}

const HABITS: [(Deed, u32); 11] = [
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
    (Deed::Repeat, 1),
];

/// What people also do in a seed with that twist.
const TWISTED_HABITS: [(Twist, Deed, u32); 7] = [
    (Twist::JoinRules, Deed::Invite, 8),
    (Twist::JoinRules, Deed::SetJoinRule, 4),
    (Twist::Visibility, Deed::SetVisibility, 4),
    (Twist::Quarrel, Deed::SetPower, 20),
    (Twist::Quarrel, Deed::Moderate("kick"), 4),
    (Twist::Flood, Deed::Flood, 3),
    (Twist::Redactions, Deed::Redact, 8),
];

/// Acts about once in every `pace` until the storm is over.
pub(super) async fn live(world: &World, me: &Person, pace: Duration, rng: StdRng) -> Result<()> {
    let mut life = Life { world, me, rng, number: 0 };
    let mut is_inside = me.role == Role::Creator || me.picture.borrow().is_joined;
    let (end, mut pause) = (world.storm_ends.get(), a_while(STORM, &mut life.rng));
    let twisted = TWISTED_HABITS.into_iter().filter(|&(twist, ..)| world.has(twist));
    let habits = Vec::from_iter(twisted.map(|(_, deed, weight)| (deed, weight)).chain(HABITS));
    while now() + pause < end {
        sleep(pause).await;
        let habit = habits.choose_weighted(&mut life.rng, |&(_, weight)| weight)?.0;
        let deed = match habit {
            Deed::SetJoinRule if !is_inside => Deed::Knock,
            _ if !is_inside => Deed::Join,
            Deed::Leave if me.role != Role::Drifter => Deed::Say,
            habit => habit,
        };
        pause = a_while(pace * 4, &mut life.rng);
        match deed {
            Deed::Repeat => _ = me.repeat_last_message(world).await?,
            Deed::Flood => life.flood().await?,
            _ => {}
        }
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
    for Person { client, .. } in world.living() {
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
    /// That of the deed which is being done.
    number: u64,
}

impl<'a> Life<'a> {
    async fn flood(&mut self) -> Result<()> {
        let room_left = MOST_RECEIPTS.saturating_sub(self.world.receipts.borrow().len());
        for _ in 0..self.rng.random_range(0..=room_left) {
            let is_full = self.world.receipts.borrow().len() >= MOST_RECEIPTS;
            if is_full || self.attempt(Deed::Say).await?.is_err() {
                break;
            }
        }
        Ok(())
    }

    async fn attempt(&mut self, deed: Deed) -> Result<Answer> {
        let (world, client, asked) = (self.world, &self.me.client, now());
        self.number = self.me.next_number();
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
            (Ok(body), Deed::ReadBack) => self.me.reads(items(&body["chunk"])),
            (Ok(body), _) => {
                let event = text(&body["event_id"]);
                tracing::info!("{id}: {deed:?} since {since:.3} is done {event}");
                if !event.is_empty() {
                    let event = Id::of(&event);
                    if matches!(deed, Deed::Say | Deed::Repeat | Deed::Flood) {
                        self.me.last_message.set(Some((self.number, event)));
                    }
                    self.me.keep_receipt(world, event, asked);
                }
            }
        }
        Ok(answer)
    }

    async fn perform(&mut self, deed: Deed) -> Answer {
        let (world, me, client) = (self.world, self.me, &self.me.client);
        let words = format!("{} {}", client.id, self.number);
        match deed {
            Deed::Join => self.join().await,
            Deed::Say | Deed::Repeat | Deed::Flood => self.say().await,
            Deed::Invite => {
                let guest = &self.anyone().client.id;
                tracing::info!("{} wants to invite {guest}", client.id);
                client.post(&world.path("invite"), json!({ "user_id": guest })).await
            }
            Deed::Knock => {
                client.post(&format!("/knock/{}?{}", world.room, self.via()), json!({})).await
            }
            Deed::SetJoinRule => {
                let mut rule = join_rule(world, &mut self.rng);
                // A repeated setting would be answered with the ID of the old event.
                rule["reason"] = words.into();
                tracing::info!("{} wants {}", client.id, rule["join_rule"]);
                client.put(&world.path("state/m.room.join_rules"), rule).await
            }
            Deed::SetVisibility => {
                let mut setting = visibility(&mut self.rng);
                setting["reason"] = words.into();
                tracing::info!("{} wants {setting}", client.id);
                client.put(&world.path("state/m.room.history_visibility"), setting).await
            }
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
            Deed::Redact => {
                let target = me.picture.borrow().timeline.choose(&mut self.rng.fork()).cloned();
                let Some(target) = target else { return Ok(Value::Null) };
                tracing::info!("{} wants to redact {target}", client.id);
                let path = format!("redact/{}/{}", escape(&target), self.number);
                client.put(&world.path(&path), json!({})).await
            }
            Deed::ListMembers => client.get(&world.path("members")).await,
            Deed::ReadBack => client.get(&world.path("messages?dir=b&limit=30")).await,
        }
    }

    fn anyone(&mut self) -> &'a Person {
        &self.world.people[self.rng.random_range(1..self.world.people.len())]
    }

    /// Servers that have been in the room, whether or not they still are. A liar comes first, and
    /// then a witness is named too.
    fn via(&mut self) -> String {
        let guides = [self.anyone(), self.anyone()].into_iter();
        let guides = guides.filter(|guide| !guide.joins.borrow().is_empty());
        let mut via: Vec<_> = guides.map(|guide| guide.client.host).collect();
        if self.rng.random_bool(0.3) || via.is_empty() {
            via.push(FOUNDER);
        }
        if let Some(liar) = self.world.servers.iter().find(|server| server.liar.is_some()) {
            via.insert(0, liar.host);
            via.extend(self.world.witnesses().first());
        }
        Vec::from_iter(via.into_iter().map(|host| format!("via={}", name_of(host)))).join("&")
    }

    async fn join(&mut self) -> Answer {
        let (world, client, via) = (self.world, &self.me.client, self.via());
        tracing::info!("{} wants to join {via}", client.id);
        let answer = client.post(&format!("/join/{}?{via}", world.room), json!({})).await?;
        self.me.joins.borrow_mut().push(now());
        world.count("joins");
        Ok(answer)
    }

    /// Retries under the same transaction ID, as a client should.
    async fn say(&self) -> Answer {
        for _ in 1..SEND_ATTEMPTS {
            match self.me.send_message(self.world, self.number).await {
                Err(failure) if !Failure::is_final(&failure) => sleep(PAUSE_BEFORE_RETRY).await,
                answer => return answer,
            }
        }
        self.me.send_message(self.world, self.number).await
    }
}
