//! This crate's parsers, for the fuzzer.

use ruma::room_id;
use wade_graph::{EventHash, RoomVersion};
use wade_protocol::digest::Landmark;

use crate::{large_answer::Index, peer_client::StateIdsAnswer, snapshot::chunk};

/// Gives `input` to each of them.
#[allow(clippy::unwrap_used, reason = "a panic is how the fuzzer is told")]
pub fn parse(input: &[u8]) {
    if let Ok(index) = Index::of(input) {
        index.keys();
    }
    if let Ok(StateIdsAnswer { manifest: Some(manifest), .. }) = StateIdsAnswer::read(input) {
        manifest.subtrees();
    }
    str::from_utf8(input).ok().and_then(Landmark::in_query);

    // As a whole chunk, and as the records inside one, which no fuzzer would guess in zstd.
    let compressed = zstd::bulk::compress(input, 1).unwrap();
    let (signature, no_keys, ids) = (vec![0; 64], [0_u8; 0], vec![EventHash([1; 32]); 4]);
    let wrapped = postcard::to_extend(&(&no_keys[..], ids, &compressed[..]), signature).unwrap();
    for mut reader in [input, &wrapped].into_iter().filter_map(chunk::open) {
        while reader.has_more() && reader.next(RoomVersion::V11, room_id!("!room:hub")).is_some() {}
    }
}
