//! Events whose first copy came without its content.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use serde_json::{Value, json};
use tokio::{sync::Notify, time};
use wade_store::{Batch, Store};

use super::{Pen, converge, has_membership, pdu, public_room, push, scroll_back};
use crate::harness::{Gate, Puppet, Server, Speaks, User, World, escape, eventually};

/// Bob's server has a message of Cleo's without its content, and can reach only the hub.
struct Scene {
    room: String,
    message: String,
    ada: User,
    bob: User,
    dan: User,
    home: Server,
    hub: Server,
    authors_gate: Gate,
    bystanders_gate: Gate,
    _rest: (World, [Server; 2], [Gate; 2]),
}

impl Scene {
    /// The hub redacts other servers' events, as Synapse does while its state is partial.
    async fn new() -> Self {
        Self::in_world(World::new(), 1).await
    }

    /// That message is the last of so many, which all lack their content.
    async fn in_world(world: World, messages: usize) -> Self {
        let plain = || world.gated(Speaks::PlainMatrix);
        let ((hub, gate), (author, authors_gate), (home, homes_gate), (bystander, bystanders_gate)) =
            tokio::join!(plain(), plain(), plain(), plain());
        let ((ada, room), cleo, bob, dan) = tokio::join!(
            public_room(&hub),
            author.user("cleo"),
            home.user("bob"),
            bystander.user("dan")
        );
        for user in [&cleo, &bob, &dan] {
            user.join(&room, hub.name()).await;
        }
        for user in [&cleo, &bob, &dan] {
            converge(user, &ada, &room).await;
        }
        gate.falsify("/get_missing_events/", |answer| answer["events"] = json!([]));
        gate.falsify("/v1/event/", |answer| answer["pdus"][0]["content"] = json!({}));
        homes_gate.shut_out(author.name());
        [&authors_gate, &bystanders_gate].iter().for_each(|gate| gate.shut_out(home.name()));

        let mut message = String::new();
        for _ in 0..messages {
            message = cleo.say(&room, "Mark my words").await;
            tokio::join!(ada.sees(&room, &message), dan.sees(&room, &message));
            bob.sees(&room, &ada.say(&room, "I will").await).await;
        }
        let _rest = (world, [author, bystander], [gate, homes_gate]);
        let scene =
            Self { room, message, ada, bob, dan, home, hub, authors_gate, bystanders_gate, _rest };
        assert_eq!(scene.content().await, json!({}));
        scene
    }

    async fn content(&self) -> Value {
        self.bob.event(&self.room, &escape(&self.message)).await.ok()["content"].take()
    }

    async fn the_content_comes(&self) {
        let is_whole = async || (self.content().await["body"] == "Mark my words").then_some(());
        eventually("the content is there", is_whole).await;
    }

    async fn a_return_brings_the_content(&self) {
        self.authors_gate.hold("/send/");
        self.authors_gate.shut_out_nobody();

        self.bob.join(&self.room, self.hub.name()).await;

        let is_sought = self.authors_gate.is_asked("/v1/event/");
        time::timeout(Duration::from_secs(10), is_sought).await.expect("it waits out a pause");
        self.the_content_comes().await;
    }

    async fn is_stopped_for_a_month(&mut self) {
        self.home.stop().await;
        let (store, mut batch) = (Store::open_in(&self.home.data_dir()).unwrap(), Batch::default());
        for mut ticket in store.redacted_copies().unwrap() {
            batch.forget_redacted_copy(&ticket);
            ticket.since.0 -= (30 * 86_400_000_u32).into();
            batch.note_redacted_copy(&ticket);
        }
        store.commit(batch).await.unwrap();
    }
}

#[tokio::test]
async fn a_message_that_could_only_be_had_without_its_content_gets_it_from_its_own_server() {
    let scene = Scene::new().await;
    scene.authors_gate.release();
    scene.the_content_comes().await;
}

/// As it does for a server that it counts out, until resolution undoes the kick.
#[tokio::test]
async fn a_message_gets_its_content_though_its_own_server_first_withholds_it() {
    outlasts_a_refusal(&Scene::new().await, async {}).await;
}

/// As it does until it has heard of our return.
#[tokio::test]
async fn a_message_gets_its_content_after_a_long_absence_though_its_own_server_first_withholds_it()
{
    let mut scene = Scene::in_world(World::on_sqlite(), 1).await;
    scene.bob.leave(&scene.room).await;
    scene.is_stopped_for_a_month().await;
    scene.home.start().await;
    outlasts_a_refusal(&scene, async { _ = scene.bob.join(&scene.room, scene.hub.name()).await })
        .await;
}

