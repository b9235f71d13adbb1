use serde_json::{Value, json};

use super::{
    follower::{Follower, PARTIAL, assert_all_catch_up, sync_all},
    sliding::Slider,
};
use crate::{
    harness::{Gate, Puppet, Server, User, World, escape, eventually, texts},
    joining::{Pen, converge, has_membership, pdu, promote, public_room, push},
};

const REFUSAL: &str = "ORG.RIVERBENDCOMMONS.PARTIAL_STATE";

/// A named room of Ada's and Cat's on a hub that keeps its full state back, and Bob elsewhere.
pub(super) struct Scene {
    pub world: World,
    pub hub: Server,
    pub gate: Gate,
    pub newcomer: Server,
    pub room: String,
    pub ada: User,
    pub cat: User,
    pub bob: User,
}

impl Scene {
    pub(super) async fn new(wait_s: u16) -> Self {
        let world = World::new();
        let mut newcomer = Server::new(&world);
        newcomer.set("rooms.partial_state_wait_s", wait_s);
        let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), newcomer.started());
        gate.hold("/state");
        let (ada, cat) = (hub.user("ada").await, hub.user("cat").await);
        let room = ada.create_room(json!({ "preset": "public_chat", "name": "Weir" })).await;
        cat.join(&room, hub.name()).await;
        ada.say(&room, "Welcome").await;
        let bob = newcomer.user("bob").await;
        Self { world, hub, gate, newcomer, room, ada, cat, bob }
    }
}

#[tokio::test]
async fn a_lazy_client_reads_at_once_and_is_told_when_the_state_is_whole() {
    let Scene { hub, gate, newcomer: _running, room, cat, bob, .. } = Scene::new(600).await;
    bob.join(&room, hub.name()).await;
    let mut follower = Follower::lazy(&bob, &room);
    let entry = follower.sync().await;
    assert_eq!((&entry[PARTIAL], entry.get("summary")), (&json!(true), None));
    assert_eq!(entry["timeline"]["limited"], true);

    cat.sees(&room, &bob.say(&room, "Hello").await).await;
    let reply = cat.say(&room, "Hello yourself").await;
    let entry = follower.until(|entry| entry.to_string().contains(&reply)).await;
    assert_eq!(entry[PARTIAL], true);
    assert!(texts(&entry["state"]["events"], "/state_key").contains(&cat.id));

    gate.release();
    let entry = follower.until(|entry| entry[PARTIAL] != true).await;
    assert_eq!(entry[PARTIAL], false);
    assert_eq!(entry["summary"]["m.joined_member_count"], 3);
    assert_eq!(entry["state"]["events"], json!([]), "members it has no use for stay behind");
    follower.assert_agrees_with_server().await;
    bob.say(&room, "Once is enough").await;
    assert_eq!(follower.sync().await.get(PARTIAL), None);
}

#[tokio::test]
async fn a_client_whose_user_was_out_when_the_state_became_whole_is_told_on_their_return() {
    let Scene { hub, gate, newcomer, room, ada, bob, .. } = Scene::new(600).await;
    let dan = newcomer.user("dan").await;
    bob.join(&room, hub.name()).await;
    dan.join(&room, hub.name()).await;
    let (mut follower, mut slider) = (Follower::lazy(&bob, &room), Slider::new(&bob, 1));
    assert_eq!(follower.sync().await[PARTIAL], true);
    assert_eq!(slider.now().await["rooms"][&room][PARTIAL], true);
    bob.leave(&room).await;
    has_membership(&ada, &room, &bob, "leave").await;
    gate.release();
    dan.state(&room).await;
    follower.sync().await;
    slider.now().await;

    bob.join(&room, hub.name()).await;

    assert_eq!(follower.sync().await[PARTIAL], false);
    assert_eq!(slider.now().await["rooms"][&room][PARTIAL], false);
}

