//! In room version 8 a redaction strips from a restricted join the user who has authorized it.

use std::collections::BTreeSet;

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{AuthEvents, Graph, RoomVersion};

use super::{
    latecomers::ada_joins,
    model::{FOUNDER, Model, draft, message},
    redactions::redact,
    server::Server,
};

const BEN: &str = "@ben:far";

/// Also gives Ben's join, which the server has not had.
fn scene() -> (Model, Server, OwnedEventId) {
    let mut model = Model::new(RoomVersion::V8, 1);
    let mut server = ada_joins(&mut model);
    let rules = json!({"join_rule": "restricted", "allow": []});
    let rules = model.add(draft(FOUNDER, "m.room.join_rules", Some(""), rules));
    server.resync(&model);
    server.push(&model, &rules);
    let content = json!({"membership": "join", "join_authorised_via_users_server": FOUNDER});
    let join = model.add(draft(BEN, "m.room.member", Some(BEN), content));
    (model, server, join)
}

fn counts(server: &Server, id: &OwnedEventId) -> bool {
    let view = server.view();
    !view.meta(view.find(id).unwrap().unwrap().index).unwrap().is_rejected()
}

#[test]
fn a_stripped_restricted_join_counts_only_once_a_witness_other_than_its_own_server_lists_it() {
    let (mut model, mut server, join) = scene();
    let said = model.add(message(BEN, "Hello"));
    server.push_redacted(&model, &join);
    server.push(&model, &said);
    let listed = BTreeSet::from([model[&join].event.hash()]);

    for (witness, is_enough) in [("far", false), ("hub", true)] {
        server.engine.judge().hear_on_levels(&listed, witness.try_into().unwrap()).unwrap();
        server.run();
        assert_eq!([counts(&server, &join), counts(&server, &said)], [is_enough; 2], "{witness}");
    }
    server.restart();
    let later = model.add(message(BEN, "Again"));
    server.push(&model, &later);
    assert!(counts(&server, &later));
    server.assert_agrees(&model);
}

#[test]
fn a_restricted_join_still_passes_the_rules_once_it_is_erased() {
    let (mut model, mut server, join) = scene();
    server.push(&model, &join);
    let redaction = redact(&mut model, FOUNDER, &join);
    server.push(&model, &redaction);

    server.engine.erase_again(std::slice::from_ref(&join)).unwrap();
    server.restart();

    let view = server.view();
    let join = view.event(view.find(&join).unwrap().unwrap().index).unwrap();
    assert!(join.lacks_content());
    AuthEvents::load(&view, &join.auth).unwrap().check_cited(RoomVersion::V8, &join).unwrap();
}