async fn outlasts_a_refusal(scene: &Scene, meanwhile: impl Future<Output = ()>) {
    let (is_withholding, refusals) = (Arc::new(AtomicBool::new(true)), Arc::new(Notify::new()));
    let (withholds, refused) = (is_withholding.clone(), refusals.clone());
    scene.authors_gate.falsify("/v1/event/", move |answer| {
        if withholds.load(Relaxed) && answer["pdus"][0]["content"]["body"] == "Mark my words" {
            answer["pdus"][0]["content"] = json!({});
            refused.notify_one();
        }
    });
    scene.authors_gate.hold("/send/");
    scene.authors_gate.shut_out_nobody();
    meanwhile.await;
    refusals.notified().await;

    is_withholding.store(false, Relaxed);

    scene.the_content_comes().await;
}

#[tokio::test]
async fn a_message_without_its_content_gets_it_after_a_crash() {
    let mut scene = Scene::new().await;
    scene.home.crash_and_restart().await;
    scene.authors_gate.release();
    scene.the_content_comes().await;
}

/// The pauses between tries have doubled to 16 s by then.
#[tokio::test]
async fn a_messages_missing_content_is_sought_as_soon_as_we_are_back_in_the_room() {
    let scene = Scene::new().await;
    scene.bob.leave(&scene.room).await;
    time::sleep(Duration::from_secs(16)).await;
    scene.a_return_brings_the_content().await;
}

/// A round of these sixteen takes 1.6 s. The fifth has begun by then, and a pause of 16 s follows it.
#[tokio::test]
async fn missing_content_is_sought_at_once_if_we_return_during_a_round_of_the_searches_on_disk() {
    let mut scene = Scene::in_world(World::on_sqlite(), 16).await;
    scene.bob.leave(&scene.room).await;
    scene.is_stopped_for_a_month().await;
    scene.home.start().await;
    time::sleep(Duration::from_millis(22_800)).await;
    scene.a_return_brings_the_content().await;
}

#[tokio::test]
async fn a_message_without_its_content_gets_it_after_a_month() {
    let mut scene = Scene::in_world(World::on_sqlite(), 1).await;
    scene.is_stopped_for_a_month().await;

    scene.authors_gate.hold("/send/");
    scene.authors_gate.shut_out_nobody();
    scene.home.start().await;

    scene.the_content_comes().await;
}

#[tokio::test]
async fn a_message_without_its_content_gets_it_from_another_server_if_its_own_is_gone() {
    let scene = Scene::new().await;
    scene.bystanders_gate.release();
    scene.the_content_comes().await;
}

/// As it does if it has lost the message with a disk, and got it back redacted.
#[tokio::test]
async fn a_message_gets_its_content_from_another_server_if_its_own_has_none_either() {
    let scene = Scene::new().await;
    scene.authors_gate.falsify("/v1/event/", |answer| answer["pdus"][0]["content"] = json!({}));
    scene.authors_gate.hold("/send/");
    scene.authors_gate.shut_out_nobody();
    scene.bystanders_gate.release();
    scene.the_content_comes().await;
}

/// Bob's server is stopped while the way to Dan's opens, so no search from before the ban gets through.
#[tokio::test]
async fn content_is_sought_from_a_server_that_has_since_been_put_out() {
    let mut scene = Scene::in_world(World::on_sqlite(), 1).await;
    let Scene { room, message, ada, bob, dan, .. } = &scene;
    assert_eq!(dan.event(room, &escape(message)).await.ok()["content"]["body"], "Mark my words");
    ada.act(room, "ban", dan).await.ok();
    has_membership(bob, room, dan, "ban").await;
    scene.home.stop().await;
    scene.hub.stop().await;
    scene.authors_gate.falsify("/v1/event/", |answer| answer["pdus"][0]["content"] = json!({}));
    scene.authors_gate.hold("/send/");
    scene.authors_gate.shut_out_nobody();
    scene.bystanders_gate.release();

    scene.home.start().await;

    scene.the_content_comes().await;
}

#[tokio::test]
async fn a_resident_cannot_leave_a_newcomer_with_a_setting_redacted() {
    let world = World::new();
    let (founder, (resident, gate), newcomer) =
        tokio::join!(world.wade(), world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&founder), resident.user("cleo"), newcomer.user("bob"));
    ada.set_topic(&room, "Soldering").await;
    for _ in 0..30 {
        ada.say(&room, "Time passes").await;
    }
    cleo.join(&room, founder.name()).await;
    converge(&cleo, &ada, &room).await;
    for (route, list) in [("/send_join/", "state"), ("/state/", "pdus")] {
        gate.falsify(route, move |answer| {
            let mut events = answer[list].as_array_mut().unwrap().iter_mut();
            events.find(|event| event["type"] == "m.room.topic").unwrap()["content"] = json!({});
        });
    }

    bob.join(&room, resident.name()).await;

    let topic = async || bob.content(&room, "m.room.topic").await.body["topic"].take();
    eventually("the topic is there", async || (topic().await == "Soldering").then_some(())).await;
}

