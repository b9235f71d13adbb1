//! A server is not given a message from before its join, though we lack the state before that message.

use std::time::Duration;

use ruma::{OwnedEventId, owned_server_name, server_name};
use serde_json::json;
use wade_graph::Draft;
use wade_store::{Sqlite, Store};

use super::{
    disclosure::{ada_says, is_sent, joined_partially, partial_room},
    history_states::visibility,
    latecomers::{ADA, MALLORY, ada_joins, chatter, room, room_with_gossip},
    model::{FOUNDER, Model, draft, member, message},
    returns::{descends, leaves, under_full_state},
    server::Server,
};
use crate::{Arrival::Pushed, Members};

const BOB: &str = "@bob:far";

/// The levels are set anew. Whatever follows cites them, and so has an ancestor whose state we know.
pub(super) fn renew_levels(server: &mut Server, model: &mut Model) {
    let levels = model.add(model.levels(FOUNDER, json!({MALLORY: 50})));
    server.push(model, &levels);
}

#[test]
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
    assert!(!server.serves("far", &secret));
    server.despair_of_states();

    assert!(!server.serves("far", &secret));
}

#[test]
fn a_message_that_is_pending_behind_a_stricter_setting_is_not_gossiped_to_a_later_server() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let fork = model.heads();
    model.add(message(FOUNDER, "Slow"));
    let [open, setting, secret] =
        [message(FOUNDER, "For all"), visibility("joined"), message(FOUNDER, "A secret")]
            .map(|it| model.add(it));
    let join = model.add_after(member(BOB, BOB, "join"), &fork, &[]);

    [&join, &open, &setting, &secret].iter().for_each(|id| server.push(&model, id));
    server.wait_for(Duration::from_hours(1));
    assert_eq!(is_sent(&server, "far", &secret), [false; 2]);
    server.despair_of_states();
    assert_eq!(is_sent(&server, "far", &secret), [false; 2]);
    server.fetch_all(&model);

    assert_eq!(is_sent(&server, "far", &secret), [false; 2]);
    assert_eq!(is_sent(&server, "far", &open), [true; 2]);
    assert_eq!(is_sent(&server, "rogue", &secret), [true; 2]);
}

/// Ada joins, and the resident lists Bob's server. Of the members, its answer has only `named`.
pub(super) fn ada_joins_beside_bob(server: &mut Server, model: &mut Model, named: &[&str]) {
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

    assert!(!server.serves("far", &secret));
}

#[test]
fn after_a_rejoin_our_old_message_is_not_given_to_a_server_that_came_meanwhile() {
    let (mut model, mut server) = partial_room();
    let secret = ada_says(&mut model, &mut server);
    leaves(&mut server, &mut model, ADA);
    model.add(member(BOB, BOB, "join"));
    chatter(&mut model);

    ada_joins_beside_bob(&mut server, &mut model, &[ADA]);
    server.run();

    assert!(!server.serves("far", &secret));
}

#[test]
fn our_message_is_not_given_to_a_later_server_whose_join_is_dated_before_it() {
    let (mut model, mut server) = partial_room();
    let secret = ada_says(&mut model, &mut server);
    model.clock -= 20;
    let join = model.add(member(BOB, BOB, "join"));

    server.engine.receive(vec![model[&join].event.clone()], server_name!("far"), Pushed).unwrap();
    server.engine.advance_while(|| true).unwrap();
    server.run();

    assert!(server.view().status().destinations.contains(server_name!("far")));
    assert_eq!(is_sent(&server, "far", &secret), [false; 2]);
    assert!(!server.serves("far", &secret) && server.serves("rogue", &secret));
}

/// The resident may have hidden a stricter setting.
#[test]
fn no_history_is_shared_with_a_later_server_until_the_witnesses_are_heard() {
    let mut model = room_with_gossip();
    let mut server = ada_joins(&mut model);
    server.resync_on_one_peers_word(&model);
    let [before, join, after] =
        [message(FOUNDER, "Before"), member(BOB, BOB, "join"), message(FOUNDER, "After")]
            .map(|it| model.add(it));
    [&before, &join, &after].iter().for_each(|id| server.push(&model, id));
    server.restart();

    assert!(server.view().find_copy_for("far".try_into().unwrap(), &before).unwrap().is_none());
    assert_eq!(is_sent(&server, "far", &before), [false; 2]);
    assert_eq!(is_sent(&server, "far", &after), [true; 2]);
    server.engine.told().stop_awaiting_witnesses();
    assert!(server.serves("far", &before));
}

