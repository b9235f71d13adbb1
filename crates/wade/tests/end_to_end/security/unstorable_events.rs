//! Events that Synapse cannot store. To build on one would cut every Synapse off from the room.

use serde_json::{Value, json};
use wade_graph::MAX_PDU_BYTES;

use crate::{
    harness::{Puppet, Server, User, World, escape},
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
}

impl Deed {
    pub(crate) const ALL: [Self; 8] = [
        Self::LargestMessage,
        Self::LargestProfile,
        Self::NumberForLabels,
        Self::SameLabelTwice,
        Self::SameParentTwice,
        Self::NumberInHashes,
        Self::NumberInSignatures,
        Self::RedactsAnObject,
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
        let (user, profile) = (self.puppet.user(), json!({ "membership": "join", "padding": "" }));
        let mut event = pdu(&match deed {
            Deed::LargestMessage | Deed::RedactsAnObject => {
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
        }
        let (id, event) = self.puppet.sign(&json!({ "room_version": "12", "event": event }));
        push(self.puppet, self.hub, &[json!(event)]).await.ok();
        id.into()
    }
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
    assert_eq!(set("padding", json!("x".repeat(MAX_PDU_BYTES - 1000))).await, 413);
    assert_eq!(set("padding", json!("x".repeat(MAX_PDU_BYTES - 1500))).await, 200);
}
