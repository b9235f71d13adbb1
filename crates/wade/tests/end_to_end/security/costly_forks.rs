//! Events whose parents are chosen to make state resolution costly.

use std::time::Duration;

use serde_json::json;
use wade_protocol::heads;

use super::attacker::{Member, Signed, event, push, until_refused};
use crate::{
    harness::{Puppet, Speaks, Victim, World, eventually},
    joining::{self, Pen, converge, pdu, promote, public_room},
};

/// The join of yet another user of the member's server.
pub(super) fn another_join(member: &Member, room: &str, parent: &str, depth: usize) -> Signed {
    let user = format!("@{}:{}", rand::random::<u64>(), member.server.name());
    let fields = json!({
        "type": "m.room.member", "sender": user, "state_key": user, "depth": depth,
        "content": { "membership": "join" }, "auth_events": member.rules, "prev_events": [parent],
    });
    event(&member.server, room, fields)
}

/// Each merge would set the whole state against an empty one, or against one from long ago.
#[tokio::test]
async fn merges_of_the_present_with_nothing_or_with_the_distant_past_hold_up_nobody() {
    let victim = Victim::new().await;
    let Victim { world, server, bobs_server, room, ada, bob, .. } = &victim;
    let (outsider, member) = tokio::join!(Puppet::new(world), Member::join(&victim));
    let mut head = ada.say(room, "Go on").await;
    bob.sees(room, &head).await;
    let crowd = Vec::from_iter((1000..3000).map(|depth| {
        let join = another_join(&member, room, &head, depth);
        head.clone_from(&join.0);
        join
    }));
    for (joins, to) in crowd.chunks(50).flat_map(|it| [(it, server), (it, bobs_server)]) {
        push(&member.server, to.name(), joins.to_vec()).await.ok();
    }
    bob.sees(room, &ada.say(room, "What a crowd").await).await;

    let attack = async {
        for _ in 0..20 {
            let root = event(&outsider, room, json!({}));
            let merge = event(&outsider, room, json!({ "prev_events": [root.0, head] }));
            push(&outsider, server.name(), [root, merge]).await.ok();

            let old = another_join(&member, room, &member.join, 3000);
            let merge = member.message(room, &[old.0.clone(), head.clone()], "Remember?");
            for to in [server, bobs_server] {
                push(&member.server, to.name(), [old.clone(), merge.clone()]).await.ok();
            }
        }
    };
    victim.withstands(attack).await;
}

#[tokio::test]
async fn twenty_thousand_joins_on_one_parent_hold_up_nobody() {
    let victim = Victim::new().await;
    let (member, room) = (Member::join(&victim).await, &victim.room);
    let parent = victim.ada.say(room, "Go on").await;
    let join = || another_join(&member, room, &parent, 1000);
    victim.withstands(until_refused(&member.server, &victim, (50, 20_000), join)).await;
}

#[tokio::test]
async fn servers_soon_agree_on_more_heads_than_they_take_in_at_once() {
    let victim = Victim::new().await;
    let Victim { server, bobs_server, room, ada, bob, .. } = &victim;
    let member = Member::join(&victim).await;
    let parent = ada.say(room, "Go on").await;
    bob.sees(room, &parent).await;
    let mut joins = Vec::from_iter((0..1200).map(|_| another_join(&member, room, &parent, 1000)));
    let all = ada.state(room).await.len() + joins.len();

    for to in [server, bobs_server] {
        for some in joins.chunks(50) {
            push(&member.server, to.name(), some.to_vec()).await.ok();
        }
        joins.reverse();
    }

    for user in [ada, bob] {
        let has_all = async || (user.state(room).await.len() == all).then_some(());
        eventually("every join counts", has_all).await;
    }
}

/// Bob may not send, so his server cannot merge the heads.
#[tokio::test]
async fn the_state_is_flagged_while_there_is_a_crowd_of_heads() {
    const FLAG: &str = "org.riverbendcommons.interim_state";
    let mut victim = Victim::new().await;
    let (ada, room) = (&victim.ada, &victim.room);
    let parent = ada.set_state(room, "m.room.power_levels", json!({ "events_default": 50 })).await;
    let member = Member::join(&victim).await;
    victim.bob.sees(room, &parent).await;
    victim.server.kill();
    let Victim { bobs_server, room, bob, .. } = &victim;
    let paths = ["members", "joined_members", "state", "state/m.room.join_rules"];
    let is_flagged =
        async |path| bob.get(&format!("/rooms/{room}/{path}")).await.headers.contains_key(FLAG);
    eventually("the state is at rest", async || (!is_flagged("state").await).then_some(())).await;

    for _ in 0..3 {
        let joins = (0..50).map(|_| another_join(&member, room, &parent, 1000));
        push(&member.server, bobs_server.name(), joins).await.ok();
    }

    eventually("the joins are heads", async || is_flagged("state").await.then_some(())).await;
    for path in paths {
        assert!(is_flagged(path).await, "{path}");
    }
    assert_eq!(bob.sync(None).await["rooms"]["join"][room][FLAG], true);
}

