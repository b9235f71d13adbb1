//! `/messages` has no event before its ancestors, however we came and went and whatever came late.

use std::{
    collections::{BTreeSet, HashMap},
    time::Duration,
};

use rand::{
    RngExt,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use ruma::{OwnedEventId, api::Direction};
use serde_json::json;
use wade_graph::{Body, RoomVersion, Verified};

use super::{
    backdated::joined,
    cases::{Case, for_seeds},
    latecomers::{ADA, MALLORY, ada_joins, chatter, room},
    model::{FOUNDER, Model, draft, member, message, topic},
    returns::{returns, under_full_state},
    server::Server,
};
use crate::{Arrival, Display, Gap, History, HistoryIndex, LogIndex, Order, Scroll};

const SENDERS: [&str; 3] = [FOUNDER, "@bea:north", "@dov:south"];

#[test]
fn after_any_rejoins_history_is_in_its_real_order() {
    for_seeds(100, |case| {
        let (mut server, model) = comes_and_goes(case, Talk::InTurn);

        assert_in_real_order(&model, &scroll_back(&mut server, &model, &mut case.rng()));
    });
}

/// Only scrolling may show that a branch belongs before rows that the user has passed. That user sees
/// each event once all the same, and from then on the order is right.
#[test]
fn each_event_is_shown_once_and_then_in_its_real_order_whatever_the_forks_and_the_clocks() {
    each_event_is_shown_once(Unplaced::IsAwaited);
}

/// A page waits for no old event's place beyond what we fetch unasked, so rows then move past it far more often.
#[test]
fn each_event_is_shown_once_and_then_in_its_real_order_though_no_page_waits_for_its_place() {
    each_event_is_shown_once(Unplaced::IsShown);
}

fn each_event_is_shown_once(unplaced: Unplaced) {
    for_seeds(200, |case| {
        let talk = [Talk::AtOnce, Talk::WithWrongClocks][case.seed as usize % 2];
        let (mut server, model) = comes_and_goes(case, talk);

        let mut first_time = scroll_back_where(unplaced, &mut server, &model, &mut case.rng());
        let mut second_time = scroll_back(&mut server, &model, &mut case.rng());

        assert_in_real_order(&model, &second_time);
        assert_eq!(second_time, read(&server, everything(&server), Direction::Forward));
        first_time.sort();
        second_time.sort();
        assert_eq!(first_time, second_time);
    });
}

fn first_scroll_is_in_order(seed: u64) -> bool {
    let case = &Case::chosen(seed, &[]);
    let (mut server, model) = comes_and_goes(case, Talk::WithWrongClocks);
    let shown = scroll_back(&mut server, &model, &mut case.rng());
    shown.iter().enumerate().all(|(place, id)| {
        model[id].event.prev_events().iter().all(|parent| !shown[place..].contains(parent))
    })
}

#[test]
fn a_first_scroll_is_in_order_whatever_the_forks_and_the_clocks() {
    for_seeds(200, |case| assert!(first_scroll_is_in_order(case.seed)));
}

/// In one room of a thousand, backfill comes upon a branch when it is past the fork already.
#[test]
fn a_first_scroll_is_in_order_though_a_branch_is_found_after_its_ancestors() {
    assert!(first_scroll_is_in_order(502));
}

/// Our store has all the history but one message. Gives that, and its parent before it.
fn with_a_message_missing_from_the_store() -> (Server, Model, [OwnedEventId; 2]) {
    let mut model = room();
    let parent = model.add(topic(FOUNDER, "Knitting"));
    let missing = model.add(message(MALLORY, "Missing"));
    model.add_after(message(FOUNDER, "Both"), &[parent.clone(), missing.clone()], &[]);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.store_outliers(&model, model.order.iter().filter(|&id| *id != missing).cloned());
    (server, model, [parent, missing])
}

/// History goes on from the store when a peer refuses a page.
#[test]
fn a_scroll_is_in_order_though_an_earlier_page_was_taken_from_an_incomplete_store() {
    let rng = &mut Case::chosen(0, &[]).rng();
    let (mut server, model, _) = with_a_message_missing_from_the_store();
    assert_in_real_order(&model, &scroll_back(&mut server, &model, rng));
    let (mut server, model, [parent, missing]) = with_a_message_missing_from_the_store();
    assert!(backfill_from_store(&mut server));
    server.run();
    let stored = server.shown(Display::Quiet);
    assert!(stored.contains(&parent) && !stored.contains(&missing));

    let shown = scroll_back(&mut server, &model, rng);

    assert_in_real_order(&model, &scroll_back(&mut server, &model, rng));
    let place = |id| shown.iter().position(|it| it == id).unwrap();
    assert!(place(&parent) < place(&missing));
}

#[test]
fn a_ban_that_is_found_late_follows_its_ancestors_though_no_peer_gives_the_messages_between() {
    let mut model = room();
    let mut expected = Vec::new();
    for user in &SENDERS[1..] {
        expected.push(model.add(member(user, user, "join")));
        model.add(message(user, "Lost"));
    }
    let fork = model.heads();
    // The moderator's clock is slow.
    model.clock -= 35;
    expected.push(model.add(member(FOUNDER, MALLORY, "ban")));
    let late = model.add(topic(FOUNDER, "After the ban"));
    let trunk =
        (0..5).fold(fork, |it, _| vec![model.add_after(message(FOUNDER, "Lost"), &it, &[])]);
    let mut server = joined(&mut model, &trunk);
    server.resync(&model);
    let scroll_without_peers = |server: &mut Server| {
        while backfill_from_store(server) || server.engine.history().pass_lost_history(1).unwrap() {
        }
        give_up_on_the_frontier(server);
    };
    scroll_without_peers(&mut server);
    server.push(&model, &late);
    server.supply_state(&model, &late);

    scroll_without_peers(&mut server);

    let mut shown = read(&server, everything(&server), Direction::Forward);
    shown.retain(|id| expected.contains(id));
    assert_eq!(shown, expected);
}

#[test]
fn a_branch_that_is_found_late_follows_its_ancestors_though_the_events_between_have_no_key() {
    let mut model = room();
    let fork = model.add(message(FOUNDER, "Before the fork"));
    let keyless = ["One", "Two"].map(|body| model.add(message(MALLORY, body)));
    let late = model.add(message(FOUNDER, "On the branch"));
    let trunk = (0..10)
        .fold(vec![fork.clone()], |it, _| vec![model.add_after(message(FOUNDER, "On"), &it, &[])]);
    let mut server = joined(&mut model, &trunk);
    server.resync(&model);
    let mut events = model.order[model.number(&fork)..model.order.len() - 1].to_vec();
    events.retain(|id| !keyless.contains(id) && *id != late);
    server.store_outliers(&model, events.iter().chain([&late]).cloned());
    server.engine.history().backfill(1, &History { events, ..History::default() }).unwrap();
    server.engine.history().add_old_heads(std::slice::from_ref(&late)).unwrap();
    server.run();

    let unusable = keyless.map(|id| (id.clone(), model[&id].event.prev_events().to_vec())).into();
    let page = History { events: vec![late.clone()], unusable, ..History::default() };
    server.engine.history().backfill(1, &page).unwrap();
    server.run();

    let mut shown = read(&server, everything(&server), Direction::Forward);
    shown.retain(|id| [&fork, &late].contains(&id));
    assert_eq!(shown, [fork, late]);
}

/// Peers refuse history to a server whose last user has left, so it goes on from the state.
#[test]
fn an_old_message_that_came_as_news_precedes_the_state_that_follows_it_beyond_a_loss() {
    for is_its_parent_lost in [false, true] {
        let (mut model, mut expected, mut pushed) = (room(), Vec::new(), Vec::new());
        for user in &SENDERS[1..] {
            if is_its_parent_lost {
                model.add(message(FOUNDER, "Lost"));
            }
            pushed.push(model.add(message(FOUNDER, "Pushed")));
            expected.extend(pushed.last().cloned());
            model.add(message(FOUNDER, "Lost"));
            expected.push(model.add(member(user, user, "join")));
        }
        model.add(message(FOUNDER, "Lost"));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        for id in &pushed {
            server.push(&model, id);
            server.supply_state(&model, id);
        }

        while backfill_from_store(&mut server)
            || server.engine.history().pass_lost_history(1).unwrap()
        {}
        server.run();
        give_up_on_the_frontier(&mut server);

        let mut shown = read(&server, everything(&server), Direction::Forward);
        shown.retain(|id| expected.contains(id));
        assert_eq!(shown, expected, "{is_its_parent_lost}");
    }
}

#[test]
#[should_panic(expected = "known issue: a large room's history ends at a lost event")]
fn history_goes_on_beyond_a_lost_event_in_a_room_of_any_size() {
    for members in [20, 2000] {
        let mut model = room();
        let users = (0..members).map(|n| format!("@user{n}:north"));
        users.for_each(|user| drop(model.add(member(&user, &user, "join"))));
        let older = model.add(topic(FOUNDER, "Beyond the loss"));
        chatter(&mut model);
        let mut server = ada_joins(&mut model);
        server.resync(&model);

        backfill_from_store(&mut server);
        server.engine.history().pass_lost_history(1).unwrap();
        backfill_from_store(&mut server);
        server.run();

        let goes_on = server.shown(Display::Quiet).contains(&older);
        assert!(goes_on || members > 20, "a small room's does");
        assert!(goes_on, "known issue: a large room's history ends at a lost event");
    }
}

fn give_up_on_the_frontier(server: &mut Server) {
    let mut rest = server.engine.history().order_cut_off_rows(1, None).unwrap();
    while rest.is_some() {
        rest = server.engine.history().order_cut_off_rows(1, rest).unwrap();
    }
    server.engine.history().pass_unsettled(1).unwrap();
    server.run();
}

#[test]
fn a_branch_whose_start_is_lost_follows_its_ancestors_though_thousands_were_fetched_before_it() {
    let mut model = room();
    let start = model.heads().remove(0);
    let mut say = |parent: &OwnedEventId| {
        model.add_after(message(FOUNDER, "Hello"), std::slice::from_ref(parent), &[])
    };
    let fork = (0..2100).fold(start, |last, _| say(&last));
    let (trunk, lost) = (say(&fork), say(&fork));
    let cut_off = say(&lost);
    let (late, trunk) = (say(&cut_off), (0..5).fold(trunk, |last, _| say(&last)));
    let mut history = model.history();
    history.events.retain(|id| *id != lost && *id != late);
    let mut server = joined(&mut model, &[trunk]);
    server.resync(&model);
    server.store_outliers(&model, history.events.clone());
    server.engine.history().backfill(1, &history).unwrap();
    server.push(&model, &late);
    server.supply_state(&model, &late);
    server.engine.history().backfill(1, &history).unwrap();

    give_up_on_the_frontier(&mut server);

    let shown = read(&server, everything(&server), Direction::Forward);
    let place = |id| shown.iter().position(|it| it == id).unwrap();
    assert!(place(&fork) < place(&cut_off));
    assert!(shown[..place(&fork)].is_sorted_by_key(|id| model[id].event.depth()));
}

#[test]
fn a_message_whose_depth_a_liar_has_pulled_down_stays_after_the_history_beyond_a_loss() {
    let mut model = room();
    chatter(&mut model);
    let older = model.add(topic(FOUNDER, "Beyond the loss"));
    model.add(message(FOUNDER, "Lost"));
    let given = vec![
        model.add(message(FOUNDER, "Before the lie")),
        model.add_at_depth(message(MALLORY, "Lie"), 1),
        model.add(message(FOUNDER, "After the lie")),
    ];
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.store_outliers(&model, given.clone());

    while backfill_from_store(&mut server) || server.engine.history().pass_lost_history(1).unwrap()
    {
    }
    give_up_on_the_frontier(&mut server);

    let mut shown = read(&server, everything(&server), Direction::Forward);
    shown.retain(|id| *id == older || given.contains(id));
    assert_eq!(shown, [vec![older], given].concat());
}

#[test]
fn a_scroll_is_in_order_though_only_part_of_a_stretch_has_come_that_was_taken_for_lost() {
    let mut model = room();
    let start = model.order.len();
    chatter(&mut model);
    let newest = model.order[start + 5..].to_vec();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    while backfill_from_store(&mut server) || server.engine.history().pass_lost_history(1).unwrap()
    {
    }
    give_up_on_the_frontier(&mut server);
    server.store_outliers(&model, newest.clone());
    server.engine.history().backfill(1, &History { events: newest, ..History::default() }).unwrap();
    server.run();

    let shown = scroll_back(&mut server, &model, &mut Case::chosen(0, &[]).rng());

    assert_in_real_order(&model, &shown);
}

#[test]
fn a_user_who_is_scrolling_gets_each_row_once_while_a_late_message_moves_others() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    // Its date is wrong, so that nothing but the second shows where it belongs.
    model.clock += 100;
    let first = model.add(message(FOUNDER, "First"));
    model.clock -= 100;
    let second = model.add(message(FOUNDER, "Second"));
    let third = model.add(message(MALLORY, "Third"));
    let fourth = model.add(message(FOUNDER, "Fourth"));
    server.push(&model, &third);
    server.push(&model, &fourth);
    server.supply_state(&model, &third);
    server.push(&model, &first);
    let mut begun = everything(&server);
    let all = HistoryIndex::before(LogIndex::MIN)..HistoryIndex::before(LogIndex::MAX);
    let (after_one, entry) =
        server.view().history(&begun, all, Direction::Backward, 1).unwrap().entries.remove(0);
    assert_eq!(entry.event.id(), first);

    server.offer(model[&second].event.clone(), Arrival::Fetched).unwrap();

    begun.order = server.view().order_from(after_one, Direction::Backward, begun.order).unwrap();
    begun.rows.end = LogIndex::MAX;
    let rest = HistoryIndex::before(LogIndex::MIN)..after_one;
    let rest = read_within(&server, &begun, rest, Direction::Backward);
    assert!(rest.starts_with(&[&fourth, &third, &second].map(Clone::clone)));
    let mut others = read(&server, everything(&server), Direction::Backward);
    others.retain(|id| *id != first);
    assert_eq!(rest, others, "only what was on the first page is left out");
    let after = [&first, &second, &third, &fourth];
    let last =
        |scroll, count| read(&server, scroll, Direction::Backward).into_iter().take(count).rev();
    assert_eq!(Vec::from_iter(last(everything(&server), 4)), after.map(Clone::clone));
}

