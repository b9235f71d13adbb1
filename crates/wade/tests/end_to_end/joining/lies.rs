//! A resident that lies about the state is found out by another server (ruling 9).

mod awaited_witnesses;
mod cost;
mod digests;
mod disputes;
mod old_states;
mod plain_witnesses;
mod referrals;
mod unlisted_servers;

use std::sync::{Arc, Mutex};

use futures_util::future::join_all;
use ruma::api::federation::{
    backfill::get_backfill::v1 as backfill, event::get_event::v1 as get_event,
};
use serde_json::{Value, json, value::to_raw_value};
use wade_graph::{RoomVersion, Unverified};

use super::{Pen, converge, has_membership, pdu, promote, public_room, push, state_ids};
use crate::harness::{Gate, Puppet, Server, Speaks, User, World, escape, eventually};

const CORRECTED: &str = "a witness has corrected the state";
const CHECKED: &str = "checked the state with other servers";
const MISMATCH: &str = "a peer has another state";

/// Ada's room on a hub whose gate can lie, with Cleo on an honest server, and Bob about to join.
struct Scene {
    world: World,
    hub: Server,
    liar: Gate,
    honest: Server,
    witness: Gate,
    newcomer: Server,
    room: String,
    ada: User,
    bob: User,
    cleo: User,
}

impl Scene {
    async fn new(witness_speaks: Speaks) -> Self {
        let world = World::new();
        let ((hub, liar), (honest, witness), newcomer) = tokio::join!(
            world.gated(Speaks::PlainMatrix),
            world.gated(witness_speaks),
            world.wade()
        );
        let ((ada, room), bob, cleo) =
            tokio::join!(public_room(&hub), newcomer.user("bob"), honest.user("cleo"));
        cleo.join(&room, hub.name()).await;
        converge(&cleo, &ada, &room).await;
        Self { world, hub, liar, honest, witness, newcomer, room, ada, bob, cleo }
    }

    /// Gives the join a parent that both servers know, and then begins to [`Self::falsify`].
    async fn lie(&self, hidden: Vec<String>, instead: Vec<String>) {
        self.cleo.sees(&self.room, &self.ada.say(&self.room, "Nothing to see").await).await;
        self.falsify(hidden, instead);
    }

    /// From now on the hub leaves `hidden` out of every state, and lists `instead`.
    fn falsify(&self, hidden: Vec<String>, instead: Vec<String>) {
        let also_hidden = hidden.clone();
        self.liar.falsify("/state_ids/", move |answer| {
            let ids = answer["pdu_ids"].as_array_mut().unwrap();
            ids.retain(|id| hidden.iter().all(|hidden| id != hidden));
            ids.extend(instead.iter().map(|id| json!(id)));
        });
        self.liar.falsify("/state/", move |answer| {
            answer["pdus"].as_array_mut().unwrap().retain(|pdu| !also_hidden.contains(&id_of(pdu)));
        });
    }

    async fn member_event(&self, user: &str) -> Vec<String> {
        state_ids(&self.ada, &self.room, &[("m.room.member", user)]).await
    }

    async fn ends_right(&self) {
        self.newcomer.logs(CORRECTED).await;
        converge(&self.bob, &self.ada, &self.room).await;
    }
}

fn id_of(pdu: &Value) -> String {
    Unverified::parse(RoomVersion::V12, &to_raw_value(pdu).unwrap()).unwrap().id().to_string()
}

/// Keeps `speaker` talking until Bob's server has been corrected.
async fn converge_speaking(speaker: &User, scene: &Scene) {
    let speak = async || {
        speaker.say(&scene.room, "Are we agreed?").await;
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        scene.newcomer.log().contains(CORRECTED).then_some(())
    };
    eventually("the newcomer is corrected", speak).await;
    scene.ends_right().await;
}