#[tokio::test]
async fn the_end_of_the_interim_flag_wakes_the_clients_that_were_shown_it() {
    const INTERIM: &str = "org.riverbendcommons.interim_state";
    let world = World::new();
    let (hub, (witness, gate), mut home) =
        tokio::join!(world.wade(), world.gated_wade(), world.wade());
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), witness.user("cleo"), home.user("bob"));
    promote(&ada, &room, &cleo.id).await;
    cleo.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;
    bob.history(&room).await;
    let [mut follower, mut sleeper] = [(); 2].map(|()| Follower::lazy(&bob, &room));
    let mut slider = Slider::new(&bob, 1);
    assert_eq!(follower.sync().await[INTERIM], true);
    assert_eq!(sleeper.sync().await[INTERIM], true);
    assert_eq!(slider.now().await["rooms"][&room][INTERIM], true);

    let is_final = |entry: &Value| entry.get(INTERIM).is_none();
    tokio::join!(follower.until(is_final), slider.until(&room, is_final), async { gate.release() });

    home.crash_and_restart().await;
    sleeper.until(is_final).await;
    let is_quiet = async || sleeper.sync().await.is_null().then_some(());
    eventually("it is told no more", is_quiet).await;
}

#[tokio::test]
async fn an_eager_client_gets_the_room_when_it_is_whole() {
    let Scene { hub, gate, newcomer: _running, room, bob, .. } = Scene::new(600).await;
    let mut follower = Follower::eager(&bob, &room);
    follower.sync().await;
    bob.join(&room, hub.name()).await;
    bob.say(&room, "Hello").await;
    assert!(follower.sync().await.is_null());
    assert!(Follower::eager(&bob, &room).sync().await.is_null());

    let members = format!("/rooms/{room}/joined_members");
    let release = async { gate.release() };
    let (entry, members, ()) = tokio::join!(follower.until(|_| true), bob.get(&members), release);
    assert_eq!(texts(&entry["timeline"]["events"], "/content/body"), ["Hello"]);
    assert_eq!(members.ok()["joined"].as_object().unwrap().len(), 3);
    follower.assert_agrees_with_server().await;
}

#[tokio::test]
async fn a_change_of_filter_during_or_after_partial_state_loses_and_repeats_nothing() {
    let Scene { hub, gate, newcomer: _running, room, bob, .. } = Scene::new(600).await;
    bob.join(&room, hub.name()).await;
    let filters = [Follower::eager(&bob, &room).filter, Follower::lazy(&bob, &room).filter];
    // The bits of a follower's number say in which rounds it is lazy.
    let mut followers = Vec::from_iter((0..16).map(|_| Follower::eager(&bob, &room)));
    let mut said = Vec::new();
    for round in 0..4 {
        let is_full = round == 3;
        if is_full {
            gate.release();
            bob.state(&room).await;
        }
        said.push(bob.say(&room, "Hello").await);
        for (number, follower) in followers.iter_mut().enumerate() {
            follower.filter = filters[(number >> round) & 1].clone();
            let entry = follower.sync().await;
            if is_full || follower.is_lazy() {
                assert!(said.iter().all(|id| follower.shown.contains(id)), "{number} in {round}");
            } else {
                assert!(entry.is_null());
            }
        }
    }
    assert_all_catch_up(&mut followers).await;
}

#[tokio::test]
async fn a_client_that_turns_lazy_gets_a_silent_partial_room_at_once() {
    let Scene { hub, gate: _held, newcomer: _running, room, ada, bob, .. } = Scene::new(600).await;
    ada.set_state(&room, "m.room.encryption", json!({ "algorithm": "m.megolm.v1.aes-sha2" })).await;
    bob.join(&room, hub.name()).await;
    let mut eager = Follower::eager(&bob, &room);
    assert!(eager.sync().await.is_null());

    let lazy = escape(&json!({ "room": Follower::lazy(&bob, &room).filter }).to_string());
    let path = format!("/sync?timeout=600000&filter={lazy}&since={}", eager.since.unwrap());
    let sync = bob.get(&path).await.ok();

    assert_eq!(texts(&sync["rooms"]["join"][&room]["state"]["events"], "/content/name"), ["Weir"]);
    assert!(texts(&sync["device_lists"]["changed"], "").contains(&bob.id));
}

