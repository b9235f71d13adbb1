//! What one ill-willed server in the room must not be able to do.

use std::sync::Arc;

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::RoomVersion;
use wade_limits::members;
use wade_store::Store;

use super::{
    model::{FOUNDER, Model, draft, member, message, reissued},
    server::Server,
};
use crate::{Arrival, Display, Error, Room};

const ADA: &str = "@ada:home";
const MALLORY: &str = "@mallory:rogue";
const VERSION: RoomVersion = RoomVersion::V12;

/// Our server, in a room with Ada, who is ours, and Mallory, who is a moderator.
fn room() -> (Server, Model, tempfile::TempDir) {
    let folder = tempfile::tempdir().unwrap();
    let mut model = Model::new(VERSION, 1);
    model.add(member(ADA, ADA, "join"));
    model.add(member(MALLORY, MALLORY, "join"));
    model.add(model.levels(FOUNDER, json!({MALLORY: 50})));
    let mut server = Server::founding(&Store::open_in(folder.path()).unwrap(), "home", &model);
    model.order.iter().for_each(|id| server.push(&model, id));
    (server, model, folder)
}

/// Messages of Mallory's that each follow the one before, the first of them at `start`.
fn chain(model: &mut Model, start: &OwnedEventId, length: usize, body: &str) -> Vec<OwnedEventId> {
    let mut chain = vec![start.clone()];
    for n in 0..length {
        chain.push(model.add_after(message(MALLORY, body), &chain[n..], &[]));
    }
    chain.split_off(1)
}

#[test]
fn lying_about_depth_silences_nobody_who_speaks_next() {
    let (mut server, mut model, _folder) = room();
    for depth in [1_000_000, 1] {
        let lie = model.sign_after(message(MALLORY, "psst"), &model.heads(), &[]);
        let lie = model.adopt(reissued(VERSION, &lie, "depth", json!(depth)));
        server.push(&model, &lie);

        let ours = server.send(&mut model, message(ADA, "hello")).unwrap();
        let theirs = model.add(message(FOUNDER, "hello"));
        server.push(&model, &theirs);

        assert!(server.shown(Display::Live).ends_with(&[ours, theirs]));
    }
}

#[test]
fn a_demoted_moderator_cannot_redact_by_harking_back_to_the_old_power_levels() {
    let (mut server, mut model, _folder) = room();
    let old_levels = model.heads();
    let mut is_redacted_by_mallory = |model: &mut Model, parents: &[OwnedEventId]| {
        let target = model.add(message(FOUNDER, "keep me"));
        let redaction = draft(MALLORY, "m.room.redaction", None, json!({"redacts": target}));
        model.add_after(redaction, parents, &old_levels);
        model.order.iter().for_each(|id| server.push(model, id));
        let view = server.view();
        view.shown(view.find(&target).unwrap().unwrap()).unwrap().redacted_because.is_some()
    };
    assert!(is_redacted_by_mallory(&mut model, &old_levels));

    let demotion = model.add(model.levels(FOUNDER, json!({})));

    assert!(!is_redacted_by_mallory(&mut model, &[demotion]));
    assert!(!is_redacted_by_mallory(&mut model, &old_levels));
}

#[test]
fn large_events_use_up_a_servers_share_of_the_waiting_room_sooner() {
    let (mut server, mut model, _folder) = room();
    let start = model.heads().remove(0);
    let flood = chain(&mut model, &start, members::PENDING.each / 50, &"x".repeat(60_000));

    let mut outcomes =
        flood[1..].iter().map(|id| server.offer(model[id].event.clone(), Arrival::Pushed));

    assert!(outcomes.any(|outcome| matches!(outcome, Err(Error::Busy))));
}

