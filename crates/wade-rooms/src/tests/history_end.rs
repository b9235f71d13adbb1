//! History ends at the resident's offer, and all else is news (ruling 34).

use std::collections::BTreeSet;

use rand::{
    RngExt,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use ruma::{OwnedEventId, api::Direction};

use super::{
    backdated::joined,
    cases::for_seeds,
    history_order::{assert_in_real_order, backfill, everything, read, scroll_back},
    latecomers::{MALLORY, chatter, room},
    model::{FOUNDER, Model, member, message, topic},
    server::Server,
};
use crate::{Display, Giver, History, HistoryEnd, HistoryIndex, LogIndex};

/// What a resident says whose `heads` those are, if the join cites the first `cited` of them.
fn offer(model: &Model, heads: &[OwnedEventId], cited: usize, length: usize) -> HistoryEnd {
    let with_depth = |id: &OwnedEventId| (model[id].event.depth(), id.clone());
    let (mut next, mut events) = (BTreeSet::from_iter(heads.iter().map(with_depth)), Vec::new());
    while events.len() < length
        && let Some((_, id)) = next.pop_last()
    {
        next.extend(model[&id].event.prev_events().iter().map(with_depth));
        events.push(id);
    }
    let side_heads = heads[cited..].iter().filter(|id| events.contains(id)).cloned().collect();
    HistoryEnd { events, side_heads, rest_depth: next.last().map_or(0, |&(depth, _)| depth) }
}

fn joined_on(model: &mut Model, parents: &[OwnedEventId], end: &HistoryEnd) -> Server {
    let mut server = joined(model, parents);
    server.engine.history().end_history_at(end.clone()).unwrap();
    server.run();
    server
}

fn feed(server: &mut Server, model: &Model, events: &[OwnedEventId]) {
    server.store_outliers(model, events.to_vec());
    let history = History { events: events.to_vec(), giver: Giver::Feed, ..History::default() };
    assert_eq!(server.engine.history().backfill(1, &history).unwrap().needs_state, None);
    server.run();
}

/// What a scroll from the present has of history before it must ask a peer, the newest first.
fn history_at_hand(server: &Server) -> Vec<OwnedEventId> {
    let (view, end) = (server.view(), HistoryIndex::before(LogIndex::MAX));
    let floor = view.floor_of(&view.gap(1).unwrap().unwrap(), end).unwrap();
    let screen = view.first_screen().unwrap().map(HistoryIndex::of);
    let range = screen.into_iter().fold(floor, Ord::max)..end;
    let mut page = view.history(&everything(server), range, Direction::Backward, 1000).unwrap();
    if let Some((first, _)) = view.first_unplaced(&page.entries, LogIndex::MIN).unwrap() {
        page.entries.truncate(first);
    }
    let is_history = |(at, _): &&(HistoryIndex, _)| *at < HistoryIndex::of(LogIndex::start_of(1));
    page.entries.iter().filter(is_history).map(|(_, it)| it.event.id().to_owned()).collect()
}

fn numbers(model: &Model, events: &[OwnedEventId]) -> Vec<usize> {
    events.iter().map(|id| model.number(id)).collect()
}

/// One of a crowd speaks, who has not heard of the last few events, and whose clock may be wrong.
fn talk(model: &mut Model, rng: &mut StdRng) -> OwnedEventId {
    let recent = &model.order[model.order.len().saturating_sub(10).max(5)..];
    let count = rng.random_range(1..=3);
    let parents = Vec::from_iter(recent.sample(rng, count).cloned());
    let (sender, clock) = (*[FOUNDER, MALLORY].choose(rng).unwrap(), model.clock);
    let said = match rng.random_range(0..12) {
        0 => topic(sender, &clock.to_string()),
        _ => message(sender, &clock.to_string()),
    };
    if rng.random_bool(0.3) {
        model.clock = (clock + rng.random_range(0..600)).saturating_sub(300);
    }
    let id = model.add_after(said, &parents, &[]);
    model.clock = clock + 10;
    id
}

/// The heads of a resident that lacks the `unheard` events, and all that follows them. The deepest is first.
fn heads_without(model: &Model, unheard: &mut BTreeSet<OwnedEventId>) -> Vec<OwnedEventId> {
    let mut heads = Vec::new();
    for id in &model.order {
        let parents = model[id].event.prev_events();
        if unheard.contains(id) || parents.iter().any(|parent| unheard.contains(parent)) {
            unheard.insert(id.clone());
        } else {
            heads.retain(|head| !parents.contains(head));
            heads.push(id.clone());
        }
    }
    heads.sort_by_key(|id| std::cmp::Reverse(model[id].event.depth()));
    heads
}

#[test]
fn the_first_screen_needs_no_peer_and_never_changes_whatever_comes_from_beside_the_join() {
    for_seeds(200, |case| {
        let (rng, mut model) = (&mut case.rng(), room());
        chatter(&mut model);
        let said = Vec::from_iter((0..70).map(|_| talk(&mut model, rng)));
        let mut unheard = BTreeSet::from_iter(said[50..].sample(rng, 4).cloned());
        let heads = heads_without(&model, &mut unheard);
        let cited = rng.random_range(1..=heads.len().min(5));
        let end = offer(&model, &heads, cited, 20);
        // A page still waits for the place of older history that is dated after our join.
        let rest = model.order.iter().filter(|&id| !end.lists(id) && !unheard.contains(id));
        let latest = rest.map(|id| model[id].event.origin_server_ts().0).max().unwrap();
        model.clock = model.clock.max(latest.try_into().unwrap());
        let mut server = joined_on(&mut model, &heads[..cited], &end);
        let mut late = Vec::from_iter((0..30).map(|_| talk(&mut model, rng)));
        late.extend(unheard.iter().cloned());
        late.shuffle(rng);
        // The feed names whatever its resident has got since the offer.
        server.engine.history().note_news(&late).unwrap();
        let fed_at = rng.random_range(0..late.len()) * usize::from(rng.random_bool(0.5));

        let mut screen = None;
        for (nth, id) in late.iter().enumerate() {
            if nth == fed_at {
                feed(&mut server, &model, &end.events);
                screen = Some(history_at_hand(&server));
            }
            server.push(&model, id);
            server.fetch_all(&model);
            match rng.random_range(0..20) {
                0 => server.restart(),
                1 if nth > fed_at => _ = backfill(&mut server, &model, 1, rng),
                _ => {}
            }
            if screen.is_some() && server.view().gap(1).unwrap().is_some() {
                let mut now = history_at_hand(&server);
                now.retain(|id| end.lists(id));
                assert_eq!(
                    Some(numbers(&model, &now)),
                    screen.as_ref().map(|it| numbers(&model, it))
                );
            }
        }

        let screen = screen.unwrap();
        assert_eq!(BTreeSet::from_iter(&screen), BTreeSet::from_iter(&end.events));
        while model.heads().len() > 1 {
            let heads = model.heads();
            model.add_after(message(FOUNDER, "All together"), &heads[..heads.len().min(10)], &[]);
        }
        server.push(&model, &model.heads()[0]);
        server.resync(&model);
        let all = scroll_back(&mut server, &model, rng);
        assert_in_real_order(&model, &all);
        assert!(all.iter().rev().filter(|id| end.lists(id)).eq(&screen));
        server.assert_agrees(&model);
    });
}

/// Mallory's server lags, and its clock is slow. Gives her message, which nobody pushes to the newcomer.
fn a_slow_clock_crosses_the_join(chatters: usize) -> (Server, Model, OwnedEventId) {
    let mut model = room();
    let (fork, then) = (model.heads(), model.clock);
    model.clock += 70_000;
    (0..chatters).for_each(|_| chatter(&mut model));
    let heads = model.heads();
    let end = offer(&model, &heads, 1, 20);
    let mut server = joined_on(&mut model, &heads, &end);
    feed(&mut server, &model, &end.events);
    let now = std::mem::replace(&mut model.clock, then);
    let hello = model.add_after(message(MALLORY, "Hello"), &fork, &[]);
    model.clock = now;
    (server, model, hello)
}

#[track_caller]
fn assert_is_news_once_answered(mut server: Server, mut model: Model, hello: OwnedEventId) {
    server.restart();
    server.resync(&model);
    let answer = model.add(message(FOUNDER, "Welcome"));

    server.push(&model, &answer);
    server.resync(&model);

    assert!(server.shown(Display::Live).ends_with(&[hello, answer]));
}

#[test]
fn a_message_from_a_slow_clock_reaches_a_sync_though_only_another_server_cites_it() {
    let (server, model, hello) = a_slow_clock_crosses_the_join(1);

    assert_is_news_once_answered(server, model, hello);
}

#[test]
fn a_message_from_far_below_the_first_screen_reaches_a_sync_if_the_resident_got_it_after_its_offer()
{
    let (mut server, model, hello) = a_slow_clock_crosses_the_join(5);

    server.engine.history().note_news(std::slice::from_ref(&hello)).unwrap();
    server.run();

    assert_is_news_once_answered(server, model, hello);
}

#[test]
fn the_first_screen_waits_for_a_side_branch_whose_key_is_late() {
    let mut model = room();
    (0..3).for_each(|_| chatter(&mut model));
    let fork = [model.order[model.order.len() - 3].clone()];
    let heads = [model.heads().remove(0), model.add_after(message(MALLORY, "Aside"), &fork, &[])];
    let end = offer(&model, &heads, 1, 20);
    let mut server = joined_on(&mut model, &heads[..1], &end);

    feed(
        &mut server,
        &model,
        &Vec::from_iter(end.events.iter().filter(|&id| *id != heads[1]).cloned()),
    );
    assert!(!history_at_hand(&server).contains(&fork[0]));

    feed(&mut server, &model, &end.events);
    assert_eq!(history_at_hand(&server).len(), 20);
}

#[test]
fn a_resident_cannot_have_a_long_history_taken_for_news() {
    let mut model = room();
    (0..20).for_each(|_| chatter(&mut model));
    let (heads, old) = (model.heads(), model.order[150].clone());
    let end = HistoryEnd { rest_depth: 1, ..offer(&model, &heads, 1, 20) };
    let mut server = joined_on(&mut model, &heads, &end);
    let join = model.heads().remove(0);

    let news = model.add_after(member(MALLORY, MALLORY, "join"), &[join, old], &[]);
    server.push(&model, &news);
    server.fetch_all(&model);

    assert!(server.view().find(&model.order[149]).unwrap().is_none());
    assert!(read(&server, everything(&server), Direction::Forward).contains(&news));
}
