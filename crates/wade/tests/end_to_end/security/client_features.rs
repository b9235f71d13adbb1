//! What other servers can do with the features that are not about a room's events.

use std::time::Duration;

use futures_util::future::join_all;
use image::{
    DynamicImage, ImageEncoder, ImageFormat,
    codecs::png::{CompressionType, FilterType::NoFilter, PngEncoder},
};
use ruma::api::federation::space::get_hierarchy;
use serde_json::{Value, json};
use tokio::time::timeout;
use wade_limits::{encryption, media};

use super::{attacker::names, invites::tiny_objects};
use crate::{
    harness::{Dialler, Puppet, User, Victim, World, x_matrix},
    media::{picture, thumbnail, thumbnail_path, upload},
};

/// A transaction of a hundred messages to devices.
fn to_devices(from: &Puppet, messages: &Value) -> String {
    let edu = |_| {
        let (sender, id) = (from.user(), rand::random::<u64>().to_string());
        let content =
            json!({ "sender": sender, "type": "x", "message_id": id, "messages": messages });
        json!({ "edu_type": "m.direct_to_device", "content": content })
    };
    let edus = Vec::from_iter((0..100).map(edu));
    json!({ "origin": from.name(), "origin_server_ts": 0, "pdus": [], "edus": edus }).to_string()
}

#[tokio::test]
async fn strangers_cannot_keep_the_disk_busy_with_messages_to_every_device() {
    let victim = Victim::new().await;
    let Victim { world, server, .. } = &victim;
    let carol = server.user("carol").await;
    for _ in 0..7 {
        carol.on_another_device().await;
    }
    let messages = json!({ &carol.id: { "*": { "padding": "x".repeat(60_000) } } });
    let mut refusals = 0;
    let attack = async {
        for stranger in names(world, 4).await {
            let body = to_devices(&stranger, &messages);
            let answer = stranger.put(server.name(), "/_matrix/federation/v1/send/1", body).await;
            refusals += usize::from(answer.status == 429);
        }
    };
    victim.withstands(attack).await;
    assert_eq!(refusals, 4, "each would have had us write 48 MB");
}

#[tokio::test]
async fn strangers_who_keep_claiming_one_time_keys_get_a_few_and_hold_up_nobody() {
    let victim = Victim::new().await;
    let Victim { world, server, ada, .. } = &victim;
    let keys = Value::from_iter(
        (0..50).map(|n| (format!("signed_curve25519:{n}"), json!({ "key": "k" }))),
    );
    ada.post("/keys/upload", json!({ "one_time_keys": keys })).await.ok();
    let (strangers, dialler) = (names(world, 20).await, Dialler::new(world, server));
    let target = "/_matrix/federation/v1/user/keys/claim";
    let claim = json!({ "one_time_keys": { &ada.id: { &ada.device_id: "signed_curve25519" } } });
    let keep_claiming = async |n: usize| {
        let stranger = &strangers[n % strangers.len()].identity;
        let header = x_matrix(stranger, server.name(), "POST", target, Some(&claim));
        let mut wire = dialler.dial(n as u32 % 50).await.unwrap();
        loop {
            wire.request("POST", target, &header, &claim.to_string()).await;
            wire.answer().await.unwrap().ok();
        }
    };
    let flood = timeout(Duration::from_secs(3), join_all((0..400).map(keep_claiming)));
    victim.withstands(flood).await.unwrap_err();

    let counts = &ada.post("/keys/upload", json!({})).await.ok()["one_time_key_counts"];
    assert_eq!(counts["signed_curve25519"], 50 - encryption::CLAIMS_BY_STRANGERS.quota.each);
}

#[tokio::test]
async fn a_space_whose_children_are_full_of_tiny_objects_is_summarized_in_little_memory() {
    let victim = Victim::new().await;
    let Victim { world, server, bobs_server, ada, bob, .. } = &victim;
    let options = json!({ "preset": "public_chat", "creation_content": { "type": "m.space" } });
    let space = bob.create_room(options).await;
    ada.join(&space, bobs_server.name()).await;
    let content = json!({ "via": [bobs_server.name()], "junk": tiny_objects() });
    for n in 0..80 {
        bob.set_state(&space, &format!("m.space.child/!{n}:elsewhere.test"), content.clone()).await;
    }
    ada.sees(&space, &bob.say(&space, "Done").await).await;

    let (outsider, space) = (Puppet::new(world).await, space.parse().unwrap());
    let attack = outsider.ask(server.name(), get_hierarchy::v1::Request::new(space));
    let answer = victim.withstands(attack).await.ok();
    assert!(answer["room"]["children_state"][0]["content"]["via"].is_array());
}