#[test]
fn history_whose_state_is_known_is_shared_once_the_wait_for_witnesses_ends() {
    let mut model = room();
    model.add(message(FOUNDER, "Long ago"));
    let page = ["Before", "Welcome"].map(|text| model.add(message(FOUNDER, text))).to_vec();
    model.add(member(BOB, BOB, "join"));
    let mut server = ada_joins(&mut model);
    server.resync_on_one_peers_word(&model);
    server.store_outliers(&model, page.clone());
    server.supply_state(&model, &page[0]);
    assert!(!server.serves("far", &page[0]));

    server.engine.told().stop_awaiting_witnesses();

    assert!(!server.engine.status().unchecked.is_empty());
    assert!(server.serves("far", &page[0]) && !server.serves("far", &page[1]));
}

#[test]
fn a_message_that_is_pending_behind_a_ban_is_not_given_to_the_server_that_this_puts_out() {
    for (setting, has_another) in [("shared", false), ("joined", false), ("shared", true)] {
        let mut model = room();
        model.add(visibility(setting));
        model.add(member(BOB, BOB, "join"));
        has_another.then(|| model.add(member("@cleo:far", "@cleo:far", "join")));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        renew_levels(&mut server, &mut model);
        model.add(message(FOUNDER, "Slow"));
        let [before, ban, after] =
            [message(FOUNDER, "Behave"), member(FOUNDER, BOB, "ban"), message(FOUNDER, "At last")]
                .map(|it| model.add(it));

        [&before, &ban, &after].iter().for_each(|id| server.push(&model, id));
        assert!(!server.serves("far", &after) && !server.serves("rogue", &after));
        server.despair_of_states();

        assert_eq!(server.serves("far", &after), has_another);
        assert_eq!(is_sent(&server, "far", &after), [has_another, false]);
        assert!(server.serves("rogue", &after));
        server.fetch_all(&model);
        assert!(server.serves("far", &before));
        assert_eq!(is_sent(&server, "far", &after), [has_another; 2]);
    }
}

#[test]
fn a_ban_or_a_stricter_setting_closes_a_pending_message_however_far_back_it_waits() {
    for is_ban in [true, false] {
        let mut model = room();
        is_ban.then(|| model.add(member(BOB, BOB, "join")));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        renew_levels(&mut server, &mut model);
        let fork = model.heads();
        model.add(message(FOUNDER, "Slow"));
        let closing = if is_ban { member(FOUNDER, BOB, "ban") } else { visibility("joined") };
        let mut waiting = vec![model.add(closing)];
        waiting.extend((0..40).map(|_| model.add(message(FOUNDER, "A secret"))));
        if !is_ban {
            let join = model.add_after(member(BOB, BOB, "join"), &fork, &[]);
            server.push(&model, &join);
        }
        waiting.iter().for_each(|id| server.push(&model, id));

        for restarts in [false, true] {
            restarts.then(|| server.restart());
            assert!(!server.serves("far", &waiting[40]), "{is_ban}");
            server.despair_of_states();
            assert!(!server.serves("far", &waiting[40]), "{is_ban}");
            assert!(server.serves("rogue", &waiting[40]));
        }
    }
}

