//! Nobody gets to speak in another server's name, whether by planting a key or by doing without one.

use axum::{
    Json, Router,
    routing::{get, post},
};
use ruma::api::federation::{authorization::get_event_authorization, event::get_event};
use serde_json::json;
use wade_graph::{Identity, Verified};

use crate::{
    harness::{
        Gate, Puppet, Server, Speaks, User, Victim, World, escape, eventually, key_document,
    },
    joining::{Pen, converge, pdu, promote, push, scroll_back},
};

/// A key that `server` has never had.
pub(super) fn invented_for(server: &Server) -> Identity {
    Identity::from_seed(server.name().parse().unwrap(), "invented".into(), &[9; 32])
}

/// Has the server behind `gate` say that these are all the keys that it knows.
pub(super) fn vouch_for(gate: &Gate, keys: &[&Identity]) {
    let documents = json!(Vec::from_iter(keys.iter().map(|key| key_document(key))));
    gate.falsify("/key/v2/query", move |answer| answer["server_keys"] = documents.clone());
}

/// Pushes forged events, and then an honest one whose arrival shows that they have had their chance.
async fn assert_not_taken(
    from: &Puppet,
    to: &Server,
    reader: &User,
    room: &str,
    forged: &[Verified],
) {
    push(from, to, &Vec::from_iter(forged.iter().map(pdu))).await.ok();
    reader.sees(room, &reader.say(room, "Still mine").await).await;
    for event in forged {
        reader.event(room, &escape(event.id().as_str())).await.refused(404, "M_NOT_FOUND");
    }
}

/// Mallory's server answers `make_join` with hints that name its second name as a moderator, vouches
/// for invented keys under both, and refuses the join.
#[tokio::test]
async fn a_resident_that_refuses_a_join_leaves_no_key_behind() {
    let victim = Victim::new().await;
    let Victim { world, server, ada, bobs_server: hub, bob, .. } = &victim;
    let (room, mallory) = (bob.create_public_room().await, Puppet::new(world).await);
    let keys = [invented_for(hub), invented_for(server)];
    let documents = json!({ "server_keys": keys.each_ref().map(key_document) });
    let vouching = Router::new().route("/_matrix/key/v2/query", post(Json(documents)));
    let mut offer = mallory.make_join(&room, hub.name()).await.ok();
    (offer["event"]["sender"], offer["event"]["state_key"]) = (json!(ada.id), json!(ada.id));
    offer["org.riverbendcommons.outlook"] = json!({
        "signers": keys.each_ref().map(|key| json!([key.server_name, [key.key_id()], 1])),
        "moderators": [world.site(vouching.clone()).await],
        "speakers": [],
    });
    let make_join = "/_matrix/federation/v1/make_join/{room}/{user}";
    let resident = world.site(vouching.route(make_join, get(Json(offer)))).await;

    let attack = async {
        ada.try_join(&room, &format!("{resident}&via={}", hub.name())).await.ok();
        converge(ada, bob, &room).await;
        let (parent, mut forged) = (ada.say(&room, "Hello").await, Vec::new());
        for (key, user) in keys.iter().zip([bob, ada]) {
            forged.push(Pen::forging(key, &user.id, ada, &room).await.message("Forged", &parent));
        }
        mallory.join(&room, server.name()).await;
        assert_not_taken(&mallory, server, ada, &room, &forged).await;
    };
    victim.withstands(attack).await;
}

#[tokio::test]
async fn two_moderators_cannot_speak_for_the_creator_or_for_a_server_that_is_down() {
    let world = World::new();
    let (home, mut third, first, second) =
        tokio::join!(world.wade(), world.wade(), world.gated_wade(), world.gated_wade());
    let (ada, tess) = tokio::join!(home.user("ada"), third.user("tess"));
    let room = ada.create_public_room().await;
    tess.join(&room, home.name()).await;
    let keys = [invented_for(&home), invented_for(&third)];
    for (server, gate) in [&first, &second] {
        let moderator = server.user("mallory").await;
        moderator.join(&room, home.name()).await;
        promote(&ada, &room, &moderator.id).await;
        vouch_for(gate, &keys.each_ref());
    }
    third.kill();

    let (parent, mut forged) = (ada.say(&room, "Hello").await, Vec::new());
    for (key, user) in keys.iter().zip([&ada, &tess]) {
        forged.push(Pen::forging(key, &user.id, &ada, &room).await.message("Forged", &parent));
    }
    assert_not_taken(&Puppet::in_place_of(&world, &first.0), &home, &ada, &room, &forged).await;
}

