//! An old event of a user who has been put out is shown only if a member has built on it.

use std::ops::Range;

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{Draft, EventIndex};

use super::{
    backdated::{count_shown, joined, scroll_back},
    latecomers::{ADA, MALLORY, chatter, is_redacted, room},
    model::{FOUNDER, Model, draft, member, message, reissued, topic},
    server::Server,
};
use crate::Display;

const EVE: &str = "@eve:outside";

fn chain(
    model: &mut Model,
    fork: &[OwnedEventId],
    drafts: impl IntoIterator<Item = Draft>,
) -> Vec<OwnedEventId> {
    let mut last = fork.to_vec();
    let add = |draft| {
        last = vec![model.add_after(draft, &last, &[])];
        last[0].clone()
    };
    drafts.into_iter().map(add).collect()
}

fn spam(numbers: Range<usize>) -> impl Iterator<Item = Draft> {
    numbers.map(|n| message(MALLORY, &n.to_string()))
}

fn close(model: &mut Model) {
    model.add(member(FOUNDER, ADA, "invite"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
}

/// Ada joins on top of the room's heads, after a while. With her join.
fn joined_later(model: &mut Model, side: &[Draft], fork: &[OwnedEventId]) -> Story {
    (0..3).for_each(|_| chatter(model));
    let trunk = model.heads();
    let side = chain(model, fork, side.iter().cloned());
    let server = joined(model, &trunk);
    Story { server, side, join: Vec::from_iter(model.order.last().cloned()) }
}

struct Story {
    server: Server,
    /// A branch that our join does not cite.
    side: Vec<OwnedEventId>,
    join: Vec<OwnedEventId>,
}

/// How much of a branch from before the `removal` is shown, if its end is pushed under partial state.
fn shown_after(removal: impl Fn(&mut Model), side: &[Draft]) -> usize {
    let shown = [false, true].map(|scrolls_first| {
        let mut model = room();
        let fork = model.heads();
        removal(&mut model);
        let Story { mut server, side, .. } = joined_later(&mut model, side, &fork);
        server.push(&model, side.last().unwrap());
        server.fetch_all(&model);
        if scrolls_first {
            scroll_back(&mut server, &model, 0);
        }
        server.restart();
        server.resync(&model);
        scroll_back(&mut server, &model, 0);
        count_shown(&server, &side)
    });
    assert_eq!(shown[0], shown[1]);
    shown[0]
}

fn ban(model: &mut Model) {
    model.add(member(FOUNDER, MALLORY, "ban"));
}

fn kick(model: &mut Model) {
    model.add(member(FOUNDER, MALLORY, "leave"));
}

#[test]
fn a_kicked_user_adds_nothing_to_the_history() {
    assert_eq!(shown_after(kick, &Vec::from_iter(spam(0..3))), 0);
}

#[test]
fn a_kicked_user_who_has_knocked_and_left_since_adds_nothing_to_the_history() {
    let removal = |model: &mut Model| {
        kick(model);
        model.add(member(FOUNDER, ADA, "invite"));
        model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "knock"})));
        ["knock", "leave"].into_iter().for_each(|it| _ = model.add(member(MALLORY, MALLORY, it)));
    };
    assert_eq!(shown_after(removal, &Vec::from_iter(spam(0..3))), 0);
}

#[test]
fn a_banned_user_adds_no_change_of_name() {
    let name = json!({"membership": "join", "displayname": "Spam"});
    let name = draft(MALLORY, "m.room.member", Some(MALLORY), name);
    assert_eq!(shown_after(ban, &[name, message(MALLORY, "Spam")]), 0);
}

#[test]
fn a_banned_user_adds_no_guest_of_her_own_making() {
    let removal = |model: &mut Model| {
        ban(model);
        close(model);
    };
    let side = [member(MALLORY, EVE, "invite"), member(EVE, EVE, "join"), message(EVE, "Spam")];
    assert_eq!(shown_after(removal, &side), 0);
}

