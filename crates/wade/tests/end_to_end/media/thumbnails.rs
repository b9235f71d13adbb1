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

/// A grey progressive JPEG of 6,000 by 4,000, whose brightness has `blocks` by `blocks` samples for
/// each one of its colour.
fn progressive_photograph(blocks: u8) -> Vec<u8> {
    let segment = |marker, data: &[u8]| [&[0xff, marker, 0, data.len() as u8 + 2], data].concat();
    let per_unit = usize::from(blocks * blocks);
    [
        vec![0xff, 0xd8],
        segment(0xdb, &[&[0][..], &[1; 64]].concat()),
        segment(0xc2, &[8, 0x0f, 0xa0, 0x17, 0x70, 3, 1, blocks * 17, 0, 2, 17, 0, 3, 17, 0]),
        // The only code is one bit long, and says that a block is as bright as the last.
        segment(0xc4, &[&[0, 1][..], &[0; 16]].concat()),
        segment(0xda, &[3, 1, 0, 2, 0, 3, 0, 0, 0, 0]),
        vec![0; (6000 * 4000 / 64 / per_unit * (per_unit + 2)).div_ceil(8)],
        vec![0xff, 0xd9],
    ]
    .concat()
}

#[tokio::test]
async fn a_progressive_photograph_gets_a_thumbnail_if_decoding_it_fits_in_the_limit() {
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let usual = upload(&ada, "usual.jpg", "image/jpeg", &progressive_photograph(2)).await;
    let rich = upload(&ada, "rich.jpg", "image/jpeg", &progressive_photograph(1)).await;
    let before = server.memory_mib();

    assert_eq!(thumbnail(&ada, &usual, (96, 96), "scale").await, (96, 64));
    ada.get(&thumbnail_path(&rich, (96, 96), "scale")).await.refused(413, "M_TOO_LARGE");

    let used = server.peak_memory_mib() - before;
    assert!(used < 160, "{used} MiB");
}

#[tokio::test]
async fn an_extended_jpeg_of_24_megapixels_gets_a_thumbnail() {
    let segment = |marker, data: &[u8]| [&[0xff, marker, 0, data.len() as u8 + 2], data].concat();
    let photograph = [
        vec![0xff, 0xd8],
        segment(0xdb, &[&[0][..], &[1; 64]].concat()),
        segment(0xc1, &[8, 0x0f, 0xa0, 0x17, 0x70, 3, 1, 17, 0, 2, 17, 0, 3, 17, 0]),
        segment(0xc4, &[&[0, 1][..], &[0; 16]].concat()),
        segment(0xc4, &[&[16, 1][..], &[0; 16]].concat()),
        segment(0xda, &[3, 1, 0, 2, 0, 3, 0, 0, 63, 0]),
        vec![0; 6000 * 4000 / 64 * 6 / 8],
        vec![0xff, 0xd9],
    ];
    let server = World::new().wade().await;
    let ada = server.user("ada").await;
    let uri = upload(&ada, "coarse.jpg", "image/jpeg", &photograph.concat()).await;
    let before = server.memory_mib();

    assert_eq!(thumbnail(&ada, &uri, (96, 96), "scale").await, (96, 64));

    let used = server.peak_memory_mib() - before;
    assert!(used < 160, "{used} MiB");
}
