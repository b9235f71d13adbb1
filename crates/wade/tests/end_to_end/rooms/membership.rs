use futures_util::future::join_all;
use serde_json::{Value, json};

use crate::harness::{Puppet, User, World, eventually, texts};

async fn members(asker: &User, room: &str, query: &str) -> Vec<String> {
    let answer = asker.get(&format!("/rooms/{room}/members?{query}")).await.ok();
    let mut users = texts(&answer["chunk"], "/state_key");
    users.sort();
    users
}

/// Waits for the room to be in a section of the user's sync, and returns its entry.
async fn entry(user: &User, section: &str, room: &str) -> Value {
    let what = format!("{} has the room under {section}", user.id);
    user.sync_until(&what, |sync| sync["rooms"][section].get(room).cloned()).await
}

#[tokio::test]
async fn a_private_room_admits_the_invited_until_they_are_kicked_or_banned() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let room = ada.create_room(json!({})).await;
    let is_refused = async || bob.try_join(&room, hub.name()).await.refused(403, "M_FORBIDDEN");

    is_refused().await;
    ada.act(&room, "kick", &bob).await.refused(403, "M_FORBIDDEN");
    ada.act(&room, "invite", &bob).await.ok();
    bob.join(&room, hub.name()).await;
    let state = ada.state(&room).await;
    bob.post(&format!("/rooms/{room}/join"), json!({})).await.ok();
    assert_eq!(ada.state(&room).await, state, "joining again changes nothing");

    bob.act(&room, "kick", &ada).await.refused(403, "M_FORBIDDEN");
    ada.act(&room, "unban", &bob).await.refused(403, "M_FORBIDDEN");
    ada.act(&room, "kick", &bob).await.ok();
    bob.try_say(&room, "Still here?").await.refused(403, "M_FORBIDDEN");
    is_refused().await;

    ada.act(&room, "ban", &bob).await.ok();
    ada.act(&room, "kick", &bob).await.refused(403, "M_FORBIDDEN");
    ada.act(&room, "invite", &bob).await.refused(403, "M_FORBIDDEN");
    ada.act(&room, "unban", &bob).await.ok();
    ada.act(&room, "invite", &bob).await.ok();
    bob.join(&room, hub.name()).await;
    assert_eq!(bob.get("/joined_rooms").await.ok()["joined_rooms"], json!([room]));
}

#[tokio::test]
async fn members_are_listed_by_membership_and_as_of_a_token() {
    let hub = World::new().wade().await;
    let (ada, bob, eve) = (hub.user("ada").await, hub.user("bob").await, hub.user("eve").await);
    let room = ada.create_public_room().await;
    let at = format!("at={}", ada.token_now().await);
    bob.join(&room, hub.name()).await;
    ada.act(&room, "invite", &eve).await.ok();

    assert_eq!(members(&ada, &room, "").await, [&*ada.id, &bob.id, &eve.id]);
    assert_eq!(members(&ada, &room, "membership=invite").await, [&*eve.id]);
    assert_eq!(members(&ada, &room, "not_membership=invite").await, [&*ada.id, &bob.id]);
    assert_eq!(members(&ada, &room, &at).await, [&*ada.id]);
    let profile = |name| json!({ "display_name": name, "avatar_url": null });
    assert_eq!(
        bob.get(&format!("/rooms/{room}/joined_members")).await.ok()["joined"],
        json!({ &ada.id: profile("ada"), &bob.id: profile("bob") }),
    );
    for path in ["members", "joined_members", "state", "state/m.room.create", "messages?dir=b"] {
        eve.get(&format!("/rooms/{room}/{path}")).await.refused(403, "M_FORBIDDEN");
    }
}

#[tokio::test]
async fn someone_who_left_keeps_the_room_as_it_was_until_they_forget_it() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, hub.name()).await;
    ada.set_topic(&room, "Before").await;
    ada.say(&room, "Before").await;
    let forget = async || bob.post(&format!("/rooms/{room}/forget"), json!({})).await;
    forget().await.refused(400, "M_UNKNOWN");

    bob.leave(&room).await;
    let state = ada.state(&room).await;
    ada.set_topic(&room, "After").await;
    let after = ada.say(&room, "After").await;
    assert_eq!(bob.state(&room).await, state);
    assert_eq!(bob.content(&room, "m.room.topic").await.ok()["topic"], "Before");
    assert_eq!(bob.history(&room).await, ["Before"]);
    bob.event(&room, &after).await.refused(404, "M_NOT_FOUND");

    forget().await.ok();
    bob.get(&format!("/rooms/{room}/messages?dir=b")).await.refused(403, "M_FORBIDDEN");
    bob.join(&room, hub.name()).await;
    assert_eq!(bob.history(&room).await, ["Before", "After"]);
}

