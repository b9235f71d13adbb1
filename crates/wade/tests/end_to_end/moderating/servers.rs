//! The operator's lists of allowed and denied servers. Those go by host, and Eve's is `localhost`.

use serde_json::json;

use crate::{
    appservices::bridge::{AS_TOKEN, Bridge},
    harness::{Puppet, Server, World, eventually},
    joining::{converge, has_membership},
    media::{download, download_path, upload},
};

const LISTS: [(&str, &str); 2] =
    [("federation.denied_servers", "local*"), ("federation.allowed_servers", "127.0.0.1")];

#[tokio::test]
async fn a_server_that_the_operator_shuts_out_is_neither_answered_nor_contacted() {
    for (setting, pattern) in LISTS {
        let world = World::new();
        let (mut home, eves) = tokio::join!(world.wade(), Puppet::on_another_host(&world));
        let (ada, friend) = tokio::join!(home.user("ada"), Puppet::new(&world));
        let room = ada.create_public_room().await;
        eves.join(&room, home.name()).await;
        home.kill();
        let asked = eves.requests().len();
        home.set(setting, [pattern]).start().await;

        eves.make_join(&room, home.name()).await.refused(403, "M_FORBIDDEN");
        let refusal = ada.get(&format!("/profile/{}", eves.user())).await.refused(502, "M_UNKNOWN");
        assert!(refusal["error"].to_string().contains("does not federate"), "{refusal}");
        let file = ada.get(&format!("/_matrix/client/v1/media/download/{}/a", eves.name())).await;
        assert_ne!(file.status, 200);
        friend.join(&room, home.name()).await;
        ada.say(&room, "Among friends").await;
        friend.is_pushed(|pdu| pdu["content"]["body"] == "Among friends").await;
        assert_eq!(eves.requests()[asked..], [""; 0]);
    }
}

#[tokio::test]
async fn what_others_pass_on_from_a_denied_server_counts_in_the_state_and_is_not_shown() {
    let world = World::new();
    let hostile = Server::new(&world).on_another_host().started();
    let (hub, mut home, hostile) = tokio::join!(world.wade(), world.wade(), hostile);
    let (bob, ada, eve) = tokio::join!(hub.user("bob"), home.user("ada"), hostile.user("eve"));
    let room = bob.create_public_room().await;
    eve.join(&room, hub.name()).await;
    ada.join(&room, hub.name()).await;
    has_membership(&ada, &room, &eve, "join").await;
    home.set("federation.denied_servers", ["localhost"]).crash_and_restart().await;

    let spam = json!({ "body": "Spam", "m.mentions": { "user_ids": [ada.id] } });
    eve.send(&room, "m.room.message", spam).await;
    eve.leave(&room).await;
    has_membership(&bob, &room, &eve, "leave").await;
    ada.sees(&room, &bob.say(&room, "She has gone").await).await;

    has_membership(&ada, &room, &eve, "leave").await;
    assert_eq!(ada.history(&room).await, ["She has gone"]);
    assert_eq!(crate::push::unread(&ada, &room).await, [1, 0]);
}

#[tokio::test]
async fn a_room_in_which_a_denied_server_has_a_moderator_is_joined_and_turns_full() {
    let world = World::new();
    let (hostile, mut home) = (Server::new(&world).on_another_host(), Server::new(&world));
    let hub = world.wade().await;
    // We do not ask a denied server for its key, so only a notary can give it.
    home.set("federation.denied_servers", ["localhost"]).set("federation.notaries", [hub.name()]);
    let (home, hostile) = tokio::join!(home.started(), hostile.started());
    let (bob, ada, eve) = tokio::join!(hub.user("bob"), home.user("ada"), hostile.user("eve"));
    let levels = json!({ "users": { &eve.id: 50 } });
    let room = bob
        .create_room(json!({ "preset": "public_chat", "power_level_content_override": levels }))
        .await;
    eve.join(&room, hub.name()).await;
    bob.sees(&room, &eve.set_topic(&room, "Before").await).await;

    ada.join(&room, hub.name()).await;
    converge(&ada, &bob, &room).await;

    bob.sees(&room, &eve.set_topic(&room, "After").await).await;
    ada.sees(&room, &bob.say(&room, "So it is").await).await;
    converge(&ada, &bob, &room).await;
}

#[tokio::test]
async fn a_denied_servers_cached_files_are_not_served() {
    let world = World::new();
    let (mut home, hostile) =
        tokio::join!(world.wade(), Server::new(&world).on_another_host().started());
    let (ada, eve) = tokio::join!(home.user("ada"), hostile.user("eve"));
    let file = upload(&eve, "spam.txt", "text/plain", b"Spam").await;
    assert_eq!(download(&ada, &file).await.body(), "Spam");

    home.set("federation.denied_servers", ["localhost"]).crash_and_restart().await;

    ada.get(&download_path(&file)).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn a_bridge_is_sent_a_denied_servers_changes_of_state_and_not_its_messages() {
    let world = World::new();
    let (hostile, mut home) = (Server::new(&world).on_another_host(), Server::new(&world));
    let bridge = Bridge::start(home.client()).await;
    home.set("appservices.registrations", [bridge.register(&world, "")]);
    let (hub, mut home, hostile) = tokio::join!(world.wade(), home.started(), hostile.started());
    let (bob, ada, eve) = tokio::join!(hub.user("bob"), home.user("ada"), hostile.user("eve"));
    let room = bob.create_public_room().await;
    eve.join(&room, hub.name()).await;
    ada.join(&room, hub.name()).await;
    has_membership(&ada, &room, &eve, "join").await;
    home.client().with_token(AS_TOKEN).post(&format!("/rooms/{room}/join"), json!({})).await.ok();
    home.set("federation.denied_servers", ["localhost"]).crash_and_restart().await;

    eve.say(&room, "Spam").await;
    eve.leave(&room).await;
    has_membership(&bob, &room, &eve, "leave").await;
    bridge.receives_event(&bob.say(&room, "She has gone").await).await;

    bridge.receives("events", |it| it["content"]["membership"] == "leave").await;
    assert_eq!(bridge.messages(), ["She has gone"]);
}

#[tokio::test]
async fn with_a_notary_a_denied_servers_changes_of_state_count_in_our_own_room_under_any_key() {
    let world = World::new();
    let (friend, mut denied) =
        tokio::join!(world.wade(), Server::new(&world).on_another_host().started());
    let mut home = Server::new(&world);
    home.set("federation.denied_servers", ["localhost"])
        .set("federation.notaries", [friend.name()]);
    home.start().await;
    let (ada, bob, cy) = tokio::join!(home.user("ada"), friend.user("bob"), denied.user("cy"));
    let room = ada.create_public_room().await;
    bob.join(&room, home.name()).await;
    bob.state(&room).await;
    let spreads = async |membership: &str| {
        for user in [&bob, &ada] {
            let has_it = async || {
                let member = user.content(&room, &format!("m.room.member/{}", cy.id)).await;
                (member.body["membership"] == membership).then_some(())
            };
            eventually(&format!("{} has the {membership}", user.id), has_it).await;
            user.say(&room, "Noted").await;
        }
    };

    cy.join(&room, friend.name()).await;
    spreads("join").await;
    denied.stop().await;
    super::wade(&denied, "rotate-key").await;
    denied.start().await;
    cy.leave(&room).await;
    spreads("leave").await;
}
