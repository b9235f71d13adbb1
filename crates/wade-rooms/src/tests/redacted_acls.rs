//! Whenever they joined, servers enforce the same ACL after it has been redacted.

use ruma::{OwnedEventId, server_name};
use serde_json::json;

use super::{
    latecomers::{ADA, ada_joins, chatter, follow, room},
    model::{FOUNDER, Model, draft, member, redacted_copy},
    server::Server,
};
use crate::{StateIds, engine::Demand};

fn deny(model: &mut Model, server: &str) -> OwnedEventId {
    model.add(draft(
        FOUNDER,
        "m.room.server_acl",
        Some(""),
        json!({"allow": ["*"], "deny": [server]}),
    ))
}

#[test]
fn a_redacted_acl_stays_in_force_and_goes_whole_to_other_servers() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (start, acl) = (model.order.len(), deny(&mut model, "spam"));
    model.add(draft(FOUNDER, "m.room.redaction", None, json!({"redacts": acl})));

    follow(&mut server, &model, start);

    let view = server.view();
    let event = view.find(&acl).unwrap().unwrap();
    assert!(view.shown(event.clone()).unwrap().redacted_because.is_some());
    assert!(!view.status().acl.allows(server_name!("spam")) && server.serves("hub", &acl));
    let state = view.state_access(server_name!("hub"), None).unwrap().unwrap();
    assert!(state.copies([event.index]).unwrap()[0].get().contains("spam"));
}

#[test]
fn a_newcomer_that_gets_the_acl_only_stripped_enforces_the_one_before() {
    let mut model = room();
    deny(&mut model, "spam");
    let acl = deny(&mut model, "eggs");
    chatter(&mut model);
    let join = model.add(member(ADA, ADA, "join"));
    let store = wade_store::Store::new(wade_store::Sqlite::in_memory().unwrap()).unwrap();
    let mut server = Server::new(&store, "newcomer", &model);
    let ids = || model[&join].before.values();
    let copy = |id: &OwnedEventId| match *id == acl {
        true => redacted_copy(model.oracle.version, &model[id].event),
        false => model[id].event.clone(),
    };
    let events = model.oracle.chain(ids().cloned()).iter().map(copy).collect();
    server.engine.judge().store_outliers(events, Demand::Soon).unwrap();
    server.run();
    let listed = StateIds::Whole(ids().map(|id| model[id].event.hash()).collect());
    let empty = wade_graph::State::EMPTY;
    let edits = server.view().edits_towards(empty, &listed).unwrap().unwrap();
    let state = server.engine.base.edit_state(empty, edits).unwrap();
    let (event, hub) = (model[&join].event.clone(), server_name!("hub").to_owned());

    server.engine.join(event, hub, Vec::new(), state, crate::Members::Included).unwrap();
    server.resync(&model);

    let acl = server.engine.status().acl;
    assert!(acl.allows(server_name!("hub")) && !acl.allows(server_name!("spam")));
}