#[tokio::test]
async fn a_hidden_ban_is_found_by_a_moderators_server_and_the_spam_withdrawn() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { hub, newcomer, room, ada, bob, .. } = &scene;
    let rogue = Puppet::new(&scene.world).await;
    promote(ada, room, &scene.cleo.id).await;
    let mallory = Pen::of(&rogue, hub, ada, room).await;
    let old_join = scene.member_event(&mallory.sender).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": rogue.user() })).await.ok();
    scene.lie(scene.member_event(&mallory.sender).await, old_join).await;
    scene.witness.hold("/state");

    bob.join(room, hub.name()).await;
    // The witness is too slow to be waited for, so the lie is believed at first.
    newcomer.logs("the room has full state").await;
    let spam = mallory.message("Spam", &bob.say(room, "Hello").await);
    push(&rogue, newcomer, &[pdu(&spam)]).await.ok();
    bob.sees(room, spam.id().as_str()).await;
    scene.witness.release();

    scene.ends_right().await;
    bob.event(room, &escape(spam.id().as_str())).await.refused(404, "M_NOT_FOUND");
    assert_eq!(bob.history(room).await, ["Nothing to see", "Hello"]);
}

#[tokio::test]
async fn a_setting_that_a_witness_wrongly_tells_only_flags_the_state_until_it_agrees_despite_a_crash()
 {
    let mut scene = Scene::new(Speaks::Wade).await;
    let Scene { hub, liar, witness, newcomer, room, ada, bob, cleo, .. } = &mut scene;
    promote(ada, room, &cleo.id).await;
    // This is never fetched, or the history would settle the difference.
    ada.say(room, "Long ago").await;
    let said = ada.say(room, "For all to read").await;
    cleo.sees(room, &said).await;
    [&liar, &witness].iter().for_each(|gate| gate.forbid(&["/backfill/"]));
    witness.hold("/state");
    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;
    let kind = "m.room.history_visibility";
    let shared = state_ids(ada, room, &[(kind, "")]).await;
    let strict = ada.set_state(room, kind, json!({ "history_visibility": "joined" })).await;
    bob.sees(room, &strict).await;
    let mistake = Mutex::new(Some(json!({ "removed": shared, "added": [strict] })));
    let (mistake, is_readable) =
        (Arc::new(mistake), async || bob.event(room, &escape(&said)).await.status == 200);
    assert!(is_readable().await);
    let told = mistake.clone();
    witness.falsify("/state_ids/", move |answer| {
        if let Some(difference) = &*told.lock().unwrap() {
            *answer = json!({ "org.riverbendcommons.difference": difference });
        }
    });
    witness.stop_holding("/state");
    newcomer.logs("a witness differs from us").await;

    newcomer.crash_and_restart().await;
    assert!(is_readable().await && super::is_interim(bob, room).await);
    mistake.lock().unwrap().take();

    super::until_unflagged(bob, room).await;
    assert!(is_readable().await);
    assert!(!newcomer.log().contains("history has corrected"));
}

/// The lie has us reject the power levels that Bob's join cites, and so each join that he tries.
#[tokio::test]
async fn a_user_who_fails_to_join_again_while_a_lie_has_him_out_is_back_once_it_is_corrected() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { hub, newcomer, room, ada, bob, cleo, .. } = &scene;
    promote(ada, room, &cleo.id).await;
    converge(cleo, ada, room).await;
    let mut levels = ada.content(room, "m.room.power_levels").await.ok();
    levels["events"]["m.room.power_levels"] = 50.into();
    cleo.sees(room, &ada.set_state(room, "m.room.power_levels", levels).await).await;
    ada.sees(room, &promote(cleo, room, "@dan:elsewhere").await).await;
    scene.falsify(scene.member_event(&cleo.id).await, Vec::new());
    scene.liar.forbid(&["/backfill/"]);
    scene.witness.hold("/federation/");
    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;
    let is_out =
        async || (bob.get("/joined_rooms").await.ok()["joined_rooms"] == json!([])).then_some(());
    eventually("the lie has put Bob out", is_out).await;

    assert_ne!(bob.try_join(room, hub.name()).await.status, 200);
    scene.witness.release();

    newcomer.logs(CORRECTED).await;
    converge(bob, ada, room).await;
    assert!(!newcomer.log().contains("a user has left again"));
}

/// Cleo moderates. The hub hides a member, and may tell a further `lie`.
async fn the_first_state_shown_is_right(lie: impl FnOnce(&Scene)) {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { hub, liar, witness, room, ada, bob, cleo, .. } = &scene;
    promote(ada, room, &cleo.id).await;
    converge(cleo, ada, room).await;
    // Her server's key is fetched for this event, and says that it has digests.
    ada.sees(room, &cleo.set_topic(room, "Lathes").await).await;
    scene.lie(scene.member_event(&format!("@fay:{}", hub.name())).await, Vec::new()).await;
    lie(&scene);
    liar.hold("/state");
    witness.hold("/state_ids/");

    bob.join(room, hub.name()).await;
    has_membership(cleo, room, bob, "join").await;
    liar.release();
    let slow_witness = async {
        witness.is_asked("/state_ids/").await;
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        witness.release();
    };

    let (first, ()) = tokio::join!(bob.state(room), slow_witness);
    assert_eq!(first, ada.state(room).await);
}