#[test]
fn a_row_that_moves_on_beyond_a_users_token_does_not_hold_them_to_an_old_order() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    for _ in 0..5 {
        server.send(&mut model, message(ADA, "Hello")).unwrap();
    }
    let (view, row) = (server.view(), |nth| LogIndex(LogIndex::start_of(1).0 + nth));
    let move_to = |anchor| {
        let mut batch = wade_store::Batch::default();
        batch.move_row(view.number(), HistoryIndex { anchor, rank: 1, row: row(5) });
        view.store().commit_blocking(batch).unwrap()
    };

    let (first, second) = (move_to(row(2)), move_to(row(1)));

    let order_at =
        |at| view.order_from(HistoryIndex::before(at), Direction::Backward, Order::new(first));
    assert_eq!(order_at(row(4)).unwrap(), Order::new(second));
    let passed = HistoryIndex::before(row(2));
    let overtaken = [Some((passed, first)), None, None, None];
    assert_eq!(order_at(row(2)).unwrap(), Order { overtaken, ..Order::new(second) });
    // Where the token cannot note the move, the old order holds.
    let overtaken = [Some((HistoryIndex::before(row(3)), first)); _];
    let full = Order { overtaken, ..Order::new(first) };
    for (direction, order) in [(Direction::Backward, full), (Direction::Forward, Order::new(first))]
    {
        assert_eq!(view.order_from(passed, direction, order).unwrap(), order);
    }
}

