//! What a server is given while its ban or its denial waits for a parent, and afterwards (ruling 37).

use ruma::{OwnedEventId, server_name};
use serde_json::json;
use wade_graph::Draft;

use super::{ada_says, is_sent};
use crate::{
    Error,
    tests::{
        latecomers::MALLORY,
        model::{FOUNDER, Model, draft, member, message},
        returns::under_full_state,
        server::Server,
    },
};

const EVE: &str = "@eve:far";

/// Eve's server is in the room, and `removal` waits for its parent, which is given too.
fn holding(removal: Draft) -> (Server, Model, OwnedEventId) {
    let (mut server, mut model, _) = under_full_state();
    let join = model.add(member(EVE, EVE, "join"));
    server.push(&model, &join);
    let parent = [model.add(message(FOUNDER, "Lost"))];
    let removal = model.add_after(removal, &parent, &[]);
    server.push(&model, &removal);
    let [parent] = parent;
    (server, model, parent)
}

fn denial() -> Draft {
    draft(FOUNDER, "m.room.server_acl", Some(""), json!({"allow": ["*"], "deny": ["far"]}))
}

fn gets_anything_of(server: &Server, id: &OwnedEventId) -> bool {
    let copy = server.view().find_copy_for(server_name!("far"), id).unwrap();
    copy.is_some_and(|it| it.json().get().contains("A secret"))
        || is_sent(server, "far", id) != [false; 2]
}

#[test]
fn a_server_never_gets_what_our_user_says_while_its_ban_or_its_denial_is_pending() {
    for removal in [member(FOUNDER, EVE, "ban"), member(FOUNDER, EVE, "leave"), denial()] {
        let (mut server, mut model, parent) = holding(removal);
        let said = ada_says(&mut model, &mut server);
        assert!(!gets_anything_of(&server, &said) && is_sent(&server, "hub", &said) == [true; 2]);
        let at = server.view().find(&said).unwrap().map(|it| it.index);
        let state = server.view().state_access(server_name!("far"), at);
        assert!(matches!(state, Err(Error::Restricted)));

        server.restart();
        assert!(!gets_anything_of(&server, &said));
        server.push(&model, &parent);

        assert!(!gets_anything_of(&server, &said));
        assert!(is_sent(&server, "far", &parent)[0], "it is owed what precedes its removal");
    }
}

#[test]
fn a_server_gets_all_that_was_kept_back_once_its_bans_sender_has_lost_the_power() {
    let (mut server, mut model, _) = holding(member(MALLORY, EVE, "ban"));
    let said = [ada_says(&mut model, &mut server)];
    assert!(!gets_anything_of(&server, &said[0]));
    let lifted = server.engine.status().restrictions_lifted();

    let ban = model.add_after(member(FOUNDER, MALLORY, "ban"), &said, &[]);
    server.push(&model, &ban);

    assert_eq!(is_sent(&server, "far", &said[0]), [true; 2]);
    assert!(server.engine.status().restrictions_lifted() > lifted);
}

#[test]
fn a_servers_own_pending_leave_keeps_nothing_from_it() {
    let (mut server, mut model, _) = holding(member(EVE, EVE, "leave"));

    let said = ada_says(&mut model, &mut server);

    assert_eq!(is_sent(&server, "far", &said), [true; 2]);
}
