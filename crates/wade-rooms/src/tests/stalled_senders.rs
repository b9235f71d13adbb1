//! A busy room goes on cheaply and rightly while the keys of some of its senders cannot be had.

use std::collections::BTreeSet;

use rand::{
    RngExt, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use ruma::OwnedEventId;
use wade_graph::{EventHash, EventIndex, Graph};

use super::{
    latecomers::MALLORY,
    model::{FOUNDER, Model, member, message},
    returns::under_full_state,
    server::Server,
};
use crate::{KeySearch, LogIndex, NeededAs};

const WIDTH: usize = 8;
const PARENTS: usize = 6;

/// A wide graph, in which every third event or so is a message whose key stalls.
struct Storm {
    server: Server,
    model: Model,
    held: Vec<OwnedEventId>,
    keyless: Vec<OwnedEventId>,
}

impl Storm {
    fn new(seed: u64, generations: usize) -> Self {
        let ((server, mut model, mut last), mut rng) =
            (under_full_state(), StdRng::seed_from_u64(seed));
        let (mut held, mut keyless) = (Vec::new(), Vec::new());
        for _ in 0..generations {
            let earlier = std::mem::take(&mut last);
            for _ in 0..WIDTH {
                let user = format!("@guest{}:far", model.order.len());
                let (draft, list) = match rng.random_range(0..12) {
                    0 => (member(&user, &user, "join"), &mut held),
                    1..5 => (message(MALLORY, "Stalled"), &mut keyless),
                    _ => (message(FOUNDER, "Hello"), &mut held),
                };
                let parents = Vec::from_iter(earlier.sample(&mut rng, PARENTS).cloned());
                last.push(model.add_after(draft, &parents, &[]));
                list.extend(last.last().cloned());
            }
        }
        held.push(model.add(message(FOUNDER, "All of them")));
        Self { server, model, held, keyless }
    }

    /// Pushes what verifies, and says of each event that the room then asks for that it has no key.
    fn play(&mut self) {
        let mut told = BTreeSet::new();
        for id in &self.held {
            self.server.push(&self.model, id);
            while let Some((parent, _)) = (self.server.engine.status().missing.iter())
                .find(|(id, it)| it.needed_as == NeededAs::Parent && told.insert((*id).clone()))
            {
                self.server.lacks_key_for(&self.model, parent, KeySearch::Failed);
            }
            assert_eq!(self.server.engine.base.pending.len(), 0);
        }
    }

    #[track_caller]
    fn assert_states_are_true(&self) {
        let Self { server, model, held, .. } = self;
        for id in held {
            assert!(
                server.known_before(model, id).as_ref() == Some(&model[id].before),
                "{}",
                model.number(id)
            );
        }
        assert_eq!(server.view().head_ids(10).unwrap(), model.heads());
    }

    fn bridges(&self) -> BTreeSet<(EventHash, EventIndex)> {
        self.server.engine.base.evidence.bridges.0.clone()
    }
}

#[test]
fn a_bridge_in_a_wide_graph_passes_only_the_keyless_events_near_it() {
    let mut storm = Storm::new(1, 40);

    storm.play();

    storm.assert_states_are_true();
    let (passed, events) = (storm.bridges().len(), storm.held.len());
    assert!(passed < events * PARENTS, "{events} events have passed {passed}");
}

#[test]
fn states_behind_keyless_messages_stay_true_in_whichever_order_the_keys_come() {
    for seed in 0..4 {
        let mut storm = Storm::new(seed, 12);
        storm.play();
        storm.keyless.shuffle(&mut StdRng::seed_from_u64(seed));

        for some in storm.keyless.clone().chunks(8) {
            some.iter().for_each(|id| storm.server.push(&storm.model, id));
            storm.server.engine.base.reauthorize_from(LogIndex::start_of(1));
            storm.server.run();
            storm.server.restart();
            storm.assert_states_are_true();
        }

        storm.server.assert_agrees(&storm.model);
        assert_eq!(storm.server.engine.base.pending.len(), 0);
    }
}

#[test]
fn each_event_of_a_backlog_behind_keyless_ones_waits_only_for_its_own_parents() {
    let Storm { mut server, model, held, keyless } = Storm::new(1, 30);

    // The first has not been seen, so all that descends from it has to wait.
    held.iter().for_each(|id| server.push(&model, id));
    keyless[1..].iter().rev().for_each(|id| server.lacks_key_for(&model, id, KeySearch::Failed));

    let pending = &server.engine.base.pending;
    assert!(pending.len() > held.len() / 2);
    let awaited = pending.addresses_of_awaited_ids().len();
    assert!(awaited < 2 * PARENTS * pending.len(), "{} events wait for {awaited}", pending.len());
}

#[test]
fn what_only_a_keyless_event_cites_is_sought_while_its_child_waits_for_another_parent() {
    let (mut server, mut model, fork) = under_full_state();
    let [late, hidden] =
        ["Late", "Hidden"].map(|it| model.add_after(message(FOUNDER, it), &fork, &[]));
    let keyless = model.add_after(message(MALLORY, "Stalled"), std::slice::from_ref(&hidden), &[]);
    let child = model.add_after(message(FOUNDER, "Both"), &[late, keyless.clone()], &[]);
    server.push(&model, &child);

    server.lacks_key_for(&model, &keyless, KeySearch::Failed);

    assert!(server.engine.status().missing.contains_key(&hidden));
}

#[test]
fn bridges_are_saved_as_they_come_and_the_whole_list_is_not_written_again() {
    let mut storm = Storm::new(1, 20);
    storm.play();
    let (bridges, view) = (storm.bridges(), storm.server.view());
    let whole: Option<BTreeSet<(EventHash, EventIndex)>> =
        view.store().room_field(view.number(), "bridges").unwrap();
    assert!(bridges.len() > 256 && whole.unwrap_or_default().is_empty());

    storm.server.restart();
    assert_eq!(storm.bridges(), bridges);

    // What is taken off the list does not come back from its piece.
    let last = view.event(bridges.iter().map(|&(_, child)| child).max().unwrap()).unwrap();
    storm.server.engine.told().forget_bridge(&last);
    storm.server.run();
    let rest = storm.bridges();
    storm.server.restart();
    assert!(rest.len() < bridges.len());
    assert_eq!(storm.bridges(), rest);
}

#[test]
fn the_depth_of_a_keyless_event_follows_from_its_parents() {
    let mut storm = Storm::new(1, 10);
    storm.play();
    let Storm { mut server, mut model, keyless, .. } = storm;
    let unseen = model.add(message(MALLORY, "Unseen"));
    let mut depth_of =
        |ids: &[OwnedEventId]| server.engine.base.greatest_depth_of_passed(ids).unwrap();

    for some in keyless.chunks(3) {
        assert_eq!(depth_of(some), some.iter().map(|id| model[id].event.depth()).max());
    }
    assert_eq!(depth_of(&[keyless[0].clone(), unseen]), None);
}