#[tokio::test]
async fn a_lie_that_a_wade_witness_can_disprove_is_never_shown_as_the_full_state() {
    the_first_state_shown_is_right(|_| {}).await;
}

#[tokio::test]
async fn a_lie_is_not_shown_as_the_full_state_though_the_resident_claims_to_have_sent_every_member()
{
    the_first_state_shown_is_right(|scene| {
        scene.liar.falsify("/send_join/", |answer| answer["members_omitted"] = false.into());
    })
    .await;
}

#[tokio::test]
async fn stale_state_is_put_right_by_a_server_that_merely_speaks() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { hub, room, ada, bob, cleo, .. } = &scene;
    let gus = hub.user("gus").await;
    gus.join(room, hub.name()).await;
    let mut old = scene.member_event(&gus.id).await;
    old.push(ada.set_topic(room, "Old").await);
    gus.leave(room).await;
    let mut new = scene.member_event(&gus.id).await;
    new.push(ada.set_topic(room, "New").await);
    scene.lie(new, old).await;

    bob.join(room, hub.name()).await;
    cleo.say(room, "Who is new?").await;

    scene.ends_right().await;
}

#[tokio::test]
async fn a_list_cut_short_is_completed_by_a_plain_server_that_only_the_user_named_despite_a_crash()
{
    let mut scene = Scene::new(Speaks::PlainMatrix).await;
    let mut cut = scene.member_event(&scene.cleo.id).await;
    cut.extend(scene.member_event(&format!("@fay:{}", scene.hub.name())).await);
    scene.lie(cut, Vec::new()).await;
    scene.liar.falsify("/send_join/", |answer| answer["servers_in_room"] = json!([]));
    scene.witness.hold("/make_join/");

    let via = format!("{}&via={}", scene.hub.name(), scene.honest.name());
    scene.bob.join(&scene.room, &via).await;
    scene.newcomer.logs("the room has full state").await;
    let hello = scene.bob.say(&scene.room, "Is this everyone?").await;
    scene.newcomer.crash_and_restart().await;

    scene.ends_right().await;
    scene.cleo.sees(&scene.room, &hello).await;
    let requests = [scene.witness.requests(), scene.liar.requests()].concat();
    assert!(requests.iter().all(|request| !request.contains("riverbend")), "{requests:?}");
}

#[tokio::test]
async fn a_resident_that_claims_to_have_sent_every_member_is_checked_all_the_same() {
    let scene = Scene::new(Speaks::Wade).await;
    scene.lie(Vec::new(), Vec::new()).await;
    scene.liar.falsify("/send_join/", |answer| answer["members_omitted"] = false.into());

    scene.bob.join(&scene.room, scene.hub.name()).await;
    // Were she to speak beside the join, the state at its parent would be asked for, and be true.
    has_membership(&scene.cleo, &scene.room, &scene.bob, "join").await;
    converge_speaking(&scene.cleo, &scene).await;
}

#[tokio::test]
async fn an_event_that_the_resident_showed_to_us_alone_is_handed_to_the_rest_of_the_room() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { hub, liar, newcomer, room, ada, bob, cleo, .. } = &scene;
    promote(ada, room, &cleo.id).await;
    let (identity, sender) = (hub.identity(), ada.id.clone());
    let cites = [("m.room.power_levels", ""), ("m.room.member", &sender)];
    let auth_events = state_ids(ada, room, &cites).await;
    let pen = Pen {
        identity: &identity,
        sender,
        room: room.clone(),
        auth_events,
        depth: 1000,
        date: None,
    };
    let fork = ada.say(room, "Before").await;
    let secret = pen.event("m.room.topic", Some(""), json!({ "topic": "For Bob" }), &fork);
    let copy = pdu(&secret);
    liar.falsify("/state/", move |answer| {
        answer["pdus"].as_array_mut().unwrap().push(copy.clone())
    });
    scene.lie(Vec::new(), vec![secret.id().to_string()]).await;

    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;

    converge(bob, cleo, room).await;
    assert_eq!(cleo.content(room, "m.room.topic").await.text("topic"), "For Bob");
}

