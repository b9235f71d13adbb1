//! Our answers' part in the account of the [`Uplink`].

use std::{
    io::{self, Write},
    mem, thread,
};

use axum::{
    body::{Body, HttpBody},
    response::Response,
};
use futures_util::TryStreamExt;
use wade_net::Uplink;

/// How many bytes of JSON are one on the wire. At the uplink's pace they also take less than a core.
const COMPRESSION: usize = 3;
const STEP_BYTES: usize = 256 << 10;

/// Counts an answer as it leaves.
pub(crate) fn count_answer(uplink: Uplink, answer: Response) -> Response {
    match answer.body().size_hint().exact() {
        Some(bytes) => {
            uplink.note_message(bytes as usize);
            answer
        }
        None => answer.map(|body| {
            Body::from_stream(body.into_data_stream().inspect_ok(move |it| uplink.note(it.len())))
        }),
    }
}

/// For a whole state's JSON, which is written on a thread of its own.
pub(super) fn slow_down(out: &mut dyn Write, uplink: Uplink) -> impl Write {
    Paced { out, uplink, unbooked: 0 }
}

struct Paced<'a> {
    out: &'a mut dyn Write,
    uplink: Uplink,
    unbooked: usize,
}

impl Write for Paced<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unbooked >= STEP_BYTES {
            thread::sleep(self.uplink.book(mem::take(&mut self.unbooked) / COMPRESSION));
        }
        self.out.write(bytes).inspect(|written| self.unbooked += written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
