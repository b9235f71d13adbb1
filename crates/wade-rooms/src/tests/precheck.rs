//! A resync's events fare alike whether or not they are authorized before the writer gets them.

use ruma::OwnedEventId;
use wade_graph::{PackedPdu, RoomVersion};

use super::{
    latecomers::ada_joins,
    model::{FOUNDER, Model, member, message},
    server::Server,
};
use crate::{Display, MemberBatch, Precheck, Prechecked};

const BO: &str = "@bo:far";
const CY: &str = "@cy:near";

/// Gives how many of the events stayed packed.
fn store(server: &mut Server, model: &Model, ids: &[OwnedEventId]) -> usize {
    let view = server.view();
    let mut precheck = Precheck::new(&view);
    let events = ids.iter().map(|id| &model[id].event);
    let events =
        Vec::from_iter(events.map(|it| precheck.of(it.clone(), Some(PackedPdu::of(it))).unwrap()));
    let packed = events.iter().filter(|it| Prechecked::is_packed(it)).count();
    let early = server.engine.store_listed(events, Vec::new(), &mut MemberBatch::default());
    assert!(early.unwrap().is_empty());
    server.run();
    packed
}

#[test]
fn packed_members_come_back_whole_and_what_fails_or_cites_a_failure_is_rejected() {
    for version in [RoomVersion::V10, RoomVersion::V12] {
        let mut model = Model::new(version, 1);
        let join = model.add(member(BO, BO, "join"));
        let invite = model.add(member(BO, CY, "invite"));
        let accepted = model.add(member(CY, CY, "join"));
        let usurped = [model.add(member(BO, CY, "ban"))];
        let unban = model.add_after(member(FOUNDER, CY, "leave"), &usurped, &usurped);
        model.add(message(FOUNDER, "Hello"));
        let mut server = ada_joins(&mut model);
        server.run();
        let ids = [join, invite, accepted, usurped[0].clone(), unban];

        // Each comes twice in one turn, and once more in the next.
        assert_eq!(store(&mut server, &model, &[ids.clone(), ids.clone()].concat()), 6);
        let numbers = ids.each_ref().map(|id| server.view().find(id).unwrap().unwrap().index);
        store(&mut server, &model, &ids);
        server.restart();

        let view = server.view();
        for (nth, id) in ids.iter().enumerate() {
            let event = view.find(id).unwrap().unwrap();
            assert_eq!(event.index.0, numbers[0].0 + nth as u32);
            assert_eq!(event.json().get(), model[id].event.json().get());
            let cited = view.hashes(event.auth.clone()).unwrap();
            assert!(cited.iter().map(|it| it.event_id()).eq(event.authorizers(version)));
            assert_eq!(view.meta(event.index).unwrap().is_rejected(), nth >= 3, "{nth}");
        }
    }
}

#[test]
fn a_message_that_waits_for_its_senders_join_is_shown_when_that_comes_packed() {
    let mut model = Model::new(RoomVersion::V11, 1);
    let join = model.add(member(BO, BO, "join"));
    model.add(message(FOUNDER, "Hello"));
    let mut server = ada_joins(&mut model);
    let said = model.add(message(BO, "Welcome"));
    server.push(&model, &said);
    assert!(!server.shown(Display::Live).contains(&said));

    assert_eq!(store(&mut server, &model, &[join]), 1);

    assert!(server.shown(Display::Live).contains(&said));
}