#[test]
fn an_endless_chain_of_parents_does_not_keep_other_gaps_open() {
    let (mut server, mut model, _folder) = room();
    let start = model.heads().remove(0);
    let missed = model.add(message(FOUNDER, "lost on the way"));
    let next = model.add(message(FOUNDER, "and then"));
    let mut flood = chain(&mut model, &start, members::PENDING.total / 100, &"x".repeat(60_000));
    server.push(&model, &flood.pop().unwrap());
    for id in flood[1..].iter().rev() {
        server.offer(model[id].event.clone(), Arrival::Fetched).unwrap();
        assert!(server.engine.status().pending < 10);
    }

    server.push(&model, &next);
    server.offer(model[&missed].event.clone(), Arrival::Fetched).unwrap();

    assert!(server.shown(Display::Live).ends_with(&[missed, next]));
}

#[test]
fn hundreds_of_heads_that_all_conflict_resolve_as_any_others_do() {
    let (mut server, mut model, _folder) = room();
    let fork = model.heads();
    for user in (0..200).map(|n| format!("@puppet{n}:rogue")) {
        let join = model.add_after(member(&user, &user, "join"), &fork, &[]);
        server.push(&model, &join);
    }
    server.assert_agrees(&model);
}

#[test]
fn a_banned_user_mints_only_so_many_heads_and_the_rest_wait_to_be_merged_away() {
    let (mut server, mut model, _folder) = room();
    let before_the_ban = model.heads();
    let ban = model.add(member(FOUNDER, MALLORY, "ban"));
    server.push(&model, &ban);
    let minted = (0..300).map(|n| message(MALLORY, &n.to_string()));
    let minted = Vec::from_iter(minted.map(|draft| model.add_after(draft, &before_the_ban, &[])));
    minted.iter().for_each(|id| server.push(&model, id));
    let crowd = server.engine.status().heads.len();
    assert!(crowd < 150, "{crowd} heads");

    // Citing one herself gets it no further, but it never delays anyone who may speak.
    let her_own = model.add_after(message(MALLORY, "these too"), &minted[280..], &[]);
    server.push(&model, &her_own);
    assert_eq!(server.engine.status().heads.len(), crowd);
    let reply = model.add_after(message(FOUNDER, "who?"), &[ban, minted[279].clone()], &[]);
    server.push(&model, &reply);
    assert_eq!(server.shown(Display::Live).last(), Some(&reply));

    for _ in 0..25 {
        server.send(&mut model, message(ADA, "hello")).unwrap();
    }
    assert_eq!(server.engine.status().pending, 0);
    server.assert_agrees(&model);
}

#[test]
fn a_join_that_chooses_costly_parents_has_them_merged_away_from_the_writer() {
    let (mut server, mut model, _folder) = room();
    let fork = model.heads();
    for user in (0..100).map(|n| format!("@user{n}:far")) {
        let join = model.add(member(&user, &user, "join"));
        server.push(&model, &join);
    }
    let parents = [fork, model.heads()].concat();
    let join = model.sign_after(member("@eve:rogue", "@eve:rogue", "join"), &parents, &[]);
    assert!(server.engine.admit_if_cheap(join.clone()).unwrap().is_err());

    let (room, admitted) = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let room = Room::start(server.engine.into(), Arc::default(), Arc::default());
        (room.clone(), room.admit(join).await.unwrap())
    });

    assert_eq!(room.status().heads, [admitted.index]);
}

/// An outsider's event that cites the room's head and an event without parents. To resolve those
/// two is to resolve the whole state.
fn an_outsiders_merge(server: &mut Server, model: &mut Model) -> OwnedEventId {
    for user in (0..100).map(|n| format!("@user{n}:far")) {
        let join = model.add(member(&user, &user, "join"));
        server.push(model, &join);
    }
    let root = model.add_after(message("@eve:outside", "root"), &[], &[]);
    let parents = [model.heads(), vec![root.clone()]].concat();
    let merge = model.add_after(message("@eve:outside", "merge"), &parents, &[]);
    [&root, &merge].into_iter().for_each(|id| server.push(model, id));
    merge
}

#[test]
fn no_state_is_resolved_for_an_outsiders_event_whatever_else_the_outsider_builds_on_it() {
    let (mut server, mut model, _folder) = room();
    let merge = an_outsiders_merge(&mut server, &mut model);
    let child = model.add_after(message("@eve:outside", "child"), &[merge], &[]);
    let invented = json!([format!("${}", "A".repeat(43))]);

    server.push(&model, &child);
    let uncheckable = reissued(VERSION, &model[&child].event, "auth_events", invented);
    server.offer(uncheckable, Arrival::Pushed).unwrap();

    assert_eq!(server.merges_worked_out, 0);
}

