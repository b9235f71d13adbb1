//! Who is heard on the state at our join, and what their word can do (ruling 9).

use std::time::Duration;

use ruma::api::federation::event::get_event;
use serde_json::{Value, json};
use wade_graph::Identity;

use super::attacker::event;
use crate::{
    harness::{Gate, Puppet, Server, Speaks, User, World, escape, eventually, key_document},
    joining::{Pen, converge, has_membership, is_interim, pdu, promote, public_room, push},
};

const UNPROVED: &str = "a witness differs from us";

/// Has `gate` answer with `state` whenever it is asked for one.
fn tell(gate: &Gate, state: impl IntoIterator<Item = String>) {
    let ids = Vec::from_iter(state);
    gate.invent("/state_ids/", json!({ "pdu_ids": ids, "auth_chain_ids": [] }));
}

/// Has `newcomer` learn that `server` speaks Wade.
async fn introduce(newcomer: &User, server: &Server, user: &User) {
    newcomer.join(&user.create_public_room().await, server.name()).await;
}

fn is_asked_for_state(gate: &Gate, room: &str) -> bool {
    gate.requests().iter().any(|it| it.contains("/state") && it.contains(&room[1..]))
}

#[tokio::test]
async fn a_banned_server_that_a_link_names_cannot_list_itself_back_in() {
    let world = World::new();
    let (hub, (rogue, liar), newcomer) =
        tokio::join!(world.wade(), world.gated_wade(), world.wade());
    let (ada, mallory, bob) =
        tokio::join!(hub.user("ada"), rogue.user("mallory"), newcomer.user("bob"));
    introduce(&bob, &rogue, &mallory).await;
    let room = ada.create_room(json!({ "preset": "private_chat" })).await;
    ada.act(&room, "invite", &mallory).await.ok();
    mallory.join(&room, hub.name()).await;
    let before = ada.state(&room).await;
    let id = |kind: &str, key: &str| before[&(kind.to_owned(), key.to_owned())].clone();
    let (levels, rules) = (id("m.room.power_levels", ""), id("m.room.join_rules", ""));
    let (signer, twin) = (Puppet::in_place_of(&world, &rogue), format!("@twin:{}", rogue.name()));
    let member = |sender: &str, membership: &str, cited: String| {
        let fields = json!({
            "type": "m.room.member", "sender": sender, "state_key": twin, "depth": 5,
            "content": { "membership": membership },
            "auth_events": [levels, rules, cited], "prev_events": [cited],
        });
        let (id, pdu) = event(&signer, &room, fields);
        let answer = json!({ "origin": rogue.name(), "origin_server_ts": 0, "pdus": [pdu] });
        liar.invent(&id[1..], answer);
        id
    };
    let invite = member(&mallory.id, "invite", id("m.room.member", &mallory.id));
    let join = member(&twin, "join", invite);
    ada.act(&room, "ban", &mallory).await.ok();
    ada.act(&room, "invite", &bob).await.ok();
    let state = ada.state(&room).await;
    ada.say(&room, "Welcome").await;
    tell(&liar, state.into_values().chain([join]));
    liar.invent("/state/", json!({ "pdus": [], "auth_chain": [] }));

    bob.join(&room, &format!("{}&via={}", hub.name(), rogue.name())).await;

    assert_eq!(bob.state(&room).await, ada.state(&room).await);
    newcomer.logs(UNPROVED).await;
    assert_eq!(bob.state(&room).await, ada.state(&room).await);
}

#[tokio::test]
async fn a_witness_cannot_turn_off_encryption_or_lift_a_ban_by_leaving_out_a_dead_servers_events() {
    let encryption = json!({ "algorithm": "m.megolm.v1.aes-sha2" });
    assert!(outlasts_a_witness_that_omits_it("m.room.encryption", encryption, Denial::Whole).await);
}

