//! An auth event from before our join, whose state nobody tells, gets the verdict that it has on the
//! servers that joined earlier.

use ruma::OwnedEventId;
use serde_json::json;
use wade_store::{Sqlite, Store};

use super::{
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
    lost_gaps::has_or_flags,
    model::{FOUNDER, Model, member, message, topic, unproven_copy},
    server::Server,
};
use crate::{Arrival, Display, Interim, engine::Demand};

const PUPPET: &str = "@puppet:rogue";

/// The peers serve every event that is not `lost`, and tell the state before those that are `known`.
fn ask_peers(
    server: &mut Server,
    model: &Model,
    rounds: usize,
    lost: &[OwnedEventId],
    known: impl Fn(&OwnedEventId) -> bool,
) {
    for _ in 0..rounds {
        for id in server.engine.status().boundary_events.keys() {
            match known(id) {
                true => server.supply_state(model, id),
                false => server.engine.set_aside(id).unwrap(),
            }
            server.run();
            while let Some(id) = server.engine.status().missing.keys().find(|it| !lost.contains(it))
            {
                server.offer(model[id].event.clone(), Arrival::Fetched).unwrap();
            }
        }
    }
}

/// Mallory's levels were valid, and lose to the founder's. Nobody knows the state before them.
#[test]
fn two_servers_agree_on_a_join_that_cites_power_levels_whose_parent_is_lost() {
    let mut model = room();
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut earlier = Server::founding(&store, "watcher", &model);
    let mut trunk = model.heads();
    model.add(message(MALLORY, "Lost"));
    let levels = model.add(model.levels(MALLORY, json!({MALLORY: 50, "@dov:far": 10})));
    model.add(message(MALLORY, "Lost too"));
    model.add(message(MALLORY, "Lost as well"));
    let join = model.add(member("@bob:far", "@bob:far", "join"));
    let start = model.order.len();
    let founders = model.levels(FOUNDER, json!({MALLORY: 50, "@cleo:far": 70}));
    // Ada's join is deeper than Mallory's levels, and shallower than Bob's join.
    let talk = (0..2).map(|_| message(FOUNDER, "Meanwhile"));
    for draft in [founders].into_iter().chain(talk).chain([member(ADA, ADA, "join")]) {
        trunk = vec![model.add_after(draft, &trunk, &[])];
    }
    follow(&mut earlier, &model, start);
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut later = Server::new(&store, "newcomer", &model);
    later.join(&model, &trunk[0]);
    later.resync(&model);
    let merge = model.add(message(FOUNDER, "Welcome, Bob"));

    for mut server in [earlier, later] {
        [&join, &merge].iter().for_each(|id| server.push(&model, id));
        server.offer(model[&levels].event.clone(), Arrival::Fetched).unwrap();
        server.hears_and_gives_up(&model, &join, &model[&join].before, "far");

        for _ in 0..20 {
            server.engine.set_aside(&levels).unwrap();
            server.run();
            let state = server.engine.status().state.full().unwrap().state();
            assert_eq!(server.whole(&model, state), model[&trunk[0]].after);
            // The earlier server has no user to flag it for.
            let has_a_user = server.engine.status().local_members > 0;
            assert!(!has_a_user || has_or_flags(&mut server, &model, &model.current()));
        }
    }
}

/// Mallory says so many things, and sets levels that lose to her demotion. Gives the first of her
/// messages, and news that cites those levels.
fn true_levels_after(messages: usize) -> (Server, Model, OwnedEventId, OwnedEventId) {
    let mut model = room();
    let fork = [model.add(member(PUPPET, PUPPET, "join"))];
    let said = Vec::from_iter((0..messages).map(|_| model.add(message(MALLORY, "Hello"))));
    let levels = [model.add(model.levels(MALLORY, json!({MALLORY: 50, PUPPET: 1})))];
    model.add_after(model.levels(FOUNDER, json!({})), &fork, &[]);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let news = model.add_after(message(PUPPET, "Hello"), &model.heads(), &levels);
    follow(&mut server, &model, model.number(&news));
    (server, model, said[0].clone(), news)
}

#[test]
fn news_that_cites_true_levels_is_shown_if_an_earlier_ancestor_of_those_is_lost() {
    for messages in [2, 5, 20] {
        let (mut server, model, lost, news) = true_levels_after(messages);

        for _ in 0..2 {
            ask_peers(&mut server, &model, 25, std::slice::from_ref(&lost), |_| false);
            assert!(server.shown(Display::Quiet).contains(&news), "{messages}");
            server.restart();
        }
    }
}

#[test]
fn news_that_cites_true_levels_is_shown_however_far_back_the_lost_ancestor_is() {
    let (mut server, model, lost, news) = true_levels_after(70);

    for round in 0..80 {
        ask_peers(&mut server, &model, 1, std::slice::from_ref(&lost), |_| false);
        assert!(server.shown(Display::Quiet).contains(&news), "{round}");
    }
}

