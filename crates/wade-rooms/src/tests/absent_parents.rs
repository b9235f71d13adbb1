//! After our join a state follows from the parents that have one, whatever a peer says (ruling 31).

use std::{collections::BTreeMap, slice::from_ref};

use ruma::OwnedEventId;
use serde_json::json;
use wade_graph::{Draft, RoomVersion};
use wade_store::Batch;

use super::{
    history_states::visibility,
    latecomers::{ADA, MALLORY, chatter},
    model::{FOUNDER, Model, RECENT_VERSIONS, draft, member, message, topic},
    returns::under_full_state,
    server::Server,
    stale_states::{BO, SPAMMER, Scene},
    visibility::{DEE, among_members, may_read},
};
use crate::{Arrival, Display, KeySearch, LogIndex, StateBefore};

fn rule(rule: &str) -> Draft {
    draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": rule}))
}

/// Adds `drafts` one after the other, on top of `parents`.
fn branch<const N: usize>(
    model: &mut Model,
    parents: &[OwnedEventId],
    drafts: [Draft; N],
) -> [OwnedEventId; N] {
    let mut last = parents.to_vec();
    drafts.map(|draft| {
        last = vec![model.add_after(draft, &last, &[])];
        last[0].clone()
    })
}

fn has(server: &Server, model: &Model, id: &OwnedEventId) -> bool {
    server.whole(model, server.engine.status().state.known()).values().any(|it| it == id)
}

fn reauthorize_and_restart(server: &mut Server) {
    server.engine.base.reauthorize_from(LogIndex::start_of(1));
    server.run();
    server.restart();
}

#[test]
fn a_parent_is_awaited_until_nobody_serves_it_and_has_its_say_when_it_comes() {
    let (mut server, mut model, fork) = under_full_state();
    let [ban] = branch(&mut model, &fork, [member(FOUNDER, "@eve:far", "ban")]);
    let change = model.add_after(topic(FOUNDER, "Lathes"), &[fork[0].clone(), ban.clone()], &[]);
    server.push(&model, &change);
    (0..10).for_each(|_| server.engine.told().review_waiting().unwrap());
    server.run();
    assert!(!has(&server, &model, &change));

    server.give_up_on_missing();
    reauthorize_and_restart(&mut server);
    assert!(has(&server, &model, &change) && !has(&server, &model, &ban));
    assert!(!server.engine.status().is_interim() && server.engine.status().unchecked.len() <= 1);

    server.fetch_all(&model);
    server.assert_agrees(&model);
    assert!(matches!(server.state_before(&change), StateBefore::Derived(_)));
}

#[test]
fn an_event_without_a_usable_parent_counts_for_nothing_and_raises_no_flag() {
    let (mut server, mut model, fork) = under_full_state();
    let deeds = [message(FOUNDER, "Lost"), topic(FOUNDER, "Lathes"), rule("invite")];
    let [_, change, closing] = branch(&mut model, &fork, deeds);
    let merge = model.add_after(message(MALLORY, "Both"), &[fork[0].clone(), closing.clone()], &[]);
    [&change, &closing, &merge].iter().for_each(|id| server.push(&model, id));

    server.hears_and_gives_up(&model, &change, &model[&change].before, "hub");

    for _restart in 0..2 {
        let status = server.engine.status();
        assert!(server.whole(&model, status.state.known()) == model[&fork[0]].after);
        assert!(!status.is_interim() && status.cut_off == 2);
        assert!(
            server.engine.are_cut_off(from_ref(&closing))
                && !server.engine.are_cut_off(from_ref(&merge))
        );
        assert_eq!(server.view().head_ids(10).unwrap(), from_ref(&merge));
        server.restart();
        server.give_up_on_missing();
    }
    server.fetch_all(&model);
    server.assert_agrees(&model);
    assert_eq!(server.engine.status().cut_off, 0);
}

