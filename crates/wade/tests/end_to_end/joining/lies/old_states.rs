//! The resident lies about a state that a page of a long history needs.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::*;

#[tokio::test]
async fn another_witness_is_asked_if_a_pages_state_rejects_the_events_of_that_page() {
    let world = World::new();
    let ((hub, liar), (honest, witness), newcomer, deep) = tokio::join!(
        world.gated(Speaks::PlainMatrix),
        world.gated(Speaks::PlainMatrix),
        world.wade(),
        Puppet::new(&world)
    );
    let ((ada, room), cleo, bob) =
        tokio::join!(public_room(&hub), honest.user("cleo"), newcomer.user("bob"));
    let join = {
        cleo.join(&room, hub.name()).await;
        json!(cleo.state(&room).await[&("m.room.member".into(), cleo.id.clone())])
    };
    promote(&ada, &room, &cleo.id).await;
    // The history is too long to fetch ahead, and its visibility has been set since the room's creation.
    let pen = Pen::of(&deep, &hub, &ada, &room).await.at_depth(5000);
    let parent = ada.say(&room, "Hello").await;
    push(&deep, &hub, &[pdu(&pen.message("Much later", &parent))]).await.ok();
    let setting = json!({ "history_visibility": "world_readable" });
    ada.set_state(&room, "m.room.history_visibility", setting).await;
    for _ in 0..150 {
        ada.say(&room, "And so on").await;
    }
    cleo.sees(&room, &ada.say(&room, "Your turn").await).await;
    ada.sees(&room, &cleo.say(&room, "Cleo was here").await).await;
    ada.say(&room, "So she was").await;
    witness.forbid(&["/backfill/"]);
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let has_lied = Arc::new(AtomicBool::new(false));
    let note = has_lied.clone();
    liar.falsify("/state_ids/", move |answer| {
        answer["pdu_ids"].as_array_mut().unwrap().retain(|id| *id != join);
        note.store(true, Relaxed);
    });

    let page = async || {
        let page = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=20")).await.ok();
        Some(page.to_string()).filter(|page| page.contains("Your turn"))
    };
    let page = eventually("a page of history comes", page).await;

    assert!(has_lied.load(Relaxed));
    assert!(page.contains("Cleo was here"), "the lie has hidden her message");
}
