//! What a supplied state omits is not lost when its sender leaves, is kicked or is demoted.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{Draft, RoomVersion, Trust};

use super::{
    latecomers::{ADA, MALLORY, ada_joins, follow},
    lost_gaps::has_or_flags,
    model::{FOUNDER, Model, RECENT_VERSIONS, draft, member, message, reissued},
    oracle::WholeState,
    server::Server,
};

pub(super) const BO: &str = "@bo:far";
pub(super) const SPAMMER: &str = "@spammer:shady";

/// Ada's server has full state. Bo is a moderator, and Mallory a member without power.
pub(super) struct Scene {
    pub(super) server: Server,
    pub(super) model: Model,
}

impl Scene {
    pub(super) fn new(version: RoomVersion) -> Self {
        let mut model = Model::new(version, 1);
        for user in [MALLORY, BO, SPAMMER] {
            model.add(member(user, user, "join"));
        }
        model.add(model.levels(FOUNDER, json!({BO: 50})));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        Self { server, model }
    }

    pub(super) fn hears(&mut self, draft: Draft) -> OwnedEventId {
        let id = self.model.add(draft);
        follow(&mut self.server, &self.model, self.model.number(&id));
        id
    }

    pub(super) fn state(&self) -> WholeState {
        self.server.whole(&self.model, self.server.engine.status().state.known())
    }

    fn state_without(&self, omitted: &OwnedEventId) -> WholeState {
        self.state().into_iter().filter(|(_, id)| id != omitted).collect()
    }

    /// A message of Mallory's with this depth and time, whose parent follows `fork` and is withheld.
    pub(super) fn bait(&mut self, fork: &[OwnedEventId], depth: u64, time: u32) -> OwnedEventId {
        let (model, version) = (&mut self.model, self.server.view().version());
        let withheld = model.add_after(message(MALLORY, "Withheld"), fork, &[]);
        let bait = model.sign_after(message(MALLORY, "Hello"), &[withheld], &[]);
        let bait = reissued(version, &bait, "depth", json!(depth));
        model.adopt(reissued(version, &bait, "origin_server_ts", json!(time)))
    }

    /// Mallory tells the state from before Bo's ban, and he is then demoted.
    fn with_a_stale_state(version: RoomVersion, fork: Fork) -> Self {
        let mut scene = Self::new(version);
        let before = scene.model.heads();
        let ban = [scene.hears(member(BO, SPAMMER, "ban"))];
        let (depth, time) = (scene.model[&ban[0]].event.depth(), scene.model.clock);
        let bait = match fork {
            Fork::True => scene.bait(&before, depth + 2, time + 20),
            Fork::Feigned => scene.bait(&ban, depth + 2, time + 20),
            Fork::FeignedAndBackdated => scene.bait(&ban, depth - 1, time - 5),
        };
        let Self { server, model } = &mut scene;
        server.push(model, &bait);
        server.is_told_state(model, &bait, &model[&ban[0]].before, "rogue");
        server.give_up_on_missing();
        let demotion = model.add_after(model.levels(FOUNDER, json!({})), &ban, &[]);
        server.push(model, &demotion);
        scene
    }

    /// Mallory follows her bait with a message that lacks no parent.
    fn hears_her_go_on(&mut self) {
        let Self { server, model } = self;
        let bait = model.order.iter().rfind(|id| model[*id].event.sender() == MALLORY).cloned();
        let next = model.add_after(message(MALLORY, "And more"), bait.as_slice(), &[]);
        server.push(model, &next);
    }

    fn hears_a_stranger(&mut self) {
        self.server.compare(&self.model, Trust::Stranger, |id| self.model[id].before.clone());
    }
}

/// Whether Mallory's branch is really from before the ban.
#[derive(Clone, Copy, Debug)]
enum Fork {
    True,
    Feigned,
    FeignedAndBackdated,
}

fn encryption() -> Draft {
    draft(BO, "m.room.encryption", Some(""), json!({"algorithm": "m.megolm.v1.aes-sha2"}))
}

/// Mallory's message follows a `withheld` event, and a branch that has lost, on which the room is closed and Cy's
/// join would not pass. Gives our state from before she tells the true state there.
fn hears_of_a_branch_that_has_lost(scene: &mut Scene, withheld: Draft) -> WholeState {
    let rule = |it| draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": it}));
    let fork = scene.model.heads();
    scene.hears(member("@cy:near", "@cy:near", "join"));
    let closing = scene.model.add_after(rule("invite"), &fork, &[]);
    let reopening = scene.model.add_after(rule("public"), std::slice::from_ref(&closing), &[]);
    [&closing, &reopening].iter().for_each(|id| scene.server.push(&scene.model, id));
    scene.hears(rule("knock"));
    let before = scene.state();
    let Scene { server, model } = scene;
    let withheld = model.add_after(withheld, &fork, &[]);
    let withheld = model.add_after(message(MALLORY, "Withheld too"), &[withheld], &[]);
    let bait = model.add_after(message(MALLORY, "Hello"), &[withheld, closing], &[]);
    server.store_outliers(model, model[&bait].before.values().cloned());
    server.push(model, &bait);
    server.hears_and_gives_up(model, &bait, &model[&bait].before, "rogue");
    before
}

