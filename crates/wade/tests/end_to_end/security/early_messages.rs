//! A member can have its messages shown early, and pending for good, by citing invented parents.

use futures_util::future::join_all;
use serde_json::json;

use super::attacker::{Member, Signed, event, invented_id, push};
use crate::harness::{PolicyServer, Victim, in_time, texts};

/// Nothing is shown early while all that waits is from one server, so each attacker has an accomplice.
async fn push_orphan(victim: &Victim, by: &Member, body: &str) -> Signed {
    let orphan = by.message(&victim.room, &[invented_id()], body);
    push(&by.server, victim.server.name(), [orphan.clone()]).await.ok();
    orphan
}

#[tokio::test]
async fn a_message_that_is_only_shown_early_can_be_redacted() {
    let victim = Victim::new().await;
    let Victim { ada, room, .. } = &victim;
    let (member, accomplice) = tokio::join!(Member::join(&victim), Member::join(&victim));
    push_orphan(&victim, &accomplice, "Hello").await;
    let (id, _) = push_orphan(&victim, &member, "Abuse").await;
    ada.sees(room, &id).await;

    let redaction = ada.put(&format!("/rooms/{room}/redact/{id}/1"), json!({})).await;

    ada.sees(room, &redaction.text("event_id")).await;
    assert_eq!(ada.event(room, &id).await.ok()["content"], json!({}));
    assert!(!ada.history(room).await.contains(&"Abuse".into()));
}

#[tokio::test]
async fn being_shown_early_evades_neither_a_ban_nor_the_policy_server() {
    let victim = Victim::new().await;
    let Victim { world, ada, room, .. } = &victim;
    let (member, accomplice, banned) =
        tokio::join!(Member::join(&victim), Member::join(&victim), Member::join(&victim));
    let policy = PolicyServer::new(world).await;
    policy.take_charge_of(room, ada).await;
    ada.post(&format!("/rooms/{room}/ban"), json!({ "user_id": banned.server.user() })).await.ok();

    push_orphan(&victim, &accomplice, "Hello").await;
    let hidden =
        [push_orphan(&victim, &banned, "Back").await, push_orphan(&victim, &member, "spam").await];
    ada.sees(room, &push_orphan(&victim, &member, "Honest").await.0).await;

    for (id, _) in hidden {
        ada.event(room, &id).await.refused(404, "M_NOT_FOUND");
    }
}

/// A sync wakes on the commit that shows such a message, and the room's status follows a moment later.
#[tokio::test(flavor = "multi_thread")]
async fn a_sync_has_every_early_message_while_another_users_removal_is_pending() {
    let victim = Victim::new().await;
    let Victim { server, ada, room, .. } = &victim;
    let (member, accomplice) = tokio::join!(Member::join(&victim), Member::join(&victim));
    let bob = server.user("bob").await;
    bob.join(room, server.name()).await;
    let levels = crate::joining::promote(ada, room, member.server.user().as_str()).await;
    let bobs_join = &ada.state(room).await[&("m.room.member".into(), bob.id.clone())];
    let kick = json!({
        "type": "m.room.member", "state_key": bob.id, "content": { "membership": "leave" },
        "auth_events": [member.join, levels, bobs_join], "prev_events": [invented_id()],
    });
    push(&member.server, server.name(), [event(&member.server, room, kick)]).await.ok();
    push_orphan(&victim, &member, "First").await;
    let (mut last, _) = push_orphan(&victim, &accomplice, "Hello").await;
    ada.sees(room, &last).await;

    let since = ada.token_now().await;
    let messages = Vec::from_iter((0..100).map(|n| {
        let fields = json!({
            "auth_events": [accomplice.join, accomplice.rules[0]], "prev_events": [last],
            "depth": 1001 + n, "content": { "body": n.to_string() },
        });
        let message = event(&accomplice.server, room, fields);
        last = message.0.clone();
        message
    }));
    let follow = async || {
        let (mut following, mut shown) = (ada.following(since.clone()), Vec::new());
        while !shown.contains(&last) {
            let sync = following.next().await;
            shown.extend(texts(&sync["rooms"]["join"][room]["timeline"]["events"], "/event_id"));
        }
        shown.len()
    };
    let speak = async {
        for message in messages {
            push(&accomplice.server, server.name(), [message]).await.ok();
        }
    };

    let followed = in_time("all have followed", join_all((0..8).map(|_| follow())));
    assert_eq!(tokio::join!(followed, speak).0, [100; 8]);
}
