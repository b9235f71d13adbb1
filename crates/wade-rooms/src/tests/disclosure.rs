//! What other servers are given while the state is partial, and what no client is given.

use std::time::Duration;

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, owned_server_name, server_name};
use serde_json::json;
use wade_graph::{Body, RoomVersion, Verified};
use wade_store::{Limits, Sqlite, Store, rooms::ClientTransaction};

use super::{
    history_states::visibility,
    latecomers::{ADA, MALLORY, ada_joins, chatter, follow, room},
    model::{FOUNDER, Model, draft, member, message, reissued, topic},
    returns::{leaves, returns},
    server::Server,
};
use crate::{Arrival::Pushed, Display, LogIndex, Members, View, ancestry::StoredEvents};

const LATE: &str = "@late:later";

/// Ada has joined a room whose history is for the joined only, and its resident has listed the servers.
pub(super) fn partial_room() -> (Model, Server) {
    partial_room_through("hub")
}

pub(super) fn partial_room_through(resident: &str) -> (Model, Server) {
    let mut model = room();
    let visibility = json!({"history_visibility": "joined"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), visibility));
    joined_through(resident, model)
}

pub(super) fn joined_partially(model: Model) -> (Model, Server) {
    joined_through("hub", model)
}

fn joined_through(resident: &str, mut model: Model) -> (Model, Server) {
    let join = model.add(member(ADA, ADA, "join"));
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap().within(Limits::TINY);
    let mut server = Server::new(&store, "newcomer", &model);
    let mut state = model[&join].before.clone();
    state.retain(|(kind, key), _| kind.to_string() != "m.room.member" || key == ADA);
    let state = server.make_state(&model, &state);
    let members = Members::Omitted {
        servers_in_room: vec![owned_server_name!("hub"), owned_server_name!("rogue")],
        unverified: [].into(),
        has_only_settings: false,
    };
    let join = model[&join].event.clone();
    let via = vec![owned_server_name!("linked")];
    server.engine.join(join, resident.try_into().unwrap(), via, state, members).unwrap();
    server.run();
    (model, server)
}

fn now(model: &mut Model) -> MilliSecondsSinceUnixEpoch {
    model.clock += 10;
    MilliSecondsSinceUnixEpoch(model.clock.into())
}

/// Ada's client sends a message.
pub(super) fn ada_says(model: &mut Model, server: &mut Server) -> OwnedEventId {
    let (user, device, id) = (ADA.try_into().unwrap(), "PHONE".into(), "1".into());
    let transaction = ClientTransaction { user, device, scope: "send".to_owned(), id };
    let id = server.engine.send(&message(ADA, "A secret"), Some(transaction), now(model)).unwrap();
    server.run();
    let event = server.view().find(&id).unwrap().unwrap();
    model.adopt(Verified::from_storage(event.pdu.clone(), Body::Intact))
}

pub(super) fn is_given(server: &Server, to: &str, id: &OwnedEventId) -> bool {
    server.view().find_copy_for(to.try_into().unwrap(), id).unwrap().is_some()
}

#[test]
fn a_server_that_joins_later_is_not_given_what_we_said_under_partial_state() {
    for is_listed_by_a_witness in [false, true] {
        let (mut model, mut server) = partial_room();
        let secret = ada_says(&mut model, &mut server);
        let join = model.add(member(LATE, LATE, "join"));
        if is_listed_by_a_witness {
            let list = [owned_server_name!("later")];
            server.engine.add_listed_servers(server_name!("hub"), &list).unwrap();
        }
        server.push(&model, &join);
        server.run();
        server.restart();

        assert!(server.serves("hub", &secret));
        assert!(!is_given(&server, "later", &secret));
        server.resync(&model);
        assert!(is_given(&server, "later", &secret) && !server.serves("later", &secret));
    }
}

