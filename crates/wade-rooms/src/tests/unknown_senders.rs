//! A scroll under partial state comes to the messages of a user who joined beside an earlier stay.
//! In the end we show what we would have shown had nobody scrolled so early.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::Draft;

use super::{
    latecomers::{ADA, MALLORY},
    model::{FOUNDER, Model, draft, member, message},
    returns::{leaves, returns, under_full_state},
    server::{Server, Urgency},
};
use crate::{Display, History, Stop, full_state::full};

const BOB: &str = "@bob:far";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Scroll {
    Late,
    Early,
    BeforeARestart,
    BeforeAFurtherReturn,
    BeforeACorrection,
}

/// Bob has joined and said `hello` beyond a partition.
struct Story {
    server: Server,
    model: Model,
    fork: Vec<OwnedEventId>,
    join: [OwnedEventId; 1],
    hello: [OwnedEventId; 1],
    /// Nobody cites it or its branch. It is pushed to us when Ada is back.
    pushed: Option<OwnedEventId>,
    /// What the peer that gives us history rejects.
    disowned: Vec<OwnedEventId>,
}

impl Story {
    fn new() -> Self {
        let (server, mut model, fork) = under_full_state();
        let join = [model.add_after(member(BOB, BOB, "join"), &fork, &[])];
        let hello = [model.add_after(message(BOB, "Hello"), &join, &[])];
        Self { server, model, fork, join, hello, pushed: None, disowned: Vec::new() }
    }

    /// Bob speaks after `parent`, and cites what was in force when he joined.
    fn evades(&mut self, parent: OwnedEventId) -> OwnedEventId {
        let cited = Vec::from_iter(self.model[&self.hello[0]].before.values().cloned());
        let spam = self.model.add_after(message(BOB, "Spam"), &[parent], &cited);
        assert!(!self.model[&spam].accepted);
        spam
    }

