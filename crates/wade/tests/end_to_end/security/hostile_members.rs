//! What a member can do with a gossip stream, and with events at the extremes of what is allowed.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::time;

use super::attacker::{Member, event, invented_id, push};
use crate::harness::{Victim, escape};

/// Has a member gossip whatever `stream` makes, and waits until the victim has hung up.
async fn withstands_gossip(stream: impl FnOnce(&Member, &str, &str) -> String) {
    let mut victim = Victim::new().await;
    victim.server.stop().await;
    victim.server.set("federation.relay_above", 0).start().await;
    let (member, room) = (Member::join(&victim).await, &victim.room);
    let lines = stream(&member, room, &victim.ada.say(room, "Welcome").await);
    let attack = async {
        let mut ours = member.server.visit_with(victim.server.name(), room, lines).await;
        let read_to_end = async { while let Ok(Some(_)) = ours.chunk().await {} };
        time::timeout(Duration::from_secs(5), read_to_end).await.ok();
    };
    victim.withstands(attack).await;
}

#[tokio::test]
async fn a_gossip_stream_of_one_endless_line_is_cut_off() {
    withstands_gossip(|_, _, _| format!("data: pdu {}", "[".repeat(40 << 20))).await;
}

#[tokio::test]
async fn a_gossip_stream_of_packings_that_are_none_is_cut_off() {
    withstands_gossip(|_, _, _| "data: p \u{14}no such places\n\n".repeat(100_000)).await;
}

#[tokio::test]
async fn a_gossip_stream_of_invented_heads_and_servers_costs_little() {
    withstands_gossip(|_, _, _| {
        let lines = (0..300).map(|line| {
            let heads = Vec::from_iter((0..2000).map(|_| invented_id())).join(" ");
            let servers =
                (0..100).map(|n| format!("data: stranger 127.0.{n}.{}:1\n\n", line % 250));
            format!("{}data: heads {heads}\n\n", String::from_iter(servers))
        });
        lines.collect()
    })
    .await;
}

#[tokio::test]
async fn a_gossip_stream_of_large_events_under_keys_that_nobody_has_costs_little() {
    withstands_gossip(|member, room, parent| {
        let (_, json) = member.message(room, &[parent.to_owned()], &"-".repeat(60_000));
        let mut pdu: Value = serde_json::from_str(json.get()).unwrap();
        let lines = (0..1000).map(|n| {
            let server = format!("127.0.{}.{}:1", n / 250, n % 250);
            pdu["sender"] = json!(format!("@nobody:{server}"));
            pdu["signatures"] = json!({ server: { "ed25519:1": "AA" } });
            format!("data: pdu {pdu}\n\n")
        });
        lines.collect()
    })
    .await;
}

#[tokio::test]
async fn an_event_at_the_greatest_depth_does_not_stop_the_room() {
    let victim = Victim::new().await;
    let (member, room) = (Member::join(&victim).await, &victim.room);
    let parent = victim.ada.say(room, "Welcome").await;
    let (auth, depth) = ([&member.join, &member.rules[0]], (1_u64 << 53) - 1);
    let fields = json!({ "auth_events": auth, "prev_events": [parent], "depth": depth });
    let deepest = event(&member.server, room, fields);
    push(&member.server, victim.server.name(), [deepest.clone()]).await.ok();
    victim.ada.sees(room, &deepest.0).await;

    victim.withstands(async {}).await;

    let newcomer = victim.world.wade().await;
    let cleo = newcomer.user("cleo").await;
    cleo.join(room, victim.server.name()).await;
    cleo.sees(room, &victim.ada.say(room, "Hello").await).await;
    victim.bob.sees(room, &cleo.say(room, "Hello").await).await;
}

#[tokio::test]
async fn a_long_auth_chain_holds_up_nobody() {
    let victim = Victim::new().await;
    let (mut member, room) = (Member::join(&victim).await, &victim.room);
    let chain = Vec::from_iter((0..1500).map(|_| {
        let link = member.join_again(room, &member.join);
        member.join.clone_from(&link.0);
        link
    }));

    let attack = async {
        for links in chain.chunks(50) {
            for server in [&victim.bobs_server, &victim.server] {
                while push(&member.server, server.name(), links.to_vec()).await.status == 429 {
                    time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    };
    victim.withstands(attack).await;
    victim.ada.event(room, &escape(&member.join)).await.ok();
}
