use super::public_room;
use crate::harness::{World, eventually};

#[tokio::test]
async fn a_join_that_the_resident_took_is_finished_after_a_crash() {
    tokio::join!(a_crash_during_a_join(true), a_crash_during_a_join(false));
}

async fn a_crash_during_a_join(is_before_the_answer: bool) {
    let world = World::new();
    let ((hub, gate), mut home) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, room) = public_room(&hub).await;
    let bob = home.user("bob").await;

    // An answer that has come waits for the hub's key, though for less than a second.
    gate.hold("/_matrix/key/");
    if is_before_the_answer {
        gate.hold_answers("/send_join/");
    }
    let member = format!("m.room.member/{}", bob.id);
    let is_in = async || (ada.content(&room, &member).await.status == 200).then_some(());
    tokio::select! {
        answer = bob.try_join(&room, hub.name()) => {
            assert!(!is_before_the_answer, "it was not held up: {answer:?}");
            answer.ok();
        }
        () = eventually("the room counts Bob in", is_in) => home.kill(),
    }
    home.kill();
    ada.say(&room, "Welcome").await;
    gate.release();
    home.start().await;

    bob.sync_until("Bob is in", |sync| sync["rooms"]["join"].get(&room).cloned()).await;
    assert_eq!(bob.state(&room).await, ada.state(&room).await);
    assert_eq!(bob.history(&room).await, ["Welcome"]);
}

#[tokio::test]
async fn a_join_that_the_resident_took_is_finished_though_its_answer_was_lost() {
    let world = World::new();
    let ((hub, gate), home) = tokio::join!(world.gated_wade(), world.wade());
    let (ada, room) = public_room(&hub).await;
    let bob = home.user("bob").await;

    gate.lose_answers("/send_join/");
    assert_ne!(bob.try_join(&room, hub.name()).await.status, 200);
    ada.say(&room, "Welcome").await;
    gate.release();

    bob.sync_until("Bob is in", |sync| sync["rooms"]["join"].get(&room).cloned()).await;
    assert_eq!(bob.state(&room).await, ada.state(&room).await);
    assert_eq!(bob.history(&room).await, ["Welcome"]);
}
