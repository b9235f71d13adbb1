//! Events that Synapse cannot store. To build on one would cut every Synapse off from the room.

use serde_json::{Value, json};
use wade_graph::MAX_PDU_BYTES;

use crate::{
    harness::{Puppet, Server, User, World, escape, eventually},
    joining::{Pen, pdu, push},
};

/// A member who has each kind of such an event taken by `hub`, if it will.
pub(crate) struct Vandal<'a> {
    puppet: &'a Puppet,
    hub: &'a Server,
    pen: Pen<'a>,
    /// It cites the join rules, as a member event must.
    member_pen: Pen<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Deed {
    LargestMessage,
    LargestProfile,
    NumberForLabels,
    SameLabelTwice,
    SameParentTwice,
    NumberInHashes,
    NumberInSignatures,
    RedactsAnObject,
    RedactsANul,
    LongLabel,
    LongReaction,
    NulInRelation,
    NulInType,
}

impl Deed {
    pub(crate) const ALL: [Self; 13] = [
        Self::LargestMessage,
        Self::LargestProfile,
        Self::NumberForLabels,
        Self::SameLabelTwice,
        Self::SameParentTwice,
        Self::NumberInHashes,
        Self::NumberInSignatures,
        Self::RedactsAnObject,
        Self::RedactsANul,
        Self::LongLabel,
        Self::LongReaction,
        Self::NulInRelation,
        Self::NulInType,
    ];
}

impl<'a> Vandal<'a> {
    pub(crate) async fn joining(
        puppet: &'a Puppet,
        hub: &'a Server,
        ada: &User,
        room: &str,
    ) -> Self {
        let pen = Pen::of(puppet, hub, ada, room).await;
        Self { puppet, hub, member_pen: pen.clone().citing_join_rules(ada).await, pen }
    }

    /// Gives the event's ID.
    pub(crate) async fn commit(&self, deed: Deed, parent: &str) -> String {
        let (id, event) = self.sign(deed, parent);
        push(self.puppet, self.hub, &[event]).await.ok();
        id
    }

    /// Only serves the event, and pushes a change of profile that rests on it. Gives both IDs.
    pub(crate) async fn build_on(&self, deed: Deed, parent: &str) -> (String, String) {
        let id = self.serve(deed, parent).await;
        let (user, profile) = (self.puppet.user(), json!({ "membership": "join" }));
        let child = self.member_pen.event("m.room.member", Some(user.as_str()), profile, &id);
        push(self.puppet, self.hub, &[pdu(&child)]).await.ok();
        (id, child.id().to_string())
    }

    /// Only serves the event, and pushes a message that cites it as an auth event. Gives that one's ID.
    async fn cite(&self, deed: Deed, parent: &str) -> String {
        let id = self.serve(deed, parent).await;
        let mut message = pdu(&self.pen.message("Hello", parent));
        message["auth_events"][1] = json!(id);
        let (id, message) = self.puppet.sign(&json!({ "room_version": "12", "event": message }));
        push(self.puppet, self.hub, &[json!(message)]).await.ok();
        id.into()
    }

    async fn serve(&self, deed: Deed, parent: &str) -> String {
        let (id, event) = self.sign(deed, parent);
        let body = json!({ "origin": self.puppet.name(), "pdus": [event] }).to_string();
        self.puppet.put(self.puppet.name(), "/_matrix/federation/v1/send/1", body).await.ok();
        id
    }

    fn sign(&self, deed: Deed, parent: &str) -> (String, Value) {
        let (user, profile) = (self.puppet.user(), json!({ "membership": "join", "padding": "" }));
        let mut event = pdu(&match deed {
            Deed::LargestMessage
            | Deed::RedactsAnObject
            | Deed::RedactsANul
            | Deed::LongReaction
            | Deed::NulInType => {
                self.pen.event("m.room.message", None, json!({ "padding": "" }), parent)
            }
            _ => self.member_pen.event("m.room.member", Some(user.as_str()), profile, parent),
        });
        let padding =
            |free: usize| json!("x".repeat(MAX_PDU_BYTES - free - event.to_string().len()));
        match deed {
            Deed::LargestMessage => event["content"]["padding"] = padding(13),
            Deed::LargestProfile => event["content"]["padding"] = padding(76),
            Deed::NumberForLabels => event["content"]["org.matrix.labels"] = json!(5),
            Deed::SameLabelTwice => event["content"]["org.matrix.labels"] = json!(["a", "a"]),
            Deed::SameParentTwice => event["prev_events"] = json!([parent, parent]),
            Deed::NumberInHashes => event["hashes"]["x"] = json!(5),
            Deed::NumberInSignatures => event["signatures"]["x"] = json!({ "y": 5 }),
            Deed::RedactsAnObject => {
                event["type"] = json!("m.room.redaction");
                event["content"]["redacts"] = json!({});
            }
            Deed::RedactsANul => {
                event["type"] = json!("m.room.redaction");
                event["content"]["redacts"] = json!("$\0");
            }
            Deed::LongLabel => event["content"]["org.matrix.labels"] = json!(["x".repeat(3000)]),
            Deed::LongReaction => event["content"]["m.relates_to"] = reaction(&"x".repeat(3000)),
            Deed::NulInRelation => event["content"]["m.relates_to"] = reaction("\0"),
            Deed::NulInType => event["type"] = json!("x\0"),
        }
        let (id, event) = self.puppet.sign(&json!({ "room_version": "12", "event": event }));
        (id.into(), json!(event))
    }
}

