//! Joining a restricted room through Synapse.

use serde_json::json;

use super::{Synapse, agree_on_state};
use crate::harness::{User, World, escape};

/// Without the members, Synapse's answer has the auth chain of the state that it lists, and not that
/// of the join. Nothing there cites a member event that is newer than the room's settings.
#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn a_join_succeeds_though_the_answer_lacks_the_member_who_authorized_it() {
    let world = World::new();
    let (wade, (synapse, gate)) = tokio::join!(world.wade(), Synapse::start(&world));
    let (olive, gus) = tokio::join!(User::register(synapse.client(), "olive"), wade.user("gus"));
    let via = gate.address().to_string();
    let space = olive.create_room(json!({ "preset": "public_chat", "name": "Space" })).await;
    gus.join(&space, &via).await;
    let allow = json!([{ "type": "m.room_membership", "room_id": space }]);
    let rule = json!({ "join_rule": "restricted", "allow": allow });

    for (version, renames) in [("9", 1), ("11", 1), ("12", 8)] {
        let state = json!([{ "type": "m.room.join_rules", "content": rule }]);
        let options = json!({ "name": "Annex", "room_version": version, "initial_state": state });
        let room = olive.create_room(options).await;
        for name in 0..renames {
            let content = json!({ "displayname": format!("Olive {name}"), "membership": "join" });
            olive.set_state(&room, &format!("m.room.member/{}", escape(&olive.id)), content).await;
        }

        gus.join(&room, &via).await;

        let said = gus.say(&room, "Hello").await;
        olive.sees(&room, &said).await;
        agree_on_state(&room, &olive, &gus).await;
    }
}
