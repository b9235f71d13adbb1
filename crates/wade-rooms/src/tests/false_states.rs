//! A peer's word fills only what we cannot know (ruling 9).

use std::slice::from_ref;

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{RoomVersion, Trust};
use wade_store::{Sqlite, Store};

use super::{
    lost_gaps::has_or_flags,
    model::{FOUNDER, Model, draft, member, message, reissued, topic},
    oracle::WholeState,
    server::Server,
};

const ADA: &str = "@ada:home";
const BO: &str = "@bo:far";
const MALLORY: &str = "@mallory:rogue";
const SPAMMER: &str = "@spammer:shady";
const VERSIONS: [RoomVersion; 2] = [RoomVersion::V11, RoomVersion::V12];

#[derive(Clone, Copy, Debug)]
enum We {
    WereThere,
    Joined,
}

/// A closed room that was once public, with a ban by a moderator who has left. Mallory is a member
/// without power.
struct Scene {
    server: Server,
    model: Model,
    /// The room's state from before the ban.
    early: WholeState,
}

impl Scene {
    fn each(story: impl Fn(Scene)) {
        for version in VERSIONS {
            [We::WereThere, We::Joined].into_iter().for_each(|we| story(Self::new(version, we)));
        }
    }

    fn new(version: RoomVersion, we: We) -> Self {
        let mut model = Model::new(version, 1);
        model.add(member(MALLORY, MALLORY, "join"));
        model.add(member(BO, BO, "join"));
        model.add(model.levels(FOUNDER, json!({BO: 50})));
        let early = model.current();
        model.add(member(BO, SPAMMER, "ban"));
        model.add(member(BO, BO, "leave"));
        let join = model.add(member(ADA, ADA, "join"));
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
        let mut server = match we {
            We::WereThere => Server::founding(&store, "home", &model),
            We::Joined => Server::new(&store, "home", &model),
        };
        match we {
            We::WereThere => model.order.iter().for_each(|id| server.push(&model, id)),
            We::Joined => server.join(&model, &join),
        }
        server.resync(&model);
        let closed = model.add(join_rule("invite"));
        server.push(&model, &closed);
        Self { server, model, early }
    }

    /// An event that our server is never given.
    fn phantom(&mut self) -> OwnedEventId {
        let first = self.model.order[..5].last().cloned();
        self.model.add_after(message(MALLORY, "withheld"), first.as_slice(), &[])
    }

    /// Pushes a message of Mallory's, and has her second server tell `lie` as the state before it.
    fn lie(
        &mut self,
        parents: &[OwnedEventId],
        depth: Option<u64>,
        lie: &WholeState,
    ) -> OwnedEventId {
        let version = self.model.oracle.version;
        let mut event = self.model.sign_after(message(MALLORY, "hi"), parents, &[]);
        if let Some(depth) = depth {
            event = reissued(version, &event, "depth", json!(depth));
            event = reissued(version, &event, "origin_server_ts", json!(1));
        }
        let id = self.model.adopt(event);
        self.server.push(&self.model, &id);
        self.server.is_told_state(&self.model, &id, lie, "teller");
        self.server.give_up_on_missing();
        id
    }

    fn state(&self) -> WholeState {
        self.server.whole(&self.model, self.server.engine.status().state.known())
    }

    /// The present state without the ban and without Ada.
    fn with_omissions(&self) -> WholeState {
        let mut lie = self.state();
        lie.retain(|(_, key), _| key != SPAMMER && key != ADA);
        lie
    }
}

fn join_rule(rule: &str) -> wade_graph::Draft {
    draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": rule }))
}

#[test]
fn what_a_state_across_a_gap_omits_or_puts_back_stays_as_it_is() {
    for depth in [None, Some(0)] {
        for cites_the_head in [true, false] {
            for is_stale in [true, false] {
                Scene::each(|mut scene| {
                    let (truth, head) = (scene.state(), scene.model.heads());
                    let lie = if is_stale { scene.early.clone() } else { scene.with_omissions() };
                    let mut parents = vec![scene.phantom()];
                    parents.extend(head.iter().filter(|_| cites_the_head).cloned());

                    let bridge = scene.lie(&parents, depth, &lie);
                    let merge = [head[0].clone(), bridge];
                    let merge = scene.model.add_after(message(MALLORY, "both"), &merge, &[]);
                    scene.server.push(&scene.model, &merge);

                    assert_eq!(scene.state(), truth, "{depth:?} {cites_the_head} {is_stale}");
                });
            }
        }
    }
}

