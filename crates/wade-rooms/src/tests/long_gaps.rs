//! A gap of any length closes in bounded memory, and nothing that waits holds up the rest.

use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use ruma::{OwnedEventId, ServerName, server_name};
use serde_json::json;
use wade_graph::{EventHash, RoomVersion, Verified};
use wade_limits::members;
use wade_store::Store;

use super::{
    cases::for_seeds,
    history_order,
    model::{FOUNDER, Model, draft, member, message, redacted_copy, reissued, topic},
    random,
    server::Server,
};
use crate::{Arrival, Display, Error};

const BOB: &str = "@bob:far";
const ROGUES: [&str; 3] = ["@mallory:rogue", "@eve:shady", "@trudy:murky"];
const VERSION: RoomVersion = RoomVersion::V12;

fn room() -> (Server, Model, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let mut model = Model::new(VERSION, 1);
    ROGUES
        .iter()
        .chain(&[BOB, "@ada:home"])
        .for_each(|user| _ = model.add(member(user, user, "join")));
    let mut server = Server::founding(&Store::open_in(folder.path()).unwrap(), "home", &model);
    model.order.iter().for_each(|id| server.push(&model, id));
    (server, model, folder)
}

/// It weighs over a hundred ordinary events.
fn large() -> String {
    "x".repeat(60_000)
}

fn invented(number: usize) -> String {
    format!("${number:042}A")
}

/// A large message of `user`, with `field` replaced.
fn junk(model: &mut Model, user: &str, field: &str, ids: &[String]) -> Verified {
    let event = model.sign_after(message(user, &large()), &model.heads(), &[]);
    reissued(VERSION, &event, field, json!(ids))
}

/// Fetches up to `most` missing events, and gives the most that were pending meanwhile.
fn fetch(server: &mut Server, model: &Model, most: usize) -> usize {
    let mut peak = 0;
    for _ in 0..most {
        let missing = server.engine.status().missing;
        let Some(id) = missing.keys().find(|id| model.order.contains(id)) else { break };
        server.offer(model[id].event.clone(), Arrival::Fetched).unwrap();
        peak = peak.max(server.engine.status().pending);
    }
    peak
}

#[test]
fn a_gap_that_outweighs_every_quota_closes_in_little_memory_even_with_a_restart_halfway() {
    let (mut server, mut model, _folder) = room();
    let length = members::PENDING.total / 100;
    let mut missed = Vec::from_iter((0..length).map(|_| model.add(message(BOB, &large()))));
    missed.push(model.add(topic(FOUNDER, "Soldering")));
    server.push(&model, &missed[length]);

    let before = fetch(&mut server, &model, length / 2);
    server.restart();
    let at_restart = server.engine.status().pending;
    let after = fetch(&mut server, &model, length / 2);

    assert!(before.max(at_restart).max(after) < 10, "{before}, {at_restart}, {after}");
    assert!(server.shown(Display::Live).ends_with(&missed));
    server.assert_agrees(&model);
}

#[test]
fn any_graph_that_is_fetched_in_any_order_ends_whole() {
    for_seeds(100, |case| {
        let (rng, mut model) = (&mut case.rng(), random::room(case));
        let mut server = Server::founding(&case.store, "watcher", &model);
        model.order.iter().for_each(|id| server.push(&model, id));
        for mut rng in case.steps(60) {
            random::grow(&mut model, &mut rng, 0);
        }
        model.heads().iter().for_each(|id| server.push(&model, id));
        while let Some(id) = Vec::from_iter(server.engine.status().missing.keys()).choose(rng) {
            server.offer(model[*id].event.clone(), Arrival::Fetched).unwrap();
            match rand::RngExt::random_range(rng, 0..30) {
                0 => server.restart(),
                1 => server.push(&model, model.order.choose(rng).unwrap()),
                _ => {}
            }
        }
        server.assert_agrees(&model);
    });
}

