//! Sequences of events into the room engine, whose verdicts and states are compared with ruma's.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| wade_rooms::play_random_room(input));
