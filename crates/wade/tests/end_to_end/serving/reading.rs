use std::collections::BTreeSet;

use ruma::{
    api::federation::{
        authorization::get_event_authorization::v1 as event_auth,
        backfill::get_backfill::v1 as backfill,
        event::{
            get_event::v1 as event, get_missing_events::v1 as missing_events,
            get_room_state::v1 as state, get_room_state_ids::v1 as state_ids,
        },
        query::{get_profile_information::v1 as profile, get_room_information::v1 as directory},
    },
    uint,
};
use serde_json::json;

use super::{Scene, strings_at};
use crate::harness::{Answer, Puppet, World};

const BODY: &str = "/content/body";

/// The answers to `/state` and `/state_ids`.
async fn states_at(peer: &Puppet, server: &str, room: &str, id: &str) -> [Answer; 2] {
    let (room, id) = (|| room.parse().unwrap(), || id.parse().unwrap());
    [
        peer.ask(server, state::Request::new(id(), room())).await,
        peer.ask(server, state_ids::Request::new(id(), room())).await,
    ]
}

/// The answers to `/event`, `/backfill`, `/get_missing_events` and `/event_auth`.
async fn events_at(peer: &Puppet, server: &str, room: &str, id: &str) -> [Answer; 4] {
    let (room, id) = (|| room.parse().unwrap(), || id.parse().unwrap());
    [
        peer.ask(server, event::Request::new(id())).await,
        peer.ask(server, backfill::Request::new(room(), vec![id()], uint!(10))).await,
        peer.ask(server, missing_events::Request::new(room(), vec![], vec![id()])).await,
        peer.ask(server, event_auth::Request::new(room(), id())).await,
    ]
}

impl Scene {
    async fn refuses_every_read(&self, id: &str) {
        let Self { hub, room, peer, .. } = self;
        let states = states_at(peer, hub.name(), room, id).await;
        for answer in states.into_iter().chain(events_at(peer, hub.name(), room, id).await) {
            answer.refused(403, "M_FORBIDDEN");
        }
    }
}

#[tokio::test]
async fn the_state_at_an_event_is_the_state_before_it() {
    let Scene { hub, ada, room, peer, .. } = Scene::new().await;
    peer.join(&room, hub.name()).await;
    let before: BTreeSet<_> = ada.state(&room).await.into_values().collect();
    let topic = ada.set_state(&room, "m.room.topic", json!({ "topic": "Tides" })).await;

    let [events, ids] = states_at(&peer, hub.name(), &room, &topic).await.map(Answer::ok);
    assert_eq!(
        BTreeSet::from_iter(strings_at(&ids["pdu_ids"], "").into_iter().map(Into::into)),
        before
    );
    assert_eq!(events["pdus"].as_array().unwrap().len(), before.len());
    let chain = ["m.room.create", "m.room.member", "m.room.power_levels", "m.room.join_rules"];
    let kinds = strings_at(&events["auth_chain"], "/type");
    assert_eq!(BTreeSet::from_iter(kinds), chain.into());
    assert_eq!(strings_at(&ids["auth_chain_ids"], "").len(), chain.len());

    for answer in states_at(&peer, hub.name(), &room, "$unknown").await {
        answer.refused(404, "M_NOT_FOUND");
    }
}

#[tokio::test]
async fn missing_events_are_those_strictly_between_oldest_first() {
    let Scene { hub, ada, room, peer, .. } = Scene::new().await;
    peer.join(&room, hub.name()).await;
    let mut ids = Vec::new();
    for text in ["1", "2", "3", "4", "5"] {
        ids.push(ada.say(&room, text).await.parse().unwrap());
    }

    let (latest, earliest) = (ids.split_off(4), ids.drain(..1).collect());
    let mut request = missing_events::Request::new(room.parse().unwrap(), earliest, latest);
    let all = peer.ask(hub.name(), request.clone()).await.ok();
    assert_eq!(strings_at(&all["events"], BODY), ["2", "3", "4"]);
    request.limit = uint!(2);
    assert_eq!(strings_at(&peer.ask(hub.name(), request).await.ok()["events"], BODY), ["3", "4"]);
}