    /// On her side of the partition, Ada leaves, returns and leaves again.
    fn ada_comes_and_goes(&mut self) {
        let Self { server, model, .. } = self;
        let mut heard = [leaves(server, model, ADA)];
        for _ in 0..10 {
            heard = [model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
        }
        returns(server, model, &heard);
        server.resync(model);
        leaves(server, model, ADA);
    }

    /// The partition heals, with `loose` events cited too. Ada comes back and scrolls.
    fn ends(mut self, scroll: Scroll, loose: &[OwnedEventId]) -> Vec<OwnedEventId> {
        let mut parents = [&self.model.heads(), loose].concat();
        parents.retain(|id| Some(id) != self.pushed.as_ref());
        let healed = [self.model.add_after(message(FOUNDER, "Together again"), &parents, &[])];
        let [back] = returns(&mut self.server, &mut self.model, &healed);
        if scroll == Scroll::BeforeACorrection {
            // The resync then takes several turns.
            for _ in 0..20 {
                let latest = [self.model.order.last().unwrap().clone()];
                let news = self.model.add_after(message(FOUNDER, "News"), &latest, &[]);
                self.server.push(&self.model, &news);
            }
        }
        self.pushed.iter().for_each(|id| self.server.push(&self.model, id));
        if scroll != Scroll::Late {
            self.scroll();
        }
        if scroll == Scroll::BeforeARestart {
            self.server.restart();
        } else if scroll == Scroll::BeforeAFurtherReturn {
            let heard = [leaves(&mut self.server, &mut self.model, ADA)];
            returns(&mut self.server, &mut self.model, &heard);
        } else if scroll == Scroll::BeforeACorrection {
            self.has_state_corrected(&back);
        }
        self.server.resync(&self.model);
        self.scroll();
        self.server.restart();
        self.server.shown(Display::Quiet)
    }

    /// The state before `join` comes without Mallory, and a witness corrects that during the resync.
    fn has_state_corrected(&mut self, join: &OwnedEventId) {
        let Self { server, model, .. } = self;
        let mut state = model[join].before.clone();
        state.retain(|(_, key), _| key != MALLORY);
        server.urgency = Urgency::OneTurn;
        server.supply_state_as(model, join, &state);
        let at = server.view().find(join).unwrap().unwrap().index;
        while server.view().meta(at).unwrap().under_full_state.is_none() {
            server.take_a_turn();
        }
        assert!(server.engine.status().state.is_partial());
        let old = server.view().meta(at).unwrap().supplied_state.unwrap();
        let new = server.make_state(model, &model[join].before);
        assert!(server.engine.judge().replace_supplied_state(at, old, new).unwrap());
    }

    /// Fills every gap, in pages of one generation.
    fn scroll(&mut self) {
        let Self { server, model, disowned, .. } = self;
        for stay in (1..=server.engine.status().log_end.participation()).rev() {
            while let Some(gap) = server.view().gap(stay).unwrap() {
                server.store_outliers(model, gap.frontier.clone());
                let (events, disowned) = (gap.frontier, disowned.clone());
                let mut page = History { events, disowned, ..History::default() };
                while let Some((id, why)) =
                    server.engine.history().backfill(stay, &page).unwrap().needs_state
                {
                    assert_eq!(why, Stop::Verdict);
                    let state = server.make_state(model, &model[&id].before);
                    page.states.insert(id, Some(full(state)));
                }
                server.run();
            }
        }
    }
}

fn whenever_ada_scrolls(test: impl Fn(Story, Scroll)) {
    for scroll in [
        Scroll::Late,
        Scroll::Early,
        Scroll::BeforeARestart,
        Scroll::BeforeAFurtherReturn,
        Scroll::BeforeACorrection,
    ] {
        test(Story::new(), scroll);
    }
}

#[test]
fn an_early_scroll_does_not_hide_a_user_who_joined_beside_an_earlier_stay() {
    whenever_ada_scrolls(|mut story, scroll| {
        let [hello] = story.hello.clone();
        story.ada_comes_and_goes();

        assert!(story.ends(scroll, &[]).contains(&hello), "{scroll:?}");
    });
}

#[test]
fn an_early_scroll_does_not_show_what_an_unknown_user_said_after_a_ban_a_leave_or_a_mute() {
    let exits: [fn(&Model) -> _; 3] = [
        |_| member(FOUNDER, BOB, "ban"),
        |_| member(BOB, BOB, "leave"),
        |model| model.levels(FOUNDER, json!({BOB: -1})),
    ];
    for (case, exit) in exits.into_iter().enumerate() {
        whenever_ada_scrolls(|mut story, scroll| {
            let exit = story.model.add_after(exit(&story.model), &story.hello, &[]);
            let ([hello], spam) = (story.hello.clone(), [story.evades(exit)]);
            story.ada_comes_and_goes();

            let shown = story.ends(scroll, &spam);

            assert!(shown.contains(&hello) && !shown.contains(&spam[0]), "{case} {scroll:?}");
        });
    }
}

#[test]
fn an_early_scroll_does_not_show_what_an_unknown_user_said_after_their_join_had_lost() {
    for is_let_in in [false, true] {
        whenever_ada_scrolls(|mut story, scroll| {
            let [hello] = story.hello.clone();
            let closing = story.model.add_after(join_rule("invite"), &story.fork, &[]);
            let merge = story.model.add_after(message(FOUNDER, "Closed"), &[closing, hello], &[]);
            let spam = [story.evades(merge.clone())];
            let open = [story.model.add_after(join_rule("public"), &[merge], &[])];
            let mut far = [story.model.add_after(message(FOUNDER, "Open"), &open, &[])];
            if is_let_in {
                far = [story.model.add_after(member(BOB, BOB, "join"), &far, &[])];
            }
            story.ada_comes_and_goes();

            let shown = story.ends(scroll, &spam);

            assert!(shown.contains(&far[0]) && !shown.contains(&spam[0]), "{is_let_in} {scroll:?}");
        });
    }
}

fn join_rule(rule: &str) -> Draft {
    draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": rule}))
}

#[test]
fn an_early_scroll_does_not_show_what_an_unknown_user_backdated_after_a_ban() {
    whenever_ada_scrolls(|mut story, scroll| {
        let ban = story.model.add_after(member(FOUNDER, BOB, "ban"), &story.hello, &[]);
        let spam = story.model.add_after(message(BOB, "Spam"), &story.join, &[]);
        let more = story.model.add_after(message(BOB, "More"), std::slice::from_ref(&spam), &[]);
        story.pushed = Some(more.clone());
        let [hello] = story.hello.clone();
        story.ada_comes_and_goes();

        let shown = story.ends(scroll, &[]);

        assert!(shown.contains(&ban) && shown.contains(&hello), "{scroll:?}");
        assert!(!shown.contains(&spam) && !shown.contains(&more), "{scroll:?}");
    });
}

#[test]
fn a_state_that_follows_from_an_earlier_stay_overrules_a_peer_that_rejects_the_message() {
    whenever_ada_scrolls(|mut story, scroll| {
        let [hello] = story.hello.clone();
        story.disowned.push(hello.clone());
        story.ada_comes_and_goes();

        assert!(story.ends(scroll, &[]).contains(&hello), "{scroll:?}");
    });
}

/// Neither join's state has the mute, so an estimate would go by the levels that Bob cites.
#[test]
fn no_scroll_shows_what_they_said_under_a_mute_that_has_lost() {
    let mut story = Story::new();
    let mute = story.model.levels(MALLORY, json!({MALLORY: 50, BOB: -1}));
    let mute = story.model.add_after(mute, &story.hello, &[]);
    let spam = [story.evades(mute)];
    story.model.add_after(story.model.levels(FOUNDER, json!({})), &story.fork, &[]);
    story.ada_comes_and_goes();

    assert!(!story.ends(Scroll::Late, &spam).contains(&spam[0]));
}
