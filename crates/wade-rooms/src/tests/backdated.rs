//! A user who was banned before our join cannot add to the history, and keeps what they truly said.

use rand::{SeedableRng, rngs::StdRng};
use ruma::OwnedEventId;
use serde_json::json;
use wade_store::{Sqlite, Store};

use super::{
    history_order::backfill,
    latecomers::{ADA, MALLORY, chatter, room},
    model::{FOUNDER, Model, draft, member, message},
    server::Server,
};
use crate::{Display, LogIndex};

/// Mallory has `said` some things and been banned, and has made up a `backdated` chain since.
struct Story {
    model: Model,
    server: Server,
    said: Vec<OwnedEventId>,
    backdated: Vec<OwnedEventId>,
}

fn story() -> Story {
    let mut model = room();
    let said = Vec::from_iter((0..5).map(|_| model.add(message(MALLORY, "Hello"))));
    model.add(member(FOUNDER, MALLORY, "ban"));
    chatter(&mut model);
    let trunk = model.heads();
    let mut backdated = vec![model.add_after(message(MALLORY, "Spam"), &said[3..4], &[])];
    for n in 0..3 {
        backdated.push(model.add_after(message(MALLORY, "Spam"), &backdated[n..], &[]));
    }
    let server = joined(&mut model, &trunk);
    Story { model, server, said, backdated }
}

fn joined(model: &mut Model, parents: &[OwnedEventId]) -> Server {
    let join = model.add_after(member(ADA, ADA, "join"), parents, &[]);
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut server = Server::new(&store, "newcomer", model);
    server.join(model, &join);
    server
}

fn scroll_back(server: &mut Server, model: &Model, seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    while backfill(server, model, 1, rng) {}
}

fn count_shown(server: &Server, ids: &[OwnedEventId]) -> usize {
    server.shown(Display::Quiet).iter().filter(|id| ids.contains(id)).count()
}

#[test]
fn what_a_banned_user_backdates_under_partial_state_is_not_in_the_history() {
    for case in 0..8 {
        let (scrolls_first, pushes_all, restarts) = (case & 1 > 0, case & 2 > 0, case & 4 > 0);
        let Story { model, mut server, said, backdated } = story();
        let pushed = if pushes_all { &backdated[..] } else { &backdated[3..] };
        said[4..].iter().chain(pushed).for_each(|id| server.push(&model, id));
        if scrolls_first {
            scroll_back(&mut server, &model, case);
        }
        if restarts {
            server.restart();
        }

        server.resync(&model);

        assert_eq!(count_shown(&server, &backdated), 0, "{case}");
        scroll_back(&mut server, &model, case);
        server.engine.reauthorize_from(LogIndex::start_of(1));
        server.run();
        assert_eq!([&backdated, &said].map(|it| count_shown(&server, it)), [0, 5], "{case}");
    }
}

#[test]
fn what_they_truly_said_is_shown_though_backfill_comes_to_it_by_a_side_branch_first() {
    for is_partial in [false, true] {
        let Story { model, mut server, said, backdated } = story();
        server.push(&model, &backdated[3]);
        if !is_partial {
            server.resync(&model);
        }
        let events = Vec::from_iter(backdated.iter().chain(&said[..4]).cloned());
        server.store_outliers(&model, events.clone());
        server.engine.backfill(1, &crate::History { events, ..Default::default() }).unwrap();
        server.resync(&model);

        scroll_back(&mut server, &model, 0);

        assert_eq!([&backdated, &said].map(|it| count_shown(&server, it)), [0, 5], "{is_partial}");
    }
}

#[test]
fn so_it_is_behind_an_event_that_cannot_be_stored() {
    let Story { model, mut server, said, .. } = story();
    server.resync(&model);
    let keyless = model.order[model.number(&said[4]) + 5].clone();
    let mut history = model.history();
    history.events.retain(|id| *id != keyless);
    history.unusable.insert(keyless.clone(), model[&keyless].event.prev_events().to_vec());
    server.store_outliers(&model, history.events.clone());

    server.engine.backfill(1, &history).unwrap();
    server.run();

    assert_eq!(count_shown(&server, &said), 5);
}

