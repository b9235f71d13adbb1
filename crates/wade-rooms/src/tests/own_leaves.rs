//! Messages that are hidden only because their sender has left of their own accord.

use rand::{RngExt, seq::IndexedRandom};
use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::Draft;

use super::{
    backdated::joined,
    cases::for_seeds,
    latecomers::{MALLORY, ada_joins, follow, room},
    model::{FOUNDER, Model, draft, member, message},
    returns::under_full_state,
    server::Server,
};
use crate::Display;

const BOB: &str = "@bob:far";

fn shows(server: &Server, message: &OwnedEventId) -> bool {
    server.shown(Display::Quiet).contains(message)
}

fn leave() -> Draft {
    member(BOB, BOB, "leave")
}

fn mute(model: &Model) -> Draft {
    model.levels(FOUNDER, json!({BOB: -1}))
}

/// What happens around our join, beside Bob's message.
#[derive(Default)]
struct Gap {
    before_our_join: Vec<Draft>,
    heard: Vec<Draft>,
    missed: Vec<Draft>,
    /// The message is in a stay that Bob has put directly after our join.
    makes_up_a_stay: bool,
}

impl Gap {
    /// The gap has the message, is bridged under partial state, and is filled under full state.
    fn shows_the_message(self) -> bool {
        let mut model = room();
        let mut stay = [model.add(member(BOB, BOB, "join"))];
        self.before_our_join.into_iter().for_each(|it| drop(model.add(it)));
        let mut server = ada_joins(&mut model);
        let (start, our_join) = (model.order.len(), model.heads());
        self.heard.into_iter().for_each(|it| drop(model.add(it)));
        follow(&mut server, &model, start);
        if self.makes_up_a_stay {
            stay = [model.add_after(member(BOB, BOB, "join"), &our_join, &[])];
        }
        let hello = model.add_after(message(BOB, "Hello"), &stay, &[]);
        model.add(message(FOUNDER, "Both"));
        self.missed.into_iter().for_each(|it| drop(model.add(it)));
        let bridge = model.add(message(FOUNDER, "Far"));

        server.push(&model, &bridge);
        server.supply_state(&model, &bridge);
        while let Some((id, _)) = server.engine.status().boundary_events.get_min() {
            server.supply_state(&model, id);
        }
        server.engine.told().stop_awaiting_witnesses();
        server.run();
        assert!(!server.engine.status().state.is_partial());
        server.resync(&model);

        assert!(server.view().find(&hello).unwrap().is_some());
        shows(&server, &hello)
    }
}

#[test]
fn a_message_is_shown_though_its_senders_leave_came_first_under_partial_state() {
    assert!(Gap { missed: vec![leave()], ..Gap::default() }.shows_the_message());
}

#[test]
fn a_message_behind_its_senders_leave_stays_hidden_if_he_was_out_or_muted_before_the_gap() {
    let (kick, ban) = (member(FOUNDER, BOB, "leave"), member(FOUNDER, BOB, "ban"));
    for obstacle in [leave(), kick.clone(), ban, mute(&room())] {
        let visit = [member(BOB, BOB, "join"), leave()];
        let pardon = [room().levels(FOUNDER, json!({})), kick.clone()];
        let missed = Vec::from_iter(pardon.into_iter().chain(visit));
        let early = Gap { before_our_join: vec![obstacle.clone()], missed, ..Gap::default() };
        let late = Gap { heard: vec![obstacle], missed: early.missed.clone(), ..Gap::default() };

        assert!(!early.shows_the_message() && !late.shows_the_message());
    }
}

#[test]
fn a_message_behind_its_senders_leave_stays_hidden_if_he_makes_up_a_stay_from_before_a_closing() {
    let gap = |heard, missed| Gap {
        before_our_join: vec![leave()],
        heard,
        missed,
        makes_up_a_stay: true,
    };

    assert!(gap(vec![], vec![leave()]).shows_the_message());
    assert!(!gap(vec![rule("invite")], vec![]).shows_the_message());
}

/// Partial state may have rejected that for a forgery.
#[test]
fn a_message_behind_its_senders_leave_stays_hidden_if_a_removal_or_a_mute_has_hidden_it() {
    for missed in [vec![member(FOUNDER, BOB, "ban")], vec![mute(&room()), leave()]] {
        assert!(!Gap { missed, ..Gap::default() }.shows_the_message());
    }
}

fn rule(to: &str) -> Draft {
    draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": to}))
}

/// Bob joins and leaves, and joins again through a resident that has heard of neither. His message
/// follows both branches. By then his second join has lost, since a moderator's act rests on it.
struct Return {
    server: Server,
    model: Model,
    hello: OwnedEventId,
}

impl Return {
    fn after(exits: impl IntoIterator<Item = Draft>, follows_the_exit: bool) -> Self {
        Self::in_a_room_that_is("public", exits, follows_the_exit)
    }