#[test]
fn a_held_parent_that_gets_no_further_keeps_the_state_flagged_until_it_has_one_or_is_cut_off() {
    for is_lost in [false, true] {
        let (mut server, mut model) = among_members();
        let fork = model.heads();
        let [_, held] =
            branch(&mut model, &fork, [member(FOUNDER, BO, "ban"), message(MALLORY, "Held")]);
        let merge =
            model.add_after(topic(FOUNDER, "Lathes"), &[fork[0].clone(), held.clone()], &[]);
        let next = model.add(message(FOUNDER, "Next"));
        server.push(&model, &next);
        [&merge, &held]
            .iter()
            .for_each(|id| server.offer(model[*id].event.clone(), Arrival::Fetched).unwrap());

        (0..2).for_each(|_| server.engine.told().review_waiting().unwrap());
        server.run();
        server.restart();
        server.settle_guesses();
        assert!(has(&server, &model, &merge) && server.engine.status().is_interim());
        assert!(!may_read(&server, ADA, &next) && !server.serves("far", &next));

        match is_lost {
            true => server.give_up_on_missing(),
            false => server.fetch_all(&model),
        }
        assert!(!server.engine.status().is_interim() && may_read(&server, ADA, &next));
        assert_eq!(server.serves("far", &next), is_lost);
    }
}

#[test]
fn a_witness_that_has_our_state_lets_our_users_read_while_a_held_parent_gets_no_further() {
    let (mut server, mut model) = among_members();
    let fork = model.heads();
    let [_, held] = branch(&mut model, &fork, ["Endless", "Held"].map(|it| message(MALLORY, it)));
    let merge = model.add_after(message(FOUNDER, "Both"), &[fork[0].clone(), held.clone()], &[]);
    server.push(&model, &merge);
    server.offer(model[&held].event.clone(), Arrival::Fetched).unwrap();
    (0..2).for_each(|_| server.engine.told().review_waiting().unwrap());
    server.run();
    let other = &model[&fork[0]].before;

    for (state, teller, reads) in [
        (&model[&merge].before, "far", false),
        (other, "hub", false),
        (&model[&merge].before, "hub", true),
    ] {
        assert!(!server.is_told_state(&model, &merge, state, teller));
        assert_eq!(server.known_before(&model, &merge).is_some(), reads, "{teller}");
    }
}

#[test]
fn a_message_that_lacks_a_parent_is_read_by_its_known_ancestors_and_what_follows_by_its_state() {
    let (mut server, mut model) = among_members();
    let fork = model.heads();
    let [lost] = branch(&mut model, &fork, [message(MALLORY, "Lost")]);
    let across = model.add_after(message(MALLORY, "Across"), &[fork[0].clone(), lost], &[]);
    server.push(&model, &across);
    server.give_up_on_missing();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let answer = model.add(message(MALLORY, "Welcome"));
    server.push(&model, &answer);
    reauthorize_and_restart(&mut server);

    assert_eq!(server.state_before(&across), StateBefore::Unknown);
    assert!(matches!(server.state_before(&answer), StateBefore::Derived(_)));
    assert_eq!([ADA, DEE].map(|user| may_read(&server, user, &across)), [true, false]);
    assert!(may_read(&server, DEE, &answer) && server.serves("far", &across));
    assert!(server.engine.status().guesses.is_empty());
}

#[test]
fn an_event_that_a_told_state_names_is_placed_by_its_own_parents() {
    let (mut server, mut model, fork) = under_full_state();
    let deeds = [
        topic(FOUNDER, "Lathes"),
        message(MALLORY, "Lost"),
        rule("invite"),
        message(MALLORY, "Lost too"),
        message(MALLORY, "Hello"),
    ];
    let [change, _, closing, _, last] = branch(&mut model, &fork, deeds);
    server.push(&model, &last);

    server.hears_and_gives_up(&model, &last, &model[&last].before, "rogue");

    assert!(has(&server, &model, &change) && !has(&server, &model, &closing));
    assert_eq!(server.engine.cut_off_changes(), [model[&closing].event.hash()]);
}

#[test]
fn keyless_parents_change_nothing_and_lead_to_their_own() {
    for version in RECENT_VERSIONS {
        let Scene { mut server, mut model } = Scene::new(version);
        let fork = model.heads();
        let deeds = [
            member(BO, SPAMMER, "ban"),
            message(MALLORY, "One"),
            message(MALLORY, "Two"),
            member(FOUNDER, BO, "leave"),
        ];
        let [ban, first, second, kick] = branch(&mut model, &fork, deeds);
        server.push(&model, &kick);

        [&second, &first].iter().for_each(|id| server.lacks_key_for(&model, id, KeySearch::Failed));
        server.offer(model[&ban].event.clone(), Arrival::Fetched).unwrap();
        reauthorize_and_restart(&mut server);

        assert_eq!(server.view().head_ids(10).unwrap(), from_ref(&kick), "{version:?}");
        assert_eq!(server.known_before(&model, &kick).as_ref(), Some(&model[&kick].before));
        server.fetch_all(&model);
        server.assert_agrees(&model);
    }
}