/// Both come in on a branch that our join does not cite. Bob was invited there.
#[test]
fn an_outsider_adds_nothing_to_the_history_of_a_closed_room_but_a_guest_does() {
    const BOB: &str = "@bob:north";
    const EVE: &str = "@eve:outside";
    let mut model = room();
    let open = model.heads();
    model.add(member(FOUNDER, ADA, "invite"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let closed = model.heads();
    chatter(&mut model);
    let trunk = model.heads();
    let mut branch = |mut last: Vec<OwnedEventId>, drafts: [_; 4]| {
        drafts.map(|draft| {
            last = vec![model.add_after(draft, &last, &[])];
            last[0].clone()
        })
    };
    let (join, say) = (|user| member(user, user, "join"), |user| message(user, "Hello"));
    let eves = branch(open, [join(EVE), join(EVE), say(EVE), say(EVE)]);
    let bobs = branch(closed, [member(FOUNDER, BOB, "invite"), join(BOB), say(BOB), say(BOB)]);
    let mut server = joined(&mut model, &trunk);
    for id in [&eves[3], &bobs[3]] {
        server.push(&model, id);
        server.fetch_all(&model);
    }

    server.resync(&model);
    scroll_back(&mut server, &model, 0);

    assert_eq!([&eves[2..], &bobs[2..]].map(|it| count_shown(&server, it)), [0, 2]);
}

/// The walk from a message that was pushed gets below the ban before the lost event is given up.
#[test]
fn what_a_banned_user_truly_said_is_shown_behind_an_event_that_is_lost() {
    let Story { model, mut server, said, .. } = story();
    server.push(&model, &said[4]);
    let lost = model.order[model.number(&said[4]) + 5].clone();
    let mut history = model.history();
    history.events.retain(|id| *id != lost);
    server.store_outliers(&model, history.events.clone());
    server.engine.backfill(1, &history).unwrap();
    server.resync(&model);

    for _ in 0..3 {
        server.engine.pass_lost_history(1).unwrap();
        server.engine.backfill(1, &history).unwrap();
        server.run();
    }

    assert_eq!(count_shown(&server, &said), 5);
    assert!(!server.engine.pass_lost_history(1).unwrap());
}

#[test]
fn a_banned_users_message_does_not_cut_off_the_branch_behind_it() {
    for is_cited_first in [false, true] {
        let mut model = room();
        let fork = model.heads();
        chatter(&mut model);
        let trunk = model.heads();
        let beside = [model.add_after(message(FOUNDER, "Beside"), &fork, &[])];
        let reply = model.add_after(message(MALLORY, "Quite so"), &beside, &[]);
        let mut server = joined(&mut model, &trunk);
        server.resync(&model);
        let join = Vec::from_iter(model.order.last().cloned());
        let ban = model.add_after(member(FOUNDER, MALLORY, "ban"), &join, &[]);
        server.push(&model, &ban);
        let merge = model.add_after(message(FOUNDER, "Together"), &[ban, reply.clone()], &[]);

        server.push(&model, &merge);
        if is_cited_first {
            server.supply_state(&model, &merge);
        }
        server.offer(model[&reply].event.clone(), crate::Arrival::Fetched).unwrap();
        server.supply_state(&model, &reply);
        scroll_back(&mut server, &model, 0);

        assert_eq!(count_shown(&server, &beside), 1, "{is_cited_first}");
    }
}

#[test]
fn an_early_scroll_does_not_hide_a_user_who_joined_on_a_side_branch() {
    const BOB: &str = "@bob:north";
    let mut model = room();
    chatter(&mut model);
    let fork = model.heads();
    chatter(&mut model);
    let trunk = model.heads();
    let join = [model.add_after(member(BOB, BOB, "join"), &fork, &[])];
    let first = [model.add_after(message(BOB, "First"), &join, &[])];
    let second = model.add_after(message(BOB, "Second"), &first, &[]);
    let mut server = joined(&mut model, &trunk);
    server.push(&model, &second);
    server.fetch_all(&model);
    server.supply_state(&model, model.order.last().unwrap());
    server.store_outliers(&model, first.clone());
    let page = crate::History { events: first.to_vec(), ..Default::default() };
    assert_eq!(server.engine.backfill(1, &page).unwrap().added, 1);

    server.resync(&model);

    assert_eq!(count_shown(&server, &first), 1);
}
