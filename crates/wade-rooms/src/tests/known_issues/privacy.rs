//! What is shown or served to those who may not have it, and forgeries that count.

use ruma::MilliSecondsSinceUnixEpoch;
use serde_json::json;
use wade_graph::Trust;

use crate::tests::{
    disclosure::{a_true_ban_behind_forged_levels, ada_says},
    history_states::visibility,
    latecomers::{ADA, MALLORY, ada_joins, chatter, room},
    later_servers::a_message_behind_a_missing_ban,
    model::{FOUNDER, draft, member, message},
    removals::a_kick_beside_our_join,
    returns::under_full_state,
};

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

/// Nothing that we hold shows the setting, and if it is lost the message must still be passed on.
#[test]
#[should_panic(expected = "known issue: a stricter setting that stays missing closes nothing")]
fn a_message_behind_a_stricter_setting_that_we_lack_is_not_given_to_a_later_server() {
    let (mut server, mut model, fork) = under_full_state();
    model.add(visibility("joined"));
    let secret = model.add(message(FOUNDER, "A secret"));
    let join = model.add_after(member("@bo:far", "@bo:far", "join"), &fork, &[]);

    [&join, &secret].iter().for_each(|id| server.push(&model, id));
    server.despair_of_states();

    let is_served = server.serves("far", &secret);
    assert!(!is_served, "known issue: a stricter setting that stays missing closes nothing");
}

/// The same goes for a ban.
#[test]
#[should_panic(expected = "known issue: a ban that stays missing puts no server out")]
fn a_message_behind_a_ban_that_we_lack_is_not_given_to_the_server_that_this_puts_out() {
    let (mut server, _, secret) = a_message_behind_a_missing_ban("invite", "joined");

    server.despair_of_states();

    let is_served = server.serves("far", &secret);
    assert!(!is_served, "known issue: a ban that stays missing puts no server out");
}

/// Only a witness or the whole history could show the ban, and neither need ever be had.
#[test]
#[should_panic(expected = "known issue: without a witness a hidden ban keeps nobody out")]
fn a_user_whose_ban_the_resident_hid_is_kept_out_though_no_witness_answers() {
    const EVE: &str = "@eve:far";
    let mut model = room();
    let ban = model.add(member(FOUNDER, EVE, "ban"));
    let said = model.add(message(FOUNDER, "She is not welcome"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    let mut lie = model[&said].before.clone();
    lie.retain(|_, id| *id != ban);
    server.supply_state_as(&model, &said, &lie);
    server.engine.stop_awaiting_witnesses();
    assert!(server.engine.status().is_comparable());

    let join = server.engine.build(&member(EVE, EVE, "join"), MilliSecondsSinceUnixEpoch::now());

    assert!(join.is_err(), "known issue: without a witness a hidden ban keeps nobody out");
}

/// To send only to members whom a witness has confirmed would silence every newcomer.
#[test]
#[should_panic(expected = "known issue: a resident passes off a server that has left as a member")]
fn a_server_whose_leave_the_resident_hid_is_given_no_message() {
    let mut model = room();
    model.add(visibility("joined"));
    let stale = model.current();
    model.add(member(MALLORY, MALLORY, "leave"));
    let parent = model.add(message(FOUNDER, "She has gone"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &stale);
    assert!(server.engine.status().awaits_witnesses);

    let said = ada_says(&mut model, &mut server);

    let is_served = server.serves("rogue", &said);
    assert!(!is_served, "known issue: a resident passes off a server that has left as a member");
}

#[test]
#[should_panic(expected = "known issue: a kick on a shallow branch closes nothing")]
fn a_kick_from_beside_our_join_closes_what_follows_it_while_we_are_in_the_room() {
    let (server, _, [_, secret]) = a_kick_beside_our_join(false);

    assert!(server.serves("far", &secret));
    let is_served = server.serves("rogue", &secret);
    assert!(!is_served, "known issue: a kick on a shallow branch closes nothing");
}

/// The forged levels leave the founder the right to speak.
#[test]
#[should_panic(expected = "known issue: a ban that a forgery has had rejected closes nothing")]
fn a_ban_that_partial_state_rejects_closes_the_messages_that_it_accepts() {
    let (_, server, secret) = a_true_ban_behind_forged_levels(FOUNDER);

    let is_served = server.serves("far", &secret);
    assert!(!is_served, "known issue: a ban that a forgery has had rejected closes nothing");
}