/// Without `invite`, a moderator's next change would seem to set that above their own level.
#[tokio::test]
async fn a_resident_cannot_leave_a_newcomer_with_its_own_power_levels_redacted() {
    let world = World::new();
    let ((resident, gate), other, newcomer) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), world.wade());
    let (ada, cleo, bob) =
        tokio::join!(resident.user("ada"), other.user("cleo"), newcomer.user("bob"));
    let room = ada.create_room(json!({ "preset": "public_chat", "room_version": "10" })).await;
    cleo.join(&room, resident.name()).await;
    let mut levels = ada.content(&room, "m.room.power_levels").await.ok();
    levels["invite"] = 100.into();
    ada.set_state(&room, "m.room.power_levels", levels).await;
    for _ in 0..30 {
        ada.say(&room, "Time passes").await;
    }
    converge(&cleo, &ada, &room).await;
    for route in ["/send_join/", "/state/", "/event_auth/", "/backfill/", "/v1/event/"] {
        gate.falsify(route, |answer| {
            let lists = answer.as_object_mut().into_iter().flat_map(|it| it.values_mut());
            for event in lists.filter_map(Value::as_array_mut).flatten() {
                if event["content"]["invite"] == 100 {
                    event["content"].as_object_mut().unwrap().remove("invite");
                }
            }
        });
    }

    bob.join(&room, resident.name()).await;

    let invite = async || bob.content(&room, "m.room.power_levels").await.body["invite"].take();
    eventually("the levels are whole", async || (invite().await == 100).then_some(())).await;
}

/// In a large room a plain resident is asked for the events beside the join by the hundred.
#[tokio::test]
async fn a_message_beside_the_join_is_not_shown_as_the_residents_backfill_redacted_it() {
    let world = World::new();
    let ((hub, gate), (home, homes_gate), puppet) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated(Speaks::Wade),
        Puppet::new(&world)
    );
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let crowd = json!(Vec::from_iter((1..=100).map(|host| format!("127.0.0.{host}:1"))));
    gate.falsify("/send_join/", move |answer| answer["servers_in_room"] = crowd.clone());
    gate.falsify("/backfill/", |answer| answer["pdus"][0]["content"] = json!({}));
    ["/send_join/", "/get_missing_events/", "/v1/event/"].iter().for_each(|it| gate.hold(it));
    homes_gate.shut_out(hub.name());

    let beside = async {
        home.logs("sending the join").await;
        let message = ada.say(&room, "Mark my words").await;
        let answer = [pdu(&pen.message("I will", &message))];
        let let_in = async {
            homes_gate.is_asked("/send/").await;
            gate.stop_holding("/send_join/");
        };
        tokio::join!(push(&puppet, &home, &answer), let_in).0.ok();
        message
    };
    let (_, message) = tokio::join!(bob.join(&room, hub.name()), beside);
    home.logs("a page of the events beside the join").await;
    gate.release();

    bob.sees(&room, &message).await;
    assert_eq!(bob.event(&room, &escape(&message)).await.ok()["content"]["body"], "Mark my words");
}

#[tokio::test]
async fn a_redacted_copy_that_has_waited_for_its_key_is_not_the_one_that_stays() {
    let world = World::new();
    let ((hub, gate), (mut author, authors_gate), censor) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated(Speaks::PlainMatrix),
        Puppet::new(&world)
    );
    let ((ada, room), cleo) = tokio::join!(public_room(&hub), author.user("cleo"));
    cleo.join(&room, hub.name()).await;
    censor.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;
    // The hub has the author's old key, and cannot get its new one.
    author.stop().await;
    author.lose_signing_key();
    authors_gate.hold("/key/");
    gate.shut_out(author.name());
    author.start().await;
    let message = cleo.say(&room, "Mark my words").await;
    let is_it = |event: &Value| event["content"]["body"] == "Mark my words";
    let mut copy = censor.is_pushed(is_it).await.into_iter().find(is_it).unwrap();
    copy["content"] = json!({});

    push(&censor, &hub, &[copy]).await.ok();
    authors_gate.release();

    let body = async || ada.event(&room, &escape(&message)).await.body["content"]["body"].take();
    eventually("the content is there", async || (body().await == "Mark my words").then_some(()))
        .await;
}

