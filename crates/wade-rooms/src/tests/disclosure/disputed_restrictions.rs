//! What a witness has in a state that it disputes closes, though it does not count.

use ruma::{OwnedEventId, server_name};
use serde_json::json;
use wade_graph::{Draft, Trust};

use super::{ada_says, is_given, is_sent};
use crate::tests::{
    disputes::{is_disputed, settle_disputes},
    history_states::visibility,
    latecomers::{ADA, MALLORY, ada_joins, follow, room},
    model::{FOUNDER, Model, draft, member, message},
    server::Server,
};

const EVE: &str = "@eve:far";

/// Mallory has made a `change` and left, so it passes on no later state. The resident hides it, and a witness has it.
fn hidden_from_us(change: Draft) -> (Model, Server, OwnedEventId) {
    let mut model = room();
    model.add(member(EVE, EVE, "join"));
    let mut lie = model.current();
    model.add(change);
    let leave = model.add(member(MALLORY, MALLORY, "leave"));
    lie.extend(model.oracle.state_of([leave]));
    let parent = model.add(message(FOUNDER, "Welcome"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &lie);
    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());
    server.engine.told().stop_awaiting_witnesses();
    let secret = model.add(message(FOUNDER, "A secret"));
    server.push(&model, &secret);
    server.restart();
    assert!(is_disputed(&server));
    (model, server, secret)
}

#[test]
fn a_removal_or_an_acl_in_a_disputed_state_keeps_messages_from_its_server_and_from_no_other() {
    let acl = json!({"allow": ["*"], "deny": ["far"]});
    let acl = draft(MALLORY, "m.room.server_acl", Some(""), acl);
    for change in [member(MALLORY, EVE, "ban"), member(MALLORY, EVE, "leave"), acl] {
        let (mut model, mut server, secret) = hidden_from_us(change);
        let own = ada_says(&mut model, &mut server);

        for said in [&secret, &own] {
            assert!(!is_given(&server, "far", said), "a disputed removal closes nothing");
            assert_eq!(is_sent(&server, "far", said), [false; 2]);
            assert!(server.serves("hub", said));
        }
        settle_disputes(&mut server, &model);
        assert!(!is_disputed(&server) && !server.serves("far", &secret));
    }
}

#[test]
fn a_stricter_setting_in_a_disputed_state_keeps_messages_from_a_later_server() {
    let setting = Draft { sender: MALLORY.try_into().unwrap(), ..visibility("joined") };
    let (mut model, mut server, secret) = hidden_from_us(setting);
    let start = model.order.len();
    model.add(member("@late:later", "@late:later", "join"));
    let welcome = model.add(message(FOUNDER, "Hello"));

    follow(&mut server, &model, start);

    assert!(!server.serves("later", &secret), "a disputed setting closes nothing");
    assert!(server.serves("later", &welcome) && server.serves("far", &secret));
}

#[test]
fn what_a_dispute_has_kept_back_is_given_once_it_has_lapsed() {
    let (_, mut server, secret) = hidden_from_us(member(MALLORY, EVE, "ban"));

    server.engine.told().let_disputes_lapse(server_name!("witness"));
    server.run();

    assert!(server.serves("far", &secret));
}

#[test]
fn a_witness_shuts_nobody_out_by_an_old_removal_or_by_leaving_them_out() {
    for omits in [false, true] {
        let mut model = room();
        model.add(member(EVE, EVE, "join"));
        let kick = model.add(member(FOUNDER, EVE, "leave"));
        let join = model.add(member(EVE, EVE, "join"));
        let parent = model.add(message(FOUNDER, "Welcome"));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let mut lie = model[&parent].before.clone();
        lie.retain(|_, id| *id != join);
        lie.extend(model.oracle.state_of((!omits).then_some(kick)));

        server.compare(&model, Trust::Vouched, |_| lie.clone());

        let said = server.send(&mut model, message(ADA, "Hello")).unwrap();
        assert!(is_disputed(&server));
        assert_eq!(is_sent(&server, "far", &said), [true; 2]);
    }
}

/// The founder demotes Mallory on a fork from before her ban of Eve, so that ban loses everywhere.
#[test]
#[should_panic(expected = "known issue: a disputed ban closes though it has lost")]
fn a_ban_in_a_disputed_state_closes_nothing_new_once_it_has_lost() {
    let (mut model, mut server, _) = hidden_from_us(member(MALLORY, EVE, "ban"));
    let start = model.order.len();
    let is_eves = |id: &&OwnedEventId| model[*id].event.sender() == EVE;
    let fork = [model.order.iter().find(is_eves).unwrap().clone()];
    model.add_after(model.levels(FOUNDER, json!({})), &fork, &[]);
    let said = model.add(message(FOUNDER, "Eve is back"));
    assert!(model[&said].before.values().any(|id| *id == fork[0]));

    model.order[start..].iter().for_each(|id| server.push(&model, id));
    server.resync(&model);
    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());

    assert!(server.serves("hub", &said));
    assert!(server.serves("far", &said), "known issue: a disputed ban closes though it has lost");
}
