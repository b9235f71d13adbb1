//! A member without power tells a state that has both the loser of a race and its winner.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{RoomVersion, Trust};

use super::{
    latecomers::MALLORY,
    model::{FOUNDER, RECENT_VERSIONS, draft, member, message},
    oracle::WholeState,
    stale_states::{BO, SPAMMER, Scene},
};
use crate::scratch::Scratch;

/// Bo promotes Mallory while the founder bans him. We have the promotion, and a message of Mallory's
/// whose parent is withheld.
struct Race {
    scene: Scene,
    promotion: OwnedEventId,
    ban: OwnedEventId,
    bait: OwnedEventId,
}

impl Race {
    fn new(version: RoomVersion) -> Self {
        let mut scene = Scene::new(version);
        let fork = scene.model.heads();
        let promotion = scene.hears(scene.model.levels(BO, json!({BO: 50, MALLORY: 50})));
        let ban = scene.model.add_after(member(FOUNDER, BO, "ban"), &fork, &[]);
        let bait = scene.bait(&fork, 100, 10_000);
        scene.server.push(&scene.model, &bait);
        Self { scene, promotion, ban, bait }
    }

    /// The state at the fork, with these events.
    fn state_with(&self, events: &[&OwnedEventId]) -> WholeState {
        let mut state = self.scene.model[&self.ban].before.clone();
        state.extend(self.scene.model.oracle.state_of(events.iter().copied().cloned()));
        state
    }

    /// Mallory tells `state`, and then the ban reaches us.
    fn is_told(&mut self, state: &WholeState) {
        let Scene { server, model } = &mut self.scene;
        assert!(server.is_told_state(model, &self.bait, state, "rogue"));
        server.push(model, &self.ban);
    }

    fn ends_as_elsewhere(mut self) -> bool {
        let Scene { server, model } = &mut self.scene;
        let merge = model.add_after(message(FOUNDER, "Both"), &[self.promotion, self.ban], &[]);
        server.push(model, &merge);
        self.scene.state() == self.scene.model.current()
    }
}

#[test]
fn a_member_does_not_regain_power_by_adding_to_a_supplied_state_what_had_defeated_it() {
    for (version, is_stale) in RECENT_VERSIONS.into_iter().flat_map(|v| [(v, true), (v, false)]) {
        let mut race = Race::new(version);
        let first = if is_stale { vec![] } else { vec![&race.promotion] };
        let (first, lie) =
            (race.state_with(&first), race.state_with(&[&race.promotion, &race.ban]));
        race.is_told(&first);

        let Scene { server, model } = &mut race.scene;
        let word = |id: &_| if id == race.bait { &lie } else { &model[id].before }.clone();
        server.compare(model, Trust::Stranger, word);

        assert!(race.ends_as_elsewhere(), "{version:?}, {is_stale}");
    }
}

#[test]
fn a_member_keeps_no_loser_by_telling_it_with_its_winner_before_that_has_reached_us() {
    let mut race = Race::new(RoomVersion::V12);

    race.is_told(&race.state_with(&[&race.promotion, &race.ban]));

    assert!(race.ends_as_elsewhere());
}

/// During a gap somebody joins, and Bo closes the room and is demoted. Mallory's state omits the demotion.
/// Bo closes the room on our branch too, so that the join loses until we learn of the demotion.
fn is_corrected_by_an_honest_member(version: RoomVersion) -> bool {
    let rule = |by, rule| draft(by, "m.room.join_rules", Some(""), json!({"join_rule": rule}));
    let mut scene = Scene::new(version);
    let fork = scene.model.heads();
    scene.model.add(member("@cy:far", "@cy:far", "join"));
    scene.model.add(rule(FOUNDER, "public"));
    scene.model.add(rule(BO, "invite"));
    let stale = scene.model.current();
    let demotion = scene.model.add(scene.model.levels(FOUNDER, json!({})));
    let bait = scene.bait(&[demotion], 100, 10_000);
    let Scene { server, model } = &mut scene;
    server.store_outliers(model, model[&bait].event.authorizers(version));
    server.push(model, &bait);
    assert!(server.is_told_state(model, &bait, &stale, "rogue"));
    let closing = model.add_after(rule(BO, "invite"), &fork, &[]);
    server.push(model, &closing);

    server.compare(model, Trust::Stranger, |id| model[id].before.clone());

    scene.state() == scene.model.current()
}

