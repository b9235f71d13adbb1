//! A forgery that makes partial state reject a true ban opens nothing to the banned server.

use ruma::{OwnedEventId, server_name};
use serde_json::json;

use super::{LATE, is_given, is_sent, joined_partially};
use crate::tests::{
    latecomers::{ADA, MALLORY, chatter, follow, room},
    model::{FOUNDER, Model, member, message},
    returns::{leaves, returns},
    server::Server,
};

/// Mallory has left, and forges levels by which Carol, a moderator, may neither speak nor ban.
/// Carol then bans Bob, and `speaker` says something. Gives that message.
fn a_true_ban_behind_forged_levels(speaker: &str) -> (Model, Server, OwnedEventId) {
    let (bob, carol) = ("@bob:far", "@carol:hub");
    let mut model = room();
    model.add(member(carol, carol, "join"));
    let join = [model.add(member(MALLORY, MALLORY, "join"))];
    model.add(model.levels(FOUNDER, json!({MALLORY: 90, carol: 50})));
    model.add(member(MALLORY, MALLORY, "leave"));
    let (mut model, mut server) = joined_partially(model);
    let start = model.order.len();
    model.add(member(bob, bob, "join"));
    let mut levels = model.levels(MALLORY, json!({MALLORY: 90, carol: 50}));
    levels
        .content
        .extend(["ban", "events_default"].map(|it| (it.to_owned(), ruma::int!(90).into())));
    let forgery = [model.add_after(levels, &model.heads(), &join)];
    model.add_after(member(carol, bob, "ban"), &forgery, &[]);
    let secret = model.add(message(speaker, "A secret"));
    follow(&mut server, &model, start);
    assert!(model[&secret].accepted && !model[&forgery[0]].accepted);
    (model, server, secret)
}

#[test]
fn a_message_that_a_forgery_has_had_rejected_is_given_to_nobody_until_the_state_is_full() {
    let (model, mut server, secret) = a_true_ban_behind_forged_levels("@carol:hub");

    assert!(!is_given(&server, "far", &secret));
    assert_eq!(is_sent(&server, "far", &secret), [false; 2]);
    server.resync(&model);

    assert!(!server.serves("far", &secret) && server.serves("hub", &secret));
}

#[test]
fn a_message_that_a_forgery_had_rejected_is_not_given_redacted_after_a_rejoin() {
    let (mut model, mut server, secret) = a_true_ban_behind_forged_levels("@carol:hub");
    leaves(&mut server, &mut model, ADA);
    model.add(member(LATE, LATE, "join"));
    chatter(&mut model);
    let heads = model.heads();

    returns(&mut server, &mut model, &heads);
    server.resync(&model);

    assert!(server.view().is_open_to(server_name!("later")).unwrap());
    assert!(server.serves("later", &secret) || !is_given(&server, "later", &secret));
}

/// The forged levels leave the founder the right to speak.
#[test]
fn a_ban_that_partial_state_rejects_closes_the_messages_that_it_accepts() {
    let (_, server, secret) = a_true_ban_behind_forged_levels(FOUNDER);

    assert!(!server.serves("far", &secret));
}