#[test]
fn a_member_of_a_closed_room_gets_the_ancestors_of_our_message_however_far_back_and_nothing_beside()
{
    let mut model = room();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    model.add(member(FOUNDER, ADA, "invite"));
    let (mut model, mut server) = joined_through("rogue", model);
    let (start, fork) = (model.order.len(), model.heads());
    for _ in 0..<&View>::MOST_READ + 10 {
        model.add(message(FOUNDER, "On"));
    }
    for ids in model.order[start..].chunks(50) {
        let events = ids.iter().map(|id| model[id].event.clone()).collect();
        server.engine.receive(events, server_name!("hub"), Pushed).unwrap();
        server.push(&model, &ids[0]);
    }
    let first = model.order[start].clone();
    assert!(!is_given(&server, "rogue", &first));

    ada_says(&mut model, &mut server);
    let beside = model.add_after(message(FOUNDER, "Beside"), &fork, &[]);
    server.push(&model, &beside);

    // One request reads only so much, and the next goes on from there.
    assert!((0..2).any(|_| is_given(&server, "rogue", &first)));
    assert!(server.serves("rogue", &first) && !is_given(&server, "rogue", &beside));
}

#[test]
fn a_server_whose_last_user_is_banned_under_partial_state_reads_no_more() {
    let mut private = room();
    private.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    private.add(member(FOUNDER, ADA, "invite"));
    for (mut model, mut server) in [partial_room(), joined_partially(private)] {
        let start = model.order.len();
        let ban = model.add(member(FOUNDER, MALLORY, "ban"));
        follow(&mut server, &model, start);

        let secret = ada_says(&mut model, &mut server);

        let view = server.view();
        let news = view.news(view.find(&secret).unwrap().unwrap()).unwrap();
        assert!(view.news_for(server_name!("rogue"), &news).unwrap().is_none());
        assert!(!server.serves("rogue", &secret) && server.serves("rogue", &ban));
        assert!(server.serves("hub", &secret));
        let beside =
            model.add_after(message(FOUNDER, "Beside"), &[model.order[start - 1].clone()], &[]);
        server.push(&model, &beside);
        assert!(!server.serves("rogue", &beside));
        server.resync(&model);
        assert!(!server.serves("rogue", &secret));
    }
}

/// Has the pending events from `first` to `last` shown without their states.
pub(super) fn show_early(server: &mut Server, first: &OwnedEventId, last: &OwnedEventId) {
    server.engine.report_denied(first).unwrap();
    server.run();
    server.wait_for(Duration::from_mins(1));
    assert!(server.shown(Display::Live).contains(last));
}

/// Whether `to` would get the content of `id` by a push, and by gossip.
pub(super) fn is_sent(server: &Server, to: &str, id: &OwnedEventId) -> [bool; 2] {
    let (view, to) = (server.view(), to.try_into().unwrap());
    let pushed = view.news(view.find(id).unwrap().unwrap()).unwrap();
    let end = view.status().log_end;
    let gossiped = view.to_pass_on(LogIndex::start_of(1)..end, |it| it.id() == id).unwrap();
    [Some(&pushed), gossiped.first()].map(|news| {
        news.is_some_and(|news| {
            news.for_member(&view.status().destinations, &view.status().acl, to).is_some()
                || view.news_for(to, news).unwrap().is_some()
        })
    })
}

#[test]
fn under_partial_state_shared_history_closes_to_a_server_that_seems_out() {
    for (rule, exit) in [("public", "ban"), ("public", "leave"), ("invite", "ban")] {
        let mut model = room();
        model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": rule})));
        model.add(member(FOUNDER, ADA, "invite"));
        // A closed room gives nothing to any other than the resident.
        let is_open = rule == "public";
        let (mut model, mut server) = joined_through(if is_open { "hub" } else { "rogue" }, model);
        let start = model.order.len();
        let before = model.add(message(FOUNDER, "He is here"));
        model.add(member(FOUNDER, MALLORY, exit));
        let after = model.add(message(FOUNDER, "He has gone"));
        follow(&mut server, &model, start);
        ada_says(&mut model, &mut server);
        model.add(message(FOUNDER, "Slow"));
        let early = model.add(message(FOUNDER, "Shown early"));
        server.push(&model, &early);
        is_open.then(|| show_early(&mut server, &early, &early));
        assert!(!is_given(&server, "rogue", &after) && !is_given(&server, "rogue", &early));
        assert_eq!([&after, &early].map(|it| is_sent(&server, "rogue", it)), [[false; 2]; 2]);
        assert!(server.serves("rogue", &before));
        assert_eq!(
            [is_sent(&server, "rogue", &before), is_sent(&server, "hub", &after)],
            [[true; 2]; 2]
        );
        server.despair_of_states();

        for secret in [&after, &early] {
            assert!(!is_given(&server, "rogue", secret));
            assert_eq!(is_sent(&server, "rogue", secret), [false; 2]);
        }
        assert!(server.serves("rogue", &before));
        assert_eq!(is_sent(&server, "rogue", &before), [true; 2]);
        assert_eq!(is_sent(&server, "hub", &after), [true; 2]);
    }
}