#[tokio::test]
async fn a_space_that_was_just_joined_lets_its_member_into_a_local_room() {
    for wait_s in [0, 600] {
        let Scene { hub, gate, newcomer, room: space, bob, .. } = Scene::new(wait_s).await;
        let (dan, eve) = (newcomer.user("dan").await, newcomer.user("eve").await);
        let room = dan.create_public_room().await;
        let allow = json!([{ "type": "m.room_membership", "room_id": space }]);
        let rule = json!({ "join_rule": "restricted", "allow": allow });
        dan.set_state(&room, "m.room.join_rules", rule).await;
        bob.join(&space, hub.name()).await;

        let (member, stranger) =
            (bob.try_join(&room, newcomer.name()), eve.try_join(&room, newcomer.name()));
        if wait_s == 0 {
            member.await.refused(503, REFUSAL);
            continue;
        }
        let (member, stranger, ()) = tokio::join!(member, stranger, async { gate.release() });
        member.ok();
        stranger.refused(403, "M_FORBIDDEN");
    }
}

#[tokio::test]
async fn what_needs_every_member_is_refused_and_the_rest_is_answered() {
    let Scene { hub, gate, newcomer, room, ada, cat, bob, .. } = Scene::new(0).await;
    bob.join(&room, hub.name()).await;
    let at = bob.token_now().await;

    let omitted = format!("state/m.room.member/{}", cat.id);
    for path in ["members", "joined_members", "state", &omitted] {
        let answer = bob.get(&format!("/rooms/{room}/{path}")).await;
        assert!(answer.headers.contains_key("retry-after"));
        answer.refused(503, REFUSAL);
    }
    bob.act(&room, "ban", &cat).await.refused(503, REFUSAL);
    assert_eq!(bob.content(&room, "m.room.name").await.ok()["name"], "Weir");
    bob.content(&room, "m.room.topic").await.refused(404, "M_NOT_FOUND");
    bob.content(&room, &format!("m.room.member/{}", bob.id)).await.ok();
    newcomer.user("eve").await.try_say(&room, "Let me in").await.refused(503, REFUSAL);
    let alias = format!("/directory/room/{}", escape(&format!("#weir:{}", newcomer.name())));
    bob.put(&alias, json!({ "room_id": room })).await.ok();
    assert_eq!(bob.get(&alias).await.ok()[PARTIAL], true);

    gate.release();
    Follower::eager(&bob, &room).until(|_| true).await;
    let members = bob.get(&format!("/rooms/{room}/members?at={at}")).await.ok();
    assert_eq!(members["chunk"].as_array().unwrap().len(), 3);
    assert_eq!(bob.state(&room).await, ada.state(&room).await);
}

#[tokio::test]
async fn users_come_go_and_rename_during_partial_state_and_every_client_adds_up() {
    let Scene { hub, gate, newcomer, room, ada, bob, .. } = Scene::new(600).await;
    let dan = newcomer.user("dan").await;
    let mut followers = Follower::of_every_kind(&bob, &room).await;
    sync_all(&mut followers).await;

    bob.join(&room, hub.name()).await;
    sync_all(&mut followers).await;
    dan.join(&room, hub.name()).await;
    let name = json!({ "displayname": "Daniel" });
    dan.put(&format!("/profile/{}/displayname", dan.id), name).await.ok();
    bob.leave(&room).await;
    sync_all(&mut followers).await;
    ada.sees(&room, &dan.say(&room, "Bob has gone").await).await;
    bob.join(&room, hub.name()).await;
    bob.sees(&room, &ada.set_topic(&room, "Tides").await).await;
    sync_all(&mut followers).await;

    gate.release();
    assert_eq!(bob.state(&room).await, ada.state(&room).await);
    assert_all_catch_up(&mut followers).await;
}