#[test]
fn a_banned_user_adds_nothing_at_the_end_of_many_guests_or_names() {
    let removal = |model: &mut Model| {
        ban(model);
        close(model);
    };
    let guest = |n: usize| if n == 0 { MALLORY.to_owned() } else { format!("@guest{n}:rogue") };
    let invited = |n| {
        let (host, guest) = (guest(n), guest(n + 1));
        [member(&host, &guest, "invite"), member(&guest, &guest, "join")]
    };
    let guests = Vec::from_iter((0..70).flat_map(invited).chain([message(&guest(70), "Spam")]));
    let names = (0..70).map(|_| member(&guest(1), &guest(1), "join"));
    let names =
        Vec::from_iter(invited(0).into_iter().chain(names).chain([message(&guest(1), "Spam")]));
    for side in [guests, names] {
        let mut model = room();
        let fork = model.heads();
        removal(&mut model);
        (0..15).for_each(|_| chatter(&mut model));
        let Story { mut server, side, .. } = joined_later(&mut model, &side, &fork);
        server.push(&model, side.last().unwrap());

        server.resync(&model);
        scroll_back(&mut server, &model, 0);

        assert_eq!(count_shown(&server, &side), 0);
    }
}

#[test]
fn a_banned_user_adds_no_guest_whose_restricted_join_she_has_authorized() {
    let mut model = room();
    let rule = json!({"join_rule": "restricted", "allow": []});
    let fork = [model.add(draft(FOUNDER, "m.room.join_rules", Some(""), rule))];
    ban(&mut model);
    model.add(member(FOUNDER, ADA, "invite"));
    let join = json!({"membership": "join", "join_authorised_via_users_server": MALLORY});
    let puppet = "@puppet:rogue";
    let side = [draft(puppet, "m.room.member", Some(puppet), join), message(puppet, "Spam")];
    let Story { mut server, side, .. } = joined_later(&mut model, &side, &fork);
    assert!(model[&side[1]].accepted);
    server.push(&model, &side[1]);

    server.resync(&model);
    scroll_back(&mut server, &model, 0);

    assert_eq!(count_shown(&server, &side), 0);
}

#[test]
fn a_stranger_who_joins_on_top_of_it_vouches_for_nothing() {
    let side = Vec::from_iter(spam(0..3).chain([member(EVE, EVE, "join"), message(EVE, "Hello")]));
    assert_eq!(shown_after(ban, &side), 2);
}

#[test]
fn a_member_who_has_answered_vouches_for_all_before_it() {
    let side = Vec::from_iter(spam(0..3).chain([message(FOUNDER, "Enough")]).chain(spam(3..5)));
    assert_eq!([ban, kick].map(|removal| shown_after(removal, &side)), [4, 4]);
}

/// Her last messages are deep enough to come as news, and the answer follows only those.
#[test]
fn a_member_who_answers_the_end_of_a_long_branch_under_partial_state_vouches_for_all_of_it() {
    for removal in [kick, ban] {
        let mut model = room();
        let fork = model.heads();
        removal(&mut model);
        let Story { mut server, side, .. } =
            joined_later(&mut model, &Vec::from_iter(spam(0..30)), &fork);
        let news = chain(&mut model, &side[29..], spam(30..36).chain([message(FOUNDER, "Enough")]));
        for id in &news {
            server.push(&model, id);
            server.fetch_all(&model);
        }

        server.resync(&model);
        scroll_back(&mut server, &model, 0);

        assert_eq!(count_shown(&server, &side), 30);
    }
}

#[test]
fn an_answer_that_came_under_partial_state_still_vouches_after_a_restart() {
    let mut model = room();
    let fork = model.heads();
    ban(&mut model);
    let Story { mut server, side, .. } =
        joined_later(&mut model, &Vec::from_iter(spam(0..3)), &fork);
    let answer = model.sign_after(message(FOUNDER, "Enough"), &side[2..], &[]);
    let answer = model.adopt(reissued(model.oracle.version, &answer, "depth", json!(1000)));
    server.push(&model, &answer);
    server.fetch_all(&model);
    scroll_back(&mut server, &model, 0);

    server.restart();
    server.resync(&model);
    scroll_back(&mut server, &model, 0);

    assert_eq!(count_shown(&server, &side), 3);
}