#[test]
fn members_whose_ancestors_never_end_and_cannot_be_shelved_keep_no_other_gap_open() {
    for field in ["prev_events", "auth_events"] {
        let (mut server, mut model, _folder) = room();
        for (rogue, user) in ROGUES.into_iter().enumerate() {
            let mut chain = vec![junk(&mut model, user, field, &[invented(0)])];
            for n in 1..250 {
                let cited = [chain[n - 1].id().to_string(), invented(1000 * rogue + n)];
                chain.push(junk(&mut model, user, field, &cited));
            }
            server.offer(chain.pop().unwrap(), Arrival::Pushed).unwrap();
            for event in chain.into_iter().rev() {
                server.offer(event, Arrival::Fetched).ok();
            }
        }
        let missed = [model.add(message(BOB, "missed")), model.add(topic(FOUNDER, "Soldering"))];
        server.push(&model, &missed[1]);
        fetch(&mut server, &model, 1);

        assert!(server.shown(Display::Live).ends_with(&missed), "{field}");
        assert!(server.engine.status().pending < members::FETCHED.total / 100, "{field}");
    }
}

#[test]
fn a_gap_with_more_loose_ends_than_fit_in_memory_closes() {
    let (mut server, mut model, _folder) = room();
    let (start, mut trunk, mut twigs) = (model.heads(), model.heads(), Vec::new());
    for _ in 0..members::PENDING.total / 200 {
        twigs.push(model.add_after(message(BOB, "twig"), &start, &[]));
        let parents = [&trunk[..], &twigs[twigs.len() - 1..]].concat();
        trunk = vec![model.add_after(message(BOB, &large()), &parents, &[])];
    }
    server.push(&model, &trunk[0]);
    while let Some(id) = server.engine.status().missing.keys().find(|id| !twigs.contains(id)) {
        server.offer(model[id].event.clone(), Arrival::Fetched).unwrap();
    }
    assert!(server.engine.status().pending < members::FETCHED.total / 100);

    server.fetch_all(&model);

    server.assert_agrees(&model);
}

/// The events that stay in memory then all wait for those that have made way.
#[test]
fn a_backlog_of_which_each_server_pushes_its_own_events_closes_whatever_has_made_way() {
    for later in [130, 145, 160] {
        let (mut server, mut model, _folder) = room();
        let others = [&ROGUES[..], &[BOB]].concat();
        let senders = [FOUNDER; 100].into_iter().chain(others.into_iter().cycle().take(later));
        let (start, mut large_ones) = (model.order.len(), Vec::new());
        for sender in senders {
            model.add(message(sender, "comes last"));
            large_ones.push(model.add(message(sender, &large())));
            let pushed = model.add(message(sender, "pushed"));
            server.push(&model, &pushed);
        }

        for id in &large_ones {
            server.offer(model[id].event.clone(), Arrival::Fetched).unwrap();
        }
        server.fetch_all(&model);

        assert!(server.shown(Display::Live).ends_with(&model.order[start..]), "{later}");
    }
}

/// Pushes events that wait for ever, until not even a small one fits.
fn fill_quota(server: &mut Server, model: &mut Model, user: &str) {
    for body in [large(), String::new()] {
        for n in 0.. {
            let event = model.sign_after(message(user, &body), &model.heads(), &[]);
            let event = reissued(VERSION, &event, "prev_events", json!([invented(n)]));
            let origin = event.sender().server_name().to_owned();
            if server.engine.receive(vec![event], &origin, Arrival::Pushed).is_err() {
                // A restart forgets what was refused.
                server.run();
                server.restart();
                break;
            }
            server.run();
        }
    }
}

#[test]
fn a_server_whose_quota_stays_full_is_still_heard_after_a_gap() {
    let (mut server, mut model, _folder) = room();
    fill_quota(&mut server, &mut model, BOB);
    let missed = [model.add(message(BOB, "missed")), model.add(message(BOB, &large()))];
    let push = |server: &mut Server| server.offer(model[&missed[1]].event.clone(), Arrival::Pushed);
    assert!(matches!(push(&mut server), Err(Error::Busy)));

    fetch(&mut server, &model, 1);

    push(&mut server).unwrap();
    assert!(server.shown(Display::Live).ends_with(&missed));
}