#[tokio::test]
async fn a_notarys_key_keeps_a_dead_servers_topic_though_a_witness_leaves_it_out() {
    let topic = json!({ "topic": "Lathes" });
    assert!(outlasts_a_witness_that_omits_it("m.room.topic", topic, Denial::BesideANotary).await);
}

/// So does an honest witness that has worked out a state without a lost parent.
#[tokio::test]
async fn a_dead_servers_topic_stays_if_the_witness_that_leaves_it_out_serves_it() {
    let topic = json!({ "topic": "Lathes" });
    assert!(outlasts_a_witness_that_omits_it("m.room.topic", topic, Denial::OnlyInTheState).await);
}

/// Proven events descend from the topic, so the history shows that it is in the room.
#[tokio::test]
#[should_panic(expected = "known issue: a witness has a dead server's state left out")]
async fn a_dead_servers_topic_stays_though_a_witness_leaves_it_out() {
    let topic = json!({ "topic": "Lathes" });
    let stays = outlasts_a_witness_that_omits_it("m.room.topic", topic, Denial::Whole).await;
    assert!(stays, "known issue: a witness has a dead server's state left out");
}

#[derive(PartialEq)]
enum Denial {
    OnlyInTheState,
    /// The witness does not serve the events either.
    Whole,
    /// The same, and the newcomer has a notary.
    BesideANotary,
}

async fn outlasts_a_witness_that_omits_it(kind: &str, content: Value, denial: Denial) -> bool {
    let has_notary = denial == Denial::BesideANotary;
    let world = World::new();
    let (hub, mut dead, (rogue, liar)) =
        tokio::join!(world.wade(), world.wade(), world.gated_wade());
    let mut newcomer = Server::new(&world);
    newcomer
        .set("federation.notaries", Vec::from_iter(has_notary.then(|| hub.name())))
        .start()
        .await;
    let ((ada, room), dan, mallory, bob) = tokio::join!(
        public_room(&hub),
        dead.user("dan"),
        rogue.user("mallory"),
        newcomer.user("bob")
    );
    introduce(&bob, &rogue, &mallory).await;
    mallory.join(&room, hub.name()).await;
    dan.join(&room, hub.name()).await;
    let mut levels = ada.content(&room, "m.room.power_levels").await.ok();
    levels["users"][&dan.id] = 100.into();
    ada.set_state(&room, "m.room.power_levels", levels).await;
    converge(&dan, &ada, &room).await;
    let mut lie = ada.state(&room).await;
    lie.remove(&("m.room.member".into(), dan.id.clone()));
    let spammer = json!({ "user_id": "@spammer:example.org" });
    dan.post(&format!("/rooms/{room}/ban"), spammer).await.ok();
    dan.set_state(&room, kind, content).await;
    converge(&dan, &ada, &room).await;
    dead.kill();
    ada.say(&room, "Welcome").await;
    if denial != Denial::OnlyInTheState {
        let omitted = ada.state(&room).await.into_iter().filter(|it| !lie.contains_key(&it.0));
        liar.deny_events(omitted.map(|it| it.1).collect());
    }
    tell(&liar, lie.into_values());
    liar.invent("/key/v2/query", json!({ "server_keys": [] }));

    bob.join(&room, &format!("{}&via={}", hub.name(), rogue.name())).await;

    bob.state(&room).await == ada.state(&room).await
}

