//! After an empty disk, the state before our join has our users' earlier joins. Where that state is
//! only assumed, they open nothing.

use std::time::Duration;

use ruma::{OwnedEventId, api::Direction};

use super::{
    cases::Case,
    history_states::visibility,
    latecomers::{ADA, chatter, room},
    model::{FOUNDER, Model, member, message, reissued, topic},
    server::Server,
};
use crate::{Display, LogIndex};

const BOB: &str = "@bob:newcomer";

/// Where a branch begins that the resident lacks.
#[derive(Clone, Copy, PartialEq)]
enum Fork {
    BeforeTheStay,
    WithinTheStay,
    AtAdasBan,
}

/// Ada and Bob were members, and Ada joins again. We get an old message whose parent is missing.
fn a_return(fork: Fork) -> (Server, Model, OwnedEventId) {
    let mut model = room();
    let mut start = model.add(visibility("joined"));
    let [_, stay] = [ADA, BOB].map(|user| model.add(member(user, user, "join")));
    chatter(&mut model);
    let heard = model.heads();
    if fork == Fork::WithinTheStay {
        start = stay;
    } else if fork == Fork::AtAdasBan {
        start = model.add_after(member(FOUNDER, ADA, "ban"), &[stay], &[]);
    }
    let old = say_after(&mut model, &start, 2);
    let join = model.add_after(member(ADA, ADA, "join"), &heard, &[]);
    let mut server = Server::new(&Case::chosen(0, &[]).store, "newcomer", &model);
    server.join_with_members(&model, &join, &model[&join].before);
    server.push(&model, &start);
    server.push(&model, &old);
    (server, model, old)
}

/// Adds so many messages in a row, and gives the last.
fn say_after(model: &mut Model, parent: &OwnedEventId, count: usize) -> OwnedEventId {
    (0..count).fold(parent.clone(), |last, _| model.add_after(message(FOUNDER, "Hi"), &[last], &[]))
}

/// Whether Ada and Bob may read an event that is shown.
fn readers(server: &Server, id: &OwnedEventId) -> [bool; 2] {
    let view = server.view();
    let all = view.log(LogIndex::MIN..LogIndex::MAX, Direction::Forward, Display::Quiet, 1000);
    let entry = all.unwrap().into_iter().find(|it| it.event.id() == id).expect("it is shown");
    [ADA, BOB].map(|it| view.user_may_see(it.try_into().unwrap(), LogIndex::MAX, &entry).unwrap())
}

#[test]
fn an_earlier_join_opens_a_branch_only_once_its_state_is_known() {
    for (fork, entitled) in [
        (Fork::BeforeTheStay, [false, false]),
        (Fork::WithinTheStay, [true, true]),
        (Fork::AtAdasBan, [false, true]),
    ] {
        let (mut server, mut model, old) = a_return(fork);
        let change = model.add_after(topic(FOUNDER, "New"), std::slice::from_ref(&old), &[]);
        let new = say_after(&mut model, &change, 1);
        [&change, &new].into_iter().for_each(|id| server.push(&model, id));
        server.restart();
        assert_eq!([&old, &change, &new].map(|id| readers(&server, id)), [[false; 2]; 3]);
        server.wait_for(Duration::from_secs(10));
        let since = server.engine.status().position;

        server.resync(&model);
        server.wait_for(Duration::from_secs(10));

        assert_eq!([&old, &change, &new].map(|id| readers(&server, id)), [entitled; 3]);
        assert!(entitled == [false; 2] || server.view().noticed_from(since).unwrap().is_some());
    }
}

#[test]
fn an_earlier_join_opens_no_message_whose_state_nobody_can_tell() {
    let (mut server, mut model, old) = a_return(Fork::AtAdasBan);
    let missing = say_after(&mut model, &old, 1);
    let deep = model.sign_after(message(FOUNDER, "Deep"), &[old, missing], &[]);
    let deep = model.adopt(reissued(model.oracle.version, &deep, "depth", 99.into()));

    server.push(&model, &deep);
    server.engine.set_aside(&deep).unwrap();
    server.run();

    assert_eq!(readers(&server, &deep), [false; 2]);
}

#[test]
fn what_follows_our_join_is_read_at_once_though_it_cites_a_branch_on_an_assumed_state() {
    let (mut server, mut model, _) = a_return(Fork::WithinTheStay);
    let merge = model.add(message(FOUNDER, "Welcome back"));

    server.push(&model, &merge);

    assert_eq!(readers(&server, &merge), [true; 2]);
}
