//! Names and chat for a room about open hardware, put together from short lists of real words.

use rand::{Rng, RngExt};

/// A display name is one word from each of these two lists, so that it is no real person's.
const MATERIALS: &[&str] = &[
    "amber", "brass", "cedar", "clay", "cobalt", "copper", "flint", "glass", "iron", "jade",
    "maple", "neon", "oak", "quartz", "slate", "steel", "tin", "zinc",
];
const WILDLIFE: &[&str] = &[
    "bee", "crane", "elk", "fern", "finch", "fox", "hare", "heron", "lark", "lynx", "moss", "moth",
    "newt", "otter", "owl", "reed", "seal", "wren",
];

const PROJECTS: &[&str] = &[
    "3D printer",
    "bench supply",
    "bike light",
    "e-paper clock",
    "FPGA board",
    "kiln controller",
    "laser cutter",
    "logic analyser",
    "LoRa node",
    "plotter",
    "reflow oven",
    "RISC-V board",
    "solar charger",
    "split keyboard",
    "synth",
    "weather station",
];
const PARTS: &[&str] = &[
    "ADC",
    "antenna",
    "battery",
    "bootloader",
    "crystal",
    "display",
    "encoder",
    "firmware",
    "fuse",
    "heatsink",
    "I2C bus",
    "MOSFET",
    "op-amp",
    "regulator",
    "relay",
    "sensor",
    "stepper",
    "USB port",
];
const SYMPTOMS: &[&str] =
    &["browns out", "drifts", "drops bytes", "hums", "is noisy", "resets", "runs hot", "stalls"];
const CONDITIONS: &[&str] =
    &["after an hour", "at 3.3 V", "at start-up", "in the cold", "on battery", "under load"];
const REMEDIES: &[&str] = &[
    "a bigger capacitor",
    "a ferrite bead",
    "a ground plane",
    "a pull-up",
    "a slower clock",
    "fresh solder",
    "more flux",
    "shorter leads",
];
const FILES: &[&str] =
    &["build notes", "enclosure", "Gerbers", "parts list", "schematic", "test results"];

/// One of the room's remarks, of about 40 bytes.
fn sentence(rng: &mut impl Rng) -> String {
    let [project, part, symptom, condition, remedy, file] =
        [PROJECTS, PARTS, SYMPTOMS, CONDITIONS, REMEDIES, FILES].map(|list| one_of(list, rng));
    let number = rng.random_range(2..100);
    match rng.random_range(0..12) {
        0 => format!("The {part} on my {project} {symptom} {condition}."),
        1 => format!("Has anyone tried {remedy} on the {part}?"),
        2 => format!("Try {remedy}."),
        3 => format!("I have uploaded the {file} for the {project}."),
        4 => format!("Which {part} did you use in the {project}?"),
        5 => format!("Thanks, {remedy} fixed it!"),
        6 => format!("Mine {symptom} too, but only {condition}."),
        7 => format!("The {project} now draws {number} mA {condition}."),
        8 => format!("See page {number} of the {part} datasheet."),
        9 => format!("Could somebody check my {file}?"),
        10 => format!("We are ordering {number} more {project} kits."),
        _ => format!("Nice work on the {project}!"),
    }
}

pub(crate) fn sentences(count: usize, rng: &mut impl Rng) -> String {
    Vec::from_iter((0..count).map(|_| sentence(rng))).join(" ")
}

pub(crate) fn display_name(rng: &mut impl Rng) -> String {
    format!("{} {}", one_of(MATERIALS, rng), one_of(WILDLIFE, rng))
}

pub(crate) fn nickname(rng: &mut impl Rng) -> &'static str {
    one_of(WILDLIFE, rng)
}

fn one_of(list: &[&'static str], rng: &mut impl Rng) -> &'static str {
    list[rng.random_range(..list.len())]
}
