//! Private rooms in which an older build took stripped copies for the events. The upgrade alone mends them.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    NAME, login_of,
    pair::{HUB, upgrade_pair},
    user_of,
};
use crate::harness::{Gate, Server, Speaks, User, World, escape, eventually};

const ACL: &str = "m.room.server_acl";

#[derive(Serialize, Deserialize)]
struct Memory {
    ada: Value,
    bob: Value,
    /// Its ACL crossed Ada's join.
    crossed: String,
    /// Cy joined it just before Ada, by a rule that a redaction in version 8 leaves no proof of.
    restricted: String,
}

fn acl() -> Value {
    json!({ "allow": ["*"], "deny": ["spam.test"] })
}

async fn private_room(bob: &User, version: &str) -> String {
    let setting = json!({ "type": "m.room.history_visibility", "content": { "history_visibility": "invited" } });
    let levels = json!({ "events": { ACL: 0 } });
    bob.create_room(json!({ "room_version": version, "initial_state": [setting], "power_level_content_override": levels })).await
}

async fn bring_in(bob: &User, user: &User, room: &str) {
    bob.act(room, "invite", user).await.ok();
    user.join(room, HUB).await;
    user.state(room).await;
}

async fn live(world: &World, [home, hub]: &mut [Server; 2], gates: &[Gate; 2]) -> Memory {
    let (mut third, thirds_gate) = world.behind_a_gate(Speaks::PlainMatrix);
    third.set("federation.hosts", json!({ NAME: gates[0].address(), HUB: gates[1].address() }));
    tokio::join!(home.start(), hub.start(), third.start());
    let (ada, bob, cy, dan) =
        tokio::join!(home.user("ada"), hub.user("bob"), hub.user("cy"), third.user("dan"));

    let (lobby, restricted) = (bob.create_public_room().await, private_room(&bob, "8").await);
    let allow = json!([{ "type": "m.room_membership", "room_id": lobby }]);
    bob.set_state(
        &restricted,
        "m.room.join_rules",
        json!({ "join_rule": "restricted", "allow": allow }),
    )
    .await;
    cy.join(&lobby, HUB).await;
    cy.join(&restricted, HUB).await;
    bring_in(&bob, &hub.user("eve").await, &restricted).await;
    bring_in(&bob, &ada, &restricted).await;

    let crossed = private_room(&bob, "12").await;
    bring_in(&bob, &dan, &crossed).await;
    gates.iter().for_each(|gate| gate.shut_out(third.name()));
    thirds_gate.hold("/federation/");
    let id = dan.set_state(&crossed, ACL, acl()).await;
    bring_in(&bob, &ada, &crossed).await;
    gates.iter().chain([&thirds_gate]).for_each(Gate::release);
    let has_come = async || ada.state(&crossed).await.into_values().find(|it| *it == id);
    eventually("the ACL comes", has_come).await;

    tokio::join!(home.stop(), hub.stop());
    Memory { ada: login_of(&ada), bob: login_of(&bob), crossed, restricted }
}

async fn check(_: &World, [home, hub]: &mut [Server; 2], _: &[Gate; 2], memory: Memory) {
    tokio::join!(home.start(), hub.start());
    let Memory { ada, bob, crossed, restricted } = memory;
    let (ada, bob) = (user_of(home, ada), user_of(hub, bob));

    let member = |name| format!("m.room.member/{}", escape(&format!("@{name}:{HUB}")));
    for (room, key) in
        [(&crossed, ACL.into()), (&restricted, member("eve")), (&restricted, member("cy"))]
    {
        let whole = bob.content(room, &key).await.ok();
        let is_whole = async || (ada.content(room, &key).await.body == whole).then_some(());
        eventually(&format!("{key} is whole"), is_whole).await;
    }
    ada.sees(&crossed, &bob.say(&crossed, "Hello, Ada").await).await;
    bob.sees(&crossed, &ada.say(&crossed, "Hello, Bob").await).await;
}

#[tokio::test]
async fn an_upgrade_mends_stripped_state_on_sqlite() {
    upgrade_pair("stripped.sqlite", World::on_sqlite, live, check).await;
}

#[tokio::test]
async fn an_upgrade_mends_stripped_state_on_postgres() {
    upgrade_pair("stripped.postgres", World::on_postgres, live, check).await;
}
