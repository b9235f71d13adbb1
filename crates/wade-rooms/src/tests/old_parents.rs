//! A returning user's first message does not cite their last one if that would put an old state back.

use serde_json::json;
use wade_graph::RoomVersion;

use super::{
    latecomers::{ADA, MALLORY, ada_joins},
    model::{FOUNDER, Model, draft, member},
    returns::{descends, returns, says},
};

const BO: &str = "@bo:far";

/// Ada speaks in a room that a moderator has closed, and is kicked. The founder invites her and opens
/// the room, and Bo joins. Says whether he is still in it once she has come back and spoken again.
fn a_newcomer_outlasts_her_return(version: RoomVersion, crosses_the_kick: bool) -> bool {
    let rule = |sender, to| draft(sender, "m.room.join_rules", Some(""), json!({"join_rule": to}));
    let mut model = Model::new(version, 1);
    model.add(member(MALLORY, MALLORY, "join"));
    model.add(model.levels(FOUNDER, json!({MALLORY: 50})));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let closing = model.add(rule(MALLORY, "invite"));
    server.push(&model, &closing);
    let last = says(&mut server, &mut model, ADA);
    let heard = if crosses_the_kick { closing } else { last.clone() };
    let kick = model.add_after(member(FOUNDER, ADA, "leave"), &[heard], &[]);
    server.push(&model, &kick);
    model.add(member(FOUNDER, ADA, "invite"));
    model.add(rule(FOUNDER, "public"));
    let newcomer = [model.add(member(BO, BO, "join"))];
    let [back] = returns(&mut server, &mut model, &newcomer);
    server.resync(&model);
    assert!(descends(&model, &back, &last));
    assert!(model.current().values().any(|id| *id == newcomer[0]));

    let first = says(&mut server, &mut model, ADA);

    assert!(model[&first].accepted);
    server.assert_agrees(&model);
    model.current().values().any(|id| *id == newcomer[0])
}

#[test]
fn a_newcomer_stays_if_the_kick_followed_her_last_message() {
    for version in [RoomVersion::V11, RoomVersion::V12] {
        assert!(a_newcomer_outlasts_her_return(version, false));
    }
}

/// Resolution applies the moderator's join rule after the founder's, since she ranks lower.
#[test]
fn a_newcomer_stays_though_the_kick_crossed_her_last_message() {
    let stays =
        [RoomVersion::V11, RoomVersion::V12].map(|it| a_newcomer_outlasts_her_return(it, true));

    assert_eq!(stays[0], stays[1]);
    assert!(stays[0]);
}
