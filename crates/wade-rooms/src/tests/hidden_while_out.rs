//! Which messages are shown after all, of those that were hidden because their sender was out.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{Draft, RoomVersion};

use super::{
    latecomers::{ADA, MALLORY, follow},
    model::{FOUNDER, Model, draft, member, message, reissued},
    returns::{leaves, returns, under_full_state},
    server::Server,
};
use crate::Display;

const BOB: &str = "@bob:far";

fn rule(to: &str) -> Draft {
    draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": to}))
}

struct Scene {
    server: Server,
    model: Model,
    /// Where Bob had first joined.
    stay: Vec<OwnedEventId>,
}

impl Scene {
    /// Bob joins, and then `exit` takes him out.
    fn after(exit: Draft) -> Self {
        let (server, model, _) = under_full_state();
        let mut scene = Self { server, model, stay: Vec::new() };
        scene.hears([member(BOB, BOB, "join")]);
        scene.stay = scene.model.heads();
        scene.hears([exit]);
        scene
    }

    fn hears(&mut self, drafts: impl IntoIterator<Item = Draft>) {
        for draft in drafts {
            let event = self.model.add(draft);
            self.server.push(&self.model, &event);
        }
    }

    fn hides(&mut self, sender: &str, parents: &[OwnedEventId]) -> OwnedEventId {
        let hidden = self.model.add_after(message(sender, "Hello"), parents, &[]);
        self.server.push(&self.model, &hidden);
        assert!(!self.shows(&hidden));
        hidden
    }

    fn hides_one_backdated_to_his_stay(&mut self) -> OwnedEventId {
        self.hides(BOB, &self.stay.clone())
    }

    /// `user` joins and speaks just as the room is closed.
    fn hides_one_that_crosses_the_closing(&mut self, user: &str) -> OwnedEventId {
        let fork = self.model.heads();
        self.hears([rule("invite")]);
        let join = [self.model.add_after(member(user, user, "join"), &fork, &[])];
        self.server.push(&self.model, &join[0]);
        self.hides(user, &join)
    }

    /// That has crossed all that she did since Bob joined.
    fn hears_that_mallory_was_demoted(&mut self) {
        let demotion = self.model.add_after(self.model.levels(FOUNDER, json!({})), &self.stay, &[]);
        self.server.push(&self.model, &demotion);
        self.server.fetch_all(&self.model);
    }

    /// Ada leaves, and returns after `drafts`.
    fn misses(&mut self, drafts: impl IntoIterator<Item = Draft>) {
        leaves(&mut self.server, &mut self.model, ADA);
        drafts.into_iter().for_each(|draft| drop(self.model.add(draft)));
        let heard = [self.model.add(member(FOUNDER, ADA, "invite"))];
        returns(&mut self.server, &mut self.model, &heard);
        self.server.resync(&self.model);
    }

    fn shows(&self, message: &OwnedEventId) -> bool {
        self.server.shown(Display::Quiet).contains(message)
    }
}

fn let_in() -> [Draft; 2] {
    [member(FOUNDER, BOB, "invite"), member(BOB, BOB, "join")]
}

#[test]
fn a_message_is_shown_after_our_second_return_though_another_has_been_hidden_since() {
    let mut scene = Scene::after(member(BOB, BOB, "leave"));
    let hello = scene.hides_one_that_crosses_the_closing(BOB);
    scene.misses([]);
    let fork = scene.model.heads();
    scene.hears([member(FOUNDER, MALLORY, "ban")]);
    scene.hides(MALLORY, &fork);
    assert!(!scene.shows(&hello));

    scene.misses(let_in());

    assert!(scene.shows(&hello));
}

#[test]
fn a_message_backdated_after_an_invite_stays_hidden_whether_or_not_we_see_its_sender_return() {
    for are_we_out in [false, true] {
        let mut scene = Scene::after(member(BOB, BOB, "leave"));
        let [invite, join] = let_in();
        scene.hears([invite]);
        let spam = scene.hides_one_backdated_to_his_stay();

        if are_we_out {
            scene.misses([join])
        } else {
            scene.hears([join])
        }

        assert!(!scene.shows(&spam), "are we out: {are_we_out}");
    }
}

#[test]
fn a_backdated_message_stays_hidden_if_it_also_evaded_a_mute_which_has_ended() {
    let mut scene = Scene::after(member(BOB, BOB, "leave"));
    let fork = scene.model.heads();
    scene.hears([rule("invite"), scene.model.levels(FOUNDER, json!({BOB: -1}))]);
    let join = [scene.model.add_after(member(BOB, BOB, "join"), &fork, &[])];
    scene.server.push(&scene.model, &join[0]);
    let spam = scene.hides(BOB, &join);

    scene.hears([scene.model.levels(FOUNDER, json!({}))]);
    scene.hears(let_in());

    assert!(!scene.shows(&spam));
}