#[test]
fn refused_events_that_lead_nowhere_make_way_for_one_that_leads_somewhere() {
    let (mut server, mut model, _folder) = room();
    fill_quota(&mut server, &mut model, BOB);
    let before = server.engine.status().pending;
    for n in 0..10 {
        let orphan = junk(&mut model, BOB, "prev_events", &[invented(1_000_000 + n)]);
        assert!(matches!(server.offer(orphan, Arrival::Pushed), Err(Error::Busy)));
    }
    assert!(server.engine.status().pending < before + 5);
    let missed = [model.add(message(BOB, "missed")), model.add(message(BOB, &large()))];

    server.offer(model[&missed[1]].event.clone(), Arrival::Pushed).unwrap_err();
    fetch(&mut server, &model, 1);

    assert!(server.shown(Display::Live).ends_with(&missed));
}

/// Its sender takes it for delivered, so it comes again only as a head that repair has fetched.
#[test]
fn a_refused_change_that_junk_has_displaced_counts_when_it_comes_again_after_a_long_gap() {
    let (mut server, mut model, _folder) = room();
    fill_quota(&mut server, &mut model, FOUNDER);
    let mut refused = Vec::from_iter(
        (0..10).map(|n| junk(&mut model, FOUNDER, "prev_events", &[invented(1_000_000 + n)])),
    );
    (0..200).for_each(|_| _ = model.add(message(FOUNDER, "missed")));
    let change = model.add(topic(FOUNDER, "Soldering"));
    refused.insert(1, model[&change].event.clone());
    for event in refused {
        assert!(matches!(server.offer(event, Arrival::Pushed), Err(Error::Busy)));
    }

    server.offer(model[&change].event.clone(), Arrival::Pushed).unwrap_err();
    fetch(&mut server, &model, 200);

    assert!(server.whole(&model, server.engine.status().state.known()) == model.current());
}

#[test]
fn a_full_quota_takes_a_page_whose_parents_only_wait_for_their_turn() {
    let (mut server, mut model, _folder) = room();
    fill_quota(&mut server, &mut model, BOB);
    let pages = [(); 2].map(|()| model.add(message(BOB, &large())));
    let far: &ServerName = server_name!("far");

    for id in &pages {
        server.engine.receive(vec![model[id].event.clone()], far, Arrival::Pushed).unwrap();
    }

    server.run();
    assert!(server.shown(Display::Live).ends_with(&pages));
}

#[test]
fn a_message_that_was_shown_past_a_gap_is_no_milestone() {
    let (mut server, mut model, _folder) = room();
    model.add(message(BOB, "missed"));
    let early = [BOB, FOUNDER].map(|user| model.add(message(user, "later")));
    early.iter().for_each(|id| server.push(&model, id));
    server.wait_for(std::time::Duration::from_secs(5));
    assert!(server.shown(Display::Live).ends_with(&early));

    let view = server.view();
    let milestones = view.milestones().unwrap();

    assert!(!milestones.is_empty());
    assert!(milestones.iter().all(|id| view.is_in_graph(EventHash::of(id).unwrap()).unwrap()));
}

#[test]
fn a_hole_that_comes_as_an_outlier_is_added_to_the_graph_and_shown() {
    let (mut server, mut model, _folder) = room();
    let [hole, bridge] = [message(BOB, "missed"), topic(FOUNDER, "new")].map(|it| model.add(it));
    server.push(&model, &bridge);
    server.supply_state(&model, &bridge);

    server.store_outliers(&model, [hole.clone()]);

    assert!(server.shown(Display::Quiet).contains(&hole));
}

