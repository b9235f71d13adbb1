//! Messages that are hidden though they are valid, or that are out of order.

use ruma::{MilliSecondsSinceUnixEpoch, UInt};
use serde_json::json;
use wade_graph::{EventIndex, RoomVersion};

use super::{read_page, visibility};
use crate::{
    Display,
    tests::{
        expiry,
        latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
        model::{FOUNDER, draft, member, message, reissued},
        returns::{descends, leaves, returns, says, under_full_state},
    },
};

const BOB: &str = "@bob:far";

/// The specification demands the soft failure.
#[test]
#[should_panic(expected = "known issue: a message that crosses a change of levels is hidden")]
fn a_message_that_crosses_a_change_of_levels_is_shown_since_nobody_removed_its_sender() {
    let (mut server, mut model, _) = under_full_state();
    let start = model.order.len();
    let fork = [model.add(member(BOB, BOB, "join"))];
    let mut levels = model.levels(FOUNDER, json!({MALLORY: 50}));
    levels.content.insert("events_default".into(), ruma::int!(50).into());
    model.add(levels);
    let hello = model.add_after(message(BOB, "Hello"), &fork, &[]);
    model.add(message(FOUNDER, "Announcements only"));

    follow(&mut server, &model, start);

    assert!(
        server.shown(Display::Quiet).contains(&hello),
        "known issue: a message that crosses a change of levels is hidden"
    );
}

/// Bob has left again by the time that his join counts.
#[test]
#[should_panic(expected = "known issue: a message stays hidden though its sender's join counts")]
fn a_message_is_shown_once_its_senders_join_no_longer_loses_to_a_join_rule() {
    let rule = |to| draft(MALLORY, "m.room.join_rules", Some(""), json!({"join_rule": to}));
    let (mut server, mut model, fork) = under_full_state();
    let start = model.order.len();
    let closing = model.add(rule("invite"));
    let join = model.add_after(member(BOB, BOB, "join"), &fork, &[]);
    let hello = [model.add_after(message(BOB, "Hello"), &[join], &[])];
    model.add_after(member(BOB, BOB, "leave"), &hello, &[]);
    model.add_after(rule("public"), &[closing], &[]);
    model.add(message(FOUNDER, "Open again"));

    follow(&mut server, &model, start);

    server.assert_agrees(&model);
    assert!(
        server.shown(Display::Quiet).contains(&hello[0]),
        "known issue: a message stays hidden though its sender's join counts"
    );
}

/// The peer joined soon after the lost event, and knows the state before all but its child.
#[test]
#[should_panic(expected = "known issue: one unknown state hides all history")]
fn history_is_shown_though_nobody_knows_the_state_at_its_beginning() {
    let mut model = room();
    model.add(visibility("joined"));
    model.add(visibility("shared"));
    let [_lost, child] = ["Lost", "Its child"].map(|it| model.add(message(MALLORY, it)));
    chatter(&mut model);
    let page = model.order[model.number(&child)..].to_vec();
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    read_page(&mut server, &model, &page, &[child]);

    assert!(
        server.shown(Display::Quiet).contains(&page[5]),
        "known issue: one unknown state hides all history"
    );
}

#[test]
#[should_panic(expected = "known issue: a returning user's message need not follow their last")]
fn a_user_who_returns_follows_their_own_last_message_however_much_we_have_sent_since() {
    const DEE: &str = "@dee:newcomer";
    let (mut server, mut model, heard) = under_full_state();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let first = says(&mut server, &mut model, DEE);
    leaves(&mut server, &mut model, DEE);
    (0..1000).for_each(|_| drop(says(&mut server, &mut model, ADA)));
    leaves(&mut server, &mut model, ADA);

    returns(&mut server, &mut model, &heard);
    server.resync(&model);
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let second = says(&mut server, &mut model, DEE);

    assert!(
        descends(&model, &second, &first),
        "known issue: a returning user's message need not follow their last"
    );
}

#[test]
#[should_panic(expected = "known issue: a postdated message is shown again after it has expired")]
fn a_message_that_was_dated_days_ahead_does_not_come_back_after_that_date() {
    let (mut model, mut server) = expiry::room("watcher");
    let date = u64::from(u32::MAX) + 2 * 24 * 3_600_000;
    let postdated = model.sign_after(message(FOUNDER, "From the future"), &model.heads(), &[]);
    let postdated = reissued(RoomVersion::V12, &postdated, "origin_server_ts", json!(date));
    let postdated = model.adopt(postdated);
    server.push(&model, &postdated);
    server.hears_chat(&mut model, 60);
    server.expire(5, EventIndex(u32::MAX));
    assert!(!server.has(&postdated));
    server.hears_chat(&mut model, 20);
    let (end, date) = (server.engine.status().log_end, UInt::new(date).unwrap());
    server.engine.expire_before(end, MilliSecondsSinceUnixEpoch(date)).unwrap();
    server.run();

    server.push(&model, &postdated);
    server.resync(&model);

    assert!(
        !server.shown(Display::Live).contains(&postdated),
        "known issue: a postdated message is shown again after it has expired"
    );
}
