//! An old topic wins if it is merged, since the sender of the newer one has been kicked. No server that
//! joined before it says whether it is a head, so only history can tell a latecomer.

use serde_json::json;

use super::{Pen, converge, pdu, promote, public_room, push};
use crate::harness::{Puppet, Speaks, World, eventually};

#[derive(Clone, Copy, PartialEq)]
enum OldTopic {
    Head,
    AncestorOfTheJoin,
}

#[tokio::test]
async fn an_overtaken_change_on_a_shallow_branch_counts_though_no_witness_names_it() {
    a_latecomer_is_pushed(OldTopic::Head).await;
}

#[tokio::test]
async fn a_replaced_change_that_is_pushed_again_is_found_to_be_an_ancestor() {
    a_latecomer_is_pushed(OldTopic::AncestorOfTheJoin).await;
}

async fn a_latecomer_is_pushed(old_topic: OldTopic) {
    let world = World::new();
    let ((mut hub, gate), home, author) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    hub.stop().await;
    hub.set("federation.repair", false).start().await;
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), hub.user("cleo"), home.user("bob"));
    for user in [author.user().as_str(), &cleo.id, &bob.id] {
        promote(&ada, &room, user).await;
    }
    let pen = Pen::of(&author, &hub, &ada, &room).await.at_depth(15);
    let mut last = ada.say(&room, "Welcome").await;
    let old = pen.event("m.room.topic", Some(""), json!({ "topic": "Soldering" }), &last);
    if old_topic == OldTopic::AncestorOfTheJoin {
        push(&author, &hub, &[pdu(&old)]).await.ok();
        last = old.id().to_string();
    }
    // That is more history than a server fetches unasked.
    for first in (100..2400).step_by(50) {
        let pdus = Vec::from_iter((first..first + 50).map(|depth| {
            let event = pen.clone().at_depth(depth).message("And so on", &last);
            last = event.id().to_string();
            pdu(&event)
        }));
        push(&author, &hub, &pdus).await.ok();
    }
    cleo.join(&room, hub.name()).await;
    let new = cleo.set_state(&room, "m.room.topic", json!({ "topic": "Knitting" })).await;
    ada.act(&room, "kick", &cleo).await.ok();
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    // A plain server's heads are asked for in that way.
    gate.forbid(&["/make_join/"]);

    for server in [&hub, &home] {
        push(&author, server, &[pdu(&old)]).await.ok();
    }

    let counts = async |topic: &str| bob.state(&room).await.values().any(|id| id == topic);
    if old_topic == OldTopic::Head {
        home.logs("descent=No").await;
        eventually("it counts", async || counts(old.id().as_str()).await.then_some(())).await;
    } else {
        home.logs("descent=Yes").await;
        assert!(counts(&new).await);
    }
}
