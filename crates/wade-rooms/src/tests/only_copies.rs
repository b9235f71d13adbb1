//! A late message from before our join that has reached nobody else. No peer can tell the state before an
//! event that it lacks, and we give no message whose state we do not know.

use ruma::{OwnedEventId, server_name};
use serde_json::json;
use wade_graph::Draft;

use super::{
    latecomers::{ADA, MALLORY, ada_joins, chatter, room, scroll_back},
    model::{FOUNDER, Model, draft, member, message},
    server::Server,
};
use crate::Display;

/// Mallory says `count` things that the room does not hear, and it goes on without them.
fn unheard(model: &mut Model, count: usize) -> Vec<OwnedEventId> {
    chatter(model);
    (0..count).for_each(|n| drop(model.add(message(MALLORY, &format!("last words {n}")))));
    let branch = model.order.split_off(model.order.len() - count);
    chatter(model);
    chatter(model);
    branch
}

/// Ada joins, and her server is pushed the last of `count` [unheard] messages.
fn pushed_late(count: usize, is_partial: bool) -> (Server, Model, Vec<OwnedEventId>) {
    let mut model = room();
    let late = unheard(&mut model, count);
    let mut server = ada_joins(&mut model);
    if !is_partial {
        server.resync(&model);
    }
    server.push(&model, &late[count - 1]);
    (server, model, late)
}

/// The peers tell each state that is asked for, but deny those before the events that they `lack`.
/// Meanwhile the hub is given none of those without its content.
fn ask_peers(server: &mut Server, model: &Model, lack: &[OwnedEventId]) {
    for _ in 0..6 {
        for id in server.engine.status().boundary_events.keys() {
            if lack.contains(id) {
                server.engine.set_aside(id).unwrap();
                server.run();
            } else {
                server.supply_state(model, id);
            }
            for id in lack {
                let is_given = super::disclosure::is_given(server, "hub", id);
                assert_eq!(server.serves("hub", id), is_given, "the hub would keep a blank copy");
            }
            server.fetch_all(model);
        }
    }
    server.engine.told().stop_awaiting_witnesses();
    server.run();
}

/// Does what repair does when it finds that `peer` lacks `tip`.
fn find_lacking(server: &mut Server, peer: &str, tip: &OwnedEventId) {
    let view = server.view();
    let event = view.find(tip).unwrap().unwrap();
    if view.seeks_state_on_request(peer.try_into().unwrap(), &event).unwrap() {
        server.engine.history().seek_state_before(event.index).unwrap();
        server.run();
    }
}

#[track_caller]
fn assert_passed_on(server: &Server, branch: &[OwnedEventId]) {
    assert!(server.tips_for("hub").contains(branch.last().unwrap()));
    assert!(branch.iter().all(|id| server.serves("hub", id)));
}

#[test]
fn a_late_message_that_reached_only_us_is_passed_on_by_the_states_at_its_parents() {
    for is_partial in [true, false] {
        let (mut server, model, late) = pushed_late(1, is_partial);
        server.fetch_all(&model);

        ask_peers(&mut server, &model, &late);

        assert_passed_on(&server, &late);
    }
}

#[test]
fn a_late_branch_is_passed_on_though_we_were_pushed_only_its_last_message() {
    let (mut server, model, late) = pushed_late(7, false);

    ask_peers(&mut server, &model, &late);

    assert_passed_on(&server, &late);
}

#[test]
fn a_late_message_stays_a_tip_when_backfill_has_given_it_its_place() {
    let (mut server, mut model, late) = pushed_late(1, false);
    server.supply_state(&model, &late[0]);
    model.order.push(late[0].clone());

    scroll_back(&mut server, &model);

    assert_passed_on(&server, &late);
}

#[test]
fn a_late_message_is_passed_on_though_we_rejoined_before_its_state_was_known() {
    for is_partial in [true, false] {
        let (mut server, mut model, late) = pushed_late(1, is_partial);
        server.fetch_all(&model);
        server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
        chatter(&mut model);
        let join = model.add(member(ADA, ADA, "join"));
        server.join(&model, &join);
        server.fetch_all(&model);
        ask_peers(&mut server, &model, &late);
        assert!(!server.serves("hub", &late[0]));

        find_lacking(&mut server, "hub", &late[0]);
        server.fetch_all(&model);
        ask_peers(&mut server, &model, &late);

        assert_passed_on(&server, &late);
    }
}

