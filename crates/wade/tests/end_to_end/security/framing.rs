//! Members who have an honest server pass on their junk, so that it is the one to be refused.

use serde_json::json;
use wade_limits::members;

use super::attacker::{Member, event, push};
use crate::harness::{Puppet, Victim};

/// Bob's server is given rejected events, and then a message that descends from them. Ada's server
/// hears of that only from Bob's, and fetches it all from there.
#[tokio::test]
async fn a_server_is_not_shut_out_for_the_rejected_events_that_we_fetch_from_it() {
    let victim = Victim::new().await;
    let Victim { world, bobs_server, room, ada, bob, .. } = &victim;
    let (outsider, junk) = (Puppet::new(world).await, json!({ "body": "x".repeat(60_000) }));
    for _ in 0..3 {
        let member = Member::join(&victim).await;
        let mut last = ada.say(room, "Go on").await;
        bob.sees(room, &last).await;
        for _ in 0..members::REJECTED_BYTES.quota.each / 2 / 600_000 {
            let chain = Vec::from_iter((0..10).map(|_| {
                let link =
                    event(&outsider, room, json!({ "content": junk, "prev_events": [last] }));
                last.clone_from(&link.0);
                link
            }));
            push(&member.server, bobs_server.name(), chain).await.ok();
        }
        let message = member.message(room, &[last], "Pass it on");
        push(&member.server, bobs_server.name(), [message.clone()]).await.ok();
        bob.sees(room, &message.0).await;
        ada.sees(room, &bob.say(room, "What was that?").await).await;
    }
    victim.withstands(async {}).await;
}