/// The ban is beside our join, so only the state that a peer supplies has it.
#[test]
fn shared_history_closes_to_a_server_that_seems_out_though_the_messages_full_state_is_known() {
    for comes_back in [false, true] {
        let mut model = room();
        let fork = model.heads();
        (0..3).for_each(|_| _ = model.add(message(FOUNDER, "Meanwhile")));
        let (mut model, mut server) = joined_partially(model);
        let ban = model.add_after(member(FOUNDER, MALLORY, "ban"), &fork, &[]);
        let secret = model.add_after(message(FOUNDER, "She has gone"), &[ban], &[]);
        server.push(&model, &secret);
        server.supply_state(&model, &secret);
        assert!(server.engine.status().state.is_partial());

        assert!(!is_given(&server, "rogue", &secret));
        assert_eq!(is_sent(&server, "rogue", &secret), [false; 2]);
        assert!(server.serves("hub", &secret));
        let view = server.view();
        let event = view.find(&secret).unwrap().unwrap();
        let must_ask_again = view.is_withheld_for_now(server_name!("rogue"), &event);
        assert!(must_ask_again.unwrap(), "a page of history must not pass over it");

        let last = match comes_back {
            true => model.add(member("@new:rogue", "@new:rogue", "join")),
            false => model.add(message(FOUNDER, "Merged")),
        };
        server.push(&model, &last);
        server.resync(&model);
        assert_eq!(server.serves("rogue", &secret), comes_back);
    }
}

#[test]
fn no_page_of_history_passes_over_a_message_that_only_full_state_can_decide_on() {
    let mut model = room();
    model.add(draft(
        FOUNDER,
        "m.room.history_visibility",
        Some(""),
        json!({"history_visibility": "joined"}),
    ));
    let (mut model, mut server) = joined_partially(model);
    let (start, said) = (model.order.len(), model.add(message(FOUNDER, "For an omitted member")));
    follow(&mut server, &model, start);
    let must_ask_again = |server: &Server| {
        let view = server.view();
        view.is_withheld_for_now(server_name!("rogue"), &view.find(&said).unwrap().unwrap())
            .unwrap()
    };
    assert!(!is_given(&server, "rogue", &said) && must_ask_again(&server));

    server.resync(&model);

    assert!(server.serves("rogue", &said) && !must_ask_again(&server));
}

#[test]
fn a_server_that_only_seemed_out_is_given_the_message_once_our_state_is_full() {
    let mut model = room();
    model.add(member("@omitted:rogue", "@omitted:rogue", "join"));
    let (mut model, mut server) = joined_partially(model);
    let start = model.order.len();
    model.add(member(FOUNDER, MALLORY, "ban"));
    follow(&mut server, &model, start);
    let said = ada_says(&mut model, &mut server);
    assert!(!is_given(&server, "rogue", &said));

    server.resync(&model);

    assert!(server.serves("rogue", &said));
}

/// The ban waits for its parent while Ada speaks, so only her second message follows it.
#[test]
fn a_message_beside_a_servers_ban_is_pushed_to_it_once_our_state_is_full() {
    let (mut model, mut server) = joined_partially(room());
    let start = model.order.len();
    for sender in [FOUNDER, MALLORY] {
        model.add(message(sender, "Hello"));
    }
    follow(&mut server, &model, start);
    model.add(message(FOUNDER, "Slow"));
    let ban = model.add(member(FOUNDER, MALLORY, "ban"));
    server.push(&model, &ban);
    let beside = ada_says(&mut model, &mut server);
    server.fetch_all(&model);
    let after = server.send(&mut model, message(ADA, "He has gone")).unwrap();
    assert_eq!(is_sent(&server, "rogue", &beside), [false; 2]);
    let partial = server.engine.status().state;

    server.resync(&model);

    assert!(server.serves("rogue", &beside) && !server.serves("rogue", &after));
    let (view, rogue) = (server.view(), owned_server_name!("rogue"));
    assert_eq!(view.wrongly_taken_for_out(partial).unwrap(), std::slice::from_ref(&rogue));
    let news = |id| view.news(view.find(id).unwrap().unwrap()).unwrap();
    assert!(view.news_for(&rogue, &news(&beside)).unwrap().is_some());
    assert!(view.news_or_redacted_for(&rogue, &news(&after)).unwrap().is_none());
}