#[test]
fn when_the_states_of_a_backlog_have_expired_it_is_shown_and_its_newest_event_is_asked_about() {
    let (mut server, mut model, _folder) = room();
    model.add(message(ROGUES[0], "expired"));
    let backlog = Vec::from_iter((0..50).map(|_| model.add(message(BOB, "while you were away"))));
    backlog.iter().for_each(|id| server.push(&model, id));

    server.engine.told().report_denied(&backlog[0]).unwrap();
    server.run();
    server.wait_a_moment();
    assert!(server.shown(Display::Live).ends_with(&backlog));

    backlog[..2].iter().for_each(|id| server.engine.set_aside(id).unwrap());
    server.run();
    assert!(server.engine.status().boundary_events.contains_key(&backlog[49]));
    server.supply_state(&model, &backlog[49]);
    let next = model.add(topic(FOUNDER, "Welcome back"));
    server.push(&model, &next);
    assert_eq!(server.shown(Display::Live).last(), Some(&next));

    // The events in between are not asked about one by one from that end too.
    server.engine.set_aside(&backlog[1]).unwrap();
    let asked: Vec<OwnedEventId> = server.engine.status().boundary_events.keys().cloned().collect();
    assert!(asked.iter().all(|id| backlog[..3].contains(id)));
}

#[test]
fn an_event_that_is_served_and_leads_nowhere_holds_up_its_descendants_for_two_reviews() {
    let (mut server, mut model, _folder) = room();
    let join = model.add(member("@zed:rogue", "@zed:rogue", "join"));
    let served = model.add(message("@zed:rogue", "its auth event is withheld"));
    let next = model.add(topic(FOUNDER, "Soldering"));
    server.push(&model, &next);
    server.offer(model[&served].event.clone(), Arrival::Fetched).unwrap();
    assert!(server.engine.status().missing.keys().eq([&join]));

    server.engine.told().review_waiting().unwrap();
    assert!(server.engine.status().boundary_events.is_empty());
    server.engine.told().review_waiting().unwrap();
    assert!(server.engine.status().boundary_events.keys().eq([&next]));

    server.restart();
    (0..2).for_each(|_| server.engine.told().review_waiting().unwrap());
    assert!(server.engine.status().boundary_events.keys().eq([&next]));
}

/// After how many reviews we ask for the state before a change that Bob has pushed, while `source`
/// serves its ancestors without end, which are by `author`.
fn reviews_until_bridged(author: &str, source: &ServerName) -> usize {
    let (mut server, mut model, _folder) = room();
    let mut endless = Vec::from_iter((0..1000).map(|_| model.add(message(author, "And so on"))));
    let mut name = member(BOB, BOB, "join");
    name.content.insert("displayname".into(), "Bob".into());
    let change = model.add(name);
    server.push(&model, &change);
    let is_asked_about = |_: &usize| {
        let page = endless.drain(endless.len() - 110..).map(|id| model[&id].event.clone());
        server.engine.receive(page.collect(), source, Arrival::Fetched).unwrap();
        server.engine.told().review_waiting().unwrap();
        server.run();
        server.engine.status().boundary_events.contains_key(&change)
    };
    (1..=8).find(is_asked_about).unwrap()
}

#[test]
fn a_member_that_serves_ancestors_without_end_holds_up_a_change_of_state_for_two_reviews() {
    assert_eq!(reviews_until_bridged(ROGUES[0], server_name!("rogue")), 2);
}

#[test]
fn a_gap_that_the_sender_serves_or_a_moderator_wrote_is_given_longer() {
    assert_eq!(reviews_until_bridged(ROGUES[0], server_name!("far")), 8);
    assert_eq!(reviews_until_bridged(FOUNDER, server_name!("rogue")), 8);
}

/// Gives forty holes that one server has left, oldest first.
fn many_holes(server: &mut Server, model: &mut Model) -> Vec<OwnedEventId> {
    let hole = |_| {
        let [hole, bridge] = ["Missed", "Across"].map(|it| model.add(message(BOB, it)));
        server.push(model, &bridge);
        server.supply_state(model, &bridge);
        hole
    };
    (0..40).map(hole).collect()
}

