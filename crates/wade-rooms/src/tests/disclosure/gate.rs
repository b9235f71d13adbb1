//! Whom the gate holds, by the kinds of restriction that no story with real servers has (ruling 37).

use ruma::{owned_server_name, server_name};

use serde_json::json;

use super::{ada_says, is_sent, joined_partially};
use crate::{
    Error,
    tests::{
        latecomers::{ADA, MALLORY, ada_joins, chatter, room},
        model::{FOUNDER, draft, member, message},
        returns::under_full_state,
        server::Server,
    },
};

fn is_held(server: &Server) -> bool {
    server.engine.status().is_held(ADA.try_into().unwrap())
}

/// Partial state takes Mallory's leave for true, and so rejects her kick.
#[test]
fn a_moderators_rejected_kick_holds_its_target_until_full_state_even_after_a_restart() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    let joined = model.heads();
    let leave = [model.add(member(MALLORY, MALLORY, "leave"))];
    let kick = model.add_after(member(MALLORY, ADA, "leave"), &leave, &joined);
    [&leave[0], &kick].into_iter().for_each(|id| server.push(&model, id));
    server.restart();

    assert!(is_held(&server));
    assert!(matches!(server.send(&mut model, message(ADA, "Hello")), Err(Error::Restricted)));

    server.resync(&model);

    assert!(!is_held(&server));
    server.send(&mut model, message(ADA, "Hello")).unwrap();
}

#[test]
fn a_pending_ban_holds_its_target_though_its_senders_promotion_is_pending_too() {
    const EVE: &str = "@eve:far";
    let (mut server, mut model, _) = under_full_state();
    let join = model.add(member(EVE, EVE, "join"));
    server.push(&model, &join);
    model.add(message(FOUNDER, "Lost"));
    let promotion = model.add(model.levels(FOUNDER, json!({EVE: 50})));
    let ban = model.add(member(EVE, ADA, "ban"));

    [&promotion, &ban].into_iter().for_each(|id| server.push(&model, id));

    assert!(is_held(&server));
}

#[test]
fn a_witness_reports_no_removal_for_a_message_that_has_crossed_a_join() {
    let (mut server, mut model, _) = under_full_state();
    let known = [model.add(member("@eve:far", "@eve:far", "join"))];
    let join = model.add(member("@fay:far", "@fay:far", "join"));
    let after = model.add(message(FOUNDER, "Welcome"));
    let across = model.add_after(message(MALLORY, "Unaware"), &known, &[]);
    [&known[0], &join, &after, &across].into_iter().for_each(|id| server.push(&model, id));

    let present = server.view().present_for(server_name!("far"), &known, None, false).unwrap();

    assert!(present.messages.iter().any(|it| it.id() == across));
    assert_eq!(present.removals, []);
}

#[test]
fn it_takes_two_witnesses_lists_to_add_a_reader_to_a_private_room() {
    let mut model = room();
    model.add(member(FOUNDER, ADA, "invite"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let (_, mut server) = joined_partially(model);
    let (hub, far) = (server_name!("hub"), [owned_server_name!("far")]);
    for lister in [hub, hub, server_name!("stranger")] {
        server.engine.outbox().add_listed_servers(lister, &far).unwrap();
        assert!(!server.engine.status().destinations.contains(&far[0]));
    }

    server.engine.outbox().add_listed_servers(server_name!("rogue"), &far).unwrap();

    assert!(server.engine.status().destinations.contains(&far[0]));
}

#[test]
fn only_witnesses_are_sent_a_message_while_a_second_list_is_awaited() {
    let (mut model, hub, far) = (room(), server_name!("hub"), [owned_server_name!("far")]);
    model.add(member("@eve:far", "@eve:far", "join"));
    let mut server = ada_joins(&mut model);
    server.engine.outbox().add_listed_servers(hub, &far).unwrap();
    server.engine.outbox().set_awaits_second_list(true);
    let said = ada_says(&mut model, &mut server);
    assert!(is_sent(&server, "hub", &said)[0] && is_sent(&server, "far", &said) == [false; 2]);

    server.engine.outbox().set_awaits_second_list(false);

    assert!(is_sent(&server, "far", &said)[0]);
}

#[test]
fn a_state_that_one_peer_tells_after_our_join_gives_a_banned_server_nothing() {
    let mut model = room();
    let stale = model.current();
    let ban = [model.add(member(FOUNDER, MALLORY, "ban"))];
    let unseen = [model.add_after(message(FOUNDER, "Aside"), &ban, &[])];
    let secret = model.add_after(message(FOUNDER, "A secret"), &unseen, &[]);
    let branch = model.order.split_off(model.order.len() - 2);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    model.order.extend(branch);

    server.push(&model, &secret);
    server.supply_state_as(&model, &secret, &stale);

    assert!(server.serves("hub", &secret) && !server.serves("rogue", &secret));
}
