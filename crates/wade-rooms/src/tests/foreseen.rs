//! What the room says of a message before it has taken it in.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{Draft, RoomVersion};

use super::{
    latecomers::ada_joins,
    model::{FOUNDER, Model, draft, member, message, redacted_copy, topic},
    server::Server,
};

const BEN: &str = "@ben:far";
const CLEO: &str = "@cleo:near";

struct Scene {
    model: Model,
    server: Server,
}

impl Scene {
    /// An open room, which Cleo and then Ben have joined.
    fn new(version: RoomVersion) -> Self {
        let mut model = Model::new(version, 1);
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let mut scene = Self { model, server };
        [CLEO, BEN].into_iter().for_each(|user| _ = scene.push(member(user, user, "join")));
        scene
    }

    fn push(&mut self, draft: Draft) -> OwnedEventId {
        let id = self.model.add(draft);
        self.server.push(&self.model, &id);
        id
    }

    fn foresees(&self, ids: &[&OwnedEventId]) -> bool {
        let messages = Vec::from_iter(ids.iter().map(|&id| self.model[id].event.clone()));
        self.server.view().will_give_to_every_member(&messages).unwrap()
    }
}

fn visibility(setting: &str) -> Draft {
    draft(FOUNDER, "m.room.history_visibility", Some(""), json!({ "history_visibility": setting }))
}

#[test]
fn a_newcomers_first_messages_are_foreseen_though_they_merge_a_branch_from_beside_its_join() {
    for version in [RoomVersion::V10, RoomVersion::V12] {
        let mut scene = Scene::new(version);
        let before_join = scene.model.order[scene.model.order.len() - 2].clone();
        let beside = scene.model.add_after(message(CLEO, "Meanwhile"), &[before_join], &[]);
        scene.server.push(&scene.model, &beside);
        let [first, second] = ["Hello", "Again"].map(|text| scene.model.add(message(BEN, text)));

        assert!(scene.foresees(&[&first]) && scene.foresees(&[&first, &second]));
        assert!(!scene.foresees(&[&second]) && !scene.foresees(&[&second, &first]));
        let stripped = redacted_copy(version, &scene.model[&first].event);
        assert!(!scene.server.view().will_give_to_every_member(&[stripped]).unwrap());
    }
}

#[test]
fn nothing_is_foreseen_behind_an_event_that_the_room_lacks() {
    let mut scene = Scene::new(RoomVersion::V12);
    let ban = scene.model.add(member(FOUNDER, CLEO, "ban"));
    let said = scene.model.add(message(BEN, "Now that she is gone"));
    assert!(!scene.foresees(&[&said]));

    scene.server.push(&scene.model, &ban);
    assert!(
        scene.foresees(&[&said])
            && !scene.server.view().status().destinations.contains("near".try_into().unwrap())
    );
}

#[test]
fn nothing_is_foreseen_in_a_closed_room_or_under_partial_state_and_no_change_of_state() {
    let invite_only = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    for closing in [visibility("joined"), invite_only] {
        let mut scene = Scene::new(RoomVersion::V12);
        scene.push(closing);
        let said = scene.model.add(message(BEN, "Hello"));
        assert!(!scene.foresees(&[&said]));
    }

    let mut scene = Scene::new(RoomVersion::V12);
    let name = scene.model.add(draft(BEN, "m.room.name", Some(""), json!({ "name": "Ben's" })));
    assert!(!scene.foresees(&[&name]));

    let mut model = Model::new(RoomVersion::V12, 1);
    let mut scene = Scene { server: ada_joins(&mut model), model };
    scene.push(member(BEN, BEN, "join"));
    let said = scene.model.add(message(BEN, "Hello"));
    assert!(!scene.foresees(&[&said]));
}

#[test]
fn whatever_is_foreseen_on_any_parents_is_then_accepted_and_given_to_every_member() {
    let (mut foreseen, mut refused) = (0, 0);
    for seed in 0..40 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut scene = Scene::new([RoomVersion::V10, RoomVersion::V12][seed as usize % 2]);
        let oldest = scene.model.order.len() - 2;
        for step in 0..25 {
            let known = &scene.model.order[oldest.max(scene.model.order.len().saturating_sub(5))..];
            let count = rng.random_range(1..3);
            let parents = Vec::from_iter(known.sample(rng, count).cloned());
            let user = *[BEN, CLEO].choose(rng).unwrap();
            let draft = match rng.random_range(0..24) {
                0 => member(FOUNDER, user, "ban"),
                1 => member(FOUNDER, user, "leave"),
                2 | 3 => member(user, user, "join"),
                4 => scene.model.levels(FOUNDER, json!({ user: -1 })),
                5 => scene.model.levels(FOUNDER, json!({})),
                6 if step > 15 => visibility("joined"),
                7 => topic(FOUNDER, "Something else"),
                _ => message(user, "Hello"),
            };
            // It cites what the present state has, which need not be what its parents have.
            let cited =
                Vec::from_iter(scene.model.current().into_values().filter(|_| step % 3 == 0));
            let id = scene.model.add_after(draft, &parents, &cited);
            let (is_foreseen, members) =
                (scene.foresees(&[&id]), scene.server.view().status().destinations.clone());

            scene.server.push(&scene.model, &id);

            let view = scene.server.view();
            let event = view.find(&id).unwrap().unwrap();
            let is_refused = view.meta(event.index).unwrap().is_rejected();
            if is_foreseen {
                assert!(!is_refused, "seed {seed}, step {step}");
                let news = view.news(event).unwrap();
                let is_given = |server| view.news_for(server, &news).unwrap().is_some();
                assert!(members.servers().all(|it| is_given(it)), "seed {seed}, step {step}");
            }
            (foreseen, refused) =
                (foreseen + usize::from(is_foreseen), refused + usize::from(is_refused));
        }
    }
    assert!(foreseen > 100 && refused > 50, "{foreseen} {refused}");
}
