//! The neighbours on a clock of our own, the wire, and what counts as seen.

use std::time::{Duration, Instant};

use ruma::OwnedServerName;
use wade_rooms::Lag;

use super::{
    neighbours::{
        MAX_INBOUND_NEIGHBOURS, Neighbours, OUTBOUND_NEIGHBOURS, ROTATION, SHORTEST_STAY, STRANDING,
    },
    seen::{Print, Seen},
    strangers::{HELD_AGAINST_THE_ROOM, MAX_UNPROVEN, Strangers},
    wire::{HEARTBEAT, Message, Reader},
};

fn servers(stem: &str, count: usize) -> Vec<OwnedServerName> {
    (0..count).map(|number| format!("{stem}{number}").try_into().unwrap()).collect()
}

/// With the first three of the `host`s, whose streams have begun.
fn settled(now: Instant) -> Neighbours {
    let mut neighbours = Neighbours::new(now);
    for host in neighbours.choose(now, servers("host", 10)) {
        neighbours.began(now, &host);
    }
    neighbours
}

fn all(neighbours: &Neighbours) -> Vec<OwnedServerName> {
    neighbours.all().cloned().collect()
}

#[test]
fn no_crowd_of_guests_takes_the_place_of_a_host_or_grows_without_bound() {
    let now = Instant::now();
    let mut neighbours = Neighbours::new(now);
    let admitted = servers("sybil", 100).into_iter().filter(|it| neighbours.admit(now, it));
    assert_eq!(admitted.count(), MAX_INBOUND_NEIGHBOURS);
    assert_eq!(neighbours.choose(now, servers("host", 10)), servers("host", OUTBOUND_NEIGHBOURS));
}

#[test]
fn guests_cannot_keep_all_the_places() {
    let now = Instant::now();
    let (mut neighbours, honest) = (settled(now), &servers("honest", 1)[0]);
    assert!(
        servers("sybil", MAX_INBOUND_NEIGHBOURS).iter().all(|sybil| neighbours.admit(now, sybil))
    );
    assert!(!neighbours.admit(now, honest));
    assert!(neighbours.admit(now + SHORTEST_STAY, honest));
    assert_eq!(neighbours.all().count(), OUTBOUND_NEIGHBOURS + MAX_INBOUND_NEIGHBOURS);
}

#[test]
fn a_host_that_fails_is_replaced_by_another() {
    let now = Instant::now();
    let (mut neighbours, hosts) = (settled(now), servers("host", 10));
    assert_eq!(neighbours.next_choice(), None);
    neighbours.ended(now, &hosts[1]);
    let due = neighbours.next_choice().unwrap();
    assert_eq!(neighbours.choose(due, hosts.clone()), hosts[3..4]);
}

#[test]
fn a_server_that_is_behind_keeps_its_hosts_for_long_but_not_for_ever() {
    let start = Instant::now();
    let mut neighbours = settled(start);
    neighbours.stir_while_behind(start + 4 * ROTATION);
    assert_eq!(neighbours.next_choice(), None);
    neighbours.stir_while_behind(start + ROTATION + Lag::LONGEST_WAIT);
    assert!(neighbours.next_choice().is_some());
}

#[test]
fn the_oldest_host_goes_only_in_a_room_with_news_and_only_once_another_has_come() {
    let start = Instant::now();
    let (mut neighbours, hosts, now) = (settled(start), servers("host", 10), start + ROTATION);
    assert_eq!(neighbours.next_choice(), None);
    neighbours.stir(now);
    assert_eq!(neighbours.choose(now, hosts.clone()), hosts[3..4]);
    assert_eq!(all(&neighbours), hosts[..4]);
    neighbours.began(now, &hosts[3]);
    assert_eq!(all(&neighbours), hosts[1..4]);
    assert_eq!(neighbours.next_choice(), None);
}

#[test]
fn a_server_that_reaches_nobody_is_stranded_and_tries_ever_more_rarely() {
    let start = Instant::now();
    let (mut neighbours, mut now, mut attempts) = (Neighbours::new(start), start, 0);
    assert!(!neighbours.is_stranded(now));
    while now < start + Duration::from_hours(1) {
        for host in neighbours.choose(now, servers("host", 1000)) {
            neighbours.ended(now, &host);
            attempts += 1;
        }
        now = neighbours.next_choice().unwrap();
    }
    assert!(attempts < 300, "{attempts}");
    assert!(neighbours.is_stranded(start + STRANDING));

    let host = &neighbours.choose(now, servers("host", 1000))[0];
    neighbours.began(now, host);
    assert!(!neighbours.is_stranded(now));
}

#[test]
fn a_stream_reads_the_same_however_it_is_cut() {
    let messages = [
        Message::Skipped(wade_rooms::LogIndex(7)),
        Message::Heads(vec!["$one".try_into().unwrap(), "$two".try_into().unwrap()]),
        Message::Pdu(r#"{"body":"größer\n"}"#),
        Message::Packed((0..=255).chain([b'\r']).collect()),
        Message::Stranger(servers("stranger", 1).remove(0)),
    ];
    let mut stream = [HEARTBEAT, b"data: something that a later version says\n\n"].concat();
    messages.iter().for_each(|message| message.write(&mut stream));
    for size in 1..=stream.len() {
        let (mut reader, mut expected) = (Reader::default(), messages.iter());
        for chunk in stream.chunks(size) {
            reader.feed(chunk).unwrap().iter().for_each(|m| assert_eq!(Some(m), expected.next()));
        }
        assert_eq!(expected.next(), None);
    }
}

#[test]
fn a_line_without_end_is_not_kept() {
    let mut reader = Reader::default();
    assert!((0..200).any(|_| reader.feed(&[b'x'; 1024]).is_err()));
}

#[test]
fn a_spoiled_copy_does_not_keep_the_real_one_out() {
    let (mut seen, neighbours) = (Seen::default(), servers("neighbour", 3));
    let (spoiled, real) = (Print::of(r#"{"content":{}}"#), Print::of(r#"{"content":{"a":1}}"#));
    assert!(seen.note_from(spoiled, &neighbours[0]));
    assert!(seen.note_from(real, &neighbours[1]));
    assert!(!seen.note_from(real, &neighbours[2]));
    assert!(seen.came_from(real, &neighbours[2]) && !seen.came_from(real, &neighbours[0]));
}

#[test]
fn the_room_cannot_be_set_on_outsiders_and_any_number_of_newcomers_is_met() {
    let (now, mut strangers) = (Instant::now(), Strangers::default());
    for newcomer in servers("newcomer", 100) {
        assert!(strangers.may_ask(now, &newcomer, |earlier| earlier != newcomer));
    }

    let mut asked = |now| {
        let is_in_room = |name: &ruma::ServerName| name.as_str().starts_with("newcomer");
        servers("victim", 1000).iter().filter(|it| strangers.may_ask(now, it, is_in_room)).count()
    };
    assert_eq!(asked(now), MAX_UNPROVEN);
    assert_eq!(asked(now + HELD_AGAINST_THE_ROOM / 2), 0);
    assert_eq!(asked(now + HELD_AGAINST_THE_ROOM), MAX_UNPROVEN);
}
