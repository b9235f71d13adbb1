use super::{copy_disk, go_back_to};
use crate::harness::{World, texts};

#[tokio::test]
async fn a_token_from_the_lost_future_is_never_let_into_the_new_stream() {
    let world = World::new();
    let mut server = world.wade().await;
    let ada = server.user("ada").await;
    let room = ada.create_public_room().await;
    let before_the_copy = ada.token_now().await;
    let copy = copy_disk(&world, &mut server).await;

    ada.say(&room, "Lost").await;
    let sync = ada.token_now().await;
    let page = ada.get(&format!("/rooms/{room}/messages?dir=b&limit=1")).await.text("end");
    go_back_to(&copy, &mut server).await;

    let said = ["One", "Two", "Three"];
    for text in said {
        for request in [
            format!("/sync?since={sync}"),
            format!("/rooms/{room}/messages?dir=f&from={page}"),
            format!("/rooms/{room}/messages?dir=b&to={sync}"),
            format!("/rooms/{room}/members?at={sync}"),
        ] {
            ada.get(&request).await.refused(400, "M_UNKNOWN_POS");
        }
        ada.say(&room, text).await;
        server.crash_and_restart().await;
    }

    let sync = ada.sync(Some(&before_the_copy)).await;
    assert_eq!(texts(&sync["rooms"]["join"][&room]["timeline"]["events"], "/content/body"), said);
}
