use std::collections::BTreeSet;

use serde_json::{Value, json};
use wade_store::{Database, Sqlite};

use super::{Scene, ephemeral, offer_edu, send_edu};
use crate::harness::{Gate, Puppet, Server, User, World, content, eventually, in_time};

const PER_SYNC: usize = wade_limits::reading::RECEIPTS_PER_ROOM as usize;

/// Ada has joined a room and spoken. Her server's state is partial, and omits the peer's user.
struct Partial {
    home: Server,
    hub: Server,
    gate: Gate,
    peer: Puppet,
    ada: User,
    room: String,
    said: String,
    world: World,
}

impl Partial {
    async fn new() -> Self {
        Self::in_world(World::new()).await
    }

    async fn in_world(world: World) -> Self {
        Self::with_other_peers(world, &[]).await
    }

    async fn with_other_peers(world: World, others: &[&Puppet]) -> Self {
        Self::after(world, others, async |_, _| {}).await
    }

    /// A join's answer has the heroes of a room without a name, and the senders of its last events.
    async fn long_after_the_peers_join() -> Self {
        let bury = async |bob: &User, room: &str| {
            bob.set_state(room, "m.room.name", json!({ "name": "Workshop" })).await;
            for _ in 0..150 {
                bob.say(room, "More").await;
            }
        };
        Self::after(World::new(), &[], bury).await
    }

    async fn after(
        world: World,
        others: &[&Puppet],
        before_her_join: impl AsyncFnOnce(&User, &str),
    ) -> Self {
        let (home, (hub, gate), peer) =
            tokio::join!(world.wade(), world.gated_wade(), Puppet::new(&world));
        let (ada, bob) = tokio::join!(home.user("ada"), hub.user("bob"));
        let room = bob.create_public_room().await;
        peer.join(&room, hub.name()).await;
        for other in others {
            other.join(&room, hub.name()).await;
        }
        before_her_join(&bob, &room).await;
        gate.hold("/state_ids/");
        ada.join(&room, hub.name()).await;
        let said = ada.say(&room, "Hello").await;
        Self { home, hub, gate, peer, ada, room, said, world }
    }

    /// The content of an EDU in which these users of the peer have read Ada's message.
    fn read_by(&self, names: impl IntoIterator<Item = String>) -> Value {
        self.read_on(&self.peer, names)
    }

    fn read_on(&self, peer: &Puppet, names: impl IntoIterator<Item = String>) -> Value {
        let receipt = json!({ "event_ids": [self.said], "data": { "ts": 1 } });
        let entry = |name| (format!("@{name}:{}", peer.name()), receipt.clone());
        json!({ &self.room: { "m.read": Value::from_iter(names.into_iter().map(entry)) } })
    }

    async fn fill_the_disk_with_invented_readers(&mut self) {
        let readers = self.read_by((0..20_000).map(|number| number.to_string()));
        send_edu(&self.peer, &self.home, "m.receipt", readers).await;
        self.home.set("storage.space_mib", 1).crash_and_restart().await;
        self.home.logs("a room is filling the disk").await;
    }
}

