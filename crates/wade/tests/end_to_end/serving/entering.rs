use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use axum::http::{Method, Request};
use ruma::{
    RoomVersionId,
    api::federation::membership::{
        RawStrippedState, create_invite, create_knock_event, create_leave_event,
        prepare_join_event, prepare_knock_event, prepare_leave_event,
    },
    api::{Metadata, OutgoingRequest, error::IntoHttpError},
};
use serde_json::{Value, json, value::to_raw_value};
use wade_net::FederationRequest;

use super::{Scene, strings_at};
use crate::{
    harness::{Puppet, World},
    joining::push,
};

#[tokio::test]
async fn a_named_room_is_joined_with_or_without_its_members() {
    for version in ["10", "11", "12"] {
        let options = json!({ "preset": "public_chat", "name": "Pier", "room_version": version });
        let Scene { world, hub, ada, room, peer } = Scene::with_room(options).await;
        let bob = hub.user("bob").await;
        bob.join(&room, hub.name()).await;

        let partial = peer.join(&room, hub.name()).await;
        assert_eq!(partial["members_omitted"], true);
        assert_eq!(partial["servers_in_room"], json!([hub.name()]));
        assert!(!strings_at(&partial["state"], "/type").contains(&"m.room.member"));
        assert_eq!(strings_at(&partial["auth_chain"], "/state_key"), [&ada.id]);

        let (second, before) = (Puppet::new(&world).await, ada.state(&room).await);
        let mut request = second.send_join(&room, &second.make_join(&room, hub.name()).await.ok());
        request.omit_members = false;
        let full = second.ask(hub.name(), request.clone()).await.ok();
        assert_eq!(full["state"].as_array().unwrap().len(), before.len());
        assert!(strings_at(&full["state"], "/state_key").contains(&&*bob.id));
        assert_eq!(second.ask(hub.name(), request).await.ok(), full, "a retry is harmless");
    }
}

#[tokio::test]
async fn a_nameless_room_comes_with_its_heroes() {
    let Scene { hub, ada, room, peer, .. } = Scene::new().await;
    let answer = peer.join(&room, hub.name()).await;
    assert!(strings_at(&answer["state"], "/state_key").contains(&&*ada.id));
}

#[tokio::test]
async fn no_template_is_made_for_whoever_may_not_join() {
    let scene = Scene::new().await;
    let Scene { hub, ada, room, peer, .. } = &scene;
    peer.make_join("!unknown:elsewhere", hub.name()).await.refused(404, "M_NOT_FOUND");

    let asking_for = |user| prepare_join_event::v1::Request::new(room.parse().unwrap(), user);
    let too_old = peer.ask(hub.name(), asking_for(peer.user())).await;
    assert_eq!(too_old.refused(400, "M_INCOMPATIBLE_ROOM_VERSION")["room_version"], "12");
    peer.ask(hub.name(), asking_for(ada.id.parse().unwrap())).await.refused(403, "M_FORBIDDEN");

    let before_the_ban = peer.make_join(room, hub.name()).await.ok();
    scene.moderate("ban").await;
    peer.make_join(room, hub.name()).await.refused(403, "M_FORBIDDEN");
    peer.ask(hub.name(), peer.send_join(room, &before_the_ban)).await.refused(403, "M_FORBIDDEN");
    assert_eq!(scene.membership_of(peer).await, "ban");
}

