//! What a banned user backdates, once a member has cited it and we join on top of that.

use rand::{SeedableRng, rngs::StdRng};
use ruma::OwnedEventId;

use super::{
    backdated::{count_shown, joined},
    history_order::backfill,
    latecomers::{ADA, MALLORY, chatter, room},
    model::{FOUNDER, Model, member, message, topic},
    returns::{leaves, returns},
    server::Server,
};

fn scroll_back(server: &mut Server, model: &Model, participation: u32) {
    let rng = &mut StdRng::seed_from_u64(model.order.len() as u64);
    for participation in (1..=participation).rev() {
        while backfill(server, model, participation, rng) {}
    }
}

fn spam_after(model: &mut Model, fork: Vec<OwnedEventId>) -> Vec<OwnedEventId> {
    let first = model.add_after(message(MALLORY, "Spam"), &fork, &[]);
    let second = model.add_after(topic(MALLORY, "Spam"), std::slice::from_ref(&first), &[]);
    let third = model.add_after(message(MALLORY, "More"), std::slice::from_ref(&second), &[]);
    vec![first, second, third]
}

#[test]
fn a_banned_users_events_are_history_if_our_first_join_descends_from_them() {
    let mut model = room();
    let fork = model.heads();
    model.add(member(FOUNDER, MALLORY, "ban"));
    let spam = spam_after(&mut model, fork);
    let merge = model.add(message(FOUNDER, "Together"));
    let mut server = joined(&mut model, &[merge]);

    server.resync(&model);
    scroll_back(&mut server, &model, 1);

    assert_eq!(count_shown(&server, &spam), spam.len());
}

/// How the spam was hidden in our first stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Hidden {
    /// It came as news after Mallory's removal.
    SoftFailed,
    /// She was out before we joined, and it came while our state was partial.
    HeldBack,
}

struct Story {
    hidden: Hidden,
    model: Model,
    server: Server,
    spam: Vec<OwnedEventId>,
}

impl Story {
    /// We have hidden the spam, and have been kicked.
    fn new(hidden: Hidden, exit: &str) -> Self {
        let mut model = room();
        let (fork, removal) = (model.heads(), member(FOUNDER, MALLORY, exit));
        if hidden == Hidden::HeldBack {
            model.add(removal.clone());
        }
        chatter(&mut model);
        let trunk = model.heads();
        let early = (hidden == Hidden::HeldBack).then(|| spam_after(&mut model, fork));
        let mut server = joined(&mut model, &trunk);
        let spam = early.unwrap_or_else(|| {
            server.resync(&model);
            let fork = model.heads();
            let removal = model.add(removal);
            server.push(&model, &removal);
            spam_after(&mut model, fork)
        });
        for id in &spam {
            server.push(&model, id);
            server.fetch_all(&model);
        }
        server.resync(&model);
        scroll_back(&mut server, &model, 1);
        assert_eq!(count_shown(&server, &spam), 0);
        let trunk = Vec::from_iter(model.heads().into_iter().filter(|it| *it != spam[2]));
        let kick = model.add_after(member(FOUNDER, ADA, "leave"), &trunk, &[]);
        server.push(&model, &kick);
        Self { hidden, model, server, spam }
    }

    /// A member who knows of her removal cites the spam, as servers do to merge it away.
    fn merge(&mut self) {
        let mut parents = self.model.heads();
        parents.retain(|it| *it != self.spam[2]);
        parents.push(self.spam[2].clone());
        self.model.add_after(message(FOUNDER, "Together"), &parents, &[]);
    }

    /// How much of the spam is shown once we have joined on top of all that there is.
    fn shown_after_our_return(&mut self, participation: u32, scrolls_first: bool) -> usize {
        let Self { model, server, spam, .. } = self;
        let heads = model.heads();
        returns(server, model, &heads);
        let mut early = 0;
        if scrolls_first {
            scroll_back(server, model, participation);
            early = count_shown(server, spam);
            server.restart();
        }
        server.resync(model);
        scroll_back(server, model, participation);
        early.max(count_shown(server, spam))
    }
}

fn in_each_case(check: impl Fn(Story, bool) -> bool) {
    let mut failed = Vec::new();
    for hidden in [Hidden::SoftFailed, Hidden::HeldBack] {
        for exit in ["ban", "leave"] {
            for scrolls_first in [false, true] {
                if !check(Story::new(hidden, exit), scrolls_first) {
                    failed.push((hidden, exit, scrolls_first));
                }
            }
        }
    }
    assert_eq!(failed, []);
}

#[test]
fn what_we_have_hidden_stays_so_if_we_join_again_on_top_of_a_merge() {
    in_each_case(|mut story, scrolls_first| {
        story.merge();
        chatter(&mut story.model);
        story.shown_after_our_return(2, scrolls_first) == 0
    });
}

