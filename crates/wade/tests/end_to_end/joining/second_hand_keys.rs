//! A key that only a room's witnesses give has no power, and verifies nothing after our join (ruling 32).

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use ruma::api::federation::event::get_event;
use serde_json::json;
use wade_graph::{Identity, Verified};

use super::{
    Pen, converge, is_interim, pdu, promote, public_room, push, scroll_back, until_unflagged,
};
use crate::harness::{Gate, Puppet, Server, User, World, escape, eventually, texts};

const TOLD_WHY: &str = "federation.notaries";

#[derive(Clone, Copy)]
enum Trusts {
    Nobody,
    ANotary,
    Witnesses,
}

/// Ada's room, in which Dan is a moderator. Bob's server has never met Dan's.
struct Scene {
    world: World,
    hub: Server,
    hubs_gate: Gate,
    gone: Server,
    newcomer: Server,
    room: String,
    ada: User,
    bob: User,
    dan: User,
}

impl Scene {
    async fn new(trusts: Trusts) -> Self {
        let world = World::new();
        let ((hub, hubs_gate), gone) = tokio::join!(world.gated_wade(), world.wade());
        let mut newcomer = Server::new(&world);
        match trusts {
            Trusts::Nobody => &mut newcomer,
            Trusts::ANotary => newcomer.set("federation.notaries", [hub.name()]),
            Trusts::Witnesses => newcomer.set("federation.trust_witnesses", true),
        };
        newcomer.start().await;
        let ((ada, room), dan, bob) =
            tokio::join!(public_room(&hub), gone.user("dan"), newcomer.user("bob"));
        promote(&ada, &room, &dan.id).await;
        dan.join(&room, hub.name()).await;
        converge(&dan, &ada, &room).await;
        Self { world, hub, hubs_gate, gone, newcomer, room, ada, bob, dan }
    }

    async fn dan_sets_the_topic(&self) {
        self.ada.sees(&self.room, &self.dan.set_topic(&self.room, "Lathes").await).await;
    }

    async fn dans_server_dies_and_bob_joins(&mut self) {
        self.gone.kill();
        self.ada.say(&self.room, "Welcome").await;
        self.bob.join(&self.room, self.hub.name()).await;
        converge(&self.bob, &self.ada, &self.room).await;
        self.witnesses_are_given_up().await;
    }

    /// They are asked at once when another server wants to join, which is let in only afterwards.
    async fn witnesses_are_given_up(&self) {
        let other = Puppet::new(&self.world).await;
        let ask = async || other.make_join(&self.room, self.newcomer.name()).await.status;
        eventually("no witness is awaited", async || (ask().await == 200).then_some(())).await;
    }

    /// Has the hub push a message under Dan's true key, which follows Bob's join. Gives its ID.
    async fn hub_pushes_a_message_of_dans(&self) -> String {
        let identity = self.gone.identity();
        let pen = Pen::forging(&identity, &self.dan.id, &self.ada, &self.room).await;
        let message = pen.message("From beyond", &self.bob.say(&self.room, "Hello").await);
        let hub = Puppet::in_place_of(&self.world, &self.hub);
        push(&hub, &self.newcomer, &[pdu(&message)]).await.ok();
        message.id().to_string()
    }
}

#[tokio::test]
async fn a_state_that_rests_on_a_dead_moderator_is_flagged_until_its_server_gives_the_key() {
    let mut scene = Scene::new(Trusts::Nobody).await;
    scene.dan_sets_the_topic().await;
    scene.dans_server_dies_and_bob_joins().await;
    scene.newcomer.logs(TOLD_WHY).await;
    scene.newcomer.crash_and_restart().await;
    scene.witnesses_are_given_up().await;
    assert!(is_interim(&scene.bob, &scene.room).await);

    scene.gone.start().await;

    until_unflagged(&scene.bob, &scene.room).await;
}

#[tokio::test]
async fn a_notary_or_trust_in_the_witnesses_leaves_a_dead_moderators_topic_unflagged() {
    for trusts in [Trusts::ANotary, Trusts::Witnesses] {
        let mut scene = Scene::new(trusts).await;
        scene.dan_sets_the_topic().await;

        scene.dans_server_dies_and_bob_joins().await;

        until_unflagged(&scene.bob, &scene.room).await;
    }
}

