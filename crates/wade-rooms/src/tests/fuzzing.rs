//! The random tests, with the fuzzer choosing the random numbers of each step.

#![allow(unused, reason = "the other tests are not compiled")]

mod arrival;
mod cases;
mod model;
mod oracle;
mod partial;
mod random;
mod server;
mod synapse;

use self::{cases::Case, partial::Peers};

/// The first byte chooses the test, and each later pair of bytes one of its steps.
pub fn play_random_room(input: &[u8]) {
    let Some((&first, choices)) = input.split_first() else { return };
    let case = Case::chosen(u64::from(first / 4), choices);
    match first % 4 {
        0 => arrival::arrive_in_any_order(&case),
        1 => partial::join_late(&case, 80, Peers::Supply),
        2 => partial::join_late(&case, 120, Peers::SupplyOrDeny),
        _ => partial::join_late(&case, 120, Peers::AreSlow),
    }
}
