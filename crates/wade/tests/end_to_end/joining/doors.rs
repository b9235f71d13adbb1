//! The ways into a room on another server, and the ways of being turned away.

use serde_json::{Value, json};

use super::{converge, has_membership, public_room, push};
use crate::harness::{Port, Puppet, Speaks, User, World, escape, eventually};

/// Waits until a sync lists the room under `section`, and returns its entry.
async fn is_listed(user: &User, section: &str, room: &str) -> Value {
    let entry = |sync: &Value| sync["rooms"][section].get(room).cloned();
    user.sync_until(&format!("the room is under {section}"), entry).await
}

async fn is_invited(user: &User, room: &str) -> bool {
    user.sync(None).await["rooms"]["invite"].get(room).is_some()
}

/// Element takes the chat's name from the invite, and files it under "People" by the join's `prev_content`.
#[tokio::test]
async fn a_direct_chat_across_servers_can_be_named_and_recognized_on_both_sides() {
    let world = World::new();
    let (one, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(one.user("ada"), other.user("bob"));
    let name = json!({ "displayname": "Bob Weir" });
    bob.put(&format!("/profile/{}/displayname", bob.id), name).await.ok();

    let room = ada.create_room(json!({ "is_direct": true, "invite": [&bob.id] })).await;
    let invite = ada.content(&room, &format!("m.room.member/{}", bob.id)).await.ok();
    assert_eq!(invite["displayname"], "Bob Weir");

    is_listed(&bob, "invite", &room).await;
    bob.join(&room, one.name()).await;
    let filter = escape(r#"{"room":{"state":{"lazy_load_members":true}}}"#);
    let sync = bob.get(&format!("/sync?use_state_after=true&filter={filter}")).await.ok();
    let state = sync["rooms"]["join"][&room]["state_after"]["events"].as_array().unwrap();
    let unsigned = &state.iter().find(|event| event["state_key"] == bob.id).unwrap()["unsigned"];
    assert_eq!(unsigned["prev_content"]["is_direct"], true);
    assert_eq!(unsigned["prev_sender"], ada.id);
}

#[tokio::test]
async fn a_join_passes_over_servers_that_are_dead_silent_or_not_in_the_room() {
    let world = World::new();
    let (hub, (silent, gate), stranger, newcomer) =
        tokio::join!(world.wade(), world.gated_wade(), world.wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let dead = Port::reserve();
    gate.hold("/");

    let via = [&dead.address().to_string(), silent.name(), stranger.name(), hub.name()];
    bob.join(&room, &via.join("&via=")).await;

    ada.sees(&room, &bob.say(&room, "Hello").await).await;
}

#[tokio::test]
async fn a_join_moves_on_from_a_resident_that_falls_silent_after_its_offer() {
    let world = World::new();
    let ((hub, gate), other, newcomer) =
        tokio::join!(world.gated_wade(), world.wade(), world.wade());
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), newcomer.user("bob"), other.user("cleo"));
    cleo.join(&room, hub.name()).await;
    super::converge(&cleo, &ada, &room).await;
    gate.hold("/send_join/");

    bob.join(&room, &[hub.name(), other.name()].join("&via=")).await;

    ada.sees(&room, &bob.say(&room, "Hello").await).await;
    gate.release();
    super::converge(&bob, &ada, &room).await;
}

#[tokio::test]
async fn a_message_sent_while_the_join_is_under_way_waits_for_it() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    gate.hold("/send_join/");

    let too_soon = async {
        gate.is_asked("/send_join/").await;
        let release = async {
            tokio::time::sleep(std::time::Duration::from_millis(300)).await;
            gate.release();
        };
        tokio::join!(bob.say(&room, "Hello"), release).0
    };
    let (_, hello) = tokio::join!(bob.join(&room, hub.name()), too_soon);

    ada.sees(&room, &hello).await;
}

#[tokio::test]
async fn a_refused_join_says_why_and_leaves_no_room_behind() {
    let world = World::new();
    let (hub, newcomer) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), newcomer.user("bob"));
    let private = ada.create_room(json!({ "preset": "private_chat" })).await;
    let dead = Port::reserve().address().to_string();

    bob.try_join(&private, &format!("{dead}&via={}", hub.name())).await.refused(403, "M_FORBIDDEN");
    bob.try_join("!unknown:room", hub.name()).await.refused(404, "M_NOT_FOUND");
    bob.try_join(&private, &dead).await.refused(502, "M_UNKNOWN");

    assert_eq!(bob.get("/joined_rooms").await.ok()["joined_rooms"], json!([]));
}

