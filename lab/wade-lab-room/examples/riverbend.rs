//! Writes the Riverbend room to standard output, for `wade import` or for timing the generator.
//!
//!     cargo run --release --example riverbend -- SERVERS [MESSAGES] > room.jsonl
//!
//! Given a number of messages it writes the whole history, and otherwise the short form.

use std::{env, error::Error, io, time::Instant};

use wade_lab_room::{Form, Room, RoomSpec};

fn main() -> Result<(), Box<dyn Error>> {
    let numbers = env::args().skip(1).map(|n| n.parse()).collect::<Result<Vec<usize>, _>>()?;
    let servers = (0..*numbers.first().ok_or("how many servers?")?)
        .map(|n| format!("127.1.{}.{}:8448", n / 250, n % 250 + 1).try_into())
        .collect::<Result<_, _>>()?;
    let mut spec = RoomSpec::riverbend(1, servers).graveyard();
    let mut form = Form::Short;
    if let Some(&messages) = numbers.get(1) {
        (spec.history_messages, form) = (messages, Form::Whole);
    }

    let began = Instant::now();
    let room = Room::generate(spec)?;
    eprintln!(
        "generated {} with {} heads in {:.1?}",
        room.id(),
        room.heads().len(),
        began.elapsed()
    );
    let began = Instant::now();
    room.write(form, io::stdout().lock())?;
    eprintln!("wrote it in {:.1?}", began.elapsed());
    Ok(())
}