#[test]
fn a_word_that_adds_nothing_to_a_known_parent_has_the_outcome_of_a_true_fork_from_there() {
    for version in RECENT_VERSIONS {
        let mut scene = Scene::new(version);

        hears_of_a_branch_that_has_lost(&mut scene, message(MALLORY, "Withheld"));
        scene.hears_her_go_on();

        assert!(scene.state() == scene.model.current(), "{version:?}");
    }
}

#[test]
fn a_word_that_adds_nothing_has_the_outcome_of_a_true_fork_though_nobody_builds_on_it() {
    for version in RECENT_VERSIONS {
        let mut scene = Scene::new(version);

        hears_of_a_branch_that_has_lost(&mut scene, message(MALLORY, "Withheld"));

        assert!(scene.state() == scene.model.current(), "{version:?}");
    }
}

#[test]
fn a_stale_state_undoes_no_ban_though_nobody_contradicts_it() {
    for version in RECENT_VERSIONS {
        let mut scene = Scene::with_a_stale_state(version, Fork::Feigned);
        let banned = scene.model.current();
        assert!(scene.state() == banned, "{version:?}");

        scene.server.engine.base.reauthorize_from(crate::LogIndex::start_of(1));
        scene.server.run();
        scene.server.restart();
        scene.server.merge_any_fork(&mut scene.model);
        scene.server.send(&mut scene.model, message(ADA, "Hello")).unwrap();

        assert!(scene.state() == banned, "{version:?}");
    }
}

#[test]
fn a_stale_state_undoes_no_ban_though_its_teller_builds_on_it() {
    let mut scene = Scene::with_a_stale_state(RoomVersion::V11, Fork::Feigned);

    scene.hears_her_go_on();

    assert!(scene.state() == scene.model.current());
}

fn follows_a_true_fork_behind_a_gap(is_built_on: bool) -> bool {
    RECENT_VERSIONS.into_iter().all(|version| {
        let mut scene = Scene::with_a_stale_state(version, Fork::True);
        is_built_on.then(|| scene.hears_her_go_on());
        scene.hears_a_stranger();
        has_or_flags(&mut scene.server, &scene.model, &scene.model.current())
    })
}

/// Such a fork has only messages, so no change waits.
#[test]
#[should_panic(expected = "known issue: a fork behind a gap neither counts nor flags")]
fn a_true_fork_behind_a_gap_undoes_the_ban_as_it_does_everywhere_or_flags_the_state() {
    let follows = follows_a_true_fork_behind_a_gap(true);
    assert!(follows, "known issue: a fork behind a gap neither counts nor flags");
}

#[test]
#[should_panic(expected = "known issue: a fork behind a gap neither counts nor flags")]
fn a_true_fork_behind_a_gap_undoes_the_ban_or_flags_the_state_though_nobody_builds_on_it() {
    let follows = follows_a_true_fork_behind_a_gap(false);
    assert!(follows, "known issue: a fork behind a gap neither counts nor flags");
}

#[test]
fn a_member_does_not_bring_back_a_ban_that_had_lost_before_the_gap() {
    for version in RECENT_VERSIONS {
        let mut scene = Scene::new(version);
        let (fork, stale) = (scene.model.heads(), scene.state());
        let ban = scene.hears(member(BO, SPAMMER, "ban"));
        let demotion = scene.model.add_after(scene.model.levels(FOUNDER, json!({})), &fork, &[]);
        let bait = scene.bait(&fork, 100, 10_000);
        let Scene { server, model } = &mut scene;
        [&demotion, &bait].iter().for_each(|id| server.push(model, id));
        server.hears_and_gives_up(model, &bait, &stale, "rogue");
        scene.hears_her_go_on();

        let Scene { server, model } = &mut scene;
        let lie = |id: &_| if id == bait { &model[&ban].after } else { &model[id].before }.clone();
        server.compare(model, Trust::Stranger, lie);

        assert!(scene.state() == scene.model.current(), "{version:?}");
    }
}

