//! Rooms that are not open, in which a message is shown only once its state is known.

use serde_json::json;

use super::{Synapse, agree_on_state};
use crate::{
    harness::{User, World, eventually},
    joining::{converge, has_membership, promote},
};

async fn life_goes_on_in_a_room_whose_join_rule_is(join_rule: &str) {
    let world = World::new();
    let (mut home, mut doomed, (synapse, gate)) =
        tokio::join!(world.wade(), world.wade(), Synapse::start(&world));
    let (bob, cy, dan) = tokio::join!(home.user("bob"), home.user("cy"), doomed.user("dan"));
    let (sam, via) = (User::register(synapse.client(), "sam").await, gate.address().to_string());
    let allow = json!([{ "type": "m.room_membership", "room_id": sam.create_public_room().await }]);
    let state = json!([
        { "type": "m.room.join_rules", "content": { "join_rule": join_rule, "allow": allow } },
        { "type": "m.room.history_visibility", "content": { "history_visibility": "joined" } },
    ]);
    let room = &sam.create_room(json!({ "initial_state": state, "invite": [bob.id] })).await;
    promote(&sam, room, &bob.id).await;
    sam.say(room, "Before Bob").await;
    bob.join(room, &via).await;
    sam.sees(room, &bob.say(room, "Hello").await).await;

    // A third server comes, speaks and dies while we are down.
    home.kill();
    sam.act(room, "invite", &dan).await.ok();
    dan.join(room, &via).await;
    converge(&dan, &sam, room).await;
    sam.sees(room, &dan.say(room, "Last words").await).await;
    doomed.kill();
    let mut all = Vec::from(["Hello", "Last words"].map(String::from));
    for number in 0..70 {
        all.push(number.to_string());
        sam.say(room, &number.to_string()).await;
    }
    // Only a notary can give us the dead server's key (ruling 32).
    home.set("federation.notaries", [&via]);
    home.start().await;
    eventually("Bob reads all since his join", async || {
        (bob.history(room).await == all).then_some(())
    })
    .await;

    bob.act(room, "invite", &cy).await.ok();
    cy.join(room, &via).await;
    has_membership(&sam, room, &cy, "join").await;
    sam.act(room, "kick", &bob).await.ok();
    cy.sees(room, &sam.say(room, "After Bob").await).await;
    assert_eq!(cy.history(room).await, ["After Bob"]);
    assert_eq!(bob.history(room).await, all);
    agree_on_state(room, &sam, &cy).await;
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn each_user_reads_their_own_time_in_a_closed_room_despite_an_outage_and_a_dead_server() {
    for join_rule in ["invite", "restricted"] {
        life_goes_on_in_a_room_whose_join_rule_is(join_rule).await;
    }
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn an_admin_changes_the_power_levels_just_after_joining_through_synapse() {
    let world = World::new();
    let (home, (synapse, gate)) = tokio::join!(world.wade(), Synapse::start(&world));
    let (bob, sam) = (home.user("bob").await, User::register(synapse.client(), "sam").await);
    let options =
        json!({ "preset": "trusted_private_chat", "room_version": "11", "invite": [bob.id] });
    let room = &sam.create_room(options).await;
    bob.join(room, &gate.address().to_string()).await;

    let levels = promote(&bob, room, "@cy:example.org").await;

    sam.sees(room, &levels).await;
}