    fn in_a_room_that_is(
        join_rule: &str,
        exits: impl IntoIterator<Item = Draft>,
        follows_the_exit: bool,
    ) -> Self {
        let (mut server, mut model, _) = under_full_state();
        let start = model.order.len();
        let invite = (join_rule != "public").then(|| member(FOUNDER, BOB, "invite"));
        invite.is_some().then(|| model.add(rule(join_rule)));
        let fork = [model.add(model.levels(FOUNDER, json!({BOB: 50})))];
        invite.iter().for_each(|it| drop(model.add(it.clone())));
        let first = [model.add(member(BOB, BOB, "join"))];
        exits.into_iter().for_each(|it| drop(model.add(it)));
        let exit = model.heads().remove(0);
        let fork = invite.map_or(fork.clone(), |it| [model.add_after(it, &fork, &[])]);
        let second = [model.add_after(member(BOB, BOB, "join"), &fork, &[])];
        let parents = [second[0].clone(), if follows_the_exit { exit } else { first[0].clone() }];
        let hello = model.sign_after(message(BOB, "Hello"), &parents, &[]);
        model.add_after(member(BOB, "@eve:outside", "ban"), &second, &[]);
        model.add(message(FOUNDER, "Both"));
        let hello = model.adopt(hello);
        follow(&mut server, &model, start);
        assert!(model[&hello].accepted);
        assert!(!shows(&server, &hello));
        Self { server, model, hello }
    }

    fn shows_it_after(mut self, drafts: impl IntoIterator<Item = Draft>) -> bool {
        let start = self.model.order.len();
        drafts.into_iter().for_each(|it| drop(self.model.add(it)));
        follow(&mut self.server, &self.model, start);
        shows(&self.server, &self.hello)
    }
}

#[test]
fn a_message_that_follows_the_leave_which_hid_it_is_shown_once_its_sender_is_back() {
    assert!(Return::after([leave()], true).shows_it_after([member(BOB, BOB, "join")]));
}

#[test]
fn it_is_shown_however_often_its_sender_has_knocked_and_left_before() {
    for knocks in [1, 40] {
        let knocks = (0..knocks).flat_map(|_| [member(BOB, BOB, "knock"), leave()]);
        let (exits, invite) = ([leave()].into_iter().chain(knocks), member(FOUNDER, BOB, "invite"));
        let hidden = Return::in_a_room_that_is("knock", exits, true);
        assert!(hidden.shows_it_after([invite, member(BOB, BOB, "join")]));
    }
}

#[test]
fn one_beside_that_leave_is_not() {
    assert!(!Return::after([leave()], false).shows_it_after([member(BOB, BOB, "join")]));
}

#[test]
fn a_message_stays_hidden_if_its_sender_is_not_back_or_has_been_removed_or_muted() {
    let (join, kick) = (member(BOB, BOB, "join"), member(FOUNDER, BOB, "leave"));
    let knock = vec![rule("knock"), member(BOB, BOB, "knock")];
    let unbanned = vec![member(FOUNDER, BOB, "ban"), kick, join.clone()];
    for drafts in [knock, unbanned, vec![mute(&room()), join]] {
        assert!(!Return::after([leave()], true).shows_it_after(drafts));
    }
}

/// His join was in force here, and nobody has removed him.
#[test]
fn a_message_stays_hidden_if_it_comes_after_its_senders_join_has_lost_for_good() {
    let (mut server, mut model, fork) = under_full_state();
    let start = model.order.len();
    let join = [model.add(member(BOB, BOB, "join"))];
    model.add_after(rule("invite"), &fork, &[]);
    let hello = [model.add_after(message(BOB, "Hello"), &join, &[])];
    model.add_after(leave(), &hello, &[]);

    follow(&mut server, &model, start);

    assert!(!shows(&server, &hello[0]));
}

/// Under full state, the server bridges all that it lacks of `model`, and then fills that gap.
fn bridge_and_fill(server: &mut Server, model: &mut Model) {
    let [_, bridge] = ["Near", "Far"].map(|body| model.add(message(FOUNDER, body)));
    server.push(model, &bridge);
    server.supply_state(model, &bridge);
    server.resync(model);
}

/// The room is public before the gap, which would not allow his knock.
#[test]
fn a_message_is_shown_though_its_senders_knock_and_whole_stay_lay_in_a_gap() {
    let (mut server, mut model, _) = under_full_state();
    let visit = [member(BOB, BOB, "join"), leave(), rule("knock")];
    let stay =
        [member(BOB, BOB, "knock"), member(FOUNDER, BOB, "invite"), member(BOB, BOB, "join")];
    visit.into_iter().chain(stay).for_each(|it| drop(model.add(it)));
    let hello = model.add(message(BOB, "Hello"));
    model.add(leave());

    bridge_and_fill(&mut server, &mut model);

    assert!(shows(&server, &hello));
}

