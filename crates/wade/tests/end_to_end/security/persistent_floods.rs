//! Attackers who use many names at once, and do not stop when they are refused.

use std::time::Duration;

use futures_util::future::join_all;
use serde_json::json;
use tokio::time::timeout;

use super::{
    attacker::{Member, Signed, event, invented_id, names, push},
    costly_forks::another_join,
};
use crate::harness::{Puppet, Victim};

const LASTING: Duration = Duration::from_secs(6);

async fn keep_pushing(by: &Puppet, victim: &Victim, make: impl Fn() -> Signed) {
    let flood = async {
        loop {
            let answer = push(by, victim.server.name(), (0..50).map(|_| make())).await;
            assert!([200, 429].contains(&answer.status), "{}", answer.body);
        }
    };
    timeout(LASTING, flood).await.ok();
}

#[tokio::test]
async fn members_who_keep_pushing_joins_on_one_parent_hold_up_nobody() {
    let victim = Victim::new().await;
    let (members, room) = (join_all((0..8).map(|_| Member::join(&victim))).await, &victim.room);
    let parent = victim.ada.say(room, "Go on").await;
    let flood = async |by: &Member| {
        keep_pushing(&by.server, &victim, || another_join(by, room, &parent, 1000)).await
    };
    victim.withstands(join_all(members.iter().map(flood))).await;
}

#[tokio::test]
async fn members_who_stage_joins_behind_a_withheld_parent_hold_up_nobody() {
    let victim = Victim::new().await;
    let (members, room) = (join_all((0..8).map(|_| Member::join(&victim))).await, &victim.room);
    let (head, to) = (victim.ada.say(room, "Go on").await, victim.server.name());
    let withheld = another_join(&members[0], room, &head, 30);
    let stage = async |by: &Member| {
        let joins = || (0..50).map(|_| another_join(by, room, &withheld.0, 31));
        while push(&by.server, to, joins()).await.status == 200 {}
    };
    let attack = async {
        join_all(members.iter().map(stage)).await;
        push(&members[0].server, to, [withheld.clone()]).await.ok();
        // They swell as the room looks at them.
        tokio::time::sleep(Duration::from_secs(10)).await;
    };
    victim.withstands(attack).await;
}

#[tokio::test]
async fn members_and_outsiders_who_keep_pushing_every_kind_of_junk_hold_up_nobody() {
    let victim = Victim::new().await;
    let Victim { world, room, ada, .. } = &victim;
    let members = join_all((0..8).map(|_| Member::join(&victim))).await;
    let (outsiders, keyless) = (names(world, 8).await, Puppet::unreachable(world));
    let parent = [ada.say(room, "Go on").await];
    let flood = async |(kind, by): (usize, &Puppet)| {
        let junk = || match kind % 4 {
            0 => event(by, room, json!({ "prev_events": parent })),
            1 => event(by, room, json!({ "prev_events": [invented_id()] })),
            2 => event(by, room, json!({ "prev_events": parent, "auth_events": [invented_id()] })),
            _ => event(&keyless, room, json!({})),
        };
        keep_pushing(by, &victim, junk).await
    };
    let attackers = members.iter().map(|member| &member.server).chain(&outsiders);
    victim.withstands(join_all(attackers.enumerate().map(flood))).await;
}