#[tokio::test]
async fn a_restricted_room_is_joined_by_its_alias_on_the_residents_word() {
    let world = World::new();
    let (hub, newcomer) = tokio::join!(world.wade(), world.wade());
    let ((ada, lobby), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let allow = json!([{ "type": "m.room_membership", "room_id": lobby }]);
    let rules = json!({ "type": "m.room.join_rules", "content": { "join_rule": "restricted", "allow": allow } });
    let room = ada.create_room(json!({ "room_alias_name": "den", "initial_state": [rules] })).await;
    let alias = format!("#den:{}", hub.name());
    bob.try_join(&alias, hub.name()).await.refused(403, "M_FORBIDDEN");

    bob.join(&lobby, hub.name()).await;
    assert_eq!(bob.join(&alias, hub.name()).await, room);

    ada.sees(&room, &bob.say(&room, "Hello").await).await;
    assert_eq!(bob.state(&room).await, ada.state(&room).await);
}

#[tokio::test]
async fn a_knock_is_answered_by_an_invite_which_opens_the_door() {
    let world = World::new();
    let (hub, newcomer) = tokio::join!(world.wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    ada.set_state(&room, "m.room.join_rules", json!({ "join_rule": "knock" })).await;

    bob.post(&format!("/knock/{}?via={}", escape(&room), hub.name()), json!({})).await.ok();
    assert!(is_listed(&bob, "knock", &room).await.to_string().contains("Workshop"));
    has_membership(&ada, &room, &bob, "knock").await;

    ada.post(&format!("/rooms/{room}/invite"), json!({ "user_id": bob.id })).await.ok();
    assert!(is_listed(&bob, "invite", &room).await.to_string().contains("Workshop"));
    bob.post(&format!("/rooms/{room}/join"), json!({})).await.ok();
    ada.sees(&room, &bob.say(&room, "Thanks").await).await;
}

#[tokio::test]
async fn an_invite_ends_when_it_is_rejected_or_taken_back_even_if_the_inviter_is_dead() {
    let world = World::new();
    let (mut hub, newcomer) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), newcomer.user("bob"));
    let room = ada.create_room(json!({ "preset": "private_chat" })).await;
    let to_bob = async |action| {
        ada.post(&format!("/rooms/{room}/{action}"), json!({ "user_id": bob.id })).await.ok();
    };
    let reject = async || bob.post(&format!("/rooms/{room}/leave"), json!({})).await.ok();

    to_bob("invite").await;
    reject().await;
    assert!(!is_invited(&bob, &room).await);
    has_membership(&ada, &room, &bob, "leave").await;

    to_bob("invite").await;
    assert!(is_invited(&bob, &room).await);
    to_bob("kick").await;
    let is_gone = async || (!is_invited(&bob, &room).await).then_some(());
    eventually("the invite is taken back", is_gone).await;

    to_bob("invite").await;
    hub.kill();
    reject().await;
    assert!(!is_invited(&bob, &room).await);
}

#[tokio::test]
async fn a_ban_that_ends_an_invite_is_not_shown_again_when_its_ancestors_come() {
    let world = World::new();
    let (hub, home, peer) = tokio::join!(world.wade(), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    peer.join(&room, hub.name()).await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    bob.leave(&room).await;
    has_membership(&ada, &room, &bob, "leave").await;
    // The ban does not cite this invite, and must outlast it all the same when the graph brings it.
    let earlier = json!({ "user_id": bob.id, "reason": "Come back" });
    ada.post(&format!("/rooms/{room}/invite"), earlier).await.ok();
    ada.act(&room, "invite", &bob).await.ok();
    let mut following = bob.following(bob.token_now().await);
    let timeline = |sync: &Value| sync["rooms"]["leave"][&room]["timeline"]["events"].clone();
    ada.act(&room, "ban", &bob).await.ok();
    following.until(|sync| timeline(sync)[0]["content"]["membership"] == "ban").await;

    let since = bob.token_now().await;
    let pushed = peer.is_pushed(|pdu| pdu["content"]["membership"] == "ban").await;
    push(&peer, &home, &pushed).await.ok();

    let ban = &ada.state(&room).await[&("m.room.member".to_owned(), bob.id.clone())];
    home.logs(&format!("added an event to the graph id={ban}")).await;
    // The room's writer answers this only after the commit that has the ban.
    push(&peer, &home, &pushed).await.ok();
    let sync = bob.get(&format!("/sync?since={since}")).await.ok();
    assert!(!timeline(&sync).to_string().contains(ban), "{sync}");
    assert!(sync["rooms"]["invite"].get(&room).is_none(), "{sync}");
}

#[tokio::test]
async fn a_second_join_goes_to_everyone_but_the_resident_that_took_it() {
    let world = World::new();
    let ((hub, gate), newcomer, peer) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    let (ada, room) = public_room(&hub).await;
    peer.join(&room, hub.name()).await;
    gate.hold("/state");
    let (bob, cat) = (newcomer.user("bob").await, newcomer.user("cat").await);
    bob.join(&room, hub.name()).await;
    let transactions = || gate.requests().iter().filter(|it| it.contains("/v1/send/")).count();
    let before = transactions();

    cat.join(&room, hub.name()).await;
    let is_join = |pdu: &Value| pdu["state_key"] == cat.id;
    let is_pushed =
        async || peer.pushers_of(is_join).contains(&newcomer.name().into()).then_some(());
    eventually("the join is pushed to the others", is_pushed).await;
    assert_eq!(transactions(), before);
    ada.sees(&room, &cat.say(&room, "Hello").await).await;
}

#[tokio::test]
async fn a_local_room_that_is_restricted_to_an_unknown_space_forbids_a_join() {
    let world = World::new();
    let home = world.wade().await;
    let (ada, bob) = tokio::join!(home.user("ada"), home.user("bob"));
    let room = ada.create_public_room().await;
    let allow =
        json!([{ "type": "m.room_membership", "room_id": format!("!space:{}", home.name()) }]);
    let rule = json!({ "join_rule": "restricted", "allow": allow });
    ada.set_state(&room, "m.room.join_rules", rule).await;

    bob.try_join(&room, home.name()).await.refused(403, "M_FORBIDDEN");
}