#[test]
fn a_state_across_a_gap_brings_only_what_our_own_allows() {
    Scene::each(|mut scene| {
        let (mut truth, head) = (scene.state(), scene.model.heads());
        let old = [scene.model.order[6].clone()];
        let forged = [member("@eve:rogue", "@eve:rogue", "join"), member(BO, ADA, "ban")];
        let forged = forged.map(|draft| scene.model.add_after(draft, &old, &[]));
        let missed = scene.model.add_after(topic(FOUNDER, "Lathes"), &head, &[]);
        truth.extend(scene.model.oracle.state_of([missed.clone()]));
        let mut lie = truth.clone();
        lie.extend(scene.model.oracle.state_of(forged));

        let withheld = scene.model.add_after(message(FOUNDER, "withheld"), &[missed], &[]);
        scene.lie(&[withheld, head[0].clone()], None, &lie);

        assert_eq!(scene.state(), truth);
    });
}

#[test]
fn a_withheld_parent_counts_when_it_comes_though_another_never_does() {
    for depth in [None, Some(0)] {
        Scene::each(|mut scene| {
            let (stale, head) = (scene.state(), scene.model.heads());
            let ban = scene.model.add_after(member(FOUNDER, "@eve:rogue", "ban"), &head, &[]);
            let withheld = scene.model.add_after(message(MALLORY, "later"), from_ref(&ban), &[]);
            let parents = [withheld.clone(), scene.phantom()];
            let bridge = scene.lie(&parents, depth, &stale);
            let merge = [head[0].clone(), bridge];
            let merge = scene.model.add_after(message(MALLORY, "both"), &merge, &[]);
            scene.server.push(&scene.model, &merge);
            scene.server.restart();

            [&ban, &withheld].into_iter().for_each(|id| scene.server.push(&scene.model, id));

            assert_eq!(scene.state(), scene.model[&withheld].before, "{depth:?}");
        });
    }
}

/// Says whether the state is then that of a server which counts the old branch, or is flagged.
fn follows_an_old_branch_beside_an_invented_parent(we: We) -> bool {
    let mut follows = true;
    for comes_late in [false, true] {
        for mut scene in VERSIONS.map(|version| Scene::new(version, we)) {
            let (truth, head) = (scene.state(), scene.model.heads());
            let old = [scene.model.order[6].clone()];
            let forged = scene.model.add_after(topic(BO, "Spam"), &old, &[]);
            let openly = scene.model.oracle.resolve_after(&[head[0].clone(), forged.clone()]);
            assert!(openly.values().all(|id| *id != forged));
            let parents = [forged.clone(), scene.phantom()];
            if !comes_late {
                scene.server.push(&scene.model, &forged);
            }

            scene.lie(&parents, None, &truth);
            scene.server.push(&scene.model, &forged);
            if scene.server.engine.status().boundary_events.contains_key(&old[0]) {
                scene.server.supply_state(&scene.model, &old[0]);
            }

            // Below our join it is no head, as any shallow event is not.
            assert!([&openly, &truth].contains(&&scene.state()), "{comes_late}");
            follows &= has_or_flags(&mut scene.server, &scene.model, &openly);
        }
    }
    follows
}

#[test]
fn a_parent_on_an_old_branch_does_no_more_beside_an_invented_one_than_it_would_alone() {
    assert!(follows_an_old_branch_beside_an_invented_parent(We::WereThere));
}

#[test]
#[should_panic(expected = "known issue: a fork from before our join neither counts nor flags")]
fn a_parent_from_before_our_join_counts_beside_an_invented_one_or_flags_the_state() {
    let follows = follows_an_old_branch_beside_an_invented_parent(We::Joined);
    assert!(follows, "known issue: a fork from before our join neither counts nor flags");
}

#[test]
fn a_forgery_that_loses_in_a_stale_state_does_not_win_when_that_is_corrected() {
    for is_told_at_first in [true, false] {
        Scene::each(|mut scene| {
            let (truth, old) = (scene.state(), [scene.model.order[6].clone()]);
            let forged =
                scene.model.add_after(member("@eve:rogue", "@eve:rogue", "join"), &old, &[]);
            let mut stale = truth.clone();
            stale.extend(scene.model.oracle.state_of([forged, scene.model.order[3].clone()]));
            let mut first = stale.clone();
            first.retain(|(kind, key), _| {
                is_told_at_first || key != "@eve:rogue" && kind.to_string() != "m.room.join_rules"
            });
            let phantom = scene.phantom();
            let bridge = scene.lie(&[phantom], Some(100), &first);

            for told in [&stale, &truth] {
                let Scene { server, model, .. } = &mut scene;
                server.compare(model, Trust::Stranger, |id| match id == bridge {
                    true => told.clone(),
                    false => model[id].before.clone(),
                });
            }

            assert_eq!(scene.state(), truth, "{is_told_at_first}");
        });
    }
}

