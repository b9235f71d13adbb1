//! Servers that take a member's word behind an invented parent, each at its own moment, end with one state.

use rand::{RngExt, seq::IndexedRandom};
use ruma::OwnedEventId;
use wade_graph::Trust;

use super::{
    cases::{Case, for_seeds},
    latecomers::MALLORY,
    model::{FOUNDER, Model, member, message},
    oracle::WholeState,
    random::{any_draft, room},
    server::Server,
};

/// Adds up to `count` events that their states allow. Each follows some of the `heads`, and a few race.
fn go_on(case: &Case, model: &mut Model, heads: &mut Vec<OwnedEventId>, count: u32) {
    for mut rng in case.steps(count) {
        let one = heads.choose(&mut rng).unwrap().clone();
        let parents = match rng.random_range(0..10) {
            0 if model[&one].event.sender() != MALLORY => model[&one].event.prev_events().to_vec(),
            1 | 2 => vec![one],
            _ => heads.clone(),
        };
        let id = model.add_after(any_draft(model, &mut rng), &parents, &[]);
        if model[&id].accepted {
            heads.retain(|head| !parents.contains(head));
            heads.push(id);
        }
    }
}

fn state_before(server: &Server, model: &Model, id: &OwnedEventId) -> WholeState {
    let view = server.view();
    let meta = view.meta(view.find(id).unwrap().unwrap().index).unwrap();
    server.whole(model, meta.supplied_state.unwrap())
}

/// A random room, and a message of Mallory's with the parent that she withholds. `None` if she cannot join.
fn room_with_bait(case: &Case) -> Option<Scene> {
    let mut model = room(case);
    let mut heads = vec![model.add(member(MALLORY, MALLORY, "join"))];
    if !model[&heads[0]].accepted {
        return None;
    }
    go_on(case, &mut model, &mut heads, 5);
    let withheld = model.add_after(message(MALLORY, "Withheld"), &heads, &[]);
    let mut parents = vec![withheld.clone()];
    if case.seed % 2 == 1 {
        // Its other parent ends a side branch, which the room merges later.
        let mut side = heads.clone();
        go_on(case, &mut model, &mut side, 6);
        parents.push(side[side.len() - 1].clone());
        go_on(case, &mut model, &mut heads, 12);
        side.retain(|it| !heads.contains(it));
        heads.extend(side);
    }
    let bait = model.add_after(message(MALLORY, "Hello"), &parents, &[]);
    go_on(case, &mut model, &mut heads, 20);
    heads.push(bait.clone());
    go_on(case, &mut model, &mut heads, 10);
    model.add_after(message(FOUNDER, "All together"), &heads, &[]);
    Some(Scene { model, withheld, bait })
}

struct Scene {
    model: Model,
    withheld: OwnedEventId,
    bait: OwnedEventId,
}

impl Scene {
    /// A server that gets every other event, and is told `word` at a random moment.
    fn server(&self, case: &Case, name: &str, word: &WholeState) -> Server {
        let Self { model, withheld, bait } = self;
        let (start, share) = (model.number(bait), case.rng().random_range(0..100));
        let moment = start + (model.order.len() - start) * share / 100;
        let mut server = Server::founding(&Case::chosen(0, &[]).store, name, model);
        for (number, id) in model.order.iter().enumerate().filter(|(_, id)| *id != withheld) {
            server.push(model, id);
            if number == moment {
                assert!(server.is_told_state(model, bait, word, "rogue"));
            }
        }
        server
    }

    fn hear_each_other(&self, servers: &mut [Server; 3]) {
        for (hearer, teller) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)].repeat(2) {
            let word = state_before(&servers[teller], &self.model, &self.bait);
            servers[hearer].compare(&self.model, Trust::Stranger, |_| word.clone());
        }
    }

    fn assert_agreement(&self, servers: [Server; 3]) {
        let model = &self.model;
        let states =
            servers.map(|it| model.numbers(&it.whole(model, it.engine.status().state.known())));
        assert!(states.iter().all(|it| *it == states[0]), "they differ, {states:?}");
    }
}

/// Three servers are told one stale state at random moments, and then hear each other.
fn assert_agreement(case: &Case) {
    let Some(scene) = room_with_bait(case) else { return };
    let word = &scene.model[&scene.bait].before;
    let mut servers = ["one", "two", "three"].map(|name| scene.server(case, name, word));

    scene.hear_each_other(&mut servers);

    scene.assert_agreement(servers);
}

#[test]
fn servers_that_take_a_stale_state_at_different_moments_agree_once_they_have_heard_each_other() {
    for_seeds(40, assert_agreement);
}

#[test]
fn servers_that_are_told_different_states_agree_once_they_have_heard_the_founders_server() {
    for_seeds(40, |case| {
        let Some(scene) = room_with_bait(case) else { return };
        let Scene { model, bait, .. } = &scene;
        let mut servers = ["one", "two", "three"].map(|name| {
            let any = model.order[9..=model.number(bait)].choose(&mut case.rng()).unwrap();
            scene.server(case, name, &model[any].before)
        });
        scene.hear_each_other(&mut servers);

        let word = state_before(&servers[0], model, bait);
        servers[1..]
            .iter_mut()
            .for_each(|it| _ = it.adopts_state(model, bait, &word, "hub", Trust::Vouched));

        scene.assert_agreement(servers);
    });
}

#[test]
fn servers_agree_though_a_stale_state_has_brought_back_the_loser_of_a_race() {
    assert_agreement(&Case::chosen(61, &[]));
}
