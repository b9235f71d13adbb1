use wade_lab_check::{Promise::Partial, history::*};

use crate::{room::MEMBER, story::*};

fn answer(story: &mut Story, question: Question) -> &mut Answer {
    let probe = story.probes.iter_mut().find(|probe| probe.question == question);
    probe.and_then(|probe| probe.outcome.as_mut().ok()).expect("it was answered")
}

#[test]
fn a_few_members_passed_off_as_all_are_caught() {
    let mut story = Story::honest();
    story.probe(2500, Question::Members, Ok(vec![story.id("join")]));
    story.assert_breaks(Partial, "/members that lacks");
}

#[test]
fn a_few_members_may_be_given_with_the_flag() {
    let mut story = Story::honest();
    let ids = IdSet::Listed(vec![story.id("join")]);
    story.probes[0].outcome = Ok(Answer { ids, flagged: true });
    story.assert_kept();
}

#[test]
fn one_entry_missing_from_the_state_is_caught() {
    let mut story = Story::honest();
    listed(&mut answer(&mut story, Question::State).ids).remove(20);
    story.assert_breaks(Partial, "/state that lacks");
}

#[test]
fn a_provisional_event_in_an_unflagged_state_is_caught() {
    let mut story = Story::honest();
    let spam = story.id("spam");
    listed(&mut answer(&mut story, Question::State).ids).push(spam);
    story.assert_breaks(Partial, "wrongly has");
}

#[test]
fn one_joined_member_too_few_or_too_many_is_caught() {
    let mut story = Story::honest();
    listed(&mut answer(&mut story, Question::JoinedMembers).ids).push(Id::of("@mallory:crowd"));
    story.assert_breaks(Partial, "has 1 who had not joined");
    listed(&mut answer(&mut story, Question::JoinedMembers).ids)
        .retain(|&id| id != Id::of("@bob:far"));
    story.assert_breaks(Partial, "lacks @bob:far");
}

#[test]
fn an_unknown_member_called_absent_is_caught() {
    let mut story = Story::honest();
    story.probe(
        2500,
        Question::Member { user: "@nobody:crowd".into() },
        Err(refusal(404, "M_NOT_FOUND")),
    );
    story.assert_kept();
    story.probe(
        2600,
        Question::Member { user: "@user7:crowd".into() },
        Err(refusal(404, "M_NOT_FOUND")),
    );
    story.assert_breaks(Partial, "the membership of @user7:crowd that lacks");
}

#[test]
fn a_membership_from_before_a_ban_is_caught() {
    let mut story = Story::honest();
    let mut events = story.events.pdus.iter();
    let stale = events.find(|(_, pdu)| pdu["type"] == MEMBER && pdu["sender"] == "@mallory:crowd");
    let stale = stale.expect("she had joined").0;
    story.probe(2500, Question::Member { user: "@mallory:crowd".into() }, Ok(vec![stale]));
    story.assert_breaks(Partial, "the membership of @mallory:crowd");
}

#[test]
fn a_sync_without_the_flag_from_a_server_that_refuses_members_is_caught() {
    let mut story = Story::honest();
    story.syncs[NEWCOMER].iter_mut().for_each(|it| it.1.partial = None);
    story.assert_breaks(Partial, "but called it partial at 2.400 s");
}

#[test]
fn a_sync_for_all_members_that_lacks_them_is_caught() {
    let mut story = Story::honest();
    story.members[NEWCOMER] = Members::All;
    story.assert_breaks(Partial, "was given as complete a state that lacks");
}

#[test]
fn a_member_count_during_partial_state_is_caught() {
    let mut story = Story::honest();
    story.sync(NEWCOMER, "join").1.joined_count = Some(2);
    story.assert_breaks(Partial, "a member count during partial state");
}

#[test]
fn a_count_of_the_known_members_only_is_caught() {
    let mut story = Story::honest();
    story.correction().joined_count = Some(3);
    story.assert_breaks(Partial, "of 3 joined members");
}

#[test]
fn a_flag_that_vanishes_without_turning_false_is_caught() {
    let mut story = Story::honest();
    story.correction().partial = None;
    story.assert_breaks(Partial, "without turning false");
}

#[test]
fn a_flag_that_is_never_lowered_is_caught() {
    let mut story = Story::honest();
    story.syncs[NEWCOMER].iter_mut().for_each(|it| it.1.partial = Some(true));
    story.assert_breaks(Partial, "was never told");
}

#[test]
fn a_member_forbidden_to_send_for_being_unknown_is_caught() {
    let mut story = Story::honest();
    let outcome = Err(refusal(403, "M_FORBIDDEN"));
    story.sends.push(Sent { user: "@mallory:crowd".into(), outcome, ..story.sends[1].clone() });
    story.assert_kept();
    story.sends.last_mut().unwrap().user = "@user7:crowd".into();
    story.assert_breaks(Partial, "a member throughout, was forbidden to send");
}

#[test]
fn a_first_sync_that_lacks_the_flag_of_the_next_is_caught() {
    let mut story = Story::honest();
    story.sync(NEWCOMER, "join").1.partial = None;
    story.probes.remove(0);
    story.assert_breaks(Partial, "but called it partial at 2.350 s");
}
