//! The content repository.

pub(crate) mod previews;
mod remote;
mod thumbnails;
mod uploads;

use std::{fs, io::Cursor, path::Path};

use bytes::Bytes;
use http::{Method, Response};
use image::{DynamicImage, GenericImageView, ImageFormat};

use crate::harness::{Answer, Client, escape, in_time};

/// JSON that the server would rewrite if it took a file for JSON.
pub(crate) const AWKWARD_JSON: &[u8] = br#"{"$serde_json::private::RawValue":1}"#;

async fn send(client: &Client, method: Method, path: &str, kind: &str, bytes: &[u8]) -> Answer {
    let exchange = client.exchange(method, path, Some(kind), Bytes::copy_from_slice(bytes));
    Answer::parse(in_time("the upload is answered", exchange).await.unwrap()).unwrap()
}

pub(crate) async fn try_upload(client: &Client, name: &str, kind: &str, bytes: &[u8]) -> Answer {
    let path = format!("/_matrix/media/v3/upload?filename={}", escape(name));
    send(client, Method::POST, &path, kind, bytes).await
}

/// Returns the file's URI without `mxc://`.
pub(crate) async fn upload(client: &Client, name: &str, kind: &str, bytes: &[u8]) -> String {
    without_scheme(try_upload(client, name, kind, bytes).await)
}

fn without_scheme(answer: Answer) -> String {
    answer.text("content_uri").strip_prefix("mxc://").unwrap().to_owned()
}

pub(crate) fn download_path(uri: &str) -> String {
    format!("/_matrix/client/v1/media/download/{uri}")
}

pub(crate) fn thumbnail_path(uri: &str, (width, height): (u32, u32), method: &str) -> String {
    format!(
        "/_matrix/client/v1/media/thumbnail/{uri}?width={width}&height={height}&method={method}"
    )
}

async fn fetch(client: &Client, path: &str) -> Response<Bytes> {
    let exchange = client.exchange(Method::GET, path, None, Bytes::new());
    let response = in_time("the download is answered", exchange).await.unwrap();
    assert_eq!(response.status(), 200, "{path}: {:?}", response.body());
    response
}

pub(crate) async fn download(client: &Client, uri: &str) -> Response<Bytes> {
    fetch(client, &download_path(uri)).await
}

/// Returns the thumbnail's width and height.
pub(crate) async fn thumbnail(
    client: &Client,
    uri: &str,
    size: (u32, u32),
    method: &str,
) -> (u32, u32) {
    let response = fetch(client, &thumbnail_path(uri, size, method)).await;
    let format = ImageFormat::from_mime_type(response.headers()["content-type"].to_str().unwrap());
    image::load_from_memory_with_format(response.body(), format.unwrap()).unwrap().dimensions()
}

pub(crate) fn picture(width: u32, height: u32, format: ImageFormat) -> Vec<u8> {
    let mut bytes = Cursor::new(Vec::new());
    DynamicImage::new_rgb8(width, height).write_to(&mut bytes, format).unwrap();
    bytes.into_inner()
}

pub(crate) fn noise(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rand::fill(&mut bytes[..]);
    bytes
}

/// The bytes of all the files in a folder and below it.
pub(crate) fn bytes_in(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| bytes_in(&entry.unwrap().path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}
