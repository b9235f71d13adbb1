//! A partition heals, with much conflicting state on each side.

use std::path::Path;

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::RoomVersion;
use wade_store::Store;

use super::{
    model::{FOUNDER, Model, draft, member, message, redacted_copy},
    server::{Server, Urgency, much_later},
};
use crate::{Arrival, Display};

const DEPTH: usize = 150;

/// Ada's server has its own side of a deep fork. Gives the other side.
fn one_side_of_a_deep_fork(folder: &Path) -> (Server, Model, Vec<OwnedEventId>) {
    let store = Store::open_in(folder).unwrap();
    let mut model = Model::new(RoomVersion::V11, 1);
    let split = model.add(member("@ada:near", "@ada:near", "join"));
    let mut side = |server: &str| {
        let mut events = vec![split.clone()];
        for n in 0..DEPTH {
            let user = format!("@user{}:{server}", n / 3);
            let rename = json!({"membership": "join", "displayname": n.to_string()});
            let draft = match n % 3 {
                // With the power levels in conflict, no slot can be resolved alone.
                _ if n == 0 => model.levels(FOUNDER, json!({format!("@moderator:{server}"): 50})),
                2 => message(&user, "hello"),
                _ => draft(&user, "m.room.member", Some(&user), rename),
            };
            events.push(model.add_after(draft, &events[n..], &[]));
        }
        events
    };
    let (near, far) = (side("north"), side("south"));
    let mut server = Server::founding(&store, "near", &model);
    let before_split = model.order.iter().take_while(|&id| *id != split);
    before_split.chain(&near).for_each(|id| server.push(&model, id));
    (server, model, far)
}

#[test]
fn we_sign_no_merge_with_a_part_of_a_deep_fork_though_it_is_resolved_between_two_pages() {
    let folder = tempfile::tempdir().unwrap();
    let (mut server, mut model, far) = one_side_of_a_deep_fork(folder.path());
    server.send(&mut model, message("@ada:near", "apart")).unwrap();
    let mut parents_after = |page: &[OwnedEventId], is_backlog_arriving| {
        server.engine.base.expect_more_of_any_fork(is_backlog_arriving);
        page.iter().for_each(|id| server.push(&model, id));
        assert!(server.engine.status().is_steady);
        let own = server.send(&mut model, message("@ada:near", "hello")).unwrap();
        model[&own].event.prev_events().len()
    };

    assert_eq!(parents_after(&far[..DEPTH / 2], true), 1);
    assert_eq!(parents_after(&far[DEPTH / 2..], false), 2);
}

#[test]
fn a_send_merges_a_fork_that_outruns_its_resolutions_only_once_the_room_is_not_behind() {
    let folder = tempfile::tempdir().unwrap();
    let (mut server, mut model, far) = one_side_of_a_deep_fork(folder.path());
    server.send(&mut model, message("@ada:near", "apart")).unwrap();
    server.urgency = Urgency::OneTurn;
    far.iter().for_each(|id| server.push(&model, id));
    assert!(!server.engine.status().is_steady);
    server.engine.outrun_resolutions();
    let parents_if = |behind_until| {
        server.engine.timeline().pass_nothing_before(behind_until);
        let own = server.send(&mut model, message("@ada:near", "hello")).unwrap();
        model[&own].event.prev_events().len()
    };

    assert_eq!([Some(much_later()), None].map(parents_if), [1, 2]);
}

#[test]
fn a_deep_fork_is_not_resolved_for_each_event_and_nobody_is_kept_from_speaking() {
    let folder = tempfile::tempdir().unwrap();
    let (mut server, mut model, far) = one_side_of_a_deep_fork(folder.path());

    server.urgency = Urgency::OneTurn;
    let mut own = Vec::new();
    for (n, id) in far.iter().enumerate() {
        server.push(&model, id);
        if n % 70 == 69 {
            own.push(server.send(&mut model, message("@ada:near", &n.to_string())).unwrap());
            server.take_a_turn();
        }
    }
    assert!(!server.engine.status().is_steady);
    let merge = model.add(message(FOUNDER, "together again"));
    server.push(&model, &merge);
    server.resync(&model);

    server.assert_agrees(&model);
    assert!(server.merges_worked_out <= 5, "{} resolutions", server.merges_worked_out);
    let shown = server.shown(Display::Live);
    assert!(far.iter().chain(&own).chain([&merge]).all(|id| shown.contains(id)));
}

#[test]
fn a_merge_that_was_under_way_when_an_intact_copy_came_is_worked_out_again() {
    let folder = tempfile::tempdir().unwrap();
    let mut model = Model::new(RoomVersion::V11, 1);
    model.add(member("@bo:far", "@bo:far", "join"));
    let split = [model.add(model.levels(FOUNDER, json!({"@bo:far": 50})))];
    // Bo's change loses to the founder's only because of a field that a redaction strips.
    let mut guarded = model.levels(FOUNDER, json!({"@bo:far": 50}));
    guarded.content.insert("notifications".into(), json!({"room": 95}).try_into().unwrap());
    let guarded = model.add(guarded);
    let rival = model.levels("@bo:far", json!({"@bo:far": 50, "@cy:far": 10}));
    let mut tip = model.add_after(rival, &split, &[]);
    for user in (0..100).map(|n| format!("@user{n}:far")) {
        tip = model.add_after(member(&user, &user, "join"), &[tip], &[]);
    }
    let mut server = Server::founding(&Store::open_in(folder.path()).unwrap(), "near", &model);
    model.order.iter().filter(|&id| *id != guarded).for_each(|id| server.push(&model, id));
    let copy = redacted_copy(RoomVersion::V11, &model[&guarded].event);
    server.engine.receive(vec![copy], ruma::server_name!("hub"), Arrival::Pushed).unwrap();
    server.engine.advance_while(|| true).unwrap();
    server.engine.commit().unwrap();
    let merge = server.engine.heads().merges_to_start(much_later()).remove(0);
    let resolution = merge.work_out(server.engine.base.cache()).unwrap();

    server.urgency = Urgency::OneTurn;
    server.push(&model, &guarded);
    server.engine.merged(&merge, resolution).unwrap();
    server.resync(&model);

    server.assert_agrees(&model);
}

#[test]
fn our_event_cites_no_more_than_twenty_parents_however_many_branches_of_ours_come_back() {
    let folder = tempfile::tempdir().unwrap();
    let mut model = Model::new(RoomVersion::V11, 1);
    let split = [model.add(member("@ada:near", "@ada:near", "join"))];
    for user in (0..100).map(|n| format!("@user{n}:far")) {
        model.add(member(&user, &user, "join"));
    }
    // They were lost with a disk, and so were never merged here.
    for user in (0..30).map(|n| format!("@user{n}:near")) {
        model.add_after(member(&user, &user, "join"), &split, &[]);
    }
    let mut server = Server::founding(&Store::open_in(folder.path()).unwrap(), "near", &model);
    server.urgency = Urgency::OneTurn;
    model.order.iter().for_each(|id| server.push(&model, id));

    let sent = server.send(&mut model, message("@ada:near", "hello")).unwrap();

    assert_eq!(model[&sent].event.prev_events().len(), 20);
}
