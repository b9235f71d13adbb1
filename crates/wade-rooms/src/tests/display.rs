//! What is shown follows the best that is known, in whatever order that is found out.

use std::time::Duration;

use ruma::OwnedEventId;
use serde_json::json;

use super::{
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room, scroll_back},
    model::{FOUNDER, Model, draft, member, message},
    server::Server,
};
use crate::{Display, History, LogIndex};

const BO: &str = "@bo:far";

/// Ada leaves, misses some talk, and joins again.
fn rejoin(server: &mut Server, model: &mut Model) {
    server.send(model, member(ADA, ADA, "leave")).unwrap();
    chatter(model);
    let join = model.add(member(ADA, ADA, "join"));
    server.join(model, &join);
}

/// Has `id` shown early, with a reply, and then found by backfill after a rejoin.
fn show_early_and_rejoin(server: &mut Server, model: &mut Model, id: &OwnedEventId) {
    let reply = model.add_after(message(FOUNDER, "quite"), std::slice::from_ref(id), &[]);
    [id, &reply].into_iter().for_each(|id| server.push(model, id));
    server.wait_for(Duration::from_secs(5));
    assert!(server.shown(Display::Live).contains(id));
    rejoin(server, model);
    server.resync(model);
    server.store_outliers(model, model.order.clone());
    server.engine.history().backfill(2, &model.history()).unwrap();
    server.run();
}

#[test]
fn a_message_that_was_shown_early_is_withdrawn_when_backfill_finds_its_senders_ban() {
    let mut model = room();
    let her_join = model.order[model.order.len() - 2].clone();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let ban = model.add(member(FOUNDER, MALLORY, "ban"));
    let spam = model.add_after(message(MALLORY, "Spam"), &[ban], &[her_join]);

    show_early_and_rejoin(&mut server, &mut model, &spam);

    assert!(!server.shown(Display::Quiet).contains(&spam));
}

#[test]
fn the_state_that_backfill_finds_decides_who_may_read_it() {
    for is_kicked in [false, true] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let content = json!({"history_visibility": "joined"});
        model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), content));
        if is_kicked {
            model.add(member(FOUNDER, ADA, "leave"));
        }
        model.add(message(FOUNDER, "Unheard"));
        let secret = model.add(message(MALLORY, "Between us"));

        show_early_and_rejoin(&mut server, &mut model, &secret);

        let view = server.view();
        let entry = view.log_entry(view.find(&secret).unwrap().unwrap().index).unwrap().unwrap();
        let may_see = view.user_may_see(ADA.try_into().unwrap(), LogIndex::MAX, &entry);
        assert_eq!(may_see.unwrap(), !is_kicked);
    }
}

#[test]
fn what_an_estimate_has_hidden_is_shown_once_backfill_reaches_the_creation() {
    let mut model = room();
    chatter(&mut model);
    let fork = [model.add(member(BO, BO, "join"))];
    // It is shallower than his message, which has only crossed it.
    model.add(member(FOUNDER, BO, "ban"));
    let aside = model.add_after(message(FOUNDER, "Over here"), &fork, &[]);
    let hello = model.add_after(message(BO, "Hello"), &[aside], &[]);
    model.add(message(FOUNDER, "Goodbye"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let events = model.order[model.number(&hello)..].to_vec();
    server.store_outliers(&model, events.clone());
    let untold = [(hello.clone(), None)].into();
    server
        .engine
        .history()
        .backfill(1, &History { events, states: untold, ..History::default() })
        .unwrap();
    server.run();
    assert!(!server.shown(Display::Quiet).contains(&hello));
    let since = server.engine.status().position;

    scroll_back(&mut server, &model);

    assert!(server.shown(Display::Quiet).contains(&hello));
    assert!(server.view().noticed_from(since).unwrap().is_some());
}

#[test]
fn a_message_that_a_lie_had_withdrawn_after_a_rejoin_comes_back_with_the_truth() {
    let mut model = room();
    let his_join = model.add(member(BO, BO, "join"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    let hello = model.add(message(BO, "Hello"));
    follow(&mut server, &model, model.number(&hello));
    rejoin(&mut server, &mut model);
    server.fetch_all(&model);
    let parent = server.engine.status().resync.unwrap().join_parents.remove(0);
    let mut lie = model[&parent].before.clone();
    lie.retain(|_, id| *id != his_join);
    server.supply_state_as(&model, &parent, &lie);
    assert!(!server.shown(Display::Quiet).contains(&hello));

    let (view, truth) = (server.view(), server.make_state(&model, &model[&parent].before));
    let parent = view.find(&parent).unwrap().unwrap().index;
    let lie = view.meta(parent).unwrap().supplied_state.unwrap();
    assert!(server.engine.judge().replace_supplied_state(parent, lie, truth).unwrap());
    server.run();

    assert!(server.shown(Display::Late).contains(&hello));
}

/// The state at a parent of our join is at first taken to be that at the join, which another of its
/// parents has made stricter.
#[test]
fn clients_are_told_of_a_message_that_a_corrected_state_lets_them_read() {
    for (setting, was_kept_back) in [("joined", true), ("shared", false)] {
        let mut model = room();
        let fork = model.heads();
        let content = json!({ "history_visibility": setting });
        model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), content));
        let beside = model.add_after(message(MALLORY, "Beside"), &fork, &[]);
        let mut server = ada_joins(&mut model);
        let open = model.add_after(message(FOUNDER, "For all"), &[beside], &[]);
        server.push(&model, &open);
        server.fetch_all(&model);
        let may_see = |server: &Server| {
            let view = server.view();
            let entry = view.log_entry(view.find(&open).unwrap().unwrap().index).unwrap().unwrap();
            view.user_may_see(ADA.try_into().unwrap(), LogIndex::MAX, &entry).unwrap()
        };
        assert_eq!(may_see(&server), !was_kept_back);
        server.wait_for(Duration::from_secs(10));
        let since = server.engine.status().position;

        server.resync(&model);
        server.wait_for(Duration::from_secs(10));

        assert!(may_see(&server));
        let cache = server.engine.base.cache();
        let notice = cache.store.noticed_from(cache.number, since).unwrap();
        assert_eq!(notice.is_some(), was_kept_back);
    }
}
