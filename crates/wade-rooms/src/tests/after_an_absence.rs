//! What was shown without a verdict when our last user left is judged once we are back.

use std::time::Duration;

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::Trust;

use super::{
    history_states::visibility,
    latecomers::{ADA, MALLORY, ada_joins, chatter, room, scroll_back},
    model::{FOUNDER, Model, member, message, reissued, topic},
    returns::{leaves, returns, under_full_state},
    server::Server,
    visibility::may_read,
};
use crate::{Display, History};

const CAROL: &str = "@carol:far";

/// Answers each request for history as a peer does: with the events named, and their ancestors.
fn fetch_what_is_owed(server: &mut Server, model: &Model, participation: u32) {
    while server.engine.status().to_backfill.contains(&participation) {
        fetch_a_page(server, model, participation);
    }
}

fn fetch_a_page(server: &mut Server, model: &Model, participation: u32) {
    let mut events = server.view().gap(participation).unwrap().unwrap().frontier;
    for id in model.order.iter().rev() {
        if events.contains(id) {
            events.extend(model[id].event.prev_events().iter().cloned());
        }
    }
    server.store_outliers(model, events.clone());
    let history = History { events, ..History::default() };
    assert_eq!(
        server.engine.history().backfill(participation, &history).unwrap().needs_state,
        None
    );
    server.run();
}

/// Ada leaves, and joins again through a resident that has built on nothing but her leave and `heard`.
fn stays_away(server: &mut Server, model: &mut Model, heard: Vec<OwnedEventId>) {
    let mut last = [heard, vec![leaves(server, model, ADA)]].concat();
    for _ in 0..10 {
        last = vec![model.add_after(message(FOUNDER, "Meanwhile"), &last, &[])];
    }
    returns(server, model, &last);
    server.resync(model);
    fetch_what_is_owed(server, model, 2);
}

#[test]
fn a_message_that_was_shown_early_is_withdrawn_only_if_it_is_rejected() {
    for is_banned in [true, false] {
        let (mut server, mut model, _) = under_full_state();
        let join = [model.add(member(CAROL, CAROL, "join"))];
        server.push(&model, &join[0]);
        let slow = [match is_banned {
            true => model.add(member(FOUNDER, CAROL, "ban")),
            false => model.add(message(FOUNDER, "Slow")),
        }];
        let next = [model.add(message(FOUNDER, "Next"))];
        let said = model.add_after(message(CAROL, "Hello"), &next, &join);
        [&next[0], &said].into_iter().for_each(|id| server.push(&model, id));
        server.wait_for(Duration::from_secs(5));
        assert!(server.shown(Display::Live).contains(&said));

        stays_away(&mut server, &mut model, slow.into());

        let times = server.shown(Display::Quiet).iter().filter(|&id| *id == said).count();
        assert_eq!(times, usize::from(!is_banned));
    }
}

#[test]
fn a_later_server_gets_nothing_from_before_an_absence_until_that_is_fetched() {
    let (mut server, mut model, _) = under_full_state();
    let said = model.add(message(FOUNDER, "It may be redacted later"));
    server.push(&model, &said);
    leaves(&mut server, &mut model, ADA);
    chatter(&mut model);
    model.add(member(CAROL, CAROL, "join"));
    let heard = model.heads();
    returns(&mut server, &mut model, &heard);
    server.resync(&model);

    assert!(server.serves("hub", &said) && !server.serves("far", &said));
    let (view, far) = (server.view(), ruma::server_name!("far"));
    assert!(view.is_withheld_for_now(far, &view.find(&said).unwrap().unwrap()).unwrap());

    while server.view().gap(2).unwrap().is_some() {
        fetch_a_page(&mut server, &model, 2);
    }

    assert!(server.serves("far", &said));
}

/// Its false depth is one at which she was a member, so no estimate tells it from a true one.
#[test]
fn a_forgery_that_partial_state_had_accepted_is_withdrawn() {
    let mut model = room();
    let join = [model.add(member(CAROL, CAROL, "join"))];
    model.add(model.levels(FOUNDER, json!({CAROL: 50})));
    chatter(&mut model);
    model.add(member(FOUNDER, CAROL, "ban"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    let forgery = model.sign_after(topic(CAROL, "Mine"), &model.heads(), &join);
    let depth = model[&join[0]].event.depth() + 5;
    let forgery = reissued(model.oracle.version, &forgery, "depth", depth.into());
    let forgery = model.adopt(forgery);
    server.push(&model, &forgery);
    server.fetch_all(&model);
    assert!(server.shown(Display::Quiet).contains(&forgery));

    stays_away(&mut server, &mut model, Vec::new());

    assert!(!server.shown(Display::Quiet).contains(&forgery));
}

/// Its parent is added to the graph again after the return, on a state that has her as a member.
#[test]
fn an_accepted_forgery_is_withdrawn_if_a_lie_about_its_parents_state_is_corrected() {
    let mut model = room();
    let join = [model.add(member(CAROL, CAROL, "join"))];
    model.add(member(FOUNDER, CAROL, "ban"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    let parent = [model.add(message(FOUNDER, "Hello"))];
    let forgery = model.add_after(message(CAROL, "Mine"), &parent, &join);
    [&parent[0], &forgery].into_iter().for_each(|id| server.push(&model, id));
    server.fetch_all(&model);
    assert!(server.shown(Display::Quiet).contains(&forgery));
    let leave = [leaves(&mut server, &mut model, ADA)];
    let away = [model.add_after(message(FOUNDER, "Meanwhile"), &leave, &[])];
    let [back] = returns(&mut server, &mut model, &away);
    let news = model.add_after(message(FOUNDER, "Again"), &[back, parent[0].clone()], &[]);
    server.push(&model, &news);
    let mut lie = model[&parent[0]].before.clone();
    lie.extend(model.oracle.state_of(join));
    server.supply_state_as(&model, &parent[0], &lie);
    server.resync(&model);

    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());

    assert!(!server.shown(Display::Quiet).contains(&forgery));
}

/// Messages have cited old ones, newest first. Those had their rows in history already, in the other order.
#[test]
fn a_user_whom_a_forged_ban_had_put_out_reads_what_was_said_until_they_came_back() {
    let mut model = room();
    let join = [model.add(member(MALLORY, MALLORY, "join"))];
    model.add(member(MALLORY, MALLORY, "leave"));
    model.add(visibility("joined"));
    let old = ["1", "2", "3", "4", "5"].map(|body| model.add(message(FOUNDER, body)));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    scroll_back(&mut server, &model);
    for cited in old.into_iter().rev() {
        let parents = [model.heads(), vec![cited]].concat();
        let reply = model.add_after(message(FOUNDER, "As I said"), &parents, &[]);
        server.push(&model, &reply);
        server.fetch_all(&model);
    }
    let ban = [model.add_after(member(MALLORY, ADA, "ban"), &model.heads(), &join)];
    let said = model.add_after(message(FOUNDER, "Still there?"), &ban, &[]);
    [&ban[0], &said].into_iter().for_each(|id| server.push(&model, id));
    server.fetch_all(&model);
    assert!(!model[&ban[0]].accepted && !may_read(&server, ADA, &said));

    chatter(&mut model);
    let heard = model.heads();
    returns(&mut server, &mut model, &heard);
    server.resync(&model);

    assert!(may_read(&server, ADA, &said));
}
