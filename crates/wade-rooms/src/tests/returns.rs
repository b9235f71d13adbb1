//! A user's events descend from their earlier ones, also across a time outside the room (`order`).

use ruma::{OwnedEventId, server_name};
use serde_json::json;
use wade_graph::{Graph, Membership, Trust};
use wade_store::{
    Batch,
    rooms::{MembershipRecord, Outside},
};

use super::{
    latecomers::{MALLORY, ada_joins, chatter, follow, room, tie_loose_ends},
    model::{FOUNDER, Model, draft, member, message},
    server::Server,
};
use crate::{Display, Error};

const ADA: &str = "@ada:newcomer";
const BOB: &str = "@bob:newcomer";

pub(super) fn says(server: &mut Server, model: &mut Model, user: &str) -> OwnedEventId {
    server.send(model, message(user, "Hello")).unwrap()
}

pub(super) fn leaves(server: &mut Server, model: &mut Model, user: &str) -> OwnedEventId {
    server.send(model, member(user, user, "leave")).unwrap()
}

/// The founder kicks Ada, having heard no more than `heard`.
fn is_kicked(server: &mut Server, model: &mut Model, heard: &[OwnedEventId]) -> [OwnedEventId; 1] {
    let kick = model.add_after(member(FOUNDER, ADA, "leave"), heard, &[]);
    server.push(model, &kick);
    [kick]
}

/// Ada joins through a resident that has heard no more than `heard`.
pub(super) fn returns(
    server: &mut Server,
    model: &mut Model,
    heard: &[OwnedEventId],
) -> [OwnedEventId; 1] {
    let join = model.add_after(member(ADA, ADA, "join"), heard, &[]);
    server.join(model, &join);
    [join]
}

/// `user` joins through a resident that had heard no more than `heard`, once we have given it whatever
/// its template shows it to lack. `None` if it then refuses.
pub(super) fn returns_after_a_handover(
    (server, model): (&mut Server, &mut Model),
    user: &str,
    heard: &[OwnedEventId],
) -> Option<OwnedEventId> {
    let offered = model.sign_after(member(user, user, "join"), heard, &[]);
    let template = serde_json::from_str(offered.json().get()).unwrap();
    let missing = server.engine.missing_from_template(offered.sender(), &template).unwrap();
    let given = missing.into_iter().map(|it| server.view().event(it).unwrap().id().to_owned());
    let all = Vec::from_iter(given.chain(heard.iter().cloned()));
    let is_head = |it: &&OwnedEventId| all.iter().all(|id| id == *it || !descends(model, id, it));
    let heads = Vec::from_iter(all.iter().filter(is_head).cloned());
    let join = model.add_after(member(user, user, "join"), &heads, &[]);
    model[&join].accepted.then(|| server.join(model, &join)).map(|()| join)
}

pub(super) fn descends(model: &Model, later: &OwnedEventId, earlier: &OwnedEventId) -> bool {
    let mut parents = model[later].event.prev_events().iter();
    later == earlier || parents.any(|parent| descends(model, parent, earlier))
}

/// Ada is in the room with full state. With what everyone has heard so far.
pub(super) fn under_full_state() -> (Server, Model, Vec<OwnedEventId>) {
    let mut model = room();
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let heard = model.heads();
    (server, model, heard)
}

