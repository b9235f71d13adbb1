use std::collections::HashMap;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use ruma::RoomVersionId;
use serde_json::{json, value::to_raw_value};
use wade_lab_check::{Promise::Converge, Verdict, WholeRoom, history::*};

use crate::{
    room::{Events, MEMBER, POWER},
    story::*,
};

#[test]
fn a_server_that_leaves_a_hidden_head_out_of_its_state_is_caught() {
    let mut story = Story::honest();
    let topic = story.id("topic");
    story.final_state(FAR).retain(|&id| id != topic);
    story.assert_breaks(Converge, "the state of far is not that of the events it holds: it lacks");
}

#[test]
fn servers_that_agree_on_a_wrong_state_are_caught() {
    let mut story = Story::honest();
    let (topic, spam) = (story.id("topic"), story.id("spam"));
    for server in [HUB, FAR, NEWCOMER] {
        story.final_state(server).retain(|&id| id != topic);
        story.final_state(server).push(spam);
    }
    story.assert_breaks(Converge, "the state of hub is not that of the events it holds: it has");
}

#[test]
fn a_state_with_the_right_ids_and_a_stripped_event_is_caught() {
    let with_topic = |is_stripped: bool| {
        let mut story = Story::honest();
        let contents = story.events.pdus.iter().map(|(id, pdu)| {
            let is_stripped = is_stripped && *id == story.id("topic");
            id.with_content(if is_stripped { json!({}) } else { pdu["content"].clone() })
        });
        story.audits[FAR].contents = Some(IdSet::Listed(contents.collect()));
        story
    };
    assert_eq!(with_topic(false).judge().findings.promises[&Converge].violations, 0);
    with_topic(true).assert_breaks(Converge, "the state of far lacks the true content of");
}

#[test]
fn a_server_is_judged_by_the_events_it_holds() {
    let mut story = Story::honest();
    let topic = story.id("topic");
    story.final_state(FAR).retain(|&id| id != topic);
    listed(&mut story.audits[FAR].served).clear();
    story.syncs[FAR].pop();
    assert_eq!(story.judge().findings.promises[&Converge].violations, 0);
}

#[test]
fn a_rejected_event_that_counts_for_a_while_under_full_state_is_caught() {
    let mut story = Story::honest();
    story.correction().withdrawn_state.clear();
    let withdrawn_events = std::mem::take(&mut story.correction().withdrawn_events);
    story.syncs[NEWCOMER].push((ms(9700), RoomUpdate { withdrawn_events, ..Default::default() }));
    story.assert_breaks(Converge, "under full state, @ada:newcomer still had the rejected");
}

#[test]
fn a_rejected_event_that_no_notice_withdraws_is_caught() {
    let mut story = Story::honest();
    story.correction().withdrawn_events.clear();
    story.assert_breaks(Converge, "no notice withdrew it");
}

#[test]
fn a_rejected_event_left_in_the_history_is_caught() {
    let mut story = Story::honest();
    let spam = story.id("spam");
    listed(&mut story.audits[NEWCOMER].shown).push(spam);
    story.assert_breaks(Converge, "in /messages");
}

#[test]
fn a_change_of_state_that_never_reaches_a_client_is_caught() {
    for server in [HUB, NEWCOMER] {
        let mut story = Story::honest();
        story.syncs[server].pop();
        story.assert_breaks(Converge, "do not add up to the server's state: it lacks");
    }
}

#[test]
fn with_state_after_the_timeline_does_not_count() {
    let mut story = Story::honest();
    story.sync(HUB, "leave").1.state_after = Some(IdSet::default());
    story.assert_breaks(Converge, "do not add up");
    story.sync(HUB, "leave").1.state_after = Some(IdSet::Listed(vec![story.id("leave")]));
    story.assert_kept();
}

#[test]
fn a_level_that_only_ruma_forbids_adding_is_accepted() {
    let mut story = Story::honest();
    let mut levels = story.events.levels(&[("@bob:far", 40)]);
    story.room.heads.push(story.room.get("m.room.topic", "").expect("it was set").clone());
    story.events.state(&mut story.room, "@alice:hub", (POWER, ""), levels.clone());
    let mut change = |level: i64| {
        levels["ban"] = json!(level);
        story.events.state(&mut story.room.clone(), "@bob:far", (POWER, ""), levels.clone())
    };
    let (modest, greedy) = (change(30), change(60));
    listed(&mut story.audits[HUB].shown).push(modest);
    listed(&mut story.audits[FAR].shown).push(greedy);
    let violations = story.judge().findings.violations;
    let rejected =
        |id: Id| violations.iter().any(|it| it.detail.contains(&format!("the rejected {id}")));
    assert_eq!((rejected(modest), rejected(greedy)), (false, true));
}