#[tokio::test]
async fn a_bad_join_is_refused_and_changes_nothing() {
    let Scene { world, hub, ada, room, peer } = Scene::new().await;
    let (template, before) = (peer.make_join(&room, hub.name()).await.ok(), ada.state(&room).await);
    let signed_with = |field: &str, value: Value| {
        let mut template = template.clone();
        template["event"][field] = value;
        peer.send_join(&room, &template)
    };
    let altered_to = |content: Value| {
        let mut request = peer.send_join(&room, &template);
        let mut event: Value = serde_json::from_str(request.pdu.get()).unwrap();
        event["content"]["displayname"] = content;
        request.pdu = to_raw_value(&event).unwrap();
        request
    };

    let bad_joins = [
        (signed_with("type", json!("m.room.topic")), 400, "M_BAD_JSON"),
        (signed_with("content", json!({ "membership": "leave" })), 400, "M_BAD_JSON"),
        (signed_with("state_key", json!(ada.id)), 400, "M_BAD_JSON"),
        (signed_with("room_id", json!("!other:room")), 400, "M_BAD_JSON"),
        (signed_with("sender", json!(ada.id)), 403, "M_FORBIDDEN"),
        (signed_with("auth_events", json!([])), 403, "M_FORBIDDEN"),
        (altered_to(json!("Not what was hashed")), 400, "M_BAD_JSON"),
        (altered_to(json!(1.5)), 400, "M_BAD_JSON"),
        (altered_to(json!("x".repeat(70_000))), 413, "M_TOO_LARGE"),
        (peer.impostor(&world).send_join(&room, &template), 403, "M_FORBIDDEN"),
    ];
    for (request, status, errcode) in bad_joins {
        peer.ask(hub.name(), request).await.refused(status, errcode);
    }
    assert_eq!(ada.state(&room).await, before);
}

#[tokio::test]
async fn a_request_under_another_servers_name_is_unauthorized() {
    let Scene { world, hub, room, peer, .. } = Scene::new().await;
    peer.impostor(&world).make_join(&room, hub.name()).await.refused(401, "M_UNAUTHORIZED");
    peer.make_join(&room, hub.name()).await.ok();
}

#[tokio::test]
async fn a_request_signed_for_another_destination_is_unauthorized() {
    let world = World::new();
    let ((hub, _gate), peer) = tokio::join!(world.gated_wade(), Puppet::new(&world));
    let not_its_name = hub.federation_address().to_string();
    peer.make_join("!any:room", &not_its_name).await.refused(401, "M_UNAUTHORIZED");
}

#[tokio::test]
async fn a_user_knocks_and_thinks_better_of_it() {
    let scene = Scene::with_room(json!({ "name": "Study" })).await;
    let Scene { hub, ada, room, peer, .. } = &scene;
    ada.set_state(room, "m.room.join_rules", json!({ "join_rule": "knock" })).await;
    let room_id = || room.parse().unwrap();

    let mut make_knock = prepare_knock_event::v1::Request::new(room_id(), peer.user());
    make_knock.ver = vec![RoomVersionId::V12];
    let (id, knock) = peer.sign(&peer.ask(hub.name(), make_knock).await.ok());
    let send_knock = create_knock_event::v1::Request::new(room_id(), id, knock);
    let preview = &peer.ask(hub.name(), send_knock).await.ok()["knock_room_state"];
    assert_eq!(strings_at(preview, "/content/name"), ["Study"]);
    assert_eq!(scene.membership_of(peer).await, "knock");

    let make_leave = prepare_leave_event::v1::Request::new(room_id(), peer.user());
    let (id, leave) = peer.sign(&peer.ask(hub.name(), make_leave).await.ok());
    peer.ask(hub.name(), create_leave_event::v2::Request::new(room_id(), id, leave)).await.ok();
    assert_eq!(scene.membership_of(peer).await, "leave");
}