#[test]
fn what_we_have_hidden_stays_so_if_our_join_itself_cites_it_and_at_the_next_return() {
    in_each_case(|mut story, scrolls_first| {
        let first = story.shown_after_our_return(2, scrolls_first);
        leaves(&mut story.server, &mut story.model, ADA);
        story.merge();
        first + story.shown_after_our_return(3, scrolls_first) == 0
    });
}

#[test]
fn what_we_have_hidden_stays_so_if_its_sender_has_added_to_it_while_we_were_away() {
    in_each_case(|mut story, scrolls_first| {
        story.model.add_after(message(MALLORY, "Yet more"), &story.spam[2..], &[]);
        story.model.add(message(FOUNDER, "Together"));
        story.shown_after_our_return(2, scrolls_first) == 0
    });
}

#[test]
fn a_members_answer_shows_what_was_held_back_but_not_what_soft_failed() {
    in_each_case(|mut story, scrolls_first| {
        story.model.add_after(message(FOUNDER, "Enough"), &story.spam[2..], &[]);
        story.model.add(message(FOUNDER, "Together"));
        story.shown_after_our_return(2, scrolls_first)
            == if story.hidden == Hidden::HeldBack { 3 } else { 0 }
    });
}

#[test]
fn a_join_on_top_of_it_shows_what_was_held_back_but_not_what_soft_failed() {
    in_each_case(|mut story, scrolls_first| {
        let carol = "@carol:near";
        story.model.add_after(member(carol, carol, "join"), &story.spam[2..], &[]);
        story.model.add(message(FOUNDER, "Together"));
        story.shown_after_our_return(2, scrolls_first)
            == if story.hidden == Hidden::HeldBack { 3 } else { 0 }
    });
}

#[test]
fn a_soft_failed_message_stays_hidden_though_a_banned_accomplice_has_joined_on_top_of_it() {
    let (mut story, eve) = (Story::new(Hidden::SoftFailed, "ban"), "@eve:rogue");
    story.model.add_after(member(eve, eve, "join"), &story.spam[2..], &[]);
    story.model.add(member(FOUNDER, eve, "ban"));

    let shown = story.shown_after_our_return(2, true);

    assert_eq!(shown, 0);
}

#[test]
fn a_soft_failed_message_stays_hidden_though_an_answer_with_two_parents_follows_it() {
    let mut story = Story::new(Hidden::SoftFailed, "ban");
    let Story { model, spam, .. } = &mut story;
    let fork = model[&spam[0]].event.prev_events().to_vec();
    let aside = model.add_after(message(FOUNDER, "By the way"), &fork, &[]);
    model.add_after(message(FOUNDER, "Enough"), &[spam[2].clone(), aside], &[]);
    model.add(message(FOUNDER, "Together"));

    let shown = story.shown_after_our_return(2, false);

    assert_eq!(shown, 0);
}

#[test]
fn a_soft_failed_message_stays_hidden_though_we_learn_of_an_answer_at_a_second_return() {
    let mut story = Story::new(Hidden::SoftFailed, "ban");
    story.merge();
    let Story { model, server, spam, .. } = &mut story;
    let heads = model.heads();
    returns(server, model, &heads);
    let kick = model.add(member(FOUNDER, ADA, "leave"));
    server.push(model, &kick);
    model.add_after(message(FOUNDER, "Enough"), &spam[2..], &[]);
    model.add(message(FOUNDER, "Together"));

    let shown = story.shown_after_our_return(3, false);

    assert_eq!(shown, 0);
}

fn lets_her_back(model: &mut Model) {
    model.add(member(FOUNDER, MALLORY, "leave"));
    model.add(member(MALLORY, MALLORY, "join"));
}

#[test]
fn a_hidden_message_is_shown_after_our_return_if_its_sender_is_back() {
    in_each_case(|mut story, scrolls_first| {
        story.merge();
        lets_her_back(&mut story.model);
        story.shown_after_our_return(2, scrolls_first) == 3
    });
}

/// That brings the spam into the graph once more, under a partial state that omits her.
#[test]
fn a_hidden_message_that_its_sender_builds_on_after_our_return_is_shown_only_if_she_is_back() {
    for is_back in [false, true] {
        in_each_case(|mut story, scrolls_first| {
            story.merge();
            let Story { mut model, mut server, spam, .. } = story;
            if is_back {
                lets_her_back(&mut model);
            }
            let heads = model.heads();
            returns(&mut server, &mut model, &heads);
            let news = model.add_after(message(MALLORY, "Yet more"), &spam[2..], &[]);
            server.push(&model, &news);
            server.fetch_all(&model);
            if scrolls_first {
                server.restart();
                scroll_back(&mut server, &model, 2);
            }
            assert_eq!(count_shown(&server, &spam), 0);

            server.resync(&model);
            scroll_back(&mut server, &model, 2);

            count_shown(&server, &spam) == if is_back { 3 } else { 0 }
        });
    }
}
