//! The sealed text that a newcomer fetches while its resident fetches its key.

use std::sync::Arc;

use parking_lot::Mutex;

use super::{converge, public_room};
use crate::harness::{Dialler, Gate, Server, User, World};

const PRIMER: &str = ".primer/";
const TOPIC: &str = "Soldering, and $serde_json::private::RawValue~";

/// A room whose answer to a join is long.
async fn long_room(hub: &Server) -> (User, String) {
    let (ada, room) = public_room(hub).await;
    let mut levels = ada.content(&room, "m.room.power_levels").await.ok();
    for level in 0..60 {
        levels["events"]["org.example.tool"] = level.into();
        ada.set_state(&room, "m.room.power_levels", levels.clone()).await;
    }
    ada.set_topic(&room, TOPIC).await;
    (ada, room)
}

/// Keeps the successful answers to the requests that contain `pattern`.
fn answers(gate: &Gate, pattern: &str) -> Arc<Mutex<Vec<Vec<u8>>>> {
    let answers = Arc::<Mutex<Vec<_>>>::default();
    let kept = answers.clone();
    gate.tamper(pattern, move |answer| kept.lock().push(answer.clone()));
    answers
}

/// Says of each answer to `send_join` whether it was primed.
async fn join_with_a_primer(meddle: impl Fn(&Gate)) -> Vec<bool> {
    let world = World::new();
    let ((hub, gate), (newcomer, its_gate)) = tokio::join!(world.gated_wade(), world.gated_wade());
    let ((ada, room), bob) = tokio::join!(long_room(&hub), newcomer.user("bob"));
    let answers = answers(&gate, "/send_join/");
    meddle(&gate);
    gate.hold("/state");
    its_gate.hold("/key/v2/server");
    let mut wire = Dialler::new(&world, &hub).dial(0).await.unwrap();
    let prove = async {
        // An answer leans only on a primer that is ready, and this request waits for that.
        let asked = gate.is_asked(PRIMER).await;
        wire.send_head("GET", asked.trim_start_matches("GET "), &[]).await;
        wire.await_answer().await;
        its_gate.release();
    };

    tokio::join!(bob.join(&room, hub.name()), prove);

    assert_eq!(bob.content(&room, "m.room.topic").await.ok()["topic"], TOPIC);
    gate.stop_holding("/state");
    converge(&bob, &ada, &room).await;
    let answers = answers.lock();
    answers.iter().map(|it| it.starts_with(br#"{"org.riverbendcommons.primed""#)).collect()
}

#[tokio::test]
async fn a_cold_server_joins_with_one_answer_that_leans_on_its_primer() {
    assert_eq!(join_with_a_primer(|_| {}).await, [true]);
}

#[tokio::test]
async fn a_join_is_sent_again_if_its_primer_is_refused_spoiled_or_held_up() {
    let again = [true, false];
    assert_eq!(join_with_a_primer(|gate| gate.forbid(&[PRIMER])).await, again);
    assert_eq!(
        join_with_a_primer(|gate| gate.tamper(PRIMER, |sealed| sealed.reverse())).await,
        again
    );
    assert_eq!(join_with_a_primer(|gate| gate.hold(PRIMER)).await, again);
}

#[tokio::test]
async fn a_server_that_cannot_prove_its_name_gets_nothing_that_it_can_read() {
    let world = World::new();
    let ((hub, gate), (impostor, its_gate)) = tokio::join!(world.gated_wade(), world.gated_wade());
    let ((_, room), bob) = tokio::join!(long_room(&hub), impostor.user("bob"));
    let (primers, welcomes) = (answers(&gate, PRIMER), answers(&gate, "/send_join/"));
    its_gate.tamper("/key/v2/server", |document| *document = b"{}".into());
    gate.hold("/send_join/");
    let release = async {
        impostor.logs("the primer").await;
        gate.release();
    };

    let (outcome, ()) = tokio::join!(bob.try_join(&room, hub.name()), release);

    assert_ne!(outcome.status, 200);
    assert!(welcomes.lock().is_empty());
    for sealed in primers.lock().iter() {
        assert!(zstd::decode_all(&sealed[..]).is_err());
        assert!(!String::from_utf8_lossy(sealed).contains("Soldering"));
    }
}