/// The only server that joined before the branch is gone, and has not given us the history.
#[tokio::test]
async fn a_latecomer_merges_a_shallow_change_that_nobody_names_while_the_room_goes_on() {
    let world = World::new();
    let ((mut hub, hubs_gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    let member = Member::join_through(Puppet::new(&world).await, &hub, &ada, &room).await;
    promote(&ada, &room, &bob.id).await;
    for _ in 0..20 {
        ada.say(&room, "And so on").await;
    }
    hubs_gate.forbid(&["/backfill/", "/v1/send/"]);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;

    let change = another_join(&member, &room, &member.join, 8);
    push(&member.server, home.name(), [change.clone()]).await.ok();
    let is_shown = async || (bob.event(&room, &change.0).await.status == 200).then_some(());
    eventually("it is in the graph", is_shown).await;
    hub.kill();

    let counts = async || {
        bob.say(&room, "Still here").await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        bob.state(&room).await.values().any(|id| *id == change.0).then_some(())
    };
    eventually("the change counts", counts).await;
}

/// The old topic wins, since the sender of the newer one has been kicked. To the latecomer it looks like its own past.
#[tokio::test]
async fn a_latecomer_learns_from_a_passive_witness_that_an_overtaken_shallow_change_counts() {
    let world = World::new();
    let ((mut hub, hubs_gate), home, author) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    hub.stop().await;
    hub.set("federation.repair", false).start().await;
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), hub.user("cleo"), home.user("bob"));
    for user in [author.user().as_str(), &cleo.id, &bob.id] {
        promote(&ada, &room, user).await;
    }
    let pen = Pen::of(&author, &hub, &ada, &room).await.at_depth(15);
    let parent = ada.say(&room, "Welcome").await;
    let old = pen.event("m.room.topic", Some(""), json!({ "topic": "Soldering" }), &parent);
    cleo.join(&room, hub.name()).await;
    for _ in 0..20 {
        ada.say(&room, "And so on").await;
    }
    cleo.set_state(&room, "m.room.topic", json!({ "topic": "Knitting" })).await;
    ada.act(&room, "kick", &cleo).await.ok();
    hubs_gate.forbid(&["/backfill/"]);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;

    joining::push(&author, &home, &[pdu(&old)]).await.ok();

    for user in [&ada, &bob] {
        let counts =
            async || user.state(&room).await.values().any(|id| id == old.id()).then_some(());
        eventually("the old topic counts", counts).await;
    }
}

/// Its events are valid on the state before the ban, so each is a head, a tip, or waits to be one.
#[tokio::test]
async fn a_banned_server_that_keeps_forking_hears_nothing_new_and_has_nothing_broadcast() {
    let victim = Victim::new().await;
    let Victim { server, room, ada, .. } = &victim;
    let (banned, bystander) = tokio::join!(Member::join(&victim), Member::join(&victim));
    let before = [ada.say(room, "Go on").await];
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": banned.server.user() })).await.ok();
    let after = [ada.say(room, "Now that they are gone").await];

    let forks = || match rand::random() {
        true => banned.message(room, &before, "Spam"),
        false => banned.message(room, &after, "Spam"),
    };
    let taken =
        victim.withstands(until_refused(&banned.server, &victim, (10, 20_000), forks)).await;
    assert!(taken < 20_000);

    let last = ada.say(room, "That is all").await;
    let pushed =
        bystander.server.is_pushed(|event| event["content"]["body"] == "That is all").await;
    assert!(!json!(pushed).to_string().contains(r#""Spam""#));
    let heads =
        banned.server.ask(server.name(), heads::Request::new(room.parse().unwrap(), vec![]));
    let heard = json!([heads.await.ok(), banned.server.pushed(), banned.server.requests()]);
    for secret in [&last, "Still here", "dummy_event"] {
        assert!(!heard.to_string().contains(secret), "it heard {secret}");
    }
}
