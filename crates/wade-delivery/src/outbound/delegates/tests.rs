//! How peers are shared, what a delegate puts up with, and which events an inquiry asks for.

use std::{
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

use ruma::{OwnedServerName, ServerName, server_name};
use wade_rooms::{Destinations, OutboxIndex};
use wade_store::rooms::Span;

use super::{
    assignment::{
        Assignment, BACKOFF, Candidates, DISMISSAL, GROUPS, LIGHT_SHARE, Lane, PROBATION,
    },
    quotas::{DISTRUST, Quotas},
    reserves::{self, MAX_RESERVES},
    spot_check::sample,
};

fn names(kind: &str, count: usize) -> Vec<OwnedServerName> {
    (0..count).map(|number| format!("{kind}{number}").try_into().unwrap()).collect()
}

fn us() -> &'static ServerName {
    server_name!("wade0")
}

/// Each peer's delegate, as the first of `wade` sees it.
fn plan(wade: &[OwnedServerName], lane: Lane, peers: &[OwnedServerName]) -> Vec<OwnedServerName> {
    let others = Candidates { witnesses: wade[1..].into(), ..Candidates::default() };
    let shares = Assignment::default().share(Instant::now(), &wade[0], &others, &lane, peers);
    let mut plan =
        Vec::from_iter(shares.iter().flat_map(|(&by, all)| all.iter().map(move |at| (at, by))));
    plan.sort();
    assert!(plan.iter().map(|(at, _)| **at).eq(0..peers.len()), "each peer has one delegate");
    plan.into_iter().map(|(_, delegate)| delegate.clone()).collect()
}

#[test]
fn origins_agree_but_for_the_share_of_a_delegate_that_only_one_knows() {
    let (mut wade, peers) = (names("wade", 20), names("plain", 2400));
    let ours = plan(&wade, Lane::Usual(1), &peers);
    wade.reverse();
    let unknown = wade.pop().unwrap();
    let theirs = plan(&wade, Lane::Usual(2), &peers);
    assert!(ours.iter().zip(theirs).all(|(ours, theirs)| *ours == theirs || *ours == unknown));
}

