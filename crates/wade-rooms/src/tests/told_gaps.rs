//! Random rooms of which we miss a quarter, while a witness tells the state after each gap.
//! That names events, and the state is the one at the last event that has a way back. It is flagged if the room's is another.

use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{Draft, HistoryVisibility, Membership};

use super::{
    cases::{Case, for_seeds},
    history_states::visibility,
    latecomers::{MALLORY, ada_joins},
    lost_gaps::has_or_flags,
    model::{FOUNDER, Model, RECENT_VERSIONS, draft, member, message, topic},
    oracle::WholeState,
    server::Server,
};

const USERS: [&str; 3] = [MALLORY, "@bo:far", "@cy:near"];

fn any_deed(model: &Model, rng: &mut StdRng) -> Draft {
    let [user, other] = [(); 2].map(|()| *USERS.choose(rng).unwrap());
    let actor = if rng.random() { FOUNDER } else { other };
    let rule = json!({"join_rule": if rng.random_bool(0.7) { "public" } else { "invite" }});
    match rng.random_range(0..12) {
        0..3 => member(user, user, "join"),
        3 => member(actor, user, "leave"),
        4 => member(actor, user, "ban"),
        5 => model.levels(FOUNDER, json!({user: 50})),
        6 => topic(user, "Lathes"),
        7 => draft(FOUNDER, "m.room.join_rules", Some(""), rule),
        8 => visibility(if rng.random() { "joined" } else { "shared" }),
        _ => message(FOUNDER, "Hello"),
    }
}

/// The room never forks. `check` runs after each event that reaches us.
fn play(case: &Case, check: impl Fn(&mut Server, &Model)) {
    let mut model = Model::new(*RECENT_VERSIONS.choose(&mut case.rng()).unwrap(), 1);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    for mut rng in case.steps(60) {
        let id = model.add(any_deed(&model, &mut rng));
        if !model[&id].accepted || rng.random_bool(0.25) {
            continue;
        }
        server.push(&model, &id);
        server.store_outliers(&model, model[&id].event.authorizers(model.oracle.version));
        assert!(!server.is_told_state(&model, &id, &model[&id].before, "hub"));
        // Half of the time the gap is served after all.
        if rng.random() {
            server.fetch_all(&model);
        }
        if rng.random_bool(0.1) {
            server.restart();
            // A start forgets what the witness has told, and asks again.
            assert!(!server.is_told_state(&model, &id, &model[&id].before, "hub"));
        }
        check(&mut server, &model);
    }
    model.order.iter().for_each(|id| server.push(&model, id));
    server.resync(&model);
    server.assert_agrees(&model);
}

#[test]
fn the_state_is_the_rooms_own_while_gaps_are_open() {
    for_seeds(40, |case| {
        play(case, |server, model| {
            let view = server.view();
            let is_placed = |id: &&OwnedEventId| view.is_in_graph(model[*id].event.hash()).unwrap();
            let placed =
                model.order.iter().filter(|id| model[*id].accepted).rfind(is_placed).unwrap();
            let state = server.whole(model, server.engine.status().state.known());
            assert_eq!(model.numbers(&state), model.numbers(&model[placed].after));
            let last = model.order.last().unwrap();
            // The gap may have let its server in. It then counts once a member cites it (ruling 3).
            let is_members = view.is_in_room(model[last].event.sender().server_name()).unwrap();
            assert!(has_or_flags(server, model, &model[last].after) || !is_members);
        });
    });
}

#[test]
fn no_server_is_given_a_message_that_it_may_not_read_while_gaps_are_open() {
    for_seeds(40, |case| {
        play(case, |server, model| {
            for (number, id) in model.order.iter().enumerate() {
                for user in USERS.into_iter().filter(|_| model[id].event.state_key().is_none()) {
                    let is_given = server.serves(user.split_once(':').unwrap().1, id);
                    assert!(!is_given || may_read(model, user, number), "{user} reads {number}");
                }
            }
        });
    });
}

fn may_read(model: &Model, user: &str, number: usize) -> bool {
    let is_joined = |state: &WholeState| {
        let member = state.get(&("m.room.member".into(), user.to_owned()));
        member.is_some_and(|id| model[id].event.membership() == Some(Membership::Join))
    };
    let before = &model[&model.order[number]].before;
    let setting = before.get(&("m.room.history_visibility".into(), String::new()));
    let is_shared = setting
        .is_none_or(|id| HistoryVisibility::set_by(&model[id].event) >= HistoryVisibility::Shared);
    is_joined(before)
        || is_shared && model.order[number..].iter().any(|id| is_joined(&model[id].after))
}

/// The head before the gap has the unban, which conflicts with nothing until the join.
#[test]
fn a_join_counts_though_whoever_lifted_the_ban_was_demoted_after_a_gap() {
    let [_, bo, cy] = USERS;
    let mut model = Model::new(wade_graph::RoomVersion::V12, 1);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let promotion = model.levels(FOUNDER, json!({cy: 50}));
    for deed in
        [member(cy, cy, "join"), promotion, member(FOUNDER, bo, "ban"), member(cy, bo, "leave")]
    {
        let id = model.add(deed);
        server.push(&model, &id);
    }
    model.add(message(FOUNDER, "Lost"));
    let demotion = model.add(model.levels(FOUNDER, json!({})));
    server.push(&model, &demotion);
    server.hears_and_gives_up(&model, &demotion, &model[&demotion].before, "hub");

    let join = model.add(member(bo, bo, "join"));
    server.push(&model, &join);
    server.fetch_all(&model);

    assert_eq!(server.whole(&model, server.engine.status().state.known()), model[&join].after);
}

#[test]
fn a_topic_behind_a_lost_event_wins_by_its_later_levels_though_ours_is_deeper_and_later() {
    let mut model = Model::new(wade_graph::RoomVersion::V10, 1);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let fork = model.heads();
    model.add(model.levels(FOUNDER, json!({MALLORY: 50})));
    let winner = model.add(topic(FOUNDER, "Lathes"));
    let mut ours = fork;
    for deed in [message(FOUNDER, "1"), message(FOUNDER, "2"), topic(FOUNDER, "Looms")] {
        ours = vec![model.add_after(deed, &ours, &[])];
        server.push(&model, &ours[0]);
    }
    let [_, after] = ["Lost", "After"].map(|body| model.add(message(FOUNDER, body)));

    server.push(&model, &after);
    server.supply_state(&model, &after);

    let state = server.whole(&model, server.engine.status().state.known());
    assert!(state == model.current() && state.values().any(|id| *id == winner));
}
