//! A member invents a parent or an auth event, and tells a state there (rulings 17 and 31).

use axum::{
    Json, Router,
    http::{HeaderMap, Uri},
    routing::get,
};
use ruma::{OwnedEventId, api::federation::event::get_room_state_ids};
use serde_json::json;
use tokio::sync::watch;
use wade_graph::Verified;
use wade_protocol::{
    digest::EncodedDigest,
    states::{Landmark, Request},
};

use super::{attacker::invented_id, planted_keys::invented_for};
use crate::{
    harness::{Puppet, Server, Speaks, World, escape, eventually},
    joining::{Pen, converge, pdu, promote, public_room, push},
};

const DENIAL: &str = r#"{"errcode":"M_NOT_FOUND","error":"Not found"}"#;

/// Whether `server` says that its state before `event` is a guess. `None` while it has none.
async fn is_guessed(asker: &Puppet, server: &Server, room: &str, event: &str) -> Option<bool> {
    let event = OwnedEventId::try_from(event).unwrap();
    let landmark =
        Landmark { event: event.clone(), digest: EncodedDigest::parse(&"A".repeat(43)).unwrap() };
    let request = Request::new(room.try_into().unwrap(), landmark, vec![event.clone()]);
    let answer = asker.ask(server.name(), request).await.ok();
    answer["states"].get(0).map(|_| answer["guessed"] == json!([event]))
}

fn beside_an_invented_parent(pen: &Pen<'_>, parent: &str) -> Verified {
    pen.merge("m.room.message", None, json!({ "body": "Psst" }), &[parent, &invented_id()])
}

/// Routes that answer every request for a state with the IDs that were last sent.
fn telling_a_state() -> (watch::Sender<Vec<String>>, Router) {
    let (listed, list) = watch::channel(Vec::<String>::new());
    let state_ids = async move || Json(json!({ "pdu_ids": *list.borrow(), "auth_chain_ids": [] }));
    let routes = Router::new().route("/_matrix/federation/v1/state_ids/{room}", get(state_ids));
    (listed, routes)
}

#[tokio::test]
async fn a_server_does_not_vouch_for_the_state_before_an_event_that_lacks_a_parent_and_the_room_goes_on()
 {
    let world = World::new();
    let (listed, routes) = telling_a_state();
    let (hub, newcomer, author, teller) = tokio::join!(
        world.wade(),
        world.wade(),
        Puppet::new(&world),
        Puppet::serving(&world, routes)
    );
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    teller.join(&room, hub.name()).await;
    let pen = Pen::of(&author, &hub, &ada, &room).await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    listed.send_replace(ada.state(&room).await.into_values().collect());

    let bait = beside_an_invented_parent(&pen, &ada.say(&room, "Hello").await);
    for server in [&hub, &newcomer] {
        push(&author, server, &[pdu(&bait)]).await.ok();
    }

    for server in [&hub, &newcomer] {
        let answer = async || is_guessed(&teller, server, &room, bait.id().as_str()).await;
        let is_guess = eventually("it goes on without the parent", answer).await;
        assert!(is_guess, "{} vouches for it", server.name());
    }
    eventually("the state is known again", async || {
        let said = ada.say(&room, "Hello").await;
        bob.sees(&room, &said).await;
        let here = is_guessed(&teller, &hub, &room, &said).await?;
        (!here && !is_guessed(&teller, &newcomer, &room, &said).await?).then_some(())
    })
    .await;
}

