//! A state that was assembled from a peer's list is kept only while it would be assembled the same.

use wade_graph::{Listed, Trust};

use super::{
    history_states::visibility,
    latecomers::{MALLORY, ada_joins, chatter, room},
    model::{FOUNDER, Model, member, message, topic},
    server::Server,
};
use crate::Credence;

fn a_newcomer() -> (Server, Model) {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    (server, model)
}

fn ends_the_epoch(server: &mut Server, change: impl FnOnce(&mut Server)) -> bool {
    let before = server.engine.status().state_epoch;
    change(server);
    server.engine.status().state_epoch != before
}

#[test]
fn an_epoch_outlasts_news_but_not_a_reload_or_a_sweep() {
    let (mut server, mut model) = a_newcomer();
    let news = model.add(topic(MALLORY, "Soldering"));

    assert!(!ends_the_epoch(&mut server, |server| server.push(&model, &news)));
    assert!(ends_the_epoch(&mut server, Server::restart));
    assert!(ends_the_epoch(&mut server, |server| server.engine.forget_states()));
}

/// The key may come at any moment, and nothing tells the room of it.
#[test]
fn a_state_that_goes_without_an_event_for_want_of_its_key_is_never_kept() {
    let (mut server, mut model) = a_newcomer();
    let keyless = model.add(visibility("joined"));
    let event = &model[&keyless].event;
    let listed = Listed { hash: event.hash(), slot: event.slot().unwrap(), membership: None };

    for _ in 0..2 {
        let events = vec![(listed, Credence::None)];
        assert!(ends_the_epoch(&mut server, |server| server.engine.judge().go_on_without(events)));
    }
}

/// A state leaves out the events that we reject.
#[test]
fn an_epoch_ends_when_a_verdict_changes() {
    let (mut server, mut model) = a_newcomer();
    model.add(message(FOUNDER, "Nobody serves this"));
    let join = model.add(member("@bo:far", "@bo:far", "join"));
    server.push(&model, &join);
    server.store_outliers(&model, [join.clone()]);
    let mut lie = model[&join].before.clone();
    lie.retain(|(kind, _), _| kind.to_string() != "m.room.join_rules");
    assert!(ends_the_epoch(&mut server, |server| server.supply_state_as(&model, &join, &lie)));
    let is_rejected = |server: &Server| {
        let view = server.view();
        view.meta(view.find(&join).unwrap().unwrap().index).unwrap().is_rejected()
    };
    assert!(is_rejected(&server));

    assert!(ends_the_epoch(&mut server, |server| {
        server.compare(&model, Trust::Vouched, |id| model[id].before.clone());
    }));
    assert!(!is_rejected(&server));
}

/// Whether a peer's state is worth keeping depends on the setting at our join.
#[test]
fn an_epoch_ends_when_a_witness_corrects_the_state_at_our_join() {
    let mut model = room();
    let setting = model.add(visibility("joined"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    while let Some((id, _)) = server.engine.status().boundary_events.get_min() {
        let mut lie = model[id].before.clone();
        lie.retain(|_, it| *it != setting);
        server.supply_state_as(&model, id, &lie);
        server.fetch_all(&model);
    }
    server.resync(&model);
    assert!(!server.engine.status().state.is_partial());

    assert!(ends_the_epoch(&mut server, |server| {
        server.compare(&model, Trust::Vouched, |id| model[id].before.clone());
    }));
}
