//! Another server's file: the multipart answer that it comes in, its labels, and its thumbnail.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| wade_media::fuzzing::parse(input));
