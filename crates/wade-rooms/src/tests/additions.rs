//! What peers have added to a supplied state is undone only once they have all taken it back.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{EventHash, EventIndex};

use super::{
    latecomers::{ada_joins, chatter, room},
    model::{FOUNDER, Model, draft, topic},
    server::Server,
};
use crate::StateIds;

/// The server `one` has put a later topic into the state at Ada's join.
struct Scene {
    server: Server,
    model: Model,
    at: EventIndex,
    /// The true topic of that state, and the later one.
    topics: [OwnedEventId; 2],
}

impl Scene {
    fn new() -> Self {
        let mut model = room();
        let first = model.add(topic(FOUNDER, "Soldering"));
        chatter(&mut model);
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let second = model.add(topic(FOUNDER, "Welding"));
        server.push(&model, &second);
        let at = server.view().events_with_supplied_state().unwrap().remove(0);
        let old = server.view().meta(at.index).unwrap().supplied_state.unwrap();
        let mut mistake = model[at.id()].before.clone();
        mistake.extend(model.oracle.state_of([second.clone()]));
        let new = server.make_state(&model, &mistake);
        assert!(server.engine.replace_supplied_state(at.index, old, new).unwrap());
        server.engine.record_additions(at.index, "one".try_into().unwrap(), old, new).unwrap();
        server.run();
        server.restart();
        Self { server, model, at: at.index, topics: [first, second] }
    }

    fn word(&self, topic: usize) -> StateIds {
        StateIds::Whole(EventHash::of(&self.topics[topic]).into_iter().collect())
    }

    /// `teller` tells that state with one of the topics. Gives the one that it then has.
    fn hear(&mut self, teller: &str, topic: usize) -> Option<usize> {
        let (word, teller) = (self.word(topic), teller.try_into().unwrap());
        self.server
            .engine
            .review_additions(self.at, teller, |graph, it| word.has(graph, it))
            .unwrap();
        self.server.run();
        let state = self.server.view().state_before(self.at).unwrap().known().unwrap();
        let state = self.server.whole(&self.model, state.known());
        self.topics.iter().position(|topic| state.values().any(|id| id == topic))
    }
}

#[test]
fn an_addition_is_undone_by_the_server_that_made_it_and_by_no_other() {
    let mut scene = Scene::new();
    assert_eq!(scene.hear("other", 0), Some(1));
    assert_eq!(scene.hear("one", 0), Some(0));
}

#[test]
fn an_addition_stays_while_a_second_server_tells_it_there_or_at_a_descendant() {
    for is_at_a_descendant in [false, true] {
        let mut scene = Scene::new();
        if is_at_a_descendant {
            let word = scene.word(1);
            scene
                .server
                .engine
                .confirm_additions("other".try_into().unwrap(), |graph, it| word.has(graph, it))
                .unwrap();
        } else {
            scene.hear("other", 1);
        }
        assert_eq!(scene.hear("one", 0), Some(1));
        assert_eq!(scene.hear("other", 0), Some(0));
    }
}

/// Whether the state is the true one after `one` has added `count` entries, and then told it without them.
fn takes_back(count: usize) -> bool {
    let mut scene = Scene::new();
    assert_eq!(scene.hear("one", 0), Some(0));
    let Scene { server, model, at, .. } = &mut scene;
    let supplied = |server: &Server, at| server.view().meta(at).unwrap().supplied_state.unwrap();
    let (old, fork) = (supplied(server, *at), model.heads());
    let truth = server.whole(model, old);
    let note = |key: usize| draft(FOUNDER, "org.example.note", Some(&key.to_string()), json!({}));
    let added = Vec::from_iter((0..count).map(|key| model.add_after(note(key), &fork, &[])));
    let mut mistake = truth.clone();
    mistake.extend(model.oracle.state_of(added));
    let new = server.make_state(model, &mistake);
    assert!(server.engine.replace_supplied_state(*at, old, new).unwrap());
    server.engine.record_additions(*at, "one".try_into().unwrap(), old, new).unwrap();
    server.run();

    scene.hear("one", 0);

    scene.server.whole(&scene.model, supplied(&scene.server, scene.at)) == truth
}

#[test]
fn a_server_takes_back_all_its_additions_however_many() {
    assert!(takes_back(10));
    assert!(takes_back(1025), "an addition cannot be taken back");
}