/// We hold `closing` and a message on either side of it, and lack the parent of each message.
fn messages_around(closing: Draft) -> (Server, [OwnedEventId; 2]) {
    let mut model = room();
    model.add(member(BOB, BOB, "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    renew_levels(&mut server, &mut model);
    let [_, before] = ["Slow", "Behave"].map(|it| model.add(message(FOUNDER, it)));
    let closing = model.add(closing);
    let [_, after] = ["Slow too", "A secret"].map(|it| model.add(message(FOUNDER, it)));
    [&before, &closing, &after].iter().for_each(|id| server.push(&model, id));
    (server, [before, after])
}

#[test]
fn messages_around_a_pending_ban_or_stricter_setting_are_withheld_while_their_parents_are_sought() {
    for closing in [member(FOUNDER, BOB, "ban"), visibility("joined")] {
        let (mut server, [before, after]) = messages_around(closing);

        assert!(!server.serves("far", &before) && !server.serves("far", &after));
        server.despair_of_states();
        assert!(server.serves("rogue", &after));
    }
}

/// The ban may just as well have crossed the message, and lose.
#[test]
fn a_pending_ban_closes_a_message_though_an_event_between_the_two_is_lost() {
    let (mut server, [_, after]) = messages_around(member(FOUNDER, BOB, "ban"));

    server.despair_of_states();

    assert!(!server.serves("far", &after));
}

#[test]
fn a_message_behind_a_stricter_setting_that_is_still_sought_is_not_given_to_a_later_server() {
    let (mut server, mut model, fork) = under_full_state();
    model.add(visibility("joined"));
    let secret = model.add(message(FOUNDER, "A secret"));
    let join = model.add_after(member(BOB, BOB, "join"), &fork, &[]);

    [&join, &secret].iter().for_each(|id| server.push(&model, id));

    assert!(!server.serves("far", &secret) && !server.serves("rogue", &secret));
    server.fetch_all(&model);
    assert!(!server.serves("far", &secret) && server.serves("rogue", &secret));
}

/// Bob is banned from a room with this join rule and history visibility. We get only the message that follows.
pub(super) fn a_message_behind_a_missing_ban(
    rule: &str,
    setting: &str,
) -> (Server, Model, OwnedEventId) {
    let mut model = room();
    model.add(visibility(setting));
    model.add(member(BOB, BOB, "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    renew_levels(&mut server, &mut model);
    let rule = model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": rule})));
    server.push(&model, &rule);
    model.add(member(FOUNDER, BOB, "ban"));
    let secret = model.add(message(FOUNDER, "At last"));
    server.push(&model, &secret);
    (server, model, secret)
}

#[test]
fn a_message_behind_a_ban_that_we_lack_is_not_given_to_the_server_that_this_puts_out() {
    for (rule, setting) in
        [("public", "shared"), ("public", "joined"), ("invite", "shared"), ("invite", "invited")]
    {
        let (mut server, model, secret) = a_message_behind_a_missing_ban(rule, setting);
        server.wait_for(Duration::from_hours(1));

        assert!(!server.serves("far", &secret) && server.tips_for("far").is_empty());
        assert_eq!(is_sent(&server, "far", &secret), [false; 2]);
        server.restart();
        assert!(!server.serves("far", &secret));
        server.fetch_all(&model);
        assert!(!server.serves("far", &secret) && server.serves("rogue", &secret));
    }
}

#[test]
fn a_backlog_that_is_shelved_behind_a_missing_ban_is_not_given_to_the_banned_server() {
    let (mut server, mut model, _) = a_message_behind_a_missing_ban("invite", "shared");
    let backlog = Vec::from_iter((0..9).map(|_| model.add(message(FOUNDER, &"x".repeat(60_000)))));
    let last = model.add(message(FOUNDER, "The latest"));

    server.push(&model, &last);
    for id in backlog.iter().rev() {
        server.offer(model[id].event.clone(), crate::Arrival::Fetched).unwrap();
    }

    assert!(server.engine.status().pending < backlog.len());
    assert!(!backlog.iter().any(|id| server.serves("far", id)));
}

#[test]
fn a_message_whose_parent_is_lost_spreads_from_a_closed_room_once_nobody_can_tell_its_state() {
    let (mut server, _, survivor) = a_message_behind_a_missing_ban("invite", "joined");
    let tips = Vec::from_iter(server.engine.status().tips.iter());
    let (given, put_off) = server.view().tips_for("rogue".try_into().unwrap(), &tips).unwrap();
    assert!(given.is_empty() && put_off == tips);

    server.despair_of_states();

    assert_eq!(server.tips_for("rogue"), [survivor]);
}

#[test]
fn a_waiting_acl_closes_the_messages_behind_it_to_the_server_that_it_denies() {
    for distance in [1, 40] {
        let mut model = room();
        model.add(member(BOB, BOB, "join"));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        renew_levels(&mut server, &mut model);
        model.add(message(FOUNDER, "Slow"));
        let acl = json!({"allow": ["*"], "deny": ["far"]});
        let acl = draft(FOUNDER, "m.room.server_acl", Some(""), acl);
        let mut waiting = vec![model.add(message(FOUNDER, "Behave")), model.add(acl)];
        waiting.extend((0..distance).map(|_| model.add(message(FOUNDER, "A secret"))));

        waiting.iter().for_each(|id| server.push(&model, id));
        server.despair_of_states();

        let secret = waiting.last().unwrap();
        assert!(!server.serves("far", secret), "{distance}");
        assert!(server.serves("rogue", secret));
        server.fetch_all(&model);
        assert!(server.serves("far", &waiting[0]) && !server.serves("far", secret));
    }
}

#[test]
fn a_server_that_comes_back_is_given_only_what_we_say_from_then_on() {
    let (mut model, mut server) = partial_room();
    let enters = |model: &mut Model, server: &mut Server| {
        let join = model.add(member(BOB, BOB, "join"));
        server.push(model, &join);
        server.run();
    };
    enters(&mut model, &mut server);
    let leave = model.add(member(BOB, BOB, "leave"));
    server.push(&model, &leave);
    let secret = ada_says(&mut model, &mut server);

    enters(&mut model, &mut server);
    server.restart();

    assert!(server.serves("rogue", &secret) && !server.serves("far", &secret));
    assert_eq!(is_sent(&server, "far", &secret), [false; 2]);
}

/// Only the list says that Bob's server is in the room.
#[test]
fn a_server_that_a_witness_lists_is_given_what_we_say_next_whatever_our_clock_says() {
    let (mut model, mut server) = partial_room();
    server
        .engine
        .outbox()
        .add_listed_servers(server_name!("hub"), &[owned_server_name!("far")])
        .unwrap();
    server.run();
    server.restart();

    let said = ada_says(&mut model, &mut server);

    assert!(server.serves("far", &said));
    assert_eq!(is_sent(&server, "far", &said), [true; 2]);
}

/// The kick cannot be stored until the join that it ends has come, whose key may be slow.
fn a_further_join_after_a_kick_that_waits() -> (Model, Server, OwnedEventId) {
    let (mut model, mut server) = partial_room();
    let kick = model.add(member(FOUNDER, MALLORY, "leave"));
    let between = model.add(message(FOUNDER, "She is gone"));
    let join = model.add(member("@dee:newcomer", "@dee:newcomer", "join"));
    [&join, &between, &kick].into_iter().for_each(|id| server.push(&model, id));
    assert!(server.view().find(&kick).unwrap().is_none());
    (model, server, join)
}

#[test]
fn a_further_join_does_not_lead_our_messages_past_a_kick_that_waits() {
    for does_it_come in [false, true] {
        let (mut model, mut server, join) = a_further_join_after_a_kick_that_waits();

        server.engine.count_join(&join, server_name!("hub")).unwrap();
        server.run();
        if does_it_come {
            server.fetch_all(&model);
        }
        let said = ada_says(&mut model, &mut server);

        let follows = descends(&model, &said, &join);
        assert!(follows || !does_it_come);
        assert_eq!(server.serves("rogue", &said), !follows);
    }
}

/// Whether Mallory's server is given a message that follows her kick, `closing` and a further join.
fn is_served_past_a_kick_and(closing: Draft) -> bool {
    let (mut model, mut server) = joined_partially(room());
    let start = model.order.len();
    model.add(member(FOUNDER, MALLORY, "leave"));
    model.add(member(FOUNDER, "@dee:newcomer", "invite"));
    model.add(closing);
    let join = model.add(member("@dee:newcomer", "@dee:newcomer", "join"));
    model.order[start..].iter().for_each(|id| server.push(&model, id));

    server.engine.count_join(&join, server_name!("hub")).unwrap();
    server.run();
    let said = ada_says(&mut model, &mut server);

    descends(&model, &said, &join) && server.serves("rogue", &said)
}

#[test]
fn a_further_join_does_not_lead_our_messages_past_a_closing_that_waits_behind_a_kick() {
    let rule = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "knock"}));
    assert!(!is_served_past_a_kick_and(visibility("joined")));
    assert!(!is_served_past_a_kick_and(rule));
}

#[test]
fn a_further_join_does_not_lead_our_messages_past_an_acl_that_waits() {
    let acl = json!({"allow": ["*"], "deny": ["rogue"]});
    assert!(!is_served_past_a_kick_and(draft(FOUNDER, "m.room.server_acl", Some(""), acl)));
}

#[test]
#[should_panic(expected = "known issue: a further join waits behind a pending kick")]
fn a_further_join_does_not_wait_for_another_servers_pending_kick() {
    let (_, mut server, join) = a_further_join_after_a_kick_that_waits();

    let counts = server.engine.count_join(&join, server_name!("hub")).unwrap();

    assert!(counts, "known issue: a further join waits behind a pending kick");
}

/// The message is deeper than the opening, and we lack all that lies between it and the stricter setting.
#[test]
fn a_message_without_a_state_is_not_opened_by_a_later_setting_on_a_short_branch() {
    let mut model = room();
    model.add(visibility("joined"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let fork = model.heads();
    chatter(&mut model);
    let secret = model.add(message(FOUNDER, "A secret"));
    let opening = [model.add_after(visibility("shared"), &fork, &[])];
    let join = model.add_after(member(BOB, BOB, "join"), &opening, &[]);

    [&opening[0], &join, &secret].iter().for_each(|id| server.push(&model, id));

    assert!(!server.serves("far", &secret));
    server.despair_of_states();
    assert!(!server.serves("far", &secret));
}

/// We have lost our disk and joined again on the short branch. Whether Bob's server is given the
/// message of `sender` as soon as it comes back from the long one.
fn is_opened_at_once_after_an_empty_disk(sender: &str) -> bool {
    let mut model = room();
    model.add(visibility("joined"));
    let fork = [model.add(member(ADA, ADA, "join"))];
    chatter(&mut model);
    let secret = model.add(message(sender, "A secret"));
    let rejoin = model.add_after(member(ADA, ADA, "join"), &fork, &[]);
    let mut server =
        Server::new(&Store::new(Sqlite::in_memory().unwrap()).unwrap(), "newcomer", &model);
    server.join(&model, &rejoin);
    server.resync(&model);
    let opening = [model.add_after(visibility("shared"), &[rejoin], &[])];
    let join = model.add_after(member(BOB, BOB, "join"), &opening, &[]);

    [&opening[0], &join, &secret].iter().for_each(|id| server.push(&model, id));

    server.serves("far", &secret)
}

#[test]
fn after_an_empty_disk_a_message_beside_a_later_opening_still_waits_for_its_state() {
    assert!(!is_opened_at_once_after_an_empty_disk(FOUNDER));
}

#[test]
fn after_an_empty_disk_our_own_message_that_comes_back_waits_for_its_state() {
    assert!(!is_opened_at_once_after_an_empty_disk(ADA));
}

#[test]
fn a_message_from_before_our_join_is_not_opened_by_a_backdated_setting_on_a_short_branch() {
    let mut model = room();
    model.add(visibility("joined"));
    let (fork, earlier) = (model.heads(), model.clock);
    chatter(&mut model);
    let secret = model.add(message(FOUNDER, "A secret"));
    let now = std::mem::replace(&mut model.clock, earlier);
    model.add_after(visibility("shared"), &fork, &[]);
    model.clock = now;
    model.add(member(BOB, BOB, "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    server.store_outliers(&model, [secret.clone()]);

    assert!(!server.serves("far", &secret));
}

#[test]
fn a_message_behind_a_stricter_setting_that_we_lack_is_not_given_to_a_later_server() {
    let (mut server, mut model, fork) = under_full_state();
    model.add(visibility("joined"));
    let secret = model.add(message(FOUNDER, "A secret"));
    let join = model.add_after(member("@bo:far", "@bo:far", "join"), &fork, &[]);

    [&join, &secret].iter().for_each(|id| server.push(&model, id));
    server.despair_of_states();

    assert!(!server.serves("far", &secret));
}

/// The lost event may as well have been the ban, or have crossed the join. Nothing tells these apart.
#[test]
fn if_nobody_can_tell_its_state_a_message_goes_to_the_servers_that_were_in_at_a_known_ancestor() {
    let (mut server, _, after_a_lost_ban) = a_message_behind_a_missing_ban("invite", "joined");
    server.despair_of_states();
    assert!(server.serves("far", &after_a_lost_ban));

    let (mut server, mut model, _) = under_full_state();
    renew_levels(&mut server, &mut model);
    let join = model.add(member(BOB, BOB, "join"));
    let [_lost, welcome] = ["Lost", "Welcome, Bob"].map(|it| model.add(message(MALLORY, it)));
    [&join, &welcome].iter().for_each(|id| server.push(&model, id));
    server.despair_of_states();
    assert!(server.serves("hub", &welcome) && !server.serves("far", &welcome));
}
