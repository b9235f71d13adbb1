//! Wade as the server that joins, and that must then keep up with the room.

mod blank_copies;
mod boundary_events;
mod crashes;
mod disputed_invites;
mod doors;
mod false_keys;
mod fast_join;
mod history;
mod history_gaps;
mod keys;
mod leaving;
mod left_out_branches;
mod lies;
mod lost_residents;
mod lost_settings;
mod missed_redactions;
mod old_rooms;
mod overtaken;
mod overtaken_changes;
pub(crate) mod plain_residents;
mod plain_screen;
mod primers;
mod redacted_copies;
mod resync;
mod returning;
mod routes;
mod second_hand_keys;
mod snapshots;
mod stalled_senders;
mod stripped_state;
mod told_states;
mod transactions;
mod unfinished;
mod unverified;
mod upheavals;
mod withheld;
mod withheld_state;

use ruma::{
    MilliSecondsSinceUnixEpoch, TransactionId,
    api::federation::transactions::send_transaction_message::v1 as send,
};
use serde_json::{Value, json, value::to_raw_value};
use wade_graph::{Citations, Draft, Identity, RoomVersion, Verified};

use crate::harness::{Answer, Puppet, Server, User, escape, eventually};

/// A public room with a name, so that a partial join learns of no member but the creator.
pub(crate) async fn public_room(hub: &Server) -> (User, String) {
    let ada = hub.user("ada").await;
    let options = json!({ "preset": "public_chat", "name": "Workshop", "room_version": "12" });
    let room = ada.create_room(options).await;
    for name in ["dora", "emil", "fay"] {
        hub.user(name).await.join(&room, hub.name()).await;
    }
    (ada, room)
}

/// Signs events as one user, citing the state as it was when the pen was made.
#[derive(Clone)]
pub(crate) struct Pen<'a> {
    identity: &'a Identity,
    sender: String,
    room: String,
    auth_events: Vec<String>,
    depth: u64,
    /// Without one, each event has the time at which it is signed.
    date: Option<MilliSecondsSinceUnixEpoch>,
}

impl<'a> Pen<'a> {
    /// Signs with any key, in the name of `sender`, whose membership `member` can see.
    pub(crate) async fn forging(
        identity: &'a Identity,
        sender: &str,
        member: &User,
        room: &str,
    ) -> Self {
        let state = member.state(room).await;
        let cites = [("m.room.power_levels", ""), ("m.room.member", sender)];
        let cites = cites.iter().filter_map(|&(kind, key)| state.get(&(kind.into(), key.into())));
        let (sender, room) = (sender.to_owned(), room.to_owned());
        Self {
            identity,
            sender,
            room,
            auth_events: cites.cloned().collect(),
            depth: 1000,
            date: None,
        }
    }

    /// Cites `event` in place of the power levels.
    pub(crate) fn under_levels(mut self, event: &Verified) -> Self {
        self.auth_events[0] = event.id().to_string();
        self
    }

    pub(crate) fn of_user(self, sender: &str) -> Self {
        Self { sender: sender.to_owned(), ..self }
    }

    pub(crate) fn also_citing(mut self, event: &Verified) -> Self {
        self.auth_events.push(event.id().to_string());
        self
    }

    /// Joins the puppet's user to the room.
    pub(crate) async fn of(puppet: &'a Puppet, hub: &Server, member: &User, room: &str) -> Self {
        puppet.join(room, hub.name()).await;
        let sender = puppet.user().to_string();
        let cites = [("m.room.power_levels", ""), ("m.room.member", &sender)];
        let auth_events = state_ids(member, room, &cites).await;
        Self {
            identity: &puppet.identity,
            sender,
            room: room.to_owned(),
            auth_events,
            depth: 1000,
            date: None,
        }
    }

    pub(crate) fn at_depth(self, depth: u64) -> Self {
        Self { depth, ..self }
    }

    pub(crate) fn dated(self, date: MilliSecondsSinceUnixEpoch) -> Self {
        Self { date: Some(date), ..self }
    }

    /// As a member event must.
    pub(crate) async fn citing_join_rules(mut self, member: &User) -> Self {
        self.auth_events.extend(state_ids(member, &self.room, &[("m.room.join_rules", "")]).await);
        self
    }

    /// For an event that is about `target`.
    pub(crate) async fn citing(mut self, member: &User, target: &str) -> Self {
        self.auth_events.extend(state_ids(member, &self.room, &[("m.room.member", target)]).await);
        self
    }