#[test]
fn the_state_before_a_fetched_old_tip_is_sought_only_for_a_server_that_was_there() {
    let mut model = room();
    let late = unheard(&mut model, 1);
    model.add(member("@bo:later", "@bo:later", "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.engine.receive_tips(vec![model[&late[0]].event.clone()], server_name!("rogue")).unwrap();
    server.run();

    find_lacking(&mut server, "later", &late[0]);
    assert_eq!(server.engine.status().pending, 0);

    find_lacking(&mut server, "hub", &late[0]);
    server.fetch_all(&model);
    ask_peers(&mut server, &model, &late);
    assert_passed_on(&server, &late);
}

#[test]
fn a_late_message_that_reached_only_us_is_kept_from_a_server_that_may_not_read_it() {
    let mut model = room();
    let setting = json!({"history_visibility": "joined"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), setting));
    let late = unheard(&mut model, 1);
    model.add(member("@bo:later", "@bo:later", "join"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.push(&model, &late[0]);

    ask_peers(&mut server, &model, &late);

    assert_passed_on(&server, &late);
    assert!(!server.serves("later", &late[0]));
}

#[test]
fn a_late_message_whose_parent_is_lost_is_not_passed_on_redacted_and_goes_whole_once_that_turns_up()
{
    let mut model = room();
    let late = unheard(&mut model, 2);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.push(&model, &late[1]);

    (0..2).for_each(|_| server.despair_of_states());

    assert!(!super::disclosure::is_given(&server, "hub", &late[1]));

    server.fetch_all(&model);
    ask_peers(&mut server, &model, &late);

    assert_passed_on(&server, &late);
}

/// Peers tell no state to a server that is out.
#[test]
fn a_late_message_is_passed_on_though_its_state_was_given_up_while_we_were_out() {
    let mut model = room();
    model.add(super::history_states::visibility("joined"));
    let late = unheard(&mut model, 1);
    (0..20).for_each(|_| drop(model.add(member(FOUNDER, FOUNDER, "join"))));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.push(&model, &late[0]);
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    (0..2).for_each(|_| server.despair_of_states());
    chatter(&mut model);
    let join = model.add(member(ADA, ADA, "join"));
    server.join(&model, &join);
    server.fetch_all(&model);
    ask_peers(&mut server, &model, &late);

    find_lacking(&mut server, "hub", &late[0]);
    server.fetch_all(&model);
    ask_peers(&mut server, &model, &late);

    assert_passed_on(&server, &late);
}

#[test]
#[should_panic(expected = "known issue: the only copy stays with a server that has left")]
fn a_late_message_is_passed_on_though_we_leave_for_good_and_no_peer_tells_its_state() {
    let (mut server, mut model, late) = pushed_late(1, false);
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();

    (0..2).for_each(|_| server.despair_of_states());

    assert!(
        server.serves("hub", &late[0]),
        "known issue: the only copy stays with a server that has left"
    );
}

#[test]
fn an_old_message_that_we_hide_on_an_estimate_is_given_to_a_member_that_asks_for_it() {
    let mut model = room();
    chatter(&mut model);
    let hidden = model.add(message(MALLORY, "Hidden here"));
    chatter(&mut model);
    let page = model.order[model.number(&hidden)..].to_vec();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.store_outliers(&model, page.clone());
    let page =
        crate::History { events: page, disowned: vec![hidden.clone()], ..Default::default() };
    server.engine.history().backfill(1, &page).unwrap();
    server.run();
    assert!(server.view().is_in_graph(model[&hidden].event.hash()).unwrap());
    assert!(!server.serves("hub", &hidden));

    find_lacking(&mut server, "hub", &hidden);
    server.resync(&model);

    assert!(server.serves("hub", &hidden));
}

#[test]
fn messages_that_only_came_with_a_page_are_given_to_a_member_that_asks_for_them() {
    let mut model = room();
    let late = unheard(&mut model, 3);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.store_outliers(&model, late.clone());
    ask_peers(&mut server, &model, &late);

    find_lacking(&mut server, "hub", &late[2]);
    server.fetch_all(&model);
    ask_peers(&mut server, &model, &late);

    assert!(late.iter().all(|id| server.serves("hub", id)));
}

const BOB: &str = "@bob:late";

/// Bob's resident is lost with the parent of his join. He speaks, gives up, and joins again through us.
/// Gives the lost event and his message.
fn a_lost_stay(since: &[Draft]) -> (Server, Model, [OwnedEventId; 2]) {
    let (mut server, mut model, mut trunk) = super::returns::under_full_state();
    let lost = model.add(message(FOUNDER, "Lost"));
    let stay = [member(BOB, BOB, "join"), message(BOB, "Hello"), member(BOB, BOB, "leave")];
    let stay = stay.map(|it| model.add(it));
    stay.iter().for_each(|id| server.push(&model, id));
    for draft in [member(BOB, BOB, "join"), message(BOB, "Hello again")].iter().chain(since) {
        trunk = vec![model.add_after(draft.clone(), &trunk, &[])];
        server.push(&model, &trunk[0]);
    }
    (0..4).for_each(|_| server.despair_of_states());
    (server, model, [lost, stay[1].clone()])
}

#[test]
fn a_message_is_shown_once_though_its_senders_join_was_lost_and_made_again() {
    let (mut server, model, [lost, hello]) = a_lost_stay(&[]);
    let count =
        |server: &Server, display| server.shown(display).iter().filter(|&it| *it == hello).count();
    assert_eq!([Display::Late, Display::Live].map(|it| count(&server, it)), [1, 0]);

    server.restart();
    server.push(&model, &lost);

    assert_eq!([Display::Late, Display::Live].map(|it| count(&server, it)), [1, 0]);
}

#[test]
fn a_message_under_a_lost_join_is_not_shown_if_its_sender_is_out_by_then() {
    for exit in
        [member(FOUNDER, BOB, "ban"), member(FOUNDER, BOB, "leave"), member(BOB, BOB, "leave")]
    {
        let (server, _, [_, hello]) = a_lost_stay(&[exit]);
        assert!(!server.shown(Display::Quiet).contains(&hello));
    }
}

#[test]
fn a_late_message_whose_parent_is_lost_is_passed_on_by_the_state_at_an_auth_event() {
    let mut model = room();
    model.add(member("@bo:far", "@bo:far", "join"));
    model.add(message(FOUNDER, "Welcome"));
    model.add(model.levels(FOUNDER, json!({MALLORY: 40})));
    let late = unheard(&mut model, 2);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.push(&model, &late[1]);

    for _ in 0..3 {
        server.engine.set_aside(&late[1]).unwrap();
        server.run();
        for id in server.engine.status().boundary_events.keys().filter(|id| !late.contains(id)) {
            server.supply_state(&model, id);
        }
    }

    assert!(server.serves("far", &late[1]));
}
