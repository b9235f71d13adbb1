//! What was rejected before a server joined stays out of its sight, as it does for everyone else.

use ruma::OwnedEventId;
use serde_json::json;
use wade_store::StreamPosition;

use super::{
    history_order::backfill_from_store,
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room as small_room},
    model::{FOUNDER, Model, draft, member, message},
    server::Server,
};
use crate::{Display, History, Stop, full_state::full};

const EVE: &str = "@eve:rogue";
const LONG_AGO: &str = "long ago";
const PUPPET: &str = "@puppet:rogue";

/// A room with one message that stands for a long history: see [`scroll_back`].
fn room() -> Model {
    let mut model = small_room();
    model.add(message(FOUNDER, LONG_AGO));
    model
}

/// Scrolls back as in a large room, whose pages do not reach the room's creation. Gives the
/// events whose states the server had to ask for.
fn scroll_back(server: &mut Server, model: &Model) -> Vec<OwnedEventId> {
    let is_long_ago = |id: &OwnedEventId| model[id].event.content().get().contains(LONG_AGO);
    let recent = 1 + model.order.iter().position(is_long_ago).unwrap();
    let mut asked = Vec::new();
    for page in [&model.order[recent..], &model.order[..recent]] {
        server.store_outliers(model, page.to_vec());
        let mut history = History { events: page.to_vec(), ..History::default() };
        while let Some((id, stop)) =
            server.engine.history().backfill(1, &history).unwrap().needs_state
        {
            if stop == Stop::Verdict {
                let state = server.make_state(model, &model[&id].before);
                history.states.insert(id.clone(), Some(full(state)));
            } else {
                server.supply_state(model, &id);
            }
            asked.push(id);
        }
        server.run();
    }
    assert!(server.view().gap(1).unwrap().is_none());
    asked
}

/// Mallory, who has left, makes a chain of power levels on the membership that she had.
fn forged_levels(model: &mut Model) -> Vec<OwnedEventId> {
    let membership = model.add(member(MALLORY, MALLORY, "join"));
    model.add(member(PUPPET, PUPPET, "join"));
    model.add(member(MALLORY, MALLORY, "leave"));
    let mut chain = Vec::<OwnedEventId>::new();
    for level in 1..=3 {
        let levels = model.levels(MALLORY, json!({MALLORY: 50, PUPPET: level}));
        let cited = Vec::from_iter([&membership].into_iter().chain(chain.last()).cloned());
        chain.push(model.add_after(levels, &[newest(model)], &cited));
    }
    chain
}

/// Eve speaks, is banned, speaks on regardless, is let back in and speaks again.
fn a_ban_defied(model: &mut Model) {
    let membership = [model.add(member(EVE, EVE, "join"))];
    model.add(message(EVE, "before"));
    model.add(member(FOUNDER, EVE, "ban"));
    for _ in 0..10 {
        model.add_after(message(EVE, "meanwhile"), &[newest(model)], &membership);
    }
    cite_newest(model);
    model.add(member(FOUNDER, EVE, "leave"));
    model.add(member(EVE, EVE, "join"));
    model.add(message(EVE, "after"));
}

fn newest(model: &Model) -> OwnedEventId {
    model.order.last().unwrap().clone()
}

/// As a server with partial state would.
fn cite_newest(model: &mut Model) {
    model.add_after(message(FOUNDER, "who said that?"), &[newest(model)], &[]);
}

#[track_caller]
fn assert_shows_the_accepted(server: &Server, model: &Model) {
    let shown = server.shown(Display::Quiet);
    for id in &model.order {
        assert_eq!(shown.contains(id), model[id].accepted, "event {}", model.number(id));
    }
}

fn withdrawn(server: &Server) -> Vec<OwnedEventId> {
    let (cache, end) = (server.engine.base.cache(), StreamPosition(i64::MAX as u64));
    let mut ids = cache.store.withdrawals(cache.number, StreamPosition(0), end).unwrap();
    ids.sort();
    ids
}

