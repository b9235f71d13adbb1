//! Bans and redactions that have not reached us, or that cannot count here.

use std::time::Duration;

use ruma::{OwnedEventId, server_name};
use serde_json::json;

use crate::{
    Display, KeySearch,
    tests::{
        latecomers::{ADA, MALLORY, ada_joins, chatter, room},
        model::{FOUNDER, Model, draft, member, message, reissued, topic},
        returns::{leaves, returns, under_full_state},
        server::Server,
        visibility::seen_by_ada,
    },
};

const EVE: &str = "@eve:far";

/// Eve has joined after Ada, by the event that is given too.
fn with_eve() -> (Server, Model, [OwnedEventId; 1]) {
    let (mut server, mut model, _) = under_full_state();
    let named = json!({"membership": "join", "displayname": "A secret"});
    let join = model.add(draft(EVE, "m.room.member", Some(EVE), named));
    server.push(&model, &join);
    (server, model, [join])
}

fn shows_the_secret(server: &Server, id: &OwnedEventId) -> bool {
    let view = server.view();
    view.shown(view.find(id).unwrap().unwrap()).unwrap().event.content().get().contains("A secret")
}

fn redact(model: &mut Model, target: &OwnedEventId) {
    model.add(draft(FOUNDER, "m.room.redaction", None, json!({"redacts": target})));
}

#[test]
#[should_panic(expected = "known issue: an open room shows a message before its state is known")]
fn our_user_reads_nothing_that_follows_a_ban_which_has_not_reached_us() {
    let (mut server, mut model, _) = with_eve();
    model.add(member(FOUNDER, ADA, "ban"));
    let next = model.add(message(FOUNDER, "Next"));
    let secret = model.add(message(EVE, "A secret"));

    [&next, &secret].into_iter().for_each(|id| server.push(&model, id));
    [5, 60].into_iter().for_each(|it| server.wait_for(Duration::from_secs(it)));

    assert!(server.shown(Display::Live).contains(&secret));
    let leaks = seen_by_ada(&server).contains(&secret);
    assert!(!leaks, "known issue: an open room shows a message before its state is known");
}

#[test]
#[should_panic(expected = "known issue: a keyless ban that no witness has served closes nothing")]
fn a_ban_without_its_key_keeps_its_server_out_though_the_witnesses_are_silent() {
    let (mut server, mut model, _) = with_eve();
    let ban = model.add(member(MALLORY, EVE, "ban"));
    let secret = model.add(message(FOUNDER, "A secret"));

    server.push(&model, &secret);
    server.lacks_key_for(&model, &ban, KeySearch::Failed);
    server.give_up_on_missing();
    server.despair_of_states();

    let leaks = server.serves("far", &secret);
    assert!(!leaks, "known issue: a keyless ban that no witness has served closes nothing");
}

#[test]
#[should_panic(expected = "known issue: a ban behind a lost parent hides no message")]
fn a_user_is_not_heard_after_a_ban_whose_parent_is_lost() {
    let (mut server, mut model, join) = with_eve();
    model.add(message(FOUNDER, "Lost"));
    let ban = model.add(member(FOUNDER, EVE, "ban"));
    server.push(&model, &ban);
    server.give_up_on_missing();
    let spam = model.add_after(message(EVE, "Spam"), &join, &[]);

    server.push(&model, &spam);

    let is_heard = server.shown(Display::Live).contains(&spam);
    assert!(!is_heard, "known issue: a ban behind a lost parent hides no message");
}

#[test]
#[should_panic(expected = "known issue: partial state takes a join whose ban it omits")]
fn a_banned_users_join_is_not_shown_under_partial_state() {
    let mut model = room();
    model.add(member(FOUNDER, EVE, "ban"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    let mut unaware = room();
    let join = unaware.add(member(EVE, EVE, "join"));
    let parents = json!(model.heads());
    let join = reissued(model.oracle.version, &unaware[&join].event, "prev_events", parents);
    let join = model.adopt(join);

    server.push(&model, &join);

    let counts = server.view().has_as_member(EVE.try_into().unwrap()).unwrap() == Some(true)
        || server.engine.status().destinations.contains(server_name!("far"));
    assert!(!counts, "known issue: partial state takes a join whose ban it omits");
}

#[test]
#[should_panic(expected = "known issue: a name is shown before the absence is fetched")]
fn a_name_that_was_redacted_in_our_absence_is_not_shown_after_a_rejoin_through_a_plain_resident() {
    let (mut server, mut model, [join]) = with_eve();
    leaves(&mut server, &mut model, ADA);
    redact(&mut model, &join);
    chatter(&mut model);
    let heads = model.heads();

    returns(&mut server, &mut model, &heads);

    let leaks = shows_the_secret(&server, &join);
    assert!(!leaks, "known issue: a name is shown before the absence is fetched");
}

#[test]
#[should_panic(expected = "known issue: the state at a join is as whole as the resident has it")]
fn a_topic_whose_redaction_the_resident_has_missed_is_not_shown() {
    let mut model = room();
    let secret = model.add(topic(FOUNDER, "A secret"));
    redact(&mut model, &secret);
    chatter(&mut model);

    let server = ada_joins(&mut model);

    let leaks = shows_the_secret(&server, &secret);
    assert!(!leaks, "known issue: the state at a join is as whole as the resident has it");
}
