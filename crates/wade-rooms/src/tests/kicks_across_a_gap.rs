//! What a kick undoes, if an event just before it is lost.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::RoomVersion;

use super::{
    latecomers::{ADA, MALLORY, follow},
    model::{FOUNDER, Model, RECENT_VERSIONS, draft, member, message, reissued, topic},
    returns::under_full_state,
    server::Server,
    stale_states::{BO, SPAMMER, Scene},
};
use crate::LogIndex;

/// Ada is a moderator, and Mallory has this level.
pub(super) fn mallory_gets(level: u32, server: &mut Server, model: &mut Model) {
    let levels = model.add(model.levels(FOUNDER, json!({ADA: 50, MALLORY: level})));
    follow(server, model, model.number(&levels));
}

/// Does what resync does when it is refused the state before `kick`. Gives the state that results.
pub(super) fn obeys(server: &mut Server, model: &Model, kick: &OwnedEventId) -> Vec<OwnedEventId> {
    server.push(model, kick);
    let (view, ours) = (server.view(), server.engine.status().state.known());
    let edits = view.undo_changes_since(&view.find(kick).unwrap().unwrap(), ours).unwrap();
    let guess = server.engine.base.edit_state(ours, edits).unwrap();
    server.run();
    assert!(server.is_told_state(model, kick, &server.whole(model, guess), "newcomer"));
    server.whole(model, server.engine.status().state.known()).into_values().collect()
}

#[test]
fn a_backdated_kick_undoes_nothing_from_before_its_sender_had_the_power() {
    for (then, now) in [(75, 75), (75, 80), (0, 75), (0, 0)] {
        let (mut server, mut model, _) = under_full_state();
        mallory_gets(then, &mut server, &mut model);
        let content = json!({"algorithm": "m.megolm.v1.aes-sha2"});
        let encryption = draft(ADA, "m.room.encryption", Some(""), content);
        let change = server.send(&mut model, encryption).unwrap();
        let (depth, time) = (model[&change].event.depth(), model.clock);
        if now != then {
            mallory_gets(now, &mut server, &mut model);
        }
        let lost = [model.add(message(MALLORY, "Lost"))];
        model.clock = time - 10;
        let kick = model.sign_after(member(MALLORY, ADA, "leave"), &lost, &[]);
        let kick = model.adopt(reissued(model.oracle.version, &kick, "depth", depth.into()));

        let state = obeys(&mut server, &model, &kick);

        assert_eq!(state.contains(&kick), now > 0);
        // Whoever had the power then could as well have kicked her on old parents, but not on later levels.
        assert_eq!(state.contains(&change), (then, now) != (75, 75), "{then}, {now}");
    }
}

/// Bo does three things, of which we have `heard` so many. The next event is lost, and so many
/// `messages` follow it before his kick. An honest peer tells the state after the gap, which names his deeds.
fn keeps_what_bo_did(version: RoomVersion, heard: usize, messages: usize) -> bool {
    let mut scene = Scene::new(version);
    let Scene { server, model } = &mut scene;
    let deeds = [member(BO, SPAMMER, "ban"), topic(BO, "Lathes"), message(BO, "Done")];
    deeds.map(|it| model.add(it))[..heard].iter().for_each(|id| server.push(model, id));
    let lost = model.add(message(FOUNDER, "Lost"));
    let after = (0..messages).map(|_| message(FOUNDER, "After"));
    let after = Vec::from_iter(after.chain([member(FOUNDER, BO, "leave")]).map(|it| model.add(it)));
    server.push(model, &after[0]);
    server.hears_and_gives_up(model, &after[0], &model[&after[0]].before, "hub");
    after[1..].iter().for_each(|id| server.push(model, id));

    let at_once = scene.state();
    scene.server.engine.base.reauthorize_from(LogIndex::start_of(1));
    scene.server.run();
    scene.server.restart();
    let has_kept = at_once == scene.model[&lost].before && scene.state() == at_once;
    scene.server.fetch_all(&scene.model);
    has_kept && scene.state() == scene.model.current()
}

