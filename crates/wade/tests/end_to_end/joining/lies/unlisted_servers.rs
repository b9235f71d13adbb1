//! A server that the resident left out of its list still hears the newcomer.

use super::*;

/// Returns once a member that the resident left out has heard the newcomer, whose state is still partial.
async fn an_unlisted_server_hears_the_newcomer(is_witness_listed: bool) -> Scene {
    let scene = Scene::new(Speaks::Wade).await;
    let unlisted = Puppet::new(&scene.world).await;
    unlisted.join(&scene.room, scene.hub.name()).await;
    converge(&scene.cleo, &scene.ada, &scene.room).await;
    scene.ada.say(&scene.room, "Nothing to see").await;
    let listed = json!(Vec::from_iter(is_witness_listed.then(|| scene.honest.name())));
    scene.liar.falsify("/send_join/", move |answer| answer["servers_in_room"] = listed.clone());
    [&scene.liar, &scene.witness].into_iter().for_each(|gate| gate.hold("/state"));

    scene.bob.join(&scene.room, &format!("{}&via={}", scene.hub.name(), scene.honest.name())).await;
    scene.bob.say(&scene.room, "Hello").await;

    unlisted.is_pushed(|event| event["content"]["body"] == "Hello").await;
    assert!(!scene.newcomer.log().contains("the room has full state"));
    scene
}

/// By repair, after a minute: a witness that is left out too looks like a banned server that lists an accomplice.
#[tokio::test]
async fn a_server_that_the_resident_did_not_list_hears_the_newcomer_during_partial_state() {
    an_unlisted_server_hears_the_newcomer(false).await;
}

#[tokio::test]
async fn a_listed_witness_tells_the_newcomer_of_that_server() {
    let scene = an_unlisted_server_hears_the_newcomer(true).await;
    scene.newcomer.logs("a witness knows more servers").await;
}
