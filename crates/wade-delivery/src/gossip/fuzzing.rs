//! The parser of gossip streams, for the fuzzer.

use super::wire::Reader;

/// Reads `input` as a stream, which must say the same however it is cut into chunks.
pub fn parse(input: &[u8]) {
    let read = |size: usize| -> Option<Vec<u8>> {
        let (mut reader, mut said) = (Reader::default(), Vec::new());
        for chunk in input.chunks(size) {
            reader.feed(chunk).ok()?.iter().for_each(|message| message.write(&mut said));
        }
        Some(said)
    };
    assert_eq!(read(3), read(usize::MAX));
}