#[tokio::test]
async fn an_invite_is_countersigned_and_shown_with_its_preview() {
    let Scene { hub, ada, peer, .. } = Scene::new().await;
    let room = format!("!theirs:{}", peer.name());
    let invite_for = |user: &str| {
        let event = json!({
            "type": "m.room.member", "room_id": room, "sender": peer.user(), "state_key": user,
            "content": { "membership": "invite" },
            "auth_events": [], "prev_events": [], "depth": 5, "origin_server_ts": 1,
        });
        let (id, event) = peer.sign(&json!({ "room_version": "11", "event": event }));
        let name = json!({
            "type": "m.room.name", "state_key": "", "sender": peer.user(), "depth": 4,
            "content": { "name": "Loft" },
        });
        let preview = [name, json!({ "type": 7 })]
            .map(|event| RawStrippedState::Pdu(to_raw_value(&event).unwrap()));
        let (room, version) = (room.parse().unwrap(), RoomVersionId::V11);
        create_invite::v2::Request::new(room, id, version, event, preview.into())
    };

    peer.ask(hub.name(), invite_for("@ada:elsewhere")).await.refused(400, "M_INVALID_PARAM");
    let mut unknown_version = invite_for(&ada.id);
    unknown_version.room_version = RoomVersionId::V1;
    peer.ask(hub.name(), unknown_version).await.refused(400, "M_INCOMPATIBLE_ROOM_VERSION");

    let signed = peer.ask(hub.name(), invite_for(&ada.id)).await.ok();
    assert!(signed["event"]["signatures"][hub.name()].is_object());
    let shown = &ada.sync(None).await["rooms"]["invite"][&room]["invite_state"]["events"];
    assert_eq!(strings_at(shown, "/content/name"), ["Loft"]);
}

/// A `send_join` or `send_leave` at the path that gomatrixserverlib falls back on.
#[derive(Clone)]
struct V1<R>(R);

impl<R: FederationRequest> Metadata for V1<R> {
    const METHOD: Method = R::METHOD;
    const RATE_LIMITED: bool = false;
    type Authentication = R::Authentication;
    type PathBuilder = R::PathBuilder;
    const PATH_BUILDER: R::PathBuilder = R::PATH_BUILDER;
}

impl<R: FederationRequest> OutgoingRequest for V1<R> {
    type Body = R::Body;
    type EndpointError = R::EndpointError;
    type IncomingResponse = R::IncomingResponse;

    fn try_into_http_request_inner(
        self,
        base: &str,
        (): (),
    ) -> Result<Request<R::Body>, IntoHttpError> {
        let mut request = self.0.try_into_http_request_inner(base, ())?;
        *request.uri_mut() = request.uri().to_string().replacen("/v2/", "/v1/", 1).parse().unwrap();
        Ok(request)
    }
}

#[tokio::test]
async fn a_peer_can_come_and_go_by_the_old_paths() {
    let scene = Scene::new().await;
    let Scene { hub, room, peer, .. } = &scene;
    let join = peer.send_join(room, &peer.make_join(room, hub.name()).await.ok());
    let answer = peer.ask(hub.name(), V1(join)).await.ok();
    assert_eq!(answer[0], 200);
    assert!(strings_at(&answer[1]["state"], "/type").contains(&"m.room.create"));

    let ask = prepare_leave_event::v1::Request::new(room.parse().unwrap(), peer.user());
    let (id, leave) = peer.sign(&peer.ask(hub.name(), ask).await.ok());
    let leave = create_leave_event::v2::Request::new(room.parse().unwrap(), id, leave);
    assert_eq!(peer.ask(hub.name(), V1(leave)).await.ok(), json!([200, {}]));
    assert_eq!(scene.membership_of(peer).await, "leave");
}

/// Synapse would then send nothing for ten minutes.
#[tokio::test]
async fn a_peer_whose_key_is_merely_late_is_not_called_unauthorized() {
    let world = World::new();
    let (hub, (owner, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let peer = Puppet::in_place_of(&world, &owner);

    gate.answer_in_its_place(429, r#"{"errcode":"M_LIMIT_EXCEEDED"}"#);
    push(&peer, &hub, &[]).await.refused(503, "M_UNKNOWN");

    gate.release();
    push(&peer, &hub, &[]).await.ok();
}

#[tokio::test]
async fn a_peer_that_fails_one_request_for_its_key_is_asked_again() {
    let world = World::new();
    let (hub, (owner, gate)) = tokio::join!(world.wade(), world.gated_wade());
    let has_failed = AtomicBool::new(false);
    gate.falsify("/key/v2/server", move |answer| {
        if !has_failed.swap(true, SeqCst) {
            *answer = json!({});
        }
    });

    push(&Puppet::in_place_of(&world, &owner), &hub, &[]).await.ok();
}
