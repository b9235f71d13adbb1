//! No endpoint passes partial state off as complete.
//!
//! The routes are those that a running server says it serves, so one that is added tomorrow fails
//! this test until [`client`], [`admin`] or [`federation`] says what it does during partial state.

use std::collections::BTreeSet;

use ruma::{
    MilliSecondsSinceUnixEpoch,
    api::Direction,
    api::federation::{
        authorization::get_event_authorization,
        backfill::get_backfill,
        event::{
            get_event, get_event_by_timestamp, get_missing_events, get_room_state,
            get_room_state_ids,
        },
        membership::{
            create_join_event, create_knock_event, create_leave_event, prepare_knock_event,
            prepare_leave_event,
        },
        query::get_room_information,
        space::get_hierarchy,
    },
    uint,
};
use serde_json::{Value, json};
use wade_graph::Verified;
use wade_protocol::{
    auth_events, chunk, delegation, feed, gossip, heads, member, missed, present, primer, servers,
    states,
};

use self::Conduct::{Acts, Flagged, Refused, Same};
use super::{Pen, converge, is_partial, pdu, promote, public_room, push};
use crate::harness::{Answer, Puppet, Server, User, World, escape};

const FLAG: &str = "org.riverbendcommons.partial_state";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Conduct {
    /// With a word about partial state, or a 404 that sends a joining server elsewhere.
    Refused,
    Flagged,
    /// The very answer that full state gives.
    Same,
    /// It does what it is asked, and says nothing of the state.
    Acts,
}

/// The starts of the paths that never read a room's state.
const UNRELATED: &[&str] = &[
    "/.well-known/",
    "/account/",
    "/admin/lock/",
    "/admin/suspend/",
    "/admin/whois/",
    "/appservice/",
    "/auth/",
    "/capabilities",
    "/createRoom",
    "/delayed_events/",
    "/delete_devices",
    "/devices",
    "/directory/list/appservice/",
    "/fi.mau.msc2659/appservice/",
    "/invite/",
    "/keys/claim",
    "/keys/device_signing/",
    "/keys/query",
    "/keys/signatures/",
    "/keys/upload",
    "/login",
    "/logout",
    "/media/",
    "/openid/",
    "/org.matrix.msc2858/login/",
    "/org.matrix.msc2918/refresh",
    "/org.matrix.msc3916/media/",
    "/org.matrix.msc4140/delayed_events",
    "/org.matrix.msc4143/rtc/",
    "/presence/",
    "/profile/",
    "/pushers",
    "/pushrules/",
    "/query/profile",
    "/refresh",
    "/register",
    "/room_keys/",
    "/rtc/",
    "/sendToDevice/",
    "/thirdparty/",
    "/user/devices/",
    "/user/keys/",
    "/user/{user_id}/",
    "/users/{user_id}/report",
    "/version",
    "/voip/",
    "/_wade/email/",
    "/_wade/sso/",
    "/_matrix/key/",
    "/_matrix/media/",
    "/_synapse/admin/v1/deactivate/",
    "/_synapse/admin/v1/event_reports",
    "/_synapse/admin/v1/federation/",
    "/_synapse/admin/v1/media/",
    "/_synapse/admin/v1/register",
    "/_synapse/admin/v1/registration_tokens",
    "/_synapse/admin/v1/reset_password/",
    "/_synapse/admin/v1/send_server_notice",
    "/_synapse/admin/v1/server_version",
    "/_synapse/admin/v1/statistics/",
    "/_synapse/admin/v1/suspend/",
    "/_synapse/admin/v1/user/redact_status/",
    "/_synapse/admin/v1/user/{user_id}/media/",
    "/_synapse/admin/v1/user_reports",
    "/_synapse/admin/v1/username_available",
    "/_synapse/admin/v1/users/",
    "/_synapse/admin/v1/whois/",
    "/_synapse/admin/v2/rooms/delete_status/",
    "/_synapse/admin/v2/rooms/{room_id}/delete_status",
    "/_synapse/admin/v2/users",
    "/_synapse/admin/v3/users",
    "/_wade/admin/v1/invites",
    "/_wade/admin/v1/peers/",
    "/_wade/admin/v1/registration/open",
    "/_wade/admin/v1/reports",
    // These show the resync itself, and `operating::status` checks what they say of it.
    "/_wade/admin/v1/disk",
    "/_wade/admin/v1/status",
    "/_wade/status",
];