#[test]
fn a_message_stays_hidden_if_it_evaded_a_ban_which_our_next_resident_lacks() {
    let mut scene = Scene::after(member(FOUNDER, BOB, "ban"));
    let spam = scene.hides_one_backdated_to_his_stay();
    leaves(&mut scene.server, &mut scene.model, ADA);

    returns(&mut scene.server, &mut scene.model, &scene.stay);
    scene.server.resync(&scene.model);

    assert!(!scene.shows(&spam));
}

#[test]
fn a_message_that_evaded_a_kick_stays_hidden_however_often_its_sender_changes_his_name() {
    let mut scene = Scene::after(member(FOUNDER, BOB, "leave"));
    let spam = scene.hides_one_backdated_to_his_stay();

    scene.misses((0..40).map(|_| member(BOB, BOB, "join")));

    assert!(!scene.shows(&spam));
}

#[test]
fn a_message_stays_hidden_if_its_senders_leave_has_lost_only_to_another_leave() {
    for is_backdated in [true, false] {
        let mut scene = Scene::after(member(BOB, BOB, "leave"));
        let crossing = scene.hides_one_that_crosses_the_closing(BOB);
        let spam = if is_backdated { scene.hides_one_backdated_to_his_stay() } else { crossing };
        let (start, clock) = (scene.model.order.len(), std::mem::take(&mut scene.model.clock));
        let rename = scene.model.add_after(member(BOB, BOB, "join"), &scene.stay, &[]);
        scene.model.add_after(member(BOB, BOB, "leave"), &[rename], &[]);
        scene.model.clock = clock;
        scene.model.add(message(FOUNDER, "Both"));
        follow(&mut scene.server, &scene.model, start);
        assert!(!scene.shows(&spam), "is it backdated: {is_backdated}");

        scene.hears(let_in());

        assert!(!scene.shows(&spam), "is it backdated: {is_backdated}");
    }
}

#[test]
fn a_kicked_users_message_stays_hidden_under_a_join_that_never_counts() {
    let mut scene = Scene::after(member(FOUNDER, BOB, "leave"));
    let spam = scene.hides_one_that_crosses_the_closing(BOB);

    scene.hears(let_in());

    assert!(!scene.shows(&spam));
}

/// His join would win once the room is open again, but by then a later invite has its place.
#[test]
fn a_message_is_shown_though_an_invite_took_the_place_of_a_join_that_had_lost_for_a_while() {
    let (mut server, mut model, fork) = under_full_state();
    let start = model.order.len();
    let closing = model.add(rule("invite"));
    let join = model.add_after(member(BOB, BOB, "join"), &fork, &[]);
    let hello = [model.add_after(message(BOB, "Hello"), &[join], &[])];
    model.add_after(member(BOB, BOB, "leave"), &hello, &[]);
    let invite = model.add_after(member(FOUNDER, BOB, "invite"), &[closing], &[]);
    model.add_after(rule("public"), &[invite], &[]);
    model.add(message(FOUNDER, "Open again"));

    follow(&mut server, &model, start);

    assert!(server.shown(Display::Quiet).contains(&hello[0]));
}

#[test]
fn a_message_is_shown_once_a_ban_and_a_mute_have_both_lost() {
    let mut scene = Scene::after(member(MALLORY, BOB, "ban"));
    scene.hears([scene.model.levels(MALLORY, json!({MALLORY: 50, BOB: -1}))]);
    let hello = scene.hides_one_backdated_to_his_stay();

    scene.hears_that_mallory_was_demoted();

    assert!(scene.shows(&hello));
}

#[test]
fn a_message_is_shown_once_a_closing_and_a_mute_have_both_lost() {
    let (mut scene, carol) = (Scene::after(message(FOUNDER, "Welcome")), "@carol:near");
    let closing = Draft { sender: MALLORY.try_into().unwrap(), ..rule("invite") };
    scene.hears([closing, scene.model.levels(MALLORY, json!({MALLORY: 50, carol: -1}))]);
    let join = [scene.model.add_after(member(carol, carol, "join"), &scene.stay, &[])];
    scene.server.push(&scene.model, &join[0]);
    let hello = scene.hides(carol, &join);

    scene.hears_that_mallory_was_demoted();

    assert!(scene.shows(&hello));
}