#[test]
fn events_that_all_wait_behind_a_run_of_keyless_ones_keep_each_id_once() {
    const COUNT: usize = 30;
    let Scene { mut server, mut model } = Scene::new(RoomVersion::V10);
    let keyless = [(); COUNT].map(|()| model.add(message(FOUNDER, "Keyless")));
    let behind = |_| model.add_after(message(FOUNDER, "Behind"), &keyless[COUNT - 1..], &[]);
    let behind = Vec::from_iter((0..COUNT).map(behind));
    behind.iter().for_each(|id| server.push(&model, id));
    for id in keyless[1..].iter().rev() {
        server.lacks_key_for(&model, id, KeySearch::Failed);
    }

    let ids = server.engine.base.pending.addresses_of_awaited_ids();
    assert!(ids.len() > COUNT * COUNT, "{}", ids.len());
    assert!(std::collections::HashSet::<_>::from_iter(ids).len() <= 2 * COUNT);

    server.push(&model, &keyless[0]);
    assert_eq!(server.engine.base.pending.len(), 0);
    assert!(server.engine.base.pending.addresses_of_awaited_ids().is_empty());
}

#[test]
fn a_keyless_change_is_passed_only_once_the_room_does_without_it_and_counts_when_its_key_comes() {
    let (mut server, mut model, fork) = under_full_state();
    let [keyless, closing] = branch(&mut model, &fork, [topic(FOUNDER, "Lathes"), rule("invite")]);
    server.push(&model, &closing);
    server.lacks_key_for(&model, &keyless, KeySearch::Failed);
    assert!(!has(&server, &model, &closing));

    let event = &model[&keyless].event;
    let listed =
        wade_graph::Listed { hash: event.hash(), slot: event.slot().unwrap(), membership: None };
    server.engine.judge().go_on_without(vec![(listed, crate::Credence::None)]);
    server.run();
    assert!(has(&server, &model, &closing) && !has(&server, &model, &keyless));

    server.fetch_all(&model);
    server.assert_agrees(&model);
}

#[test]
fn a_parent_whose_auth_event_is_lost_leads_to_its_own_parents() {
    let (mut server, mut model, fork) = under_full_state();
    let zed = "@zed:rogue";
    let join = model.add(member(zed, zed, "join"));
    let said = model.add_after(message(zed, "Hello"), &fork, from_ref(&join));
    let [change] = branch(&mut model, from_ref(&said), [topic(FOUNDER, "Lathes")]);
    [&said, &change].iter().for_each(|id| server.push(&model, id));

    server.give_up_on_missing();

    assert!(has(&server, &model, &change) && !server.engine.status().is_interim());
}

/// Its server says so in the hope of being asked for the state.
#[test]
fn an_event_that_only_claims_to_be_older_than_our_join_has_the_state_of_its_parents() {
    let mut scene = Scene::new(RoomVersion::V11);
    let stale = scene.state();
    let ban = scene.hears(member(BO, SPAMMER, "ban"));
    let Scene { server, model } = &mut scene;
    let lost = model.add(message(MALLORY, "Lost"));
    let now = std::mem::replace(&mut model.clock, 0);
    let bait = model.sign_after(message(MALLORY, "Hello"), &[ban, lost], &[]);
    let bait = model.adopt(super::model::reissued(RoomVersion::V11, &bait, "depth", json!(2)));
    model.clock = now;
    server.push(model, &bait);

    server.hears_and_gives_up(model, &bait, &stale, "hub");

    let view = server.view();
    let result = view.meta(view.find(&bait).unwrap().unwrap().index).unwrap().under_full_state;
    assert!(server.whole(model, result.unwrap().before) == model[&bait].before);
}

/// Cy has a stay before the room is closed, in a gap that is passed twice, the newer part first. Gives what she did.
fn a_stay_in_a_gap_that_is_bridged_twice(
    server: &mut Server,
    model: &mut Model,
) -> [OwnedEventId; 4] {
    let (fork, cy) = (model.heads(), "@cy:near");
    let name = draft(cy, "m.room.name", Some(""), json!({"name": "Cy's"}));
    let stay = branch(
        model,
        &fork,
        [member(cy, cy, "join"), name, message(cy, "Hello"), member(cy, cy, "leave")],
    );
    let inner_gap = model.add(message(FOUNDER, "Late"));
    let inner =
        model.add_after(message(FOUNDER, "Inner"), &[fork[0].clone(), inner_gap.clone()], &[]);
    let outer_gap = model.add(message(FOUNDER, "Late too"));
    let outer = model.add_after(rule("invite"), &[fork[0].clone(), outer_gap.clone()], &[]);
    server.push(model, &outer);
    server.give_up_on_missing();
    stay.iter().chain([&inner]).for_each(|id| server.push(model, id));
    server.give_up_on_missing();
    assert!(stay.iter().all(|id| !server.shown(Display::Quiet).contains(id)));

    server.push(model, &outer_gap);
    server.restart();
    server.push(model, &inner_gap);
    stay
}

