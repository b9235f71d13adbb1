use wade_lab_check::{Promise::Saved, history::*};

use crate::{room::MEMBER, story::*};

fn lose(story: &mut Story, server: usize, name: &str) {
    let id = story.id(name);
    listed(&mut story.audits[server].shown).retain(|&it| it != id);
}

/// `far` acknowledges a message at 10 s that never leaves it, and no longer has it at the end.
fn vanished() -> Story {
    let mut story = Story::honest();
    story.say("doomed", FAR, 10_000, &[FAR]);
    story.deliveries.pop();
    story
}

#[test]
fn an_event_that_a_server_showed_and_then_lost_is_caught() {
    let mut story = Story::honest();
    lose(&mut story, HUB, "first");
    story.assert_breaks(Saved, "hub lacks 1 of");
}

#[test]
fn a_joiner_is_owed_what_was_sent_after_its_join() {
    let mut story = Story::honest();
    lose(&mut story, NEWCOMER, "second");
    story.assert_breaks(Saved, "newcomer lacks 1 of");
}

#[test]
fn a_join_must_reach_the_other_servers() {
    let mut story = Story::honest();
    lose(&mut story, FAR, "join");
    story.assert_breaks(Saved, "join of @ada:newcomer");
}

#[test]
fn a_hidden_event_is_owed_too() {
    let mut story = Story::honest();
    listed(&mut story.audits[FAR].served).clear();
    story.assert_breaks(Saved, "far lacks 1 of");
}

#[test]
fn a_stand_in_is_owed_what_real_servers_send() {
    let mut story = Story::honest();
    story.deliveries.pop();
    story.assert_breaks(Saved, "crowd lacks 1 of");
}

#[test]
fn an_id_for_an_event_that_nobody_has_is_caught() {
    let mut story = Story::honest();
    story.sent(Id::of("invented"), HUB, 10_000);
    story.assert_breaks(Saved, "no server holds it");
}

#[test]
fn neither_a_crash_nor_a_partition_excuses_a_loss() {
    let cut = FaultKind::Partition { others: vec!["hub".into(), "newcomer".into()] };
    for kind in [FaultKind::Kill, FaultKind::PowerLoss, FaultKind::FullDisk, cut] {
        let mut story = vanished();
        story.fault(kind, "far", 10_100, 12_000);
        story.assert_breaks(Saved, "far lacks 1 of");
    }
}

#[test]
fn an_event_whose_only_copy_was_on_a_destroyed_disk_is_excused_and_counted() {
    let mut story = vanished();
    story.fault(FaultKind::OldDisk { copied: ms(9900) }, "far", 10_100, 12_000);
    let excused = &story.assert_kept().findings.promises[&Saved].excused;
    assert_eq!(excused["events whose every copy was on a destroyed disk"], 1);
}

#[test]
fn an_old_disk_does_not_excuse_what_was_on_it() {
    let mut story = vanished();
    story.fault(FaultKind::OldDisk { copied: ms(11_000) }, "far", 11_500, 12_000);
    story.assert_breaks(Saved, "far lacks 1 of");
}

#[test]
fn a_destroyed_disk_does_not_excuse_an_event_that_had_left_it() {
    let mut story = vanished();
    story.show("doomed", story.id("doomed"), 10_060, &[HUB]);
    story.fault(FaultKind::OldDisk { copied: ms(9900) }, "far", 10_100, 12_000);
    story.assert_breaks(Saved, "hub lacks 1 of");
}

/// As [`vanished`], and `far` dies for good.
fn bereaved() -> Story {
    let mut story = vanished();
    let (servers, evidence) = (vec!["far".into()], Some("seen".into()));
    let death =
        Fault { kind: FaultKind::Destroy, servers, from: ms(10_100), until: None, evidence };
    story.more.push(death.into());
    story.audits.remove(FAR);
    story
}

#[test]
fn a_server_that_died_for_good_is_excused_only_what_had_not_left_it() {
    let report = bereaved().assert_kept();
    let excused = &report.findings.promises[&Saved].excused;
    assert_eq!(excused["events whose every copy was on a destroyed disk"], 1);

    let mut story = bereaved();
    story.show("doomed", story.id("doomed"), 10_060, &[HUB]);
    story.assert_breaks(Saved, "hub lacks 1 of");
}

#[test]
fn a_stand_ins_event_is_owed_to_all_if_any_server_that_acknowledged_it_kept_its_disk() {
    let pushed_to = |servers: &[&str]| {
        let mut story = bereaved();
        let event = story.events.message(&mut story.room.clone(), "@alice:hub");
        story.more.push(Publish { server: "crowd".into(), due: ms(9000), event }.into());
        for (&to, done) in servers.iter().zip([9010, 9020].map(ms)) {
            let (from, to, acknowledged) = ("crowd".into(), to.into(), vec![event]);
            story.more.push(Push { from, to, sent: ms(9000), done, acknowledged }.into());
        }
        story
    };
    pushed_to(&["far"]).assert_kept();
    pushed_to(&["far", "hub"]).assert_breaks(Saved, "hub lacks 1 of");
}

#[test]
fn a_message_lost_to_its_servers_choice_of_auth_events_is_caught() {
    let mut story = Story::honest();
    let mut unsure = story.room.clone();
    unsure.state.remove(&(MEMBER.into(), "@ada:newcomer".into()));
    let lost = story.events.message(&mut unsure, "@ada:newcomer");
    story.sent(lost, NEWCOMER, 10_000);
    story.assert_breaks(Saved, "its sender was entitled to it");
}

#[test]
fn an_acknowledged_event_that_a_power_loss_takes_is_caught_though_peers_give_it_back() {
    let mut story = Story::honest();
    let (server, event) = ("far".into(), story.id("second"));
    story.more.push(Recovery { server, at: ms(12_000), event, is_kept: false }.into());
    story.assert_breaks(Saved, "before it lost power");
}

#[test]
fn an_honest_message_that_is_held_and_hidden_is_caught() {
    let mut story = Story::honest();
    let id = story.id("second");
    listed(&mut story.audits[NEWCOMER].shown).retain(|&shown| shown != id);
    listed(&mut story.audits[NEWCOMER].served).push(id);
    story.assert_breaks(Saved, "holds and does not show");
}

#[test]
fn a_message_behind_a_page_that_never_came_is_blamed_on_that_page() {
    let mut story = Story::honest();
    let id = story.id("second");
    listed(&mut story.audits[NEWCOMER].shown).retain(|&shown| shown != id);
    listed(&mut story.audits[NEWCOMER].served).push(id);
    story.audits[NEWCOMER].scroll = Scroll::CutShort(refusal(500, "M_UNKNOWN"));
    story.assert_breaks(Saved, "newcomer's history ends with 500 M_UNKNOWN");
}

#[test]
fn a_message_that_is_only_in_history_and_behind_no_gap_is_caught() {
    let mut story = Story::honest();
    let events = vec![story.id("second")];
    story.more.push(Untold { server: "newcomer".into(), events, failure: None }.into());
    story.assert_kept();
    story.sync(NEWCOMER, "second").1.timeline.clear();
    story.assert_breaks(Saved, "neither a timeline nor a gap");
}

#[test]
fn a_history_that_cannot_be_read_after_the_last_gap_is_caught() {
    let mut story = Story::honest();
    let failure = Some("500 M_UNKNOWN".to_owned());
    story.more.push(Untold { server: "newcomer".into(), events: Vec::new(), failure }.into());
    story.assert_breaks(Saved, "does not serve what follows its last gap");
}
