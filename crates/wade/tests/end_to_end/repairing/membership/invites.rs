//! Invites, which go straight to the user's server and so overtake the room's events.

use serde_json::json;
use wade_graph::Verified;

use super::Member;
use crate::{
    harness::{Puppet, Speaks, World, escape},
    joining::{Pen, converge, pdu},
};

/// Sends `to` the invite, and keeps it from the room.
async fn send_invite(from: &Puppet, to: &Member, room: &str, invite: &Verified) {
    let target = format!("/_matrix/federation/v2/invite/{room}/{}", escape(invite.id().as_str()));
    let body = json!({ "room_version": "12", "event": pdu(invite), "invite_room_state": [] });
    from.put(to.name(), &target, body.to_string()).await.ok();
}

#[tokio::test]
async fn an_invite_that_overtakes_a_kick_and_its_own_senders_join_is_shown() {
    let world = World::new();
    let (hub, home, newcomer) = tokio::join!(
        Member::new(&world, Speaks::PlainMatrix),
        Member::new(&world, Speaks::PlainMatrix),
        Puppet::new(&world)
    );
    let room = &hub.user.create_public_room().await;
    home.user.join(room, hub.name()).await;
    converge(&home.user, &hub.user, room).await;
    home.gate.hold("/send/");
    hub.user.act(room, "kick", &home.user).await.ok();
    let pen = Pen::of(&newcomer, &hub.server, &hub.user, room).await;
    let pen = pen.citing(&hub.user, &home.user.id).await;
    let (parent, content) = (hub.user.say(room, "Hi").await, json!({ "membership": "invite" }));
    let invite = pen.event("m.room.member", Some(&home.user.id), content, &parent);
    send_invite(&newcomer, &home, room, &invite).await;

    home.gate.release();

    home.user.sync_until("the invite shows", |it| it["rooms"]["invite"].get(room).cloned()).await;
}

#[tokio::test]
async fn a_deep_invite_hides_neither_a_leave_of_the_users_own_nor_a_ban() {
    for (is_member, leaves) in [(true, true), (true, false), (false, false)] {
        let world = World::new();
        let (home, puppet) = tokio::join!(Member::new(&world, Speaks::Wade), Puppet::new(&world));
        let (ada, bob) = (&home.user, home.server.user("bob").await);
        let room = &ada.create_public_room().await;
        bob.join(room, home.name()).await;
        if is_member {
            puppet.join(room, home.name()).await;
        }
        let pen = Pen::forging(&puppet.identity, puppet.user().as_str(), ada, room).await;
        let (parent, content) = (ada.say(room, "Hi").await, json!({ "membership": "invite" }));
        let invite = pen.event("m.room.member", Some(&bob.id), content, &parent);
        send_invite(&puppet, &home, room, &invite).await;

        match leaves {
            true => bob.post(&format!("/rooms/{room}/leave"), json!({})).await.ok(),
            false => ada.act(room, "ban", &bob).await.ok(),
        };

        assert_eq!(bob.sync(None).await["rooms"]["invite"].get(room), None);
    }
}

/// An invite goes straight to the user's server, while the events before it wait in a queue.
#[tokio::test]
async fn an_invite_that_overtakes_a_kick_or_a_ban_and_its_end_is_shown() {
    for actions in [&["kick"][..], &["ban", "unban"]] {
        let world = World::new();
        let (hub, home) = tokio::join!(
            Member::new(&world, Speaks::PlainMatrix),
            Member::new(&world, Speaks::PlainMatrix)
        );
        let room = &hub.user.create_room(json!({ "preset": "private_chat" })).await;
        let is_invited = async || {
            home.user
                .sync_until("the invite shows", |it| it["rooms"]["invite"].get(room).cloned())
                .await
        };
        hub.user.act(room, "invite", &home.user).await.ok();
        home.user.join(room, hub.name()).await;
        converge(&home.user, &hub.user, room).await;
        home.gate.hold("/send/");
        for action in actions.iter().chain(&["invite"]) {
            hub.user.act(room, action, &home.user).await.ok();
        }

        home.gate.release();

        is_invited().await;
        home.user.join(room, hub.name()).await;
        hub.gets(room, &home.user.say(room, "I am back").await).await;
    }
}