#[tokio::test]
async fn the_furthest_receipt_of_each_thread_waits_for_a_peer_that_is_down() {
    let world = World::new();
    let (mut hub, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    peer.join(&room, hub.name()).await;
    let (first, second) = (ada.say(&room, "One").await, ada.say(&room, "Two").await);
    let third = ada.say(&room, "Three").await;
    peer.go_down();
    for event in [&first, &second, &first] {
        ada.reads(&room, "m.read", event, json!({})).await.ok();
    }
    ada.reads(&room, "m.read", &third, json!({ "thread_id": "main" })).await.ok();

    hub.crash_and_restart().await;
    peer.come_back();

    peer.is_sent_edu_with(&second).await;
    peer.is_sent_edu_with(&third).await;
    let later = json!({ "messages": { peer.user().as_str(): { "*": {} } } });
    ada.put("/sendToDevice/org.example.later/1", later).await.ok();
    let sent = Value::from(peer.is_sent_edu_with("org.example.later").await).to_string();
    assert!(!sent.contains(&first), "{sent}");
}

#[tokio::test]
async fn a_receipt_reaches_a_peer_that_was_being_restarted() {
    let world = World::new();
    let (hub, peer) = tokio::join!(world.wade(), Puppet::new(&world));
    let ada = hub.user("ada").await;
    let room = ada.create_public_room().await;
    peer.join(&room, hub.name()).await;
    let said = ada.say(&room, "One").await;
    peer.is_pushed(|event| event["content"]["body"] == "One").await;
    peer.go_down();
    ada.reads(&room, "m.read", &said, json!({})).await.ok();
    peer.refuses_a_transaction().await;

    peer.come_back();

    peer.is_sent_edu_with(&said).await;
}

#[tokio::test]
async fn public_receipts_cross_servers_and_private_ones_reach_only_their_user() {
    let Scene { hub, room, ada, bob, _other, .. } = Scene::new().await;
    let cat = hub.user("cat").await;
    cat.join(&room, hub.name()).await;
    let (first, second) = (bob.say(&room, "One").await, bob.say(&room, "Two").await);
    ada.sees(&room, &second).await;

    let mut phone = ada.following(ada.token_now().await);
    ada.reads(&room, "m.read.private", &second, json!({})).await.ok();
    let is_own = |sync: &_| {
        ephemeral(sync, &room, "m.receipt")[&second]["m.read.private"][&ada.id].is_object()
    };
    phone.until(is_own).await;
    ada.reads(&room, "m.read", &first, json!({ "thread_id": "main" })).await.ok();

    for other in [&bob, &cat] {
        let receipts =
            |sync: &_| Some(ephemeral(sync, &room, "m.receipt").clone()).filter(|it| !it.is_null());
        let receipts = other.sync_until("the receipt arrives", receipts).await;
        assert_eq!(receipts[&first]["m.read"][&ada.id]["thread_id"], "main");
        assert!(receipts[&second].is_null(), "{receipts}");
    }
}

#[tokio::test]
async fn a_receipt_never_moves_backwards_and_outlasts_a_crash() {
    let Scene { mut hub, room, ada, _other, .. } = Scene::new().await;
    let (first, second) = (ada.say(&room, "One").await, ada.say(&room, "Two").await);
    let since = ada.token_now().await;
    let markers = json!({ "m.fully_read": first, "m.read": second });
    ada.post(&format!("/rooms/{room}/read_markers"), markers).await.ok();
    ada.reads(&room, "m.read", &first, json!({})).await.ok();
    ada.reads(&room, "m.read", "$unknown", json!({})).await.refused(404, "M_NOT_FOUND");
    let nonsense = json!({ "thread_id": "side" });
    ada.reads(&room, "m.read", &first, nonsense).await.refused(400, "M_INVALID_PARAM");

    hub.crash_and_restart().await;
    let sync = ada.sync(Some(&since)).await;
    let receipts = ephemeral(&sync, &room, "m.receipt").as_object().unwrap();
    assert!(receipts.keys().eq([&second]));
    let account_data = &sync["rooms"]["join"][&room]["account_data"];
    assert_eq!(content(account_data, "m.fully_read")["event_id"], first);
}

#[tokio::test]
async fn a_peer_cannot_forge_receipts_or_store_them_without_bound() {
    let Scene { world, hub, room, ada, bob, _other } = Scene::new().await;
    let peer = Puppet::new(&world).await;
    peer.join(&room, hub.name()).await;
    for number in 0..30 {
        let data = json!({ "ts": 1, "thread_id": format!("$thread{number}") });
        let receipt = json!({ "event_ids": [format!("$event{number}")], "data": data });
        let read = json!({ peer.user(): receipt, &bob.id: receipt });
        send_edu(&peer, &hub, "m.receipt", json!({ &room: { "m.read": read } })).await;
    }
    let receipts = ephemeral(&ada.sync(None).await, &room, "m.receipt").clone();
    assert_eq!(receipts.as_object().unwrap().len(), 20);
    assert!(receipts["$event29"].is_object() && !receipts.to_string().contains(&bob.id));
}

#[tokio::test]
async fn a_receipt_that_overtakes_its_users_join_is_shown_after_that() {
    let Scene { world, hub, room, ada, .. } = &Scene::new().await;
    let (peer, said) = tokio::join!(Puppet::new(world), ada.say(room, "Welcome"));
    let receipt = json!({ "event_ids": [said], "data": { "ts": 1 } });
    let read = json!({ peer.user(): receipt, format!("@invented:{}", peer.name()): receipt });
    send_edu(&peer, hub, "m.receipt", json!({ room: { "m.read": read } })).await;
    assert!(ephemeral(&ada.sync(None).await, room, "m.receipt").is_null());

    peer.join(room, hub.name()).await;

    let readers = |sync: &Value| ephemeral(sync, room, "m.receipt").get(&said).cloned();
    let readers = ada.sync_until("the receipt is shown", readers).await;
    assert_eq!(readers, json!({ "m.read": { peer.user(): { "ts": 1 } } }));
}

#[tokio::test]
async fn a_receipt_with_a_malformed_event_id_is_kept_apart_from_the_others() {
    let Scene { world, hub, room, ada, _other, .. } = Scene::new().await;
    let peer = Puppet::new(&world).await;
    peer.join(&room, hub.name()).await;
    let message = ada.say(&room, "One").await;
    ada.reads(&room, "m.read", &message, json!({})).await.ok();
    let read = json!({ peer.user(): { "event_ids": ["odd"], "data": { "ts": 1 } } });
    send_edu(&peer, &hub, "m.receipt", json!({ &room: { "m.read": read } })).await;

    let events = ada.sync(None).await["rooms"]["join"][&room]["ephemeral"]["events"].take();
    assert!(events[0]["content"].as_object().unwrap().keys().eq([&message]), "{events}");
    assert!(events[1]["content"]["odd"].is_object(), "{events}");
}

/// How many of the receipts in one EDU of `count` clients are given in so many `syncs`: a running one,
/// a new one, and one with sliding sync. The room has partial state, in which any user of the resident may
/// have one.
async fn receipts_shown_of(count: usize, syncs: usize) -> [usize; 3] {
    let Partial { world, home, hub, ada, room, said, .. } = &Partial::new().await;
    let peer = &Puppet::in_place_of(world, hub);
    let since = ada.sync(None).await["next_batch"].as_str().unwrap().to_owned();

    let receipt = json!({ "event_ids": [said], "data": { "ts": 1 } });
    let read =
        (0..count).map(|number| (format!("@reader{number}:{}", peer.name()), receipt.clone()));
    let mut read = Value::from_iter(read);
    read[peer.user().as_str()] = "malformed".into();
    send_edu(peer, home, "m.receipt", json!({ room: { "m.read": read } })).await;

    let readers = |content: &Value| {
        let read = content[&said]["m.read"].as_object();
        assert!(read.is_none_or(|it| it.len() <= PER_SYNC + 500), "a sync is bounded");
        Vec::from_iter(read.into_iter().flat_map(|it| it.keys().cloned()))
    };
    let mut shown: [BTreeSet<String>; 3] = Default::default();
    for (shown, mut since) in shown.iter_mut().zip([Some(since), None]) {
        for _ in 0..syncs {
            let sync = ada.sync(since.as_deref()).await;
            shown.extend(readers(ephemeral(&sync, room, "m.receipt")));
            since = sync["next_batch"].as_str().map(String::from);
            ada.get(&format!(
                "/rooms/{room}/messages?dir=b&limit=1&from={}",
                since.as_ref().unwrap()
            ))
            .await
            .ok();
        }
    }
    let mut query = String::new();
    for _ in 0..syncs {
        let body = json!({ "room_subscriptions": { room: {} }, "extensions": { "receipts": { "enabled": true } } });
        let path = format!("/_matrix/client/unstable/org.matrix.simplified_msc3575/sync{query}");
        let sync = ada.post(&path, body).await.ok();
        shown[2].extend(readers(&sync["extensions"]["receipts"]["rooms"][&room]["content"]));
        query = format!("?pos={}", sync["pos"].as_str().unwrap());
    }
    shown.map(|it| it.len())
}

#[tokio::test]
async fn every_receipt_of_a_large_edu_reaches_a_client() {
    assert_eq!(receipts_shown_of(3000, 1).await, [3000; 3]);
}

#[tokio::test]
async fn a_client_is_given_any_number_of_receipts() {
    assert_eq!(receipts_shown_of(PER_SYNC + 1000, 2).await, [PER_SYNC + 1000; 3]);
}

#[tokio::test]
async fn receipts_of_invented_users_are_gone_once_the_state_is_full() {
    for restarts in [false, true] {
        let mut scene = Partial::new().await;
        let read = scene.read_by(["invented", "puppet"].map(String::from));
        send_edu(&scene.peer, &scene.home, "m.receipt", read).await;
        if restarts {
            scene.home.kill();
            scene.home.start().await;
        }
        let Partial { ada, room, gate, .. } = &scene;
        let is_shown = async |user| {
            ephemeral(&ada.sync(None).await, room, "m.receipt").to_string().contains(user)
        };
        ada.sync(None).await;

        gate.release();
        ada.state(room).await;

        let is_gone = async || (!is_shown("@invented:").await).then_some(());
        eventually("the invented user's receipt is gone", is_gone).await;
        assert!(is_shown("@puppet:").await);
    }
}

/// No sync can take a receipt back from a client that has it.
#[tokio::test]
async fn an_omitted_users_receipt_comes_with_the_full_state_and_an_invented_users_never() {
    for restarts in [false, true] {
        let mut scene = Partial::long_after_the_peers_join().await;
        let read = scene.read_by(["invented", "puppet"].map(String::from));
        send_edu(&scene.peer, &scene.home, "m.receipt", read).await;
        if restarts {
            scene.home.crash_and_restart().await;
        }
        let Partial { ada, room, gate, .. } = &scene;
        let shown = |sync: &Value| {
            let shown = ephemeral(sync, room, "m.receipt").to_string();
            assert!(!shown.contains("@invented:"), "{shown}");
            shown.contains("@puppet:")
        };
        let first = ada.sync(None).await;
        assert!(!shown(&first));

        gate.release();

        let mut since = first["next_batch"].as_str().unwrap().to_owned();
        eventually("the running client has the true receipt", async || {
            let sync = ada.sync(Some(&since)).await;
            since = sync["next_batch"].as_str().unwrap().to_owned();
            shown(&sync).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn a_receipt_from_an_earlier_stay_reaches_a_running_client_after_a_rejoin() {
    let scene = Partial::long_after_the_peers_join().await;
    send_edu(&scene.peer, &scene.home, "m.receipt", scene.read_by(["puppet".to_owned()])).await;
    let Partial { ada, hub, room, gate, .. } = &scene;
    let follows_until_it_has_it = async |mut sync: Value| {
        let following = async {
            while !ephemeral(&sync, room, "m.receipt").to_string().contains("@puppet:") {
                sync = ada.sync(sync["next_batch"].as_str()).await;
            }
        };
        in_time("the running client has the receipt", following).await;
    };
    let first = ada.sync(None).await;
    gate.release();
    follows_until_it_has_it(first).await;
    ada.leave(room).await;
    let cy = hub.user("cy").await;
    cy.join(room, hub.name()).await;
    for _ in 0..60 {
        cy.say(room, "Meanwhile").await;
    }

    gate.hold("/state");
    ada.join(room, hub.name()).await;
    let first = ada.sync(None).await;
    assert_eq!(first["rooms"]["join"][room]["org.riverbendcommons.partial_state"], true);
    gate.release();

    follows_until_it_has_it(first).await;
}

/// A trigger refuses the commit that removes the receipt, so that the moment before it lasts.
#[tokio::test]
async fn no_sync_has_both_the_full_state_and_the_receipt_of_an_invented_user() {
    let mut scene = Partial::in_world(World::on_sqlite()).await;
    send_edu(
        &scene.peer,
        &scene.home,
        "m.receipt",
        scene.read_by(["invented", "puppet"].map(String::from)),
    )
    .await;
    scene.home.kill();
    let trigger =
        "CREATE TRIGGER held BEFORE DELETE ON receipts BEGIN SELECT RAISE(ABORT, 'held'); END";
    let database = Sqlite::open(&scene.home.data_dir().join(Sqlite::FILE)).unwrap();
    database.transaction(&mut |it| it.execute(trigger, &[])).unwrap();
    drop(database);
    scene.home.start().await;
    let Partial { ada, room, gate, .. } = &scene;

    gate.release();
    ada.state(room).await;

    let body = json!({ "room_subscriptions": { room: {} }, "extensions": { "receipts": { "enabled": true } } });
    let sliding = ada.post("/_matrix/client/unstable/org.matrix.simplified_msc3575/sync", body);
    let (sliding, plain) = (sliding.await.ok(), ada.sync(None).await);
    for receipts in [&sliding["extensions"]["receipts"], ephemeral(&plain, room, "m.receipt")] {
        let receipts = receipts.to_string();
        assert!(receipts.contains("@puppet:") && !receipts.contains("@invented:"), "{receipts}");
    }
}

#[tokio::test]
async fn invented_users_receipts_leave_the_disk_however_many_they_are() {
    let scene = Partial::in_world(World::on_sqlite()).await;
    let names = (0..1700).map(|number| number.to_string()).chain(["puppet".into()]);
    send_edu(&scene.peer, &scene.home, "m.receipt", scene.read_by(names)).await;

    scene.gate.release();

    let database = Sqlite::open(&scene.home.data_dir().join(Sqlite::FILE)).unwrap();
    let left = || database.query("SELECT user_id FROM receipts", &[]).unwrap().len();
    eventually("one receipt is left", async || (left() == 1).then_some(())).await;
}

#[tokio::test]
async fn a_server_whose_invented_readers_fill_the_disk_is_refused_until_the_state_is_full() {
    let mut scene = Partial::new().await;
    scene.fill_the_disk_with_invented_readers().await;
    let read = scene.read_by(["last".into()]);
    let send = async || offer_edu(&scene.peer, &scene.home, "m.receipt", &read).await.status;

    assert_eq!(send().await, 429);

    scene.gate.release();
    scene.ada.state(&scene.room).await;
    assert_eq!(send().await, 200);
}

/// The user who joined would not do as a reader: only receipts of users unknown to the state are charged.
async fn answer_to_honest_readers_after_invented_ones(readers: usize) -> u16 {
    let world = World::new();
    let honest = Puppet::new(&world).await;
    let mut scene = Partial::with_other_peers(world, &[&honest]).await;
    send_edu(&honest, &scene.home, "m.receipt", scene.read_on(&honest, ["first".into()])).await;
    scene.fill_the_disk_with_invented_readers().await;

    let read = scene.read_on(&honest, (0..readers).map(|number| number.to_string()));
    offer_edu(&honest, &scene.home, "m.receipt", &read).await.status
}

#[tokio::test]
async fn a_server_whose_invented_readers_fill_the_disk_takes_nothing_from_another() {
    assert_eq!(answer_to_honest_readers_after_invented_ones(1).await, 200);
}

#[tokio::test]
#[should_panic(
    expected = "known issue: one server's invented readers have a very large one refused"
)]
async fn invented_readers_that_fill_the_disk_take_nothing_from_a_very_large_server() {
    let status = answer_to_honest_readers_after_invented_ones(6000).await;
    assert!(
        status != 429,
        "known issue: one server's invented readers have a very large one refused"
    );
    assert_eq!(status, 200);
}

/// A partial state cannot tell these readers from true ones, of which a large server may have as many.
#[tokio::test]
async fn a_server_with_very_many_omitted_readers_is_still_heard() {
    let scene = Partial::new().await;
    let readers = scene.read_by((0..20_000).map(|number| number.to_string()));
    send_edu(&scene.peer, &scene.home, "m.receipt", readers).await;

    let one_more = scene.read_by(["last".into()]);
    offer_edu(&scene.peer, &scene.home, "m.receipt", &one_more).await.ok();
}

#[tokio::test]
async fn a_receipt_is_refused_for_a_thread_that_no_event_of_the_room_begins_or_continues() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let (said, root) = (ada.say(&room, "Hello").await, format!("${}", "A".repeat(43)));
    for invented in [&root, "$short"] {
        let body = json!({ "thread_id": invented });
        ada.reads(&room, "m.read", &said, body).await.refused(400, "M_INVALID_PARAM");
    }

    let relation = json!({ "rel_type": "m.thread", "event_id": root });
    let reply = ada.send(&room, "m.room.message", json!({ "m.relates_to": relation })).await;
    ada.reads(&room, "m.read", &reply, json!({ "thread_id": root })).await.ok();
}

#[tokio::test]
async fn another_servers_user_keeps_a_receipt_in_each_thread_of_the_room() {
    let Scene { world, hub, room, ada, _other, .. } = Scene::new().await;
    let peer = Puppet::new(&world).await;
    peer.join(&room, hub.name()).await;
    for number in 0..25 {
        let root = ada.say(&room, "A topic").await;
        for thread in [root.clone(), format!("$invented{number}")] {
            let receipt =
                json!({ "event_ids": [thread], "data": { "ts": 1, "thread_id": thread } });
            let content = json!({ &room: { "m.read": { peer.user(): receipt } } });
            send_edu(&peer, &hub, "m.receipt", content).await;
        }
    }
    let shown = ada.sync(None).await["rooms"]["join"][&room]["ephemeral"].to_string();
    let [all, invented] =
        ["thread_id", r#"thread_id":"$invented"#].map(|it| shown.matches(it).count());
    assert!(all - invented == 25 && invented <= 20, "{shown}");
}
