//! The answers that Wade reads with parsers of its own: whole states, lists of IDs, manifests,
//! chunks and gossip streams.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    wade_resync::fuzzing::parse(input);
    wade_delivery::gossip::fuzzing::parse(input);
});
