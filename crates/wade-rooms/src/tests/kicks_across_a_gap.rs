//! What a kick of our user undoes, if its parent is lost and nobody tells us the state before it.

use ruma::OwnedEventId;
use serde_json::json;

use super::{
    latecomers::{ADA, MALLORY, follow},
    model::{FOUNDER, Model, draft, member, message, reissued},
    returns::under_full_state,
    server::Server,
};

/// Ada is a moderator, and Mallory has this level.
pub(super) fn mallory_gets(level: u32, server: &mut Server, model: &mut Model) {
    let levels = model.add(model.levels(FOUNDER, json!({ADA: 50, MALLORY: level})));
    follow(server, model, model.number(&levels));
}

/// Does what resync does when it is refused the state before `kick`. Gives the state that results.
pub(super) fn obeys(server: &mut Server, model: &Model, kick: &OwnedEventId) -> Vec<OwnedEventId> {
    server.push(model, kick);
    let (view, ours) = (server.view(), server.engine.status().state.known());
    let edits = view.undo_changes_since(&view.find(kick).unwrap().unwrap(), ours).unwrap();
    let guess = server.engine.edit_state(ours, edits).unwrap();
    server.run();
    assert!(server.is_told_state(model, kick, &server.whole(model, guess), "newcomer"));
    server.whole(model, server.engine.status().state.known()).into_values().collect()
}

#[test]
fn a_backdated_kick_undoes_nothing_from_before_its_sender_had_the_power() {
    for (then, now) in [(75, 75), (0, 75), (0, 0)] {
        let (mut server, mut model, _) = under_full_state();
        mallory_gets(then, &mut server, &mut model);
        let content = json!({"algorithm": "m.megolm.v1.aes-sha2"});
        let encryption = draft(ADA, "m.room.encryption", Some(""), content);
        let change = server.send(&mut model, encryption).unwrap();
        let (depth, time) = (model[&change].event.depth(), model.clock);
        mallory_gets(now, &mut server, &mut model);
        let lost = [model.add(message(MALLORY, "Lost"))];
        model.clock = time - 10;
        let kick = model.sign_after(member(MALLORY, ADA, "leave"), &lost, &[]);
        let kick = model.adopt(reissued(model.oracle.version, &kick, "depth", depth.into()));

        let state = obeys(&mut server, &model, &kick);

        assert_eq!(state.contains(&kick), now == 75);
        // Whoever had the power then could as well have kicked her on old parents.
        assert_eq!(state.contains(&change), then == 0, "{then}, {now}");
    }
}
