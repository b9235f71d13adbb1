//! Messages are shown while the state before them is still being sought.

use serde_json::json;

use crate::{
    harness::{Gate, Puppet, Server, Speaks, User, World, escape, eventually, texts},
    joining::{Pen, converge, pdu, public_room, push},
};

/// Bob's server has full state. The hub is the only one that knows the room from before his join.
struct Scene {
    hub: Server,
    gate: Gate,
    newcomer: Server,
    rogue: Puppet,
    room: String,
    ada: User,
    bob: User,
    /// Messages from before Bob's join.
    old: Vec<String>,
}

impl Scene {
    async fn new(hub_speaks: Speaks) -> Self {
        let world = World::new();
        let ((hub, gate), newcomer, rogue) =
            tokio::join!(world.gated(hub_speaks), world.wade(), Puppet::new(&world));
        let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
        let mut old = Vec::new();
        for number in 0..10 {
            old.push(ada.say(&room, &format!("Old {number}")).await);
            ada.set_topic(&room, &format!("Topic {number}")).await;
        }
        bob.join(&room, hub.name()).await;
        converge(&bob, &ada, &room).await;
        Self { hub, gate, newcomer, rogue, room, ada, bob, old }
    }

    /// Mallory cites all the old messages, and the hub keeps back the states before them.
    async fn stall(&self) -> Pen<'_> {
        let Self { hub, gate, rogue, room, ada, bob, .. } = self;
        let mallory = Pen::of(rogue, hub, ada, room).await;
        let latest = ada.say(room, "Welcome").await;
        bob.sees(room, &latest).await;
        gate.hold("/state");
        gate.hold(".states/");
        let parents = Vec::from_iter(self.old.iter().chain([&latest]).map(String::as_str));
        let content = json!({ "msgtype": "m.text", "body": "Remember these?" });
        push(rogue, hub, &[pdu(&mallory.merge("m.room.message", None, content, &parents))])
            .await
            .ok();
        mallory
    }
}

#[tokio::test]
async fn messages_go_on_behind_one_that_cites_many_old_parents_and_changes_of_state_wait() {
    for speaks in [Speaks::PlainMatrix, Speaks::Wade] {
        let scene = Scene::new(speaks).await;
        let Scene { hub, gate, room, ada, bob, .. } = &scene;
        let since = bob.token_now().await;
        scene.stall().await;

        ada.set_topic(room, "Unproven").await;
        ada.say(room, "One").await;
        let gus = hub.user("gus").await;
        gus.join(room, hub.name()).await;
        bob.sees(room, &gus.say(room, "Two").await).await;
        assert_eq!(bob.content(room, "m.room.topic").await.text("topic"), "Topic 9");
        let all = ["Welcome", "Remember these?", "One", "Two", "Three"];
        let timeline =
            async || bob.sync(Some(&since)).await["rooms"]["join"][room]["timeline"].take();
        assert_eq!(texts(&timeline().await["events"], "/content/body"), all[..4]);

        gate.release();
        converge(bob, ada, room).await;
        bob.sees(room, &ada.say(room, "Three").await).await;
        // The changes are late. Once their notice is due, a timeline begins after them.
        let timeline = timeline().await;
        let mut said = texts(&timeline["events"], "/content/body");
        if timeline["limited"] == true {
            let [from, to] = [timeline["prev_batch"].as_str().unwrap(), &since].map(escape);
            let path = format!("/rooms/{room}/messages?dir=b&limit=100&from={from}&to={to}");
            let skipped = texts(&bob.get(&path).await.ok()["chunk"], "/content/body");
            // The gap reaches back to the old messages, which have only now been fetched.
            said.splice(..0, skipped.into_iter().rev().skip_while(|it| it.starts_with("Old ")));
        }
        assert_eq!(said, all);
    }
}

#[tokio::test]
async fn a_message_that_was_shown_before_its_senders_ban_was_known_is_withdrawn_despite_a_crash() {
    let mut scene = Scene::new(Speaks::PlainMatrix).await;
    let mallory = scene.stall().await;
    let Scene { newcomer, rogue, room, ada, bob, .. } = &scene;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.user() })).await.ok();
    let spam = mallory.message("Spam", &ada.say(room, "Good riddance").await);
    push(rogue, newcomer, &[pdu(&spam)]).await.ok();
    bob.sees(room, spam.id().as_str()).await;
    let since = bob.token_now().await;

    scene.newcomer.crash_and_restart().await;
    scene.gate.release();

    let Scene { room, ada, bob, .. } = &scene;
    converge(bob, ada, room).await;
    let is_gone = async || bob.event(room, &escape(spam.id().as_str())).await.status == 404;
    eventually("the spam is withdrawn", async || is_gone().await.then_some(())).await;
    let entry = &bob.sync(Some(&since)).await["rooms"]["join"][room];
    assert_eq!(entry["org.riverbendcommons.withdrawn"]["events"], json!([spam.id()]));
    assert_eq!(texts(&entry["timeline"]["events"], "/content/body"), [""; 0]);
}

#[tokio::test]
async fn messages_go_on_behind_one_whose_key_cannot_be_had_yet() {
    let world = World::new();
    let ((hub, hubs_gate), (far, fars_gate), newcomer) =
        tokio::join!(world.gated(Speaks::Wade), world.gated(Speaks::Wade), world.wade());
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), newcomer.user("bob"), far.user("cleo"));
    // So the hub learns the key, and the newcomer does not.
    let elsewhere = ada.create_room(json!({ "preset": "public_chat" })).await;
    cleo.join(&elsewhere, hub.name()).await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    [&hubs_gate, &fars_gate].into_iter().for_each(|gate| gate.hold("key"));
    cleo.join(&room, hub.name()).await;
    let hello = cleo.say(&room, "Hello").await;
    ada.sees(&room, &hello).await;

    bob.sees(&room, &ada.say(&room, "Welcome").await).await;
    let mut syncs = bob.following(bob.token_now().await);

    [&hubs_gate, &fars_gate].into_iter().for_each(|gate| gate.release());
    syncs.until(|sync| sync["rooms"]["join"][&room]["timeline"]["limited"] == true).await;
    let is_in_place = async || (bob.history(&room).await == ["Hello", "Welcome"]).then_some(());
    eventually("the message is before its answer", is_in_place).await;
    converge(&bob, &ada, &room).await;
}

#[tokio::test]
async fn what_only_waits_for_a_state_is_not_pulled_again() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { gate, room, ada, bob, .. } = &scene;
    scene.stall().await;
    bob.sees(room, &ada.say(room, "One").await).await;
    let count = |path| gate.requests().iter().filter(|request| request.contains(path)).count();
    let (comparisons, pulls) = (count(".heads/"), count(".missed/"));

    let has_compared_twice = async || (count(".heads/") >= comparisons + 2).then_some(());
    eventually("Bob's server compares heads twice", has_compared_twice).await;

    assert_eq!(count(".missed/"), pulls);
}
