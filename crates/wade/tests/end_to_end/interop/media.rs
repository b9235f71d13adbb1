//! Files between Wade and Synapse, and previews of links in matrix-js-sdk.

use image::ImageFormat;
use serde_json::json;

use super::{
    person::{Library, Person},
    synapse::Synapse,
};
use crate::{
    harness::{User, World},
    media::{
        AWKWARD_JSON, download, noise, picture,
        previews::{LISTED, Site, previewing_server},
        thumbnail, upload,
    },
};

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn files_and_pictures_cross_in_both_directions() {
    let world = World::new();
    let (wade, (synapse, _gate)) = tokio::join!(world.wade(), Synapse::start(&world));
    let (ada, sam) = (wade.user("ada").await, User::register(synapse.client(), "sam").await);

    for (sender, reader) in [(&ada, &sam), (&sam, &ada)] {
        for bytes in [AWKWARD_JSON.to_vec(), noise(2 << 20)] {
            let answer =
                download(reader, &upload(sender, "☕", "application/json", &bytes).await).await;
            assert!(answer.body() == &bytes);
            assert!(answer.headers()["content-type"].as_bytes().starts_with(b"application/json"));
            assert!(answer.headers()["content-disposition"].as_bytes().ends_with(b"%E2%98%95"));
        }
        let uri =
            upload(sender, "cat.png", "image/png", &picture(400, 200, ImageFormat::Png)).await;
        assert_eq!(thumbnail(reader, &uri, (96, 96), "crop").await, (96, 96));
    }
}

#[tokio::test]
#[ignore = "run by `cargo xtask interop`"]
async fn js_sdk_gets_the_preview_of_a_link() {
    let world = World::new();
    let (server, site) = (previewing_server(&world).started().await, Site::start(LISTED).await);
    let mut ada = Person::new(&world, server.client(), "ada", Library::JsSdk).await;
    let preview = ada.does("preview", json!({ "url": site.url("/page") })).await;
    assert_eq!((&preview["og:title"], &preview["og:image:width"]), (&json!("Weirs"), &json!(300)));
}