/// Checking fails if any merge that was worked out from differences comes out otherwise when whole.
#[test]
fn merges_of_differences_agree_with_merges_of_whole_states() {
    let users = ["@alice:hub", "@bob:far", "@carol:crowd", "@dan:crowd", "@eve:crowd"];
    let versions = [RoomVersionId::V10, RoomVersionId::V11, RoomVersionId::V12];
    let mut merges = 0;
    for (seed, version) in (0..30).zip(versions.into_iter().cycle()) {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut events, mut room) = Events::found(version);
        users[1..].iter().for_each(|user| _ = events.member(&mut room, user, user, "join"));
        let mut branches = vec![room; 4];
        for _ in 0..80 {
            let other = branches.choose(&mut random).expect("there are four").clone();
            let on = &mut branches[random.random_range(0..4)];
            let [sender, user] = [0, 1].map(|least| users[random.random_range(least..users.len())]);
            match random.random_range(0..7) {
                0 => events.topic(on, sender),
                1 => events.member(on, user, user, "join"),
                2 => events.member(on, sender, user, "leave"),
                3 => events.member(on, sender, user, "ban"),
                4 => {
                    let levels = events.levels(&[(user, random.random_range(50..90))]);
                    events.state(on, users[0], (POWER, ""), levels)
                }
                _ => {
                    on.heads.extend(other.heads);
                    on.heads.dedup();
                    events.message(on, users[0])
                }
            };
        }
        let mut story = Story::honest();
        story.events = events;
        let oracle = story.judge().oracle;
        assert_eq!(oracle.on_whole_states, oracle.merges);
        merges += oracle.merges;
    }
    assert!(merges > 200, "only {merges} merges");
}

#[test]
fn an_event_without_a_true_signature_must_not_be_taken() {
    let mut story = Story::honest();
    let event_id = format!("${}", "f".repeat(43));
    let id = Id::of(&event_id);
    story.more.push(Impersonation { server: "crowd".into(), at: ms(4000), event_id }.into());
    story.assert_kept();
    listed(&mut story.audits[FAR].served).push(id);
    story.assert_breaks(Converge, "in another's name, was taken by far");
}

#[test]
fn without_join_rules_the_invited_may_join_and_strangers_may_not() {
    for version in [RoomVersionId::V10, RoomVersionId::V12] {
        let (mut events, mut room) = Events::found(version);
        // The join rules are the last of the founding events.
        events.pdus.pop();
        room.state.remove(&("m.room.join_rules".into(), String::new()));
        room.heads = Vec::from_iter(room.get(POWER, "").cloned());
        let stranger = events.member(&mut room.clone(), "@eve:far", "@eve:far", "join");
        let invite = events.member(&mut room, "@alice:hub", "@bob:far", "invite");
        let join = events.member(&mut room, "@bob:far", "@bob:far", "join");

        let pdus = events.pdus.iter().map(|(_, pdu)| to_raw_value(pdu).unwrap());
        let oracle = WholeRoom::new(events.version.as_str(), pdus).unwrap();
        let verdicts = HashMap::<_, _>::from_iter(oracle.events());
        assert_eq!(
            [verdicts[&stranger], verdicts[&join]],
            [Verdict::Unauthorized, Verdict::Accepted]
        );
        let merged = oracle.state_after([invite, join]).unwrap();
        assert_eq!(merged[&(MEMBER.into(), "@bob:far".into())], join);
        oracle.confirm().unwrap();
    }
}

/// Dan leaves, and then sets the topic on old parents. Every server holds that, and none counts it.
fn with_a_topic_set_aside(dans_server: &str) -> (Story, Id) {
    let (mut story, dan) = (Story::honest(), format!("@dan:{dans_server}"));
    let (events, room) = (&mut story.events, &mut story.room);
    room.heads.push(room.get("m.room.topic", "").expect("it was set").clone());
    let join = events.member(room, &dan, &dan, "join");
    let topic = events.topic(&mut room.clone(), &dan);
    let leave = events.member(room, &dan, &dan, "leave");
    for server in [HUB, FAR, NEWCOMER] {
        listed(&mut story.audits[server].served).extend([join, topic, leave]);
        story.final_state(server).push(leave);
        let state = IdSet::Listed(vec![leave]);
        story.syncs[server].push((ms(9700), RoomUpdate { state, ..Default::default() }));
    }
    (story, topic)
}

#[test]
fn an_event_may_be_set_aside_only_if_its_server_is_out_of_the_room() {
    let (story, _) = with_a_topic_set_aside("gone");
    assert_eq!(story.judge().findings.promises[&Converge].violations, 0);
    let (story, _) = with_a_topic_set_aside("crowd");
    story.assert_breaks(Converge, "the state of hub is not that of the events it holds");
}

#[test]
fn servers_that_set_different_events_aside_are_caught() {
    let ((mut story, late), early) = (with_a_topic_set_aside("gone"), Story::honest().id("topic"));
    story.final_state(FAR).retain(|&id| id != early);
    story.final_state(FAR).push(late);
    story.assert_breaks(Converge, "have set different events aside");
}
