//! How peers are shared, what a delegate puts up with, and which events an inquiry asks for.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use ruma::OwnedServerName;
use wade_rooms::{Destinations, OutboxIndex};
use wade_store::rooms::Span;

use super::{
    assignment::{Assignment, BACKOFF, GROUPS, Lane, MAX_LANES, PROBATION},
    quotas::{DISTRUST, Quotas},
    spot_check::sample,
};

fn names(kind: &str, count: usize) -> Vec<OwnedServerName> {
    (0..count).map(|number| format!("{kind}{number}").try_into().unwrap()).collect()
}

/// Each peer's delegate, as the first of `wade` sees it.
fn plan(wade: &[OwnedServerName], lane: Lane, peers: &[OwnedServerName]) -> Vec<OwnedServerName> {
    let shares =
        Assignment::default().share(Instant::now(), &wade[0], wade[1..].iter(), &lane, peers);
    let mut plan =
        Vec::from_iter(shares.iter().flat_map(|(&by, all)| all.iter().map(move |at| (at, by))));
    plan.sort();
    assert!(plan.iter().map(|(at, _)| **at).eq(0..peers.len()), "each peer has one delegate");
    plan.into_iter().map(|(_, delegate)| delegate.clone()).collect()
}

#[test]
fn origins_on_one_lane_agree_on_every_peers_delegate() {
    let (mut wade, peers) = (names("wade", 20), names("plain", 2400));
    let next_origins = |_| {
        wade.rotate_left(1);
        plan(&wade, Lane::Usual, &peers)
    };
    assert!((0..20).map(next_origins).collect::<HashSet<_>>().len() <= MAX_LANES);
}

#[test]
fn a_clump_needs_no_connection_that_the_usual_traffic_has_not_opened() {
    let (wade, peers) = (names("wade", 6), names("plain", 2400));
    let mut assignment = Assignment::default();
    let mut open = HashSet::new();
    for origin in &names("origin", 40) {
        let shares = assignment.share(Instant::now(), origin, wade.iter(), &Lane::Usual, &peers);
        for (delegate, places) in shares {
            open.extend(places.into_iter().map(|place| (delegate.clone(), place)));
        }
    }
    for stranger in names("new", 10) {
        assignment.make_way_for(Instant::now(), &wade[0], &stranger);
        let plan = plan(&wade, assignment.lane(Instant::now(), &stranger), &peers);
        assert!(plan.into_iter().zip(0..).all(|connection| open.contains(&connection)));
    }
}

#[test]
fn among_a_thousand_an_origin_uses_few_delegates_and_a_delegate_serves_few_peers() {
    let (mut wade, peers) = (names("wade", 1000), names("plain", 1400));
    let mut served = HashMap::<_, HashSet<_>>::new();
    // Enough origins to use every lane.
    for _origin in 0..64 {
        wade.rotate_left(1);
        let plan = plan(&wade, Lane::Usual, &peers);
        assert!(plan.iter().collect::<HashSet<_>>().len() <= GROUPS);
        plan.into_iter()
            .zip(&peers)
            .for_each(|(by, peer)| served.entry(by).or_default().extend([peer]));
    }
    assert!(served.len() > 350 && served.values().all(|peers| peers.len() < 140));
}

#[test]
fn strangers_in_a_clump_go_by_different_delegates_and_each_keeps_to_its_own() {
    let (mut assignment, now, strangers) =
        (Assignment::default(), Instant::now(), names("new", 10));
    let (wade, peer) = (names("wade", 20), names("plain", 1));
    strangers.iter().for_each(|stranger| assignment.make_way_for(now, &wade[0], stranger));
    let lanes =
        |now| Vec::from_iter(strangers.iter().map(|stranger| assignment.lane(now, stranger)));
    assert_eq!(lanes(now), lanes(now + Duration::from_secs(2)));

    let delegates: HashSet<_> =
        lanes(now).into_iter().map(|lane| plan(&wade, lane, &peer)).collect();
    assert_eq!(delegates.len(), strangers.len());
}

#[test]
fn a_clump_is_spread_evenly_over_the_delegates_that_are_not_its_residents() {
    let (mut assignment, now) = (Assignment::default(), Instant::now());
    let (wade, peer) = (names("wade", 6), names("plain", 1));
    // The third is not spared, or too few would be left.
    wade[1..3].iter().for_each(|resident| assignment.saw_a_stranger_of(now, resident));
    for round in names("new", 20).chunks(4) {
        let delegate = |stranger: &OwnedServerName| {
            assignment.make_way_for(now, &wade[0], stranger);
            plan(&wade, assignment.lane(now, stranger), &peer)
        };
        let mut delegates = Vec::from_iter(round.iter().flat_map(delegate));
        delegates.sort();
        assert_eq!(delegates, wade[2..]);
    }
}

#[test]
fn a_newcomer_carries_only_after_its_probation_and_a_failure_rests_ever_longer() {
    let (mut assignment, mut now, wade) = (Assignment::default(), Instant::now(), names("wade", 2));
    let span = Span { start: OutboxIndex(0), end: None };
    let destinations =
        |count| Destinations::from_iter(wade[..count].iter().map(|it| (it.clone(), vec![span])));
    [0, 1, 2].into_iter().for_each(|count| assignment.watch(now, &destinations(count)));
    assert!(assignment.may_serve(now, &wade[0]) && !assignment.may_serve(now, &wade[1]));

    now += PROBATION;
    for rest in [BACKOFF.first, 2 * BACKOFF.first, 4 * BACKOFF.first] {
        assert!(assignment.may_serve(now, &wade[1]));
        assignment.failed(now, &wade[1]);
        assignment.served(now, &wade[1]);
        assert!(!assignment.may_serve(now + rest * 3 / 4, &wade[1]));
        now += rest;
    }
}

#[test]
fn one_server_cannot_use_up_a_delegate_nor_many_fill_its_uplink() {
    let (now, servers) = (Instant::now(), names("wade", 3));
    let mut quotas = Quotas::new(now);
    let mut megabytes = |server, most| {
        (0..most)
            .take_while(|_| quotas.admit(now, server, [1_000_000].into_iter()).is_some())
            .count()
    };
    assert_eq!(Vec::from_iter(servers.iter().map(|server| megabytes(server, 100))), [20, 20, 0]);

    let later = now + DISTRUST;
    quotas.distrust(later, &servers[0]);
    assert!(quotas.admit(later, &servers[0], [1].into_iter()).is_none());
    assert!(quotas.admit(later, &servers[1], [1].into_iter()).is_some());
}

#[test]
fn an_inquiry_leaves_no_run_unasked_that_synapse_would_not_fetch_itself() {
    for length in 1..=256 {
        let asked = Vec::from_iter(
            sample(&(OutboxIndex(1)..OutboxIndex(1 + length))).iter().map(|it| it.0),
        );
        let longest = if length <= 8 { 1 } else { 8 };
        assert!(asked[0] <= longest && asked.windows(2).all(|pair| pair[1] - pair[0] <= longest));
        assert_eq!(asked.last(), Some(&length));
    }
    assert!(sample(&(OutboxIndex(0)..OutboxIndex(u32::MAX))).len() <= 33);
}
