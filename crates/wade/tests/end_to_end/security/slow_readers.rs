//! Members who ask for long answers and never read them.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

use super::attacker::{Member, event, push};
use crate::harness::{Dialler, Puppet, Victim, Wire, x_matrix};

/// Has `member` change its join a hundred times, and gives the last. The auth chain and the history
/// of that event have 6 MB, which is more than the sockets between the two servers hold.
async fn long_chain(victim: &Victim, member: &Member) -> String {
    let (mut last, user) = (member.join.clone(), member.server.user());
    for depth in 1000..1100 {
        let noise = Alphanumeric.sample_string(&mut rand::rng(), 60_000);
        let fields = json!({
            "type": "m.room.member", "state_key": user, "depth": depth,
            "content": { "membership": "join", "noise": noise },
            "auth_events": [last, member.rules[0], member.rules[1]], "prev_events": [last],
        });
        let change = event(&member.server, &victim.room, fields);
        last = change.0.clone();
        push(&member.server, victim.server.name(), [change]).await.ok();
    }
    last
}

/// Asks four times under each of 32 names, and leaves the answers unread.
async fn ask_without_reading(victim: &Victim, members: &[Member], target: &str) -> Vec<Wire> {
    let dialler = Dialler::new(&victim.world, &victim.server);
    let ask = async |member: &Member| {
        let header = x_matrix(&member.server.identity, victim.server.name(), "GET", target, None);
        let mut wire = dialler.dial(0).await.unwrap();
        wire.send_head("GET", target, &[&header]).await;
        wire
    };
    join_all(members.iter().flat_map(|member| [member; 4]).map(ask)).await
}

#[tokio::test]
async fn members_who_never_read_their_auth_chains_delay_no_join() {
    let victim = Victim::new().await;
    let Victim { world, server, room, ada, .. } = &victim;
    let members = join_all((0..32).map(|_| Member::join(&victim))).await;
    let last = long_chain(&victim, &members[0]).await;
    let (other_room, joiner) = (ada.create_public_room().await, Puppet::new(world).await);

    let target = format!("/_matrix/federation/v1/event_auth/{room}/{last}");
    let attack = async {
        let mut wires = ask_without_reading(&victim, &members, &target).await;
        wires[0].answer().await;
        let started = Instant::now();
        joiner.join(&other_room, server.name()).await;
        let elsewhere = started.elapsed();
        joiner.join(room, server.name()).await;
        (wires, elsewhere, started.elapsed() - elsewhere)
    };
    let (_wires, elsewhere, in_the_same_room) = victim.withstands(attack).await;
    println!("a join took {elsewhere:.0?} in another room, and {in_the_same_room:.0?} in theirs");
    assert!(elsewhere.max(in_the_same_room) < Duration::from_secs(3));
}

#[tokio::test]
async fn pages_of_history_that_nobody_reads_share_one_budget() {
    let victim = Victim::new().await;
    let members = join_all((0..32).map(|_| Member::join(&victim))).await;
    let last = long_chain(&victim, &members[0]).await;

    let target = format!("/_matrix/federation/v1/backfill/{}?v={last}&limit=100", victim.room);
    let attack = async {
        let mut wires = ask_without_reading(&victim, &members, &target).await;
        join_all(wires.iter_mut().map(Wire::await_answer)).await;
        wires
    };
    victim.withstands(attack).await;
    assert!(victim.refusals("member_unread_bytes").await > 0.0);
}