#[test]
fn true_levels_count_both_before_and_after_a_peer_tells_the_state_there() {
    let (mut server, model, _, news) = true_levels_after(600);
    ask_peers(&mut server, &model, 10, &[], |_| false);
    assert!(server.shown(Display::Quiet).contains(&news));
    server.restart();

    server.resync(&model);

    assert!(server.shown(Display::Quiet).contains(&news));
    server.assert_agrees(&model);
}

/// The state at our join rests on those levels, by a topic, and they have lost to the founder's.
#[test]
fn an_auth_event_that_was_unproven_is_checked_once_its_key_has_come_and_the_flag_then_ends() {
    let mut model = room();
    let fork = [model.add(member(PUPPET, PUPPET, "join"))];
    let levels = [model.add(model.levels(MALLORY, json!({MALLORY: 50, PUPPET: 1})))];
    model.add(topic(FOUNDER, "Lathes"));
    model.add_after(model.levels(FOUNDER, json!({})), &fork, &[]);
    chatter(&mut model);
    let join = model.add(member(ADA, ADA, "join"));
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap();
    let mut server = Server::new(&store, "newcomer", &model);
    let (version, proven) = (model.oracle.version, model[&levels[0]].event.clone());
    server.store_outliers(&model, proven.authorizers(version));
    server
        .engine
        .judge()
        .store_outliers(vec![unproven_copy(version, &proven)], Demand::Soon)
        .unwrap();
    // The helpers would bring the proven copy with the topic's auth chain.
    let others = model.order.iter().filter(|id| **id != levels[0] && **id != join);
    let others = others.map(|id| model[id].event.clone()).collect();
    server.engine.judge().store_outliers(others, Demand::Soon).unwrap();
    server.run();
    let unproven = server.view().find(&levels[0]).unwrap().unwrap().index;
    let state = server.state_of_stored(&model[&join].before);
    let (hub, members) = (ruma::owned_server_name!("hub"), crate::Members::Included);
    server.engine.join(model[&join].event.clone(), hub, Vec::new(), state, members).unwrap();
    server.run();
    let news = model.add_after(message(PUPPET, "Hello"), &model.heads(), &levels);
    server.push(&model, &news);
    let status = server.engine.status();
    assert!(status.unproven.contains(unproven) && !status.state.is_partial());

    server.store_outliers(&model, levels);
    let is_checking = |server: &Server| {
        server.engine.status().why_interim().any(|why| why == Interim::UncheckedAuthEvent)
    };
    assert!(is_checking(&server));
    server.resync(&model);

    assert!(!is_checking(&server), "nothing checks it");
}

/// Mallory leaves, says so many things all the same, and forges levels on top. Gives those.
fn forgery_after(model: &mut Model, messages: usize) -> [OwnedEventId; 1] {
    let membership = [model.add(member(MALLORY, MALLORY, "join"))];
    model.add(member(PUPPET, PUPPET, "join"));
    let mut last = [model.add(member(MALLORY, MALLORY, "leave"))];
    for _ in 0..messages {
        last = [model.add_after(message(MALLORY, "Still here"), &last, &membership)];
    }
    let levels = model.levels(MALLORY, json!({MALLORY: 50, PUPPET: 1}));
    let forgery = [model.add_after(levels, &last, &membership)];
    model.add_after(message(FOUNDER, "Who said that?"), &forgery, &[]);
    forgery
}

fn hears_news_that_cites(model: &mut Model, cited: &[OwnedEventId]) -> (Server, OwnedEventId) {
    chatter(model);
    let mut server = ada_joins(model);
    server.resync(model);
    let news = model.add_after(message(PUPPET, "Obey"), &model.heads(), cited);
    assert!(!model[&news].accepted);
    follow(&mut server, model, model.number(&news));
    (server, news)
}

/// Like Synapse, the peers tell no state before an event that they have rejected.
fn shows_news_that_cites(mut model: Model, cited: &[OwnedEventId], lost: &[OwnedEventId]) -> bool {
    let (mut server, news) = hears_news_that_cites(&mut model, cited);

    ask_peers(&mut server, &model, 10, lost, |id| model[id].accepted);

    server.shown(Display::Quiet).contains(&news)
}

#[test]
fn news_that_cites_a_forgery_is_withdrawn_however_many_forged_ancestors_that_has() {
    for messages in [3, 8, 100] {
        let mut model = room();
        let forgery = forgery_after(&mut model, messages);
        assert!(!shows_news_that_cites(model, &forgery, &[]), "{messages}");
    }
}

#[test]
fn news_that_cites_a_forgery_is_withdrawn_though_the_forger_could_now_send_such_an_event() {
    for messages in [3, 100] {
        let mut model = room();
        let forgery = forgery_after(&mut model, messages);
        model.add(member(MALLORY, MALLORY, "join"));

        assert!(!shows_news_that_cites(model, &forgery, &[]), "{messages}");
    }
}