/// Has `gate` add to every state an event that nobody has.
fn list_a_phantom(gate: &Gate) {
    gate.falsify("/state_ids/", |answer| {
        if let Some(ids) = answer["pdu_ids"].as_array_mut() {
            ids.push(json!(format!("${}", "A".repeat(43))));
        }
    });
}

#[tokio::test]
async fn a_state_that_never_verifies_is_replaced_by_that_of_a_moderator_whom_the_resident_hid() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { hub, liar, room, ada, bob, cleo, .. } = &scene;
    promote(ada, room, &cleo.id).await;
    cleo.sees(room, &ada.say(room, "Nothing to see").await).await;
    liar.falsify("/send_join/", |answer| answer["servers_in_room"] = json!([]));
    list_a_phantom(liar);

    bob.join(room, hub.name()).await;

    converge(bob, cleo, room).await;
}

#[tokio::test]
async fn what_a_witness_proves_counts_though_another_of_its_events_cannot_be_had() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { hub, witness, room, ada, bob, cleo, .. } = &scene;
    promote(ada, room, &cleo.id).await;
    scene.lie(scene.member_event(&format!("@fay:{}", hub.name())).await, Vec::new()).await;
    list_a_phantom(witness);

    bob.join(room, hub.name()).await;

    scene.ends_right().await;
}

#[tokio::test]
async fn two_moderators_who_bear_out_a_lie_do_not_keep_the_third_from_being_heard_in_time() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { hub, liar, room, ada, bob, cleo, .. } = &scene;
    let (mut accomplices, mut levels) = (Vec::new(), json!({ &cleo.id: 50 }));
    for name in ["dan", "eve"] {
        let (server, echo) = scene.world.gated_wade().await;
        let user = server.user(name).await;
        user.join(room, hub.name()).await;
        converge(&user, ada, room).await;
        levels[&user.id] = 100.into();
        accomplices.push((user, server, echo));
    }
    ada.set_state(room, "m.room.power_levels", json!({ "users": levels })).await;
    let moderators = Vec::from_iter(accomplices.iter().map(|(user, ..)| user).chain([cleo]));
    scene.lie(scene.member_event(&format!("@fay:{}", hub.name())).await, Vec::new()).await;
    accomplices.iter().for_each(|(.., echo)| agree_to_anything(echo));
    liar.hold("/state");

    bob.join(room, hub.name()).await;
    for user in moderators {
        has_membership(user, room, bob, "join").await;
        // Its server's key is fetched for this event, and says that it has digests.
        bob.sees(room, &user.say(room, "Hello").await).await;
    }
    liar.release();

    assert_eq!(bob.state(room).await, ada.state(room).await);
}

fn agree_to_anything(gate: &Gate) {
    gate.falsify("/state_ids/", |answer| {
        *answer = json!({ "org.riverbendcommons.difference": { "removed": [], "added": [] } });
    });
    gate.falsify("/send/", |answer| *answer = json!({ "pdus": {} }));
}

/// The room is too deep for its history to be fetched, and the hub answers nothing after the joins.
#[tokio::test]
async fn a_server_that_joined_later_shows_what_the_resident_left_out_if_nobody_else_can() {
    for speaks in [Speaks::Wade, Speaks::PlainMatrix] {
        let world = World::new();
        let ((mut hub, liar), (later, _gate), newcomer, puppet) = tokio::join!(
            world.gated(Speaks::PlainMatrix),
            world.gated(speaks),
            world.wade(),
            Puppet::new(&world)
        );
        let ((ada, room), bob, cleo) =
            tokio::join!(public_room(&hub), newcomer.user("bob"), later.user("cleo"));
        let spammer = "@spammer:example.org";
        ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": spammer })).await.ok();
        let ban = state_ids(&ada, &room, &[("m.room.member", spammer)]).await.remove(0);
        let pen = Pen::of(&puppet, &hub, &ada, &room).await.at_depth(5000);
        let deep = pen.message("Much later", &ada.say(&room, "Hello").await);
        push(&puppet, &hub, &[pdu(&deep)]).await.ok();
        ada.sees(&room, deep.id().as_str()).await;
        ada.post(&format!("/rooms/{room}/kick"), json!({ "user_id": puppet.user() })).await.ok();
        let (parent, hidden) = (ada.say(&room, "Nothing to see").await, ban.clone());
        liar.falsify(&format!("event_id=%24{}", &parent[1..]), move |answer| {
            if let Some(Value::Array(ids)) = answer.get_mut("pdu_ids") {
                ids.retain(|id| *id != hidden);
            }
        });
        bob.join(&room, hub.name()).await;
        assert!(!bob.state(&room).await.values().any(|id| *id == ban));

        ada.say(&room, "Welcome").await;
        cleo.join(&room, hub.name()).await;
        converge(&cleo, &ada, &room).await;
        hub.kill();
        bob.sees(&room, &cleo.say(&room, "Anybody here?").await).await;

        converge(&bob, &cleo, &room).await;
        assert!(bob.state(&room).await.values().any(|id| *id == ban));
    }
}