#[tokio::test]
async fn a_notary_that_fails_is_not_said_to_lack_a_key_and_the_flag_ends_when_it_answers() {
    let mut scene = Scene::new(Trusts::ANotary).await;
    scene.dan_sets_the_topic().await;
    let is_down = Arc::new(AtomicBool::new(true));
    let fails = is_down.clone();
    scene.hubs_gate.answer_some(move |request| {
        (request.contains("/key/v2/query") && fails.load(Relaxed)).then_some((502, "Bad Gateway"))
    });
    scene.dans_server_dies_and_bob_joins().await;

    scene.newcomer.logs("flagged as interim").await;
    assert!(!scene.newcomer.log().contains(TOLD_WHY));
    is_down.store(false, Relaxed);

    until_unflagged(&scene.bob, &scene.room).await;
    scene.newcomer.logs("the keys for which its state was flagged have come").await;
}

#[tokio::test]
async fn a_dead_servers_own_membership_and_old_messages_need_no_notary() {
    let mut scene = Scene::new(Trusts::Nobody).await;
    scene.ada.sees(&scene.room, &scene.dan.say(&scene.room, "Goodbye").await).await;

    scene.dans_server_dies_and_bob_joins().await;

    until_unflagged(&scene.bob, &scene.room).await;
    assert_eq!(scroll_back(&scene.bob, &scene.room).await, ["Goodbye", "Welcome"]);
}

/// The late setting makes each page need its states, and each of those has another keyless topic. Cy's server
/// has none of that history, and says so.
#[tokio::test]
async fn history_has_every_message_of_the_living_between_a_dead_moderators_changes() {
    let mut scene = Scene::new(Trusts::Nobody).await;
    let (ada, room, latecomer) = (&scene.ada, &scene.room, scene.world.wade().await);
    let mut said = Vec::from_iter((0..10).map(|number| number.to_string()));
    for text in &said {
        ada.sees(room, &scene.dan.set_topic(room, text).await).await;
        scene.dan.sees(room, &ada.say(room, text).await).await;
    }
    ada.set_topic(room, "Lathes").await;
    let setting = json!({ "history_visibility": "world_readable" });
    ada.set_state(room, "m.room.history_visibility", setting).await;
    // More than a joiner fetches.
    for number in 0..30 {
        ada.set_topic(room, &number.to_string()).await;
    }
    let cy = latecomer.user("cy").await;
    cy.join(room, scene.hub.name()).await;
    converge(&cy, ada, room).await;

    scene.dans_server_dies_and_bob_joins().await;

    said.push("Welcome".into());
    assert_eq!(scroll_back(&scene.bob, &scene.room).await, said);
}

/// Bob's server is given the secret whole, for the sake of Cy.
#[tokio::test]
async fn a_setting_that_is_left_out_of_history_for_want_of_a_key_opens_nothing() {
    let mut scene = Scene::new(Trusts::Nobody).await;
    let (cy, Scene { ada, dan, room, .. }) = (scene.newcomer.user("cy").await, &scene);
    let set = async |user: &User, setting: &str| {
        let content = json!({ "history_visibility": setting });
        user.set_state(room, "m.room.history_visibility", content).await
    };
    let mut levels = ada.content(room, "m.room.power_levels").await.ok();
    levels["events"]["m.room.history_visibility"] = 50.into();
    ada.set_state(room, "m.room.power_levels", levels).await;
    dan.sees(room, &ada.say(room, "Before").await).await;
    ada.sees(room, &set(dan, "invited").await).await;
    ada.act(room, "invite", &cy).await.ok();
    ada.say(room, "Secret").await;
    set(ada, "shared").await;
    ada.say(room, "After").await;
    // More than a joiner fetches.
    for number in 0..30 {
        ada.set_topic(room, &number.to_string()).await;
    }
    scene.dans_server_dies_and_bob_joins().await;
    let (bob, room) = (&scene.bob, &scene.room);

    let mut from = String::new();
    eventually("Bob reads what was shared again", async || {
        let page = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=50{from}")).await.ok();
        let bodies = texts(&page["chunk"], "/content/body");
        assert!(!bodies.contains(&"Secret".into()), "the keyless setting hides nothing");
        if let Some(end) = page["end"].as_str() {
            from = format!("&from={}", escape(end));
        }
        bodies.contains(&"After".into()).then_some(())
    })
    .await;

    scene.gone.start().await;
    cy.join(room, scene.hub.name()).await;
    let all = ["Before", "Secret", "After", "Welcome"];
    eventually("Cy reads it all", async || (scroll_back(&cy, room).await == all).then_some(()))
        .await;
    assert_eq!(scroll_back(bob, room).await, ["Before", "After", "Welcome"]);
}