#[tokio::test]
async fn invites_and_knocks_show_the_room_and_can_be_ended_on_either_server() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let ada = hub.user("ada").await;
    for guest in [hub.user("bob").await, other.user("cat").await] {
        let rules = json!({ "type": "m.room.join_rules", "content": { "join_rule": "knock" } });
        let options = json!({ "name": "Weir", "initial_state": [rules], "invite": [guest.id] });
        let room = ada.create_room(options).await;
        let shows = async |section: &str| {
            let events = &entry(&guest, section, &room).await[format!("{section}_state")]["events"];
            assert_eq!(texts(events, "/content/name"), ["Weir"]);
            assert_eq!(texts(events, "/content/membership").last().unwrap(), section);
        };
        let own = format!("m.room.member/{}", guest.id);

        shows("invite").await;
        let since = guest.token_now().await;
        guest.leave(&room).await;
        let timeline = &guest.sync(Some(&since)).await["rooms"]["leave"][&room]["timeline"];
        assert_eq!(texts(&timeline["events"], "/content/membership"), ["leave"]);
        assert_eq!(ada.content(&room, &own).await.ok()["membership"], "leave");

        let knock = format!("/knock/{room}?via={}", hub.name());
        guest.post(&knock, json!({ "reason": "Rain" })).await.ok();
        shows("knock").await;
        assert_eq!(ada.content(&room, &own).await.ok()["reason"], "Rain");
        ada.act(&room, "invite", &guest).await.ok();
        shows("invite").await;
        guest.post(&format!("/rooms/{room}/join"), json!({})).await.ok();
        ada.sees(&room, &guest.say(&room, "Thanks").await).await;
    }
}

#[tokio::test]
async fn a_restricted_room_admits_the_members_of_another_and_no_forger() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let lobby = ada.create_public_room().await;
    let room = ada.create_room(json!({})).await;
    let allow = json!([{ "type": "m.room_membership", "room_id": lobby }]);
    let rules = json!({ "join_rule": "restricted", "allow": allow });
    ada.set_state(&room, "m.room.join_rules", rules).await;

    bob.try_join(&room, hub.name()).await.refused(403, "M_FORBIDDEN");
    let own = format!("/rooms/{room}/state/m.room.member/{}", bob.id);
    let forged = json!({ "membership": "join", "join_authorised_via_users_server": ada.id });
    bob.put(&own, forged).await.refused(403, "M_FORBIDDEN");

    bob.join(&lobby, hub.name()).await;
    bob.join(&room, hub.name()).await;
    assert_eq!(bob.get(&own).await.ok()["join_authorised_via_users_server"], ada.id);
}

#[tokio::test]
async fn a_new_name_reaches_the_rooms_that_the_user_is_in_and_other_servers() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let (ada, bob, cat) = (hub.user("ada").await, hub.user("bob").await, other.user("cat").await);
    let (kept, left) = (ada.create_public_room().await, ada.create_public_room().await);
    bob.join(&kept, hub.name()).await;
    bob.join(&left, hub.name()).await;
    bob.leave(&left).await;

    let name = format!("/profile/{}/displayname", bob.id);
    bob.put(&name, json!({ "displayname": "Robert" })).await.ok();

    let member = format!("m.room.member/{}", bob.id);
    assert_eq!(ada.content(&kept, &member).await.ok()["displayname"], "Robert");
    assert_eq!(ada.content(&left, &member).await.ok(), json!({ "membership": "leave" }));
    assert_eq!(cat.get(&name).await.text("displayname"), "Robert");
    cat.get(&format!("/profile/@nobody:{}", hub.name())).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn a_join_carries_the_clients_own_fields_but_never_a_forged_authoriser() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let room = ada.create_public_room().await;
    let body =
        json!({ "foo": "bar", "membership": "ban", "join_authorised_via_users_server": ada.id });
    bob.post(&format!("/join/{room}"), body).await.ok();
    let content = ada.content(&room, &format!("m.room.member/{}", bob.id)).await.ok();
    assert_eq!(content, json!({ "membership": "join", "displayname": "bob", "foo": "bar" }));
}