#[tokio::test]
async fn a_server_that_joined_later_shows_what_two_witnesses_left_out() {
    let world = World::new();
    let ((hub, liar), (deceived, echo), later, newcomer, puppet) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated(Speaks::PlainMatrix),
        world.wade(),
        world.wade(),
        Puppet::new(&world)
    );
    let ((ada, room), bob, cleo, dan) = tokio::join!(
        public_room(&hub),
        newcomer.user("bob"),
        later.user("cleo"),
        deceived.user("dan")
    );
    let spammer = "@spammer:example.org";
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": spammer })).await.ok();
    let ban = state_ids(&ada, &room, &[("m.room.member", spammer)]).await.remove(0);
    let pen = Pen::of(&puppet, &hub, &ada, &room).await.at_depth(5000);
    let deep = pen.message("Much later", &ada.say(&room, "Hello").await);
    push(&puppet, &hub, &[pdu(&deep)]).await.ok();
    ada.sees(&room, deep.id().as_str()).await;
    ada.post(&format!("/rooms/{room}/kick"), json!({ "user_id": puppet.user() })).await.ok();
    dan.join(&room, hub.name()).await;
    converge(&dan, &ada, &room).await;
    let parent = ada.say(&room, "Nothing to see").await;
    dan.sees(&room, &parent).await;
    for gate in [&liar, &echo] {
        let hidden = ban.clone();
        gate.falsify(&format!("event_id=%24{}", &parent[1..]), move |answer| {
            if let Some(Value::Array(ids)) = answer.get_mut("pdu_ids") {
                ids.retain(|id| *id != hidden);
            }
        });
    }
    // If the hub is slow, a second join could follow the first, and so have another parent.
    echo.hold("/make_join/");
    bob.join(&room, &format!("{}&via={}", hub.name(), deceived.name())).await;
    echo.release();
    newcomer.logs(CHECKED).await;
    assert!(!bob.state(&room).await.values().any(|id| *id == ban));

    ada.say(&room, "Welcome").await;
    cleo.join(&room, hub.name()).await;
    converge(&cleo, &ada, &room).await;

    eventually("the ban to count", async || {
        bob.sees(&room, &cleo.say(&room, "Anybody here?").await).await;
        bob.state(&room).await.values().any(|id| *id == ban).then_some(())
    })
    .await;
}

/// The hub is the liar here too, and Bob joins through Cleo's server.
#[tokio::test]
async fn a_join_that_a_witness_denied_while_its_key_was_away_counts_once_the_key_is_back() {
    let scene = Scene::new(Speaks::Wade).await;
    let Scene { world, hub, liar, honest, witness, newcomer, room, ada, bob, cleo } = &scene;
    let (away, aways_gate) = world.gated_wade().await;
    let dan = away.user("dan").await;
    dan.join(room, hub.name()).await;
    has_membership(cleo, room, &dan, "join").await;
    // A server that denies a parent of its own event is no witness of the state there.
    ada.say(room, "Welcome, Dan").await;
    scene.lie(scene.member_event(&dan.id).await, Vec::new()).await;
    aways_gate.hold("/key/");
    liar.deny_events(scene.member_event(&dan.id).await);
    for gate in [liar, witness] {
        gate.falsify("/key/v2/query", |answer| answer["server_keys"] = json!([]));
    }

    bob.join(room, &format!("{}&via={}", honest.name(), hub.name())).await;
    newcomer.logs("left out of the state").await;
    aways_gate.release();

    newcomer.logs("its key has turned up").await;
    converge(bob, ada, room).await;
}