#[test]
fn every_hole_that_a_server_has_left_is_sought() {
    let (mut server, mut model, _folder) = room();
    let holes = many_holes(&mut server, &mut model);

    server.fetch_all(&model);

    assert!(holes.iter().all(|id| server.view().find(id).unwrap().is_some()));
}

#[test]
fn holes_that_nobody_fills_take_turns() {
    let (mut server, mut model, _folder) = room();
    let mut unsought = many_holes(&mut server, &mut model);

    for _ in 0..200 {
        let missing = server.engine.status().missing;
        assert_eq!(missing.len(), 32);
        unsought.retain(|id| !missing.contains_key(id));
        server.engine.told().review_waiting().unwrap();
    }

    assert!(unsought.is_empty());
}

#[test]
fn a_backlog_that_is_pushed_after_a_join_costs_few_states_and_counts_once_it_is_cited() {
    let ((_, mut model, _), folder) = (room(), tempfile::tempdir().unwrap());
    model.add(member("@ada:home", "@ada:home", "leave"));
    let senders = [BOB, ROGUES[0]].into_iter().cycle().take(400);
    let backlog = Vec::from_iter(senders.map(|user| model.add(message(user, "Meanwhile"))));
    let beside = model.add_after(topic(FOUNDER, "Soldering"), &backlog[300..301], &[]);
    let join = model.add_after(member("@ada:home", "@ada:home", "join"), &backlog[399..], &[]);
    let mut server = Server::new(&Store::open_in(folder.path()).unwrap(), "home", &model);
    server.join(&model, &join);

    let by_server =
        backlog.iter().step_by(2).chain([&beside]).chain(backlog.iter().skip(1).step_by(2));
    by_server.for_each(|id| server.push(&model, id));
    server.fetch_all(&model);

    let asked_about = server.engine.status().boundary_events.len();
    assert!(asked_about < 50, "{asked_about}");
    assert!(backlog.iter().all(|id| server.view().find(id).unwrap().is_some()));
    let mut states = 0;
    while let Some((id, _)) = server.engine.status().boundary_events.get_min() {
        states += 1;
        assert!(states < 50, "one state leads to another");
        server.supply_state(&model, id);
        server.fetch_all(&model);
    }
    assert!(!server.engine.status().state.is_partial());
    let merge = model.add_after(message(BOB, "Welcome back"), &[join, beside], &[]);
    server.push(&model, &merge);
    server.resync(&model);
    server.assert_agrees(&model);
}

#[test]
fn a_backlog_whose_states_have_expired_gives_its_senders_quota_back_and_is_not_forgotten() {
    for restarts in [false, true] {
        let (mut server, mut model, _folder) = room();
        let expired = model.add(message(ROGUES[0], "Expired"));
        let backlog = Vec::from_iter((0..50).map(|_| model.add(message(BOB, "Meanwhile"))));
        backlog.iter().for_each(|id| server.push(&model, id));
        server.engine.told().report_denied(&backlog[0]).unwrap();
        server.run();
        server.wait_a_moment();
        backlog[..2].iter().for_each(|id| server.engine.set_aside(id).unwrap());
        server.run();
        server.supply_state(&model, &backlog[49]);

        (0..2).for_each(|_| server.engine.told().review_waiting().unwrap());
        server.run();
        if restarts {
            server.restart();
        }

        // The first three are still being asked about, and a restart walks back to them.
        assert!(server.engine.status().pending <= if restarts { 12 } else { 3 });
        assert!(server.shown(Display::Live).ends_with(&backlog));
        server.push(&model, &expired);
        let view = server.view();
        assert!(backlog.iter().all(|id| view.is_in_graph(EventHash::of(id).unwrap()).unwrap()));
        server.assert_agrees(&model);
    }
}

