//! A sync timeline has no message after one that is known to descend from it.

use std::time::Duration;

use ruma::OwnedEventId;
use serde_json::json;
use wade_store::{Sqlite, Store};

use super::{
    latecomers::{ADA, MALLORY, follow, room},
    model::{FOUNDER, Model, member, message, reissued},
    returns::under_full_state,
    server::Server,
};
use crate::{Arrival, Display};

const SPEAKERS: [&str; 3] = ["@bea:north", "@dov:south", "@eli:west"];
const TOO_LONG: Duration = Duration::from_secs(3);

fn speakers_join(model: &mut Model) {
    SPEAKERS.iter().for_each(|user| drop(model.add(member(user, user, "join"))));
}

/// Three rounds of talk by turns, of which the server has heard nothing.
fn after_an_outage() -> (Server, Model, Vec<OwnedEventId>) {
    let (mut server, mut model, _) = under_full_state();
    let start = model.order.len();
    speakers_join(&mut model);
    follow(&mut server, &model, start);
    let turns = Vec::from_iter((0..9).map(|nth| model.add(message(SPEAKERS[nth % 3], "Hello"))));
    (server, model, turns)
}

/// The numbers of the `turns` that are shown so, in the order of the log.
fn shown(server: &Server, display: Display, turns: &[OwnedEventId]) -> Vec<usize> {
    let shown = server.shown(display);
    Vec::from_iter(shown.iter().filter_map(|id| turns.iter().position(|it| it == id)))
}

#[test]
fn messages_pass_a_silent_speakers_in_their_order_and_those_then_come_with_a_notice() {
    let (mut server, model, turns) = after_an_outage();
    [0, 3, 6, 1, 4, 7].into_iter().for_each(|nth| server.push(&model, &turns[nth]));

    server.wait_for(TOO_LONG);
    assert_eq!(shown(&server, Display::Live, &turns), [0, 1, 3, 4, 6, 7]);
    let notices = server.engine.status().mark.withdrawals;
    [2, 5, 8].into_iter().for_each(|nth| server.push(&model, &turns[nth]));

    assert_eq!(shown(&server, Display::Live, &turns), [0, 1, 3, 4, 6, 7, 8]);
    assert_eq!(shown(&server, Display::Late, &turns).len(), 9);
    assert!(server.engine.status().mark.withdrawals > notices);
}

#[test]
fn nothing_that_is_fetched_for_a_gap_which_the_timeline_has_passed_goes_into_it() {
    let (mut server, mut model, mut turns) = after_an_outage();
    turns.extend((0..40).map(|_| model.add(message(SPEAKERS[0], "Hello"))));
    turns.extend([FOUNDER, MALLORY].map(|sender| model.add(message(sender, "News"))));
    turns[49..].iter().for_each(|id| server.push(&model, id));
    server.wait_for(TOO_LONG);

    server.fetch_all(&model);

    assert_eq!(shown(&server, Display::Live, &turns), [49, 50]);
    assert_eq!(shown(&server, Display::Late, &turns).len(), turns.len());
}

#[test]
fn a_message_that_was_passed_is_shown_though_its_own_parent_never_comes() {
    let (mut server, model, turns) = after_an_outage();
    [2, 3].into_iter().for_each(|nth| server.push(&model, &turns[nth]));
    server.wait_for(TOO_LONG);

    server.push(&model, &turns[1]);
    server.wait_for(TOO_LONG);

    assert_eq!(shown(&server, Display::Live, &turns), [2, 3]);
    assert_eq!(shown(&server, Display::Late, &turns), [2, 3, 1]);
}

#[test]
fn a_deep_postdated_message_behind_an_invented_parent_keeps_no_other_out_of_the_timeline() {
    let (mut server, mut model, turns) = after_an_outage();
    let mut forged = model.sign_after(message(MALLORY, "From the future"), &turns[8..], &[]);
    let invented = json!([format!("${}", "A".repeat(43))]);
    let claims = [("prev_events", invented), ("depth", json!(1 << 30))];
    for (field, value) in claims.into_iter().chain([("origin_server_ts", json!(1_u64 << 50))]) {
        forged = reissued(model.oracle.version, &forged, field, value);
    }
    let id = forged.id().to_owned();
    server.offer(forged, Arrival::Pushed).unwrap();
    server.push(&model, &turns[8]);
    let heads = model[&turns[0]].event.prev_events().to_vec();
    server.wait_for(TOO_LONG);
    assert!(server.shown(Display::Live).contains(&id));

    let honest = model.add_after(message(FOUNDER, "Hello"), &heads, &[]);
    server.push(&model, &honest);

    assert_eq!(server.shown(Display::Live).last(), Some(&honest));
}

/// Their branch is older and shallower than our join, so nothing waits for its parents.
#[test]
fn talk_from_beside_our_join_that_comes_server_by_server_is_not_sorted_by_server() {
    for (speakers, is_one_turn) in [(2, false), (3, false), (2, true), (3, true)] {
        let mut model = room();
        speakers_join(&mut model);
        let (fork, mut turns) = (model.heads(), Vec::new());
        turns.extend((0..9).map(|nth| model.add(message(SPEAKERS[nth % speakers], "Hello"))));
        let mut ahead = fork;
        for _ in 0..20 {
            ahead = vec![model.add_after(message(FOUNDER, "Meanwhile"), &ahead, &[])];
        }
        let join = model.add_after(member(ADA, ADA, "join"), &ahead, &[]);
        let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
        let mut server = Server::new(&store, "newcomer", &model);
        server.join(&model, &join);
        server.store_outliers(&model, model[&join].before.values().cloned());

        for speaker in [speakers - 1].into_iter().chain(0..speakers - 1) {
            let said = turns.iter().skip(speaker).step_by(speakers);
            let said = Vec::from_iter(said.map(|id| model[id].event.clone()));
            let origin = said[0].sender().server_name().to_owned();
            server.engine.receive(said, &origin, Arrival::Pushed).unwrap();
            match is_one_turn {
                true => server.engine.advance_while(|| true).unwrap(),
                false => server.run(),
            }
        }
        server.run();

        let timeline = shown(&server, Display::Live, &turns);
        assert!(timeline.is_sorted() && !timeline.is_empty(), "{timeline:?}");
        assert_eq!(shown(&server, Display::Late, &turns).len(), 9);
    }
}