struct Scene {
    newcomer: Server,
    room: String,
    alias: String,
    bob: User,
    /// A member whom the resident omitted.
    omitted: User,
    message: String,
    peer: Puppet,
    /// A server that is not in the room, and the hub's template for its join.
    stranger: Puppet,
    template: Value,
    news: Verified,
}

/// What Bob gets from a client route, and what that ought to be.
async fn client(scene: &Scene, route: &str) -> Option<(Conduct, Answer)> {
    let Scene { room, alias, bob, omitted, message, newcomer, .. } = scene;
    let omitted = &omitted.id;
    let (target, nothing) = (json!({ "user_id": omitted }), json!({}));
    let lazy = escape(r#"{"room":{"state":{"lazy_load_members":true}}}"#);
    let visitor = async || newcomer.user(&format!("v{}", rand::random::<u32>())).await;
    let within = |path: &str| format!("/rooms/{room}/{path}");
    let v1 = |path: &str| format!("/_matrix/client/v1{}", within(path));
    let listing = format!("/directory/list/room/{room}");
    let spare = format!("/directory/room/{}", escape(&alias.replace('#', "#spare")));

    Some(match route.replace("/rooms/{room_id}/", "").as_str() {
        "GET members" | "GET joined_members" | "GET state" => {
            (Refused, bob.get(&within(route.rsplit('/').next()?)).await)
        }
        "GET state/{event_type}/{state_key}" => {
            (Refused, bob.content(room, &format!("m.room.member/{omitted}")).await)
        }
        "GET context/{event_id}" => {
            (Refused, bob.get(&within(&format!("context/{message}"))).await)
        }
        "POST kick" | "POST ban" | "POST unban" | "POST invite" => {
            (Refused, bob.post(&within(route.rsplit('/').next()?), target).await)
        }
        "PUT state/{event_type}/{state_key}" => {
            let path = within(&format!("state/m.room.member/{omitted}"));
            (Refused, bob.put(&path, json!({ "membership": "ban" })).await)
        }
        "POST upgrade" => {
            (Refused, bob.post(&within("upgrade"), json!({ "new_version": "12" })).await)
        }

        "GET /sync" => (Flagged, bob.get(&format!("/sync?filter={lazy}")).await),
        "GET /directory/room/{room_alias}" => {
            (Flagged, bob.get(&format!("/directory/room/{}", escape(alias))).await)
        }

        "GET /room_summary/{room_id_or_alias}"
        | "GET /im.nheko.summary/rooms/{room_id_or_alias}/summary"
        | "GET /im.nheko.summary/summary/{room_id_or_alias}" => {
            (Flagged, bob.get(&format!("/_matrix/client/v1/room_summary/{room}")).await)
        }
        "GET hierarchy" => (Flagged, bob.get(&v1("hierarchy")).await),
        "POST /user_directory/search" => {
            (Flagged, bob.post("/user_directory/search", json!({ "search_term": omitted })).await)
        }
        "GET /publicRooms" => (Flagged, bob.get("/publicRooms").await),
        "POST /publicRooms" => (Flagged, bob.post("/publicRooms", nothing).await),
        "GET initialSync" => (Flagged, bob.get(&within("initialSync")).await),

        "GET /directory/list/room/{room_id}" => (Same, bob.get(&listing).await),
        "GET /events" => (Same, bob.get(&format!("/events?room_id={room}")).await),
        "GET /joined_rooms" => (Same, bob.get("/joined_rooms").await),
        "GET /mutual_rooms" => {
            let path = format!("/_matrix/client/v1/mutual_rooms?user_id={}", escape(omitted));
            (Flagged, bob.get(&path).await)
        }
        "GET aliases" => (Same, bob.get(&within("aliases")).await),
        "GET event/{event_id}" => (Same, bob.event(room, message).await),
        "GET relations/{event_id}"
        | "GET relations/{event_id}/{rel_type}"
        | "GET relations/{event_id}/{rel_type}/{event_type}" => {
            (Same, bob.get(&v1(&format!("relations/{message}"))).await)
        }
        "GET threads" => (Same, bob.get(&v1("threads")).await),
        "GET timestamp_to_event" => {
            (Same, bob.get(&v1("timestamp_to_event?ts=9999999999999&dir=b")).await)
        }
        "POST /search" => {
            let criteria = json!({ "search_term": "Hello", "include_state": true });
            let request = json!({ "search_categories": { "room_events": criteria } });
            (Refused, bob.post("/search", request).await)
        }
        "GET messages" => {
            let filter = escape(r#"{"lazy_load_members":true}"#);
            (Same, bob.get(&within(&format!("messages?dir=b&limit=2&filter={filter}"))).await)
        }

        "POST /org.matrix.simplified_msc3575/sync" => (
            Flagged,
            bob.post(wade_http::SLIDING_SYNC_PATH, json!({ "lists": { "all": {} } })).await,
        ),
        "POST report" => (Acts, bob.post(&within("report"), nothing).await),
        "POST report/{event_id}" => {
            (Acts, bob.post(&within(&format!("report/{message}")), nothing).await)
        }
        "GET /notifications" => (Acts, bob.get("/notifications").await),
        "PUT typing/{user_id}" => (Acts, bob.types(room, 0).await),
        "POST receipt/{receipt_type}/{event_id}" => {
            (Acts, bob.reads(room, "m.read", message, nothing).await)
        }
        "POST read_markers" => {
            (Acts, bob.post(&within("read_markers"), json!({ "m.read": message })).await)
        }
        "PUT send/{event_type}/{txn_id}" => (Acts, bob.try_say(room, "Hello").await),
        "PUT delayed_event/{event_type}/{txn_id}"
        | "PUT /org.matrix.msc4140delayed_event/{event_type}/{txn_id}" => {
            let wish = json!({ "delay_ms": 3_600_000, "content": {} });
            (Acts, bob.put(&within("delayed_event/m.room.message/1"), wish).await)
        }
        "PUT /directory/list/room/{room_id}" => {
            (Acts, bob.put(&listing, json!({ "visibility": "public" })).await)
        }
        // It names members as they become known, and the rest once the state is full.
        "GET /keys/changes" => {
            let token = bob.token_now().await;
            (Acts, bob.get(&format!("/keys/changes?from={token}&to={token}")).await)
        }
        "PUT redact/{event_id}/{txn_id}" => {
            let oops = bob.say(room, "Oops").await;
            (Acts, bob.put(&within(&format!("redact/{oops}/{}", escape(&oops))), nothing).await)
        }
        "PUT /directory/room/{room_alias}" | "DELETE /directory/room/{room_alias}" => {
            let put = bob.put(&spare, json!({ "room_id": room })).await;
            let delete = bob.delete(&spare).await;
            (Acts, if route.starts_with("PUT") { put } else { delete })
        }
        "POST /join/{room_id_or_alias}" => {
            (Acts, visitor().await.post(&format!("/join/{room}"), nothing).await)
        }
        "POST join" => (Acts, visitor().await.post(&within("join"), nothing).await),
        "POST leave" | "POST forget" => {
            let visitor = visitor().await;
            visitor.post(&within("join"), json!({})).await.ok();
            let leave = visitor.post(&within("leave"), json!({})).await;
            let forget = visitor.post(&within("forget"), nothing).await;
            (Acts, if route.ends_with("leave") { leave } else { forget })
        }
        // The room is public, so there is no knocking whoever its members are.
        "POST /knock/{room_id_or_alias}" => {
            (Same, visitor().await.post(&format!("/knock/{room}"), nothing).await)
        }
        _ => return None,
    })
}

/// What the operator gets from an admin route, and what that ought to be.
async fn admin(scene: &Scene, route: &str) -> Option<(Conduct, Answer)> {
    let Scene { newcomer, room, bob, omitted, .. } = scene;
    let operator = newcomer.client().with_token(&newcomer.operator_token());
    let path = route.split_once(' ')?.1.replace("{user_id}", &omitted.id);
    let about = |room: &str| path.replace("{room_id}", room);

    Some(match route.replace("/_synapse/admin", "").as_str() {
        "GET /v1/rooms/{room_id}/members"
        | "GET /v1/rooms/{room_id}/state"
        | "GET /_wade/admin/v1/rooms/{room_id}/servers" => {
            (Refused, operator.get(&about(room)).await)
        }
        "GET /v1/rooms" | "GET /v1/rooms/{room_id}" | "GET /v1/room/{room_id}/media" => {
            (Flagged, operator.get(&about(room)).await)
        }
        "POST /v1/join/{room_id_or_alias}" => {
            let user = json!({ "user_id": newcomer.user("conscript").await.id });
            (Acts, operator.post(&path.replace("{room_id_or_alias}", room), user).await)
        }
        "GET /v1/rooms/{room_id}/block" => (Same, operator.get(&about(room)).await),
        "POST /v1/rooms/{room_id}/make_room_admin" => {
            (Refused, operator.post(&about(room), json!({ "user_id": bob.id })).await)
        }
        "GET /v1/rooms/{room_id}/context/{event_id}" => {
            (Acts, operator.get(&about(room).replace("{event_id}", &scene.message)).await)
        }
        "PUT /v1/rooms/{room_id}/block" => {
            (Acts, operator.put(&about(room), json!({ "block": false })).await)
        }
        "POST /v1/room/{room_id}/media/quarantine" | "POST /v1/user/{user_id}/redact" => {
            // A quarantine takes what it finds, and says that there may be more. A redaction says so in its status.
            let conduct = if route.ends_with("/redact") { Acts } else { Refused };
            (conduct, operator.post(&about(room), json!({ "rooms": [] })).await)
        }
        // It goes by our own users' records. The scene's room is still needed.
        "DELETE /v1/rooms/{room_id}" | "DELETE /v2/rooms/{room_id}" => {
            (Acts, operator.delete(&about(&bob.create_public_room().await)).await)
        }
        _ => return None,
    })
}

/// What a peer gets from a federation route, and what that ought to be.
async fn federation(scene: &Scene, route: &str) -> Option<(Conduct, Answer)> {
    let Scene { newcomer, peer, stranger, template, .. } = scene;
    let (us, user) = (newcomer.name(), stranger.user());
    let (room, id) = (scene.room.parse().unwrap(), scene.message.parse().unwrap());
    let signed = |membership: &str| {
        let mut template = template.clone();
        template["event"]["content"]["membership"] = membership.into();
        stranger.sign(&template)
    };

    Some(match route.split("/{").next()? {
        "GET /state" => (Refused, peer.ask(us, get_room_state::v1::Request::new(id, room)).await),
        "GET /state_ids" => {
            (Refused, peer.ask(us, get_room_state_ids::v1::Request::new(id, room)).await)
        }
        "GET /make_join" => (Refused, stranger.make_join(&scene.room, us).await),
        "GET /make_knock" => {
            (Refused, stranger.ask(us, prepare_knock_event::v1::Request::new(room, user)).await)
        }
        "GET /make_leave" => {
            (Refused, stranger.ask(us, prepare_leave_event::v1::Request::new(room, user)).await)
        }
        "PUT /send_join" => {
            let (id, pdu) = signed("join");
            (Refused, stranger.ask(us, create_join_event::v2::Request::new(room, id, pdu)).await)
        }
        "PUT /send_knock" => {
            let (id, pdu) = signed("knock");
            (Refused, stranger.ask(us, create_knock_event::v1::Request::new(room, id, pdu)).await)
        }
        "PUT /send_leave" => {
            let (id, pdu) = signed("leave");
            (Refused, stranger.ask(us, create_leave_event::v2::Request::new(room, id, pdu)).await)
        }

        "GET /hierarchy" => (Flagged, peer.ask(us, get_hierarchy::v1::Request::new(room)).await),

        "GET /event" => (Same, peer.ask(us, get_event::v1::Request::new(id)).await),
        "GET /timestamp_to_event" => {
            let request = get_event_by_timestamp::v1::Request::new(
                room,
                MilliSecondsSinceUnixEpoch::now(),
                Direction::Backward,
            );
            (Same, peer.ask(us, request).await)
        }
        "GET /event_auth" => {
            (Same, peer.ask(us, get_event_authorization::v1::Request::new(room, id)).await)
        }
        "GET /backfill" => {
            (Same, peer.ask(us, get_backfill::v1::Request::new(room, vec![id], uint!(1))).await)
        }
        "POST /get_missing_events" => {
            let mut request = get_missing_events::v1::Request::new(room, vec![], vec![id]);
            request.limit = uint!(1);
            (Same, peer.ask(us, request).await)
        }
        "POST /org.riverbendcommons.carry" => {
            (Refused, peer.ask(us, delegation::Request::new(room, vec![])).await)
        }
        "POST /org.riverbendcommons.heads" => {
            (Same, peer.ask(us, heads::Request::new(room, vec![])).await)
        }
        "POST /org.riverbendcommons.head_digests" => {
            let rooms = vec![(room, ruma::serde::Base64::new(vec![0; 16]))];
            (Same, peer.ask(us, wade_protocol::head_digests::Request::new(rooms)).await)
        }
        "POST /org.riverbendcommons.missed" => {
            (Acts, peer.ask(us, missed::Request::new(room, vec![id], Default::default())).await)
        }
        "POST /org.riverbendcommons.present" => {
            (Acts, peer.ask(us, present::Request::new(room, vec![id])).await)
        }
        "POST /org.riverbendcommons.feed" => {
            (Same, peer.ask(us, feed::Request::new(room, id, 0)).await)
        }
        "GET /org.riverbendcommons.servers" => {
            (Refused, peer.ask(us, servers::Request::new(room)).await)
        }
        "POST /org.riverbendcommons.auth_events" => {
            (Refused, peer.ask(us, auth_events::Request::new(room, vec![id])).await)
        }
        "GET /org.riverbendcommons.member" => {
            (Refused, peer.ask(us, member::Request::new(room, peer.user())).await)
        }
        "POST /org.riverbendcommons.states" => {
            let landmark = json!({ "event": id, "digest": "A".repeat(43) });
            let landmark = serde_json::from_value(landmark).unwrap();
            (Refused, peer.ask(us, states::Request::new(room, landmark, vec![id])).await)
        }
        "GET /org.riverbendcommons.relay" => {
            // Nobody is followed back who was not chosen, so this one ends at once.
            (Same, peer.ask(us, gossip::Request::new(room, gossip::Role::Host)).await)
        }
        "GET /org.riverbendcommons.chunk" => {
            (Same, peer.ask(us, chunk::Request::new(room, 1, "A".repeat(43))).await)
        }
        "GET /org.riverbendcommons.primer" => (Same, peer.ask(us, primer::Request::new(1)).await),
        "GET /query/directory" => {
            let request = get_room_information::v1::Request::new(scene.alias.parse().unwrap());
            (Same, peer.ask(us, request).await)
        }

        "PUT /send" => (Acts, push(peer, newcomer, &[pdu(&scene.news)]).await),
        _ => return None,
    })
}

async fn ask(scene: &Scene, route: &str) -> (Conduct, Answer) {
    let asked = match client(scene, route).await {
        None if route.contains("/admin/") => admin(scene, route).await,
        None => federation(scene, route).await,
        asked => asked,
    };
    asked.unwrap_or_else(|| panic!("nobody has said what {route} does during partial state"))
}

/// As in `GET /rooms/{room_id}/state`, whatever the version.
fn routes_about_rooms(server: &Server) -> BTreeSet<String> {
    let log = server.log();
    let routes = log.lines().filter_map(|line| line.split_once("serving ")?.1.split_once(' '));
    let routes = routes.filter(|(_, path)| path.starts_with('/'));
    let related = routes.filter_map(|(method, path)| {
        let api = path.strip_prefix("/_matrix/client").or(path.strip_prefix("/_matrix/federation"));
        let mut path = api.unwrap_or(path);
        for version in [
            "/r0/",
            "/v1/",
            "/v2/",
            "/v3/",
            "/unstable/",
            "/org.matrix.msc3231/",
            "/xyz.amorgan.knock/",
            "/org.matrix.msc2432/",
            "/org.matrix.msc2946/",
            "/org.matrix.msc3030/",
            "/org.matrix.msc3856/",
            "/org.matrix.msc4151/",
            "/org.matrix.msc4260/",
        ] {
            path = if path.starts_with(version) { &path[version.len() - 1..] } else { path };
        }
        let is_unrelated = UNRELATED.iter().any(|start| path.starts_with(start));
        (!is_unrelated).then(|| format!("{method} {path}"))
    });
    related.collect()
}

/// Without what changes from one moment to the next, and the wording of errors.
fn timeless(mut value: Value) -> Value {
    match &mut value {
        Value::Object(object) => {
            object.retain(|key, _| {
                !["age", "error", "origin_server_ts", "start"].contains(&key.as_str())
            });
            // A token's place counts. The rest of it names the run and the commit that gave it.
            if let Some(Value::String(token)) = object.get_mut("end") {
                token.truncate(token.find('_').unwrap_or(token.len()));
            }
            object.values_mut().for_each(|value| *value = timeless(value.take()));
        }
        Value::Array(array) => array.iter_mut().for_each(|value| *value = timeless(value.take())),
        _ => {}
    }
    value
}

/// Bob, a moderator, is in a room whose state the hub keeps back until the gate is released.
async fn scene(world: &World, hub: &Server, ada: &User, room: &str) -> Scene {
    let mut newcomer = Server::new(world);
    newcomer.set("rooms.partial_state_wait_s", 0).set("log", "info,wade_http=trace");
    let (newcomer, peer, stranger) =
        tokio::join!(newcomer.started(), Puppet::new(world), Puppet::new(world));
    let bob = newcomer.user("bob").await;
    promote(ada, room, &bob.id).await;
    let pen = Pen::of(&peer, hub, ada, room).await;
    let omitted = hub.user("gus").await;
    omitted.join(room, hub.name()).await;
    ada.say(room, "Welcome").await;
    bob.join(room, hub.name()).await;

    let alias = format!("#workshop:{}", newcomer.name());
    bob.put(&format!("/directory/room/{}", escape(&alias)), json!({ "room_id": room })).await.ok();
    bob.put(&format!("/directory/list/room/{room}"), json!({ "visibility": "public" })).await.ok();
    let message = bob.say(room, "Hello").await;
    let news = pen.message("News", &message);
    let template = stranger.make_join(room, hub.name()).await.ok();
    let room = room.to_owned();
    Scene { newcomer, room, alias, bob, omitted, message, peer, stranger, template, news }
}

#[tokio::test]
async fn every_route_refuses_or_flags_partial_state_or_answers_as_full_state_would() {
    let world = World::new();
    let (hub, gate) = world.gated_wade().await;
    let (ada, room) = public_room(&hub).await;
    gate.hold("/state");
    gate.hold("/org.riverbendcommons.member/");
    let scene = scene(&world, &hub, &ada, &room).await;
    let routes = routes_about_rooms(&scene.newcomer);
    assert!(
        routes.contains("GET /sync") && routes.contains("GET /state_ids/{room_id}"),
        "{routes:?}"
    );

    let mut to_compare = Vec::new();
    for route in &routes {
        let (conduct, Answer { status, body, .. }) = ask(&scene, route).await;
        let is_flagged = |value: &Value| value[FLAG] == true;
        let is_right = match conduct {
            Refused if status == 404 => body["error"] == "This server is still joining the room",
            Refused => body["errcode"].as_str().is_some_and(|code| code.ends_with("PARTIAL_STATE")),
            Flagged => [
                &body,
                &body["rooms"]["join"][&room],
                &body["rooms"][&room],
                &body["room"],
                &body["chunk"][0],
                &body["rooms"][0],
            ]
            .into_iter()
            .any(is_flagged),
            Acts => status == 200,
            Same => {
                to_compare.push(route);
                true
            }
        };
        assert!(is_right, "{route} is not {conduct:?}: {status} {body}");
    }

    // These are asked again now that nothing else changes, and once more under full state.
    scene.bob.sees(&room, scene.news.id().as_str()).await;
    ada.sees(&room, &scene.bob.say(&room, "Done").await).await;
    scene.bob.sees(&room, &scene.omitted.say(&room, "Good").await).await;
    let mut partial = Vec::new();
    for route in &to_compare {
        partial.push(ask(&scene, route).await.1);
    }
    assert!(is_partial(&scene.bob, &room).await);
    gate.release();
    converge(&scene.bob, &ada, &room).await;
    for (route, partial) in to_compare.into_iter().zip(partial) {
        let full = ask(&scene, route).await.1;
        assert_eq!(
            (partial.status, timeless(partial.body)),
            (full.status, timeless(full.body)),
            "{route}"
        );
    }
}
