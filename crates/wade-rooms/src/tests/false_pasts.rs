//! A member's word on the state before an old event takes nothing from the state at our join.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{Draft, EventIndex, RoomVersion, Trust};

use super::{
    cases::Case,
    expiry,
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
    model::{FOUNDER, Model, draft, member, message, reissued},
    oracle::WholeState,
    server::Server,
};
use crate::LogIndex;

const BO: &str = "@bo:far";
const SPAMMER: &str = "@spammer:shady";

/// Bo closes the room, invites Ada and leaves. Mallory is a member without power. Gives a message, and
/// the closing that follows it.
fn bo_closes_the_room(model: &mut Model) -> [OwnedEventId; 2] {
    model.add(member(MALLORY, MALLORY, "join"));
    model.add(member(BO, BO, "join"));
    model.add(model.levels(FOUNDER, json!({BO: 50})));
    model.add(member(FOUNDER, SPAMMER, "ban"));
    let rule = draft(BO, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    let closing = [message(BO, "Closing time"), rule].map(|it| model.add(it));
    model.add(member(BO, ADA, "invite"));
    model.add(member(BO, BO, "leave"));
    closing
}

struct Past {
    server: Server,
    model: Model,
    closing: [OwnedEventId; 2],
    /// The latest event before which we know no state.
    last: OwnedEventId,
}

impl Past {
    fn each(story: impl Fn(&mut Self)) {
        for version in RoomVersion::ALL {
            let mut model = Model::new(version, 1);
            let closing = bo_closes_the_room(&mut model);
            chatter(&mut model);
            let [last, _] = ["One", "Two"].map(|it| model.add(message(FOUNDER, it)));
            let mut server = ada_joins(&mut model);
            server.resync(&model);
            let mut past = Self { server, model, closing, last };

            story(&mut past);

            past.server.restart();
            past.assert_unharmed();
        }
    }

    /// A server that has been there all along, and has let the first rows of its log expire.
    fn after_expiry() -> Self {
        let (mut model, mut server) = expiry::room("newcomer");
        let closing = bo_closes_the_room(&mut model);
        model.add(member(ADA, ADA, "join"));
        follow(&mut server, &model, 0);
        let chat = server.hears_chat(&mut model, 40);
        server.expire(10, EventIndex(u32::MAX));
        let last = chat.into_iter().take_while(|id| !server.has(id)).last().unwrap();
        Self { server, model, closing, last }
    }

    /// Mallory's own entry is hers to choose.
    fn assert_unharmed(&mut self) {
        let [ours, truth] = [self.state(), self.model.current()].map(|mut state| {
            state.retain(|(_, key), _| key != MALLORY);
            self.model.numbers(&state)
        });
        assert_eq!(ours, truth, "{:?}", self.model.oracle.version);
        self.server.send(&mut self.model, message(ADA, "Hello")).unwrap();
    }

    fn state(&self) -> WholeState {
        self.server.whole(&self.model, self.server.engine.status().state.known())
    }

    /// Mallory builds on a true `event`, so that we ask for the `state` before it.
    fn lie(&mut self, event: OwnedEventId, state: WholeState) {
        let Self { server, model, .. } = self;
        let parents = [model.heads(), vec![event.clone()]].concat();
        let bait = model.add_after(message(MALLORY, "Hello"), &parents, &[]);
        server.push(model, &bait);
        server.fetch_all(model);
        server.is_told_state(model, &event, &state, "rogue");
        server.resync(model);
    }
}

#[test]
fn a_later_leave_in_a_false_state_does_not_reject_what_our_join_rests_on() {
    Past::each(|past| past.lie(past.closing[1].clone(), past.state()));
}

#[test]
fn a_member_that_a_false_state_omits_does_not_reject_what_our_join_rests_on() {
    Past::each(|past| {
        let mut lie = past.model[&past.closing[1]].before.clone();
        lie.retain(|(_, key), _| key != BO);
        past.lie(past.closing[1].clone(), lie);
    });
}

#[test]
fn a_false_state_before_its_parent_does_not_reject_an_event_that_our_join_rests_on() {
    Past::each(|past| past.closing.clone().into_iter().for_each(|it| past.lie(it, past.state())));
}

/// Mallory's change of name is from after our join, and claims to be as old as can be.
#[test]
fn a_false_state_before_an_ancestor_does_not_replace_the_state_at_our_join() {
    Past::each(|past| {
        let Past { server, model, last, .. } = past;
        let renamed = model.sign_after(member(MALLORY, MALLORY, "join"), &model.heads(), &[]);
        let renamed = reissued(model.oracle.version, &renamed, "origin_server_ts", json!(1));
        let renamed = model.adopt(renamed);
        server.push(model, &renamed);
        let mut lie = model[&*last].before.clone();
        lie.extend(model.oracle.state_of([renamed]));
        lie.retain(|(_, key), _| key != SPAMMER);

        past.lie(past.last.clone(), lie);
    });
}

#[test]
fn a_false_state_does_not_reject_an_event_that_has_expired() {
    let mut past = Past::after_expiry();

    past.lie(past.closing[1].clone(), past.state());

    past.assert_unharmed();
}

#[test]
fn a_false_state_does_not_replace_the_one_before_the_first_event_that_has_not_expired() {
    let mut past = Past::after_expiry();
    let mut lie = past.state();
    lie.retain(|(_, key), _| key != SPAMMER);

    past.lie(past.last.clone(), lie);
    past.server.engine.base.reauthorize_from(LogIndex::MIN);
    past.server.run();

    past.assert_unharmed();
}

fn is_rejected(server: &Server, id: &OwnedEventId) -> bool {
    let view = server.view();
    view.meta(view.find(id).unwrap().unwrap().index).unwrap().is_rejected()
}

fn hear_a_witness(server: &mut Server, model: &Model) {
    server.compare(model, Trust::Vouched, |id| model[id].before.clone());
}

#[test]
fn a_witness_takes_out_a_later_leave_that_has_rejected_an_old_message() {
    Past::each(|past| {
        past.lie(past.closing[0].clone(), past.state());

        hear_a_witness(&mut past.server, &past.model);

        assert!(!is_rejected(&past.server, &past.closing[0]));
    });
}

/// Ada joins beside `branch`, which is shallower than her join. Gives its events.
fn ada_joins_beside(branch: impl IntoIterator<Item = Draft>) -> (Server, Model, Vec<OwnedEventId>) {
    let mut model = Model::new(RoomVersion::V11, 1);
    for user in [MALLORY, BO, SPAMMER] {
        model.add(member(user, user, "join"));
    }
    let mut trunk = model.add(model.levels(FOUNDER, json!({BO: 50})));
    let branch = Vec::from_iter(branch.into_iter().map(|it| model.add(it)));
    for it in ["One", "Two", "Three"].map(|it| message(FOUNDER, it)) {
        trunk = model.add_after(it, &[trunk], &[]);
    }
    let join = model.add_after(member(ADA, ADA, "join"), &[trunk], &[]);
    let mut server = Server::new(&Case::chosen(0, &[]).store, "newcomer", &model);
    server.join(&model, &join);
    server.resync(&model);
    (server, model, branch)
}

#[test]
fn a_witness_takes_out_a_later_leave_that_has_rejected_a_ban_beside_our_join() {
    for lied_about in 0..2 {
        let (mut server, mut model, branch) =
            ada_joins_beside([message(FOUNDER, "Spam!"), member(BO, SPAMMER, "ban")]);
        let leave = model.add_after(member(BO, BO, "leave"), &model.heads()[..1], &[]);
        let merge = model.add(message(FOUNDER, "All together"));
        let mut lie = model[&branch[lied_about]].before.clone();
        lie.extend(model.oracle.state_of([leave.clone()]));
        [&leave, &branch[lied_about], &merge].iter().for_each(|id| server.push(&model, id));
        server.fetch_all(&model);
        assert!(server.is_told_state(&model, &branch[lied_about], &lie, "rogue"));
        server.resync(&model);

        hear_a_witness(&mut server, &model);

        server.assert_agrees(&model);
    }
}

/// Mallory's message follows a ban, and claims to be as old as can be.
#[test]
fn a_lying_witness_takes_out_no_ban_that_we_have_only_from_that_state() {
    for is_parent_of_join in [true, false] {
        let (mut server, mut model, ban) = ada_joins_beside([member(BO, SPAMMER, "ban")]);
        let said = model.sign_after(message(MALLORY, "Hello"), &ban, &[]);
        let said = reissued(RoomVersion::V11, &said, "depth", json!(2));
        let said = model.adopt(reissued(RoomVersion::V11, &said, "origin_server_ts", json!(1)));
        let next = model.add(member(ADA, ADA, "join"));
        if is_parent_of_join {
            server = Server::new(&Case::chosen(0, &[]).store, "newcomer", &model);
            server.join(&model, &next);
        } else {
            server.push(&model, &next);
        }
        server.resync(&model);
        assert!(
            server.view().events_with_supplied_state().unwrap().iter().any(|it| it.id() == said)
        );

        server.compare(&model, Trust::Vouched, |_| model[&ban[0]].before.clone());

        server.assert_agrees(&model);
    }
}

/// In a large room a witness is asked only there, unless it disagrees.
#[test]
fn no_common_descendant_stands_for_a_state_that_has_rejected_a_message() {
    for lied_about in 0..2 {
        let (mut server, mut model, branch) =
            ada_joins_beside([message(FOUNDER, "Who is there?"), message(BO, "Me")]);
        let merge = model.add(message(FOUNDER, "All together"));
        let mut lie = model[&branch[lied_about]].before.clone();
        lie.retain(|(_, key), _| key != BO);
        [&branch[lied_about], &merge].iter().for_each(|id| server.push(&model, id));
        server.fetch_all(&model);
        assert!(server.is_told_state(&model, &branch[lied_about], &lie, "rogue"));

        let view = server.view();
        let supplied = view.events_with_supplied_state().unwrap();
        let supplied = Vec::from_iter(supplied.iter().map(|it| it.index));
        assert_eq!(
            view.common_descendant(&supplied).unwrap().unwrap().event.id(),
            branch[lied_about]
        );
    }
}

/// We have the leave only from supplied states, so a mere comparison would not take it out.
#[test]
fn a_witness_takes_out_a_later_leave_that_is_beside_our_join_too() {
    let (mut server, mut model, branch) =
        ada_joins_beside([message(BO, "Goodbye"), member(BO, BO, "leave")]);
    let merge = model.add(message(FOUNDER, "All together"));
    server.push(&model, &merge);
    server.resync(&model);
    let bait = model.add_after(message(MALLORY, "Hello"), &[merge, branch[0].clone()], &[]);
    let mut lie = model[&branch[0]].before.clone();
    lie.extend(model.oracle.state_of([branch[1].clone()]));
    server.push(&model, &bait);
    server.fetch_all(&model);
    server.is_told_state(&model, &branch[0], &lie, "rogue");
    server.resync(&model);
    assert!(is_rejected(&server, &branch[0]));

    server.ask_a_witness(&model);

    assert!(!is_rejected(&server, &branch[0]));
}

/// The states at the parents would tell it from a true join that the resident has hidden.
#[test]
fn a_witness_cannot_add_a_join_under_older_rules_to_the_state_at_our_join() {
    let mut model = room();
    let while_public = model.heads();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    model.add(member(FOUNDER, ADA, "invite"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let backdated = model.add_after(member("@eve:rogue", "@eve:rogue", "join"), &while_public, &[]);

    server.compare(&model, Trust::Vouched, |id| {
        let mut state = model[id].before.clone();
        state.extend(model.oracle.state_of([backdated.clone()]));
        state
    });

    let state = server.whole(&model, server.engine.status().state.known());
    assert!(
        state.values().all(|id| *id != backdated),
        "a witness adds an event with old auth events"
    );
}

#[test]
fn what_the_history_rejects_leaves_a_state_that_was_told_behind_an_invented_parent() {
    let mut model = room();
    let as_moderator = Vec::from_iter(model.current().into_values());
    model.add(member(MALLORY, MALLORY, "leave"));
    model.add(member(SPAMMER, SPAMMER, "join"));
    let honest = [model.add(member(BO, BO, "join"))];
    let ban = model.add_after(member(MALLORY, BO, "ban"), &honest, &as_moderator);
    assert!(!model[&ban].accepted);
    let withheld = model.add_after(message(SPAMMER, "Withheld"), &honest, &[]);
    let bait = model.add_after(message(SPAMMER, "Hello"), &[withheld.clone(), ban.clone()], &[]);
    let mut lie = model[&bait].before.clone();
    lie.extend(model.oracle.state_of([ban]));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    server.supply_state_as(&model, &bait, &lie);
    let state = |server: &Server| server.whole(&model, server.engine.status().state.known());
    assert!(state(&server) != model.current());
    server.store_outliers(&model, model.order.iter().filter(|id| **id != withheld).cloned());

    server.engine.told().derive_supplied_states().unwrap();
    server.run();
    assert!(state(&server) == model.current(), "the forged ban stays");

    server.restart();
    let word = |id: &_| if id == bait { &lie } else { &model[id].before }.clone();
    server.compare(&model, Trust::Vouched, word);
    assert!(state(&server) == model.current(), "the liar has added it again");
}