#[tokio::test]
async fn history_that_the_join_feed_brought_without_its_content_gets_it() {
    let world = World::new();
    let ((hub, gate), author, home) = tokio::join!(world.gated_wade(), world.wade(), world.wade());
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), author.user("cleo"), home.user("bob"));
    cleo.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;
    let words = cleo.say(&room, "Mark my words").await;
    ada.sees(&room, &words).await;
    ada.say(&room, "I will").await;
    gate.falsify("/org.riverbendcommons.feed", |page| {
        let events = page["support"].as_array_mut().unwrap().iter_mut();
        let hers = events.filter(|event| event["content"]["body"] == "Mark my words");
        hers.for_each(|event| event["content"] = json!({}));
    });

    bob.join(&room, hub.name()).await;

    let is_whole = async || {
        let event = bob.event(&room, &escape(&words)).await;
        (event.body["content"]["body"] == "Mark my words").then_some(())
    };
    eventually("the words are there", is_whole).await;
}

/// The hub's page does not reach up to the join, so it is only stored, and history then goes on from the store.
#[tokio::test]
async fn history_that_was_held_without_its_content_before_it_was_added_gets_it() {
    let world = World::new();
    let ((hub, gate), author, home) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), world.wade());
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), author.user("cleo"), home.user("bob"));
    cleo.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;
    ada.sees(&room, &cleo.say(&room, "Mark my words").await).await;
    ada.say(&room, "I will").await;
    gate.falsify("/backfill/", |page| {
        let events = page["pdus"].as_array_mut().unwrap();
        events.retain(|event| event["content"]["body"] != "I will");
        let hers = events.iter_mut().filter(|event| event["content"]["body"] == "Mark my words");
        hers.for_each(|event| event["content"] = json!({}));
    });

    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;

    assert_eq!(scroll_back(&bob, &room).await, ["Mark my words", "I will"]);
}

#[tokio::test]
async fn history_gets_its_content_though_we_crash_while_we_ask_for_that() {
    let world = World::new();
    let plain = || world.gated(Speaks::PlainMatrix);
    let ((hub, gate), (author, authors_gate), mut home) =
        tokio::join!(plain(), plain(), world.wade());
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), author.user("cleo"), home.user("bob"));
    cleo.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;
    let words = cleo.say(&room, "Mark my words").await;
    ada.sees(&room, &words).await;
    ada.say(&room, "I will").await;
    gate.falsify("/backfill/", |page| {
        let events = page["pdus"].as_array_mut().unwrap().iter_mut();
        let hers = events.filter(|event| event["content"]["body"] == "Mark my words");
        hers.for_each(|event| event["content"] = json!({}));
    });
    let for_content = format!("v=%24{}", &words[1..]);
    authors_gate.hold(&for_content);
    let scroll = async {
        bob.join(&room, hub.name()).await;
        scroll_back(&bob, &room).await;
        std::future::pending().await
    };
    tokio::select! {
        _ = authors_gate.is_asked(&for_content) => {}
        () = scroll => {}
    }

    home.crash_and_restart().await;
    authors_gate.release();

    let is_whole = async || (scroll_back(&bob, &room).await.len() == 2).then_some(());
    eventually("it is whole", is_whole).await;
}

/// A check of a state fetches such pages too.
#[tokio::test]
async fn a_missing_parent_gets_its_content_though_a_page_of_history_brought_it_without() {
    let world = World::new();
    let plain = || world.gated(Speaks::PlainMatrix);
    let ((hub, gate), (home, homes_gate), puppet) =
        tokio::join!(plain(), plain(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    gate.hold("/backfill/");
    bob.join(&room, hub.name()).await;
    let greeting = ada.say(&room, "Welcome").await;
    bob.sees(&room, &greeting).await;
    homes_gate.shut_out(hub.name());
    let words = pen.message("Mark my words", &greeting);
    let mut blank = pdu(&words);
    blank["content"] = json!({});
    gate.falsify("/backfill/", move |page| {
        page["pdus"].as_array_mut().unwrap().push(blank.clone())
    });
    gate.release();
    scroll_back(&bob, &room).await;
    push(&puppet, &hub, &[pdu(&words)]).await.ok();

    push(&puppet, &home, &[pdu(&pen.message("I will", words.id().as_str()))]).await.ok();

    let id = escape(words.id().as_str());
    let body = async || bob.event(&room, &id).await.body["content"]["body"].take();
    eventually("the content is there", async || (body().await == "Mark my words").then_some(()))
        .await;
}
