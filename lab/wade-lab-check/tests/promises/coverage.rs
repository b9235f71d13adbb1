use wade_lab_check::history::*;

use crate::story::*;

#[test]
fn an_honest_history_tries_and_keeps_every_promise() {
    let report = Story::honest().assert_kept();
    assert!(report.findings.promises.values().all(|tally| !tally.judged.is_empty()), "\n{report}");
}

#[test]
fn a_fault_that_never_took_effect_fails_the_run() {
    let mut story = Story::honest();
    let (servers, from, until) = (vec!["hub".into()], ms(5000), Some(ms(6000)));
    story.more.push(Fault { kind: FaultKind::Kill, servers, from, until, evidence: None }.into());
    story.assert_doubted("never took effect: kill of hub");
    assert_eq!(story.judge().faults_injected, 0);
}

#[test]
fn a_server_that_never_came_back_fails_the_run() {
    let mut story = Story::honest();
    story.fault(FaultKind::Kill, "far", 10_000, 40_000);
    story.assert_doubted("had not ended before the audit");
}

#[test]
fn a_server_that_took_events_in_during_its_audit_fails_the_run() {
    let mut story = Story::honest();
    story.audits[FAR].taken_in_meanwhile = 1;
    story.assert_doubted("far never settled");
}

#[test]
fn a_wrong_state_beside_a_gap_fails_the_run_as_unsettled() {
    let mut story = Story::honest();
    let first = story.id("first");
    listed(&mut story.audits[FAR].shown).retain(|&id| id != first);
    story.final_state(FAR).pop();
    let judgement = format!("{:?}", story.judge());
    assert!(judgement.contains("far never settled: it has a gap"), "{judgement}");
}

#[test]
fn a_server_that_was_never_audited_fails_the_run() {
    let mut story = Story::honest();
    story.audits.remove(FAR);
    story.assert_doubted("far was never audited");
}

#[test]
fn a_server_that_withholds_its_final_state_fails_the_run() {
    let mut story = Story::honest();
    story.audits[NEWCOMER].state = Err(refusal(500, "M_UNKNOWN"));
    story.assert_doubted("newcomer did not give its final state");
}

#[test]
fn a_failed_page_of_history_fails_the_run_though_nothing_is_seen_to_be_missing() {
    for scroll in [Scroll::Resumed, Scroll::CutShort] {
        let mut story = Story::honest();
        story.audits[FAR].scroll = scroll(refusal(500, "M_UNKNOWN"));
        story.assert_doubted("far failed to give a page of its history: 500");
    }
}

#[test]
fn a_server_that_no_client_followed_fails_the_run() {
    let mut story = Story::honest();
    story.syncs[FAR].truncate(1);
    story.assert_doubted("no client followed far");
}

#[test]
fn a_joiner_that_was_never_probed_fails_the_run() {
    let mut story = Story::honest();
    story.probes.clear();
    story.assert_doubted("never asked for members or state");
}

#[test]
fn a_run_that_ends_during_a_resync_fails() {
    let mut story = Story::honest();
    story.syncs[NEWCOMER].retain(|it| it.1.partial == Some(true));
    story.probes.truncate(1);
    story.audits[NEWCOMER].state = Err(refusal(503, "ORG.RIVERBENDCOMMONS.PARTIAL_STATE"));
    story.assert_doubted("newcomer still partial");
}

#[test]
fn a_history_with_a_sync_missing_fails_the_run() {
    let mut story = Story::honest();
    story.more.push(Synced { since: Some("unheard of".into()), ..Synced::default() }.into());
    story.assert_doubted("lacks some syncs of @alice:hub");
}

#[test]
fn a_history_with_an_event_missing_fails_the_run() {
    let mut story = Story::honest();
    let first = story.id("first");
    story.events.pdus.retain(|&(id, _)| id != first);
    story.assert_doubted("lacks the PDU of");
    story.assert_doubted("lacks an ancestor of");
}

#[test]
fn a_history_with_nothing_to_judge_fails_the_run() {
    let mut story = Story::honest();
    story.sends.clear();
    story.more.clear();
    story.assert_doubted("nothing to judge");
}

#[test]
fn a_history_that_was_cut_short_fails_the_run() {
    let mut story = Story::honest();
    story.phases.pop();
    story.assert_doubted("cut short");
}
