//! Any server may invite our users, and what it sends is kept and shown in their syncs.

use ruma::{
    RoomVersionId,
    api::federation::{
        event::get_event,
        membership::{RawStrippedState, create_invite::v2 as invite},
    },
};
use serde_json::{Value, json, value::to_raw_value};
use wade_limits::strangers;

use super::attacker::{Member, event, invented_id, names};
use crate::{
    harness::{Answer, Puppet, Server, Victim, World},
    joining::push,
};

/// `content` fills the invite itself, and each of `previews` events beside it.
async fn invite(by: &Puppet, at: &Server, user: &str, content: &Value, previews: usize) -> Answer {
    let room = invented_id().replace('$', "!");
    let member = json!({ "membership": "invite", "junk": content });
    let fields = json!({ "type": "m.room.member", "state_key": user, "content": member });
    let (id, pdu) = event(by, &room, fields);
    let preview = |n: usize| {
        let (key, content) = (n.to_string(), json!({ "junk": content }));
        let event =
            json!({ "type": "x", "state_key": key, "sender": by.user(), "content": content });
        RawStrippedState::Pdu(to_raw_value(&event).unwrap())
    };
    let (room, id, shown) =
        (room.parse().unwrap(), id.parse().unwrap(), (0..previews).map(preview));
    by.ask(at.name(), invite::Request::new(room, id, RoomVersionId::V12, pdu, shown.collect()))
        .await
}

pub(super) fn tiny_objects() -> Value {
    vec![json!({ "": 0 }); 9000].into()
}

#[tokio::test]
async fn invites_full_of_tiny_objects_do_not_swell_a_first_sync() {
    let victim = Victim::new().await;
    let (Victim { server, world, .. }, junk) = (&victim, tiny_objects());
    let carol = server.user("carol").await;
    // Strangers may send her only thirty between them.
    let members = [Member::join(&victim).await.server, Member::join(&victim).await.server];
    let attack = async {
        for inviter in names(world, 3).await.iter().chain(&members) {
            for _ in 0..10 {
                invite(inviter, server, &carol.id, &junk, 6).await.ok();
            }
        }
        carol.sync(None).await
    };
    let sync = victim.withstands(attack).await;
    assert_eq!(sync["rooms"]["invite"].as_object().unwrap().len(), 50);
}

#[tokio::test]
async fn many_names_fill_only_half_of_a_users_invites_and_leave_room_for_a_friend() {
    let world = World::new();
    let (server, friends_server) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(server.user("ada"), friends_server.user("bob"));
    let (junk, mut kept) = (json!("x".repeat(60_000)), 0);
    for outsider in names(&world, 10).await {
        for _ in 0..20 {
            let answer = invite(&outsider, &server, &ada.id, &junk, 0).await;
            match answer.status {
                200 => kept += 60_000,
                _ => drop(answer.refused(429, "M_LIMIT_EXCEEDED")),
            }
        }
    }
    assert!(kept <= strangers::OPEN_INVITE_BYTES.total / 2, "{kept} bytes were kept");
    bob.act(&bob.create_room(json!({})).await, "invite", &ada).await.ok();
}

#[tokio::test]
async fn an_invite_for_nobody_is_refused() {
    let world = World::new();
    let (server, outsider) = tokio::join!(world.wade(), Puppet::new(&world));
    let nobody = format!("@nobody:{}", server.name());
    invite(&outsider, &server, &nobody, &json!(0), 0).await.refused(403, "M_FORBIDDEN");
}

/// The resident kept the join that it pretended to refuse, and plays it back after a second invite.
#[tokio::test]
async fn an_old_join_and_a_new_invite_do_not_put_in_a_user_who_has_declined() {
    let victim = Victim::new().await;
    let Victim { world, server, .. } = &victim;
    let (hub, lies) = world.gated_wade().await;
    let (mallory, carol) = tokio::join!(hub.user("mallory"), server.user("carol"));
    let room = mallory.create_public_room().await;
    mallory.act(&room, "invite", &carol).await.ok();
    lies.falsify("/send_join/", |answer| *answer = json!({}));
    assert_ne!(carol.try_join(&room, hub.name()).await.status, 200);
    let join = mallory.state(&room).await[&("m.room.member".into(), carol.id.clone())].clone();
    let request = get_event::v1::Request::new(join.parse().unwrap());
    let copy = Puppet::in_place_of(world, server).ask(hub.name(), request).await.ok();
    carol.leave(&room).await;

    let attack = async {
        mallory.act(&room, "invite", &carol).await.ok();
        lies.falsify("/make_join/", move |offer| offer["event"]["auth_events"] = json!([join]));
        push(&Puppet::in_place_of(world, &hub), server, &[copy["pdus"][0].clone()]).await.ok();
        server.logs("the room counts in a user who has left it").await;
    };
    victim.withstands(attack).await;
    assert_eq!(carol.get("/joined_rooms").await.ok()["joined_rooms"], json!([]));
}