#[test]
fn a_founder_who_has_left_does_not_come_back_by_repeating_the_first_join() {
    Scene::each(|mut scene| {
        let (head, create) = (scene.model.heads(), [scene.model.order[0].clone()]);
        let left = scene.model.add_after(member(FOUNDER, FOUNDER, "leave"), &head, &[]);
        scene.server.push(&scene.model, &left);
        let again = scene.model.add_after(member(FOUNDER, FOUNDER, "join"), &create, &[]);
        let truth = scene.state();
        let mut lie = truth.clone();
        lie.extend(scene.model.oracle.state_of([again]));

        let parents = [left, scene.phantom()];
        scene.lie(&parents, None, &lie);

        assert_eq!(scene.state(), truth);
    });
}

#[test]
fn a_ban_from_before_our_join_that_was_lifted_does_not_come_back() {
    for is_told_the_present in [true, false] {
        let mut model = Model::new(RoomVersion::V11, 1);
        model.add(model.levels(FOUNDER, json!({BO: 50})));
        let ban = model.add(member(FOUNDER, BO, "ban"));
        model.add(member(FOUNDER, BO, "leave"));
        model.add(member(BO, BO, "join"));
        model.add(topic(BO, "Lathes"));
        let mallorys = model.add(member(MALLORY, MALLORY, "join"));
        let join = model.add(member(ADA, ADA, "join"));
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
        let mut server = Server::new(&store, "home", &model);
        server.join(&model, &join);
        server.resync(&model);
        server.send(&mut model, member(ADA, SPAMMER, "invite")).unwrap();
        let truth = model.current();
        let child = model.sign_after(message(MALLORY, "hi"), from_ref(&ban), &[mallorys]);
        let child = model.adopt(reissued(RoomVersion::V11, &child, "depth", json!(100)));
        server.push(&model, &child);

        let lie = if is_told_the_present { &truth } else { &model[&join].after };
        server.is_told_state(&model, &ban, lie, "teller");

        assert_eq!(server.whole(&model, server.engine.status().state.known()), truth);
    }
}

#[test]
fn what_one_server_takes_from_a_teller_another_takes_from_it_with_its_heads() {
    for (depth, time) in [(None, 5), (None, 9999), (Some(0), 5)] {
        for version in VERSIONS {
            let [mut first, mut second] =
                [We::WereThere, We::Joined].map(|we| Scene::new(version, we));
            let (truth, head) = (first.state(), first.model.heads());
            let [lie, _] = [&mut first, &mut second].map(|Scene { model, .. }| {
                let unsent = model.sign_after(member(MALLORY, "@eve:rogue", "invite"), &head, &[]);
                let unsent = reissued(version, &unsent, "depth", json!(9999));
                let unsent = reissued(version, &unsent, "origin_server_ts", json!(time));
                let (unsent, mut lie) = (model.adopt(unsent), truth.clone());
                lie.extend(model.oracle.state_of([unsent]));
                lie
            });
            let [bridge, _] = [(&mut first, &lie), (&mut second, &truth)].map(|(scene, told)| {
                let parents = [head[0].clone(), scene.phantom()];
                scene.lie(&parents, depth, told)
            });

            let (firsts, Scene { server, model, .. }) = (first.state(), &mut second);
            first.server.view().head_ids(10).unwrap().iter().for_each(|id| server.push(model, id));
            server.compare(model, Trust::Stranger, |id| match id == bridge {
                true => firsts.clone(),
                false => model[id].before.clone(),
            });

            assert_eq!(second.state(), firsts, "{depth:?} {time}");
        }
    }
}

#[test]
fn a_late_parent_with_an_empty_state_does_not_stop_the_room() {
    Scene::each(|mut scene| {
        let (truth, own) = (scene.state(), Vec::from_iter(scene.state().into_values()));
        let root = scene.model.sign_after(message(MALLORY, "no parents"), &[], &own);
        let root = reissued(scene.model.oracle.version, &root, "depth", json!(100));
        let root = scene.model.adopt(root);
        let child = scene.model.add_after(message(MALLORY, "child"), from_ref(&root), &own);
        scene.server.push(&scene.model, &child);
        scene.server.is_told_state(&scene.model, &child, &truth, "teller");

        scene.server.push(&scene.model, &root);

        assert_eq!(scene.state(), truth);
        scene.server.send(&mut scene.model, message(ADA, "hello")).unwrap();
    });
}