#[test]
fn a_message_deep_in_a_bridged_gap_is_shown_though_its_sender_has_left_and_we_restart() {
    let (mut server, mut model, _folder) = room();
    let (start, farewell) = (model.order.len(), model.add(message(BOB, "Farewell")));
    let fork = model.heads();
    model.add(member(BOB, BOB, "leave"));
    (0..1100).for_each(|_| _ = model.add(message(FOUNDER, "Meanwhile")));
    let gap = Vec::from_iter(model.order[start..].iter().map(|id| model[id].event.clone()));
    let bridge = model.add(topic(FOUNDER, "Soldering"));
    server.push(&model, &bridge);
    server.supply_state(&model, &bridge);
    let evasion = model.add_after(message(BOB, "On old parents"), &fork, &[]);
    server.push(&model, &evasion);

    server.engine.receive(gap, server_name!("hub"), Arrival::Fetched).unwrap();
    server.engine.advance_while(|| true).unwrap();
    server.engine.commit().unwrap();
    server.restart();

    let shown = server.shown(Display::Quiet);
    assert!(shown.contains(&farewell) && !shown.contains(&evasion));
}

#[test]
fn a_message_that_is_taken_for_a_backlog_is_shown_on_scrolling_though_nothing_cites_it() {
    for is_late in [false, true] {
        let ((_, mut model, _), folder) = (room(), tempfile::tempdir().unwrap());
        model.add(member("@ada:home", "@ada:home", "leave"));
        let trunk = Vec::from_iter((0..80).map(|_| model.add(message(BOB, "Meanwhile"))));
        let twigs = Vec::from_iter(
            trunk[..60].chunks(1).map(|it| model.add_after(message(FOUNDER, "Beside"), it, &[])),
        );
        let join = model.add_after(member("@ada:home", "@ada:home", "join"), &trunk[79..], &[]);
        let mut server = Server::new(&Store::open_in(folder.path()).unwrap(), "home", &model);
        server.join(&model, &join);
        let scroll_back = |server: &mut Server| {
            while history_order::backfill(server, &model, 1, &mut StdRng::seed_from_u64(0)) {}
        };

        twigs[..20].iter().for_each(|id| server.push(&model, id));
        if is_late {
            scroll_back(&mut server);
        }
        twigs[20..].iter().for_each(|id| server.push(&model, id));
        server.restart();
        server.resync(&model);
        scroll_back(&mut server);

        let shown = server.shown(Display::Quiet);
        assert_eq!(twigs.iter().filter(|id| !shown.contains(id)).count(), 0, "{is_late}");
    }
}

/// Shuts somebody out with `closing`, and pushes what `backdate` builds on an earlier event in the midst
/// of a backlog. Counts how many of those events are shown on scrolling.
fn shown_of_backdated(
    closing: wade_graph::Draft,
    is_partial: bool,
    backdate: impl Fn(&mut Model, OwnedEventId, usize) -> Vec<OwnedEventId>,
) -> usize {
    let ((_, mut model, _), folder) = (room(), tempfile::tempdir().unwrap());
    model.add(member("@ada:home", "@ada:home", "leave"));
    model.add(member(FOUNDER, "@ada:home", "invite"));
    let fork = model.add(message(BOB, "Before"));
    model.add(closing);
    let trunk = Vec::from_iter((0..60).map(|_| model.add(message(BOB, "Meanwhile"))));
    let backdated = Vec::from_iter((0..5).flat_map(|n| backdate(&mut model, fork.clone(), n)));
    let join = model.add_after(member("@ada:home", "@ada:home", "join"), &trunk[59..], &[]);
    let mut server = Server::new(&Store::open_in(folder.path()).unwrap(), "home", &model);
    server.join(&model, &join);
    if !is_partial {
        server.resync(&model);
    }

    trunk[..40].iter().step_by(2).for_each(|id| server.push(&model, id));
    server.fetch_all(&model);
    backdated.iter().for_each(|id| server.push(&model, id));
    server.resync(&model);
    while history_order::backfill(&mut server, &model, 1, &mut StdRng::seed_from_u64(0)) {}

    server.shown(Display::Quiet).iter().filter(|id| backdated.contains(id)).count()
}

