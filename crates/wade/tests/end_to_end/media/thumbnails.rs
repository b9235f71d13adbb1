use image::ImageFormat::{Gif, Jpeg, Png, WebP};

use super::{picture, thumbnail, thumbnail_path, upload};
use crate::harness::World;

#[tokio::test]
async fn thumbnails_are_as_large_as_was_asked_and_never_larger_than_the_image() {
    let world = World::new();
    let (home, away) = tokio::join!(world.wade(), world.wade());
    let (ada, bob) = (home.user("ada").await, away.user("bob").await);
    for format in [Gif, Jpeg, Png, WebP] {
        let uri = upload(&ada, "picture", format.to_mime_type(), &picture(400, 200, format)).await;
        for user in [&ada, &bob] {
            assert_eq!(thumbnail(user, &uri, (40, 40), "crop").await, (96, 96));
            assert_eq!(thumbnail(user, &uri, (300, 200), "scale").await, (320, 160));
            assert_eq!(thumbnail(user, &uri, (9000, 9000), "scale").await, (400, 200));
        }
    }
}

#[tokio::test]
async fn an_image_bomb_is_refused_before_it_is_decoded() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let before = server.peak_memory_mib();
    // Each claims to be 30,000 pixels square.
    let (mut gif, mut jpeg) = (picture(1, 1, Gif), picture(1, 1, Jpeg));
    gif[6..10].copy_from_slice(&[0x30, 0x75, 0x30, 0x75]);
    let frame = jpeg.windows(2).position(|marker| marker == [0xff, 0xc0]).unwrap();
    jpeg[frame + 5..frame + 9].copy_from_slice(&[0x75, 0x30, 0x75, 0x30]);
    for bomb in [gif, jpeg] {
        let uri = upload(&ada, "bomb", "image/png", &bomb).await;
        ada.get(&thumbnail_path(&uri, (32, 32), "crop")).await.refused(413, "M_TOO_LARGE");
    }
    assert!(server.peak_memory_mib() < before + 50);

    for other in [&b"<svg/>"[..], &picture(64, 64, Png)[..50]] {
        let uri = upload(&ada, "other", "image/png", other).await;
        ada.get(&thumbnail_path(&uri, (32, 32), "crop")).await.refused(400, "M_UNKNOWN");
    }
}