/// The hub tells a state that has later events, as any server does that has filled it in from its own.
#[tokio::test]
async fn a_dead_servers_member_stays_though_a_witness_lacks_it_on_a_branch_from_before_it_joined() {
    let world = World::new();
    let ((hub, hubs_gate), (witness, its_gate), mut dead, newcomer, rogue) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated_wade(),
        world.wade(),
        world.wade(),
        Puppet::new(&world)
    );
    let ((ada, room), cleo, dan, bob) = tokio::join!(
        public_room(&hub),
        witness.user("cleo"),
        dead.user("dan"),
        newcomer.user("bob")
    );
    introduce(&bob, &witness, &cleo).await;
    cleo.join(&room, hub.name()).await;
    let mallory = Pen::of(&rogue, &hub, &ada, &room).await.at_depth(12);
    let (fork, state_then) = (ada.say(&room, "Hi").await, ada.state(&room).await);
    dan.join(&room, hub.name()).await;
    let late = mallory.message("Late", mallory.message("Lost", &fork).id().as_str());
    for _ in 0..12 {
        ada.say(&room, "Meanwhile").await;
    }
    converge(&cleo, &ada, &room).await;
    let later_state = ada.state(&room).await;
    dead.kill();
    its_gate.invent("/key/v2/query", json!({ "server_keys": [] }));
    // As if the history were too long to prove Dan's join.
    [&hubs_gate, &its_gate].iter().for_each(|gate| gate.forbid(&["/backfill/"]));
    bob.join(&room, &format!("{}&via={}", hub.name(), witness.name())).await;
    converge(&bob, &ada, &room).await;
    for (gate, state) in [(&hubs_gate, later_state), (&its_gate, state_then)] {
        let answer = json!({ "pdu_ids": Vec::from_iter(state.values()), "auth_chain_ids": [] });
        gate.invent(&late.id().as_str()[1..], answer);
    }

    push(&rogue, &newcomer, &[pdu(&late)]).await.ok();

    newcomer.logs(UNPROVED).await;
    assert_eq!(bob.state(&room).await, ada.state(&room).await);
}

/// The resident leaves out Dan's ban. Its answer has the join that this cites, for which nobody has a key.
#[tokio::test]
async fn a_witnesses_correction_that_rests_on_a_keyless_event_is_not_dropped_in_silence() {
    let world = World::new();
    let ((hub, liar), (witness, its_gate), mut dead, newcomer) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated_wade(),
        world.wade(),
        world.wade()
    );
    let ((ada, room), cleo, dan, bob) = tokio::join!(
        public_room(&hub),
        witness.user("cleo"),
        dead.user("dan"),
        newcomer.user("bob")
    );
    introduce(&bob, &witness, &cleo).await;
    for user in [&cleo, &dan] {
        user.join(&room, hub.name()).await;
    }
    let slot = ("m.room.member".to_owned(), dan.id.clone());
    let join = ada.state(&room).await[&slot].clone();
    let request = get_event::v1::Request::new(join.parse().unwrap());
    let join = Puppet::in_place_of(&world, &witness).ask(hub.name(), request).await.ok();
    ada.act(&room, "ban", &dan).await.ok();
    ada.say(&room, "Anyway").await;
    converge(&cleo, &ada, &room).await;
    dead.kill();
    let mut lie = ada.state(&room).await;
    let ban = lie.remove(&slot);
    tell(&liar, lie.into_values());
    liar.falsify("/send_join/", move |answer| {
        answer["auth_chain"].as_array_mut().unwrap().push(join["pdus"][0].clone());
    });
    for gate in [&liar, &its_gate] {
        gate.invent("/key/v2/query", json!({ "server_keys": [] }));
        // As if the history were too long to settle the matter.
        gate.forbid(&["/backfill/"]);
    }

    bob.join(&room, &format!("{}&via={}", hub.name(), witness.name())).await;

    newcomer.logs(UNPROVED).await;
    assert!(bob.state(&room).await.get(&slot) == ban.as_ref() || is_interim(&bob, &room).await);
}