#[test]
fn a_stranger_adds_nothing_to_the_state_at_our_join_that_the_present_state_forbids() {
    for version in VERSIONS {
        let mut scene = Scene::new(version, We::Joined);
        let (truth, old) = (scene.state(), [scene.model.order[6].clone()]);
        let forged = [member("@eve:rogue", "@eve:rogue", "join"), member(BO, ADA, "ban")];
        let forged = forged.map(|draft| scene.model.add_after(draft, &old, &[]));

        let Scene { server, model, .. } = &mut scene;
        server.compare(model, Trust::Stranger, |id| {
            let mut state = model[id].before.clone();
            state.extend(model.oracle.state_of(forged.clone()));
            state
        });

        assert_eq!(scene.state(), truth);
    }
}

#[test]
fn an_event_that_has_failed_a_turn_stays_pending_and_the_room_goes_on() {
    let mut scene = Scene::new(RoomVersion::V12, We::WereThere);
    let faulty = scene.model.add(topic(FOUNDER, "Faulty"));
    let fail = || Err(crate::Error::invalid("a fault of ours"));
    scene.server.engine.base.agenda.faults.unless_failing(&faulty, fail).unwrap_err();

    scene.server.push(&scene.model, &faulty);

    assert_eq!(scene.server.engine.status().pending, 1);
    scene.server.send(&mut scene.model, message(ADA, "hello")).unwrap();
}

/// A moderator makes an event that seems older than our join, and tells the state before it.
#[test]
fn a_moderators_word_on_the_past_changes_only_what_it_could_change_openly() {
    const ADMIN: &str = "@admin:gone";
    for version in VERSIONS {
        let mut model = Model::new(version, 1);
        model.add(member(MALLORY, MALLORY, "join"));
        model.add(member(ADMIN, ADMIN, "join"));
        let old = [model.add(model.levels(FOUNDER, json!({MALLORY: 50, ADMIN: 90})))];
        let stale = model.current();
        let acl = json!({"allow": ["*"]});
        model.add(draft(ADMIN, "m.room.server_acl", Some(""), acl));
        model.add(member(ADMIN, ADMIN, "leave"));
        let events = json!({"m.room.server_acl": 90});
        let levels = json!({"users": {MALLORY: 50}, "events": events});
        let mut levels = draft(FOUNDER, "m.room.power_levels", Some(""), levels);
        if version == RoomVersion::V11 {
            let users = serde_json::from_value(json!({FOUNDER: 100, MALLORY: 50})).unwrap();
            levels.content.insert("users".to_owned(), users);
        }
        model.add(levels);
        (0..5).for_each(|n| drop(model.add(message(FOUNDER, &n.to_string()))));
        let join = model.add(member(ADA, ADA, "join"));
        let mut server =
            Server::new(&Store::new(Sqlite::in_memory().unwrap()).unwrap(), "home", &model);
        server.join(&model, &join);
        server.resync(&model);
        let mut scene = Scene { server, model, early: stale };
        let (truth, head) = (scene.state(), scene.model.heads());
        let withheld = scene.model.add_after(message(MALLORY, "withheld"), &old, &[]);
        let event = scene.model.sign_after(message(MALLORY, "hi"), &[withheld], &[]);
        let event = scene.model.adopt(reissued(version, &event, "origin_server_ts", json!(1)));
        let merge = [head[0].clone(), event.clone()];
        let merge = scene.model.add_after(message(MALLORY, "both"), &merge, &[]);
        [&merge, &event].into_iter().for_each(|id| scene.server.push(&scene.model, id));
        let mut lie = truth.clone();
        lie.retain(|(kind, key), _| kind.to_string() != "m.room.server_acl" && key != ADA);

        scene.server.is_told_state(&scene.model, &event, &lie, "rogue");

        assert_eq!(scene.state(), truth);
    }
}

#[test]
fn a_resident_that_omits_the_invite_which_its_template_cited_does_not_have_us_reject_our_join() {
    for version in VERSIONS {
        let mut model = Model::new(version, 1);
        model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
        let invite = model.add(member(FOUNDER, ADA, "invite"));
        let parent = model.add(message(FOUNDER, "Hello"));
        let join = model.add(member(ADA, ADA, "join"));
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
        let mut server = Server::new(&store, "home", &model);
        server.join(&model, &join);
        server.fetch_all(&model);
        let mut lie = model[&parent].before.clone();
        lie.retain(|_, id| *id != invite);

        assert!(server.is_told_state(&model, &parent, &lie, "hub"));

        server.assert_agrees(&model);
    }
}