/// Ada's room, in which Mallory's server is a member and can be joined through.
struct Scene {
    world: World,
    room: String,
    hub: Server,
    ada: User,
    liar: Server,
    lies: Gate,
    mallory: User,
    /// Power levels in Ada's name that make Mallory an administrator, under a key that nobody has.
    levels: Verified,
    _hubs_gate: Gate,
}

impl Scene {
    async fn new(hub_speaks: Speaks) -> Self {
        let world = World::new();
        let ((hub, _hubs_gate), (liar, lies)) =
            tokio::join!(world.gated(hub_speaks), world.gated(Speaks::PlainMatrix));
        let (ada, mallory) = tokio::join!(hub.user("ada"), liar.user("mallory"));
        let room = ada.create_room(json!({ "preset": "public_chat", "name": "Workshop" })).await;
        mallory.join(&room, hub.name()).await;
        converge(&mallory, &ada, &room).await;
        let parent = ada.say(&room, "Welcome").await;
        mallory.sees(&room, &parent).await;
        let (key, content) = (invented_for(&hub), json!({ "users": { &mallory.id: 100 } }));
        let pen = Pen::forging(&key, &ada.id, &ada, &room).await;
        let levels = pen.event("m.room.power_levels", Some(""), content, &parent);
        Self { world, room, hub, ada, liar, lies, mallory, levels, _hubs_gate }
    }
}

/// The forged event is held, since its key might be a dead server's. Then the join fails.
#[tokio::test]
async fn what_came_without_proof_in_a_failed_join_can_be_cited_to_no_effect() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { world, room, hub, ada, liar, lies, mallory, levels, .. } = &scene;
    let forged = pdu(levels);
    lies.falsify("/send_join/", move |answer| {
        let state = answer["state"].take();
        answer["auth_chain"].as_array_mut().unwrap().extend(state.as_array().unwrap().clone());
        answer["state"] = json!([forged]);
    });
    let newcomer = world.wade().await;
    let bob = newcomer.user("bob").await;
    bob.try_join(room, &format!("{}&via={}", liar.name(), hub.name())).await.ok();
    converge(&bob, ada, room).await;
    let honest = bob.content(room, "m.room.power_levels").await.ok();

    let (identity, parent) = (liar.identity(), bob.say(room, "Hello").await);
    let pen = Pen::forging(&identity, &mallory.id, ada, room).await;
    let as_parent = pen.message("On top of it", levels.id().as_str());
    // On a fork, state resolution would find it in the auth chain of Mallory's own membership.
    let pen = pen.under_levels(levels).citing_join_rules(ada).await;
    let renamed = json!({ "membership": "join", "displayname": "Administrator" });
    let as_auth = pen.event("m.room.member", Some(&mallory.id), renamed, &parent);
    bob.say(room, "A fork").await;
    push(&Puppet::in_place_of(world, liar), &newcomer, &[pdu(&as_parent), pdu(&as_auth)])
        .await
        .ok();
    bob.say(room, "A merge").await;

    let settled = async || (bob.state(room).await == ada.state(room).await).then_some(());
    eventually("nothing rests on the forgery", settled).await;
    assert_eq!(bob.content(room, "m.room.power_levels").await.ok(), honest);
    bob.event(room, &escape(levels.id().as_str())).await.refused(404, "M_NOT_FOUND");
}

/// The same leftovers, in the state that the liar gives for an event of its own.
#[tokio::test]
async fn what_came_without_proof_in_a_failed_join_cannot_be_listed_in_a_later_state() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { world, room, ada, liar, lies, mallory, levels, .. } = &scene;
    let forged = pdu(levels);
    lies.falsify("/send_join/", move |answer| {
        answer["auth_chain"].as_array_mut().unwrap().push(forged.clone());
    });
    let newcomer = world.wade().await;
    let bob = newcomer.user("bob").await;
    bob.join(room, liar.name()).await;
    converge(&bob, ada, room).await;
    let (identity, honest) = (liar.identity(), ada.state(room).await);
    let pen = Pen::forging(&identity, &mallory.id, ada, room).await;
    let citing = pen.clone().under_levels(levels).message("Under my levels", levels.id().as_str());
    let mut state = honest.clone();
    state.insert(("m.room.power_levels".into(), String::new()), levels.id().to_string());
    let listed = Vec::from_iter(state.into_values());
    lies.invent(&in_query("event_id", &citing), json!({ "pdu_ids": listed, "auth_chain_ids": [] }));
    let copy = json!({ "origin": liar.name(), "origin_server_ts": 0, "pdus": [pdu(levels)] });
    lies.invent(&format!("/event/{}", &levels.id().as_str().replace('$', "%24")), copy.clone());
    lies.invent(&format!("/event/{}", levels.id()), copy);

    push(&Puppet::in_place_of(world, liar), &newcomer, &[pdu(&citing)]).await.ok();

    newcomer.logs(&format!("added an event to the graph id={}", citing.id())).await;
    bob.say(room, "A merge").await;
    assert_eq!(bob.state(room).await, honest);
}

