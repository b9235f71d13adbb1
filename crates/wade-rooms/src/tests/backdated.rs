//! A user who was banned before our join cannot add to the history, and keeps what they truly said.

use rand::{SeedableRng, rngs::StdRng};
use ruma::{OwnedEventId, OwnedServerName, server_name};
use serde_json::json;
use wade_store::{Sqlite, Store};

use super::{
    history_order::backfill,
    latecomers::{ADA, MALLORY, ada_joins, chatter, is_redacted, room},
    model::{FOUNDER, Model, draft, member, message, reissued},
    server::Server,
};
use crate::{Display, Gap, LogIndex};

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

pub(super) fn joined(model: &mut Model, parents: &[OwnedEventId]) -> Server {
    let join = model.add_after(member(ADA, ADA, "join"), parents, &[]);
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut server = Server::new(&store, "newcomer", model);
    server.join(model, &join);
    server
}

pub(super) fn scroll_back(server: &mut Server, model: &Model, seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    while backfill(server, model, 1, rng) {}
}

pub(super) fn count_shown(server: &Server, ids: &[OwnedEventId]) -> usize {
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
        server.engine.base.reauthorize_from(LogIndex::start_of(1));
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
        server
            .engine
            .history()
            .backfill(1, &crate::History { events, ..Default::default() })
            .unwrap();
        server.resync(&model);

        scroll_back(&mut server, &model, 0);

        assert_eq!([&backdated, &said].map(|it| count_shown(&server, it)), [0, 5], "{is_partial}");
    }
}

#[test]
fn what_a_banned_user_truly_said_is_shown_behind_an_event_that_cannot_be_stored() {
    let Story { model, mut server, said, .. } = story();
    server.resync(&model);
    let keyless = model.order[model.number(&said[4]) + 5].clone();
    let mut history = model.history();
    history.events.retain(|id| *id != keyless);
    history.unusable.insert(keyless.clone(), model[&keyless].event.prev_events().to_vec());
    server.store_outliers(&model, history.events.clone());

    server.engine.history().backfill(1, &history).unwrap();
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
    server.engine.history().backfill(1, &history).unwrap();
    server.resync(&model);

    for _ in 0..3 {
        server.engine.history().pass_lost_history(1).unwrap();
        server.engine.history().backfill(1, &history).unwrap();
        server.run();
    }

    assert_eq!(count_shown(&server, &said), 5);
    assert!(!server.engine.history().pass_lost_history(1).unwrap());
}

/// The lost event is older than the ban, and a late message leads backfill below it.
#[test]
fn a_lost_event_does_not_hide_the_older_history_of_a_banned_user() {
    let mut model = room();
    let said = Vec::from_iter((0..5).map(|_| model.add(message(MALLORY, "Hello"))));
    let lost = model.add(message(FOUNDER, "Lost"));
    chatter(&mut model);
    model.add(member(FOUNDER, MALLORY, "ban"));
    let trunk = model.heads();
    let late = model.add_after(message(FOUNDER, "Late"), &said[4..], &[]);
    let mut history = model.history();
    history.events.retain(|id| *id != lost);
    let mut server = joined(&mut model, &trunk);
    server.push(&model, &late);
    server.store_outliers(&model, history.events.clone());
    server.engine.history().backfill(1, &history).unwrap();
    server.resync(&model);
    server.restart();

    server.engine.history().pass_lost_history(1).unwrap();
    server.run();

    assert_eq!(count_shown(&server, &said), 5);
}

/// Backfill walks the side branch first. More rows follow than it would fetch unasked.
#[test]
fn a_long_way_from_our_join_to_a_side_branch_hides_no_history_of_a_banned_user() {
    is_shown_after_a_long_way(message(MALLORY, "Fork"));
}

/// A redaction is not hidden, so backfill does not come to it a second time.
#[test]
fn a_distant_side_branch_that_left_at_a_shown_event_hides_no_history_of_a_banned_user() {
    let redaction = json!({"redacts": "$unknown"});
    is_shown_after_a_long_way(draft(MALLORY, "m.room.redaction", None, redaction));
}

fn is_shown_after_a_long_way(fork: wade_graph::Draft) {
    let mut model = room();
    let said = Vec::from_iter((0..5).map(|_| model.add(message(MALLORY, "Hello"))));
    model.add(member(MALLORY, MALLORY, "join"));
    let fork = [model.add(fork)];
    let mut side = model.history();
    let mut trunk = vec![model.add(member(FOUNDER, MALLORY, "ban"))];
    for _ in 0..2010 {
        trunk = vec![model.add_after(message(FOUNDER, "Trunk"), &trunk, &[])];
    }
    let history = model.history();
    let late = model.add_after(message(MALLORY, "Late"), &fork, &[]);
    side.events.push(late.clone());
    let mut server = joined(&mut model, &trunk);
    server.push(&model, &late);
    server.store_outliers(&model, side.events.clone());
    server.engine.history().backfill(1, &side).unwrap();
    server.resync(&model);
    assert_eq!(count_shown(&server, &said), 0);

    server.store_outliers(&model, history.events.clone());
    server.engine.history().backfill(1, &history).unwrap();
    server.run();

    assert_eq!(count_shown(&server, &said), 5);
}