#[test]
fn a_banned_server_cannot_have_itself_or_another_listed_in_a_public_room() {
    for is_banned_before_our_join in [true, false] {
        let (mut model, ban) = (room(), || member(FOUNDER, MALLORY, "ban"));
        let (mut model, mut server) = if is_banned_before_our_join {
            model.add(ban());
            let server = ada_joins(&mut model);
            (model, server)
        } else {
            let (mut model, mut server) = joined_partially(model);
            let ban = model.add(ban());
            server.push(&model, &ban);
            server.fetch_all(&model);
            (model, server)
        };
        let said = ada_says(&mut model, &mut server);

        let list = [owned_server_name!("rogue"), owned_server_name!("accomplice")];
        server.engine.add_listed_servers(server_name!("rogue"), &list).unwrap();

        assert!(!is_given(&server, "rogue", &said) && !is_given(&server, "accomplice", &said));
    }
}

/// The witness has just come back from an outage, and has not heard of the ban.
#[test]
fn after_a_rejoin_a_stale_list_does_not_bring_back_a_server_that_we_saw_removed() {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let ban = model.add(member(FOUNDER, MALLORY, "ban"));
    server.push(&model, &ban);
    leaves(&mut server, &mut model, ADA);
    chatter(&mut model);
    let heads = model.heads();
    returns(&mut server, &mut model, &heads);

    let list = [owned_server_name!("rogue"), owned_server_name!("hidden")];
    server.engine.add_listed_servers(server_name!("hub"), &list).unwrap();

    let destinations = server.engine.status().destinations;
    assert_eq!(list.map(|it| destinations.contains(&it)), [false, true]);
}

#[test]
fn a_witness_that_the_resident_hid_is_listed_by_another_or_at_the_end_of_the_resync() {
    for is_listed in [true, false] {
        let mut model = room();
        let mut server = ada_joins(&mut model);
        let said = ada_says(&mut model, &mut server);

        match is_listed {
            true => {
                let list = [owned_server_name!("rogue")];
                server.engine.add_listed_servers(server_name!("hub"), &list).unwrap();
            }
            false => server.resync(&model),
        }

        let status = server.engine.status();
        let owed =
            status.destinations.owed(server_name!("rogue"), Default::default()..status.outbox_end);
        assert!(server.view().outbox(owed.unwrap()).unwrap().iter().any(|it| it.id() == said));
        assert_eq!(is_sent(&server, "rogue", &said), [true; 2]);
    }
}

#[test]
fn a_server_that_only_a_link_names_is_no_witness_under_partial_state() {
    let (_, server) = partial_room();

    assert!(!server.view().is_witness(server_name!("linked")).unwrap());
}

#[test]
fn under_partial_state_a_member_is_given_all_of_an_event_or_nothing() {
    let (mut model, mut server) = partial_room();
    let [said, set] = [message(FOUNDER, "For all members"), topic(FOUNDER, "Knitting")]
        .map(|draft| model.add(draft));
    server.push(&model, &said);
    server.push(&model, &set);

    assert!(!is_given(&server, "rogue", &said));
    assert!(server.serves("rogue", &set));
    server.resync(&model);
    assert!(server.serves("rogue", &said));
}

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