#[tokio::test]
async fn news_that_cites_old_forged_levels_is_withdrawn_without_waiting_out_the_denials_of_states()
{
    let world = World::new();
    let ((hub, hubs_gate), newcomer, (rogue, gate)) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.wade(),
        world.gated(Speaks::PlainMatrix)
    );
    let ((ada, room), bob, mallory) =
        tokio::join!(public_room(&hub), newcomer.user("bob"), rogue.user("mallory"));
    mallory.join(&room, hub.name()).await;
    let (author, identity) = (Puppet::in_place_of(&world, &rogue), rogue.identity());
    let mut forged = Vec::new();
    let mut serve = |event: &Verified| {
        let answer = json!({ "origin": rogue.name(), "origin_server_ts": 1, "pdus": [pdu(event)] });
        gate.invent(&event.id().as_str()[1..], answer);
        forged.push(event.id().as_str()[1..].to_owned());
    };
    let demoted = ada.content(&room, "m.room.power_levels").await.ok();
    promote(&ada, &room, &mallory.id).await;
    let mut levels = ada.content(&room, "m.room.power_levels").await.ok();
    levels["events"]["m.room.power_levels"] = 50.into();
    ada.set_state(&room, "m.room.power_levels", levels.clone()).await;
    let pen = Pen::forging(&identity, &mallory.id, &ada, &room).await;
    let mut parent = ada.set_state(&room, "m.room.power_levels", demoted).await;
    for depth in 15..23 {
        let said = pen.clone().at_depth(depth).message("Unsent", &parent);
        parent = said.id().to_string();
        serve(&said);
    }
    let forgery = pen.clone().at_depth(23).event("m.room.power_levels", Some(""), levels, &parent);
    serve(&forgery);
    // Like Synapse, the hub tells no state before an event that it rejects.
    hubs_gate.answer_some(move |asked| {
        forged.iter().any(|id| asked.contains(id)).then_some((404, DENIAL))
    });
    for _ in 0..20 {
        ada.say(&room, "And so on").await;
    }
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;

    let news = pen.under_levels(&forgery).message("Obey", &bob.say(&room, "Hello").await);
    push(&author, &newcomer, &[pdu(&news)]).await.ok();

    newcomer.logs(&format!("added an event to the graph id={}", forgery.id())).await;
    let id = escape(news.id().as_str());
    let is_gone = async || (bob.event(&room, &id).await.status == 404).then_some(());
    eventually("it is withdrawn", is_gone).await;
    assert!(!newcomer.log().contains("nobody knows the state"));
}

#[tokio::test]
async fn a_change_does_not_count_that_cites_keyless_levels_which_a_plain_witness_denies() {
    let world = World::new();
    let (mut hub, (witness, _gate), (rogue, rogues_gate), newcomer) = tokio::join!(
        world.wade(),
        world.gated(Speaks::PlainMatrix),
        world.gated(Speaks::PlainMatrix),
        world.wade()
    );
    let ((ada, room), cleo, mallory, bob) = tokio::join!(
        public_room(&hub),
        witness.user("cleo"),
        rogue.user("mallory"),
        newcomer.user("bob")
    );
    mallory.join(&room, hub.name()).await;
    cleo.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;
    bob.join(&room, witness.name()).await;
    converge(&bob, &ada, &room).await;
    let parent = bob.say(&room, "Hello").await;
    let (invented, identity) = (invented_for(&hub), rogue.identity());
    let levels = ada.content(&room, "m.room.power_levels").await.ok();
    let as_ada = Pen::forging(&invented, &ada.id, &ada, &room).await;
    let made_up = as_ada.event("m.room.power_levels", Some(""), levels, &parent);
    let pen = Pen::forging(&identity, &mallory.id, &ada, &room).await.citing_join_rules(&ada).await;
    let name = json!({ "membership": "join", "displayname": "Mal" });
    let change =
        pen.under_levels(&made_up).event("m.room.member", Some(&mallory.id), name, &parent);
    hub.kill();
    let answer = json!({ "origin": rogue.name(), "origin_server_ts": 1, "pdus": [pdu(&made_up)] });
    rogues_gate.invent("/v1/event/", answer);
    let before = bob.state(&room).await;

    push(&Puppet::in_place_of(&world, &rogue), &newcomer, &[pdu(&change)]).await.ok();
    newcomer.logs("no key verifies this change of state").await;
    bob.say(&room, "Still here").await;

    assert_eq!(bob.state(&room).await, before);
}

#[tokio::test]
async fn no_word_gives_a_state_to_an_event_whose_only_parent_is_invented() {
    let world = World::new();
    let (listed, routes) = telling_a_state();
    let (hub, author) = tokio::join!(world.wade(), Puppet::serving(&world, routes));
    let (ada, room) = public_room(&hub).await;
    let setting = json!({ "history_visibility": "joined" });
    ada.set_state(&room, "m.room.history_visibility", setting).await;
    promote(&ada, &room, author.user().as_str()).await;
    let pen = Pen::of(&author, &hub, &ada, &room).await;
    let before = ada.state(&room).await;
    listed.send_replace(before.values().cloned().collect());
    let topic = pen.event("m.room.topic", Some(""), json!({ "topic": "Mine" }), &invented_id());
    let bait = pen.message("Psst", topic.id().as_str());

    push(&author, &hub, &[pdu(&topic), pdu(&bait)]).await.ok();

    // In such a room it is shown only once the witness has been heard, and the parent given up.
    ada.sees(&room, bait.id().as_str()).await;
    for event in [&topic, &bait] {
        assert_eq!(is_guessed(&author, &hub, &room, event.id().as_str()).await, None);
    }
    assert_eq!(ada.state(&room).await, before);
}

