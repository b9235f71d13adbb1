//! Whoever is out of the room cannot change it by citing old parents (ruling 3).

mod attacks;

use ruma::{OwnedEventId, server_name};
use wade_graph::RoomVersion;
use wade_store::{Limits, Sqlite, Store};

use self::attacks::{ATTACKS, BOB, CAROL, MAL, OUT, Story, join, leave, rule, say};
use super::{
    latecomers::{ADA, ada_joins, chatter},
    model::{FOUNDER, Model, draft, member, reissued, topic},
    server::Server,
};
use crate::Interim;

const VERSIONS: [RoomVersion; 2] = [RoomVersion::V11, RoomVersion::V12];

/// The server of the user who sent `join`, with partial state.
fn joined_by(model: &Model, join: &OwnedEventId) -> Server {
    let store = Store::new(Sqlite::in_memory().unwrap()).unwrap().within(Limits::TINY);
    let mut server = Server::new(&store, model[join].event.sender().server_name().as_str(), model);
    server.join(model, join);
    server
}

/// Ada's server, with full state and nothing since her join.
fn adas(story: &Story) -> Server {
    let mut server = joined_by(&story.model, &story.adas_join);
    server.resync(&story.model);
    server
}

fn push(server: &mut Server, model: &Model, ids: &[OwnedEventId]) {
    for id in ids {
        server.push(model, id);
        server.fetch_all(model);
    }
}

fn has_state_after(server: &Server, model: &Model, id: &OwnedEventId) -> bool {
    server.whole(model, server.engine.status().state.full().unwrap().state()) == model[id].after
}

