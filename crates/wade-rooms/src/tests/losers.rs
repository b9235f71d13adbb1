//! A member without power tells a state that has both the loser of a race and its winner.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{RoomVersion, Trust};

use super::{
    latecomers::MALLORY,
    model::{FOUNDER, RECENT_VERSIONS, member, message},
    oracle::WholeState,
    stale_states::{BO, Scene},
};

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
#[should_panic(expected = "known issue: a member who sees a race first keeps its loser")]
fn nor_by_telling_both_before_the_winner_has_reached_us() {
    let mut race = Race::new(RoomVersion::V12);

    race.is_told(&race.state_with(&[&race.promotion, &race.ban]));

    assert!(
        race.ends_as_elsewhere(),
        "known issue: a member who sees a race first keeps its loser"
    );
}