#[test]
fn an_outsiders_event_has_its_state_resolved_once_a_member_builds_on_it() {
    let (mut server, mut model, _folder) = room();
    let merge = an_outsiders_merge(&mut server, &mut model);
    let child = model.add_after(message("@eve:outside", "child"), &[merge], &[]);
    let reply = model.add_after(message(FOUNDER, "who?"), std::slice::from_ref(&child), &[]);

    [&child, &reply].into_iter().for_each(|id| server.push(&model, id));

    assert_eq!(server.shown(Display::Live).last(), Some(&reply));
    server.assert_agrees(&model);
}

#[test]
fn thousands_of_joins_on_one_parent_are_taken_in_only_as_fast_as_they_are_merged_away() {
    let (mut server, mut model, _folder) = room();
    let fork = model.heads();
    let users = (0..1200).map(|n| format!("@puppet{n}:rogue"));
    let joins = users.map(|user| model.sign_after(member(&user, &user, "join"), &fork, &[]));
    server.engine.receive(joins.collect(), ruma::server_name!("rogue"), Arrival::Pushed).unwrap();
    server.run();
    assert_eq!(server.engine.status().heads.len(), 1024);

    for _ in 0..140 {
        let now = ruma::MilliSecondsSinceUnixEpoch::now();
        server.engine.send(&message(ADA, "hello"), None, now).unwrap();
        server.run();
    }

    let status = server.engine.status();
    assert_eq!((status.pending, status.heads.len()), (0, 1));
    assert_eq!(status.state.full().unwrap().member_counts(&server.view()).unwrap().joined, 1203);
}

#[test]
fn a_message_that_was_allowed_lets_in_no_other_senders_on_the_same_auth_events() {
    let (mut server, mut model, _folder) = room();
    let allowed = model.add(message(FOUNDER, "hello"));
    server.push(&model, &allowed);

    let copy = reissued(VERSION, &model[&allowed].event, "sender", json!(MALLORY));
    let copy = model.adopt(copy);
    server.push(&model, &copy);

    let view = server.view();
    assert!(view.meta(view.find(&copy).unwrap().unwrap().index).unwrap().fails_auth_events);
}

/// An invite by way of an identity server needs no signature, so Mallory can write it in any name.
#[test]
fn nobody_is_charged_or_asked_for_unsigned_invites_in_their_name() {
    let (mut server, mut model, _folder) = room();
    let rogue = ruma::server_name!("rogue");
    let (invite, message_of_hers) = (member(FOUNDER, "@x:y", "invite"), message(MALLORY, "look"));
    let [invite, citing] =
        [invite, message_of_hers].map(|it| model.sign_after(it, &model.heads(), &[]));
    let mut have_us_fetch = |unsigned: wade_graph::Verified| {
        let citing = reissued(VERSION, &citing, "prev_events", json!([unsigned.id()]));
        for (event, arrival) in [(citing, Arrival::Pushed), (unsigned, Arrival::Fetched)] {
            server.engine.receive(vec![event], rogue, arrival).ok();
            server.run();
        }
    };
    let unsigned = |junk: String| {
        let content = json!({ "membership": "invite", "third_party_invite": true, "junk": junk });
        reissued(VERSION, &invite, "content", content)
    };
    let nowhere = format!("${}", "A".repeat(43));
    have_us_fetch(reissued(VERSION, &unsigned(String::new()), "auth_events", json!([nowhere])));
    (0..320).for_each(|n| have_us_fetch(unsigned(format!("{n:60000}"))));

    let missing = server.engine.status().missing;
    assert!(!missing.is_empty() && missing.values().all(|it| it.author == rogue));
    let next = model.add(message(FOUNDER, "still here"));
    server.offer(model[&next].event.clone(), Arrival::Pushed).unwrap();
}