/// An older build leaves a frontier that is not known to be of ancestors, and no record of this rule.
#[test]
fn a_frontier_that_an_older_build_has_saved_hides_no_history_of_a_banned_user() {
    let Story { model, mut server, said, .. } = story();
    server.resync(&model);
    let (store, room) =
        (server.engine.base.cache().store.clone(), server.engine.base.cache().number);
    let mut gap = Gap::default();
    (gap.frontier, gap.oldest) = (said[4..].to_vec(), LogIndex::start_of(1));
    let mut batch = wade_store::Batch::default();
    batch.set_room_field(room, "gap 1", &gap);
    batch.set_room_field(room, "backdated", &(Vec::<u32>::new(), Vec::<u32>::new()));
    store.commit_blocking(batch).unwrap();
    server.restart();

    scroll_back(&mut server, &model, 0);

    assert_eq!(count_shown(&server, &said), 5);
}

/// A partition heals after our join. On its other side Bob has spoken, and whoever banned him was demoted.
#[test]
fn a_ban_that_loses_in_resolution_hides_nothing() {
    const BOB: &str = "@bob:north";
    for scrolls_first in [false, true] {
        let mut model = room();
        let fork = [model.add(member(BOB, BOB, "join"))];
        model.add(member(MALLORY, BOB, "ban"));
        chatter(&mut model);
        let trunk = model.heads();
        let mut side = vec![model.add_after(model.levels(FOUNDER, json!({})), &fork, &[])];
        for n in 0..3 {
            side.push(model.add_after(message(BOB, "Hello"), &side[n..], &[]));
        }
        let mut server = joined(&mut model, &trunk);
        heal(&mut model, &mut server, &side, scrolls_first);

        assert_eq!(count_shown(&server, &side[1..]), 3, "{scrolls_first}");
    }
}

#[test]
fn a_closing_that_is_undone_hides_nothing() {
    const BOB: &str = "@bob:north";
    let rule = |it| draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": it}));
    for scrolls_first in [false, true] {
        let mut model = room();
        let fork = model.heads();
        model.add(member(FOUNDER, ADA, "invite"));
        model.add(rule("invite"));
        chatter(&mut model);
        let trunk = model.heads();
        let mut side = vec![model.add_after(member(BOB, BOB, "join"), &fork, &[])];
        for n in 0..3 {
            side.push(model.add_after(message(BOB, "Hello"), &side[n..], &[]));
        }
        let mut server = joined(&mut model, &trunk);
        let join = Vec::from_iter(model.order.last().cloned());
        model.add_after(rule("public"), &join, &[]);
        heal(&mut model, &mut server, &side, scrolls_first);

        assert_eq!(count_shown(&server, &side[1..]), 3, "{scrolls_first}");
    }
}

/// Merges `side` with the latest event. We may have backfilled it before, and have restarted since.
fn heal(model: &mut Model, server: &mut Server, side: &[OwnedEventId], scrolls_first: bool) {
    let parents = [model.order.last(), side.last()].map(|it| it.unwrap().clone());
    if scrolls_first {
        server.push(model, &parents[1]);
    }
    server.resync(model);
    if scrolls_first {
        scroll_back(server, model, 0);
        assert_eq!(count_shown(server, &side[1..]), 0);
        server.restart();
    }
    let merge = model.add_after(message(FOUNDER, "Together"), &parents, &[]);
    server.push(model, &parents[0]);
    server.push(model, &merge);
    server.fetch_all(model);
    server.supply_state(model, &parents[1]);
    scroll_back(server, model, 0);
    server.assert_agrees(model);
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
    let untold = [(first[0].clone(), None)].into();
    let page = crate::History { events: first.to_vec(), states: untold, ..Default::default() };
    assert_eq!(server.engine.history().backfill(1, &page).unwrap().added, 1);

    server.resync(&model);

    assert_eq!(count_shown(&server, &first), 1);
}

#[test]
fn a_true_message_beside_the_ban_and_our_join_is_shown() {
    let mut model = room();
    let fork = model.heads();
    model.add(member(FOUNDER, MALLORY, "ban"));
    chatter(&mut model);
    let trunk = model.heads();
    let said = [model.add_after(message(MALLORY, "Hello"), &fork, &[])];
    let reply = model.add_after(message(FOUNDER, "Hello"), &said, &[]);
    let mut server = joined(&mut model, &trunk);
    server.push(&model, &reply);
    server.resync(&model);

    scroll_back(&mut server, &model, 0);

    assert_eq!(count_shown(&server, &[reply]), 1);
    assert_eq!(count_shown(&server, &said), 1);
}