#[tokio::test]
async fn what_a_server_may_not_read_it_gets_redacted() {
    let Scene { hub, ada, room, peer, .. } = Scene::new().await;
    ada.say(&room, "shared").await;
    let only_joined = json!({ "history_visibility": "joined" });
    ada.set_state(&room, "m.room.history_visibility", only_joined).await;
    let secret = ada.say(&room, "secret").await;
    peer.join(&room, hub.name()).await;
    let regretted = ada.say(&room, "regretted").await;
    ada.put(&format!("/rooms/{room}/redact/{regretted}/1"), json!({})).await.ok();
    let last = ada.say(&room, "last").await;

    let [_, back, missing, _] = events_at(&peer, hub.name(), &room, &last).await.map(Answer::ok);
    assert_eq!(strings_at(&back["pdus"], BODY), ["last", "shared"]);
    assert_eq!(strings_at(&missing["events"], BODY), ["shared"]);
    let single = peer.ask(hub.name(), event::Request::new(secret.parse().unwrap())).await.ok();
    assert_eq!(single["pdus"][0]["content"], json!({}));
}

#[tokio::test]
async fn a_server_reads_nothing_before_it_joins_and_nothing_that_follows_its_kick() {
    let scene = Scene::new().await;
    let message = scene.ada.say(&scene.room, "Hello").await;
    scene.refuses_every_read(&message).await;

    scene.peer.join(&scene.room, scene.hub.name()).await;
    scene.moderate("kick").await;
    scene.refuses_every_read(&scene.ada.say(&scene.room, "Now that they are gone").await).await;

    // What it could read before, it may still need in order to understand the kick.
    let [event, backfill, ..] =
        events_at(&scene.peer, scene.hub.name(), &scene.room, &message).await;
    assert_eq!([event.status, backfill.status], [200, 403]);
}

#[tokio::test]
async fn the_acl_shuts_out_even_a_member() {
    let mut scene = Scene::new().await;
    scene.peer = Puppet::on_another_host(&scene.world).await;
    let Scene { hub, ada, room, peer, .. } = &scene;
    peer.join(room, hub.name()).await;
    let acl = ada.set_state(room, "m.room.server_acl", json!({ "allow": ["127.0.0.1"] })).await;

    scene.refuses_every_read(&acl).await;
    peer.make_join(room, hub.name()).await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn an_event_is_not_given_out_through_another_room() {
    let Scene { hub, ada, room, peer, .. } = Scene::new().await;
    peer.join(&room, hub.name()).await;
    let secret = ada.say(&ada.create_room(json!({})).await, "secret").await;

    let [single, back, missing, auth] = events_at(&peer, hub.name(), &room, &secret).await;
    single.refused(403, "M_FORBIDDEN");
    assert_eq!([&back.ok()["pdus"], &missing.ok()["events"]], [&json!([]); 2]);
    auth.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn a_server_in_partial_state_gives_events_but_no_state_and_no_joins() {
    let world = World::new();
    let peer = Puppet::new(&world).await;
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let room = hub.user("ada").await.create_room(json!({ "preset": "public_chat" })).await;
    peer.join(&room, hub.name()).await;
    gate.hold("/state");
    let bob = newcomer.user("bob").await;
    bob.join(&room, hub.name()).await;
    let message = bob.say(&room, "Hello").await;

    let [single, ..] = events_at(&peer, newcomer.name(), &room, &message).await.map(Answer::ok);
    assert_eq!(strings_at(&single["pdus"], BODY), ["Hello"]);
    for answer in states_at(&peer, newcomer.name(), &room, &message).await {
        answer.refused(403, "ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE");
    }
    peer.make_join(&room, newcomer.name()).await.refused(404, "M_NOT_FOUND");

    gate.release();
    let full = bob.state(&room).await;
    let [_, ids] = states_at(&peer, newcomer.name(), &room, &message).await.map(Answer::ok);
    assert_eq!(strings_at(&ids["pdu_ids"], "").len(), full.len());
}

#[tokio::test]
async fn aliases_and_profiles_are_looked_up() {
    let Scene { hub, ada, room, peer, .. } =
        Scene::with_room(json!({ "room_alias_name": "pier" })).await;
    ada.put(&format!("/profile/{}/displayname", ada.id), json!({ "displayname": "Ada" }))
        .await
        .ok();

    let alias = |name| directory::Request::new(format!("#{name}:{}", hub.name()).parse().unwrap());
    let found = peer.ask(hub.name(), alias("pier")).await.ok();
    assert_eq!(found, json!({ "room_id": room, "servers": [hub.name()] }));
    peer.ask(hub.name(), alias("other")).await.refused(404, "M_NOT_FOUND");

    let found = peer.ask(hub.name(), profile::Request::new(ada.id.parse().unwrap())).await.ok();
    assert_eq!(found, json!({ "displayname": "Ada" }));
    peer.ask(hub.name(), profile::Request::new(peer.user())).await.refused(404, "M_NOT_FOUND");
}
