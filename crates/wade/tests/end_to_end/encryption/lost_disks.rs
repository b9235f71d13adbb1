//! Peers do not keep devices that were lost with a disk.

use futures_util::future::join_all;
use serde_json::json;

use super::{Syncs, encrypted_room, key_of, query, upload_device_keys};
use crate::{
    disks::{copy_disk, go_back_to, keep_only_the_key},
    harness::{Server, User, World, eventually},
    joining::converge,
};

/// Ada's server holds a copy of the keys of Bob and Cleo, who are on another.
struct Scene {
    world: World,
    hub: Server,
    home: Server,
    room: String,
    ada: User,
    bob: User,
    cleo: User,
}

impl Scene {
    async fn new() -> Self {
        let world = World::new();
        let (hub, home) = tokio::join!(world.wade(), world.wade());
        let (ada, bob, cleo) = tokio::join!(hub.user("ada"), home.user("bob"), home.user("cleo"));
        let room = encrypted_room(&ada).await;
        for user in [&bob, &cleo] {
            upload_device_keys(user, "old").await;
            user.join(&room, hub.name()).await;
            converge(user, &ada, &room).await;
            assert_eq!(key_of(&ada, user).await.as_deref(), Some("old"));
        }
        Self { world, hub, home, room, ada, bob, cleo }
    }

    async fn ada_learns(&self, about: &User, key: Option<&str>) {
        let knows = async || (key_of(&self.ada, about).await.as_deref() == key).then_some(());
        eventually(&format!("Ada has {key:?} for {}", about.id), knows).await;
    }
}

#[tokio::test]
async fn after_an_old_disk_peers_drop_a_lost_device_at_the_first_sign_of_the_loss() {
    for is_an_event_lost in [true, false] {
        let mut scene = Scene::new().await;
        let copy = copy_disk(&scene.world, &mut scene.home).await;
        let phone = scene.cleo.on_another_device().await;
        upload_device_keys(&phone, "lost").await;
        scene.ada_learns(&phone, Some("lost")).await;
        let token = scene.bob.token_now().await;
        if is_an_event_lost {
            scene.ada.sees(&scene.room, &scene.bob.say(&scene.room, "Lost").await).await;
        }
        let mut syncs = Syncs::from_now(&scene.ada).await;

        go_back_to(&copy, &mut scene.home).await;
        if !is_an_event_lost {
            scene.bob.sync(Some(&token)).await;
        }

        syncs.until_listed("changed", &scene.cleo.id).await;
        scene.ada_learns(&phone, None).await;
        assert_eq!(key_of(&scene.ada, &scene.cleo).await.as_deref(), Some("old"));
    }
}

#[tokio::test]
async fn after_an_old_disk_our_clients_learn_of_a_peers_device_whose_update_was_lost() {
    let mut scene = Scene::new().await;
    let asleep_since = scene.cleo.token_now().await;
    let copy = copy_disk(&scene.world, &mut scene.home).await;
    let mut syncs = Syncs::from_now(&scene.bob).await;
    upload_device_keys(&scene.ada, "new").await;
    syncs.until_listed("changed", &scene.ada.id).await;
    assert_eq!(key_of(&scene.bob, &scene.ada).await.as_deref(), Some("new"));
    scene.bob.sees(&scene.room, &scene.ada.say(&scene.room, "All acknowledged").await).await;
    let lost_token = scene.bob.token_now().await;
    scene.hub.kill();

    go_back_to(&copy, &mut scene.home).await;
    scene.bob.sync(Some(&lost_token)).await;

    let is_told = async || {
        let sync = scene.cleo.sync(Some(&asleep_since)).await;
        sync["device_lists"]["changed"].as_array()?.contains(&json!(scene.ada.id)).then_some(())
    };
    eventually("Cleo is told to fetch Ada's devices", is_told).await;
}

#[tokio::test]
async fn without_any_sign_a_peer_drops_a_lost_device_as_soon_as_it_writes_to_it() {
    let mut scene = Scene::new().await;
    let copy = copy_disk(&scene.world, &mut scene.home).await;
    let phone = scene.cleo.on_another_device().await;
    upload_device_keys(&phone, "lost").await;
    scene.ada_learns(&phone, Some("lost")).await;
    scene.home.kill();
    let mut syncs = Syncs::from_now(&scene.ada).await;
    go_back_to(&copy, &mut scene.home).await;

    let messages = json!({ "messages": { &phone.id: { &phone.device_id: {} } } });
    scene.ada.put("/sendToDevice/m.room.encrypted/1", messages).await.ok();

    syncs.until_listed("changed", &scene.cleo.id).await;
    scene.ada_learns(&phone, None).await;
    assert_eq!(key_of(&scene.ada, &scene.cleo).await.as_deref(), Some("old"));
}

#[tokio::test]
async fn after_an_empty_disk_peers_learn_of_new_devices_and_of_users_who_have_none() {
    let mut scene = Scene::new().await;
    let dora = scene.home.user("dora").await;
    upload_device_keys(&dora, "old").await;
    dora.join(&scene.room, scene.hub.name()).await;
    converge(&dora, &scene.ada, &scene.room).await;
    scene.ada_learns(&dora, Some("old")).await;
    keep_only_the_key(scene.home.set("federation.rejoin_after_s", u16::MAX)).await;
    let (bob, cleo) = tokio::join!(scene.home.user("bob"), scene.home.user("cleo"));
    upload_device_keys(&cleo, "new").await;

    bob.join(&scene.room, scene.hub.name()).await;

    scene.ada_learns(&cleo, Some("new")).await;
    scene.ada_learns(&scene.cleo, None).await;
    scene.ada_learns(&dora, None).await;
    assert_eq!(query(&scene.ada, &dora).await["failures"], json!({}));
}

#[tokio::test]
async fn a_server_that_asked_in_the_lost_time_is_told_though_it_shares_only_a_large_unencrypted_room()
 {
    let world = World::new();
    let (hub, mut home) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = tokio::join!(hub.user("ada"), home.user("bob"));
    let room = ada.create_public_room().await;
    join_all((0..100).map(async |number| {
        let body =
            json!({ "username": format!("member{number}"), "auth": { "type": "m.login.dummy" } });
        let member = User::from_login(&hub.client(), hub.client().post("/register", body).await);
        member.join(&room, hub.name()).await
    }))
    .await;
    bob.join(&room, hub.name()).await;
    converge(&bob, &ada, &room).await;
    let copy = copy_disk(&world, &mut home).await;
    let phone = bob.on_another_device().await;
    upload_device_keys(&phone, "lost").await;
    assert_eq!(key_of(&ada, &phone).await.as_deref(), Some("lost"));
    let token = bob.token_now().await;

    go_back_to(&copy, &mut home).await;
    bob.sync(Some(&token)).await;

    let is_gone = async || key_of(&ada, &phone).await.is_none().then_some(());
    eventually("Ada's server has dropped the device", is_gone).await;
}