#[test]
fn a_banned_users_backdated_messages_stay_hidden_though_an_ancestor_of_our_join_is_lost() {
    let Story { model, mut server, backdated, .. } = story();
    backdated.iter().for_each(|id| server.push(&model, id));
    server.resync(&model);
    assert_eq!(count_shown(&server, &backdated), 0);

    server.engine.history().pass_lost_history(1).unwrap();
    scroll_back(&mut server, &model, 0);

    assert!(count_shown(&server, &backdated) == 0, "a lost ancestor lets backdated messages in");
}

/// There are more of them than are looked up whenever the state changes.
#[test]
fn the_held_back_messages_of_300_banned_users_are_all_shown_once_those_are_back() {
    let mut model = room();
    let users = Vec::from_iter((0..300).map(|number| format!("@user{number}:far")));
    users.iter().for_each(|user| _ = model.add(member(user, user, "join")));
    let fork = model.heads();
    users.iter().for_each(|user| _ = model.add(member(FOUNDER, user, "ban")));
    let trunk = model.heads();
    let said =
        Vec::from_iter(users.iter().map(|it| model.add_after(message(it, "Hi"), &fork, &[])));
    let mut server = joined(&mut model, &trunk);
    let join = [model.order.last().unwrap().clone()];
    said.iter().for_each(|id| server.push(&model, id));
    server.resync(&model);
    scroll_back(&mut server, &model, 0);
    assert_eq!(count_shown(&server, &said), 0);

    let mut last = join;
    for user in &users {
        for draft in [member(FOUNDER, user, "leave"), member(user, user, "join")] {
            last = [model.add_after(draft, &last, &[])];
            server.push(&model, &last[0]);
        }
    }

    assert_eq!(count_shown(&server, &said), 300);
}

#[test]
fn what_a_banned_user_has_deleted_beside_their_ban_stays_deleted() {
    for scrolls_first in [false, true] {
        let mut model = room();
        let secret = [model.add(message(MALLORY, "Secret"))];
        model.add(member(FOUNDER, MALLORY, "ban"));
        chatter(&mut model);
        let trunk = model.heads();
        let redaction = draft(MALLORY, "m.room.redaction", None, json!({"redacts": secret[0]}));
        let redaction = model.add_after(redaction, &secret, &[]);
        let reply = model.add_after(message(FOUNDER, "Why?"), &[redaction], &[]);
        let mut server = joined(&mut model, &trunk);
        server.push(&model, &reply);
        if scrolls_first {
            scroll_back(&mut server, &model, 0);
        }

        server.resync(&model);
        scroll_back(&mut server, &model, 0);

        assert!(is_redacted(&server, &secret[0]), "{scrolls_first}");
    }
}

/// Whether a message stays that the banned Mallory pushes under partial state, on parents from before
/// her ban. Nothing soft-fails then, and it does not even claim to be old.
fn stays_if_pushed_during_the_resync(depth: u64, listed: &[OwnedServerName]) -> bool {
    stays_if_it_claims(&[("depth", depth)], listed)
}

fn stays_if_it_claims(claims: &[(&str, u64)], listed: &[OwnedServerName]) -> bool {
    let mut model = room();
    let before_the_ban = model.heads();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    model.add(member(FOUNDER, MALLORY, "ban"));
    model.add(member(FOUNDER, ADA, "invite"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.engine.outbox().add_listed_servers(server_name!("hub"), listed).unwrap();
    let mut spam = model.sign_after(message(MALLORY, "Spam"), &before_the_ban, &[]);
    for (field, value) in claims {
        spam = reissued(model.oracle.version, &spam, field, json!(value));
    }
    let spam = model.adopt(spam);
    server.push(&model, &spam);
    server.fetch_all(&model);

    server.resync(&model);

    server.shown(Display::Quiet).contains(&spam)
}

#[test]
fn a_message_that_a_banned_server_pushes_under_partial_state_is_withdrawn_whatever_its_depth() {
    assert!([7, 1000].into_iter().all(|depth| !stays_if_pushed_during_the_resync(depth, &[])));
}

#[test]
fn a_banned_users_message_under_partial_state_is_withdrawn_though_their_server_is_listed() {
    let stays = stays_if_pushed_during_the_resync(7, &[server_name!("rogue").to_owned()]);
    assert!(!stays);
}

#[test]
fn a_banned_users_message_under_partial_state_is_withdrawn_though_it_is_dated_before_our_join() {
    let stays_at = |depth| {
        let listed = [server_name!("rogue").to_owned()];
        stays_if_it_claims(&[("origin_server_ts", 1), ("depth", depth)], &listed)
    };
    assert!(!stays_at(7));
    assert!(!stays_at(1000));
}
