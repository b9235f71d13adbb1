//! An invite ends though its own server sends no event that ends it.

use std::collections::HashSet;

use super::{has_membership, public_room};
use crate::harness::{Speaks, World, eventually};

#[tokio::test]
async fn a_ban_ends_an_invite_once_the_inviters_server_answers_though_we_have_restarted() {
    let world = World::new();
    let plain = || world.gated(Speaks::PlainMatrix);
    let ((hub, _hubs_gate), (away, gate), mut home) = tokio::join!(plain(), plain(), world.wade());
    let ((ada, room), bob, cleo) =
        tokio::join!(public_room(&hub), away.user("bob"), home.user("cleo"));
    let other = ada.create_public_room().await;
    cleo.join(&other, hub.name()).await;
    super::promote(&ada, &room, &bob.id).await;
    bob.join(&room, hub.name()).await;
    super::converge(&ada, &bob, &room).await;
    bob.act(&room, "invite", &cleo).await.ok();
    // Once it is out, Bob's server passes no ban on.
    bob.leave(&room).await;
    has_membership(&ada, &room, &cleo, "invite").await;
    has_membership(&ada, &room, &bob, "leave").await;
    gate.hold("cleo");

    ada.act(&room, "ban", &cleo).await.ok();
    gate.is_asked("cleo").await;
    cleo.sees(&other, &ada.say(&other, "Sorry").await).await;
    let is_invited = async || cleo.sync(None).await["rooms"]["invite"].get(&room).is_some();
    assert!(is_invited().await);
    home.crash_and_restart().await;
    gate.release();

    eventually("the invite has ended", async || (!is_invited().await).then_some(())).await;
}

#[tokio::test]
async fn an_invite_whose_answer_was_lost_ends_whether_we_are_in_the_room_or_have_never_met() {
    for is_in_the_room in [true, false] {
        let world = World::new();
        let (hub, (home, gate)) = tokio::join!(world.wade(), world.gated_wade());
        let ((ada, room), bob, cleo) =
            tokio::join!(public_room(&hub), home.user("bob"), home.user("cleo"));
        if is_in_the_room {
            cleo.join(&room, hub.name()).await;
            super::converge(&ada, &cleo, &room).await;
        }
        gate.lose_answers("/invite/");

        assert_ne!(ada.act(&room, "invite", &bob).await.status, 200);

        let is_gone = async || bob.sync(None).await["rooms"]["invite"].get(&room).is_none();
        eventually("the invite has ended", async || is_gone().await.then_some(())).await;
    }
}

#[tokio::test]
async fn the_refusal_of_a_server_that_shuts_us_out_ends_no_invite() {
    let world = World::new();
    let ((hub, hubs_gate), (home, gate)) = tokio::join!(world.gated_wade(), world.gated_wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    let is_invited = async || bob.sync(None).await["rooms"]["invite"].get(&room).is_some();
    // The notice of the failure has us ask at once, as we do about a true invite after a minute.
    gate.lose_answers("/invite/");
    hubs_gate.forbid(&["/federation/"]);

    assert_ne!(ada.act(&room, "invite", &bob).await.status, 200);

    let asked = || hubs_gate.requests().iter().filter(|it| it.contains("/make_leave/")).count();
    let has_weighed_it = async || (asked() > 2 || !is_invited().await).then_some(());
    eventually("the refusal has been weighed", has_weighed_it).await;
    assert!(is_invited().await);
    hubs_gate.forbid(&[]);
    eventually("the invite has ended", async || (!is_invited().await).then_some(())).await;
}

#[tokio::test]
async fn the_refusal_of_a_server_with_partial_state_ends_no_invite() {
    let world = World::new();
    let ((hub, hubs_gate), (home, gate)) = tokio::join!(world.gated_wade(), world.gated_wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), home.user("bob"));
    let is_invited = async || bob.sync(None).await["rooms"]["invite"].get(&room).is_some();
    gate.lose_answers("/invite/");
    // So Synapse answers. It finds fault with a join's version before it looks at its state.
    hubs_gate.answer_some(|request| match request {
        it if it.contains("/make_leave/") => Some((403, r#"{"errcode":"M_FORBIDDEN"}"#)),
        it if it.contains("ver=12") => Some((404, r#"{"errcode":"M_NOT_FOUND"}"#)),
        _ => None,
    });

    assert_ne!(ada.act(&room, "invite", &bob).await.status, 200);

    let asked = || hubs_gate.requests().iter().filter(|it| it.contains("/make_leave/")).count();
    let has_weighed_it = async || (asked() > 2 || !is_invited().await).then_some(());
    eventually("the refusal has been weighed", has_weighed_it).await;
    assert!(is_invited().await);
    hubs_gate.release();
    eventually("the invite has ended", async || (!is_invited().await).then_some(())).await;
}

#[tokio::test]
async fn a_server_is_asked_about_its_open_invites_one_at_a_time() {
    const INVITES: usize = 20;
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    gate.hold("/make_leave/");
    let mut rooms = Vec::new();
    for _ in 0..INVITES {
        rooms.push(ada.create_public_room().await);
    }
    for room in &rooms {
        ada.act(room, "invite", &bob).await.ok();
    }
    let asked = || {
        HashSet::<_>::from_iter(
            gate.requests().into_iter().filter(|it| it.contains("/make_leave/")),
        )
        .len()
    };

    gate.is_asked("/make_leave/").await;
    // The second question waits until the first has been given up.
    eventually("a second invite is asked about", async || (asked() > 1).then_some(())).await;
    bob.join(&ada.create_public_room().await, hub.name()).await;

    assert!(gate.waiting().len() <= 2, "{:?}", gate.waiting());
    gate.release();
    eventually("each has been asked about", async || (asked() == INVITES).then_some(())).await;
}
