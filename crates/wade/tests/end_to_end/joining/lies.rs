//! A resident that lies about the state is found out by another server (ruling 9).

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
async fn a_witness_takes_back_a_setting_that_it_wrongly_added_to_a_state_despite_a_crash() {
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
    newcomer.logs(CORRECTED).await;
    eventually("the message is hidden", async || (!is_readable().await).then_some(())).await;

    newcomer.crash_and_restart().await;
    newcomer.logs("a witness differs from us").await;
    mistake.lock().unwrap().take();

    eventually("the message is shown", async || is_readable().await.then_some(())).await;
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

/// The hub has hidden Eve's ban from the newcomer. Cleo moderates, on a plain server.
async fn a_hidden_ban_of_a_stranger() -> (Scene, Server, User) {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let Scene { room, ada, .. } = &scene;
    let outside = scene.world.wade().await;
    let eve = outside.user("eve").await;
    promote(ada, room, &scene.cleo.id).await;
    ada.act(room, "ban", &eve).await.ok();
    scene.lie(scene.member_event(&eve.id).await, Vec::new()).await;
    (scene, outside, eve)
}

#[tokio::test]
async fn a_plain_witness_is_heard_before_we_let_in_a_user_whose_ban_the_resident_hid() {
    let (scene, outside, eve) = a_hidden_ban_of_a_stranger().await;
    let Scene { hub, newcomer, room, bob, .. } = &scene;
    // Or the history might correct the state before the witness does.
    scene.liar.forbid(&["/backfill/"]);
    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;

    assert_ne!(eve.try_join(room, newcomer.name()).await.status, 200);

    newcomer.logs(CORRECTED).await;
    eve.try_join(room, newcomer.name()).await.refused(403, "M_FORBIDDEN");
    outside.user("gus").await.join(room, newcomer.name()).await;
}

#[tokio::test]
async fn no_server_is_let_in_while_a_witness_is_silent_though_we_restart() {
    let (mut scene, _outside, eve) = a_hidden_ban_of_a_stranger().await;
    scene.witness.hold("/state");
    scene.liar.forbid(&["/backfill/"]);
    scene.bob.join(&scene.room, scene.hub.name()).await;
    scene.newcomer.logs("the room has full state").await;
    scene.newcomer.crash_and_restart().await;

    assert_ne!(eve.try_join(&scene.room, scene.newcomer.name()).await.status, 200);
}

#[tokio::test]
async fn a_silent_member_does_not_keep_the_witness_from_being_heard() {
    let (scene, outside, eve) = a_hidden_ban_of_a_stranger().await;
    let Scene { world, hub, liar, newcomer, room, bob, cleo, .. } = &scene;
    let (hung, silence) = world.gated_wade().await;
    let dan = hung.user("dan").await;
    dan.join(room, scene.honest.name()).await;
    has_membership(&scene.ada, room, &dan, "join").await;
    cleo.sees(room, &scene.ada.say(room, "Welcome").await).await;
    liar.forbid(&["/backfill/"]);
    liar.hold("/state");
    scene.witness.hold("/state");
    silence.hold("/state");
    bob.join(room, hub.name()).await;
    has_membership(&dan, room, bob, "join").await;
    bob.sees(room, &dan.say(room, "Hello").await).await;
    liar.stop_holding("/state");
    newcomer.logs("the room has full state").await;
    silence.is_asked("/state_ids/").await;
    scene.witness.release();

    outside.user("gus").await.try_join(room, newcomer.name()).await.ok();

    assert_ne!(eve.try_join(room, newcomer.name()).await.status, 200);
}

#[tokio::test]
async fn a_short_history_stands_in_for_a_silent_witness() {
    let (scene, outside, eve) = a_hidden_ban_of_a_stranger().await;
    let Scene { hub, newcomer, room, bob, .. } = &scene;
    scene.witness.hold("/state");
    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;

    outside.user("gus").await.try_join(room, newcomer.name()).await.ok();

    eve.try_join(room, newcomer.name()).await.refused(403, "M_FORBIDDEN");
}

/// A page with a hole would have the later server take the message for lost.
#[tokio::test]
async fn a_later_server_is_given_no_page_that_lacks_what_awaits_the_witnesses() {
    let (scene, ..) = a_hidden_ban_of_a_stranger().await;
    let Scene { world, hub, liar, witness, newcomer, room, ada, bob, .. } = &scene;
    [liar, witness].into_iter().for_each(|gate| gate.forbid(&["/backfill/"]));
    witness.hold("/state");
    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;
    let said = bob.say(room, "Early").await;
    ada.sees(room, &said).await;
    let later = Puppet::new(world).await;
    later.join(room, hub.name()).await;
    bob.sees(room, &ada.say(room, "Welcome").await).await;
    let page = || {
        let from = vec![said.parse().unwrap()];
        later.ask(newcomer.name(), backfill::Request::new(room.parse().unwrap(), from, 10u8.into()))
    };

    page().await.refused(403, "ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE");

    witness.release();
    newcomer.logs(CORRECTED).await;
    eventually("the page is served", async || (page().await.status == 200).then_some(())).await;
}

#[tokio::test]
async fn a_message_that_awaits_the_witnesses_is_not_denied_and_is_served_once_they_answer() {
    let (scene, ..) = a_hidden_ban_of_a_stranger().await;
    let Scene { world, hub, liar, witness, newcomer, room, ada, bob, .. } = &scene;
    let member = Puppet::new(world).await;
    member.join(room, hub.name()).await;
    scene.cleo.sees(room, &ada.say(room, "Welcome").await).await;
    [liar, witness].into_iter().for_each(|gate| gate.forbid(&["/backfill/"]));
    witness.hold("/state");
    bob.join(room, hub.name()).await;
    newcomer.logs("the room has full state").await;
    ada.set_state(room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    let said = ada.say(room, "The room is closed").await;
    bob.sees(room, &said).await;
    let ask = || member.ask(newcomer.name(), get_event::Request::new(said.parse().unwrap()));

    ask().await.refused(403, "ORG.MATRIX.MSC3895_UNABLE_DUE_TO_PARTIAL_STATE");

    witness.release();
    eventually("the message is served", async || (ask().await.status == 200).then_some(())).await;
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

/// Returns once a member that the resident left out has heard the newcomer, whose state is still partial.
async fn an_unlisted_server_hears_the_newcomer(is_witness_listed: bool) -> Scene {
    let scene = Scene::new(Speaks::Wade).await;
    let unlisted = Puppet::new(&scene.world).await;
    unlisted.join(&scene.room, scene.hub.name()).await;
    converge(&scene.cleo, &scene.ada, &scene.room).await;
    scene.ada.say(&scene.room, "Nothing to see").await;
    let listed = json!(Vec::from_iter(is_witness_listed.then(|| scene.honest.name())));
    scene.liar.falsify("/send_join/", move |answer| answer["servers_in_room"] = listed.clone());
    [&scene.liar, &scene.witness].into_iter().for_each(|gate| gate.hold("/state"));

    scene.bob.join(&scene.room, &format!("{}&via={}", scene.hub.name(), scene.honest.name())).await;
    scene.bob.say(&scene.room, "Hello").await;

    unlisted.is_pushed(|event| event["content"]["body"] == "Hello").await;
    assert!(!scene.newcomer.log().contains("the room has full state"));
    scene
}

/// By repair, after a minute: a witness that is left out too looks like a banned server that lists an accomplice.
#[tokio::test]
async fn a_server_that_the_resident_did_not_list_hears_the_newcomer_during_partial_state() {
    an_unlisted_server_hears_the_newcomer(false).await;
}

#[tokio::test]
async fn a_listed_witness_tells_the_newcomer_of_that_server() {
    let scene = an_unlisted_server_hears_the_newcomer(true).await;
    scene.newcomer.logs("a witness knows more servers").await;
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

/// Cleo bans Fay on a fork that the join does not cite, which gives Bob's server a second supplied
/// state. Returns how often her plain server was asked for a state in checking them.
async fn questions_about_a_ragged_join(hub_hides: Hides) -> usize {
    let scene = Scene::new(Speaks::PlainMatrix).await;
    let Scene { hub, liar, witness, newcomer, room, ada, bob, cleo, .. } = &scene;
    // In a small room answers are short, and each state is asked about.
    let tools = Vec::from_iter((0..200).map(|number| format!("org.example.tool/{number}")));
    join_all(tools.iter().map(|tool| ada.set_state(room, tool, json!({})))).await;
    promote(ada, room, &cleo.id).await;
    converge(cleo, ada, room).await;
    let fay = format!("@fay:{}", hub.name());
    let fays_join = scene.member_event(&fay).await;
    liar.hold("/send/");
    witness.hold("/send/");
    cleo.post(&format!("/rooms/{room}/ban"), json!({ "user_id": fay })).await.ok();
    let ban = state_ids(cleo, room, &[("m.room.member", &fay)]).await;
    let remark = cleo.say(room, "Good riddance").await;
    if hub_hides == Hides::TheBan {
        scene.falsify(ban, fays_join);
    } else if hub_hides == Hides::NothingAndBansEmil {
        let emil = json!({ "user_id": format!("@emil:{}", hub.name()) });
        ada.post(&format!("/rooms/{room}/ban"), emil).await.ok();
    }
    for _ in 0..12 {
        ada.say(room, "Meanwhile").await;
    }
    // Her server garbles its answers until the fork is merged, so the hub tells both states.
    let asked = Arc::new(Mutex::new(None::<usize>));
    let count = asked.clone();
    witness.falsify("/state_ids/", move |answer| match &mut *count.lock().unwrap() {
        Some(count) => *count += 1,
        None => *answer = json!({}),
    });
    bob.join(room, hub.name()).await;
    liar.release();
    witness.release();
    ada.sees(room, &remark).await;
    let merge = ada.say(room, "All together now").await;
    bob.sees(room, &merge).await;
    newcomer.logs(&format!("added an event to the graph id={merge}")).await;
    bob.state(room).await;
    *asked.lock().unwrap() = Some(0);

    newcomer.logs(CHECKED).await;
    converge(bob, ada, room).await;
    asked.lock().unwrap().unwrap()
}

#[derive(PartialEq, Eq)]
enum Hides {
    Nothing,
    NothingAndBansEmil,
    TheBan,
}

#[tokio::test]
async fn one_question_covers_every_supplied_state_unless_the_resident_lied_about_one() {
    let [honest, lying] = [Hides::Nothing, Hides::TheBan].map(questions_about_a_ragged_join);
    // The fork is the older supplied state, and once it is corrected there is no need to ask about
    // the other.
    assert_eq!(tokio::join!(honest, lying), (1, 2));
}

/// Emil is joined on the fork and banned at the join, which is how a hidden ban would look.
#[tokio::test]
async fn a_state_whose_members_decide_who_reads_gets_a_question_of_its_own() {
    assert_eq!(questions_about_a_ragged_join(Hides::NothingAndBansEmil).await, 2);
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
    scene.lie(scene.member_event(&dan.id).await, Vec::new()).await;
    aways_gate.hold("/key/");
    for gate in [liar, witness] {
        gate.falsify("/key/v2/query", |answer| answer["server_keys"] = json!([]));
    }

    bob.join(room, &format!("{}&via={}", honest.name(), hub.name())).await;
    newcomer.logs("left out of the state").await;
    aways_gate.release();

    newcomer.logs("its key has turned up").await;
    converge(bob, ada, room).await;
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

/// The hub's accomplice confirms its lie, and the honest server is silent and so is not asked.
async fn a_lie_that_passed_its_check() -> (Scene, Server, Gate) {
    let mut scene = Scene::new(Speaks::Wade).await;
    let (accomplice, echo) = scene.world.gated_wade().await;
    let dan = accomplice.user("dan").await;
    dan.join(&scene.room, scene.hub.name()).await;
    promote(&scene.ada, &scene.room, &dan.id).await;
    converge(&dan, &scene.ada, &scene.room).await;
    let fay = scene.member_event(&format!("@fay:{}", scene.hub.name())).await;
    scene.lie(fay, Vec::new()).await;
    agree_to_anything(&echo);

    // The accomplice must know Bob by the time it is asked, or its seat goes to the honest server.
    scene.liar.hold("/state");
    scene.bob.join(&scene.room, scene.hub.name()).await;
    has_membership(&dan, &scene.room, &scene.bob, "join").await;
    scene.liar.release();
    scene.newcomer.logs(CHECKED).await;
    scene.newcomer.crash_and_restart().await;
    assert_ne!(scene.bob.state(&scene.room).await, scene.ada.state(&scene.room).await);
    (scene, accomplice, echo)
}

#[tokio::test]
async fn a_wrong_server_that_only_listens_is_repaired_by_the_digests_that_it_is_sent() {
    let (scene, ..) = &a_lie_that_passed_its_check().await;
    converge_speaking(&scene.cleo, scene).await;
    scene.newcomer.logs(MISMATCH).await;
}

#[tokio::test]
async fn a_wrong_server_that_only_speaks_is_repaired_by_the_answers_and_misleads_nobody() {
    let (scene, ..) = &a_lie_that_passed_its_check().await;
    converge_speaking(&scene.bob, scene).await;
    scene.honest.logs(MISMATCH).await;
    converge(&scene.cleo, &scene.ada, &scene.room).await;
}

#[tokio::test]
async fn checking_an_honest_resident_costs_two_digests_and_is_not_repeated_after_a_crash() {
    let mut scene = Scene::new(Speaks::Wade).await;
    promote(&scene.ada, &scene.room, &scene.cleo.id).await;
    scene.lie(Vec::new(), Vec::new()).await;
    let answers = Arc::new(Mutex::new(Vec::new()));
    let record = answers.clone();
    scene.witness.falsify("/state_ids/", move |answer| record.lock().unwrap().push(answer.clone()));

    scene.bob.join(&scene.room, scene.hub.name()).await;
    scene.newcomer.logs(CHECKED).await;
    scene.newcomer.crash_and_restart().await;
    scene.cleo.sees(&scene.room, &scene.bob.say(&scene.room, "Back again").await).await;

    let same = json!({ "org.riverbendcommons.difference": { "removed": [], "added": [] } });
    // One before the room turns full, and one after.
    assert_eq!(*answers.lock().unwrap(), [same.clone(), same]);
}
