//! A misplaced field, a repeated event or another spelling gets nobody past a check.

use ruma::server_name;
use serde_json::json;
use wade_graph::RoomVersion;

use super::LATE;
use crate::tests::{
    latecomers::{MALLORY, ada_joins, room},
    model::{FOUNDER, Model, draft, member, message, reissued},
};

/// A client may look for the target in the place where the other room versions have it.
#[test]
fn no_client_is_given_a_redaction_that_names_its_target_in_the_wrong_place() {
    for version in [RoomVersion::V10, RoomVersion::V11] {
        let mut model = Model::new(version, 1);
        model.add(member(MALLORY, MALLORY, "join"));
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let target = model.add(message(FOUNDER, "The rules"));
        server.push(&model, &target);
        let redaction = draft(MALLORY, "m.room.redaction", None, json!({}));
        let redaction = model.sign_after(redaction, &model.heads(), &[]);
        let redaction = match version {
            RoomVersion::V10 => {
                reissued(version, &redaction, "content", json!({"redacts": target}))
            }
            _ => reissued(version, &redaction, "redacts", json!(target)),
        };
        let id = model.adopt(redaction);

        server.push(&model, &id);

        let view = server.view();
        assert!(!view.is_for_clients(&view.find(&id).unwrap().unwrap()).unwrap());
    }
}

/// The answer to a join lists the room's servers, and that to a knock has its name and topic.
#[test]
fn a_banned_user_cannot_repeat_an_old_join_or_knock() {
    for (rule, membership) in [("public", "join"), ("knock", "knock")] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        server.resync(&model);
        let rules = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": rule}));
        let rules = model.add(rules);
        server.push(&model, &rules);
        let entry = model.add(member(LATE, LATE, membership));
        for _ in 0..2 {
            server.engine.admit(model[&entry].event.clone()).unwrap();
            server.run();
        }

        let ban = model.add(member(FOUNDER, LATE, "ban"));
        server.push(&model, &ban);

        let repeat = server.engine.admit(model[&entry].event.clone());
        assert!(matches!(repeat, Err(crate::Error::Unauthorized(_))));
    }
}

#[test]
fn a_final_dot_does_not_get_a_server_past_the_acl() {
    let mut model = room();
    let acl = json!({"allow": ["*"], "deny": ["evil.test", "*.evil.test"]});
    let acl = model.add(draft(FOUNDER, "m.room.server_acl", Some(""), acl));
    let acl = wade_graph::ServerAcl::set_by(&model[&acl].event);

    assert!(acl.allows(server_name!("good.test")) && acl.allows(server_name!("[::1]:8448")));
    for name in ["evil.test.", "m.evil.test.", "m.evil.test.:8448", "evil..test", ".evil.test"] {
        assert!(!acl.allows(name.try_into().unwrap()), "{name}");
    }
}