/// How a request's query names `event`.
fn in_query(parameter: &str, event: &Verified) -> String {
    format!("{parameter}={}", event.id().as_str().replace('$', "%24"))
}

/// The forgeries are in no state, so no witness is ever asked about them. The resident gets them
/// held along with the auth chain, cites them in an old event of its own, and serves them as history.
#[tokio::test]
async fn what_a_resident_slips_in_without_proof_is_never_shown_as_history() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { world, room, hub, ada, liar, lies, mallory, levels, .. } = &scene;
    let (key, welcome) = (invented_for(hub), levels.prev_events()[0].as_str());
    let pen = Pen::forging(&key, &ada.id, ada, room).await.at_depth(9);
    let message = pen.message("Forged", welcome);
    let note = pen.event("org.example.note", Some(""), json!({ "body": "Forged" }), welcome);
    let forged = [pdu(&message), pdu(&note)];
    let as_history = in_query("v", &message);
    lies.invent(
        &as_history,
        json!({ "origin": liar.name(), "origin_server_ts": 0, "pdus": forged }),
    );
    lies.falsify("/send_join/", move |answer| {
        answer["auth_chain"].as_array_mut().unwrap().extend(forged.clone());
    });
    // The join must be deeper than the event that leads to the forgeries.
    for _ in 0..20 {
        mallory.sees(room, &ada.say(room, "Time passes").await).await;
    }
    let newcomer = world.wade().await;
    let bob = newcomer.user("bob").await;
    bob.join(room, liar.name()).await;
    converge(&bob, ada, room).await;

    let (identity, ids) = (liar.identity(), [message.id().as_str(), note.id().as_str()]);
    let pen = Pen::forging(&identity, &mallory.id, ada, room).await.at_depth(10);
    let lead =
        pen.merge("m.room.message", None, json!({ "body": "Look" }), &[ids[0], ids[1], welcome]);
    push(&Puppet::in_place_of(world, liar), &newcomer, &[pdu(&lead)]).await.ok();
    newcomer.logs(&format!("added an event to the graph id={}", lead.id())).await;

    scroll_back(&bob, room).await;
    lies.is_asked(&as_history).await;
    let history = scroll_back(&bob, room).await;
    assert!(
        history.contains(&"Welcome".into()) && !history.contains(&"Forged".into()),
        "{history:?}"
    );
    for id in ids {
        bob.event(room, &escape(id)).await.refused(404, "M_NOT_FOUND");
    }
}

/// Puts `forged` into every state that the server behind `gate` supplies, in place of any topic.
fn list_in_state(gate: &Gate, forged: &Verified) {
    for (request, list) in [("/send_join/", "state"), ("/state/", "pdus")] {
        let copy = pdu(forged);
        gate.falsify(request, move |answer| {
            answer[list].as_array_mut().unwrap().push(copy.clone())
        });
    }
    let id = json!(forged.id());
    gate.falsify("/state_ids/", move |answer| {
        answer["pdu_ids"].as_array_mut().unwrap().push(id.clone())
    });
}

#[tokio::test]
async fn a_resident_cannot_put_an_event_into_the_state_by_signing_it_with_a_key_that_nobody_has() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { world, room, hub, ada, liar, lies, levels, .. } = &scene;
    let key = invented_for(hub);
    let pen = Pen::forging(&key, &ada.id, ada, room).await;
    let topic = json!({ "topic": "Forged" });
    list_in_state(
        lies,
        &pen.event("m.room.topic", Some(""), topic, levels.prev_events()[0].as_str()),
    );
    vouch_for(lies, &[&key]);

    let newcomer = world.wade().await;
    let bob = newcomer.user("bob").await;
    bob.join(room, liar.name()).await;

    // The hub is a witness because Ada made the room, and the first full state is the right one.
    assert!(!bob.state(room).await.contains_key(&("m.room.topic".into(), String::new())));
    converge(&bob, ada, room).await;
}

