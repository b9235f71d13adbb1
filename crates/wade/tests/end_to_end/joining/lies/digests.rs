//! A lie that has passed its check is found later, by the digests in transactions.

use super::*;

/// The hub's accomplice confirms its lie, and the honest server is silent and so is not asked.
async fn a_lie_that_passed_its_check() -> (Scene, Server, Gate) {
    let mut scene = Scene::new(Speaks::Wade).await;
    let (accomplice, echo) = scene.world.gated_wade().await;
    let dan = accomplice.user("dan").await;
    dan.join(&scene.room, scene.hub.name()).await;
    promote(&scene.ada, &scene.room, &dan.id).await;
    converge(&dan, &scene.ada, &scene.room).await;
    let fay = scene.member_event(&format!("@fay:{}", scene.hub.name())).await;
    scene.lie(fay, Vec::new()).await;
    agree_to_anything(&echo);

    // The accomplice must know Bob by the time it is asked, or its seat goes to the honest server.
    scene.liar.hold("/state");
    scene.bob.join(&scene.room, scene.hub.name()).await;
    has_membership(&dan, &scene.room, &scene.bob, "join").await;
    scene.liar.release();
    scene.newcomer.logs(CHECKED).await;
    scene.newcomer.crash_and_restart().await;
    assert_ne!(scene.bob.state(&scene.room).await, scene.ada.state(&scene.room).await);
    (scene, accomplice, echo)
}

#[tokio::test]
async fn a_wrong_server_that_only_listens_is_repaired_by_the_digests_that_it_is_sent() {
    let (scene, ..) = &a_lie_that_passed_its_check().await;
    converge_speaking(&scene.cleo, scene).await;
    scene.newcomer.logs(MISMATCH).await;
}

#[tokio::test]
async fn a_wrong_server_that_only_speaks_is_repaired_by_the_answers_and_misleads_nobody() {
    let (scene, ..) = &a_lie_that_passed_its_check().await;
    converge_speaking(&scene.bob, scene).await;
    scene.honest.logs(MISMATCH).await;
    converge(&scene.cleo, &scene.ada, &scene.room).await;
}