/// She spoke beside our first join and after it, and was kicked while we were away.
#[test]
fn a_second_join_vouches_through_what_came_as_news_after_the_first() {
    for scrolls_first in [false, true] {
        let mut model = room();
        let fork = model.heads();
        let Story { mut server, side, .. } =
            joined_later(&mut model, &Vec::from_iter(spam(0..3)), &fork);
        server.send(&mut model, member(ADA, ADA, "join")).unwrap();
        let news = model.add(message(MALLORY, "Together"));
        server.push(&model, &news);
        server.fetch_all(&model);
        scroll_back(&mut server, &model, 0);
        server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
        assert_eq!(count_shown(&server, &side), 3);
        chatter(&mut model);
        kick(&mut model);
        let join = model.add(member(ADA, ADA, "join"));
        server.join(&model, &join);

        for scrolls in [scrolls_first, true] {
            if scrolls {
                server.store_outliers(&model, model.order.clone());
                server.engine.history().backfill(2, &model.history()).unwrap();
                server.run();
            }
            server.resync(&model);
        }

        assert_eq!(count_shown(&server, &side), 3, "{scrolls_first}");
    }
}

/// A true message that was delayed and one signed later on the same parents are the same bytes.
#[test]
fn the_old_messages_of_a_user_who_has_left_are_history_whenever_they_were_signed() {
    let leave = |model: &mut Model| _ = model.add(member(MALLORY, MALLORY, "leave"));
    let shown = shown_after(leave, &Vec::from_iter(spam(0..3)));
    assert_eq!(shown, 3);
}

#[test]
fn an_old_message_that_crossed_its_senders_removal_is_hidden_if_nobody_answered() {
    let shown = shown_after(ban, &[message(MALLORY, "Hello")]);
    assert_eq!(shown, 0);
}

#[test]
fn an_old_message_is_hidden_if_its_senders_join_lost_to_the_closing_of_the_room() {
    let side = [member(EVE, EVE, "join"), message(EVE, "Hello")];
    assert_eq!(shown_after(|_| {}, &side), 2);

    let shown = shown_after(close, &side);

    assert_eq!(shown, 0);
}

#[test]
fn there_is_no_number_of_backdated_messages_that_gets_one_shown() {
    let mut model = room();
    let fork = model.heads();
    let mut trunk = vec![model.add(member(FOUNDER, MALLORY, "ban"))];
    trunk = chain(&mut model, &trunk, (0..1020).map(|_| message(FOUNDER, "Trunk"))).split_off(1019);
    let side = chain(&mut model, &fork, spam(0..1010));
    let history = model.history();
    let mut server = joined(&mut model, &trunk);
    server.push(&model, &side[1009]);
    server.resync(&model);

    server.store_outliers(&model, history.events.clone());
    server.engine.history().backfill(1, &history).unwrap();
    server.run();

    assert_eq!(count_shown(&server, &side), 0);
}

#[test]
fn a_ban_after_our_join_hides_only_what_comes_after_it() {
    for is_banned_first in [false, true] {
        let mut model = room();
        let fork = model.heads();
        let Story { mut server, side, join } =
            joined_later(&mut model, &Vec::from_iter(spam(0..3)), &fork);
        let ban = model.add_after(member(FOUNDER, MALLORY, "ban"), &join, &[]);
        let order = if is_banned_first { [&ban, &side[2]] } else { [&side[2], &ban] };
        for id in order {
            server.push(&model, id);
            server.fetch_all(&model);
        }

        server.resync(&model);
        scroll_back(&mut server, &model, 0);

        assert_eq!(count_shown(&server, &side), if is_banned_first { 0 } else { 3 });
    }
}

/// Wade merges away what is set aside, so honest servers do cite what a banned user makes up.
#[test]
fn an_event_that_knows_of_the_ban_vouches_for_nothing() {
    for is_partial in [false, true] {
        let mut model = room();
        let fork = model.heads();
        ban(&mut model);
        let Story { mut server, side, join } =
            joined_later(&mut model, &Vec::from_iter(spam(0..3)), &fork);
        let merge = [join[0].clone(), side[2].clone()];
        let merge = model.add_after(message(FOUNDER, "Together"), &merge, &[]);
        if !is_partial {
            server.resync(&model);
        }

        server.push(&model, &merge);
        server.resync(&model);
        scroll_back(&mut server, &model, 0);

        assert_eq!(count_shown(&server, &side), 0, "{is_partial}");
    }
}