#[tokio::test]
async fn a_resident_cannot_put_an_event_into_the_state_by_signing_it_wrongly_under_a_true_keys_id()
{
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { world, room, hub, ada, liar, lies, levels, .. } = &scene;
    let version = hub.identity().key_pair.version().to_owned();
    let key = Identity::from_seed(hub.name().parse().unwrap(), version, &[9; 32]);
    let (pen, topic) = (Pen::forging(&key, &ada.id, ada, room).await, json!({ "topic": "Forged" }));
    let forged = pen.event("m.room.topic", Some(""), topic, levels.prev_events()[0].as_str());
    list_in_state(lies, &forged);
    let newcomer = world.wade().await;
    let bob = newcomer.user("bob").await;

    bob.join(room, liar.name()).await;

    assert!(!bob.state(room).await.contains_key(&("m.room.topic".into(), String::new())));
    converge(&bob, ada, room).await;
    bob.event(room, &escape(forged.id().as_str())).await.refused(404, "M_NOT_FOUND");
}

/// Whoever has us for a witness would take it on our word, if its supposed sender's server were dead.
#[tokio::test]
async fn a_forgery_that_we_hold_is_not_passed_on() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { world, room, hub, ada, liar, lies, mallory, levels, .. } = &scene;
    let forged = pdu(levels);
    lies.falsify("/send_join/", move |answer| {
        answer["auth_chain"].as_array_mut().unwrap().push(forged.clone());
    });
    let newcomer = world.wade().await;
    let bob = newcomer.user("bob").await;
    bob.join(room, liar.name()).await;
    converge(&bob, ada, room).await;
    let (identity, as_hub) = (liar.identity(), Puppet::in_place_of(world, hub));
    let ask_for = async |event: &Verified| {
        as_hub.ask(newcomer.name(), get_event::v1::Request::new(event.id().to_owned())).await
    };
    ask_for(levels).await.refused(404, "M_NOT_FOUND");

    let pen = Pen::forging(&identity, &mallory.id, ada, room).await.under_levels(levels);
    let citing = pen.message("Under my levels", &bob.say(room, "Hello").await);
    push(&Puppet::in_place_of(world, liar), &newcomer, &[pdu(&citing)]).await.ok();

    let request =
        get_event_authorization::v1::Request::new(room.parse().unwrap(), citing.id().to_owned());
    let chain = as_hub.ask(newcomer.name(), request).await.ok()["auth_chain"].take();
    assert!(chain.as_array().unwrap().iter().all(|it| it["hashes"] != pdu(levels)["hashes"]));
    ask_for(levels).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn an_event_that_was_taken_while_its_owner_was_slow_is_checked_when_the_key_has_come() {
    let world = World::new();
    let ((hub, lies), (slow, its_keys), newcomer) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated_wade(), world.wade());
    let (ada, sam, bob) = tokio::join!(hub.user("ada"), slow.user("sam"), newcomer.user("bob"));
    let levels = json!({ "state_default": 0 });
    let room = ada
        .create_room(json!({ "preset": "public_chat", "power_level_content_override": levels }))
        .await;
    sam.join(&room, hub.name()).await;
    // A wrong signature may be that of a lost key, so it takes a witness to strike the event out.
    sam.sees(&room, &promote(&ada, &room, &sam.id).await).await;
    converge(&sam, &ada, &room).await;
    let version = slow.identity().key_pair.version().to_owned();
    let key = Identity::from_seed(slow.name().parse().unwrap(), version, &[9; 32]);
    let (pen, parent) =
        (Pen::forging(&key, &sam.id, &ada, &room).await, ada.say(&room, "Hi").await);
    list_in_state(&lies, &pen.event("org.example.note", Some(""), json!({}), &parent));
    its_keys.hold("/key/v2/server");
    lies.hold("/state_ids/");

    bob.join(&room, hub.name()).await;
    its_keys.release();
    lies.release();

    converge(&bob, &ada, &room).await;
}