#[tokio::test]
async fn the_members_at_the_start_of_a_rooms_first_timeline_are_its_creator() {
    let hub = World::new().wade().await;
    let (ada, bob) = (hub.user("ada").await, hub.user("bob").await);
    let room = ada.create_public_room().await;
    let start = entry(&ada, "join", &room).await["timeline"]["prev_batch"].take();
    bob.join(&room, hub.name()).await;
    assert_eq!(members(&ada, &room, &format!("at={}", start.as_str().unwrap())).await, [ada.id]);
}

#[tokio::test]
async fn an_invite_shows_the_whole_create_event_and_no_history() {
    let world = World::new();
    let (hub, other) = tokio::join!(world.wade(), world.wade());
    let ada = hub.user("ada").await;
    let room = ada.create_room(json!({})).await;
    for guest in [hub.user("bob").await, other.user("cat").await] {
        ada.act(&room, "invite", &guest).await.ok();
        let state = entry(&guest, "invite", &room).await["invite_state"]["events"].take();
        let create = state.as_array().unwrap().iter().find(|it| it["type"] == "m.room.create");
        assert!(create.unwrap()["origin_server_ts"].is_u64(), "{state}");
        // Without `dir`, which is not what is wrong with the request.
        guest.get(&format!("/rooms/{room}/messages")).await.refused(403, "M_FORBIDDEN");
    }
}

#[tokio::test]
async fn a_name_that_is_changed_during_a_join_reaches_the_room() {
    let world = World::new();
    let (home, (hub, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let (ada, bob) = (home.user("ada").await, hub.user("bob").await);
    let room = bob.create_public_room().await;
    gate.hold("/send_join/");
    let meanwhile = async {
        gate.is_asked("/send_join/").await;
        let path = format!("/profile/{}/displayname", ada.id);
        ada.put(&path, json!({ "displayname": "Ada L." })).await.ok();
        gate.release();
    };
    tokio::join!(ada.join(&room, hub.name()), meanwhile);
    let member = ada.content(&room, &format!("m.room.member/{}", ada.id)).await.ok();
    assert_eq!(member["displayname"], "Ada L.");
}

#[tokio::test]
async fn a_room_stays_forgotten_through_a_ban_and_an_unban_but_not_an_invite() {
    let server = World::new().wade().await;
    let (ada, bob) = (server.user("ada").await, server.user("bob").await);
    let room = ada.create_public_room().await;
    bob.join(&room, server.name()).await;
    bob.leave(&room).await;
    bob.post(&format!("/rooms/{room}/forget"), json!({})).await.ok();

    for deed in ["ban", "unban"] {
        ada.act(&room, deed, &bob).await.ok();
        bob.get(&format!("/rooms/{room}/messages?dir=b")).await.refused(403, "M_FORBIDDEN");
        assert!(bob.sync(None).await["rooms"]["leave"][&room].is_null());
    }

    ada.act(&room, "invite", &bob).await.ok();
    bob.get(&format!("/rooms/{room}/messages?dir=b")).await.ok();
}

#[tokio::test]
async fn a_restricted_join_asks_a_second_creator_before_listed_members_who_may_not_invite() {
    let world = World::new();
    let (home, first, second) = tokio::join!(world.wade(), world.wade(), world.wade());
    let (ann, bob) = (home.user("ann").await, home.user("bob").await);
    let (founder, heir) = (first.user("founder").await, second.user("heir").await);
    let powerless = join_all([(); 20].map(|()| Puppet::new(&world))).await;
    let listed = Value::from_iter(powerless.iter().map(|it| (it.user().to_string(), 1)));
    let options = json!({
        "preset": "public_chat", "room_version": "12",
        "creation_content": { "additional_creators": [heir.id] },
        "power_level_content_override": { "users": listed },
    });
    let (room, space) = (founder.create_room(options).await, heir.create_public_room().await);
    for member in &powerless {
        member.join(&room, first.name()).await;
    }
    heir.join(&room, first.name()).await;
    ann.join(&room, first.name()).await;
    bob.join(&space, second.name()).await;
    let allow = json!([{ "type": "m.room_membership", "room_id": space }]);
    let rules = json!({ "join_rule": "restricted", "allow": allow });
    founder.set_state(&room, "m.room.join_rules", rules).await;
    founder.leave(&room).await;
    for user in [&ann, &heir] {
        user.state(&room).await;
        let founders = format!("m.room.member/{}", founder.id);
        let has_left = async || {
            (user.content(&room, &founders).await.body["membership"] == "leave").then_some(())
        };
        eventually("the founder has left", has_left).await;
    }

    bob.post(&format!("/rooms/{room}/join"), json!({})).await.ok();
}
