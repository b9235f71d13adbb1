//! Loading a room from a file.

use std::sync::Arc;

use ruma::{OwnedEventId, server_name, user_id};
use wade_graph::{Membership, RoomVersion};
use wade_store::{Limits, Store};

use super::{
    cases::for_seeds,
    model::{FOUNDER, Model, identity, member, message, topic},
    random,
    server::Server,
};
use crate::{Display, Error, Import, Imported, cache::ReadCache, engine::Engine};

fn import(store: &Store, lines: Vec<String>) -> Result<Imported, (u64, Error)> {
    Import::run(store.clone(), Arc::new(identity(server_name!("hub"))), lines.into_iter().map(Ok))
}

fn lines(model: &Model, keep: impl Fn(&OwnedEventId) -> bool) -> Vec<String> {
    model.order.iter().filter(|id| keep(id)).map(|id| model[id].event.json().to_string()).collect()
}

pub(super) fn open(store: &Store, model: &Model) -> Server {
    let room =
        store.rooms().unwrap().into_iter().find(|room| Some(&room.id) == model.room_id.as_ref());
    let (room, store) = (room.unwrap(), store.clone());
    let (number, id, version) = (room.number, room.id, room.version);
    let cache = ReadCache {
        number,
        id,
        version: version.into(),
        store,
        caches: Arc::default(),
        tuning: &super::server::SMALL_STEPS,
    };
    Engine::load(cache, Arc::new(identity(server_name!("hub")))).unwrap().into()
}

#[test]
fn a_whole_graph_is_imported_as_if_it_had_been_received() {
    for_seeds(200, |case| {
        let store = &case.store;
        let mut model = random::room(case);
        case.steps(30).for_each(|mut rng| drop(random::grow(&mut model, &mut rng, 0)));

        let imported = import(store, lines(&model, |_| true)).unwrap();

        let rejected = model.order.iter().filter(|&id| !model[id].accepted).count();
        assert_eq!(imported.rejected, rejected as u64);
        open(store, &model).assert_agrees(&model);
    });
}

fn room_with_chatter() -> (Model, Vec<OwnedEventId>) {
    let mut model = Model::new(RoomVersion::V11, 1);
    let mut chatter = Vec::new();
    for user in ["@ann:north", "@bea:south", "@cal:hub"] {
        chatter.push(model.add(message(FOUNDER, user)));
        model.add(member(user, user, "join"));
    }
    model.add(topic(FOUNDER, "Soldering"));
    chatter.push(model.add(message(FOUNDER, "old")));
    model.add(message("@ann:north", "recent"));
    model.add(member("@bea:south", "@bea:south", "leave"));
    (model, chatter)
}

#[test]
fn a_room_without_its_old_messages_has_its_state_and_a_gap_to_backfill() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open_in(folder.path()).unwrap().within(Limits::TINY);
    let (mut model, chatter) = room_with_chatter();

    import(&store, lines(&model, |id| !chatter.contains(id))).unwrap();

    let mut server = open(&store, &model);
    assert_eq!(server.shown(Display::Live), model.order[model.order.len() - 2..]);
    assert_eq!(server.view().gap(1).unwrap().unwrap().frontier, chatter[3..]);
    assert!(server.engine.status().destinations.servers().eq(["north"]));
    let cal = store.memberships(user_id!("@cal:hub")).unwrap();
    assert_eq!(cal[0].membership, Membership::Join);
    server.send(&mut model, message("@cal:hub", "hello")).unwrap();
    server.assert_agrees(&model);
}

#[test]
fn a_fork_between_absent_messages_is_resolved_and_not_taken_in_the_order_of_the_file() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open_in(folder.path()).unwrap();
    let (mut model, mut chatter) = room_with_chatter();
    chatter.push(model.add(message(FOUNDER, "before")));
    let fork = [model.add(topic(FOUNDER, "No spam"))];
    model.add_after(member(FOUNDER, "@ann:north", "ban"), &fork, &[]);
    model.add_after(member("@ann:north", "@ann:north", "join"), &fork, &[]);
    model.add(member("@dan:west", "@dan:west", "join"));
    chatter.push(model.add(message(FOUNDER, "after")));
    model.add(message(FOUNDER, "recent"));

    import(&store, lines(&model, |id| !chatter.contains(id))).unwrap();

    assert!(open(&store, &model).engine.status().destinations.servers().eq(["west"]));
}

#[test]
fn a_file_with_a_bad_line_imports_nothing_and_can_be_tried_again() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open_in(folder.path()).unwrap().within(Limits::TINY);
    let (model, _) = room_with_chatter();
    let mut broken = lines(&model, |_| true);
    broken[7].pop();

    assert!(matches!(import(&store, broken), Err((8, Error::Invalid(_)))));
    assert!(store.rooms().unwrap().is_empty());
    assert!(store.memberships(user_id!("@founder:hub")).unwrap().is_empty());

    assert_eq!(import(&store, lines(&model, |_| true)).unwrap().joined_members, 3);
    assert!(import(&store, lines(&model, |_| true)).is_err());
}