#[test]
fn a_message_in_a_gap_that_is_bridged_twice_is_shown_once_that_is_filled() {
    let (mut server, mut model, _) = under_full_state();

    let [.., said, _] = a_stay_in_a_gap_that_is_bridged_twice(&mut server, &mut model);

    assert!(server.shown(Display::Quiet).contains(&said));
    server.assert_agrees(&model);
}

#[test]
fn changes_of_state_in_a_bridged_gap_are_in_history_once_that_is_filled() {
    let (mut server, mut model, _) = under_full_state();

    let stay = a_stay_in_a_gap_that_is_bridged_twice(&mut server, &mut model);

    let shown = server.shown(Display::Quiet);
    assert_eq!(stay.map(|id| shown.contains(&id)), [true; 4]);
}

#[test]
fn a_message_that_follows_no_known_state_waits_at_any_depth_if_the_setting_has_changed() {
    let mut model = super::latecomers::room();
    model.add(visibility("joined"));
    (0..5).for_each(|_| chatter(&mut model));
    model.add(visibility("shared"));
    chatter(&mut model);
    let mut server = super::latecomers::ada_joins(&mut model);
    server.resync(&model);
    model.add(message(FOUNDER, "Missing"));
    let said =
        [FOUNDER, MALLORY].map(|user| model.add_at_depth(message(user, "Between us"), 1_000_000));

    said.iter().for_each(|id| server.push(&model, id));
    server.wait_for(std::time::Duration::from_secs(5));

    assert!(said.iter().all(|id| !may_read(&server, ADA, id)));
}

/// An older build took a witness's word behind the gap, and found that our head before it would undo Bob's join.
#[test]
fn a_head_that_an_older_database_has_behind_a_bridge_stays_there_until_the_gap_proves_to_lack_it() {
    for is_beside in [false, true] {
        let (mut server, mut model, _) = under_full_state();
        let [closing, head] =
            [rule("invite"), message(MALLORY, "Good night")].map(|it| model.add(it));
        [&closing, &head].iter().for_each(|id| server.push(&model, id));
        let say = || message(FOUNDER, "Hello");
        let deeds = [say(), rule("public"), member(BO, BO, "join"), rule("invite"), say(), say()];
        let [.., bridge] =
            branch(&mut model, from_ref(if is_beside { &closing } else { &head }), deeds);
        server.push(&model, &bridge);
        server.supply_state(&model, &bridge);
        let (view, mut batch) = (server.view(), Batch::default());
        let outlived = BTreeMap::from([(
            view.find(&bridge).unwrap().unwrap().index,
            vec![model[&head].event.hash()],
        )]);
        batch.set_room_field(view.number(), "outlived heads", &outlived);
        view.store().commit_blocking(batch).unwrap();

        server.restart();
        reauthorize_and_restart(&mut server);
        assert_eq!(server.view().head_ids(10).unwrap(), from_ref(&bridge));
        assert!(server.whole(&model, server.engine.status().state.known()) == model[&bridge].after);

        server.fetch_all(&model);
        server.assert_agrees(&model);
        assert_eq!(server.view().head_ids(10).unwrap().contains(&head), is_beside);
    }
}

#[test]
fn a_user_does_not_read_past_a_ban_in_a_gap_though_the_witnesses_stay_silent() {
    let (mut server, mut model) = among_members();
    let stale = model.current();
    model.add(member(FOUNDER, ADA, "ban"));
    let [across, secret] = ["Across", "Now that she is gone"].map(|it| model.add(message(BO, it)));
    server.push(&model, &across);
    assert!(!server.is_told_state(&model, &across, &stale, "far"));

    server.settle_guesses();
    server.push(&model, &secret);
    server.wait_for(std::time::Duration::from_mins(2));

    assert!(server.known_before(&model, &secret).is_none());
    assert!(!may_read(&server, ADA, &across) && !may_read(&server, ADA, &secret));
}