/// A small file that decodes to nearly the most that we allow, and must then be turned on its side.
fn largest_png_on_its_side() -> Vec<u8> {
    let turn_right = b"MM\0*\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0\x06\0\0\0\0\0\0";
    let mut bytes = Vec::new();
    let mut encoder = PngEncoder::new_with_quality(&mut bytes, CompressionType::Fast, NoFilter);
    encoder.set_exif_metadata(turn_right.to_vec()).unwrap();
    let (width, height) = (media::DECODED_IMAGE_BYTES as u32 / 4 / 32_000, 31_900);
    DynamicImage::new_rgba8(width, height).write_with_encoder(encoder).unwrap();
    bytes
}

/// Formats whose decoders need much more than the image, with the size of a large photograph.
fn costly_to_decode() -> [Vec<u8>; 2] {
    let (mut webp, mut jpeg) = (picture(1, 1, ImageFormat::WebP), picture(1, 1, ImageFormat::Jpeg));
    webp[21..25].copy_from_slice(&(6999_u32 << 14 | 6999).to_le_bytes());
    let frame = jpeg.windows(2).position(|marker| marker == [0xff, 0xc0]).unwrap();
    let [progressive, [high, low]] = [[0xff, 0xc2], 7000_u16.to_be_bytes()];
    jpeg[frame..frame + 2].copy_from_slice(&progressive);
    jpeg[frame + 5..frame + 9].copy_from_slice(&[high, low, high, low]);
    [webp, jpeg]
}

#[tokio::test]
async fn thumbnails_of_small_files_that_decode_to_huge_images_share_one_budget() {
    let victim = Victim::new().await;
    let Victim { server, ada, bob, .. } = &victim;
    let (carol, bomb) = (server.user("carol").await, largest_png_on_its_side());
    let ask = async |user: &User| {
        let uri = upload(bob, "cat", "image/png", &bomb).await;
        thumbnail(user, &uri, (640, 640), "crop").await
    };
    let sizes = victim.withstands(async { tokio::join!(ask(ada), ask(&carol)) }).await;
    assert_eq!(sizes, ((640, 640), (640, 640)));

    for bomb in costly_to_decode() {
        let uri = upload(bob, "cat", "image/png", &bomb).await;
        ada.get(&thumbnail_path(&uri, (32, 32), "crop")).await.refused(413, "M_TOO_LARGE");
    }
}

#[tokio::test]
async fn a_huge_frame_on_a_canvas_of_one_pixel_is_not_decoded() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let chunk =
        |name: &[u8], data: &[u8]| [name, &(data.len() as u32).to_le_bytes(), data].concat();
    let frame = [&[0x10, 2, 0, 0x9d, 0x01, 0x2a, 0xff, 0x3f, 0xff, 0x3f][..], &[0; 100]].concat();
    let canvas = |flags: u8| chunk(b"VP8X", &[flags, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
    let animated = |inner: Vec<u8>| {
        let first = chunk(b"ANMF", &[vec![0; 16], inner].concat());
        [canvas(0x12), chunk(b"ANIM", &[0; 6]), first].concat()
    };
    for chunks in [
        [canvas(0), chunk(b"VP8 ", &frame)].concat(),
        animated(chunk(b"VP8 ", &frame)),
        animated([chunk(b"ALPH", &[0; 2]), chunk(b"JUNK", &frame)].concat()),
    ] {
        let file = chunk(b"RIFF", &[b"WEBP", &chunks[..]].concat());
        let uri = upload(&ada, "cat", "image/webp", &file).await;
        ada.get(&thumbnail_path(&uri, (32, 32), "crop")).await.refused(413, "M_TOO_LARGE");
    }
}