#[tokio::test]
async fn a_witnesses_key_verifies_no_message_after_our_join() {
    let mut scene = Scene::new(Trusts::Nobody).await;
    scene.dans_server_dies_and_bob_joins().await;

    let message = scene.hub_pushes_a_message_of_dans().await;

    // The transaction is answered after a whole search for the key, and this takes another.
    scene.hub_pushes_a_message_of_dans().await;
    assert!(scene.hubs_gate.requests().iter().any(|it| it.contains("/key/v2/query")));
    scene.bob.event(&scene.room, &escape(&message)).await.refused(404, "M_NOT_FOUND");
}

#[tokio::test]
async fn a_notary_or_trust_in_the_witnesses_has_a_dead_servers_last_message_shown() {
    for trusts in [Trusts::ANotary, Trusts::Witnesses] {
        let mut scene = Scene::new(trusts).await;
        scene.dans_server_dies_and_bob_joins().await;

        let message = scene.hub_pushes_a_message_of_dans().await;

        scene.bob.sees(&scene.room, &message).await;
    }
}

/// Dan's server does not give its key while Bob joins, and never speaks afterwards.
#[tokio::test]
async fn a_server_fetches_the_key_of_a_quiet_member_so_that_it_can_be_its_notary() {
    let world = World::new();
    // To compare heads would fetch the key too, but in a large room only of a few servers.
    let mut notary = Server::new(&world);
    notary.set("federation.repair", false);
    let (hub, (quiet, gate), notary) =
        tokio::join!(world.wade(), world.gated_wade(), notary.started());
    let ((ada, room), dan, bob) =
        tokio::join!(public_room(&hub), quiet.user("dan"), notary.user("bob"));
    dan.join(&room, hub.name()).await;
    converge(&dan, &ada, &room).await;
    ada.say(&room, "Welcome").await;
    gate.forbid(&["/key/"]);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    dan.sees(&room, &bob.say(&room, "Hello").await).await;
    let asked = || gate.requests().iter().filter(|it| it.contains("/key/v2/server")).count();
    let before = asked();

    gate.forbid(&[]);

    eventually("its key is fetched", async || (asked() > before).then_some(())).await;
}

impl Scene {
    /// Dan's ban of `target` on top of `parent`, under any key.
    async fn ban(&self, key: &Identity, target: &Puppet, parent: &str) -> Verified {
        let (target, ada) = (target.user().to_string(), &self.ada);
        let pen = Pen::forging(key, &self.dan.id, ada, &self.room).await.citing(ada, &target).await;
        pen.event("m.room.member", Some(&target), json!({ "membership": "ban" }), parent)
    }

    fn false_key(&self) -> Identity {
        Identity::from_seed(self.gone.name().parse().unwrap(), "false".into(), &[0; 32])
    }

    async fn newcomer_gives(&self, asker: &Puppet, id: &str) -> bool {
        let request = get_event::v1::Request::new(id.parse().unwrap());
        let answer = asker.ask(self.newcomer.name(), request).await;
        answer.status == 200 && answer.ok()["pdus"][0]["content"].get("body").is_some()
    }
}

