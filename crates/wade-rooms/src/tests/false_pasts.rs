//! A member's word on the state before an old event takes nothing from the state at our join.

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{EventIndex, RoomVersion};

use super::{
    expiry,
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow},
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
fn nor_does_an_omitted_member() {
    Past::each(|past| {
        let mut lie = past.model[&past.closing[1]].before.clone();
        lie.retain(|(_, key), _| key != BO);
        past.lie(past.closing[1].clone(), lie);
    });
}

#[test]
fn nor_does_a_false_state_before_its_parent() {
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
fn nor_does_it_replace_the_state_before_the_first_event_that_is_kept() {
    let mut past = Past::after_expiry();
    let mut lie = past.state();
    lie.retain(|(_, key), _| key != SPAMMER);

    past.lie(past.last.clone(), lie);
    past.server.engine.reauthorize_from(LogIndex::MIN);
    past.server.run();

    past.assert_unharmed();
}

/// A witness can only add to a state, so the later leave stays in it.
#[test]
#[should_panic(expected = "known issue: a false past rejects an old message")]
fn a_later_leave_in_a_false_state_does_not_reject_an_old_message() {
    Past::each(|past| {
        past.lie(past.closing[0].clone(), past.state());

        let view = past.server.view();
        let said = view.meta(view.find(&past.closing[0]).unwrap().unwrap().index).unwrap();
        assert!(!said.is_rejected(), "known issue: a false past rejects an old message");
    });
}