#[test]
fn among_a_thousand_an_origin_uses_few_delegates_and_a_delegate_serves_few_peers() {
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
fn strangers_in_a_clump_go_by_different_delegates_and_each_keeps_to_its_own() {
    let (mut assignment, now, strangers) =
        (Assignment::default(), Instant::now(), names("new", 10));
    strangers.iter().for_each(|stranger| assignment.make_way_for(now, us(), stranger, 1));
    let lanes =
        |now| Vec::from_iter(strangers.iter().map(|stranger| assignment.lane(now, stranger)));
    assert_eq!(lanes(now), lanes(now + Duration::from_secs(2)));

    let (wade, peer) = (names("wade", 20), names("plain", 1));
    let delegates: HashSet<_> =
        lanes(now).into_iter().map(|lane| plan(&wade, lane, &peer)).collect();
    assert_eq!(delegates.len(), strangers.len());
}

/// How many of 1,700 peers fall to each of six witnesses, ourselves first, and then of fourteen reserves.
fn loads(assignment: &Assignment, now: Instant, sender: &OwnedServerName) -> Vec<usize> {
    let wade = names("wade", 20);
    let others = Candidates { witnesses: wade[1..6].into(), reserves: wade[6..].into() };
    let lane = assignment.lane(now, sender);
    let shares = assignment.share(now, &wade[0], &others, &lane, &names("plain", 1700));
    wade.iter().map(|delegate| shares.get(delegate).map_or(0, Vec::len)).collect()
}

#[test]
fn reserves_carry_only_for_a_stranger_that_closely_follows_another_of_ours_into_a_huge_room() {
    let (mut assignment, now, new) = (Assignment::default(), Instant::now(), names("new", 5));
    let later = now + Duration::from_secs(1);
    assignment.saw_a_stranger(now, &names("wade", 2)[1]);
    assignment.make_way_for(now, us(), &new[0], 3 * LIGHT_SHARE);
    assignment.make_way_for(now, us(), &new[1], LIGHT_SHARE);
    assignment.make_way_for(now, us(), &new[2], 3 * LIGHT_SHARE);
    assignment.make_way_for(later, us(), &new[3], 3 * LIGHT_SHARE);

    let overflows = new.iter().map(|sender| loads(&assignment, later, sender)[6..] != [0; 14]);
    assert_eq!(Vec::from_iter(overflows), [false, false, true, false, false]);
}

#[test]
fn two_residents_never_give_a_peer_the_same_delegate_for_the_overflow_of_one_clump() {
    for (count, pair) in [20, 21].into_iter().flat_map(|count| (0..10).map(move |n| (count, n))) {
        let (mut wade, peer, now) = (names("wade", count), names("plain", 1), Instant::now());
        wade.rotate_left(pair);
        let mut delegates = HashSet::new();
        for (us, other) in [(&wade[0], &wade[1]), (&wade[1], &wade[0])] {
            let witnesses = wade[..6].iter().filter(|&it| it != us).cloned().collect();
            let others = Candidates { witnesses, reserves: wade[6..].into() };
            let (mut assignment, new) = (Assignment::default(), names(&format!("{us}-new"), 10));
            assignment.saw_a_stranger(now, other);
            new.iter().for_each(|it| assignment.make_way_for(now, us, it, 3 * LIGHT_SHARE));
            for stranger in &new[1..] {
                let lane = assignment.lane(now, stranger);
                let mut shares = assignment.share(now, us, &others, &lane, &peer).into_iter();
                delegates.extend(shares.find(|(_, it)| !it.is_empty()).map(|(by, _)| by.clone()));
            }
        }
        assert_eq!(delegates.len(), 18);
    }
}

#[test]
fn the_names_of_one_site_cause_overflow_for_a_second_only() {
    let (mut assignment, start) = (Assignment::default(), Instant::now());
    let overflows = (0..100).filter(|&port| {
        let now = start + port * Duration::from_millis(400);
        let stranger = OwnedServerName::try_from(format!("evil.org:{port}")).unwrap();
        assignment.make_way_for(now, us(), &stranger, 3 * LIGHT_SHARE);
        matches!(assignment.lane(now, &stranger), Lane::Overflow(..))
    });
    assert_eq!(Vec::from_iter(overflows), [1, 2]);
}

#[test]
fn overflow_spares_the_residents_and_a_strangers_message_goes_the_way_of_its_join() {
    let (mut assignment, now, new) = (Assignment::default(), Instant::now(), names("new", 2));
    let wade = names("wade", 3);
    assignment.saw_a_stranger(now, &wade[1]);
    new.iter().for_each(|stranger| assignment.make_way_for(now, us(), stranger, 3 * LIGHT_SHARE));
    let of_the_join = loads(&assignment, now, &new[1]);
    assignment.saw_a_stranger(now, &wade[2]);

    assert_eq!(of_the_join[..2], [0, 0]);
    assert_eq!(loads(&assignment, now, &new[1]), of_the_join);
}

#[test]
fn one_site_has_one_place_among_the_reserves_and_latecomers_have_none() {
    let minted = (0..50).flat_map(|n| {
        [format!("{n}.Evil.org"), format!("evil.org.:{n}"), format!("[2001:db8:0:{n}::1]:8448")]
    });
    let members = minted.chain((0..50).map(|n| format!("matrix.honest{n}.org")));
    let members = Vec::from_iter(members.map(|it| OwnedServerName::try_from(it).unwrap()));

    let expected = [&members[0], &members[2]].into_iter().chain(&members[150..]);
    assert_eq!(reserves::choose(members.clone()), expected.take(MAX_RESERVES).cloned().collect());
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
fn a_dismissal_begins_short_and_grows_whatever_the_delegate_reports_in_between() {
    let (mut now, delegate, mut assignment) =
        (Instant::now(), &names("wade", 1)[0], Assignment::default());
    for rest in [30, 60, 120].map(Duration::from_secs) {
        assert_eq!(assignment.dismiss(now, delegate), Some(rest));
        assert_eq!(assignment.dismiss(now + rest / 2, delegate), None, "further peers add nothing");
        assert!(!assignment.may_serve(now + rest * 3 / 4, delegate));
        now += rest;
        assert!(assignment.may_serve(now, delegate));
        assignment.served(now, delegate);
    }
    assert_eq!(assignment.dismiss(now + DISMISSAL.longest, delegate), Some(DISMISSAL.first));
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
