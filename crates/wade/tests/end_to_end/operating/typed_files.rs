//! Files as editors on other systems save them.

use std::{fs, path::Path};

use crate::harness::World;

fn with_mark(text: &str) -> Vec<u8> {
    format!("\u{feff}{}", text.replace('\n', "\r\n")).into_bytes()
}

fn in_utf_16(text: &str) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn save_again(file: &Path, encode: fn(&str) -> Vec<u8>) {
    fs::write(file, encode(&fs::read_to_string(file).unwrap())).unwrap();
}

#[tokio::test]
async fn a_signing_key_is_the_same_with_a_byte_order_mark() {
    for encode in [with_mark, in_utf_16] {
        let mut server = World::on_sqlite().wade().await;
        let key = server.data_dir().join("signing.key");
        let version = fs::read_to_string(&key).unwrap().split(' ').nth(1).unwrap().to_owned();
        server.kill();
        save_again(&key, encode);
        server.set("client.serve_federation", true).start().await;
        let keys = server.client().get("/_matrix/key/v2/server").await.ok();
        assert!(keys["verify_keys"][format!("ed25519:{version}")].is_object());
    }
}
