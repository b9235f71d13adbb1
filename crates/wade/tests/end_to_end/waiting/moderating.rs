//! A newcomer's user does not wait for full state to invite or remove somebody.

use std::time::Duration;

use crate::{
    harness::{Speaks, World},
    joining::{converge, has_membership, is_partial, promote, public_room},
};

#[tokio::test]
async fn members_who_were_omitted_or_joined_later_are_banned_and_kicked_during_partial_state() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    let (spammer, bore, banned, raider) =
        tokio::join!(hub.user("sam"), hub.user("boris"), hub.user("ben"), hub.user("ray"));
    for user in [&spammer, &bore, &banned] {
        user.join(&room, hub.name()).await;
    }
    ada.act(&room, "ban", &banned).await.ok();
    promote(&ada, &room, &bob.id).await;
    ada.say(&room, "Welcome").await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;
    raider.join(&room, hub.name()).await;
    bob.sees(&room, &raider.say(&room, "Spam").await).await;

    for (action, target, result) in
        [("ban", &spammer, "ban"), ("kick", &bore, "leave"), ("ban", &raider, "ban")]
    {
        bob.act(&room, action, target).await.ok();
        has_membership(&ada, &room, target, result).await;
    }
    for friend in [hub.user("fred").await, newcomer.user("fay").await] {
        bob.act(&room, "invite", &friend).await.ok();
        has_membership(&ada, &room, &friend, "invite").await;
    }
    // That would be an unban.
    bob.act(&room, "kick", &banned).await.refused(403, "M_FORBIDDEN");

    assert!(is_partial(&bob, &room).await);
    gate.release();
    converge(&bob, &ada, &room).await;
    has_membership(&bob, &room, &spammer, "ban").await;
}

#[tokio::test]
#[should_panic(expected = "known issue: through a plain resident a ban waits for full state")]
async fn an_omitted_member_is_banned_at_once_through_a_plain_resident_too() {
    let world = World::new();
    let ((hub, gate), newcomer) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), bob, spammer) =
        tokio::join!(public_room(&hub), newcomer.user("bob"), hub.user("sam"));
    spammer.join(&room, hub.name()).await;
    promote(&ada, &room, &bob.id).await;
    gate.hold("/state");
    bob.join(&room, hub.name()).await;

    let ban = tokio::time::timeout(Duration::from_secs(6), bob.act(&room, "ban", &spammer)).await;

    ban.expect("known issue: through a plain resident a ban waits for full state").ok();
}