/// The founder is dead, so the liar is our only witness. Any member can make itself a later resident.
#[tokio::test]
async fn a_later_resident_does_not_strike_out_a_keyless_event_of_our_only_witness() {
    let world = World::new();
    let (mut hub, (honest, its_gate), (rogue, liar), (newcomer, our_gate)) = tokio::join!(
        world.wade(),
        world.gated_wade(),
        world.gated(Speaks::PlainMatrix),
        world.gated_wade()
    );
    let (ada, cleo, mallory, bob, fay) = tokio::join!(
        hub.user("ada"),
        honest.user("cleo"),
        rogue.user("mallory"),
        newcomer.user("bob"),
        newcomer.user("fay")
    );
    let room = ada.create_room(json!({ "preset": "private_chat" })).await;
    for user in [&cleo, &mallory] {
        ada.act(&room, "invite", user).await.ok();
        user.join(&room, hub.name()).await;
    }
    let invented = Identity::from_seed(hub.name().parse().unwrap(), "other".into(), &[9; 32]);
    let (pen, parent) =
        (Pen::forging(&invented, &ada.id, &ada, &room).await, ada.say(&room, "Hi").await);
    let forged = pen.event("m.room.topic", Some(""), json!({ "topic": "Forged" }), &parent);
    converge(&cleo, &ada, &room).await;
    converge(&mallory, &ada, &room).await;
    hub.kill();
    // As if the history were too long to settle the matter.
    [&liar, &its_gate].iter().for_each(|gate| gate.forbid(&["/backfill/"]));
    let (id, copy) = (json!(forged.id()), pdu(&forged));
    let add = |list: &mut Value, item: &Value| list.as_array_mut().unwrap().push(item.clone());
    liar.falsify("/send_join/", move |answer| add(&mut answer["state"], &copy));
    liar.falsify("/state_ids/", move |answer| add(&mut answer["pdu_ids"], &id));
    mallory.act(&room, "invite", &bob).await.ok();
    bob.join(&room, rogue.name()).await;
    let has_topic =
        async || bob.state(&room).await.contains_key(&("m.room.topic".into(), String::new()));
    assert!(has_topic().await);
    has_membership(&cleo, &room, &bob, "join").await;
    // Or the room would have the invite, and Fay would join here.
    ["/send/", "/org.riverbendcommons."].iter().for_each(|it| our_gate.hold(it));
    cleo.act(&room, "invite", &fay).await.ok();

    fay.join(&room, honest.name()).await;

    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(has_topic().await);
}

#[tokio::test]
async fn a_false_digest_does_not_get_an_outsider_asked_for_the_state() {
    let world = World::new();
    let (hub, (rogue, gate), newcomer) =
        tokio::join!(world.wade(), world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let said = bob.say(&room, "Hello").await;
    let outsider = Puppet::in_place_of(&world, &rogue);
    let (id, junk) = event(&outsider, &room, json!({ "prev_events": [said] }));
    let junk: Value = serde_json::from_str(junk.get()).unwrap();
    let body = json!({ "origin": rogue.name(), "origin_server_ts": 0, "pdus": [junk] });
    let landmark = format!("org.riverbendcommons.state={}.{}", &id[1..], "A".repeat(43));

    let target = format!("/_matrix/federation/v1/send/1?{landmark}");
    outsider.put(newcomer.name(), &target, body.to_string()).await.ok();

    newcomer.logs("a peer has another state").await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(!is_asked_for_state(&gate, &room), "{:?}", gate.requests());
}

#[tokio::test]
async fn a_member_cannot_fill_the_disk_by_the_state_that_it_lists() {
    let world = World::new();
    let (hub, (rogue, liar), newcomer) =
        tokio::join!(world.wade(), world.gated_wade(), world.wade());
    let ((ada, room), mallory, bob) =
        tokio::join!(public_room(&hub), rogue.user("mallory"), newcomer.user("bob"));
    mallory.join(&room, hub.name()).await;
    let signer = Puppet::in_place_of(&world, &rogue);
    let junk = |number: usize| {
        let content = json!({ "filler": "x".repeat(60_000) });
        event(&signer, &room, json!({ "state_key": number.to_string(), "content": content }))
    };
    let (ids, pdus): (Vec<_>, Vec<_>) = (0..800).map(junk).unzip();
    tell(&liar, ids);
    liar.invent("/state/", json!({ "pdus": pdus, "auth_chain": [] }));
    ada.say(&room, "Welcome").await;

    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let is_refused = async || {
        bob.sees(&room, &mallory.say(&room, "Ask me").await).await;
        newcomer.log().contains("it has listed too many new events").then_some(())
    };
    eventually("the list is cut off", is_refused).await;
}

#[tokio::test]
async fn a_members_list_does_not_make_the_room_full_while_a_witness_can_give_one() {
    let world = World::new();
    let ((hub, resident), (rogue, liar), newcomer) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.gated_wade(), world.wade());
    let ((ada, room), mallory, bob) =
        tokio::join!(public_room(&hub), rogue.user("mallory"), newcomer.user("bob"));
    introduce(&bob, &rogue, &mallory).await;
    mallory.join(&room, hub.name()).await;
    let mut lie = ada.state(&room).await;
    lie.remove(&("m.room.member".into(), format!("@fay:{}", hub.name())));
    mallory.sees(&room, &ada.say(&room, "Welcome").await).await;
    tell(&liar, lie.into_values());
    resident.hold("/state_ids/");

    bob.join(&room, hub.name()).await;
    newcomer.logs("a mere member has listed the state").await;
    resident.release();

    assert_eq!(bob.state(&room).await, ada.state(&room).await);
}

