//! A member can have its messages shown early, and pending for good, by citing invented parents.

use serde_json::json;

use super::attacker::{Member, Signed, invented_id, push};
use crate::harness::{PolicyServer, Victim};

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