#[test]
fn a_kick_after_a_gap_leaves_what_its_target_did_before_the_gap() {
    for version in RECENT_VERSIONS {
        assert!(
            keeps_what_bo_did(version, 3, 0) && keeps_what_bo_did(version, 3, 1),
            "{version:?}"
        );
    }
}

#[test]
fn a_kick_after_a_gap_leaves_what_its_target_did_during_the_gap() {
    for (version, heard) in RECENT_VERSIONS.into_iter().flat_map(|v| [(v, 0), (v, 1)]) {
        assert!(keeps_what_bo_did(version, heard, 0), "{version:?}, {heard}");
    }
}

#[test]
fn a_later_kick_leaves_what_its_target_did_during_a_gap_that_is_still_open() {
    for (version, heard) in RECENT_VERSIONS.into_iter().flat_map(|v| [(v, 0), (v, 1)]) {
        assert!(keeps_what_bo_did(version, heard, 3), "{version:?}, {heard}");
    }
}

#[test]
fn a_later_kick_undoes_a_change_in_the_gap_that_is_seen_to_have_crossed_our_head() {
    let mut scene = Scene::new(RoomVersion::V11);
    let Scene { server, model } = &mut scene;
    let mut last = model.heads();
    let head = model.add(message(FOUNDER, "Beside"));
    last = vec![model.add_after(message(BO, "Before"), &last, &[])];
    [&head, &last[0]].into_iter().for_each(|id| server.push(model, id));
    let kick = member(FOUNDER, BO, "leave");
    let branch = [topic(BO, "Lathes"), message(BO, "Withheld"), message(BO, "After"), kick];
    let [change, _, bridge, kick] = branch.map(|draft| {
        last = vec![model.add_after(draft, &last, &[])];
        last[0].clone()
    });

    server.push(model, &bridge);
    server.hears_and_gives_up(model, &bridge, &model[&bridge].before, "hub");
    server.push(model, &kick);
    server.fetch_all(model);

    assert!(
        scene.state() == scene.model.current() && !scene.state().values().any(|id| *id == change)
    );
}

/// The change is shallower than the kick, as an ancestor of that would be.
#[test]
fn a_change_that_may_precede_its_senders_kick_stays_if_the_kicks_parent_is_lost() {
    let (mut server, mut model, _) = under_full_state();
    mallory_gets(75, &mut server, &mut model);
    let lost = [model.add(message(MALLORY, "Lost"))];
    let change = server.send(&mut model, topic(ADA, "Knitting")).unwrap();
    let reply = model.add_after(message(FOUNDER, "Fine"), std::slice::from_ref(&change), &[]);
    server.push(&model, &reply);
    let kick = model.add_after(member(MALLORY, ADA, "leave"), &lost, &[]);

    assert!(model[&change].event.depth() < model[&kick].event.depth());

    let state = obeys(&mut server, &model, &kick);

    assert!(state.contains(&kick) && !model.current().values().any(|id| *id == change));
    assert!(state.contains(&change));
}

/// Cy's join is our head before the gap. It is set aside at her ban, and counts again at her return.
#[test]
fn a_closing_after_a_gap_does_not_undo_the_return_of_whoever_sent_our_last_head() {
    let (mut server, mut model, _) = under_full_state();
    let cy = "@cy:near";
    let join = model.add(member(cy, cy, "join"));
    model.add(message(FOUNDER, "Lost"));
    let ban = model.add(member(FOUNDER, cy, "ban"));
    [&join, &ban].into_iter().for_each(|id| server.push(&model, id));
    server.give_up_on_missing();

    let closing = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    for later in [member(FOUNDER, cy, "leave"), member(cy, cy, "join"), closing] {
        let id = model.add(later);
        server.push(&model, &id);
    }

    assert!(server.whole(&model, server.engine.status().state.known()) == model[&join].after);
    server.fetch_all(&model);
    assert!(server.whole(&model, server.engine.status().state.known()) == model.current());
}