/// Her first resident was slow, so a second one took a join of hers too, which reaches us after her message.
#[test]
fn a_users_spare_join_does_not_pass_for_their_last_event() {
    let (mut server, mut model, join) = under_full_state();
    let fork = model[&join[0]].event.prev_events().to_vec();
    let beside = model.add_after(message(FOUNDER, "Beside"), &fork, &[]);
    let spare = [model.add_after(member(ADA, ADA, "join"), &[beside], &[])];
    let first = says(&mut server, &mut model, ADA);
    server.push(&model, &spare[0]);
    server.resync(&model);
    let heard = is_kicked(&mut server, &mut model, &[&join[..], &spare].concat());
    returns(&mut server, &mut model, &heard);
    server.resync(&model);

    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

#[test]
fn messages_that_crossed_a_kick_are_followed_even_after_a_restart() {
    let (mut server, mut model, heard) = under_full_state();
    let first = says(&mut server, &mut model, ADA);
    let kick = is_kicked(&mut server, &mut model, &heard);
    server.restart();

    returns(&mut server, &mut model, &kick);
    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

#[test]
fn messages_that_crossed_a_kick_are_followed_though_an_unheard_server_built_on_them() {
    let (mut server, mut model, heard) = under_full_state();
    let first = says(&mut server, &mut model, ADA);
    let start = model.order.len();
    chatter(&mut model);
    follow(&mut server, &model, start);
    let kick = is_kicked(&mut server, &mut model, &heard);

    returns(&mut server, &mut model, &kick);
    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

#[test]
fn a_users_messages_are_followed_after_a_participation_in_which_they_said_nothing() {
    let (mut server, mut model, heard) = under_full_state();
    let first = says(&mut server, &mut model, ADA);
    leaves(&mut server, &mut model, ADA);
    let join = returns(&mut server, &mut model, &heard);
    server.resync(&model);
    let kick = is_kicked(&mut server, &mut model, &join);

    returns(&mut server, &mut model, &kick);
    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

#[test]
fn a_user_who_returns_after_another_follows_their_own_last_message() {
    let (mut server, mut model, _) = under_full_state();
    server.send(&mut model, member(BOB, BOB, "join")).unwrap();
    let heard = [leaves(&mut server, &mut model, ADA)];
    let first = says(&mut server, &mut model, BOB);
    leaves(&mut server, &mut model, BOB);

    returns(&mut server, &mut model, &heard);
    server.resync(&model);
    server.send(&mut model, member(BOB, BOB, "join")).unwrap();
    let second = says(&mut server, &mut model, BOB);

    assert!(descends(&model, &second, &first));
}

#[test]
fn messages_from_a_participation_that_never_turned_full_are_followed_and_nothing_is_withdrawn() {
    let mut model = room();
    let heard = model.heads();
    let mut server = ada_joins(&mut model);
    let first = says(&mut server, &mut model, ADA);
    leaves(&mut server, &mut model, ADA);
    let heard = [model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];

    returns(&mut server, &mut model, &heard);
    let second = says(&mut server, &mut model, ADA);
    let third = says(&mut server, &mut model, ADA);
    server.restart();
    server.resync(&model);

    assert!(descends(&model, &second, &first));
    assert!(server.shown(Display::Live).ends_with(&[second, third]));
    server.assert_agrees(&model);
}

/// Ada comes and goes after `meanwhile`. With the heads of a resident that has heard of none of that.
fn leaves_unheard(meanwhile: impl FnOnce(&mut Model)) -> (Server, Model, [OwnedEventId; 1]) {
    let mut model = room();
    let (heard, clock) = (model.heads(), model.clock);
    meanwhile(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    says(&mut server, &mut model, ADA);
    leaves(&mut server, &mut model, ADA);
    model.clock = model.clock.min(clock + 100);
    let heard = [model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
    (server, model, heard)
}

/// She returns through that resident, which could not be brought up to date.
fn returns_behind_her_leave(meanwhile: impl FnOnce(&mut Model)) -> (Server, Model) {
    let (mut server, mut model, heard) = leaves_unheard(meanwhile);
    returns(&mut server, &mut model, &heard);
    (server, model)
}

fn new_levels(model: &mut Model) {
    model.add(model.levels(FOUNDER, json!({MALLORY: 40})));
}

#[test]
fn a_return_outlasts_a_leave_that_cites_newer_levels_or_bears_a_later_date() {
    for meanwhile in [new_levels, |model: &mut Model| model.clock += 1000] {
        let (mut server, mut model, heard) = leaves_unheard(meanwhile);
        returns_after_a_handover((&mut server, &mut model), ADA, &heard).unwrap();

        let first = says(&mut server, &mut model, ADA);
        server.resync(&model);
        let second = says(&mut server, &mut model, ADA);

        assert!(model[&first].accepted && model[&second].accepted);
        server.assert_agrees(&model);
    }
}

fn closing(model: &mut Model) {
    model.add(member(FOUNDER, ADA, "invite"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
}

fn ada_is_joined(server: &Server) -> bool {
    server.view().is_joined(ADA.try_into().unwrap()).unwrap()
}

#[test]
fn a_user_whose_return_will_lose_to_their_leave_can_leave() {
    let (mut server, mut model) = returns_behind_her_leave(closing);
    server.resync(&model);

    _ = server.send(&mut model, member(ADA, ADA, "leave"));

    assert!(!ada_is_joined(&server));
}

#[test]
fn a_user_who_leaves_under_partial_state_after_a_return_beside_their_leave_stays_out() {
    let (mut server, mut model) = returns_behind_her_leave(closing);
    leaves(&mut server, &mut model, ADA);
    assert!(!ada_is_joined(&server));

    server.resync(&model);

    assert!(!ada_is_joined(&server));
}

#[test]
fn a_resident_that_is_given_a_closing_and_a_leave_refuses_the_return() {
    let (mut server, mut model, heard) = leaves_unheard(closing);

    assert_eq!(returns_after_a_handover((&mut server, &mut model), ADA, &heard), None);
}

#[test]
fn a_return_beside_a_closing_and_a_leave_loses_no_message_and_ends_when_the_fork_is_merged() {
    let (mut server, mut model) = returns_behind_her_leave(closing);

    let first = says(&mut server, &mut model, ADA);
    server.resync(&model);
    let second = says(&mut server, &mut model, ADA);
    let merge = model.add(message(FOUNDER, "Both"));
    server.push(&model, &merge);
    server.resync(&model);

    assert!(model[&first].accepted && model[&second].accepted);
    assert!(!ada_is_joined(&server));
    server.assert_agrees(&model);
}

#[test]
fn a_template_that_follows_all_that_we_hold_lacks_nothing() {
    let (mut server, mut model, _) = under_full_state();
    leaves(&mut server, &mut model, ADA);
    for meanwhile in [chatter, new_levels, closing] {
        meanwhile(&mut model);
        let offered = model.sign_after(member(ADA, ADA, "join"), &model.heads(), &[]);
        let template = serde_json::from_str(offered.json().get()).unwrap();

        assert_eq!(server.engine.missing_from_template(offered.sender(), &template).unwrap(), []);
    }
}

#[test]
fn a_leave_or_a_kick_that_the_next_users_resident_lacks_still_counts() {
    for is_a_kick in [false, true] {
        let (mut server, mut model, mut heard) = under_full_state();
        let exit = match is_a_kick {
            true => is_kicked(&mut server, &mut model, &heard)[0].clone(),
            false => leaves(&mut server, &mut model, ADA),
        };
        for _ in 0..3 {
            heard = vec![model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
        }
        let join = model.add_after(member(BOB, BOB, "join"), &heard, &[]);

        server.join(&model, &join);
        server.restart();
        server.resync(&model);

        assert!(!server.view().is_joined(ADA.try_into().unwrap()).unwrap());
        let said = says(&mut server, &mut model, BOB);
        assert!(descends(&model, &said, &exit));
        server.assert_agrees(&model);
    }
}

#[test]
fn a_leave_that_a_return_has_lost_to_still_counts_in_a_later_participation() {
    let (mut server, mut model, heard) = under_full_state();
    let leave = leaves(&mut server, &mut model, ADA);
    let closed = draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"}));
    let closed = model.add_after(closed, std::slice::from_ref(&leave), &[]);
    let [back] = returns(&mut server, &mut model, std::slice::from_ref(&leave));
    server.resync(&model);
    let merge = model.add_after(message(FOUNDER, "Closed"), &[closed, back], &[]);
    server.push(&model, &merge);
    server.resync(&model);
    let is_joined = |server: &Server| server.view().is_joined(ADA.try_into().unwrap()).unwrap();
    assert!(!is_joined(&server));

    let join = model.add_after(member(BOB, BOB, "join"), &heard, &[]);
    server.join(&model, &join);
    server.resync(&model);

    assert!(!is_joined(&server));
}

#[test]
fn a_rejection_that_the_graph_brings_late_does_not_replace_a_later_one() {
    let (mut server, mut model, _) = under_full_state();
    let invite = model.add(member(FOUNDER, BOB, "invite"));
    server.push(&model, &invite);
    let first = model.add(member(BOB, BOB, "leave"));
    model.add(member(FOUNDER, BOB, "invite"));
    let second = model.add(member(BOB, BOB, "leave"));
    leaves_from_outside(&server, &model, &second);

    server.push(&model, &first);

    assert_eq!(bobs_record(&server).event_id, Some(second));
}

#[test]
fn an_invite_that_the_graph_brings_late_does_not_replace_the_kick_that_withdrew_it() {
    let (mut server, mut model, _) = under_full_state();
    leaves(&mut server, &mut model, ADA);
    let [invite, kick, again] =
        ["invite", "leave", "invite"].map(|it| model.add(member(FOUNDER, BOB, it)));
    leaves_from_outside(&server, &model, &kick);
    let shown_at = bobs_record(&server).position;

    for event in [&invite, &kick] {
        server.push(&model, event);
        let record = bobs_record(&server);
        assert_eq!((record.event_id.as_ref(), record.position), (Some(&kick), shown_at));
    }
    server.push(&model, &again);

    assert_eq!(bobs_record(&server).event_id, Some(again));
}

#[test]
fn an_earlier_invite_does_not_replace_the_kick_that_withdrew_a_later_one() {
    let (mut server, mut model, _) = under_full_state();
    leaves(&mut server, &mut model, ADA);
    let [earlier, _, _, kick] =
        ["invite", "leave", "invite", "leave"].map(|it| model.add(member(FOUNDER, BOB, it)));
    leaves_from_outside(&server, &model, &kick);

    server.push(&model, &earlier);

    let stands = bobs_record(&server).event_id == Some(kick);
    assert!(stands);
}

/// From outside we could only take the inviter's word that they may kick.
#[test]
fn a_late_invite_replaces_its_withdrawal_if_we_are_in_the_room() {
    let (mut server, mut model, _) = under_full_state();
    let [invite, kick] = ["invite", "leave"].map(|it| model.add(member(FOUNDER, BOB, it)));
    leaves_from_outside(&server, &model, &kick);

    server.push(&model, &invite);

    assert_eq!(bobs_record(&server).event_id, Some(invite));
}

fn leaves_from_outside(server: &Server, model: &Model, id: &OwnedEventId) {
    let leave = &model[id].event;
    let (user, mut batch) = (leave.target().unwrap(), Batch::default());
    let outside = Outside {
        pdu: leave.json().to_owned(),
        stripped_state: Vec::new(),
        declined_at: (leave.sender() == user).then(|| leave.origin_server_ts()),
        via: Vec::new(),
    };
    batch.set_outside_membership(user, leave.room_id(), Membership::Leave, id, outside);
    server.engine.cache().store.commit_blocking(batch).unwrap();
}

fn bobs_record(server: &Server) -> MembershipRecord {
    let cache = server.engine.cache();
    cache.store.membership(BOB.try_into().unwrap(), &cache.id).unwrap().unwrap()
}

/// With the join dated so early, nothing seems to be from before it.
#[test]
fn old_messages_are_not_shown_after_later_ones_from_an_earlier_participation() {
    let mut model = room();
    let first = model.add(message(MALLORY, "first"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let second = model.add(message(MALLORY, "second"));
    server.push(&model, &second);
    let heard = [leaves(&mut server, &mut model, ADA)];
    server.restart();
    model.clock = 0;
    returns(&mut server, &mut model, &heard);
    server.restart();

    server.push(&model, &first);
    server.resync(&model);

    assert!(server.shown(Display::Quiet).contains(&first));
    assert!(!server.shown(Display::Live).contains(&first));
}

/// Backfill would show that it is none, but stops where it meets the earlier participation.
#[test]
fn a_postdated_event_from_before_an_earlier_participation_is_no_head() {
    let mut model = room();
    let clock = model.clock;
    model.clock += 1_000_000;
    let old = model.add(message(MALLORY, "From the future"));
    model.clock = clock;
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let heard = [leaves(&mut server, &mut model, ADA)];
    returns(&mut server, &mut model, &heard);

    server.push(&model, &old);
    server.resync(&model);
    tie_loose_ends(&mut server, &model);

    assert_eq!(server.view().head_ids(10).unwrap(), model.heads());
}

/// By its depth it is a head, so what we have wrongly resolved is merged for everybody.
#[test]
fn an_old_event_that_is_deeper_than_our_return_through_a_resident_far_behind_is_merged() {
    let mut model = room();
    let heard = model.heads();
    chatter(&mut model);
    let old = model.add(message(MALLORY, "Hello"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    leaves(&mut server, &mut model, ADA);
    returns(&mut server, &mut model, &heard);
    server.resync(&model);
    says(&mut server, &mut model, ADA);
    server.restart();

    server.push(&model, &old);
    server.resync(&model);
    server.merge_any_fork(&mut model);

    assert_eq!(server.view().head_ids(10).unwrap(), model.heads());
    server.assert_agrees(&model);
}

#[test]
fn what_was_built_on_in_an_earlier_participation_is_no_head_on_a_peers_word() {
    let (mut server, mut model, join) = under_full_state();
    let last_event = says(&mut server, &mut model, ADA);
    let heard = [leaves(&mut server, &mut model, ADA)];
    returns(&mut server, &mut model, &heard);

    server.resync(&model);
    for old in [last_event, model[&join[0]].event.prev_events()[0].clone()] {
        server.cite_on_a_witnesses_word(&mut model, &old);
    }

    assert_eq!(server.view().head_ids(10).unwrap(), model.heads());
}

#[test]
fn a_branch_of_an_earlier_participation_counts_though_peers_have_only_its_beginning() {
    let (mut server, mut model, heard) = under_full_state();
    let last_event = says(&mut server, &mut model, ADA);
    let leave = leaves(&mut server, &mut model, ADA);
    returns(&mut server, &mut model, &heard);
    server.resync(&model);

    // The witness names the rest once it has had it from us.
    server.cite_on_a_witnesses_word(&mut model, &last_event);
    server.cite_on_a_witnesses_word(&mut model, &leave);

    assert_eq!(server.view().head_ids(10).unwrap().len(), model.heads().len());
    server.assert_agrees(&model);
}

#[test]
fn what_the_resident_has_heard_is_not_cited_again() {
    for is_a_kick in [false, true] {
        let (mut server, mut model, _) = under_full_state();
        let last_event = says(&mut server, &mut model, ADA);
        match is_a_kick {
            true => drop(is_kicked(&mut server, &mut model, &[last_event])),
            false => drop(leaves(&mut server, &mut model, ADA)),
        }
        model.add(member(FOUNDER, ADA, "invite"));
        chatter(&mut model);
        let heard = model.heads();

        let join = returns(&mut server, &mut model, &heard);
        let last_event = says(&mut server, &mut model, ADA);

        assert_eq!(model[&last_event].event.prev_events(), join);
    }
}

#[test]
fn a_user_who_returns_follows_their_own_last_message_however_much_we_have_sent_since() {
    const DEE: &str = "@dee:newcomer";
    let (mut server, mut model, heard) = under_full_state();
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let first = says(&mut server, &mut model, DEE);
    leaves(&mut server, &mut model, DEE);
    (0..1000).for_each(|_| drop(says(&mut server, &mut model, ADA)));
    leaves(&mut server, &mut model, ADA);

    returns(&mut server, &mut model, &heard);
    server.resync(&model);
    server.send(&mut model, member(DEE, DEE, "join")).unwrap();
    let second = says(&mut server, &mut model, DEE);

    assert!(descends(&model, &second, &first));
}

#[test]
fn a_false_depth_during_our_absence_keeps_nobodys_messages_out_of_sync() {
    let (mut server, mut model, _) = under_full_state();
    let start = model.order.len();
    chatter(&mut model);
    follow(&mut server, &model, start);
    leaves(&mut server, &mut model, ADA);
    chatter(&mut model);
    let lie = model.add_at_depth(message(MALLORY, "Psst"), 1);
    returns(&mut server, &mut model, &[lie]);
    server.resync(&model);

    let news = model.add(message(FOUNDER, "News"));
    server.push(&model, &news);

    assert!(server.shown(Display::Live).contains(&news));
}

/// Ada's second join cites her first, and a liar omits the founder from the state before that one.
#[test]
fn a_correction_reaches_a_participation_that_ended_under_partial_state() {
    let mut model = room();
    let joined = json!({"history_visibility": "joined"});
    model.add(draft(FOUNDER, "m.room.history_visibility", Some(""), joined));
    chatter(&mut model);
    let heard = [model.add(message(MALLORY, "The last thing before the join"))];
    let mut server = ada_joins(&mut model);
    let first_join = model.heads().remove(0);
    let levels = model.add(model.levels(FOUNDER, json!({MALLORY: 50, ADA: 1})));
    follow(&mut server, &model, model.number(&levels));
    let leave = leaves(&mut server, &mut model, ADA);
    let beside = model.add_after(message(MALLORY, "Beside the join"), &heard, &[]);
    returns(&mut server, &mut model, &[first_join.clone(), leave, beside]);
    server.fetch_all(&model);
    while let Some(id) =
        server.engine.status().boundary_events.keys().min_by_key(|id| model.number(id))
    {
        let mut told = model[id].before.clone();
        told.retain(|(_, key), _| key != FOUNDER || *id != first_join);
        server.supply_state_as(&model, id, &told);
        server.fetch_all(&model);
    }
    let is_rejected = |server: &Server| {
        let view = server.view();
        view.meta(view.find(&levels).unwrap().unwrap().index).unwrap().is_rejected()
    };
    assert!(is_rejected(&server), "the lie is believed at first");

    server.compare(&model, Trust::Vouched, |id| model[id].before.clone());
    server.resync(&model);

    assert!(!is_rejected(&server));
}

/// Bob is back first, and Ada returns through a resident that lacks her leave and the levels before it.
fn returns_as_a_further_user() -> (Server, Model, OwnedEventId) {
    let mut model = room();
    let heard = model.heads();
    new_levels(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    leaves(&mut server, &mut model, ADA);
    let heard = [model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
    let first = model.add_after(member(BOB, BOB, "join"), &heard, &[]);
    server.join(&model, &first);
    server.resync(&model);
    let [join] = returns(&mut server, &mut model, &[first]);
    (server, model, join)
}

#[test]
fn the_join_that_outlasts_an_old_leave_does_not_undo_a_kick_that_came_first() {
    let (mut server, mut model, join) = returns_as_a_further_user();
    is_kicked(&mut server, &mut model, std::slice::from_ref(&join));

    server.engine.count_join(&join, server_name!("hub")).unwrap();
    server.run();

    assert!(!server.view().is_joined(ADA.try_into().unwrap()).unwrap());
}

#[test]
fn a_join_that_the_one_with_which_we_came_in_has_overtaken_is_no_head() {
    let mut model = room();
    let overtaken = model.add(member(BOB, BOB, "join"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    let heads = server.view().head_ids(10).unwrap();
    server.join(&model, &overtaken);

    let counted = server.engine.count_join(&overtaken, server_name!("hub"));
    server.run();

    assert!(matches!(counted, Err(Error::PartialState)), "{counted:?}");
    assert_eq!(server.view().head_ids(10).unwrap(), heads);
}

#[test]
fn a_message_follows_the_last_one_across_a_return_whose_join_we_had_to_push() {
    let (mut server, mut model, mut heard) = under_full_state();
    let first = says(&mut server, &mut model, ADA);
    leaves(&mut server, &mut model, ADA);
    for _ in 0..3 {
        heard = vec![model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
    }
    let join = returns(&mut server, &mut model, &heard);
    server.engine.push_own_join().unwrap();
    server.resync(&model);
    let kick = is_kicked(&mut server, &mut model, &join);

    returns(&mut server, &mut model, &kick);
    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

#[test]
fn a_message_follows_one_from_before_an_empty_disk_across_a_further_return() {
    let mut model = room();
    let heard = model.heads();
    model.add(member(ADA, ADA, "join"));
    let first = model.add(message(ADA, "Lost with a disk"));
    let mut server = ada_joins(&mut model);
    server.push(&model, &first);
    server.resync(&model);
    let behind = server.engine.status().catching_up.expect("her earlier join shows the loss");
    server.engine.end_catching_up(behind).unwrap();
    let ban = model.add(member(FOUNDER, ADA, "ban"));
    server.push(&model, &ban);

    returns(&mut server, &mut model, &heard);
    let behind = server.engine.status().catching_up.expect("the loss was less than an hour ago");
    server.engine.end_catching_up(behind).unwrap();
    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &first));
}

/// Our own state has the leave again, and the resident's still has not.
#[test]
fn a_resident_is_given_the_leave_that_has_undone_the_first_return() {
    let mut model = room();
    model.add(member(FOUNDER, ADA, "invite"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": "invite" })));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let heard = model.heads();
    says(&mut server, &mut model, ADA);
    let leave = leaves(&mut server, &mut model, ADA);
    let [join] = returns(&mut server, &mut model, &heard);
    server.resync(&model);
    let merge = model.add_after(message(FOUNDER, "Both"), &[leave, join.clone()], &[]);
    server.push(&model, &merge);
    assert_eq!(server.engine.status().local_members, 0);

    assert_eq!(returns_after_a_handover((&mut server, &mut model), ADA, &[join]), None);
}

/// Ada has rejected an invite, of which the resident of her first return has not heard.
/// Our clock was then `ahead` by so many milliseconds.
fn follows_her_last_message_after_a_deeper_rejection(ahead: u32) -> bool {
    let (mut server, mut model, _) = under_full_state();
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": "invite" })));
    let (heard, start) = (model.heads(), model.order.len());
    server.push(&model, &heard[0]);
    is_kicked(&mut server, &mut model, &heard);
    chatter(&mut model);
    model.add(member(FOUNDER, ADA, "invite"));
    model.clock += ahead;
    let rejection = model.add(member(ADA, ADA, "leave"));
    model.clock -= ahead;
    let unheard = model.order[start..].to_vec();
    let lagging = [model.add_after(message(FOUNDER, "Meanwhile"), &heard, &[])];
    returns(&mut server, &mut model, &lagging);
    server.resync(&model);
    let first = says(&mut server, &mut model, ADA);
    assert!(model[&rejection].event.depth() > model[&first].event.depth());
    for event in &unheard {
        server.push(&model, event);
        server.fetch_all(&model);
    }
    assert_eq!(server.engine.status().local_members, 0);

    // Or the rejection would outlast this return too.
    model.clock += ahead;
    let invite = model.add_after(member(FOUNDER, ADA, "invite"), &[rejection], &[]);
    returns(&mut server, &mut model, &[invite]);
    let second = says(&mut server, &mut model, ADA);

    descends(&model, &second, &first)
}

#[test]
fn a_message_follows_the_last_one_though_an_earlier_event_of_its_sender_is_deeper() {
    assert!(follows_her_last_message_after_a_deeper_rejection(0));
}

#[test]
fn a_rejected_invite_does_not_pass_for_a_users_last_event_though_our_clock_went_back() {
    assert!(follows_her_last_message_after_a_deeper_rejection(1000));
}

#[test]
fn a_message_follows_a_leave_before_which_our_clock_went_back() {
    let (mut server, mut model, _) = under_full_state();
    let first = says(&mut server, &mut model, ADA);
    model.clock -= 15;
    let leave = leaves(&mut server, &mut model, ADA);

    returns(&mut server, &mut model, &[first]);
    let second = says(&mut server, &mut model, ADA);

    assert!(descends(&model, &second, &leave));
}

/// Ada leaves a room that has this join `rule`. The founder has not heard of that, kicks her and invites
/// her again, so her return stands. Says whether she can speak at once.
fn speaks_at_once_behind_her_leave(rule: &str) -> bool {
    let mut model = room();
    model.add(member(FOUNDER, ADA, "invite"));
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({ "join_rule": rule })));
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let heard = model.heads();
    leaves(&mut server, &mut model, ADA);
    let kick = model.add_after(member(FOUNDER, ADA, "leave"), &heard, &[]);
    let invite = model.add_after(member(FOUNDER, ADA, "invite"), &[kick], &[]);
    returns(&mut server, &mut model, &[invite]);

    let first = server.send(&mut model, message(ADA, "Hello"));

    server.resync(&model);
    let second = says(&mut server, &mut model, ADA);
    assert!(model[&second].accepted);
    !matches!(first, Err(Error::PartialState))
}

#[test]
fn a_user_who_returns_behind_their_leave_speaks_at_once() {
    assert!(speaks_at_once_behind_her_leave("public"));

    assert!(speaks_at_once_behind_her_leave("invite"));
}

/// Bob joins through a resident that has heard nothing since before Ada's join, and so lacks his ban if he
/// has one. We count his join after `merges` messages have followed it and the rest of the room.
fn joins_from_far_behind(is_banned: bool, is_full: bool, merges: usize) -> (Server, Model) {
    let mut model = room();
    let heard = model.heads();
    if is_banned {
        model.add(member(FOUNDER, BOB, "ban"));
    }
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    if is_full {
        server.resync(&model);
    }
    let join = model.add_after(member(BOB, BOB, "join"), &heard, &[]);
    server.join(&model, &join);
    if is_full {
        server.resync(&model);
    }
    for _ in 0..merges {
        let merge = model.add(message(FOUNDER, "Both"));
        server.push(&model, &merge);
    }
    server.engine.count_join(&join, server_name!("hub")).unwrap();
    server.run();
    (server, model)
}

fn has_bob(server: &Server) -> bool {
    server.view().is_joined(BOB.try_into().unwrap()).unwrap()
}

#[test]
fn a_refused_join_that_a_member_has_merged_does_not_count_after_an_unban() {
    for (is_full, merges) in [true, false].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 3)]) {
        let (mut server, mut model) = joins_from_far_behind(true, is_full, merges);
        let later = model.add(message(FOUNDER, "Later"));
        server.push(&model, &later);
        server.resync(&model);

        let unban = model.add(member(FOUNDER, BOB, "leave"));
        server.push(&model, &unban);

        assert!(model.current().values().any(|id| *id == unban));
        assert!(!has_bob(&server), "full: {is_full}, merges: {merges}");
    }
}

#[test]
fn a_shallow_join_counts_whether_or_not_a_member_has_merged_it() {
    for (is_full, merges) in [true, false].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 3)]) {
        let (mut server, model) = joins_from_far_behind(false, is_full, merges);
        assert!(has_bob(&server), "full: {is_full}, merges: {merges}");

        server.resync(&model);
        assert!(has_bob(&server), "full: {is_full}, merges: {merges}");
    }
}

/// As in [`joins_from_far_behind`], but Mallory follows the join and an event that we lack, and tells the
/// state there. If Bob has no ban, she leaves his join out of it.
fn is_merged_across_a_gap(is_banned: bool) -> (Server, Model) {
    let mut model = room();
    let heard = model.heads();
    if is_banned {
        model.add(member(FOUNDER, BOB, "ban"));
    }
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let lost = model.add(message(MALLORY, "Lost"));
    let join = model.add_after(member(BOB, BOB, "join"), &heard, &[]);
    server.join(&model, &join);
    server.resync(&model);
    let merge = model.add(message(MALLORY, "Both"));
    server.push(&model, &merge);
    assert!(server.is_told_state(&model, &merge, &model[&lost].before, "rogue"));
    server.engine.count_join(&join, server_name!("hub")).unwrap();
    server.run();
    (server, model)
}

#[test]
fn a_member_cannot_keep_a_shallow_join_out_by_a_false_state_after_it() {
    assert!(has_bob(&is_merged_across_a_gap(false).0));
}

#[test]
fn a_refused_join_that_was_merged_across_a_gap_does_not_count_after_an_unban() {
    let (mut server, mut model) = is_merged_across_a_gap(true);

    let unban = model.add(member(FOUNDER, BOB, "leave"));
    server.push(&model, &unban);

    assert!(!has_bob(&server));
}

#[test]
fn a_refused_join_that_reaches_us_after_its_merge_does_not_count_after_an_unban() {
    let mut model = room();
    let heard = model.heads();
    model.add(member(FOUNDER, BOB, "ban"));
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let join = model.add_after(member(BOB, BOB, "join"), &heard, &[]);
    model.add(message(FOUNDER, "Both"));
    let later = model.add(message(FOUNDER, "Later"));
    server.push(&model, &later);
    server.supply_state(&model, &later);
    server.join(&model, &join);
    server.resync(&model);
    server.engine.count_join(&join, server_name!("hub")).unwrap();

    let unban = model.add(member(FOUNDER, BOB, "leave"));
    server.push(&model, &unban);

    assert!(!has_bob(&server));
}

/// Mallory's kick of Bob loses to her demotion while we are away. Ada returns, and Mallory is promoted.
#[test]
fn a_kick_that_lost_while_we_were_away_does_not_count_after_a_promotion() {
    let (mut server, mut model, _) = under_full_state();
    let join = [server.send(&mut model, member(BOB, BOB, "join")).unwrap()];
    let kick = model.add(member(MALLORY, BOB, "leave"));
    server.push(&model, &kick);
    leaves(&mut server, &mut model, ADA);
    model.add_after(model.levels(FOUNDER, json!({})), &join, &[]);
    chatter(&mut model);
    let heard = model.heads();
    returns(&mut server, &mut model, &heard);
    server.resync(&model);
    assert!(has_bob(&server));

    let promotion = model.add(model.levels(FOUNDER, json!({MALLORY: 50})));
    server.push(&model, &promotion);

    assert!(model.current().values().any(|id| *id == join[0]));
    assert!(has_bob(&server));
}

/// A message follows Ada's join and an event that no peer has. It takes the place of her join as the only head.
#[test]
fn a_gap_does_not_put_our_user_out_of_the_partial_state() {
    let has_ada = |server: &Server| server.view().is_joined(ADA.try_into().unwrap()).unwrap();
    let mut model = room();
    let heard = model.heads();
    let mut server = ada_joins(&mut model);
    let lost = model.add_after(message(MALLORY, "Lost"), &heard, &[]);
    let merge = model.add(message(FOUNDER, "Both"));
    server.push(&model, &merge);
    for _ in 0..8 {
        server.engine.review_waiting().unwrap();
    }
    assert!(server.engine.status().boundary_events.contains_key(&merge));

    server.supply_state(&model, &merge);
    let has_stayed = has_ada(&server);

    server.supply_state(&model, &heard[0]);
    assert!(!server.has(&lost) && !server.engine.status().state.is_partial() && has_ada(&server));
    assert!(has_stayed);
}

/// Only the branch of Bob's shallow join has his unban. Mallory's state after that leaves out both.
#[test]
fn a_member_cannot_keep_a_shallow_join_out_by_leaving_out_its_unban_too() {
    let mut model = room();
    let ban = [model.add(member(FOUNDER, BOB, "ban"))];
    chatter(&mut model);
    let mut server = ada_joins(&mut model);
    server.resync(&model);
    let lost = model.add(message(MALLORY, "Lost"));
    let unban = [model.add_after(member(FOUNDER, BOB, "leave"), &ban, &[])];
    let join = model.add_after(member(BOB, BOB, "join"), &unban, &[]);
    server.join(&model, &join);
    server.resync(&model);
    let merge = model.add(message(MALLORY, "Both"));
    server.push(&model, &merge);
    assert!(server.is_told_state(&model, &merge, &model[&lost].before, "rogue"));

    server.engine.count_join(&join, server_name!("hub")).unwrap();
    server.run();

    assert!(model.current().values().any(|id| *id == join));
    assert!(has_bob(&server));
}

#[test]
fn a_join_that_has_lost_to_a_closing_does_not_come_back_with_a_resident_that_lacks_the_closing() {
    let (mut server, mut model, _) = under_full_state();
    let leave = [leaves(&mut server, &mut model, ADA)];
    model.add(draft(FOUNDER, "m.room.join_rules", Some(""), json!({"join_rule": "invite"})));
    let back = returns(&mut server, &mut model, &leave);
    server.resync(&model);
    let merge = model.add(message(FOUNDER, "Closed"));
    server.push(&model, &merge);
    server.resync(&model);
    assert!(!ada_is_joined(&server));

    let invite = [model.add_after(member(FOUNDER, BOB, "invite"), &back, &[])];
    returns_after_a_handover((&mut server, &mut model), BOB, &invite).unwrap();
    server.resync(&model);

    assert!(!ada_is_joined(&server));
}

#[test]
fn a_return_follows_the_messages_of_a_participation_that_never_turned_full() {
    let mut model = room();
    let heard = model.heads();
    let mut server = ada_joins(&mut model);
    let first = says(&mut server, &mut model, ADA);
    leaves(&mut server, &mut model, ADA);

    let join = returns_after_a_handover((&mut server, &mut model), ADA, &heard).unwrap();

    assert!(descends(&model, &join, &first));
}

/// Ada joined and spoke after the backup. Soon after the restore she joins through a resident that has
/// heard of neither, but of so many `others`. Says whether her next message follows her last.
fn follows_her_lost_message_beside(others: usize) -> bool {
    let mut model = room();
    let (fork, clock) = (model.heads(), model.clock);
    model.clock += 1000;
    (0..others).for_each(|_| drop(model.add(message(FOUNDER, "Meanwhile"))));
    let mut server = ada_joins(&mut model);
    server.engine.begin_catching_up().unwrap();
    server.resync(&model);
    let now = std::mem::replace(&mut model.clock, clock);
    let join = [model.add_after(member(ADA, ADA, "join"), &fork, &[])];
    let last = model.add_after(message(ADA, "Before"), &join, &[]);
    model.clock = now;

    follow(&mut server, &model, model.number(&join[0]));
    server.resync(&model);
    let head = server.view().find(&last).unwrap().unwrap().index;
    server.engine.add_uncounted_head(head, ruma::server_name!("hub")).unwrap();
    server.engine.end_catching_up(server.engine.status().catching_up.unwrap()).unwrap();
    let next = server.send(&mut model, message(ADA, "After")).unwrap();

    assert!(model[&last].accepted);
    model.heads() == [next]
}

#[test]
fn after_a_restore_a_message_follows_its_senders_last_though_that_is_shallower_than_the_new_join() {
    assert!(follows_her_lost_message_beside(0));
    assert!(follows_her_lost_message_beside(10));
}