/// The founder has merged what Ada sent on her old state, so we hold a state for the parent of her next join.
#[test]
fn a_join_past_a_gap_that_nobody_serves_does_not_inherit_the_state_that_we_gave_up() {
    let (mut server, mut model, fork) = under_full_state();
    let [_, change] =
        branch(&mut model, &fork, [message(MALLORY, "Expired"), topic(FOUNDER, "Lathes")]);
    server.send(&mut model, message(ADA, "Anybody there?")).unwrap();
    let later = ["Both", "And so on"].map(|it| model.add(message(FOUNDER, it)));
    [&change, &later[0], &later[1]].iter().for_each(|id| server.push(&model, id));
    server.give_up_on_missing();
    assert!(!has(&server, &model, &change));

    server.engine.base.give_up_participation();
    let join = model.add(member(ADA, ADA, "join"));
    server.join(&model, &join);
    server.restart();
    assert!(server.engine.status().state.is_partial());
    assert!(server.is_told_state(&model, &join, &model[&join].before, "hub"));

    let state = server.engine.status().state.full().unwrap().state();
    assert!(server.whole(&model, state) == model.current());
}

/// Peers deny a parent to a server that they count out.
#[test]
fn a_parent_that_was_lost_before_a_rejoin_has_its_say_afterwards() {
    const UMA: &str = "@uma:far";
    // After a longer absence the state at the join is told, and otherwise it is derived.
    for absence in [0, 30] {
        let (mut server, mut model, fork) = under_full_state();
        let [join, lost] =
            branch(&mut model, &fork, [member(UMA, UMA, "join"), message(UMA, "Lost")]);
        let parents = [fork[0].clone(), lost];
        let deeds = [message(FOUNDER, "Both"), topic(FOUNDER, "Lathes"), member(UMA, UMA, "leave")];
        let passed = branch(&mut model, &parents, deeds);
        server.store_outliers(&model, [join]);
        passed.iter().for_each(|id| server.push(&model, id));
        server.give_up_on_missing();
        let leave = server.view().find(&passed[2]).unwrap().unwrap().index;
        assert!(server.view().meta(leave).unwrap().is_rejected());
        server.send(&mut model, member(ADA, ADA, "leave")).unwrap();
        (0..absence).for_each(|_| _ = model.add(message(FOUNDER, "Meanwhile")));
        let again = model.add(member(ADA, ADA, "join"));
        server.join(&model, &again);
        server.restart();
        server.resync(&model);

        let back = model.add(member(UMA, UMA, "join"));
        server.push(&model, &back);
        server.resync(&model);
        server.compare(&model, wade_graph::Trust::Vouched, |id| model[id].before.clone());

        assert!(has(&server, &model, &back), "a rejection outlives the rejoin");
        server.assert_agrees(&model);
    }
}

/// Dee's change of name has crossed her kick, so she seems to have stayed.
#[test]
fn a_kick_closes_a_message_that_lacks_a_parent_however_far_back_it_is() {
    for length in [1, <&crate::View as crate::ancestry::StoredEvents>::MOST_READ + 10] {
        let (mut server, mut model) = among_members();
        let fork = [server.send(&mut model, member(DEE, DEE, "join")).unwrap()];
        let start = model.order.len();
        let mut last = branch(&mut model, &fork, [member(FOUNDER, DEE, "leave")]);
        for _ in 0..length {
            last = branch(&mut model, &last, [message(FOUNDER, "And so on")]);
        }
        let [beside] = branch(&mut model, &fork, [message(MALLORY, "Beside")]);
        let others = model.order[start..].to_vec();
        let name = json!({"membership": "join", "displayname": "Dee"});
        server.send(&mut model, draft(DEE, "m.room.member", Some(DEE), name)).unwrap();
        for ids in others.chunks(50) {
            let events = ids.iter().map(|id| model[id].event.clone()).collect();
            server.engine.receive(events, ruma::server_name!("hub"), Arrival::Pushed).unwrap();
            server.run();
        }
        let [lost] = branch(&mut model, &fork, [message(FOUNDER, "Lost")]);
        let [secret] =
            branch(&mut model, &[last[0].clone(), beside, lost], [message(FOUNDER, "A secret")]);

        server.push(&model, &secret);
        server.give_up_on_missing();

        assert!(server.view().is_listed_as_joined(DEE.try_into().unwrap()).unwrap());
        assert!(may_read(&server, ADA, &secret) && !may_read(&server, DEE, &secret), "{length}");
    }
}
