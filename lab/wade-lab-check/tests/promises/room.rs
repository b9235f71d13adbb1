//! Hand-made events. They are unsigned, since the checker leaves signatures to the servers.

use std::collections::BTreeMap;

use ruma::{RoomVersionId, signatures::reference_hash};
use serde_json::{Value, json};
use wade_lab_check::history::Id;

pub(crate) const MEMBER: &str = "m.room.member";
pub(crate) const POWER: &str = "m.room.power_levels";
pub(crate) const TOPIC: &str = "m.room.topic";

/// One server's view of the room: the events it would cite, and the state it would take auth events from.
#[derive(Clone, Default)]
pub(crate) struct Branch {
    pub heads: Vec<String>,
    pub state: BTreeMap<(String, String), String>,
}

impl Branch {
    pub(crate) fn ids(&self) -> Vec<Id> {
        self.state.values().map(|id| Id::of(id)).collect()
    }

    pub(crate) fn get(&self, kind: &str, key: &str) -> Option<&String> {
        self.state.get(&(kind.to_owned(), key.to_owned()))
    }
}

pub(crate) struct Events {
    pub version: RoomVersionId,
    pub room_id: String,
    pub pdus: Vec<(Id, Value)>,
}

impl Events {
    /// A public room made by `@alice:hub`, in which members may set the topic.
    pub(crate) fn found(version: RoomVersionId) -> (Self, Branch) {
        let mut events = Self { version, room_id: "!room:hub".into(), pdus: Vec::new() };
        let (mut branch, alice) = (Branch::default(), "@alice:hub");
        let create = json!({ "room_version": events.version, "creator": alice });
        events.state(&mut branch, alice, ("m.room.create", ""), create);
        if events.version == RoomVersionId::V12 {
            events.room_id = branch.heads[0].replace('$', "!");
        }
        events.member(&mut branch, alice, alice, "join");
        let levels = events.levels(&[]);
        events.state(&mut branch, alice, (POWER, ""), levels);
        events.state(
            &mut branch,
            alice,
            ("m.room.join_rules", ""),
            json!({ "join_rule": "public" }),
        );
        (events, branch)
    }

    pub(crate) fn levels(&self, users: &[(&str, i64)]) -> Value {
        let creator = (self.version != RoomVersionId::V12).then_some(("@alice:hub", 100));
        let users: BTreeMap<_, _> = users.iter().copied().chain(creator).collect();
        json!({ "users": users, "events": { TOPIC: 0, POWER: 40 } })
    }

    pub(crate) fn message(&mut self, on: &mut Branch, sender: &str) -> Id {
        self.of_type(on, sender, "m.room.message")
    }

    pub(crate) fn of_type(&mut self, on: &mut Branch, sender: &str, kind: &str) -> Id {
        self.add(on, json!({ "type": kind, "sender": sender, "content": {} }))
    }

    pub(crate) fn topic(&mut self, on: &mut Branch, sender: &str) -> Id {
        self.state(on, sender, (TOPIC, ""), json!({ "topic": "Soldering" }))
    }

    pub(crate) fn member(
        &mut self,
        on: &mut Branch,
        sender: &str,
        user: &str,
        membership: &str,
    ) -> Id {
        self.state(on, sender, (MEMBER, user), json!({ "membership": membership }))
    }

    pub(crate) fn state(
        &mut self,
        on: &mut Branch,
        sender: &str,
        (kind, key): (&str, &str),
        content: Value,
    ) -> Id {
        let id = self.add(
            on,
            json!({ "type": kind, "state_key": key, "sender": sender, "content": content }),
        );
        on.state.insert((kind.into(), key.into()), on.heads[0].clone());
        id
    }

    fn add(&mut self, on: &mut Branch, mut pdu: Value) -> Id {
        let v12 = self.version == RoomVersionId::V12;
        let text = |name: &str| pdu[name].as_str().unwrap_or_default();
        let mut cited = vec![(POWER, ""), (MEMBER, text("sender"))];
        cited.extend((text("type") == MEMBER).then_some((MEMBER, text("state_key"))));
        cited.extend((pdu["content"]["membership"] == "join").then_some(("m.room.join_rules", "")));
        cited.extend((!v12).then_some(("m.room.create", "")));
        cited.dedup();
        pdu["auth_events"] =
            cited.into_iter().filter_map(|(kind, key)| on.get(kind, key)).cloned().collect();
        pdu["prev_events"] = json!(on.heads);
        pdu["origin_server_ts"] = self.pdus.len().into();
        if !(v12 && self.pdus.is_empty()) {
            pdu["room_id"] = self.room_id.as_str().into();
        }
        let object = serde_json::from_value(pdu.clone()).expect("it is canonical");
        let rules = self.version.rules().expect("the version is known");
        let id = format!("${}", reference_hash(&object, &rules).expect("it is small"));
        self.pdus.push((Id::of(&id), pdu));
        on.heads = vec![id];
        Id::of(&on.heads[0])
    }
}