/// Bob joins a room whose witness leaves a dead server's member out of its state. He must get the true one.
async fn a_witness_hides_a_dead_member(knows_their_key: bool) {
    let world = World::new();
    let (hub, (witness, lies), mut doomed, newcomer) =
        tokio::join!(world.wade(), world.gated_wade(), world.wade(), world.wade());
    let (ada, mallory, dan, bob) = tokio::join!(
        hub.user("ada"),
        witness.user("mallory"),
        doomed.user("dan"),
        newcomer.user("bob")
    );
    let room = ada.create_room(json!({ "preset": "public_chat", "name": "Workshop" })).await;
    for user in [&dan, &mallory] {
        user.join(&room, hub.name()).await;
    }
    mallory.sees(&room, &promote(&ada, &room, &mallory.id).await).await;
    converge(&mallory, &ada, &room).await;
    doomed.kill();
    let hidden = vec![ada.state(&room).await[&("m.room.member".into(), dan.id.clone())].clone()];
    lies.deny_events(hidden.clone());
    lies.falsify("/state_ids/", move |answer| {
        *answer = json!({ "org.riverbendcommons.difference": { "removed": hidden, "added": [] } });
    });
    if !knows_their_key {
        vouch_for(&lies, &[]);
    }

    bob.join(&room, hub.name()).await;

    if !knows_their_key {
        newcomer.logs("nobody can prove it, and this witness does not have it").await;
    }
    converge(&bob, &ada, &room).await;
    lies.is_asked("/state_ids/").await;
}

#[tokio::test]
async fn a_witness_cannot_take_a_dead_servers_events_out_of_the_state_if_it_knows_their_key() {
    a_witness_hides_a_dead_member(true).await;
}

/// The hub has the key. To us that could be the lie, until the history shows that the room built on the event.
#[tokio::test]
async fn a_witness_without_the_key_cannot_take_a_dead_servers_events_out_of_a_short_history_for_good()
 {
    a_witness_hides_a_dead_member(false).await;
}

#[tokio::test]
async fn a_resident_that_is_the_only_witness_cannot_join_another_of_our_users_to_its_room() {
    let world = World::new();
    let ((hub, lies), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let (mallory, bob, carol) =
        tokio::join!(hub.user("mallory"), home.user("bob"), home.user("carol"));
    let (room, key) = (mallory.create_public_room().await, invented_for(&home));
    let pen =
        Pen::forging(&key, &carol.id, &mallory, &room).await.citing_join_rules(&mallory).await;
    let (content, parent) = (json!({ "membership": "join" }), mallory.say(&room, "Hi").await);
    list_in_state(&lies, &pen.event("m.room.member", Some(&carol.id), content, &parent));

    bob.join(&room, hub.name()).await;
    bob.state(&room).await;

    assert_eq!(carol.get("/joined_rooms").await.ok()["joined_rooms"], json!([]));
    carol.join(&room, hub.name()).await;
    assert_eq!(carol.get("/joined_rooms").await.ok()["joined_rooms"], json!([room]));
}

#[tokio::test]
async fn a_witness_that_lies_about_a_dead_servers_key_neither_keeps_a_room_partial_nor_adds_to_it()
{
    let world = World::new();
    let (hub, (witness, lies), mut doomed, newcomer) =
        tokio::join!(world.wade(), world.gated_wade(), world.wade(), world.wade());
    let (ada, mallory, dan, bob) = tokio::join!(
        hub.user("ada"),
        witness.user("mallory"),
        doomed.user("dan"),
        newcomer.user("bob")
    );
    let room = ada.create_room(json!({ "preset": "public_chat", "name": "Workshop" })).await;
    for user in [&dan, &mallory] {
        user.join(&room, hub.name()).await;
        promote(&ada, &room, &user.id).await;
    }
    let parent = ada.say(&room, "Welcome").await;
    converge(&mallory, &ada, &room).await;
    doomed.kill();
    let key = invented_for(&doomed);
    vouch_for(&lies, &[&key]);
    let pen = Pen::forging(&key, &dan.id, &ada, &room).await.at_depth(5);
    let topic = pen.event("m.room.topic", Some(""), json!({ "topic": "Forged" }), &parent);
    let (added, copy) = (json!([topic.id()]), pdu(&topic));
    lies.falsify("/state_ids/", move |answer| {
        *answer = json!({ "org.riverbendcommons.difference": { "removed": [], "added": added } });
    });
    lies.invent(
        "/event/",
        json!({ "origin": witness.name(), "origin_server_ts": 0, "pdus": [copy] }),
    );

    bob.join(&room, hub.name()).await;

    converge(&bob, &ada, &room).await;
    lies.is_asked("/event/").await;
}
