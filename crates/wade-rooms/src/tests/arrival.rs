//! `converge`: the state is a function of the stored events.

use rand::{RngExt, seq::SliceRandom};

use super::{
    cases::{Case, for_seeds},
    random,
    server::{Server, Urgency},
};
use crate::Display;

#[test]
fn any_arrival_order_gives_the_verdicts_and_state_of_whole_state_resolution() {
    for_seeds(1500, arrive_in_any_order);
}

pub(super) fn arrive_in_any_order(case: &Case) {
    let (store, rng) = (&case.store, &mut case.rng());
    let mut model = random::room(case);
    for mut rng in case.steps(40) {
        random::grow(&mut model, &mut rng, 0);
    }
    let mut server = Server::founding(store, "watcher", &model);
    server.urgency = [Urgency::UntilIdle, Urgency::OneTurn][rng.random_range(0..2)];
    let mut order = model.order.clone();
    order.extend(model.order.iter().filter(|_| rng.random_bool(0.3)).cloned());
    order.shuffle(rng);
    for (at, id) in order.iter().enumerate() {
        // Of two copies of an event, the first is redacted.
        if order[at + 1..].contains(id) {
            server.push_redacted(&model, id);
        } else {
            server.push(&model, id);
        }
        match rng.random_range(0..30) {
            0 => server.restart(),
            1 => server.fetch_all(&model),
            2..10 => server.take_a_turn(),
            _ => {}
        }
    }
    server.resync(&model);
    server.assert_agrees(&model);

    let shown = server.shown(Display::Live);
    for (at, id) in shown.iter().enumerate() {
        assert!(model[id].accepted);
        let is_later = |parent| shown[at..].contains(parent);
        assert!(!model[id].event.prev_events().iter().any(is_later));
    }
}
