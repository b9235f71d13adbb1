//! What is shown or served to those who may not have it, and forgeries that count.

use ruma::owned_server_name;
use serde_json::json;
use wade_graph::Trust;
use wade_store::{Sqlite, Store};

use super::visibility;
use crate::{
    Members,
    tests::{
        disclosure::{ada_says, partial_room},
        latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
        model::{FOUNDER, Model, draft, member, message},
        returns::leaves,
        server::Server,
        unused_states::{a_join_beside_branches, unchecked},
    },
};

const BOB: &str = "@bob:far";

#[test]
#[should_panic(expected = "known issue: in a large room a lie about the members is not checked")]
fn a_state_beside_our_join_that_lacks_a_member_is_cross_checked() {
    let (mut server, mut model, heads) = a_join_beside_branches(1);
    let said = model.add_after(message(MALLORY, "hello"), &heads, &[]);
    let mut lie = model[&said].before.clone();
    lie.retain(|(_, key), _| key != FOUNDER);
    server.push(&model, &said);
    server.store_outliers(&model, [said.clone()]);

    server.supply_state_as(&model, &said, &lie);

    let is_checked = unchecked(&server).contains(&said);
    assert!(is_checked, "known issue: in a large room a lie about the members is not checked");
}

/// It looks just like a true join that the resident has hidden.
#[test]
#[should_panic(expected = "known issue: a witness adds an event with old auth events")]
fn a_witness_cannot_add_a_join_under_rules_that_have_since_changed() {
    let mut model = room();
    let while_public = model.heads();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    model.add(member(FOUNDER, ADA, "invite"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let truth = server.engine.status().state;
    let backdated = model.add_after(member("@eve:rogue", "@eve:rogue", "join"), &while_public, &[]);

    server.compare(&model, Trust::Vouched, |id| {
        let mut state = model[id].before.clone();
        state.extend(model.oracle.state_of([backdated.clone()]));
        state
    });

    let is_unchanged = server.engine.status().state == truth;
    assert!(is_unchanged, "known issue: a witness adds an event with old auth events");
}

#[test]
#[should_panic(expected = "known issue: a pending message is given out by the current setting")]
fn a_message_that_is_pending_behind_a_stricter_setting_is_not_given_to_a_later_server() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let fork = model.heads();
    model.add(message(FOUNDER, "Slow"));
    let [setting, secret] =
        [visibility("joined"), message(FOUNDER, "A secret")].map(|it| model.add(it));
    let join = model.add_after(member(BOB, BOB, "join"), &fork, &[]);

    [&join, &setting, &secret].iter().for_each(|id| server.push(&model, id));

    let is_given = server.serves("far", &secret);
    assert!(!is_given, "known issue: a pending message is given out by the current setting");
}

/// Ada joins, and the resident lists Bob's server. Of the members, its answer has only `named`.
fn ada_joins_beside_bob(server: &mut Server, model: &mut Model, named: &[&str]) {
    let join = model.add(member(ADA, ADA, "join"));
    let mut state = model[&join].before.clone();
    state.retain(|(kind, key), _| kind.to_string() != "m.room.member" || named.contains(&&**key));
    server.store_outliers(model, model[&join].event.authorizers(model.oracle.version));
    let state = server.make_state(model, &state);
    let members = Members::Omitted {
        servers_in_room: vec![owned_server_name!("far")],
        unverified: [].into(),
        has_only_settings: false,
    };
    let (join, resident) = (model[&join].event.clone(), owned_server_name!("hub"));
    server.engine.join(join, resident, Vec::new(), state, members).unwrap();
    server.run();
}

#[test]
#[should_panic(expected = "known issue: a message below our join is given out by the state there")]
fn under_partial_state_a_message_from_below_our_join_is_not_given_to_a_later_server() {
    let mut model = room();
    model.add(visibility("joined"));
    let fork = [model.add(message(FOUNDER, "Hello"))];
    let secret = model.sign_after(message(FOUNDER, "A secret"), &fork, &[]);
    model.add(member(BOB, BOB, "join"));
    chatter(&mut model);
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut server = Server::new(&store, "newcomer", &model);
    ada_joins_beside_bob(&mut server, &mut model, &[BOB]);
    let secret = model.adopt(secret);

    server.push(&model, &secret);

    let is_given = server.serves("far", &secret);
    assert!(!is_given, "known issue: a message below our join is given out by the state there");
}

#[test]
#[should_panic(
    expected = "known issue: after a rejoin our old message is given to all who are listed"
)]
fn after_a_rejoin_our_old_message_is_not_given_to_a_server_that_came_meanwhile() {
    let (mut model, mut server) = partial_room();
    let secret = ada_says(&mut model, &mut server);
    leaves(&mut server, &mut model, ADA);
    model.add(member(BOB, BOB, "join"));
    chatter(&mut model);

    ada_joins_beside_bob(&mut server, &mut model, &[ADA]);

    let is_given = server.serves("far", &secret);
    assert!(
        !is_given,
        "known issue: after a rejoin our old message is given to all who are listed"
    );
}

/// It may have other members, whom our state omits. In a closed room it is refused all the same.
#[test]
#[should_panic(expected = "known issue: under partial state a removed server reads a public room")]
fn a_server_whose_only_user_was_banned_is_given_no_later_message_under_partial_state() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    let start = model.order.len();
    model.add(member("@bo:far", "@bo:far", "join"));
    model.add(member(FOUNDER, "@bo:far", "ban"));
    let said = model.add(message(FOUNDER, "He has gone"));

    follow(&mut server, &model, start);

    let is_served = server.serves("far", &said);
    assert!(!is_served, "known issue: under partial state a removed server reads a public room");
}