#[tokio::test]
async fn a_witness_adds_no_forgery_to_the_state_behind_the_withheld_parent_of_its_old_event() {
    let world = World::new();
    let (lie, told) = watch::channel((String::new(), Vec::<String>::new()));
    let state_ids = async move |uri: Uri| {
        let (bait, mut ids) = told.borrow().clone();
        // The forgery comes last, and elsewhere it tells the truth.
        ids.pop_if(|_| !uri.to_string().contains(bait.trim_start_matches('$')));
        Json(json!({ "pdu_ids": ids, "auth_chain_ids": [] }))
    };
    let routes = Router::new().route("/_matrix/federation/v1/state_ids/{room}", get(state_ids));
    let ((hub, hubs_gate), newcomer, author) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.wade(),
        Puppet::serving(&world, routes)
    );
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    promote(&ada, &room, author.user().as_str()).await;
    let pen = Pen::of(&author, &hub, &ada, &room).await.at_depth(15);
    let mut levels = ada.content(&room, "m.room.power_levels").await.ok();
    levels["events"]["m.room.topic"] = 100.into();
    let last = ada.set_state(&room, "m.room.power_levels", levels).await;
    let forgery = pen.event("m.room.topic", Some(""), json!({ "topic": "Mine" }), &last);
    let transaction =
        json!({ "origin": author.name(), "origin_server_ts": 1, "pdus": [pdu(&forgery)] });
    author.put(author.name(), "/_matrix/federation/v1/send/1", transaction.to_string()).await.ok();
    let bait = pen.message("Psst", &invented_id());
    for _ in 0..20 {
        ada.say(&room, "And so on").await;
    }
    let state = Vec::from_iter(ada.state(&room).await.into_values());
    lie.send_replace((bait.id().into(), [state.clone(), vec![forgery.id().into()]].concat()));
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    hubs_gate.invent("/state_ids/", json!({ "pdu_ids": state, "auth_chain_ids": [] }));

    push(&author, &newcomer, &[pdu(&bait)]).await.ok();
    newcomer.logs("cannot prove us wrong").await;

    let listed = eventually("it tells its state there", async || {
        let request = get_room_state_ids::v1::Request::new(bait.id().into(), room.parse().unwrap());
        Some(author.ask(newcomer.name(), request).await).filter(|answer| answer.status == 200)
    });
    assert!(!listed.await.ok().to_string().contains(forgery.id().as_str()));
}

#[tokio::test]
async fn servers_that_are_told_different_states_behind_an_invented_parent_have_the_same_all_along()
{
    let world = World::new();
    let (lie, told) = watch::channel((String::new(), Vec::<String>::new()));
    let state_ids = async move |headers: HeaderMap| {
        let (victim, mut ids) = told.borrow().clone();
        // Only the victim is told of the last.
        ids.pop_if(|_| !headers["authorization"].to_str().unwrap().contains(&victim));
        Json(json!({ "pdu_ids": ids, "auth_chain_ids": [] }))
    };
    let routes = Router::new().route("/_matrix/federation/v1/state_ids/{room}", get(state_ids));
    let (hub, newcomer, author, teller) = tokio::join!(
        world.wade(),
        world.wade(),
        Puppet::new(&world),
        Puppet::serving(&world, routes)
    );
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let levels = ada.content(&room, "m.room.power_levels").await.ok();
    promote(&ada, &room, teller.user().as_str()).await;
    let tellers_pen = Pen::of(&teller, &hub, &ada, &room).await;
    let pen = Pen::of(&author, &hub, &ada, &room).await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let topic = json!({ "topic": "Mine" });
    let topic = tellers_pen.event("m.room.topic", Some(""), topic, &invented_id());
    let transaction =
        json!({ "origin": teller.name(), "origin_server_ts": 1, "pdus": [pdu(&topic)] });
    teller.put(teller.name(), "/_matrix/federation/v1/send/1", transaction.to_string()).await.ok();
    let with_topic = ada.state(&room).await.into_values().chain([topic.id().into()]);
    lie.send_replace((newcomer.name().into(), with_topic.collect()));

    let bait = beside_an_invented_parent(&pen, &ada.say(&room, "Hello").await);

    for server in [&hub, &newcomer] {
        push(&author, server, &[pdu(&bait)]).await.ok();
    }

    for server in [&hub, &newcomer] {
        let answer = async || is_guessed(&teller, server, &room, bait.id().as_str()).await;
        eventually("it goes on without the parent", answer).await;
    }
    assert_eq!(bob.state(&room).await, ada.state(&room).await);
    ada.set_state(&room, "m.room.power_levels", levels).await;
    converge(&bob, &ada, &room).await;
    assert!(bob.state(&room).await.values().all(|id| id != topic.id()));
}