/// We hear of the ban first, but the founder had seen the messages before it.
#[test]
fn a_later_event_vouches_for_what_it_had_seen_before_the_ban() {
    for is_partial in [false, true] {
        let mut model = room();
        let fork = model.heads();
        let Story { mut server, side, join } =
            joined_later(&mut model, &Vec::from_iter(spam(0..3)), &fork);
        let ban = model.add_after(member(FOUNDER, MALLORY, "ban"), &join, &[]);
        let merge = [join[0].clone(), side[2].clone()];
        let merge = model.add_after(message(FOUNDER, "Together"), &merge, &[]);
        if !is_partial {
            server.resync(&model);
        }

        [&ban, &merge].into_iter().for_each(|id| server.push(&model, id));
        server.fetch_all(&model);
        server.restart();
        server.resync(&model);
        scroll_back(&mut server, &model, 0);

        assert_eq!(count_shown(&server, &side[..2]), 2, "{is_partial}");
    }
}

#[test]
fn a_later_event_vouches_through_an_event_that_is_rejected() {
    for is_partial in [false, true] {
        let mut model = room();
        let fork = model.heads();
        let Story { mut server, side, join } =
            joined_later(&mut model, &Vec::from_iter(spam(0..3)), &fork);
        let ban = model.add_after(member(FOUNDER, MALLORY, "ban"), &join, &[]);
        let merge = [join[0].clone(), side[2].clone()];
        let news = chain(&mut model, &merge, [EVE, FOUNDER].map(|it| message(it, "Together")));
        if !is_partial {
            server.resync(&model);
        }

        [&ban, &news[1]].into_iter().for_each(|id| server.push(&model, id));
        server.fetch_all(&model);
        server.resync(&model);
        scroll_back(&mut server, &model, 0);

        assert_eq!(count_shown(&server, &side[..2]), 2, "{is_partial}");
    }
}

#[test]
fn a_change_of_name_that_a_banned_user_pushes_under_partial_state_is_withdrawn() {
    for is_banned in [true, false] {
        let mut model = room();
        let fork = model.heads();
        is_banned.then(|| ban(&mut model));
        let Story { mut server, side, .. } =
            joined_later(&mut model, &[member(MALLORY, MALLORY, "join")], &fork);
        server.push(&model, &side[0]);
        server.fetch_all(&model);
        assert!(!server.shown(Display::Live).contains(&side[0]));
        server.supply_state(&model, &side[0]);

        server.resync(&model);

        let goes_to_bridges = server.shown(Display::Late).contains(&side[0]);
        assert_eq!(goes_to_bridges, !is_banned);
        assert_eq!(count_shown(&server, &side), usize::from(!is_banned));
    }
}

#[test]
fn what_a_banned_user_pushes_under_partial_state_is_withdrawn_though_she_dates_it_after_our_join() {
    let mut model = room();
    let fork = model.heads();
    ban(&mut model);
    let Story { mut server, .. } = joined_later(&mut model, &[], &fork);
    let news = chain(&mut model, &fork, spam(0..1));
    server.push(&model, &news[0]);
    server.fetch_all(&model);

    server.resync(&model);

    assert_eq!(count_shown(&server, &news), 0);
}

#[test]
fn full_state_waits_for_what_a_banned_user_has_backdated_only_if_a_member_follows_it() {
    for (follower, restarts) in [(MALLORY, false), (FOUNDER, false), (FOUNDER, true)] {
        let mut model = room();
        let fork = model.heads();
        ban(&mut model);
        let Story { mut server, side, .. } =
            joined_later(&mut model, &Vec::from_iter(spam(0..4)), &fork);
        let news = (follower == FOUNDER)
            .then(|| model.add_after(message(follower, "Later"), &side[3..], &[]));
        for id in side[1..].iter().chain(&news) {
            server.push(&model, id);
            server.fetch_all(&model);
        }

        for id in server.engine.status().boundary_events.keys().filter(|it| !side.contains(it)) {
            server.supply_state(&model, id);
        }
        if restarts {
            server.restart();
        }

        assert_eq!(server.engine.status().state.is_partial(), follower == FOUNDER);
        if follower == MALLORY {
            assert_eq!(count_shown(&server, &side), 0);
        }
        server.resync(&model);
        server.assert_agrees(&model);
    }
}