#[tokio::test]
async fn a_lazy_client_that_never_saw_its_absence_is_told_what_became_of_the_members_meanwhile() {
    let Scene { hub, gate, newcomer: _running, room, cat, bob, .. } = Scene::new(600).await;
    gate.release();
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;
    bob.sees(&room, &cat.say(&room, "Hello").await).await;
    let mut follower = Follower::lazy(&bob, &room);
    follower.sync().await;

    bob.leave(&room).await;
    let member = format!("m.room.member/{}", bob.id);
    let is_out = async || cat.content(&room, &member).await.ok()["membership"] == "leave";
    eventually("the hub has the leave", async || is_out().await.then_some(())).await;
    cat.leave(&room).await;
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;

    assert_all_catch_up(&mut [follower.limit(1)]).await;
}

#[tokio::test]
async fn lazy_and_eager_clients_are_told_of_the_members_after_an_absence_that_ends_under_partial_state()
 {
    assert_clients_add_up_after_an_absence_until(100).await;
}

#[tokio::test]
async fn clients_are_told_what_became_of_the_members_however_long_the_absence_was() {
    assert_clients_add_up_after_an_absence_until(5000).await;
}

async fn assert_clients_add_up_after_an_absence_until(depth: u64) {
    let Scene { world, hub, gate, newcomer: _running, room, ada, cat, bob, .. } =
        Scene::new(600).await;
    gate.release();
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;
    let dan = hub.user("dan").await;
    dan.join(&room, hub.name()).await;
    bob.sees(&room, &cat.say(&room, "Hello").await).await;
    let mut followers = Follower::of_every_kind(&bob, &room).await;
    sync_all(&mut followers).await;

    dan.leave(&room).await;
    bob.sees(&room, &ada.say(&room, "Dan has gone").await).await;
    bob.leave(&room).await;
    has_membership(&ada, &room, &bob, "leave").await;
    cat.leave(&room).await;
    let puppet = Puppet::new(&world).await;
    let pen = Pen::of(&puppet, &hub, &ada, &room).await.at_depth(depth);
    let later = pen.message("Later", &ada.say(&room, "Meanwhile").await);
    push(&puppet, &hub, &[pdu(&later)]).await.ok();
    // More than a joiner fetches, so that the state at the join must be asked for.
    for _ in 0..30 {
        ada.say(&room, "Meanwhile").await;
    }
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    for follower in &mut followers {
        let entry = follower.sync().await;
        assert!(!entry.is_null() && (entry[PARTIAL] == true) == follower.is_lazy(), "{entry}");
    }
    gate.release();
    bob.state(&room).await;

    assert_all_catch_up(&mut followers).await;
}

#[tokio::test]
async fn lazy_clients_that_sleep_through_seventy_rejoins_keep_no_outdated_member() {
    let Scene { world: _world, hub, gate, newcomer: _running, room, ada, cat, bob, .. } =
        Scene::new(600).await;
    let rejoin = async |missed: usize| {
        bob.leave(&room).await;
        has_membership(&ada, &room, &bob, "leave").await;
        for _ in 0..missed {
            ada.say(&room, "Meanwhile").await;
        }
        bob.join(&room, hub.name()).await;
    };
    gate.release();
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;
    bob.sees(&room, &cat.say(&room, "Hello").await).await;
    let mut followers = Vec::new();
    for _ in 0..3 {
        followers.push(Follower::lazy(&bob.on_another_device().await, &room).limit(1));
    }
    sync_all(&mut followers).await;
    // The first falls asleep under full state, and the others under partial state.
    gate.hold("/state");
    rejoin(30).await;
    for follower in &mut followers[1..] {
        assert_eq!(follower.sync().await[PARTIAL], true);
    }
    gate.release();
    cat.leave(&room).await;
    for _ in 0..70 {
        bob.state(&room).await;
        rejoin(0).await;
    }
    bob.state(&room).await;

    // The last wakes under full state, and the others under partial state.
    gate.hold("/state");
    rejoin(30).await;
    for follower in &mut followers[..2] {
        assert_eq!(follower.sync().await[PARTIAL], true);
    }
    gate.release();
    bob.state(&room).await;

    assert_all_catch_up(&mut followers).await;
}