#[test]
fn a_branch_that_turns_up_after_its_ancestors_were_fetched_comes_after_them() {
    let mut model = room();
    chatter(&mut model);
    let (fork, clock) = (model.heads(), model.clock);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let rng = &mut Case::chosen(0, &[]).rng();
    scroll_back(&mut server, &model, rng);
    model.clock = clock;
    let parent = [model.add_after(message(MALLORY, "Long ago"), &fork, &[])];
    let child = model.add_after(message(MALLORY, "And then"), &parent, &[]);
    server.push(&model, &child);
    server.resync(&model);

    assert_in_real_order(&model, &scroll_back(&mut server, &model, rng));
}

/// A message with a false depth comes late, and so does its parent. Gives them and their child in order.
fn late_with_a_false_depth() -> (Server, [OwnedEventId; 3]) {
    let (mut server, mut model, _) = under_full_state();
    let parent = model.add(message(FOUNDER, "First"));
    let lie = model.add_at_depth(message(MALLORY, "Second"), 1);
    let bridge = model.add_at_depth(message(FOUNDER, "Third"), 100);
    server.push(&model, &bridge);
    server.supply_state(&model, &bridge);

    [&parent, &lie].into_iter().for_each(|id| server.push(&model, id));
    (server, [parent, lie, bridge])
}

