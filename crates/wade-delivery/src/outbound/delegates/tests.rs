//! How peers are shared, what a carrier puts up with, and which events an inquiry asks for.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use ruma::OwnedServerName;
use wade_rooms::{Destinations, OutboxIndex};
use wade_store::rooms::Span;

use super::{
    assignment::{Crew, GROUPS, Lane, PROBATION, SHORTEST_REST},
    quotas::{Books, DISTRUST},
    spot_check::sample,
};

fn names(kind: &str, count: usize) -> Vec<OwnedServerName> {
    (0..count).map(|number| format!("{kind}{number}").try_into().unwrap()).collect()
}

/// Each peer's carrier, as the first of `wade` sees it.
fn plan(wade: &[OwnedServerName], lane: Lane, peers: &[OwnedServerName]) -> Vec<OwnedServerName> {
    let shares = Crew::default().share(Instant::now(), &wade[0], wade[1..].iter(), lane, peers);
    let mut plan =
        Vec::from_iter(shares.iter().flat_map(|(&by, all)| all.iter().map(move |at| (at, by))));
    plan.sort();
    assert!(plan.iter().map(|(at, _)| **at).eq(0..peers.len()), "each peer has one carrier");
    plan.into_iter().map(|(_, carrier)| carrier.clone()).collect()
}

#[test]
fn origins_agree_but_for_the_share_of_a_carrier_that_only_one_knows() {
    let (mut wade, peers) = (names("wade", 20), names("plain", 2400));
    let ours = plan(&wade, Lane::Usual(1), &peers);
    wade.reverse();
    let unknown = wade.pop().unwrap();
    let theirs = plan(&wade, Lane::Usual(2), &peers);
    assert!(ours.iter().zip(theirs).all(|(ours, theirs)| *ours == theirs || *ours == unknown));
}

#[test]
fn among_a_thousand_an_origin_uses_few_carriers_and_a_carrier_serves_few_peers() {
    let (wade, peers) = (names("wade", 1000), names("plain", 1400));
    let mut served = HashMap::<_, HashSet<_>>::new();
    for sender in 0..16 {
        let plan = plan(&wade, Lane::Usual(sender), &peers);
        assert!(plan.iter().collect::<HashSet<_>>().len() <= GROUPS);
        plan.into_iter()
            .zip(&peers)
            .for_each(|(by, peer)| served.entry(by).or_default().extend([peer]));
    }
    assert!(served.len() > 350 && served.values().all(|peers| peers.len() < 140));
}

#[test]
fn strangers_in_a_clump_go_by_different_carriers_and_each_keeps_to_its_own() {
    let (mut crew, now, strangers) = (Crew::default(), Instant::now(), names("new", 10));
    strangers.iter().for_each(|stranger| crew.make_way_for(now, stranger));
    let lanes = |now| Vec::from_iter(strangers.iter().map(|stranger| crew.lane(now, stranger)));
    assert_eq!(lanes(now), lanes(now + Duration::from_secs(2)));

    let (wade, peer) = (names("wade", 20), names("plain", 1));
    let carriers: HashSet<_> =
        lanes(now).into_iter().map(|lane| plan(&wade, lane, &peer)).collect();
    assert_eq!(carriers.len(), strangers.len());
}

#[test]
fn a_newcomer_carries_only_after_its_probation_and_a_failure_rests_ever_longer() {
    let (mut crew, mut now, wade) = (Crew::default(), Instant::now(), names("wade", 2));
    let span = Span { start: OutboxIndex(0), end: None };
    let destinations =
        |count| Destinations::from_iter(wade[..count].iter().map(|it| (it.clone(), vec![span])));
    [0, 1, 2].into_iter().for_each(|count| crew.watch(now, &destinations(count)));
    assert!(crew.may_serve(now, &wade[0]) && !crew.may_serve(now, &wade[1]));

    now += PROBATION;
    for rest in [SHORTEST_REST, 2 * SHORTEST_REST, 4 * SHORTEST_REST] {
        assert!(crew.may_serve(now, &wade[1]));
        crew.failed(now, &wade[1]);
        crew.served(now, &wade[1]);
        assert!(!crew.may_serve(now + rest * 3 / 4, &wade[1]));
        now += rest;
    }
}

#[test]
fn one_server_cannot_use_up_a_carrier_nor_many_fill_its_uplink() {
    let (now, servers) = (Instant::now(), names("wade", 3));
    let mut books = Books::new(now);
    let mut megabytes = |server, most| {
        (0..most)
            .take_while(|_| books.admit(now, server, [1_000_000].into_iter()).is_some())
            .count()
    };
    assert_eq!(Vec::from_iter(servers.iter().map(|server| megabytes(server, 100))), [20, 20, 0]);

    let later = now + DISTRUST;
    books.distrust(later, &servers[0]);
    assert!(books.admit(later, &servers[0], [1].into_iter()).is_none());
    assert!(books.admit(later, &servers[1], [1].into_iter()).is_some());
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