/// Runs `play` on each story. It gives a server whose user then merges what there is and speaks. The
/// attack must leave no trace in its state, nor in the state that others work out for that message.
#[track_caller]
fn assert_withstood(play: impl Fn(&mut Story) -> (Server, &'static str)) {
    assert_withstood_except(&[], play);
}

#[track_caller]
fn assert_withstood_except(except: &[&str], play: impl Fn(&mut Story) -> (Server, &'static str)) {
    let mut broken = Vec::new();
    for (version, (name, tell)) in VERSIONS.iter().flat_map(|v| ATTACKS.iter().map(move |a| (v, a)))
    {
        if except.contains(name) {
            continue;
        }
        let mut story = Story::new(*version);
        tell(&mut story);
        let (mut server, user) = play(&mut story);
        let (tip, model) = (story.tip(), &mut story.model);
        let was_intact = has_state_after(&server, model, &tip);
        server.merge_any_fork(model);
        let said = server.send(model, say(user));
        if !(was_intact
            && has_state_after(&server, model, &tip)
            && said.is_ok_and(|said| model[&said].after == model[&tip].after))
        {
            broken.push(format!("{name} in version {}", version.id()));
        }
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn nobody_outside_the_room_changes_it() {
    assert_withstood(|story| {
        let mut server = adas(story);
        push(&mut server, &story.model, &[&story.honest[..], &story.attack].concat());
        (server, ADA)
    });
}

#[test]
fn no_outsider_changes_the_room_though_we_restart_after_each_event_and_authorize_all_again() {
    assert_withstood(|story| {
        let mut server = adas(story);
        for id in story.honest.iter().chain(&story.attack) {
            server.push(&story.model, id);
            server.restart();
        }
        server.engine.base.reauthorize_from(crate::LogIndex::start_of(1));
        server.engine.commit().unwrap();
        server.restart();
        (server, ADA)
    });
}

#[test]
fn no_outsider_changes_the_room_by_an_attack_that_comes_backwards_and_in_one_piece() {
    assert_withstood(|story| {
        let mut server = adas(story);
        let all = story.honest.iter().rev().chain(story.attack.iter().rev());
        let (honest, attack): (Vec<_>, _) = all.partition(|id| story.honest.contains(id));
        for ids in [honest, attack] {
            let events = ids.iter().map(|&id| story.model[id].event.clone()).collect();
            server.engine.receive(events, server_name!("hub"), crate::Arrival::Pushed).unwrap();
            server.run();
        }
        (server, ADA)
    });
}

#[test]
fn no_outsider_changes_the_room_through_a_server_whose_user_speaks_under_partial_state() {
    assert_withstood(|story| {
        let mut server = joined_by(&story.model, &story.adas_join);
        push(&mut server, &story.model, &[&story.honest[..], &story.attack].concat());
        server.restart();
        server.send(&mut story.model, say(ADA)).unwrap();
        server.resync(&story.model);
        (server, ADA)
    });
}

#[test]
fn no_outsider_changes_the_room_through_a_latecomer_to_which_the_attack_is_below_its_join() {
    const LATE: &str = "@late:latecomer";
    assert_withstood(|story| {
        let late = story.then([member(ADA, LATE, "invite"), join(LATE)]);
        let mut server = joined_by(&story.model, &late);
        server.resync(&story.model);
        push(&mut server, &story.model, &story.attack);
        server.resync(&story.model);
        let tip = story.attack.last().unwrap();
        let index = server.view().find(tip).unwrap().unwrap().index;
        for _ in 0..2 {
            server.engine.add_uncounted_head(index, server_name!("hub")).unwrap();
            server.resync(&story.model);
        }
        (server, LATE)
    });
}

#[test]
fn no_outsider_changes_the_room_through_a_lagging_server_that_catches_up_before_it_speaks() {
    // In these the attacker is a member when the attack comes, and it puts out whoever says otherwise.
    let by_a_member = [
        "a moderator who has left bans and leaves again",
        "a banned user would put out the banner",
        "a departed admin writes a second history",
        "an admin who is only named in the levels joins and bans the closer",
    ];
    assert_withstood_except(&by_a_member, |story| {
        let (mut server, model) = (adas(story), &story.model);
        // It fetches only those honest events that the attack descends from.
        push(&mut server, model, &story.attack);
        push(&mut server, model, &story.honest);
        (server, ADA)
    });
}

#[test]
fn what_was_planted_does_not_count_when_the_room_is_opened_again() {
    assert_withstood(|story| {
        let mut server = adas(story);
        push(&mut server, &story.model, &[&story.honest[..], &story.attack].concat());
        let opening = story.then([rule(FOUNDER, "public")]);
        server.push(&story.model, &opening);
        server.restart();
        (server, ADA)
    });
}

#[test]
fn a_founder_who_has_left_changes_nothing_by_repeating_the_first_join() {
    for version in VERSIONS {
        let mut story = Story::new(version);
        story.close([]);
        let left = story.then([leave(FOUNDER)]);
        let create = [story.model.order[0].clone()];
        let again = story.model.sign_after(join(FOUNDER), &create, &[]);
        let again = story.model.adopt(reissued(version, &again, "depth", 100.into()));
        let mut server = adas(&story);

        push(&mut server, &story.model, &[&story.honest[..], &[again]].concat());

        assert!(has_state_after(&server, &story.model, &left));
    }
}

#[test]
fn heads_that_came_before_the_closing_are_set_aside_when_it_comes() {
    let cases = |v| [(v, false, 2), (v, true, 2), (v, false, 3), (v, true, 3)];
    for (version, is_partial, length) in VERSIONS.into_iter().flat_map(cases) {
        let mut story = Story::new(version);
        let old = story.close([]);
        story.fork(&[&old], [join(OUT), join(OUT), say(OUT)].into_iter().take(length));
        let mut server = joined_by(&story.model, &story.adas_join);
        if !is_partial {
            server.resync(&story.model);
        }
        let (before, after) = story.honest.split_at(2);

        push(&mut server, &story.model, &[before, &story.attack, after].concat());
        server.resync(&story.model);

        assert_eq!(server.view().head_ids(10).unwrap(), [story.tip()], "{is_partial}");
        assert!(has_state_after(&server, &story.model, &story.tip()));
    }
}

#[test]
fn what_is_set_aside_is_passed_on_and_counts_once_a_member_descends_from_it() {
    for version in VERSIONS {
        let mut story = Story::new(version);
        let old = story.close([]);
        let planted = story.fork(&[&old], [join(OUT), say(OUT)]);
        let mut server = adas(&story);
        push(&mut server, &story.model, &[&story.honest[..], &story.attack].concat());
        assert_eq!(server.tips_for("hub"), [planted]);

        let merge = story.model.add(say(FOUNDER));
        server.push(&story.model, &merge);

        server.assert_agrees(&story.model);
        assert_eq!(server.view().head_ids(10).unwrap(), [merge]);
        assert!(server.tips_for("hub").is_empty());
    }
}

#[test]
fn an_event_from_outside_that_changes_nothing_is_merged_away() {
    let mut story = Story::new(RoomVersion::V11);
    let old = story.then([join(MAL)]);
    story.then([member(FOUNDER, MAL, "ban")]);
    story.fork(&[&old], [say(MAL)]);
    let mut server = adas(&story);
    push(&mut server, &story.model, &[&story.honest[..], &story.attack].concat());
    server.restart();
    assert_eq!(server.view().head_ids(10).unwrap(), [story.tip()]);

    let merge = server.merge_any_fork(&mut story.model).unwrap();

    assert_eq!(story.model.heads(), [merge]);
    server.assert_agrees(&story.model);
}

#[test]
fn what_a_banned_user_did_counts_if_the_ban_is_undone() {
    let mut story = Story::new(RoomVersion::V11);
    let levels = story.model.levels(FOUNDER, serde_json::json!({BOB: 60, CAROL: 50}));
    let fork = story.then([join(BOB), join(CAROL), levels]);
    story.then([member(BOB, CAROL, "ban")]);
    let demotion = story.model.levels(FOUNDER, serde_json::json!({CAROL: 50}));
    story.fork(&[&fork], [member(CAROL, MAL, "ban"), topic(CAROL, "Knitting")]);
    story.fork(&[&fork], [demotion]);
    let mut server = adas(&story);

    push(&mut server, &story.model, &[&story.honest[..], &story.attack].concat());

    server.assert_agrees(&story.model);
}

#[test]
fn a_join_across_a_gap_in_which_the_room_was_opened_counts_once_the_gap_is_filled() {
    let mut story = Story::new(RoomVersion::V11);
    story.close([]);
    let mut server = adas(&story);
    push(&mut server, &story.model, &story.honest);
    let joined = story.then([rule(FOUNDER, "public"), say(FOUNDER), join(OUT)]);

    server.push(&story.model, &joined);
    server.supply_state(&story.model, &joined);
    push(&mut server, &story.model, &story.honest);

    server.assert_agrees(&story.model);
}

#[test]
fn a_join_that_crossed_a_ban_counts_if_the_ban_is_undone() {
    for (version, length) in VERSIONS.into_iter().flat_map(|v| [(v, 1), (v, 3)]) {
        let mut story = Story::new(version);
        let levels = story.model.levels(FOUNDER, serde_json::json!({BOB: 50}));
        let fork = story.then([join(BOB), levels]);
        story.then([member(BOB, CAROL, "ban")]);
        story.fork(&[&fork], [join(CAROL), join(CAROL), say(CAROL)].into_iter().take(length));
        story.fork(&[&fork], [story.model.levels(FOUNDER, serde_json::json!({}))]);
        let mut server = adas(&story);

        push(&mut server, &story.model, &[&story.honest[..], &story.attack].concat());

        let state = server.whole(&story.model, server.engine.status().state.known());
        assert!(state == story.model.current());
    }
}

/// Those who hear of the opening first count Ada's message and with it her join, so they merge it.
#[test]
fn our_own_join_that_lost_to_a_closing_counts_once_a_member_merges_it_into_the_opened_room() {
    let mut story = Story::new(RoomVersion::V11);
    let mut server = adas(&story);
    server.send(&mut story.model, say(ADA)).unwrap();
    let before = story.model[&story.adas_join].event.prev_events()[0].clone();
    let closing = story.fork(&[&before], [say(FOUNDER), rule(FOUNDER, "knock")]);
    story.fork(&[&closing, &story.tip()], [say(FOUNDER), rule(FOUNDER, "public")]);

    for id in &story.attack {
        server.push(&story.model, id);
        server.resync(&story.model);
    }

    assert!(has_state_after(&server, &story.model, story.attack.last().unwrap()));
    let merge = story.model.add(say(FOUNDER));
    server.push(&story.model, &merge);
    let state = server.whole(&story.model, server.engine.status().state.known());
    assert!(state == story.model.current() && state.values().any(|id| *id == story.adas_join));
}

/// Only Carol's own server has merged the demotion, which is shallower than Ada's join.
#[test]
fn a_witness_that_counts_what_we_set_aside_leads_us_to_the_branch_that_undoes_a_kick() {
    let mut model = Model::new(RoomVersion::V11, 1);
    [BOB, CAROL].into_iter().for_each(|user| drop(model.add(join(user))));
    let fork = [model.add(model.levels(FOUNDER, serde_json::json!({BOB: 50})))];
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let kick = model.add(member(BOB, CAROL, "leave"));
    let demotion = model.add_after(model.levels(FOUNDER, serde_json::json!({})), &fork, &[]);
    let merge = model.add(say(CAROL));
    for id in [&kick, &merge] {
        server.push(&model, id);
        server.resync(&model);
    }
    assert!(has_state_after(&server, &model, &kick));

    let mut heads = server.view().through_outsiders(vec![merge]).unwrap();
    heads.sort_by_key(|id| model.number(id));
    assert_eq!(heads, [kick, demotion.clone()]);
    server.cite_on_a_witnesses_word(&mut model, &demotion);

    assert!(server.whole(&model, server.engine.status().state.known()) == model.current());
}

#[test]
fn what_is_set_aside_reaches_a_plain_server_that_joins_later() {
    let mut story = Story::new(RoomVersion::V11);
    let old = story.then([join(MAL)]);
    story.then([member(FOUNDER, MAL, "ban"), say(FOUNDER), say(FOUNDER)]);
    let name = draft(MAL, "m.room.name", Some(""), serde_json::json!({"name": "Knitting"}));
    let aside = story.fork(&[&old], [name]);
    let mut server = adas(&story);
    push(&mut server, &story.model, &[&story.honest[..], &story.attack].concat());

    let late = story.then([join(BOB)]);
    server.push(&story.model, &late);

    assert_eq!(server.tips_for("north"), [aside]);
}

#[test]
fn a_moderator_who_has_never_joined_cannot_get_past_a_closing_by_a_higher_one() {
    let mut story = Story::new(RoomVersion::V11);
    let old = story.close([]);
    story.then([story.model.levels(FOUNDER, serde_json::json!({OUT: 50}))]);
    story.fork(&[&old], [join(OUT)]);
    let mut server = adas(&story);

    push(&mut server, &story.model, &[&story.honest[..], &story.attack].concat());

    assert!(has_state_after(&server, &story.model, &story.tip()));
}

/// Each of the founder's messages has a state from when the room was closed before, which doubts Carol too.
#[test]
fn joins_that_vouch_for_each_other_lose_a_race_however_many_other_heads_doubt_them() {
    for other_heads in [1, 12] {
        let mut story = Story::new(RoomVersion::V11);
        story.then([story.model.levels(FOUNDER, serde_json::json!({CAROL: 50}))]);
        story.then([rule(FOUNDER, "invite")]);
        for nth in 0..other_heads {
            let parent = [story.then([topic(FOUNDER, &nth.to_string())])];
            story.model.add_after(say(FOUNDER), &parent, &[]);
        }
        let open = story.then([rule(FOUNDER, "public"), join(CAROL)]);
        story.fork(&[&open], [join(OUT), join(OUT), join(OUT)]);
        story.then([rule(CAROL, "invite")]);
        let mut server = adas(&story);

        let start = story.model.number(&story.adas_join) + 1;
        push(&mut server, &story.model, &story.model.order[start..]);

        assert!(!server.view().is_in_room(server_name!("outside")).unwrap(), "{other_heads}");
    }
}

/// Bob closes the room while Ada, who outranks him, joins through a resident that then dies, and bans
/// him. Each server sees just what it would if the other were citing old parents on purpose.
#[test]
fn two_servers_that_put_each_other_out_in_a_partition_end_with_one_state_or_flag_theirs() {
    let mut model = Model::new(RoomVersion::V11, 1);
    model.add(model.levels(FOUNDER, serde_json::json!({ADA: 75, BOB: 50})));
    let [bobs_join, adas_join] = [BOB, ADA].map(|user| model.add(join(user)));
    let start = model.number(&adas_join);
    let mut servers = [bobs_join, adas_join].map(|join| joined_by(&model, &join));
    servers.iter_mut().for_each(|server| server.resync(&model));
    let closing = servers[0].send(&mut model, rule(BOB, "invite")).unwrap();
    let ban = servers[1].send(&mut model, member(ADA, BOB, "ban")).unwrap();

    for _ in 0..3 {
        for server in &mut servers {
            let all = model.order[start..].to_vec();
            push(server, &model, &all);
            server.resync(&model);
            server.merge_any_fork(&mut model);
        }
    }

    let [bobs, adas] =
        servers.each_ref().map(|it| it.whole(&model, it.engine.status().state.known()));
    let sides = [&model[&closing].after, &model[&ban].after, &model.current()];
    assert!(sides.contains(&&bobs) && sides.contains(&&adas));
    for (server, state) in servers.iter_mut().zip([&bobs, &adas]) {
        assert_eq!(is_contested(server), *state != model.current());
        server.restart();
        assert_eq!(is_contested(server), *state != model.current());
    }
    assert!(bobs == adas || servers.iter().any(is_contested));
}

/// With the kick, resolution would judge Cy's join again by the new rule, and drop it.
#[test]
#[should_panic(expected = "known issue: a change that has lost a race flags the state for good")]
fn a_kick_that_crosses_its_senders_ban_and_the_rooms_closing_leaves_no_flag() {
    const CY: &str = "@cy:hub";
    let mut model = Model::new(RoomVersion::V11, 1);
    model.add(model.levels(FOUNDER, serde_json::json!({BOB: 50})));
    let [.., adas_join] = [BOB, CY, ADA].map(|user| model.add(join(user)));
    let mut server = joined_by(&model, &adas_join);
    server.resync(&model);
    let removal = [member(FOUNDER, BOB, "ban"), rule(FOUNDER, "invite")].map(|it| model.add(it));
    let kick = model.add_after(member(BOB, CY, "leave"), &[adas_join], &[]);

    push(&mut server, &model, &removal);
    push(&mut server, &model, &[kick]);
    server.merge_any_fork(&mut model);

    assert_eq!(
        server.whole(&model, server.engine.status().state.known()),
        model[&removal[1]].after
    );
    assert!(
        !is_contested(&server),
        "known issue: a change that has lost a race flags the state for good"
    );
}

fn is_contested(server: &Server) -> bool {
    server.engine.status().why_interim().any(|why| why == Interim::Contested)
}

#[test]
fn the_state_is_flagged_just_while_an_event_from_outside_would_change_it() {
    for (name, tell) in ATTACKS {
        let mut story = Story::new(RoomVersion::V11);
        tell(&mut story);
        let mut server = adas(&story);
        push(&mut server, &story.model, &story.honest);
        assert!(!is_contested(&server), "{name}");

        push(&mut server, &story.model, &story.attack);

        let (model, tip) = (&story.model, story.tip());
        let changes_it = |head: &OwnedEventId| {
            model.oracle.resolve_after(&[tip.clone(), head.clone()]) != model[&tip].after
        };
        assert_eq!(is_contested(&server), model.heads().iter().any(changes_it), "{name}");
    }
}

#[test]
fn the_flag_ends_once_a_member_has_cited_the_event_from_outside() {
    let mut story = Story::new(RoomVersion::V11);
    let old = story.close([]);
    story.fork(&[&old], [join(OUT)]);
    let mut server = adas(&story);
    push(&mut server, &story.model, &[&story.honest[..], &story.attack].concat());
    assert!(is_contested(&server));

    let merge = [story.model.add(say(FOUNDER))];
    push(&mut server, &story.model, &merge);

    assert!(!is_contested(&server));
}

/// Bob's server gets the very events of that partition, so no rule may settle it by rank.
#[test]
fn an_outsider_who_outranks_every_member_does_not_take_a_closed_room_by_banning_them() {
    let mut model = Model::new(RoomVersion::V11, 1);
    model.add(model.levels(FOUNDER, serde_json::json!({MAL: 75, BOB: 50})));
    let bobs_join = model.add(join(BOB));
    let mut server = joined_by(&model, &bobs_join);
    server.resync(&model);
    let while_public = [model.add(leave(FOUNDER))];
    push(&mut server, &model, &while_public);
    let closing = server.send(&mut model, rule(BOB, "invite")).unwrap();

    let entry = [model.add_after(join(MAL), &while_public, &[])];
    let ban = [model.add_after(member(MAL, BOB, "ban"), &entry, &[])];
    push(&mut server, &model, &[entry, ban].concat());
    server.merge_any_fork(&mut model);

    assert!(has_state_after(&server, &model, &closing));
}