#[test]
fn a_late_message_with_a_false_depth_comes_after_its_late_parent() {
    let (server, in_order) = late_with_a_false_depth();

    assert!(read(&server, everything(&server), Direction::Forward).ends_with(&in_order));
}

/// The first of the `links` between the two has another parent, which never comes.
fn is_in_order_across(links: usize, is_late_last: bool) -> bool {
    let (mut server, mut model, fork) = under_full_state();
    let late = model.add_after(message(MALLORY, "Late"), &fork, &[]);
    model.add_after(message(MALLORY, "Lost"), &fork, &[]);
    let mut rest = Vec::from_iter((0..links).map(|_| model.add(topic(FOUNDER, "Link"))));
    let news = [FOUNDER, MALLORY].map(|sender| model.add(message(sender, "News")));
    news.iter().for_each(|id| server.push(&model, id));
    [5, 30].into_iter().for_each(|seconds| server.wait_for(Duration::from_secs(seconds)));
    rest.reverse();
    rest.insert(if is_late_last { links } else { 0 }, late.clone());

    rest.iter().for_each(|id| server.push(&model, id));

    let history = read(&server, everything(&server), Direction::Forward);
    history.ends_with(&[&[late][..], &news].concat())
}

#[test]
fn a_late_message_comes_before_a_descendant_beyond_an_event_that_is_never_shown() {
    for links in [1, 10, 100, 300] {
        assert!(is_in_order_across(links, true) && is_in_order_across(links, false), "{links}");
    }
}

