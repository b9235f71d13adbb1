//! What is read before anybody is authenticated: headers, the canonical form of a body, compressed
//! answers and refusals, and key documents.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    wade_net::fuzzing::parse(input);
    wade_keys::fuzzing::parse(input);
});
