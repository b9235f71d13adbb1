use std::{collections::HashSet, fs, path::Path, time::Duration};

use super::*;
use crate::scenario::Way;

fn scenario(name: &str) -> Scenario {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    Scenario::load(&folder.join(name).with_extension("toml"), None).unwrap()
}

fn plan(scenario: Scenario, machines: usize) -> Plan {
    let cast = Cast::new(&scenario, Block(100), machines).unwrap();
    Plan::draw(scenario, cast).unwrap()
}

#[test]
fn every_scenario_can_be_planned() {
    for file in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")).unwrap()
    {
        let scenario = Scenario::load(&file.unwrap().path(), None).unwrap();
        let cast = Cast::new(&scenario, Block(100), 3).unwrap();
        let mut rng = Dice::Faults.roll(&scenario);
        faults::draw(&scenario, &cast, &mut rng).unwrap();
        assert_eq!(joins::draw(&scenario, &cast, &mut rng).len(), scenario.joiners());
    }
}

#[test]
fn the_seed_alone_decides_what_happens() {
    let story = |plan: &Plan| {
        let traffic: Vec<_> = founder_traffic(plan).take(500).collect();
        (plan.room.heads(), plan.joins.clone(), plan.faults.clone(), traffic)
    };
    let alone = plan(scenario("chaos-short"), 1);
    let spread = plan(scenario("chaos-short"), 4);
    let reseeded = plan(Scenario { seed: 2, ..scenario("chaos-short") }, 1);

    assert_eq!(story(&alone), story(&spread));
    assert_ne!(alone.faults, reseeded.faults);
}

#[test]
fn a_storm_comes_in_clumps_within_a_minute_through_both_residents() {
    let mut storm = scenario("storm");
    storm.room.servers = 60;
    let Plan { joins, cast, scenario, .. } = plan(storm, 1);

    let mut times: Vec<_> = joins.iter().map(|join| join.at - scenario.joins[0].at).collect();
    times.sort();
    let pauses = times.windows(2).filter(|pair| pair[1] - pair[0] > Duration::from_secs(1));
    assert!(pauses.count() < 5);
    assert!(times[49] <= Duration::from_secs(60));
    assert_eq!(joins.iter().filter(|join| join.via[0] == joins[0].via[0]).count(), 25);
    for join in &joins {
        assert!(matches!(cast[join.witness.unwrap()].role, Role::Founder | Role::StandIn));
    }
}

#[test]
fn from_hand_to_hand_each_joiner_names_only_the_one_before_it_and_waits_for_that() {
    let mut scenario = scenario("hand-to-hand");
    scenario.room.scale = None;
    let Plan { joins, scenario, .. } = plan(scenario, 1);

    let is_handed_on =
        |join: &PlannedJoin| scenario.joins[join.wave.unwrap()].through == Way::PreviousJoiner;
    assert!(joins.iter().any(is_handed_on));
    for [before, join] in joins.array_windows() {
        assert_eq!(join.follows, is_handed_on(join).then_some(before.joiner));
        assert_eq!(join.via == [before.joiner], is_handed_on(join));
    }
}

#[test]
fn traffic_keeps_its_rate_and_never_bans_a_speaker() {
    let plan = plan(scenario("chaos-short"), 1);
    let hour = founder_traffic(&plan).take_while(|&(at, ..)| at < Duration::from_secs(3600));
    let (mut speakers, mut victims, mut messages) = (HashSet::new(), HashSet::new(), 0);
    for (_, _, act) in hour {
        match act {
            Act::Speak { user } => {
                speakers.insert(user);
                messages += 1;
            }
            Act::Ban { victim, .. } => _ = victims.insert(victim),
            Act::Drift => {}
        }
    }

    assert!((35_000..37_000).contains(&messages), "{messages} in an hour at 10 a second");
    assert!(!victims.is_empty() && victims.is_disjoint(&speakers));
}

#[test]
fn chaos_failover_and_starved_have_every_kind_of_fault_between_them() {
    // The complaint about an unknown kind lists the known ones, each between backticks.
    let complaint = serde_json::from_str::<Kind>(r#""?""#).unwrap_err().to_string();
    let known = complaint.split('`').skip(3).step_by(2);
    let known = known.map(|name| serde_json::from_value::<Kind>(name.into()).unwrap());
    let (replicated, ordinary): (Vec<_>, Vec<_>) =
        known.partition(|kind| kind.strikes_replicated());
    // To starve a server tests its speed, which needs a machine that does nothing else.
    let (starving, ordinary): (Vec<_>, Vec<_>) =
        ordinary.into_iter().partition(|kind| matches!(kind, Kind::Starve));
    for (name, known, least) in [
        ("chaos", &ordinary, 200),
        ("chaos-short", &ordinary, ordinary.len()),
        ("failover", &replicated, 20),
        ("failover-short", &replicated, replicated.len()),
        ("starved", &starving, 1),
    ] {
        let faults = scenario(name).faults;
        let kinds: HashSet<_> = faults.iter().map(|faults| faults.kind as usize).collect();
        assert_eq!(kinds, known.iter().map(|&kind| kind as usize).collect(), "{name}");
        assert!(faults.iter().map(|faults| faults.times).sum::<usize>() >= least, "{name}");
    }
}

#[test]
fn a_misspelt_setting_is_refused() {
    let text = include_str!("../../../../scenarios/smoke.toml").replace("joiners", "joyners");
    let error = Scenario::parse("smoke", &text, None).unwrap_err().to_string();
    assert!(error.contains("joyners"), "{error}");
}

#[test]
fn every_wild_seed_can_be_planned_and_is_saved_as_it_was_drawn() {
    let text = include_str!("../../../../scenarios/wild.toml");
    let mut rooms = HashSet::new();
    for seed in 0..300 {
        let scenario = Scenario::parse("wild", text, Some(seed)).unwrap();
        let cast = Cast::new(&scenario, Block(100), 1).unwrap();
        faults::draw(&scenario, &cast, &mut Dice::Faults.roll(&scenario)).unwrap();
        let saved = Scenario::parse("wild", &scenario.text, None).unwrap();
        assert_eq!(format!("{saved:?}"), format!("{scenario:?}"));
        rooms.insert(format!("{:?}", scenario.room));
    }
    assert_eq!(rooms.len(), 300);
}