#[test]
fn a_late_message_comes_before_a_descendant_beyond_an_event_that_never_comes() {
    let (mut server, mut model, _) = under_full_state();
    let [late, _withheld, news] =
        ["Late", "Withheld", "News"].map(|body| model.add(message(FOUNDER, body)));
    server.push(&model, &news);
    server.supply_state(&model, &news);

    server.push(&model, &late);

    let history = read(&server, everything(&server), Direction::Forward);
    assert!(history.contains(&late) && history.contains(&news));
    assert!(history.ends_with(&[late, news]));
}

#[test]
fn late_events_find_their_places_whatever_their_depths() {
    for_seeds(100, |case| {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let (start, rng) = (model.order.len(), &mut case.rng());
        for _ in 0..25 {
            let depth = *[0, 0, 1, 20, 21, 22, 1000].choose(rng).unwrap();
            model.add_at_depth(message([FOUNDER, MALLORY].choose(rng).unwrap(), "Hello"), depth);
        }
        let mut late = model.order[start..].to_vec();
        late.shuffle(rng);
        for id in &late {
            server.push(&model, id);
            match rng.random_range(0..8) {
                0..3 => server.supply_state(&model, id),
                3 => server.wait_for(Duration::from_secs(5)),
                4 => server.restart(),
                _ => {}
            }
        }
        server.resync(&model);

        assert_in_real_order(&model, &scroll_back(&mut server, &model, rng));
    });
}

