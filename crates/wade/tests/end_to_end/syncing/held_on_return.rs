//! A user who is held from the very moment at which resolution undoes their kick.

use serde_json::json;

use crate::{
    harness::{Puppet, World, texts},
    joining::{Pen, has_membership, pdu, push},
};

#[tokio::test]
async fn a_user_who_is_held_as_their_kick_loses_is_shown_no_event_twice() {
    let world = World::new();
    let (server, eve, fay) = tokio::join!(world.wade(), Puppet::new(&world), Puppet::new(&world));
    let (ada, bob) = tokio::join!(server.user("ada"), server.user("bob"));
    let room = ada.create_public_room().await;
    bob.join(&room, server.name()).await;
    let [eves_id, fays_id] = [&eve, &fay].map(|it| it.user().to_string());
    let mut levels = ada.content(&room, "m.room.power_levels").await.ok();
    let mut with_levels = |eves: u8, fays: u8| {
        levels["users"] = json!({ &eves_id: eves, &fays_id: fays });
        levels.clone()
    };
    ada.set_state(&room, "m.room.power_levels", with_levels(50, 100)).await;
    let eves = Pen::of(&eve, &server, &ada, &room).await.citing(&ada, &bob.id).await.at_depth(20);
    let fays = Pen::of(&fay, &server, &ada, &room).await.at_depth(20);
    let fork = ada.say(&room, "Hello").await;
    let demotion = fays.event("m.room.power_levels", Some(""), with_levels(0, 100), &fork);
    let fays = fays.under_levels(&demotion).at_depth(21);
    let (levels, parent) = (with_levels(0, 0), demotion.id().as_str());
    let resignation = fays.event("m.room.power_levels", Some(""), levels, parent);
    let fays = Pen::forging(&fay.identity, &fays_id, &ada, &room).await.at_depth(22);
    let remove = |pen: &Pen, how: &str, parent: &str| {
        pen.event("m.room.member", Some(&bob.id), json!({ "membership": how }), parent)
    };
    let ban = remove(&fays.citing(&ada, &bob.id).await, "ban", resignation.id().as_str());
    [&eve, &fay].iter().for_each(|it| it.serve_no_events());
    let (mut since, mut shown) = (bob.token_now().await, Vec::new());
    let mut follow = async || {
        let sync = bob.get(&format!("/sync?since={since}")).await.ok();
        since = sync["next_batch"].as_str().unwrap().to_owned();
        if let Some(joined) = sync["rooms"]["join"].get(&room) {
            shown.extend(texts(&joined["timeline"]["events"], "/content/body"));
        }
    };

    push(&eve, &server, &[pdu(&remove(&eves, "leave", &fork))]).await.ok();
    has_membership(&ada, &room, &bob, "leave").await;
    follow().await;
    ada.say(&room, "While he was out").await;
    // It waits for the resignation, which will have it rejected.
    push(&fay, &server, &[pdu(&ban)]).await.ok();
    push(&fay, &server, &[pdu(&demotion)]).await.ok();
    has_membership(&ada, &room, &bob, "join").await;
    follow().await;
    push(&fay, &server, &[pdu(&resignation)]).await.ok();
    bob.sees(&room, &ada.say(&room, "Welcome back").await).await;
    follow().await;

    assert_eq!(shown, ["While he was out", "Welcome back"]);
}