#[tokio::test]
async fn a_ban_without_a_key_flags_the_state_and_keeps_our_messages_from_the_banned_server() {
    let mut scene = Scene::new(Trusts::Nobody).await;
    let eve = Puppet::new(&scene.world).await;
    eve.join(&scene.room, scene.hub.name()).await;
    scene.dans_server_dies_and_bob_joins().await;
    let (room, hello) = (scene.room.clone(), scene.bob.say(&scene.room, "Hello").await);
    scene.ada.sees(&room, &hello).await;
    eve.hears(|it| it["content"]["body"] == "Hello").await;
    let ban = scene.ban(&scene.gone.identity(), &eve, &hello).await;
    push(&Puppet::in_place_of(&scene.world, &scene.gone), &scene.hub, &[pdu(&ban)]).await.ok();
    scene.ada.sees(&room, ban.id().as_str()).await;
    scene.ada.set_topic(&room, "Without Eve").await;
    let topic = async || scene.bob.content(&room, "m.room.topic").await.status;
    eventually("the ban is passed", async || (topic().await == 200).then_some(())).await;

    let secret = scene.bob.say(&room, "A secret").await;

    scene.ada.sees(&room, &secret).await;
    assert!(!scene.newcomer_gives(&eve, &secret).await, "the keyless ban closes nothing");
    scene.newcomer.crash_and_restart().await;
    assert!(is_interim(&scene.bob, &room).await && !scene.newcomer_gives(&eve, &secret).await);
    scene.gone.start().await;
    until_unflagged(&scene.bob, &room).await;
    let member = scene.bob.content(&room, &format!("m.room.member/{}", eve.user())).await.ok();
    assert_eq!(member["membership"], "ban");
    assert!(!scene.newcomer_gives(&eve, &secret).await);
    assert!(eve.pushed().iter().all(|it| it["content"]["body"] != "A secret"));
}

#[tokio::test]
async fn a_member_shuts_nobody_out_and_flags_nothing_by_a_ban_in_a_dead_moderators_name() {
    let mut scene = Scene::new(Trusts::Nobody).await;
    let (eve, mallory) = tokio::join!(Puppet::new(&scene.world), Puppet::new(&scene.world));
    let (room, name) = (scene.room.clone(), mallory.user().to_string());
    eve.join(&room, scene.hub.name()).await;
    let pen = Pen::of(&mallory, &scene.hub, &scene.ada, &room).await;
    let pen = pen.citing_join_rules(&scene.ada).await.at_depth(1001);
    scene.dans_server_dies_and_bob_joins().await;
    let ban = scene.ban(&scene.false_key(), &eve, &scene.bob.say(&room, "Hello").await).await;
    let content = json!({ "membership": "join", "displayname": "Past it" });
    let child = pen.event("m.room.member", Some(&name), content, ban.id().as_str());
    mallory.keep(pdu(&ban));

    push(&mallory, &scene.newcomer, &[pdu(&child)]).await.ok();

    let member = async || scene.bob.content(&room, &format!("m.room.member/{name}")).await.ok();
    let is_passed = async || (member().await["displayname"] == "Past it").then_some(());
    eventually("the ban is passed", is_passed).await;
    scene.bob.say(&room, "For all").await;
    eve.hears(|it| it["content"]["body"] == "For all").await;
    until_unflagged(&scene.bob, &room).await;
}

/// The hub is a witness, and shows a ban that it has made up.
#[tokio::test]
async fn what_a_forged_ban_has_kept_back_is_sent_once_its_supposed_author_is_back() {
    let mut scene = Scene::new(Trusts::Nobody).await;
    let (eve, mallory) = tokio::join!(Puppet::new(&scene.world), Puppet::new(&scene.world));
    let room = scene.room.clone();
    eve.join(&room, scene.hub.name()).await;
    let pen = Pen::of(&mallory, &scene.hub, &scene.ada, &room).await.at_depth(1001);
    scene.dans_server_dies_and_bob_joins().await;
    until_unflagged(&scene.bob, &room).await;
    let ban = scene.ban(&scene.false_key(), &eve, &scene.bob.say(&room, "Hello").await).await;
    let copy = json!({ "origin": scene.hub.name(), "origin_server_ts": 0, "pdus": [pdu(&ban)] });
    scene.hubs_gate.invent(&ban.id().as_str()[1..], copy);
    mallory.keep(pdu(&ban));
    push(&mallory, &scene.newcomer, &[pdu(&pen.message("Next", ban.id().as_str()))]).await.ok();
    let is_flagged = async || is_interim(&scene.bob, &room).await.then_some(());
    eventually("the state is flagged", is_flagged).await;
    let held_back = scene.bob.say(&room, "Held back").await;
    scene.ada.sees(&room, &held_back).await;
    assert!(!scene.newcomer_gives(&eve, &held_back).await);

    scene.gone.start().await;

    until_unflagged(&scene.bob, &room).await;
    let is_from_us = || {
        let pushers = eve.pushers_of(|it| it["content"]["body"] == "Held back");
        pushers.iter().any(|it| it == scene.newcomer.name()).then_some(())
    };
    eventually("it is pushed", async || is_from_us()).await;
}
