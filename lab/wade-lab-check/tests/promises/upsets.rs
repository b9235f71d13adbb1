//! A run that aims at an upset must show one, and users who carried on through it.

use wade_lab_check::{Overturned, Promise, history::*};

use crate::story::{FAR, HUB, NEWCOMER, Story, listed, ms};

#[test]
fn only_what_was_shown_and_then_withdrawn_counts_as_overturned() {
    let mut story = Story::honest();
    story.aims.overturned = 1;
    assert_eq!(story.assert_kept().overturned, Some(Overturned { withdrawn: 1, reinstated: 0 }));

    story.sync(NEWCOMER, "spam").1.timeline.clear();
    story.assert_doubted("only 0 verdicts to overturn");
}

#[test]
fn a_message_under_a_false_ban_is_reinstated_only_if_it_ends_up_in_history() {
    let mut story = Story::honest();
    let mut forged = story.room.clone();
    let ban = story.events.member(&mut forged, "@mallory:crowd", "@user1:crowd", "ban");
    story.room.heads = forged.heads;
    let plea = story.events.message(&mut story.room, "@user1:crowd");
    story.publish("ban", ban, 10_000, &[NEWCOMER]);
    story.publish("plea", plea, 10_100, &[HUB, FAR]);
    assert_eq!(story.judge().overturned.map(|it| it.reinstated), Some(0));

    listed(&mut story.audits[NEWCOMER].shown).push(plea);
    assert_eq!(story.judge().overturned.map(|it| it.reinstated), Some(1));
}

/// Hub and far both set the topic while apart, and hub speaks too. They hear of it at 13 s.
fn forked() -> Story {
    let mut story = Story::honest();
    let mut aside = story.room.clone();
    let ours = story.events.topic(&mut story.room, "@alice:hub");
    let theirs = story.events.topic(&mut aside, "@bob:far");
    story.sent(ours, HUB, 11_000);
    story.sent(theirs, FAR, 11_000);
    story.say("meanwhile", HUB, 11_500, &[HUB]);
    story.show("theirs", theirs, 13_000, &[HUB]);
    story.fault(FaultKind::Partition { others: vec!["far".into()] }, "hub", 10_000, 12_000);
    story
}

#[test]
fn a_fork_is_as_deep_as_its_shorter_branch() {
    let mut story = forked();
    let fork = story.judge().fork.expect("there was one");
    assert_eq!((fork.depth, fork.conflicts, fork.healed_ms), (1, 1, 1000.0));

    story.aims = Aims { fork_depth: 2, fork_conflicts: 1, ..Aims::default() };
    story.assert_doubted("the fork was 1 deep with 1 conflicts");
}

fn with_side_room(shown_on_far: Option<u64>) -> Story {
    let mut story = Story::honest();
    story.aims.carry_on = true;
    let id = Id::of("$aside");
    story.more.push(SideSent { server: "hub".into(), due: ms(5000), outcome: Ok(id) }.into());
    for (server, at) in [("hub", Some(5020)), ("newcomer", Some(5090)), ("far", shown_on_far)] {
        let shown = at.map(|at| SideShown { server: server.into(), at: ms(at), events: vec![id] });
        story.more.extend(shown.map(Record::from));
    }
    story
}

#[test]
fn a_side_room_that_stands_still_is_caught() {
    assert_eq!(with_side_room(Some(5200)).assert_kept().side_room_ms, Some(200.0));
    with_side_room(Some(9000)).assert_breaks(Promise::Join, "far showed that of");
    with_side_room(None).assert_breaks(Promise::Join, "never");
}

#[test]
fn a_server_that_is_slow_to_echo_its_own_user_is_caught() {
    let mut story = with_side_room(Some(5200));
    story.sync(FAR, "second").0 = ms(7000);
    story.assert_breaks(Promise::Join, "1 events to echo were late");
}

#[test]
fn nobody_is_said_to_have_carried_on_in_a_side_room_that_was_never_used() {
    let mut story = Story::honest();
    story.aims.carry_on = true;
    story.assert_doubted("had no messages in the side room");
}