    pub(crate) fn message(&self, text: &str, parent: &str) -> Verified {
        self.event("m.room.message", None, json!({ "msgtype": "m.text", "body": text }), parent)
    }

    pub(crate) fn event(
        &self,
        kind: &str,
        state_key: Option<&str>,
        content: Value,
        parent: &str,
    ) -> Verified {
        self.merge(kind, state_key, content, &[parent])
    }

    /// An event with any number of parents.
    pub(crate) fn merge(
        &self,
        kind: &str,
        state_key: Option<&str>,
        content: Value,
        parents: &[&str],
    ) -> Verified {
        let draft = Draft {
            sender: self.sender.parse().unwrap(),
            kind: kind.into(),
            state_key: state_key.map(str::to_owned),
            content: serde_json::from_value(content).unwrap(),
        };
        let citations = Citations {
            prev_events: parents.iter().map(|id| id.parse().unwrap()).collect(),
            auth_events: self.auth_events.iter().map(|id| id.parse().unwrap()).collect(),
            depth: self.depth,
            origin_server_ts: self.date.unwrap_or_else(MilliSecondsSinceUnixEpoch::now),
        };
        let room = self.room.as_str().try_into().unwrap();
        draft.sign(RoomVersion::V12, Some(room), &citations, self.identity).unwrap()
    }
}

async fn state_ids(member: &User, room: &str, slots: &[(&str, &str)]) -> Vec<String> {
    let state = member.state(room).await;
    slots.iter().map(|&(kind, key)| state[&(kind.to_owned(), key.to_owned())].clone()).collect()
}

pub(crate) async fn push(from: &Puppet, to: &Server, pdus: &[Value]) -> Answer {
    let (origin, now) = (from.identity.server_name.clone(), MilliSecondsSinceUnixEpoch::now());
    let mut request = send::Request::new(TransactionId::new(), origin, now);
    request.pdus = pdus.iter().map(|pdu| to_raw_value(pdu).unwrap()).collect();
    from.ask(to.name(), request).await
}

pub(crate) fn pdu(event: &Verified) -> Value {
    json!(event.json())
}

/// The bodies of all the messages that `user` can scroll back to, oldest first.
pub(crate) async fn scroll_back(user: &User, room: &str) -> Vec<String> {
    let (mut bodies, mut from) = (Vec::new(), String::new());
    loop {
        let page = user.get(&format!("/rooms/{room}/messages?dir=b&limit=50{from}")).await.ok();
        let events = page["chunk"].as_array().unwrap().iter();
        bodies.extend(events.filter_map(|event| event["content"]["body"].as_str()).map(Into::into));
        match page["end"].as_str() {
            Some(end) => from = format!("&from={}", escape(end)),
            None => return bodies.into_iter().rev().collect(),
        }
    }
}

/// Waits until two members' servers have full state, and the same.
pub(crate) async fn converge(one: &User, other: &User, room: &str) {
    let path = format!("/rooms/{room}/state");
    let same = async || {
        let is_full = one.get(&path).await.status == 200 && other.get(&path).await.status == 200;
        (is_full && one.state(room).await == other.state(room).await).then_some(())
    };
    eventually(&format!("{} and {} have the same state", one.id, other.id), same).await;
}

/// Makes `user` a moderator, and their server a witness.
pub(crate) async fn promote(admin: &User, room: &str, user: &str) -> String {
    let mut levels = admin.content(room, "m.room.power_levels").await.ok();
    levels["users"][user] = 50.into();
    admin.set_state(room, "m.room.power_levels", levels).await
}

pub(crate) async fn is_partial(user: &User, room: &str) -> bool {
    user.sync(None).await["rooms"]["join"][room]["org.riverbendcommons.partial_state"] == true
}

/// Waits for full state, and says whether it is flagged.
pub(crate) async fn is_interim(user: &User, room: &str) -> bool {
    let answer = user.get(&format!("/rooms/{room}/state")).await;
    answer.status != 200 || answer.headers.contains_key("org.riverbendcommons.interim_state")
}

pub(crate) async fn until_unflagged(user: &User, room: &str) {
    let is_final = async || (!is_interim(user, room).await).then_some(());
    eventually(&format!("the state of {} is not flagged", user.id), is_final).await;
}

pub(crate) async fn has_membership(witness: &User, room: &str, user: &User, membership: &str) {
    let path = format!("/rooms/{room}/state/m.room.member/{}", escape(&user.id));
    let check = async || (witness.get(&path).await.body["membership"] == membership).then_some(());
    eventually(&format!("{} is {membership}", user.id), check).await;
}