#[test]
fn a_message_is_shown_once_a_ban_has_lost_though_its_sender_has_left_and_come_back_beside_it() {
    let mut scene = Scene::after(member(MALLORY, BOB, "ban"));
    let hello = scene.hides_one_backdated_to_his_stay();
    let leave = scene.model.add_after(member(BOB, BOB, "leave"), std::slice::from_ref(&hello), &[]);
    scene.stay = vec![scene.model.add_after(member(BOB, BOB, "join"), &[leave], &[])];

    scene.hears_that_mallory_was_demoted();

    assert!(scene.shows(&hello));
}

#[test]
fn a_message_that_evaded_a_removal_stays_hidden_if_its_sender_declines_an_invite_by_a_false_line() {
    for exit in ["leave", "ban"] {
        let mut scene = Scene::after(member(FOUNDER, BOB, exit));
        let early = scene.hides_one_backdated_to_his_stay();
        scene.hears([
            rule("invite"),
            member(FOUNDER, BOB, "leave"),
            member(FOUNDER, BOB, "invite"),
        ]);
        let late = scene.hides_one_backdated_to_his_stay();

        let heads = scene.model.heads();
        let leave = scene.model.add_after(member(BOB, BOB, "leave"), &heads, &scene.stay);
        scene.server.push(&scene.model, &leave);
        scene.misses([]);

        assert!(!scene.shows(&early) && !scene.shows(&late), "{exit}");
    }
}

#[test]
fn a_kicked_users_message_stays_hidden_though_his_knock_cites_a_stay_on_old_parents() {
    let mut scene = Scene::after(member(FOUNDER, BOB, "leave"));
    let spam = [scene.hides_one_that_crosses_the_closing(BOB)];
    let closing = Vec::from_iter(scene.model.heads().into_iter().filter(|it| *it != spam[0]));
    let start = scene.model.order.len();
    let knocking = scene.model.add_after(rule("knock"), &closing, &[]);
    let leave = scene.model.add_after(member(BOB, BOB, "leave"), &spam, &[]);
    scene.model.add_after(member(BOB, BOB, "knock"), &[knocking], &[leave]);

    follow(&mut scene.server, &scene.model, start);

    assert!(!scene.shows(&spam[0]));
}

#[test]
fn a_kicked_users_message_stays_hidden_though_he_hides_the_kick_behind_knocks() {
    for knocks in [1, 2] {
        let mut scene = Scene::after(member(FOUNDER, BOB, "leave"));
        scene.hears([rule("knock")]);
        for _ in 0..knocks {
            let (model, version) = (&mut scene.model, RoomVersion::V11);
            let knock = model.sign_after(member(BOB, BOB, "knock"), &model.heads(), &[]);
            let mut cited = knock.auth_events().to_vec();
            cited.retain(|id| model[id].event.membership().is_none());
            let knock = model.adopt(reissued(version, &knock, "auth_events", json!(cited)));
            scene.server.push(model, &knock);
        }
        let heads = scene.model.heads();
        let spam = scene.hides_one_backdated_to_his_stay();

        let leave = scene.model.add_after(member(BOB, BOB, "leave"), &heads, &scene.stay);
        scene.server.push(&scene.model, &leave);

        assert!(!scene.shows(&spam), "{knocks}");
    }
}

#[test]
fn a_kicked_users_message_stays_hidden_though_he_declines_an_invite_by_citing_a_made_up_stay() {
    let mut scene = Scene::after(member(FOUNDER, BOB, "leave"));
    let spam = scene.hides_one_that_crosses_the_closing(BOB);
    let join = scene.model[&spam].event.prev_events().to_vec();
    scene.hears([member(FOUNDER, BOB, "invite")]);

    let leave = scene.model.add_after(member(BOB, BOB, "leave"), &scene.model.heads(), &join);
    scene.server.push(&scene.model, &leave);

    assert!(!scene.shows(&spam));
}

#[test]
fn a_kicked_user_who_truly_came_back_and_left_is_shown_once_the_closing_has_lost() {
    let mut scene = Scene::after(member(FOUNDER, BOB, "leave"));
    scene.stay = scene.model.heads();
    scene.hears([Draft { sender: MALLORY.try_into().unwrap(), ..rule("invite") }]);
    let join = [scene.model.add_after(member(BOB, BOB, "join"), &scene.stay, &[])];
    scene.server.push(&scene.model, &join[0]);
    let hello = [scene.hides(BOB, &join)];
    scene.stay = vec![scene.model.add_after(member(BOB, BOB, "leave"), &hello, &[])];

    scene.hears_that_mallory_was_demoted();

    assert!(scene.shows(&hello[0]));
}