#[test]
fn an_honest_member_adds_a_demotion_that_lets_a_join_count_again() {
    assert!(RECENT_VERSIONS.into_iter().all(is_corrected_by_an_honest_member));
}

/// The kick loses to Bo's new name, since the room is still public when that is judged. In a
/// resolution with Mallory's state the closing is in no conflict, and so keeps him out.
#[test]
fn before_version_12_a_member_does_not_bring_back_a_kick_that_has_lost() {
    let mut scene = Scene::new(RoomVersion::V11);
    let (fork, mut lie) = (scene.model.heads(), scene.state());
    scene.hears(member(BO, BO, "join"));
    let closing = draft(BO, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    let closing = scene.hears(closing);
    let kick = scene.model.add_after(member(FOUNDER, BO, "leave"), &fork, &[]);
    let bait = scene.bait(&fork, 100, 10_000);
    let Scene { server, model } = &mut scene;
    [&kick, &bait].iter().for_each(|id| server.push(model, id));
    assert!(server.is_told_state(model, &bait, &lie, "rogue"));
    let both = [closing, kick];
    lie.extend(model.oracle.state_of(both.clone()));

    let word = |id: &_| if id == bait { &lie } else { &model[id].before }.clone();
    server.compare(model, Trust::Stranger, word);
    let merge = model.add_after(message(FOUNDER, "Both"), &both, &[]);
    server.push(model, &merge);

    let agrees = scene.state() == scene.model.current();
    scene.server.resync(&scene.model);
    assert!(scene.state() == scene.model.current(), "it ends when the gap is filled");
    assert!(agrees);
}

#[test]
fn a_witnesses_word_takes_out_what_a_members_word_has_brought_in() {
    let mut scene = Scene::new(RoomVersion::V12);
    let (fork, truth) = (scene.model.heads(), scene.state());
    let unsent = scene.model.add(member("@eve:rogue", "@eve:rogue", "join"));
    let bait = scene.bait(&fork, 100, 10_000);
    let Scene { server, model } = &mut scene;
    server.push(model, &bait);
    assert!(server.is_told_state(model, &bait, &model[&unsent].after, "rogue"));
    assert!(scene.state() != truth);

    scene.server.ask_a_witness(&scene.model);

    assert!(scene.state() == truth);
}

#[test]
fn a_change_is_no_loser_to_the_demotion_that_follows_it_though_a_member_adds_an_older_entry() {
    for version in RECENT_VERSIONS {
        let mut scene = Scene::new(version);
        let stale = scene.hears(member(MALLORY, MALLORY, "join"));
        let ban = scene.hears(member(BO, SPAMMER, "ban"));
        scene.hears(scene.model.levels(FOUNDER, json!({})));
        let told = scene.state();
        scene.hears(member(MALLORY, MALLORY, "join"));
        let Scene { server, model } = &mut scene;
        let (told, ours) = (server.make_state(model, &told), server.engine.status().state.known());
        server.run();

        let view = server.view();
        let scratch = &mut Scratch::over(server.engine.cache());
        let kept = view.without_losers(scratch, told, ours).unwrap();

        assert!(
            [stale, ban].iter().all(|id| server.whole(model, told).values().any(|it| it == id))
        );
        assert_eq!(kept, told, "{version:?}");
    }
}

fn drops_a_loser_behind_later_states(count: u64) -> bool {
    let mut race = Race::new(RoomVersion::V11);
    let (truth, lie) = (race.state_with(&[]), race.state_with(&[&race.promotion, &race.ban]));
    let scene = &mut race.scene;
    let fork = [scene.model.order[scene.model.number(&race.promotion) - 1].clone()];
    assert!(scene.server.is_told_state(&scene.model, &race.bait, &lie, "rogue"));
    for _ in 0..count {
        let later = scene.bait(&fork, 100, 10_000);
        scene.server.push(&scene.model, &later);
        assert!(scene.server.is_told_state(&scene.model, &later, &truth, "rogue"));
    }

    scene.server.push(&scene.model, &race.ban);

    let view = scene.server.view();
    let bait = view.find(&race.bait).unwrap().unwrap();
    let told = view.meta(bait.index).unwrap().supplied_state.unwrap();
    scene.server.whole(&scene.model, told).values().all(|id| *id != race.promotion)
}

#[test]
fn a_member_keeps_no_loser_by_telling_many_more_states_before_its_winner_reaches_us() {
    assert!(drops_a_loser_behind_later_states(8));
    assert!(drops_a_loser_behind_later_states(16), "a loser stays in an older told state");
}
