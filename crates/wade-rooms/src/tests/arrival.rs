//! `converge`: the state is a function of the events held.

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use super::{for_seeds, random, server::Server};
use crate::Display;

#[test]
fn any_arrival_order_gives_the_verdicts_and_state_of_whole_state_resolution() {
    for_seeds(300, |store, seed| {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut model = random::room(rng, seed);
        for _ in 0..40 {
            random::grow(&mut model, rng, 0);
        }
        let mut server = Server::founding(store, "watcher", &model);
        let mut order = model.order.clone();
        order.shuffle(rng);
        for id in order {
            server.push(&model, &id);
            match rng.random_range(0..30) {
                0 => server.restart(),
                1 => server.fetch_all(&model),
                _ => {}
            }
        }
        server.fetch_all(&model);
        server.assert_agrees(&model);

        let shown = server.shown(Display::Live);
        for (at, id) in shown.iter().enumerate() {
            assert!(model[id].accepted);
            let is_later = |parent| shown[at..].contains(parent);
            assert!(!model[id].event.prev_events().iter().any(is_later));
        }
    });
}