fn reaction(key: &str) -> Value {
    json!({ "rel_type": "m.annotation", "event_id": "$x", "key": key })
}

#[tokio::test]
async fn a_peers_event_that_synapse_cannot_store_is_dropped_or_mended() {
    let world = World::new();
    let (hub, puppet) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = hub.user("ada").await;
    let room = &ada.create_public_room().await;
    let vandal = Vandal::joining(&puppet, &hub, &ada, room).await;

    for deed in Deed::ALL {
        let id = vandal.commit(deed, &ada.say(room, "Hello").await).await;
        let shown = ada.event(room, &escape(&id)).await;
        match deed {
            Deed::LargestProfile => {
                assert_eq!(shown.ok()["content"], json!({ "membership": "join" }))
            }
            Deed::NumberInSignatures => assert_eq!(shown.status, 200),
            _ => assert_eq!(shown.status, 404, "{deed:?}"),
        }
    }
}

/// Other servers accept such events, and so did earlier versions of this one.
#[tokio::test]
async fn an_unstorable_event_that_others_have_built_on_is_taken_in_its_redacted_form() {
    let world = World::new();
    let (hub, puppet) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = hub.user("ada").await;
    let room = &ada.create_public_room().await;
    let vandal = Vandal::joining(&puppet, &hub, &ada, room).await;

    let (id, child) = vandal.build_on(Deed::NumberForLabels, &ada.say(room, "Hello").await).await;

    let slot = ("m.room.member".to_owned(), puppet.user().to_string());
    eventually("its child counts", async || (ada.state(room).await[&slot] == child).then_some(()))
        .await;
    let shown = ada.event(room, &escape(&id)).await.ok();
    assert_eq!(shown["content"], json!({ "membership": "join" }));
}

#[tokio::test]
async fn the_room_goes_on_without_a_cited_one_that_redaction_does_not_mend() {
    let world = World::new();
    let (hub, puppet) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = hub.user("ada").await;
    let room = &ada.create_public_room().await;
    let vandal = Vandal::joining(&puppet, &hub, &ada, room).await;

    let message = vandal.cite(Deed::SameParentTwice, &ada.say(room, "Hello").await).await;

    ada.sees(room, &message).await;
}

#[tokio::test]
async fn we_sign_no_event_that_synapse_cannot_store() {
    let hub = World::new().wade().await;
    let ada = hub.user("ada").await;
    let room = &ada.create_public_room().await;
    let path = format!("/rooms/{room}/state/m.room.member/{}", escape(&ada.id));
    let set = async |name: &str, value: Value| {
        ada.put(&path, json!({ "membership": "join", name: value })).await.status
    };

    for labels in [json!(5), json!([{}]), json!(["a", "a"]), json!("aa"), json!(["\0"])] {
        assert_eq!(set("org.matrix.labels", labels).await, 400);
    }
    assert_eq!(set("org.matrix.labels", json!(["a", "b"])).await, 200);
    assert_eq!(set("org.matrix.labels", json!(["x".repeat(3000)])).await, 400);
    assert_eq!(set("m.relates_to", reaction(&"x".repeat(3000))).await, 400);
    assert_eq!(set("m.relates_to", reaction("\0")).await, 400);
    assert_eq!(set("m.relates_to", reaction(&"👍".repeat(500))).await, 200);
    assert_eq!(ada.put(&format!("/rooms/{room}/state/x/a%00"), json!({})).await.status, 400);
    assert_eq!(set("padding", json!("x".repeat(MAX_PDU_BYTES - 1000))).await, 413);
    assert_eq!(set("padding", json!("x".repeat(MAX_PDU_BYTES - 1500))).await, 200);
}
