//! Honest joins that cross a change of the join rule, and lose to it for a while or for good.

use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{Draft, Membership};

use super::{
    cases::{Case, for_seeds},
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
    model::{FOUNDER, Model, RECENT_VERSIONS, draft, member, message},
    oracle::WholeState,
    returns::{descends, under_full_state},
    server::Server,
};
use crate::Display;

const BOB: &str = "@bob:rogue";
/// Of our side, and of Bob's.
const MODERATORS: [&str; 2] = [FOUNDER, MALLORY];

fn rule(sender: &str, rule: &str) -> Draft {
    let allow = json!([{"type": "m.room_membership", "room_id": "!hall:hub"}]);
    draft(sender, "m.room.join_rules", Some(""), json!({"join_rule": rule, "allow": allow}))
}

fn authorised_join() -> Draft {
    let content = json!({"membership": "join", "join_authorised_via_users_server": MALLORY});
    draft(BOB, "m.room.member", Some(BOB), content)
}

fn any_deed(side: usize, rng: &mut StdRng) -> Draft {
    let rules = ["public", "invite", "knock", "restricted", "knock_restricted"];
    match rng.random_range(0..[4, 14][side]) {
        0 | 1 => rule(MODERATORS[side], rules.choose(rng).unwrap()),
        2 if rng.random_bool(0.3) => member(MODERATORS[side], BOB, "invite"),
        2 | 3 => message(MODERATORS[side], "Hello"),
        4 => member(BOB, BOB, "join"),
        5..8 => authorised_join(),
        8 => member(BOB, BOB, "leave"),
        9 => member(BOB, BOB, "knock"),
        _ => message(BOB, "Hello"),
    }
}

fn play(case: &Case) -> (Server, Model) {
    let mut model = Model::new(*RECENT_VERSIONS.choose(&mut case.rng()).unwrap(), 1);
    model.add(member(MALLORY, MALLORY, "join"));
    model.add(model.levels(FOUNDER, json!({MALLORY: 50})));
    let mut server = ada_joins(&mut model);
    let mut heads = [model.heads(), model.heads()];
    for mut rng in case.steps(50) {
        let side = usize::from(rng.random_bool(0.75));
        if rng.random_bool(0.12) {
            heads[side] = model.heads();
        }
        let event = model.sign_after(any_deed(side, &mut rng), &heads[side], &[]);
        let id = model.adopt(event);
        if model[&id].accepted {
            heads[side] = vec![id];
        } else {
            model.order.pop();
        }
        heads[0].iter().for_each(|head| server.push(&model, head));
        server.fetch_all(&model);
        match rng.random_range(0..20) {
            0 => server.resync(&model),
            1 => server.restart(),
            _ => {}
        }
    }
    let last = model.add(message(FOUNDER, "Together again"));
    server.push(&model, &last);
    server.resync(&model);
    (server, model)
}

fn bob_in(state: &WholeState) -> Option<&OwnedEventId> {
    state.get(&("m.room.member".into(), BOB.to_owned()))
}

/// Nobody removes Bob. If the room no longer lets him in, his messages may stay hidden (ruling 25).
#[test]
fn a_message_whose_senders_join_was_contested_is_shown_if_the_room_would_let_him_in() {
    for_seeds(80, |case| {
        let (server, model) = play(case);
        let (shown, state) = (server.shown(Display::Quiet), model.current());
        let line = std::iter::successors(bob_in(&state), |&id| {
            model[id]
                .event
                .auth_events()
                .iter()
                .find(|&it| model[it].event.state_key() == Some(BOB))
        });
        let line = Vec::from_iter(line);
        let his = || model.order.iter().filter(|&id| model[id].event.sender() == BOB);
        let is = |id: &OwnedEventId, membership| model[id].event.membership() == Some(membership);
        for said in his().filter(|&id| model[id].event.state_key().is_none()) {
            let crosses = |id| !descends(&model, id, said) && !descends(&model, said, id);
            let join = bob_in(&model[said].before).unwrap();
            if line.contains(&join)
                && model.oracle.ruma_allows(&model[join], &state)
                && !his().any(|id| is(id, Membership::Leave) && crosses(id))
            {
                assert!(shown.contains(said), "{} is hidden", model.number(said));
            }
        }
    });
}

#[test]
fn a_message_is_shown_once_its_senders_restricted_join_no_longer_loses_though_he_has_left() {
    let (mut server, mut model, _) = under_full_state();
    let start = model.order.len();
    let fork = [model.add(rule(FOUNDER, "restricted"))];
    let closing = model.add(rule(FOUNDER, "invite"));
    let join = model.add_after(authorised_join(), &fork, &[]);
    let hello = [model.add_after(message(BOB, "Hello"), &[join], &[])];
    model.add_after(member(BOB, BOB, "leave"), &hello, &[]);
    model.add_after(rule(FOUNDER, "restricted"), &[closing], &[]);

    follow(&mut server, &model, start);

    assert!(server.shown(Display::Quiet).contains(&hello[0]));
}

/// No leave takes the place of her join: the slot is empty.
#[test]
fn a_user_is_not_shown_the_shared_message_at_which_her_join_has_lost() {
    let mut model = room();
    let fork = model.heads();
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let start = model.order.len();
    let welcome = model.add(message(FOUNDER, "Welcome"));
    model.add_after(rule(FOUNDER, "invite"), &fork, &[]);
    let secret = model.add(message(FOUNDER, "Among ourselves"));

    follow(&mut server, &model, start);
    server.resync(&model);

    let (view, ada) = (server.view(), ADA.try_into().unwrap());
    let may_read = |id: OwnedEventId| {
        let entry = view.log_entry(view.find(&id).unwrap().unwrap().index).unwrap().unwrap();
        view.user_may_see(ada, view.joined_until(ada).unwrap(), &entry).unwrap()
    };
    assert_eq!([welcome, secret].map(may_read), [true, false]);
}
