//! Our users' events are owed to each server that was in the room before them, however late we learn of that.

use ruma::{OwnedEventId, server_name};
use wade_graph::Listed;

use super::{
    disclosure::is_sent,
    history_states::visibility,
    latecomers::ADA,
    model::{FOUNDER, Model, member, message, topic},
    returns::under_full_state,
    server::Server,
};
use crate::{Credence, KeySearch};

const BOB: &str = "@bob:far";

/// All that Bob's server is to be pushed.
fn owed(server: &Server) -> Vec<OwnedEventId> {
    let view = server.view();
    let (status, mut owed) = (view.status(), Vec::new());
    let mut from = status.outbox_floor;
    while let Some(stretch) = status.destinations.owed(server_name!("far"), from..status.outbox_end)
    {
        from = stretch.end;
        owed.extend(view.outbox(stretch).unwrap().iter().map(|event| event.id().to_owned()));
    }
    owed
}

fn ada_says(server: &mut Server, model: &mut Model, text: &str) -> OwnedEventId {
    server.send(model, message(ADA, text)).unwrap()
}

/// Bob joins or leaves, and we go on past that for want of his server's key.
fn pass_keyless(server: &mut Server, model: &mut Model, membership: &str) {
    let keyless = model.add(member(BOB, BOB, membership));
    let next = model.add(topic(FOUNDER, membership));
    server.push(model, &next);
    server.lacks_key_for(model, &keyless, KeySearch::Failed);
    let event = &model[&keyless].event;
    let listed = Listed { hash: event.hash(), slot: event.slot().unwrap(), membership: None };
    server.engine.judge().go_on_without(vec![(listed, Credence::None)]);
    server.run();
}

/// The room's history is for the joined only, and Ada has already spoken.
fn closed_room() -> (Server, Model) {
    let (mut server, mut model, _) = under_full_state();
    let setting = model.add(visibility("joined"));
    server.push(&model, &setting);
    ada_says(&mut server, &mut model, "Before");
    (server, model)
}

#[test]
fn a_server_whose_key_comes_late_is_owed_what_we_said_since_its_join() {
    let (mut server, mut model) = closed_room();
    pass_keyless(&mut server, &mut model, "join");
    let mut said = ["One", "Two"].map(|it| ada_says(&mut server, &mut model, it)).to_vec();
    assert_eq!(owed(&server), [""; 0]);

    server.fetch_all(&model);
    said.push(ada_says(&mut server, &mut model, "Three"));
    server.restart();

    assert_eq!(owed(&server), said);
    assert!(said.iter().all(|it| is_sent(&server, "far", it)[0]));
}

#[test]
fn a_server_that_has_come_and_gone_before_its_key_came_is_sent_what_we_said_during_its_stay() {
    let (mut server, mut model) = closed_room();
    pass_keyless(&mut server, &mut model, "join");
    let during = ada_says(&mut server, &mut model, "During");
    pass_keyless(&mut server, &mut model, "leave");
    ada_says(&mut server, &mut model, "After");

    server.fetch_all(&model);

    let mut sent = owed(&server);
    sent.retain(|id| is_sent(&server, "far", id)[0]);
    assert_eq!(sent, [during]);
}

#[test]
fn a_server_whose_join_was_lost_and_turns_up_is_owed_what_we_said_meanwhile() {
    let (mut server, mut model) = closed_room();
    let fork = model.heads();
    let join = model.add(member(BOB, BOB, "join"));
    let beside = model.add_after(message(FOUNDER, "Beside"), &fork, &[]);
    let merge = model.add(message(FOUNDER, "Welcome"));
    [&beside, &merge].iter().for_each(|id| server.push(&model, id));
    server.despair_of_states();
    let said = ada_says(&mut server, &mut model, "Hello");
    assert!(model[&said].before.values().any(|it| *it == join));

    server.push(&model, &join);

    assert_eq!(owed(&server), [said]);
}
