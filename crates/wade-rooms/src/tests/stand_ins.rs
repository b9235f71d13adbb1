//! An event that cites one whose key nobody serves (ruling 4).

use serde_json::json;
use wade_graph::{Listed, RoomVersion};
use wade_store::{Sqlite, Store};

use super::{
    model::{FOUNDER, Model, member, redacted_copy, topic},
    server::Server,
};

const BO: &str = "@bo:far";

/// Its ID and its signature cover the IDs of the events that it cites.
#[test]
fn an_event_that_is_stored_with_a_stand_in_is_read_back_as_it_was_signed() {
    for version in [RoomVersion::V10, RoomVersion::V12] {
        let mut model = Model::new(version, 1);
        model.add(member(BO, BO, "join"));
        model.add(model.levels(FOUNDER, json!({BO: 100})));
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
        let mut server = Server::founding(&store, "home", &model);
        model.order.iter().for_each(|id| server.push(&model, id));

        let keyless = model.add(model.levels(BO, json!({BO: 100, "@cy:far": 1})));
        let keyless = &model[&keyless].event;
        let slot = keyless.slot().unwrap();
        server.engine.go_on_without(vec![Listed { hash: keyless.hash(), slot, membership: None }]);
        let id = model.add(topic(FOUNDER, "After"));
        let intact = model[&id].event.clone();
        let redacted = redacted_copy(version, &intact);
        let on_disk = |server: &mut Server| {
            server.restart();
            server.view().find(&id).unwrap().unwrap().json().get().to_owned()
        };

        server.push_redacted(&model, &id);
        assert_eq!(on_disk(&mut server), redacted.json().get());

        server.push(&model, &id);
        assert_eq!(on_disk(&mut server), intact.json().get());
    }
}
