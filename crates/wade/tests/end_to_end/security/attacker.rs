//! What a hostile server does with its own key, in a room of version 12.

use futures_util::future::join_all;
use ruma::{
    MilliSecondsSinceUnixEpoch, TransactionId,
    api::federation::transactions::send_transaction_message::v1 as send,
};
use serde_json::{Value, json, value::RawValue};

use crate::harness::{Answer, Puppet, Server, User, Victim, World};

/// An event's ID and its JSON.
pub(crate) type Signed = (String, Box<RawValue>);

/// Names are free, so an attacker has as many as it likes.
pub(crate) async fn names(world: &World, count: usize) -> Vec<Puppet> {
    join_all((0..count).map(|_| Puppet::new(world))).await
}

/// The ID of an event that does not exist.
pub(crate) fn invented_id() -> String {
    format!("${:042}A", rand::random::<u128>())
}

/// A message from the puppet's user that cites nothing, with `fields` in place of its own.
pub(crate) fn event(by: &Puppet, room: &str, fields: Value) -> Signed {
    let mut event = json!({
        "type": "m.room.message",
        "room_id": room,
        "sender": by.user(),
        "content": { "body": TransactionId::new() },
        "auth_events": [],
        "prev_events": [],
        "depth": 1000,
        "origin_server_ts": MilliSecondsSinceUnixEpoch::now(),
    });
    event.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    let (id, json) = by.sign(&json!({ "room_version": "12", "event": event }));
    (id.into(), json)
}

pub(crate) async fn push(
    by: &Puppet,
    to: &str,
    events: impl IntoIterator<Item = Signed>,
) -> Answer {
    let (origin, now) = (by.identity.server_name.clone(), MilliSecondsSinceUnixEpoch::now());
    let mut request = send::Request::new(TransactionId::new(), origin, now);
    request.pdus = events.into_iter().map(|(_, json)| json).collect();
    by.ask(to, request).await
}

/// Pushes transactions of `batch` events until one is refused, and says how many events were taken.
/// It gives up once `at_most` have been.
pub(crate) async fn until_refused(
    by: &Puppet,
    victim: &Victim,
    (batch, at_most): (usize, usize),
    make: impl Fn() -> Signed,
) -> usize {
    let mut taken = 0;
    while taken < at_most {
        let answer = push(by, victim.server.name(), (0..batch).map(|_| make())).await;
        if answer.status != 200 {
            answer.refused(429, "M_LIMIT_EXCEEDED");
            break;
        }
        taken += batch;
    }
    taken
}

/// A server that has joined a room, and knows what its events must cite.
pub(crate) struct Member {
    pub(crate) server: Puppet,
    pub(crate) join: String,
    /// The power levels and the join rules.
    pub(crate) rules: [String; 2],
}

impl Member {
    pub(crate) async fn join(victim: &Victim) -> Self {
        let server = Puppet::new(&victim.world).await;
        Self::join_through(server, &victim.server, &victim.ada, &victim.room).await
    }

    /// `ada` is a member on `resident`.
    pub(crate) async fn join_through(
        server: Puppet,
        resident: &Server,
        ada: &User,
        room: &str,
    ) -> Self {
        let via = resident.name();
        let template = server.make_join(room, via).await.ok();
        let request = server.send_join(room, &template);
        let join = request.event_id.to_string();
        server.ask(via, request).await.ok();
        let state = ada.state(room).await;
        let of = |kind: &str| state[&(kind.to_owned(), String::new())].clone();
        Self { server, join, rules: [of("m.room.power_levels"), of("m.room.join_rules")] }
    }

    /// Another join, which cites the first whatever has happened since.
    pub(crate) fn join_again(&self, room: &str, parent: &str) -> Signed {
        let fields = json!({
            "type": "m.room.member", "state_key": self.server.user(),
            "content": { "membership": "join" },
            "auth_events": [self.join, self.rules[0], self.rules[1]], "prev_events": [parent],
        });
        event(&self.server, room, fields)
    }

    /// A message that passes its auth events.
    pub(crate) fn message(&self, room: &str, parents: &[String], body: &str) -> Signed {
        let (auth, content) = ([&self.join, &self.rules[0]], json!({ "body": body }));
        let fields = json!({ "auth_events": auth, "prev_events": parents, "content": content });
        event(&self.server, room, fields)
    }
}