#[test]
fn every_message_of_a_gap_without_forks_is_shown_whoever_came_and_went_there() {
    const USERS: [&str; 3] = [BOB, "@cy:far", "@dee:north"];
    for_seeds(60, |case| {
        let ((mut server, mut model, _), rng) = (under_full_state(), &mut case.rng());
        let mut said = Vec::new();
        for step in 0..300 {
            let user = *USERS.choose(rng).unwrap();
            let actor = *[FOUNDER, USERS[0], USERS[1]].choose(rng).unwrap();
            let join_rule = ["public", "invite", "knock"].choose(rng);
            let next = match rng.random_range(0..10) {
                0 => draft(actor, "m.room.join_rules", Some(""), json!({"join_rule": join_rule})),
                1 => model.levels(FOUNDER, json!({user: ([-1, 0, 50].choose(rng))})),
                2 | 3 => member(actor, user, ["invite", "leave", "ban"].choose(rng).unwrap()),
                4..7 => member(user, user, ["join", "join", "knock", "leave"].choose(rng).unwrap()),
                _ => message(user, "Hello"),
            };
            let id = model.add(next);
            if step < 50 {
                server.push(&model, &id);
            } else if model[&id].accepted && model[&id].event.state_key().is_none() {
                said.push(id);
            }
        }

        bridge_and_fill(&mut server, &mut model);

        let shown = server.shown(Display::Quiet);
        let hidden = said.iter().filter(|id| !shown.contains(id)).count();
        assert_eq!(hidden, 0, "of {}", said.len());
    });
}

#[test]
fn a_message_in_a_gap_stays_hidden_if_a_banned_moderator_has_let_its_sender_in() {
    let opening = draft(MALLORY, "m.room.join_rules", Some(""), json!({"join_rule": "public"}));
    for admission in [opening, member(MALLORY, BOB, "invite")] {
        let (mut server, mut model, _) = under_full_state();
        let start = model.order.len();
        let fork = vec![model.add(rule("invite"))];
        model.add(member(FOUNDER, MALLORY, "ban"));
        follow(&mut server, &model, start);
        let stay = [admission, member(BOB, BOB, "join"), message(BOB, "Hello")];
        let hello = stay.into_iter().fold(fork, |last, it| vec![model.add_after(it, &last, &[])]);
        assert!(model[&hello[0]].accepted);
        model.add_after(leave(), &hello, &[]);

        bridge_and_fill(&mut server, &mut model);

        assert!(server.view().find(&hello[0]).unwrap().is_some() && !shows(&server, &hello[0]));
    }
}

#[test]
fn a_message_in_a_gap_stays_hidden_if_its_stay_forks_from_before_a_closing_or_a_removal() {
    for obstacle in [rule("invite"), member(FOUNDER, BOB, "ban"), mute(&room())] {
        let (mut server, mut model, fork) = under_full_state();
        let start = model.order.len();
        model.add(obstacle);
        follow(&mut server, &model, start);
        let join = [model.add_after(member(BOB, BOB, "join"), &fork, &[])];
        let hello = [model.add_after(message(BOB, "Hello"), &join, &[])];
        model.add_after(leave(), &hello, &[]);

        bridge_and_fill(&mut server, &mut model);

        assert!(server.view().find(&hello[0]).unwrap().is_some() && !shows(&server, &hello[0]));
    }
}

/// Bob has left a room that takes knocks. Our side of a partition makes that public, and we join it. On the
/// far side he goes through the `earlier` changes before our join, and the `later` ones after it. Then he is
/// invited, speaks and leaves.
fn shows_a_stay_from_the_far_side(earlier: Vec<Draft>, later: Vec<Draft>) -> bool {
    fn extend(model: &mut Model, from: Vec<OwnedEventId>, by: Vec<Draft>) -> Vec<OwnedEventId> {
        by.into_iter().fold(from, |last, it| vec![model.add_after(it, &last, &[])])
    }
    let (mut model, join) = (room(), || member(BOB, BOB, "join"));
    let start = model.heads();
    let fork = extend(&mut model, start, vec![join(), leave(), rule("knock")]);
    let far = extend(&mut model, fork.clone(), earlier);
    let talk = || message(FOUNDER, "Near");
    let near = extend(&mut model, fork, vec![rule("public"), talk(), talk()]);
    let mut server = joined(&mut model, &near);
    server.resync(&model);
    let stay = vec![member(FOUNDER, BOB, "invite"), join(), message(BOB, "Hello")];
    let hello = extend(&mut model, far, [later, stay].concat());
    model.add_after(leave(), &hello, &[]);

    bridge_and_fill(&mut server, &mut model);

    shows(&server, &hello[0])
}

#[test]
fn a_message_in_a_gap_is_shown_though_its_senders_last_stay_began_beside_our_join() {
    let earlier = vec![member(FOUNDER, BOB, "invite"), member(BOB, BOB, "join")];
    let later = vec![leave(), rule("knock"), member(BOB, BOB, "knock")];

    assert!(shows_a_stay_from_the_far_side(earlier, later));
}

#[test]
fn a_message_in_a_gap_is_shown_though_the_knock_before_its_senders_invite_crossed_a_join_rule() {
    assert!(shows_a_stay_from_the_far_side(vec![], vec![member(BOB, BOB, "knock")]));
}
