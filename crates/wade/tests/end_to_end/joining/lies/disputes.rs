//! A state on which a witness differs from us is flagged until the history decides, however long that is (ruling 31).

use super::*;
use crate::joining::{is_interim, until_unflagged};

const UNPROVED: &str = "a witness differs from us";
/// Far more than a server fetches in order to work out a state from the room's creation at once.
const DEPTH: u64 = 5000;

impl Scene {
    /// Cleo moderates. The history seems long, and for now nobody serves it.
    async fn with_a_long_history(witness_speaks: Speaks) -> (Self, Puppet) {
        let scene = Self::new(witness_speaks).await;
        let Self { hub, room, ada, cleo, .. } = &scene;
        let deep = Puppet::new(&scene.world).await;
        promote(ada, room, &cleo.id).await;
        let pen = Pen::of(&deep, hub, ada, room).await.at_depth(DEPTH);
        let parent = ada.say(room, "Hello").await;
        push(&deep, hub, &[pdu(&pen.message("Much later", &parent))]).await.ok();
        cleo.sees(room, &ada.say(room, "And so on").await).await;
        scene.forbid(&["/backfill/"]);
        (scene, deep)
    }

    fn forbid(&self, patterns: &[&str]) {
        [&self.liar, &self.witness].iter().for_each(|gate| gate.forbid(patterns));
    }
}

#[tokio::test]
async fn a_full_state_is_flagged_until_its_witness_has_been_heard() {
    let (scene, _deep) = Scene::with_a_long_history(Speaks::Wade).await;
    let Scene { hub, witness, room, ada, bob, .. } = &scene;
    witness.hold("/state");
    bob.join(room, hub.name()).await;
    converge(bob, ada, room).await;
    assert!(is_interim(bob, room).await, "one server's word passes for the state");

    witness.release();

    until_unflagged(bob, room).await;
}

/// The ban does not pass on the resident's state, since its sender has left. Nobody serves the early history.
#[tokio::test]
async fn a_hidden_ban_by_a_former_moderator_is_settled_from_the_state_before_it() {
    let (mut scene, _deep) = Scene::with_a_long_history(Speaks::Wade).await;
    let outside = scene.world.wade().await;
    let (eve, max) = tokio::join!(outside.user("eve"), scene.hub.user("max"));
    let Scene { hub, room, ada, bob, .. } = &scene;
    max.join(room, hub.name()).await;
    promote(ada, room, &max.id).await;
    max.act(room, "ban", &eve).await.ok();
    max.leave(room).await;
    for _ in 0..150 {
        ada.say(room, "And so on").await;
    }
    scene.lie(scene.member_event(&eve.id).await, Vec::new()).await;
    bob.join(room, hub.name()).await;
    scene.newcomer.logs(UNPROVED).await;
    scene.newcomer.crash_and_restart().await;
    let Scene { liar, witness, newcomer, room, ada, bob, .. } = &scene;
    assert!(is_interim(bob, room).await, "a disputed state passes for final");
    assert_ne!(eve.try_join(room, newcomer.name()).await.status, 200);

    for gate in [liar, witness] {
        gate.falsify("/backfill/", |answer| {
            answer["pdus"]
                .as_array_mut()
                .unwrap()
                .retain(|pdu| pdu["depth"].as_u64() > Some(DEPTH));
        });
    }
    scene.forbid(&[]);

    until_unflagged(bob, room).await;
    assert_eq!(bob.state(room).await, ada.state(room).await);
    eve.try_join(room, newcomer.name()).await.refused(403, "M_FORBIDDEN");
}