#[test]
fn a_message_without_a_state_goes_whole_to_a_server_that_has_stayed_though_its_members_have_changed()
 {
    let mut model = room();
    let visibility = json!({"history_visibility": "joined"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), visibility));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let (first, second) = ("@bob:far", "@cleo:far");
    let heads = model.heads();
    let [_lost, before] = ["Lost", "Saved"].map(|it| model.add(message(MALLORY, it)));
    let join = model.add_after(member(first, first, "join"), &heads, &[]);
    let lost = model.add_after(message(MALLORY, "Lost"), std::slice::from_ref(&join), &[]);
    let meanwhile = model.add_after(message(MALLORY, "Saved"), &[lost.clone(), join.clone()], &[]);
    let unproven = model.add_after(message(MALLORY, "Saved"), &[lost], &[]);
    let mut last = join;
    for draft in [message(FOUNDER, "One"), message(FOUNDER, "Two"), member(second, second, "join")]
    {
        last = model.add_after(draft, &[last], &[]);
    }
    last = model.add_after(member(FOUNDER, first, "ban"), &[last], &[]);

    [&last, &before, &meanwhile, &unproven].iter().for_each(|id| server.push(&model, id));
    let is_lost = |id: &OwnedEventId| model[id].event.content().get().contains("Lost");
    while let Some(id) = server.engine.status().missing.keys().find(|id| !is_lost(id)) {
        server.push(&model, id);
    }
    assert!(!server.serves("far", &before));
    server.despair_of_states();

    assert!(server.serves("far", &meanwhile));
    assert!(!is_given(&server, "far", &unproven), "it would keep a redacted copy");
    assert!(!server.serves("far", &before));
}

#[test]
fn a_postdated_leave_opens_nothing_that_was_said_while_its_server_was_out() {
    let mut model = room();
    let visibility = json!({"history_visibility": "joined"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), visibility));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let hears = |server: &mut Server, model: &mut Model, id: &OwnedEventId| {
        server.engine.receive(vec![model[id].event.clone()], server_name!("far"), Pushed).unwrap();
        server.engine.advance_while(|| true).unwrap();
        server.run();
    };
    let (first, second) = ("@bob:far", "@cleo:far");
    let join = model.add(member(first, first, "join"));
    hears(&mut server, &mut model, &join);
    model.clock += 100_000;
    let leave = model.add_at_depth(member(first, first, "leave"), 1_000_000);
    model.clock -= 100_000;
    hears(&mut server, &mut model, &leave);
    let lost = model.add_after(message(MALLORY, "Lost"), &[join], &[]);
    let secret = model.add_after(message(MALLORY, "Secret"), &[lost], &[]);
    server.push(&model, &secret);
    assert!(!server.serves("far", &secret));
    server.despair_of_states();
    assert!(!server.serves("far", &secret));

    let back = model.add_after(member(second, second, "join"), &[leave], &[]);
    hears(&mut server, &mut model, &back);

    assert!(server.view().is_open_to(server_name!("far")).unwrap());
    assert!(!server.serves("far", &secret));
}

/// Mallory has left, and forges levels by which Carol, a moderator, may neither speak nor ban.
/// Carol then bans Bob, and `speaker` says something. Gives that message.
pub(super) fn a_true_ban_behind_forged_levels(speaker: &str) -> (Model, Server, OwnedEventId) {
    let (bob, carol) = ("@bob:far", "@carol:hub");
    let mut model = room();
    model.add(member(carol, carol, "join"));
    let join = [model.add(member(MALLORY, MALLORY, "join"))];
    model.add(model.levels(FOUNDER, json!({MALLORY: 90, carol: 50})));
    model.add(member(MALLORY, MALLORY, "leave"));
    let (mut model, mut server) = joined_partially(model);
    let start = model.order.len();
    model.add(member(bob, bob, "join"));
    let mut levels = model.levels(MALLORY, json!({MALLORY: 90, carol: 50}));
    levels
        .content
        .extend(["ban", "events_default"].map(|it| (it.to_owned(), ruma::int!(90).into())));
    let forgery = [model.add_after(levels, &model.heads(), &join)];
    model.add_after(member(carol, bob, "ban"), &forgery, &[]);
    let secret = model.add(message(speaker, "A secret"));
    follow(&mut server, &model, start);
    assert!(model[&secret].accepted && !model[&forgery[0]].accepted);
    (model, server, secret)
}

#[test]
fn a_message_that_a_forgery_has_had_rejected_is_given_to_nobody_until_the_state_is_full() {
    let (model, mut server, secret) = a_true_ban_behind_forged_levels("@carol:hub");

    assert!(!is_given(&server, "far", &secret));
    assert_eq!(is_sent(&server, "far", &secret), [false; 2]);
    server.resync(&model);

    assert!(!server.serves("far", &secret) && server.serves("hub", &secret));
}