#[test]
fn history_lacks_what_was_said_under_a_ban_at_the_price_of_one_request() {
    let mut model = room();
    a_ban_defied(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    assert_eq!(scroll_back(&mut server, &model).len(), 1);

    assert_shows_the_accepted(&server, &model);
}

#[test]
fn what_a_peer_says_it_rejects_costs_no_request_for_state() {
    let mut model = room();
    let first = model.order.len();
    a_ban_defied(&mut model);
    let events = model.order[first..].to_vec();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.store_outliers(&model, events.clone());
    let disowned = events.iter().filter(|id| !model[*id].accepted).cloned().collect();

    let page =
        server.engine.history().backfill(1, &History { events, disowned, ..History::default() });

    assert_eq!(page.unwrap().needs_state, None);
}

#[test]
fn history_lacks_what_was_said_after_a_join_had_lost_to_the_closing_of_the_room() {
    let mut model = room();
    model.add(member(FOUNDER, ADA, "invite"));
    let fork = model.heads();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let join = [model.add_after(member(EVE, EVE, "join"), &fork, &[])];
    let merge = model.add(message(FOUNDER, "closed"));
    let spam = model.add_after(message(EVE, "spam"), &[merge], &join);
    assert!(!model[&spam].accepted);
    cite_newest(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    assert_eq!(scroll_back(&mut server, &model).len(), 1);

    assert_shows_the_accepted(&server, &model);
}

/// Her server lost her first join with its disk, so the second does not follow it.
#[test]
fn history_has_what_was_said_on_a_join_that_lost_only_to_the_users_next() {
    let mut model = room();
    let fork = model.heads();
    model.add(member(EVE, EVE, "join"));
    let hello = model.add(message(EVE, "hello"));
    let mut branch = fork;
    for _ in 0..3 {
        branch = vec![model.add_after(message(FOUNDER, "meanwhile"), &branch, &[])];
    }
    model.add_after(member(EVE, EVE, "join"), &branch, &[]);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let events = vec![hello.clone()];
    server.store_outliers(&model, events.clone());

    server.engine.history().backfill(1, &History { events, ..History::default() }).unwrap();
    server.run();

    assert!(server.shown(Display::Quiet).contains(&hello));
}

#[test]
fn history_goes_on_from_what_we_hold_and_past_a_lost_event() {
    let mut model = room();
    let early = model.add(message(FOUNDER, "early"));
    model.add(member(EVE, EVE, "join"));
    let lost = model.add(message(FOUNDER, "lost"));
    let late = model.add(message(FOUNDER, "late"));
    model.add(message(FOUNDER, "latest"));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    server.store_outliers(&model, model.order.iter().filter(|&id| *id != lost).cloned());

    assert!(backfill_from_store(&mut server));
    server.run();
    assert!(server.shown(Display::Quiet).contains(&late));
    assert!(!backfill_from_store(&mut server));
    assert!(server.engine.history().pass_lost_history(1).unwrap());
    assert!(backfill_from_store(&mut server));
    server.run();

    assert!(server.shown(Display::Quiet).contains(&early));
}

#[test]
fn history_that_was_fetched_during_partial_state_is_withdrawn_if_full_state_rejects_it() {
    let mut model = room();
    a_ban_defied(&mut model);
    let mut server = ada_joins(&mut model);
    scroll_back(&mut server, &model);
    server.restart();

    server.resync(&model);

    assert_shows_the_accepted(&server, &model);
    let mut rejected =
        Vec::from_iter(model.order.iter().filter(|id| !model[*id].accepted).cloned());
    rejected.sort();
    assert_eq!(withdrawn(&server), rejected);
}

#[test]
fn history_from_before_a_participation_that_never_had_full_state_is_checked_by_the_next() {
    let mut model = room();
    a_ban_defied(&mut model);
    let mut server = ada_joins(&mut model);
    let before_the_join = Vec::from(&model.order[..model.order.len() - 1]);
    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
    chatter(&mut model);
    let join = model.add(member(ADA, ADA, "join"));
    server.join(&model, &join);
    server.resync(&model);

    scroll_back(&mut server, &model);

    let shown = server.shown(Display::Quiet);
    for id in &before_the_join {
        assert_eq!(shown.contains(id), model[id].accepted, "event {}", model.number(id));
    }
}

#[test]
fn history_lacks_all_that_rests_on_a_forged_chain_at_the_price_of_one_request() {
    let mut model = room();
    let chain = forged_levels(&mut model);
    model.add_after(message(PUPPET, "obey"), &chain[2..], &chain[2..]);
    cite_newest(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    assert_eq!(scroll_back(&mut server, &model), chain[..1]);

    assert_shows_the_accepted(&server, &model);
}

/// Synapse gives no state at an event that it has rejected, so history would end there.
#[test]
fn history_goes_on_past_a_forged_change_of_its_visibility_without_a_request() {
    let mut model = room();
    let membership = [model.add(member(MALLORY, MALLORY, "join"))];
    model.add(member(FOUNDER, MALLORY, "ban"));
    let content = json!({"history_visibility": "joined"});
    let forgery = draft(MALLORY, "m.room.history_visibility", Some(""), content);
    model.add_after(forgery, &[newest(&model)], &membership);
    cite_newest(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    assert!(scroll_back(&mut server, &model).is_empty());

    assert_shows_the_accepted(&server, &model);
}

#[test]
fn history_keeps_what_was_said_under_power_levels_that_lost_a_resolution() {
    let mut model = room();
    let fork = model.heads();
    model.add(model.levels(FOUNDER, json!({})));
    let mut parent = fork;
    for _ in 0..3 {
        parent = vec![model.add_after(message(FOUNDER, "over here"), &parent, &[])];
    }
    let lost = model.add_after(model.levels(MALLORY, json!({MALLORY: 50, EVE: 1})), &parent, &[]);
    let said = model.add_after(message(FOUNDER, "hello"), std::slice::from_ref(&lost), &[]);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    assert_eq!(scroll_back(&mut server, &model), [lost]);

    assert!(server.shown(Display::Quiet).contains(&said));
}

#[test]
fn a_peer_can_keep_history_from_being_shown_but_cannot_unsay_the_state() {
    let mut model = room();
    let levels = model.add(model.levels(FOUNDER, json!({})));
    let said = model.add(message(FOUNDER, "hello"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let events = model.order[model.number(&levels)..].to_vec();
    server.store_outliers(&model, events.clone());

    let history =
        History { events, disowned: vec![levels.clone(), said.clone()], ..History::default() };
    server.engine.history().backfill(1, &history).unwrap();
    server.run();

    let shown = server.shown(Display::Quiet);
    assert!(shown.contains(&levels) && !shown.contains(&said));
    server.assert_agrees(&model);
}

#[test]
fn news_that_cites_power_levels_forged_before_the_join_is_withdrawn() {
    for is_full_by_then in [false, true] {
        let mut model = room();
        let chain = forged_levels(&mut model);
        cite_newest(&mut model);
        let mut server = ada_joins(&mut model);
        if is_full_by_then {
            server.resync(&model);
        }
        let news = model.add_after(message(PUPPET, "obey"), &model.heads(), &chain[2..]);
        follow(&mut server, &model, model.number(&news));
        server.restart();

        server.resync(&model);

        server.assert_agrees(&model);
        assert_eq!(withdrawn(&server), [news]);
    }
}

#[test]
fn news_that_cites_forged_levels_is_withdrawn_though_we_rejoin_before_they_are_judged() {
    for (restarts, is_denied) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut model = room();
        let forgery = forged_levels(&mut model).remove(0);
        cite_newest(&mut model);
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let cited = std::slice::from_ref(&forgery);
        let news = model.add_after(message(PUPPET, "obey"), &model.heads(), cited);
        follow(&mut server, &model, model.number(&news));
        server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
        assert!(server.shown(Display::Live).contains(&news));
        chatter(&mut model);
        let join = model.add(member(ADA, ADA, "join"));
        server.join(&model, &join);
        if restarts {
            server.restart();
        }

        if is_denied {
            server.resync_without(&model, &forgery);
            server.resync_without(&model, &forgery);
        } else {
            server.resync(&model);
        }

        assert!(!server.engine.status().state.is_partial());
        assert_eq!(withdrawn(&server), [news], "restarts: {restarts}, is denied: {is_denied}");
    }
}

#[test]
fn news_that_cites_forged_levels_is_withdrawn_though_every_peer_denies_the_state_before_them() {
    let mut model = room();
    let forgery = forged_levels(&mut model).remove(0);
    cite_newest(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let news =
        model.add_after(message(PUPPET, "obey"), &model.heads(), std::slice::from_ref(&forgery));
    follow(&mut server, &model, model.number(&news));

    server.resync_without(&model, &forgery);

    server.assert_agrees(&model);
    assert_eq!(withdrawn(&server), [news]);
}

#[test]
fn news_that_cites_power_levels_which_were_merely_replaced_costs_no_request() {
    let mut model = room();
    let replaced = model.heads();
    model.add(model.levels(FOUNDER, json!({})));
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    let news = model.add_after(message(MALLORY, "hello"), &model.heads(), &replaced);
    server.push(&model, &news);

    server.assert_agrees(&model);
}

/// That is how a server that has lost its disk learns which of its joins the room counts.
#[test]
fn a_template_cites_the_membership_that_we_count_though_it_rests_on_an_unconfirmed_event() {
    let mut model = room();
    let doubtful = forged_levels(&mut model).remove(0);
    cite_newest(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let join = member(PUPPET, PUPPET, "join");
    let counted = model.add_after(join.clone(), &model.heads(), &[doubtful]);
    follow(&mut server, &model, model.number(&counted));

    let template = server.engine.build(&join, ruma::MilliSecondsSinceUnixEpoch::now()).unwrap();

    assert!(template.auth_events().contains(&counted));
}

/// Like Synapse, the peers tell no state before an event that they have rejected.
#[test]
fn news_that_cites_a_forgery_is_withdrawn_though_the_forgerys_parent_is_forged_too() {
    let mut model = small_room();
    let membership = [model.add(member(MALLORY, MALLORY, "join"))];
    model.add(member(PUPPET, PUPPET, "join"));
    let leave = model.add(member(MALLORY, MALLORY, "leave"));
    let parent = model.add_after(message(MALLORY, "still here"), &[leave], &membership);
    let levels = model.levels(MALLORY, json!({MALLORY: 50, PUPPET: 1}));
    let forgery = [model.add_after(levels, &[parent], &membership)];
    model.add_after(message(FOUNDER, "who said that?"), &forgery, &[]);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let news = model.add_after(message(PUPPET, "obey"), &model.heads(), &forgery);
    assert!(!model[&news].accepted);

    follow(&mut server, &model, model.number(&news));
    for _ in 0..10 {
        for id in server.engine.status().boundary_events.keys() {
            match model[id].accepted {
                true => server.supply_state(&model, id),
                false => server.engine.set_aside(id).unwrap(),
            }
            server.run();
            server.fetch_all(&model);
        }
    }

    assert!(!server.shown(Display::Quiet).contains(&news));
}

/// Mallory's levels are true, and have lost to her demotion.
#[test]
fn news_that_cites_a_true_event_is_shown_again_once_a_peer_tells_the_state_there() {
    let mut model = small_room();
    let fork = [model.add(member(PUPPET, PUPPET, "join"))];
    let levels = [model.add(model.levels(MALLORY, json!({MALLORY: 50, PUPPET: 1})))];
    model.add_after(model.levels(FOUNDER, json!({})), &fork, &[]);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let news = model.add_after(message(PUPPET, "Hello"), &model.heads(), &levels);
    follow(&mut server, &model, model.number(&news));
    server.engine.set_aside(&levels[0]).unwrap();
    server.run();
    server.restart();

    server.resync(&model);

    assert!(server.shown(Display::Quiet).contains(&news));
    server.assert_agrees(&model);
}

/// Eve's join is on a branch beside Ada's, so the state at Ada's join does not rest on it. Her ban does.
#[test]
fn a_forgery_takes_no_true_event_with_it_that_a_ban_rests_on() {
    let mut model = small_room();
    model.add(member(PUPPET, PUPPET, "join"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let fork = [model.add(member(FOUNDER, ADA, "invite"))];
    let then = model.clock;
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (at_join, now) = (model.heads(), std::mem::replace(&mut model.clock, then));
    let invite = model.add_after(member(FOUNDER, EVE, "invite"), &fork, &[]);
    let join = [model.add_after(member(EVE, EVE, "join"), &[invite], &[])];
    let welcome = model.add_after(message(FOUNDER, "Welcome"), &join, &[]);
    let parent = model.add_after(message(EVE, "too early"), &fork, &join);
    let forgery = [model.add_after(member(EVE, EVE, "leave"), &[parent], &join)];
    model.clock = now;
    let ban = model.add_after(member(FOUNDER, EVE, "ban"), &[at_join[0].clone(), welcome], &[]);
    server.push(&model, &ban);
    server.resync(&model);
    let citer = model.add_after(member(PUPPET, EVE, "invite"), &at_join, &forgery);

    follow(&mut server, &model, model.number(&citer));
    for _ in 0..10 {
        for id in server.engine.status().boundary_events.keys() {
            match model[id].accepted {
                true => server.supply_state(&model, id),
                false => server.engine.set_aside(id).unwrap(),
            }
            server.run();
            server.fetch_all(&model);
        }
    }

    assert!(server.whole(&model, server.engine.status().state.known()) == model[&ban].after);
}

/// Eve's server lags, so her join is on its old heads and cites an invite that is deeper. Her change of name cites
/// neither. By the depths alone, that invite was sent to a member. Gives her join and her message.
fn a_join_that_cites_a_deeper_invite(model: &mut Model) -> [OwnedEventId; 2] {
    let first = [model.add(member(FOUNDER, EVE, "invite"))];
    chatter(model);
    let second = [model.add(member(FOUNDER, EVE, "invite"))];
    let join = [model.add_after(member(EVE, EVE, "join"), &first, &second)];
    let said = [model.add_after(message(EVE, "Hello"), &join, &[])];
    model.add_after(member(EVE, EVE, "join"), &said, &first);
    chatter(model);
    [join, said].map(|[id]| id)
}

#[test]
fn a_join_that_cites_a_deeper_invite_is_shown_with_its_message_in_a_short_history() {
    let mut model = small_room();
    let eves = a_join_that_cites_a_deeper_invite(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);

    assert!(super::latecomers::scroll_back(&mut server, &model).is_empty());

    assert!(eves.iter().all(|id| server.shown(Display::Quiet).contains(id)));
}

/// The states follow from the room's creation, but the invite is in an earlier page than the join.
#[test]
fn a_join_that_cites_a_deeper_invite_is_shown_with_its_message_across_pages() {
    let mut model = small_room();
    let eves = a_join_that_cites_a_deeper_invite(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let last = model[&eves[1]].event.depth();
    let (old, new) = model.order.iter().cloned().partition(|id| model[id].event.depth() <= last);

    for events in [new, old] {
        let history = History { events, ..History::default() };
        server.store_outliers(&model, history.events.clone());
        while let Some((id, _)) = server.engine.history().backfill(1, &history).unwrap().needs_state
        {
            server.supply_state(&model, &id);
        }
        server.run();
    }

    assert!(eves.iter().all(|id| server.shown(Display::Quiet).contains(id)));
}