#[test]
fn a_banned_users_backdated_messages_are_not_taken_for_a_backlog() {
    let shown = [false, true].map(|is_partial| {
        shown_of_backdated(member(FOUNDER, ROGUES[0], "ban"), is_partial, |model, fork, n| {
            vec![model.add_after(message(ROGUES[0], &format!("Spam {n}")), &[fork], &[])]
        })
    });
    assert_eq!(shown, [0, 0]);
}

/// Nothing that we hold cites them, as when the event after them is lost.
#[test]
fn the_backlog_of_a_user_who_has_left_is_shown() {
    let shown =
        shown_of_backdated(member(ROGUES[0], ROGUES[0], "leave"), true, |model, fork, n| {
            vec![model.add_after(message(ROGUES[0], &format!("True {n}")), &[fork], &[])]
        });
    assert_eq!(shown, 5);
}

#[test]
fn an_outsiders_backdated_joins_and_messages_are_not_taken_for_a_backlog() {
    let shown = [false, true].map(|is_partial| {
        let closing = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
        shown_of_backdated(closing, is_partial, |model, fork, n| {
            let user = format!("@spammer{n}:outside");
            let join = model.add_after(member(&user, &user, "join"), &[fork], &[]);
            vec![join.clone(), model.add_after(message(&user, "Spam"), &[join], &[])]
        })
    });
    assert_eq!(shown, [0, 0]);
}

/// Gives two parents whose states have not been merged.
fn unmerged_fork(server: &mut Server, model: &mut Model) -> [OwnedEventId; 2] {
    let fork = model.heads();
    let sides = ["Left", "Right"].map(|it| model.add_after(topic(FOUNDER, it), &fork, &[]));
    let more = model.add_after(topic(FOUNDER, "More"), &sides[1..], &[]);
    [&sides[1], &more, &sides[0]].iter().for_each(|id| server.push(model, id));
    sides
}

/// Their events lack nothing, and stay pending since no merge is worked out for them.
fn flood_from_outside(server: &mut Server, model: &mut Model, sides: &[OwnedEventId]) {
    fill_quota(server, model, BOB);
    for number in 0..900 {
        let body = "x".repeat(if number < 800 { 14_000 } else { 0 });
        let junk = message(&format!("@eve:s{number}.outside"), &body);
        server.offer(model.sign_after(junk, sides, &[]), Arrival::Pushed).ok();
    }
}

#[test]
fn outsiders_do_not_use_up_the_room_for_what_a_full_quota_waits_for() {
    let (mut server, mut model, _folder) = room();
    let sides = unmerged_fork(&mut server, &mut model);
    flood_from_outside(&mut server, &mut model, &sides);

    let complete = model.add(message(BOB, &large()));
    server.offer(model[&complete].event.clone(), Arrival::Pushed).unwrap();
}

#[test]
fn outsiders_do_not_keep_out_a_newcomers_join_that_lacks_nothing() {
    let (mut server, mut model, _folder) = room();
    let sides = unmerged_fork(&mut server, &mut model);
    flood_from_outside(&mut server, &mut model, &sides);
    let pending = server.engine.status().pending;
    let news = model.add(message(FOUNDER, "Welcome"));
    server.push(&model, &news);

    let join = model.add(member("@nina:new", "@nina:new", "join"));
    server.offer(model[&join].event.clone(), Arrival::Pushed).unwrap();

    assert!(server.shown(Display::Live).ends_with(&[join]));
    server.restart();
    assert_eq!(server.engine.status().pending, pending);
}

#[test]
fn outsiders_do_not_keep_out_the_content_of_an_event_that_waits_without_it() {
    let (mut server, mut model, _folder) = room();
    let sides = unmerged_fork(&mut server, &mut model);
    let whole = model.sign_after(message("@nina:new", &large()), &sides, &[]);
    server.offer(redacted_copy(VERSION, &whole), Arrival::Pushed).unwrap();
    flood_from_outside(&mut server, &mut model, &sides);

    server.offer(whole.clone(), Arrival::Pushed).unwrap();

    assert!(server.view().has_intact(whole.id()).unwrap());
}