#[test]
fn a_message_that_a_forgery_had_rejected_is_not_given_redacted_after_a_rejoin() {
    let (mut model, mut server, secret) = a_true_ban_behind_forged_levels("@carol:hub");
    leaves(&mut server, &mut model, ADA);
    model.add(member(LATE, LATE, "join"));
    chatter(&mut model);
    let heads = model.heads();

    returns(&mut server, &mut model, &heads);
    server.resync(&model);

    assert!(server.view().is_open_to(server_name!("later")).unwrap());
    assert!(server.serves("later", &secret) || !is_given(&server, "later", &secret));
}

/// The forged levels leave the founder the right to speak.
#[test]
fn a_ban_that_partial_state_rejects_closes_the_messages_that_it_accepts() {
    let (_, server, secret) = a_true_ban_behind_forged_levels(FOUNDER);

    assert!(!server.serves("far", &secret));
}

/// The resident lives, so the room can be joined though we refuse.
#[test]
#[should_panic(expected = "known issue: without a witness a hidden ban keeps nobody out")]
fn a_user_whose_ban_the_resident_hid_is_not_let_in_though_no_witness_answers() {
    const EVE: &str = "@eve:far";
    let mut model = room();
    let ban = model.add(member(FOUNDER, EVE, "ban"));
    let said = model.add(message(FOUNDER, "She is not welcome"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    let mut lie = model[&said].before.clone();
    lie.retain(|_, id| *id != ban);
    server.supply_state_as(&model, &said, &lie);
    server.engine.stop_awaiting_witnesses();

    let join = server.engine.build(&member(EVE, EVE, "join"), MilliSecondsSinceUnixEpoch::now());

    assert!(join.is_err(), "known issue: without a witness a hidden ban keeps nobody out");
}

/// The room is not open, and the witnesses have yet to be heard.
#[test]
fn a_server_whose_leave_the_resident_hid_is_not_given_our_own_users_messages() {
    let mut model = room();
    model.add(visibility("joined"));
    let stale = model.current();
    model.add(member(MALLORY, MALLORY, "leave"));
    let parent = model.add(message(FOUNDER, "She has gone"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &stale);
    assert!(server.engine.status().awaits_witnesses);

    let said = ada_says(&mut model, &mut server);

    assert!(!is_given(&server, "rogue", &said) && server.serves("hub", &said));
    assert_eq!(is_sent(&server, "rogue", &said), [false; 2]);
}

/// The room is open, so our user's messages do not wait for the witnesses.
#[test]
#[should_panic(expected = "known issue: an open room gives on its resident's word")]
fn a_server_whose_ban_the_resident_hid_is_not_sent_our_own_users_messages_in_an_open_room() {
    let mut model = room();
    let stale = model.current();
    model.add(member(FOUNDER, MALLORY, "ban"));
    let parent = model.add(message(FOUNDER, "She is banned"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &stale);
    assert!(server.engine.status().awaits_witnesses && server.view().is_open().unwrap());

    let said = ada_says(&mut model, &mut server);

    let sent = is_sent(&server, "rogue", &said);
    assert_eq!(sent, [false; 2], "known issue: an open room gives on its resident's word");
}

/// Synapse tells no state to a server that has left, so ours stays partial. The resident may be dead.
#[test]
#[should_panic(expected = "known issue: only the resident hears one who leaves at once")]
fn a_member_of_a_closed_room_is_given_what_our_user_said_before_leaving_under_partial_state() {
    let (mut model, mut server) = partial_room();
    let said = ada_says(&mut model, &mut server);

    server.send(&mut model, member(ADA, ADA, "leave")).unwrap();

    assert!(server.serves("hub", &said));
    let is_served = server.serves("rogue", &said);
    assert!(is_served, "known issue: only the resident hears one who leaves at once");
}

#[test]
fn a_server_whose_leave_the_resident_hid_is_given_no_other_servers_message_until_a_witness_is_heard()
 {
    let mut model = room();
    model.add(visibility("joined"));
    let stale = model.current();
    model.add(member(MALLORY, MALLORY, "leave"));
    let parent = model.add(message(FOUNDER, "She has gone"));
    let mut server = ada_joins(&mut model);
    server.fetch_all(&model);
    server.supply_state_as(&model, &parent, &stale);
    let secret = model.add(message(FOUNDER, "A secret"));

    server.push(&model, &secret);

    assert!(server.engine.status().awaits_witnesses);
    assert!(!is_given(&server, "rogue", &secret) && !is_given(&server, "rogue", &parent));
    assert_eq!(is_sent(&server, "rogue", &secret), [false; 2]);
}

#[test]
fn a_provisional_state_passes_on_a_message_of_a_closed_room_only_once_our_user_has_answered_it() {
    let mut model = room();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    model.add(member(FOUNDER, ADA, "invite"));
    let (mut model, mut server) = joined_through("rogue", model);
    let (start, hello) = (model.order.len(), model.add(message(FOUNDER, "Hello")));
    follow(&mut server, &model, start);
    assert!(!is_given(&server, "rogue", &hello));

    ada_says(&mut model, &mut server);
    let later = model.add(message(FOUNDER, "Later"));
    server.push(&model, &later);

    assert!(server.serves("rogue", &hello) && !is_given(&server, "rogue", &later));
}

#[test]
fn under_partial_state_a_server_that_seems_out_is_given_no_later_change_of_state() {
    let (mut model, mut server) = joined_partially(room());
    let start = model.order.len();
    let [before, _, after] =
        [topic(FOUNDER, "Welcome"), member(FOUNDER, MALLORY, "ban"), topic(FOUNDER, "A secret")]
            .map(|it| model.add(it));

    follow(&mut server, &model, start);

    assert!(server.serves("rogue", &before) && !is_given(&server, "rogue", &after));
    assert_eq!(is_sent(&server, "rogue", &after), [false; 2]);
}

/// Only full state can tell whether it has members whom partial state omits.
#[test]
fn our_users_message_waits_for_full_state_to_go_to_a_server_whose_known_members_have_left() {
    for has_another_member in [false, true] {
        let mut model = room();
        if has_another_member {
            model.add(member("@omitted:rogue", "@omitted:rogue", "join"));
        }
        let (mut model, mut server) = joined_partially(model);
        let start = model.order.len();
        model.add(member(MALLORY, MALLORY, "leave"));
        follow(&mut server, &model, start);
        let said = ada_says(&mut model, &mut server);
        assert_eq!(is_sent(&server, "rogue", &said), [false; 2]);
        assert!(!is_given(&server, "rogue", &said));
        let partial = server.engine.status().state;

        server.resync(&model);

        assert_eq!(is_sent(&server, "rogue", &said), [has_another_member; 2]);
        let pushed_again = server.view().wrongly_taken_for_out(partial).unwrap();
        assert!(!has_another_member || pushed_again == [owned_server_name!("rogue")]);
    }
}

/// Partial state omits the ban, so the join looks just like a new user's. Synapse takes it too.
#[test]
fn in_a_public_room_a_banned_users_join_counts_until_our_state_is_full() {
    let (eve, far, mut model) = ("@eve:far", server_name!("far"), room());
    let first = model.add(member(eve, eve, "join"));
    model.add(member(FOUNDER, eve, "ban"));
    chatter(&mut model);
    let (mut model, mut server) = joined_partially(model);
    let start = model.order.len();
    let again = model.add_after(member(eve, eve, "join"), &model.heads(), &[first]);

    follow(&mut server, &model, start);
    assert!(server.shown(Display::Live).contains(&again) && server.view().is_open_to(far).unwrap());
    server.resync(&model);

    assert!(
        !server.shown(Display::Quiet).contains(&again) && !server.view().is_open_to(far).unwrap()
    );
}

#[test]
#[should_panic(expected = "known issue: a newcomer's topic goes to all who are listed")]
fn a_closed_rooms_new_topic_is_not_given_to_a_server_on_the_residents_word_alone() {
    let mut model = room();
    model.add(model.levels(FOUNDER, json!({ADA: 50})));
    model.add(visibility("joined"));
    model.add(member(MALLORY, MALLORY, "leave"));
    let (mut model, mut server) = joined_partially(model);

    let secret = server.send(&mut model, topic(ADA, "A secret")).unwrap();

    let is_served = server.serves("rogue", &secret);
    assert!(!is_served, "known issue: a newcomer's topic goes to all who are listed");
}