#[test]
fn a_new_moderator_undoes_nothing_by_omitting_it_and_kicking_its_sender() {
    for (version, has_own_levels) in RECENT_VERSIONS.into_iter().zip([false, true, false]) {
        let mut scene = Scene::new(version);
        let setting = scene.hears(encryption());
        scene.hears(scene.model.levels(FOUNDER, json!({BO: 50, MALLORY: 75})));
        let mut lie = scene.state_without(&setting);
        if has_own_levels {
            let levels = scene.model.levels(MALLORY, json!({BO: 51, MALLORY: 75}));
            let levels = scene.model.add(levels);
            lie.extend(scene.model.oracle.state_of([levels]));
        }
        let bait = scene.bait(&scene.model.heads(), 100, 10_000);
        let Scene { server, model } = &mut scene;
        server.store_outliers(model, lie.values().cloned());
        server.push(model, &bait);
        server.hears_and_gives_up(model, &bait, &lie, "rogue");

        let kick = model.add(member(MALLORY, BO, "leave"));
        server.push(model, &kick);

        assert!(scene.state().values().any(|id| *id == setting), "{version:?}");
        scene.server.fetch_all(&scene.model);
        assert!(scene.state() == scene.model.current(), "{version:?}");
    }
}

/// Mallory's message claims to be as old as can be, so every entry seems newer.
#[test]
fn a_lying_witness_takes_out_no_setting_whose_sender_has_left_or_is_kicked_afterwards() {
    for (version, has_left) in RECENT_VERSIONS.into_iter().flat_map(|v| [(v, true), (v, false)]) {
        let mut scene = Scene::new(version);
        let setting = scene.hears(encryption());
        let head = scene.hears(match has_left {
            true => member(BO, BO, "leave"),
            false => scene.model.levels(FOUNDER, json!({BO: 50, MALLORY: 75})),
        });
        let (truth, lie) = (scene.state(), scene.state_without(&setting));
        let bait = scene.bait(std::slice::from_ref(&head), 2, 1);
        let Scene { server, model } = &mut scene;
        let merge = model.add_after(message(MALLORY, "Both"), &[head, bait.clone()], &[]);
        [&merge, &bait].iter().for_each(|id| server.push(model, id));
        assert!(server.is_told_state(model, &bait, &truth, "rogue"));

        let word = |id: &_| if id == bait { &lie } else { &model[id].before }.clone();
        server.compare(model, Trust::Vouched, word);
        let kick = model.sign_after(member(MALLORY, BO, "leave"), std::slice::from_ref(&bait), &[]);
        let kick = model.adopt(reissued(version, &kick, "depth", json!(100)));
        server.push(model, &kick);

        assert!(scene.state().values().any(|id| *id == setting), "{version:?}, {has_left}");
    }
}

#[test]
fn a_moderator_from_before_our_join_undoes_nothing_older_by_omitting_it_and_kicking_its_sender() {
    for version in RECENT_VERSIONS {
        let mut model = Model::new(version, 1);
        [MALLORY, BO].iter().for_each(|user| _ = model.add(member(user, user, "join")));
        model.add(model.levels(FOUNDER, json!({BO: 50})));
        let setting = model.add(encryption());
        model.add(model.levels(FOUNDER, json!({BO: 50, MALLORY: 75})));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let mut scene = Scene { server, model };
        let (lie, bait) =
            (scene.state_without(&setting), scene.bait(&scene.model.heads(), 100, 10_000));
        let Scene { server, model } = &mut scene;
        server.push(model, &bait);
        server.hears_and_gives_up(model, &bait, &lie, "rogue");

        let kick = model.add(member(MALLORY, BO, "leave"));
        server.push(model, &kick);

        assert!(scene.state().values().any(|id| *id == setting), "{version:?}");
        scene.server.fetch_all(&scene.model);
        assert!(scene.state() == scene.model.current(), "{version:?}");
    }
}

#[test]
fn no_word_on_a_branch_behind_a_withheld_parent_undoes_a_ban_and_a_true_fork_counts_once_that_comes()
 {
    for (version, goes_on) in RECENT_VERSIONS.into_iter().flat_map(|v| [(v, true), (v, false)]) {
        for fork in [Fork::True, Fork::Feigned, Fork::FeignedAndBackdated] {
            let mut scene = Scene::with_a_stale_state(version, fork);
            let [withheld, bait, demotion] = scene.model.order.last_chunk().unwrap().clone();
            goes_on.then(|| scene.hears_her_go_on());

            scene.hears_a_stranger();
            let Scene { server, model } = &mut scene;
            server.hears_and_gives_up(model, &bait, &model[&bait].before, "hub");
            assert!(
                scene.state() == scene.model[&demotion].after,
                "{version:?}, {fork:?}, {goes_on}"
            );

            scene.server.push(&scene.model, &withheld);
            assert!(scene.state() == scene.model.current(), "{version:?}, {fork:?}, {goes_on}");
        }
    }
}