/// The far side of a partition has pushed one message of each pair, and nothing else leads to the other.
#[test]
fn a_scroll_has_every_side_branch_however_many_there_are() {
    let mut model = room();
    let fork = model.heads();
    chatter(&mut model);
    let trunk = model.heads();
    let pushed = Vec::from_iter((0..520).map(|_| {
        let first = model.add_after(message(MALLORY, "First"), &fork, &[]);
        model.add_after(message(MALLORY, "Second"), &[first], &[])
    }));
    let case = Case::chosen(0, &[]);
    let mut server = Server::new(&case.store, "newcomer", &model);
    returns(&mut server, &mut model, &trunk);
    server.resync(&model);

    for id in &pushed {
        server.push(&model, id);
        server.supply_state(&model, id);
    }
    server.restart();
    while let Some(Gap { frontier: events, .. }) = server.view().gap(1).unwrap() {
        server.store_outliers(&model, events.clone());
        server.engine.history().backfill(1, &History { events, ..History::default() }).unwrap();
        server.run();
    }

    assert_in_real_order(&model, &read(&server, everything(&server), Direction::Forward));
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Talk {
    /// Each event follows all before it, except for those of Ada's server.
    InTurn,
    AtOnce,
    WithWrongClocks,
}

/// Others talk, while Ada leaves, is kicked and returns through residents that may
/// be behind. Her server hears events in any order or not at all, also while it is out.
fn comes_and_goes(case: &Case, manner: Talk) -> (Server, Model) {
    let mut model = Model::new(RoomVersion::V11, case.seed);
    SENDERS[1..].iter().for_each(|user| drop(model.add(member(user, user, "join"))));
    let start = model.order.len() - 1;
    for mut rng in case.steps(15) {
        talk(&mut model, &mut rng, start, manner);
    }
    let join = model.add(member(ADA, ADA, "join"));
    let mut server = Server::new(&case.store, "newcomer", &model);
    server.join(&model, &join);
    for mut rng in case.steps(120) {
        let (rng, status) = (&mut rng, server.engine.status());
        let recent = model.order[start.max(model.order.len().saturating_sub(12))..].to_vec();
        match rng.random_range(0..20) {
            0..7 => talk(&mut model, rng, start, manner),
            7..11 => server.push(&model, recent.choose(rng).unwrap()),
            11 => server.wait_for(Duration::from_secs(5)),
            12 => {
                if let Some(&id) = Vec::from_iter(status.missing.keys()).choose(rng) {
                    server.offer(model[id].event.clone(), Arrival::Fetched).unwrap();
                }
            }
            13 => server.resync(&model),
            14 => drop(server.send(&mut model, message(ADA, "Hello"))),
            15 => drop(server.send(&mut model, member(ADA, ADA, "leave"))),
            16 | 17 if status.local_members == 0 => {
                let heads = model.heads();
                let count = rng.random_range(1..=heads.len().min(10));
                let heard = Vec::from_iter(heads.sample(rng, count).cloned());
                let join = model.add_after(member(ADA, ADA, "join"), &heard, &[]);
                server.join(&model, &join);
            }
            18 if rng.random_bool(0.3) => server.restart(),
            19 => {
                let participation = rng.random_range(1..=status.log_end.participation());
                backfill(&mut server, &model, participation, rng);
            }
            _ => {}
        }
        adopt_own_events(&server, &mut model);
    }
    while model.heads().len() > 1 {
        let heads = model.heads();
        model.add_after(message(FOUNDER, "All together"), &heads[..heads.len().min(10)], &[]);
    }
    server.push(&model, &model.heads()[0]);
    server.resync(&model);
    adopt_own_events(&server, &mut model);
    if server.engine.status().local_members == 0 {
        let join = model.add(member(ADA, ADA, "join"));
        server.join(&model, &join);
        server.resync(&model);
        adopt_own_events(&server, &mut model);
    }
    (server, model)
}

/// The server signs a leave by itself when one is undone.
fn adopt_own_events(server: &Server, model: &mut Model) {
    let rows = LogIndex::MIN..LogIndex::MAX;
    let latest = server.view().log(rows, Direction::Backward, Display::Hidden, 500).unwrap();
    for entry in latest.into_iter().rev() {
        model.adopt(Verified::from_storage(entry.event.pdu.clone(), Body::Intact));
    }
}

fn talk(model: &mut Model, rng: &mut StdRng, start: usize, manner: Talk) {
    let reach = if rng.random_bool(0.1) { 40 } else { 3 };
    let recent = &model.order[start.max(model.order.len().saturating_sub(reach))..];
    let count = rng.random_range(1..=3);
    let parents = match manner {
        Talk::InTurn => model.heads(),
        _ => recent.sample(rng, count).cloned().collect(),
    };
    let (sender, clock) = (*SENDERS.choose(rng).unwrap(), model.clock);
    let said = match rng.random_range(0..12) {
        0 => member(FOUNDER, ADA, "leave"),
        1 => draft(sender, "m.room.name", Some(""), json!({"name": clock.to_string()})),
        _ => message(sender, &clock.to_string()),
    };
    if manner == Talk::WithWrongClocks && rng.random_bool(0.3) {
        model.clock = (clock + rng.random_range(0..600)).saturating_sub(300);
    }
    model.add_after(said, &parents, &[]);
    model.clock = clock + 10;
}

/// Says whether history has grown.
pub(super) fn backfill_from_store(server: &mut Server) -> bool {
    let history = server.engine.history().stored_history(1).unwrap();
    server.engine.history().backfill(1, &history).unwrap().added > 0
}

/// Has a peer answer with a short page, the deepest events first. Says whether the gap was open.
pub(super) fn backfill(
    server: &mut Server,
    model: &Model,
    participation: u32,
    rng: &mut StdRng,
) -> bool {
    let Some(gap) = server.view().gap(participation).unwrap() else { return false };
    let with_depth = |id: &OwnedEventId| (model[id].event.depth(), id.clone());
    let mut next = BTreeSet::from_iter(gap.frontier.iter().map(with_depth));
    let mut history = History::default();
    for _ in 0..rng.random_range(1..20) {
        let Some((_, id)) = next.pop_last() else { break };
        next.extend(model[&id].event.prev_events().iter().map(with_depth));
        history.events.push(id);
    }
    server.store_outliers(model, history.events.clone());
    while let Some((id, _)) =
        server.engine.history().backfill(participation, &history).unwrap().needs_state
    {
        server.supply_state(model, &id);
    }
    server.run();
    true
}

/// Does what `/messages` does for a user who scrolls to the start. Gives the oldest event first.
pub(super) fn scroll_back(
    server: &mut Server,
    model: &Model,
    rng: &mut StdRng,
) -> Vec<OwnedEventId> {
    scroll_back_where(Unplaced::IsAwaited, server, model, rng)
}

/// What a page does about an old event that backfill has yet to reach.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Unplaced {
    IsAwaited,
    IsShown,
}