#[test]
fn a_forger_is_not_heard_on_the_state_before_its_old_event_though_it_could_now_send_that() {
    let mut model = room();
    let forgery = forgery_after(&mut model, 0);
    model.add(member(MALLORY, MALLORY, "join"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    model.add(message(MALLORY, "Lost"));
    let news = model.add(model.levels(MALLORY, json!({MALLORY: 50, PUPPET: 1})));

    server.store_outliers(&model, [forgery[0].clone(), news.clone()]);

    assert!(server.view().allows_across_a_gap(&news).unwrap());
    assert!(!server.view().allows_across_a_gap(&forgery[0]).unwrap());
}

/// The auth events with which Mallory builds on her `forgery`.
fn resting_on(model: &Model, forgery: &OwnedEventId) -> Vec<OwnedEventId> {
    let cited = model[forgery].event.auth_events().iter().chain([forgery]);
    cited.filter(|&id| model[id].event.sender() == MALLORY).cloned().collect()
}

#[test]
fn news_that_cites_a_forgery_is_withdrawn_though_that_is_behind_another_with_an_invented_parent() {
    let mut model = room();
    let [first] = forgery_after(&mut model, 3);
    let cited = resting_on(&model, &first);
    let invented = [model.add_after(message(MALLORY, "Never sent"), &[first], &cited)];
    let levels = model.levels(MALLORY, json!({MALLORY: 50, PUPPET: 2}));
    let second = [model.add_after(levels, &invented, &cited)];

    assert!(!shows_news_that_cites(model, &second, &invented));
}

#[test]
fn two_forgeries_on_one_way_do_not_shield_each_other() {
    let mut model = room();
    let first = forgery_after(&mut model, 100);
    let levels = model.levels(MALLORY, json!({MALLORY: 50, PUPPET: 2}));
    let second = [model.add_after(levels, &first, &resting_on(&model, &first[0]))];
    model.add_after(message(FOUNDER, "And that?"), &second, &[]);
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let heads = model.heads();
    let news = [&first, &second].map(|it| model.add_after(message(PUPPET, "Obey"), &heads, it));
    follow(&mut server, &model, model.number(&news[0]));

    for round in 0..20 {
        for [forgery] in if round % 2 == 0 { [&first, &second] } else { [&second, &first] } {
            server.engine.set_aside(forgery).unwrap();
            server.run();
        }
        server.fetch_all(&model);
        ask_peers(&mut server, &model, 1, &[], |id| model[id].accepted);

        let is_shown = server.shown(Display::Quiet).iter().any(|id| news.contains(id));
        assert!(round < 10 || !is_shown, "{round}");
    }
}

#[test]
fn a_forgery_falls_once_the_ancestor_that_was_withheld_has_come() {
    for (messages, withheld) in [(3, 1), (20, 15), (100, 63)] {
        let mut model = room();
        let forgery = forgery_after(&mut model, messages);
        let withheld = [model.order[model.number(&forgery[0]) - withheld].clone()];
        chatter(&mut model);
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let news = model.add_after(message(PUPPET, "Obey"), &model.heads(), &forgery);
        follow(&mut server, &model, model.number(&news));
        ask_peers(&mut server, &model, messages, &withheld, |id| model[id].accepted);

        ask_peers(&mut server, &model, 10, &[], |id| model[id].accepted);
        server.restart();

        assert!(!server.shown(Display::Quiet).contains(&news), "{messages}");
    }
}

#[test]
fn the_state_is_flagged_as_interim_for_as_long_as_news_that_cites_a_forgery_counts() {
    for messages in [0, 3, 100] {
        let mut model = room();
        let forgery = forgery_after(&mut model, messages);
        let (mut server, news) = hears_news_that_cites(&mut model, &forgery);

        for round in 0..12 {
            let counts = server.shown(Display::Quiet).contains(&news);
            assert!(counts || round > 0);
            assert_eq!(server.engine.status().is_interim(), counts, "{messages}, {round}");
            ask_peers(&mut server, &model, 1, &[], |id| model[id].accepted);
        }
        assert!(!server.engine.status().is_interim(), "{messages}");
    }
}

#[test]
fn the_state_is_no_longer_flagged_once_the_way_back_from_an_auth_event_has_ended_at_a_lost_parent()
{
    for messages in [2, 20] {
        let (mut server, model, lost, _) = true_levels_after(messages);
        for _ in 0..2 {
            assert!(server.engine.status().is_interim());

            ask_peers(&mut server, &model, 60, std::slice::from_ref(&lost), |_| false);

            assert_eq!(Vec::from_iter(server.engine.status().why_interim()), [], "{messages}");
            server.restart();
        }
    }
}
