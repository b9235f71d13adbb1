//! Old parents cost about one list each, even if the room takes their states from the founder alone.

use super::*;

/// Those of six messages.
const PARENTS: usize = 120;

/// How many lists are refused until the founder has told the states before so many `parents`, which `origin` gave us.
/// Its first requests end in `mishaps`. Our resident joined too late to know, and one moderator's server is silent.
fn wasted_lists(parents: usize, origin: &str, mut mishaps: Vec<Outcome>) -> usize {
    let witnesses = ["wade", "founder", "moderator", "silent"];
    let members = Vec::from_iter((0..200).map(|number| format!("a{number}")));
    let members = Vec::from_iter(members.iter().map(String::as_str).chain(witnesses));
    let mut story = Story::new(sources(&["wade"], &members));
    story.sources.set_witnesses(witnesses.map(server).iter());
    let needs = (0..parents).flat_map(|number| story.boundary_event(&number.to_string(), origin));
    let mut effects = Vec::from_iter(needs);

    let (mut ends, mut told, mut wasted) = (Vec::new(), 0, 0);
    while told < parents && wasted < 100 * PARENTS {
        for effect in effects {
            let Effect::Ask(request) = effect else { continue };
            let outcome = match request.server.as_str() {
                "wade" => Outcome::Denied,
                "silent" => Outcome::TimedOut,
                "founder" => mishaps.pop().unwrap_or(Outcome::Supplied),
                _ => Outcome::Unusable,
            };
            told += usize::from(outcome == Outcome::Supplied);
            wasted += usize::from(outcome == Outcome::Unusable);
            let took =
                if outcome == Outcome::TimedOut { request.timeout } else { Duration::from_secs(1) };
            ends.push((story.now + took, Input::Ended(request, outcome)));
        }
        story.now += Duration::from_millis(100);
        let ended = ends.extract_if(.., |(end, _)| *end <= story.now).next();
        effects = story.step(ended.map_or(Input::Woke, |(_, input)| input));
    }
    wasted
}

#[test]
fn the_founder_is_asked_about_old_parents_that_it_gave_us_itself() {
    assert_eq!(wasted_lists(PARENTS, "founder", Vec::new()), 0);
    assert_eq!(wasted_lists(1, "founder", Vec::new()), 1);
}

#[test]
fn a_failed_request_to_the_founder_does_not_send_us_round_the_members() {
    for parents in [1, PARENTS] {
        let wasted = wasted_lists(parents, "a7", vec![Outcome::Failed; parents.min(AT_ONCE)]);
        assert!(wasted <= 4 * AT_ONCE, "{wasted} lists for {parents} parents");
    }
}

#[test]
fn a_founder_that_has_run_out_of_time_is_asked_again_before_all_members_have_been() {
    let wasted = wasted_lists(PARENTS, "a7", vec![Outcome::TimedOut; AT_ONCE]);
    assert!(wasted < 200, "{wasted} lists");
}

#[test]
fn a_liar_does_not_keep_us_at_witnesses_that_cannot_tell() {
    let mut story = Story::new(sources(&["resident"], &["a", "b", "founder", "wade"]));
    story.sources.set_witnesses(["resident", "founder"].map(server).iter());
    assert_eq!(story.boundary_event("old", "founder"), []);

    let effects = story.frustrate(DENYING, Outcome::Unusable);

    assert!(["a", "b"].iter().all(|member| effects.contains(&ask("old", member))));
}