fn scroll_back_where(
    unplaced: Unplaced,
    server: &mut Server,
    model: &Model,
    rng: &mut StdRng,
) -> Vec<OwnedEventId> {
    while let Some(&participation) = server.engine.status().to_backfill.first() {
        backfill(server, model, participation, rng);
    }
    let (mut scroll, mut seen) = (everything(server), Vec::new());
    let mut end = HistoryIndex::before(LogIndex::MAX);
    for participation in (1..=server.engine.status().log_end.participation()).rev() {
        loop {
            let gap = server.view().gap(participation).unwrap();
            let edge = HistoryIndex::before(LogIndex::floor_of(participation));
            let start = gap.map_or(edge, |gap| server.view().floor_of(&gap, end).unwrap()).min(end);
            scroll.order =
                server.view().order_from(end, Direction::Backward, scroll.order).unwrap();
            let page =
                server.view().history(&scroll, start..end, Direction::Backward, 1000).unwrap();
            let first = server.view().first_unplaced(&page.entries, LogIndex::MIN).unwrap();
            if let Some((_, participation)) = first.filter(|_| unplaced == Unplaced::IsAwaited) {
                backfill(server, model, participation, rng);
                continue;
            }
            seen.extend(read_within(server, &scroll, start..end, Direction::Backward));
            end = start;
            if !backfill(server, model, participation, rng) {
                break;
            }
        }
    }
    seen.reverse();
    seen
}

