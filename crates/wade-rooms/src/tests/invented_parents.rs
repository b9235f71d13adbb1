//! Servers that give up on a withheld parent, each at its own moment and told its own lie, end with one state.

use rand::{RngExt, seq::IndexedRandom};
use ruma::OwnedEventId;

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
    /// A server that gets every other event. At a random moment it is told a random state, and gives up.
    fn server(&self, case: &Case, name: &str) -> Server {
        let Self { model, withheld, bait } = self;
        let (start, share) = (model.number(bait), case.rng().random_range(0..100));
        let moment = start + (model.order.len() - start) * share / 100;
        let lie = &model[model.order[9..=start].choose(&mut case.rng()).unwrap()].before;
        let mut server = Server::founding(&Case::chosen(0, &[]).store, name, model);
        for (number, id) in model.order.iter().enumerate().filter(|(_, id)| *id != withheld) {
            server.push(model, id);
            if number == moment {
                assert!(!server.is_told_state(model, bait, lie, "rogue"));
                server.give_up_on_missing();
            }
        }
        if case.rng().random() {
            server.restart();
            server.give_up_on_missing();
        }
        server
    }

    /// The state before each event that has a way back without the withheld one, by the oracle's resolution.
    fn assert_derived(&self, server: &Server) {
        let (model, view) = (&self.model, server.view());
        let result = |id: &OwnedEventId| {
            view.find(id).unwrap().and_then(|it| view.meta(it.index).unwrap().under_full_state)
        };
        for id in model.order[1..].iter().filter(|&id| *id != self.withheld) {
            let parents = model[id].event.prev_events().iter().filter_map(result);
            let states: Vec<WholeState> = parents.map(|it| server.whole(model, it.after)).collect();
            let before = result(id).map(|it| server.whole(model, it.before));
            // What fails its own auth events gets no work done for it.
            if before.is_none() && !model[id].accepted {
                continue;
            }
            let expected =
                (!states.is_empty()).then(|| model.oracle.resolve(states.iter().collect()));
            assert!(before == expected, "before {}", model.number(id));
        }
    }
}

#[test]
fn servers_that_are_told_different_states_at_different_moments_derive_the_same_ones() {
    for_seeds(80, |case| {
        let Some(scene) = room_with_bait(case) else { return };
        let model = &scene.model;

        let mut servers = ["one", "two", "three"].map(|name| scene.server(case, name));

        servers.iter().for_each(|server| scene.assert_derived(server));
        assert!(servers.iter().all(|it| !it.engine.status().is_interim()));
        let states = servers
            .each_ref()
            .map(|it| model.numbers(&it.whole(model, it.engine.status().state.known())));
        assert!(states.iter().all(|it| *it == states[0]), "they differ, {states:?}");
        for server in &mut servers {
            server.push(model, &scene.withheld);
            server.assert_agrees(model);
        }
    });
}