#[tokio::test]
async fn a_witness_cannot_use_a_dead_moderators_power_by_inventing_its_key() {
    let world = World::new();
    let ((hub, resident), mut dead, (rogue, liar), newcomer) =
        tokio::join!(world.gated_wade(), world.wade(), world.gated_wade(), world.trusting_wade());
    let ((ada, room), dan, mallory, bob) = tokio::join!(
        public_room(&hub),
        dead.user("dan"),
        rogue.user("mallory"),
        newcomer.user("bob")
    );
    for user in [&mallory, &dan] {
        user.join(&room, hub.name()).await;
    }
    promote(&ada, &room, &dan.id).await;
    dead.kill();
    mallory.sees(&room, &ada.say(&room, "Welcome").await).await;
    let invented = Identity::from_seed(dead.name().parse().unwrap(), "other".into(), &[9; 32]);
    resident.invent("/key/v2/query", json!({ "server_keys": [] }));
    liar.invent("/key/v2/query", json!({ "server_keys": [key_document(&invented)] }));
    bob.join(&room, &format!("{}&via={}", hub.name(), rogue.name())).await;
    converge(&bob, &ada, &room).await;
    let pen = Pen::forging(&invented, &dan.id, &ada, &room).await;
    let hello = bob.say(&room, "Hello").await;
    let forged = pen.event("m.room.topic", Some(""), json!({ "topic": "Forged" }), &hello);

    let pusher = Puppet::in_place_of(&world, &rogue);
    for _ in 0..5 {
        push(&pusher, &newcomer, &[pdu(&forged)]).await.ok();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }

    bob.event(&room, &escape(forged.id().as_str())).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn a_source_that_drips_its_chunks_gives_way_to_another() {
    let world = World::new();
    let ((hub, gate, room), honest, newcomer) =
        tokio::join!(world.hub_of_a_large_room(), world.wade(), world.wade());
    let (ada, cleo, bob) = tokio::join!(hub.user("ada"), honest.user("cleo"), newcomer.user("bob"));
    for user in [&ada, &cleo] {
        user.join(&room, hub.name()).await;
    }
    converge(&cleo, &ada, &room).await;
    cleo.sees(&room, &ada.say(&room, "Welcome").await).await;
    gate.falsify("/state_ids/", |answer| {
        let manifest = &mut answer["org.riverbendcommons.checkpoint"];
        let digest = manifest["chunks"][0][1].clone();
        manifest["chunks"] = (0..4096).map(|n| json!([format!("{n:03x}"), digest])).collect();
        manifest["relays"] = json!([]);
    });
    // The gate runs on the test's one thread, so this gives one chunk after another.
    gate.tamper("/org.riverbendcommons.chunk/", |_| std::thread::sleep(Duration::from_millis(200)));

    bob.join(&room, &format!("{}&via={}", hub.name(), honest.name())).await;

    newcomer.logs("the room has full state").await;
    converge(&bob, &cleo, &room).await;
}