pub(super) fn everything(server: &Server) -> Scroll {
    let (as_of, end) = (server.view().store().position(), server.engine.status().log_end);
    Scroll {
        rows: LogIndex::MIN..end,
        synced_until: LogIndex::MIN,
        synced_from: end,
        order: Order::new(as_of),
    }
}

pub(super) fn read(server: &Server, scroll: Scroll, direction: Direction) -> Vec<OwnedEventId> {
    let all = HistoryIndex::before(LogIndex::MIN)..HistoryIndex::before(LogIndex::MAX);
    read_within(server, &scroll, all, direction)
}

fn read_within(
    server: &Server,
    scroll: &Scroll,
    range: std::ops::Range<HistoryIndex>,
    direction: Direction,
) -> Vec<OwnedEventId> {
    let (view, mut rest, mut ids) = (server.view(), Some(range), Vec::new());
    while let Some(range) = rest {
        let page = view.history(scroll, range, direction, 5).unwrap();
        ids.extend(page.entries.iter().map(|(_, entry)| entry.event.id().to_owned()));
        rest = page.rest;
    }
    ids
}

/// Each event comes once and after its ancestors, and none of the others' messages is missing.
#[track_caller]
pub(super) fn assert_in_real_order(model: &Model, shown: &[OwnedEventId]) {
    let numbers = Vec::from_iter(shown.iter().map(|id| model.number(id)));
    let places = HashMap::<_, _>::from_iter(shown.iter().zip(0..));
    assert_eq!(places.len(), shown.len(), "an event comes twice in {numbers:?}");
    let mut latest_ancestor: HashMap<&OwnedEventId, Option<usize>> = HashMap::new();
    for (number, id) in model.order.iter().enumerate() {
        let event = &model[id].event;
        let before = event.prev_events().iter().filter_map(|id| latest_ancestor[id]).max();
        let place = places.get(id).copied();
        let is_owed = event.state_key().is_none() && event.sender() != ADA;
        assert!(place.is_some() || !is_owed, "{number} is missing from {numbers:?}");
        assert!(place.is_none() || place > before, "{number} is before an ancestor in {numbers:?}");
        latest_ancestor.insert(id, place.max(before));
    }
}