#[test]
fn a_user_who_was_never_let_in_is_not_shown_for_making_up_a_stay() {
    let (mut scene, eve) = (Scene::after(message(FOUNDER, "Welcome")), "@eve:outside");
    let spam = [scene.hides_one_that_crosses_the_closing(eve)];
    let start = scene.model.order.len();
    scene.model.add_after(member(eve, eve, "leave"), &spam, &[]);
    scene.model.add(message(FOUNDER, "Both"));

    follow(&mut scene.server, &scene.model, start);

    assert!(!scene.shows(&spam[0]));
}

#[test]
fn a_mute_has_not_lost_because_the_levels_have_often_changed_since() {
    let mut scene = Scene::after(member(BOB, BOB, "leave"));
    let fork = scene.model.heads();
    scene.hears([scene.model.levels(FOUNDER, json!({BOB: -1})), rule("invite")]);
    let join = [scene.model.add_after(member(BOB, BOB, "join"), &fork, &[])];
    scene.server.push(&scene.model, &join[0]);
    let spam = scene.hides(BOB, &join);

    (0..40).for_each(|level| scene.hears([scene.model.levels(FOUNDER, json!({MALLORY: level}))]));
    scene.hears(let_in());

    assert!(!scene.shows(&spam));
}

#[test]
fn a_kicked_users_message_stays_hidden_though_an_earlier_knock_outlasts_the_kick() {
    let mut scene = Scene::after(rule("knock"));
    let fork = scene.model.heads();
    // Resolution applies the kick first, and then the knock, which cites no member event.
    let left = [scene.model.add_after(member(BOB, BOB, "leave"), &fork, &[])];
    let knock = scene.model.sign_after(member(BOB, BOB, "knock"), &left, &[]);
    let mut cited = knock.auth_events().to_vec();
    cited.retain(|id| *id != left[0]);
    let knock = scene.model.adopt(reissued(RoomVersion::V11, &knock, "auth_events", json!(cited)));
    let kick = scene.model.add_after(member(FOUNDER, BOB, "leave"), &fork, &[]);
    [&left[0], &knock, &kick].into_iter().for_each(|id| scene.server.push(&scene.model, id));
    let heads = scene.model.heads();
    let spam = scene.hides_one_backdated_to_his_stay();

    let leave = scene.model.add_after(member(BOB, BOB, "leave"), &heads, &scene.stay);
    scene.server.push(&scene.model, &leave);

    assert!(!scene.shows(&spam));
}

#[test]
fn a_message_is_shown_though_its_senders_mute_lost_many_changes_of_levels_ago() {
    let mut scene = Scene::after(member(BOB, BOB, "leave"));
    let fork = scene.model.heads();
    scene.hears([scene.model.levels(FOUNDER, json!({BOB: -1})), rule("invite")]);
    let join = [scene.model.add_after(member(BOB, BOB, "join"), &fork, &[])];
    scene.server.push(&scene.model, &join[0]);
    let hello = scene.hides(BOB, &join);
    let winner = scene.model.add_after(scene.model.levels(FOUNDER, json!({})), &fork, &[]);
    scene.server.push(&scene.model, &winner);

    (0..32).for_each(|level| scene.hears([scene.model.levels(FOUNDER, json!({MALLORY: level}))]));
    scene.hears(let_in());

    assert!(scene.shows(&hello));
}

/// Bob's join loses to a join rule, and he is let in while we are out.
fn shows_a_message_after_so_many_changes_of_name(changes: usize) -> bool {
    let mut scene = Scene::after(member(BOB, BOB, "leave"));
    let hello = scene.hides_one_that_crosses_the_closing(BOB);
    scene.misses(let_in().into_iter().chain((0..changes).map(|_| member(BOB, BOB, "join"))));
    scene.shows(&hello)
}

#[test]
fn a_message_is_shown_however_often_its_sender_changes_his_name_while_we_are_out() {
    assert!(shows_a_message_after_so_many_changes_of_name(1));
    assert!(shows_a_message_after_so_many_changes_of_name(40));
}

#[test]
fn no_number_of_changes_of_name_brings_out_a_message_that_evaded_a_kick() {
    let mut scene = Scene::after(member(FOUNDER, BOB, "leave"));
    let spam = scene.hides_one_backdated_to_his_stay();

    scene.misses((0..40).map(|_| member(BOB, BOB, "join")));

    assert!(!scene.shows(&spam));
}