#[test]
#[should_panic(expected = "known issue: full state waits for a member's backdated event")]
fn full_state_does_not_wait_for_what_a_member_has_backdated() {
    let mut model = room();
    let fork = model.heads();
    let Story { mut server, side, .. } =
        joined_later(&mut model, &Vec::from_iter(spam(0..2)), &fork);
    server.push(&model, &side[1]);
    server.fetch_all(&model);

    for id in server.engine.status().boundary_events.keys().filter(|it| !side.contains(it)) {
        server.supply_state(&model, id);
    }

    let is_partial = server.engine.status().state.is_partial();
    assert!(!is_partial, "known issue: full state waits for a member's backdated event");
}

/// Her server is not listed, so the news would be held back anyway.
#[test]
fn full_state_does_not_wait_for_what_a_banned_user_has_backdated_and_followed_with_news() {
    let mut model = room();
    let fork = model.heads();
    ban(&mut model);
    let Story { mut server, side, .. } =
        joined_later(&mut model, &Vec::from_iter(spam(0..2)), &fork);
    let news = model.add_after(message(MALLORY, "Later"), &side[1..], &[]);
    for id in [&side[1], &news] {
        server.push(&model, id);
        server.fetch_all(&model);
    }

    for id in server.engine.status().boundary_events.keys().filter(|it| !side.contains(it)) {
        server.supply_state(&model, id);
    }

    assert!(!server.engine.status().state.is_partial());
}

#[test]
fn the_room_goes_on_once_what_was_held_back_has_expired() {
    let mut model = room();
    let fork = model.heads();
    ban(&mut model);
    let Story { mut server, side, mut join } =
        joined_later(&mut model, &Vec::from_iter(spam(0..3)), &fork);
    server.push(&model, &side[2]);
    server.resync(&model);
    scroll_back(&mut server, &model, 0);
    for id in chain(&mut model, &join, (0..60).map(|_| message(FOUNDER, "Hello"))) {
        server.push(&model, &id);
        join = vec![id];
    }
    server.expire(5, EventIndex(u32::MAX));
    assert!(!server.has(&side[0]));
    server.restart();

    let change = model.add_after(topic(FOUNDER, "Soldering"), &join, &[]);
    server.push(&model, &change);

    assert_eq!(count_shown(&server, &[change]), 1);
}

#[test]
fn a_members_tip_vouches_though_it_is_only_stored() {
    let mut model = room();
    let fork = model.heads();
    kick(&mut model);
    let side = Vec::from_iter(spam(0..3).chain([message(FOUNDER, "Enough")]));
    let Story { mut server, side, .. } = joined_later(&mut model, &side, &fork);
    let tip = vec![model[&side[3]].event.clone()];
    server.engine.receive_tips(tip, ruma::server_name!("hub")).unwrap();
    server.run();

    server.resync(&model);
    scroll_back(&mut server, &model, 0);

    assert_eq!(count_shown(&server, &side[..3]), 3);
}

/// A ban does not lower its user's level.
#[test]
fn a_banned_moderator_redacts_only_her_own_messages_on_old_parents() {
    for (scrolls_first, is_answered) in [(false, false), (true, false), (true, true)] {
        let mut model = room();
        let targets = [FOUNDER, MALLORY].map(|sender| model.add(message(sender, "Hello")));
        let fork = model.heads();
        ban(&mut model);
        let redact = |it| draft(MALLORY, "m.room.redaction", None, json!({"redacts": it}));
        let [first, second] = targets.each_ref().map(redact);
        let Story { mut server, side, .. } =
            joined_later(&mut model, &[first, second, message(FOUNDER, "Thanks")], &fork);
        server.push(&model, &side[1]);
        if scrolls_first {
            scroll_back(&mut server, &model, 0);
        }

        server.resync(&model);
        if is_answered {
            server.push(&model, &side[2]);
        }
        scroll_back(&mut server, &model, 0);

        let are_redacted = targets.each_ref().map(|id| is_redacted(&server, id));
        assert_eq!(are_redacted, [is_answered, true], "{scrolls_first}");
    }
}
