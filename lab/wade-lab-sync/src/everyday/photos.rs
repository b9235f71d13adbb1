//! Photographs, and their thumbnails.

use std::io::Cursor;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::Method;
use image::{RgbImage, codecs::jpeg::JpegEncoder};
use serde_json::Value;

use super::run::Run;

pub(super) async fn play(run: &mut Run) -> Result<()> {
    let unit = (run.scale as u32 * 1_000_000 / 12).isqrt();
    let shade = |x: u32, y: u32| {
        [x, y, x + y].map(|it| (it * 32 / unit) as u8 + rand::random_range(0..24)).into()
    };
    let mut photo = Cursor::new(Vec::new());
    RgbImage::from_fn(4 * unit, 3 * unit, shade)
        .write_with_encoder(JpegEncoder::new_with_quality(&mut photo, 90))?;
    // They differ after the picture's end, so that a server cannot keep one for all.
    let file = |nth: usize| Bytes::from([&photo.get_ref()[..], &nth.to_le_bytes()].concat());
    let (user, mut names) = (run.users(1).await?.remove(0), Vec::new());
    let get = async |path: String| user.raw(Method::GET, &path, ("text/plain", Bytes::new())).await;

    run.time("upload", 10, async |nth| {
        let answer = user.raw(Method::POST, "/media/v3/upload", ("image/jpeg", file(nth))).await?;
        let answer: Value = serde_json::from_slice(&answer)?;
        let name = answer["content_uri"].as_str().and_then(|uri| uri.strip_prefix("mxc://"));
        names.push(name.context("no URI")?.to_owned());
        Ok(())
    })
    .await;
    run.time("download", names.len(), async |nth| {
        ensure!(
            get(format!("/client/v1/media/download/{}", names[nth])).await? == file(nth),
            "it has changed"
        );
        Ok(())
    })
    .await;
    run.time("a first thumbnail", names.len(), async |nth| {
        let path =
            format!("/client/v1/media/thumbnail/{}?width=800&height=600&method=scale", names[nth]);
        ensure!(image::load_from_memory(&get(path).await?)?.width() == 800);
        Ok(())
    })
    .await;
    Ok(())
}