/// The witness has signed a join on parents from when the room was public, and shown it to nobody else.
#[tokio::test]
async fn a_join_that_a_witness_backdates_never_counts_and_the_history_ends_the_flag() {
    let (scene, _deep) = Scene::with_a_long_history(Speaks::Wade).await;
    let Scene { hub, honest, witness, newcomer, room, ada, bob, .. } = &scene;
    let (identity, eve) = (honest.identity(), format!("@eve:{}", honest.name()));
    let pen = Pen::forging(&identity, &eve, ada, room).await.citing_join_rules(ada).await;
    let while_public = ada.say(room, "Come in").await;
    let content = json!({ "membership": "join" });
    let backdated =
        pen.at_depth(DEPTH + 3).event("m.room.member", Some(&eve), content, &while_public);
    ada.set_state(room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    ada.act(room, "invite", bob).await.ok();
    scene.cleo.sees(room, &ada.say(room, "Welcome").await).await;
    let lie = json!({ "removed": [], "added": [backdated.id()] });
    witness.falsify("/state_ids/", move |answer| {
        *answer = json!({ "org.riverbendcommons.difference": lie });
    });
    let served =
        json!({ "origin": honest.name(), "origin_server_ts": 0, "pdus": [pdu(&backdated)] });
    witness.invent(&backdated.id().as_str()[1..], served);
    bob.join(room, hub.name()).await;
    newcomer.logs(UNPROVED).await;
    assert_eq!(bob.state(room).await, ada.state(room).await);
    assert!(is_interim(bob, room).await, "a disputed state passes for final");

    scene.forbid(&[]);

    until_unflagged(bob, room).await;
    assert_eq!(bob.state(room).await, ada.state(room).await);
}

/// Dan's server is plain, and he has not spoken since Bob joined.
#[tokio::test]
async fn a_member_is_asked_for_a_hidden_ban_before_we_let_a_user_in_without_the_witness() {
    let (mut scene, _deep) = Scene::with_a_long_history(Speaks::Wade).await;
    let ((member, gate), outside) =
        tokio::join!(scene.world.gated(Speaks::PlainMatrix), scene.world.wade());
    let (dan, eve, gus) =
        tokio::join!(member.user("dan"), outside.user("eve"), outside.user("gus"));
    let Scene { hub, room, ada, .. } = &scene;
    dan.join(room, hub.name()).await;
    converge(&dan, ada, room).await;
    ada.act(room, "ban", &eve).await.ok();
    scene.falsify(scene.member_event(&eve.id).await, Vec::new());
    for _ in 0..30 {
        ada.say(room, "And so on").await;
    }
    dan.sees(room, &ada.say(room, "Welcome").await).await;
    gate.forbid(&["/backfill/"]);
    scene.honest.kill();
    let Scene { hub, newcomer, room, bob, .. } = &scene;
    bob.join(room, hub.name()).await;
    bob.state(room).await;

    let verdict =
        async || Some(eve.try_join(room, newcomer.name()).await).filter(|it| it.status < 500);
    eventually("Eve gets an answer", verdict).await.refused(403, "M_FORBIDDEN");

    gus.join(room, newcomer.name()).await;
}

/// The resident tells the states of a page with the setting from before the history was closed.
#[tokio::test]
async fn a_page_is_opened_only_as_far_as_a_second_witness_allows() {
    let (scene, _deep) = Scene::with_a_long_history(Speaks::Wade).await;
    let Scene { hub, liar, witness, room, ada, bob, cleo, .. } = &scene;
    let kind = "m.room.history_visibility";
    let open = state_ids(ada, room, &[(kind, "")]).await;
    let closed = ada.set_state(room, kind, json!({ "history_visibility": "joined" })).await;
    for _ in 0..250 {
        ada.say(room, "Between us").await;
    }
    cleo.sees(room, &ada.say(room, "Somebody is coming").await).await;
    bob.join(room, hub.name()).await;
    until_unflagged(bob, room).await;
    scene.falsify(vec![closed.clone()], open);
    witness.forbid(&["/backfill/"]);
    liar.forbid(&[]);

    let path = format!("/rooms/{room}/messages?dir=b&limit=20");
    let page = bob.get(&path).await.ok();

    assert!(liar.requests().iter().any(|it| it.contains("/backfill/")));
    assert_eq!(page["chunk"][1]["event_id"], closed, "it shows what came after the closing");
}
