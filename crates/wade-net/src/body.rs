//! Reading an answer's body, decompressed and no larger than the caller allows. JSON is
//! [escaped](wade_graph::escaping) on the way.

use std::{
    io::{self, Write},
    time::Duration,
};

use bytes::Bytes;
use flate2::write::GzDecoder;
use http::{
    HeaderMap, Response,
    header::{CONTENT_ENCODING, CONTENT_TYPE},
};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use tokio::time;
use wade_graph::escaping::Rewriter;
use zstd::stream::{
    raw::{self, DParameter},
    zio,
};

use crate::Error;

/// How much of a spooled body must arrive within each stall timeout. Counting any byte as progress
/// would let a peer trickle for ever.
pub(crate) const SPOOL_STEP: usize = 256 * 1024;

/// The most memory that a zstd body may ask for: 8 MiB (RFC 9659).
const MAX_WINDOW_LOG: u32 = 23;

/// Tells `grew_to` how many bytes are in memory, after each chunk.
pub(crate) async fn read(
    response: Response<Incoming>,
    max_bytes: u64,
    mut grew_to: impl FnMut(usize),
) -> Result<Response<Bytes>, Error> {
    let (head, mut body) = response.into_parts();
    let mut decoder = Decoder::new(&head.headers, Vec::new(), max_bytes)?;
    while let Some(chunk) = next_chunk(&mut body).await? {
        decoder.write(&chunk)?;
        grew_to(decoder.sink().len());
    }
    let mut body = decoder.finish()?;
    let kind = head.headers.get(CONTENT_TYPE);
    if kind.is_none_or(|kind| kind.as_bytes().starts_with(b"application/json")) {
        body = Rewriter::escaping().rewrite(body);
    }
    Ok(Response::from_parts(head, body.into()))
}

/// The start of a body, which may be all of it.
#[derive(Debug)]
pub struct BodyStart {
    pub bytes: Bytes,
    pub is_whole: bool,
}

/// Reads until the body ends, is over `max_bytes` or cannot be decompressed any further.
pub(crate) async fn read_start(
    response: Response<Incoming>,
    max_bytes: u64,
) -> Result<Response<BodyStart>, Error> {
    let (head, mut body) = response.into_parts();
    let mut decoder = Decoder::new(&head.headers, Vec::new(), max_bytes)?;
    let start = loop {
        let Some(chunk) = next_chunk(&mut body).await? else {
            break BodyStart { bytes: decoder.finish()?.into(), is_whole: true };
        };
        if decoder.write(&chunk).is_err() {
            break BodyStart { bytes: Bytes::copy_from_slice(decoder.sink()), is_whole: false };
        }
    };
    Ok(Response::from_parts(head, start))
}

/// The start of a body, with `at_least` so many bytes after any white space, or else all of it.
pub(crate) async fn first_bytes(
    response: Response<Incoming>,
    at_least: usize,
    max_bytes: u64,
) -> Result<Vec<u8>, Error> {
    let (head, mut body) = response.into_parts();
    let mut decoder = Decoder::new(&head.headers, Vec::new(), max_bytes)?;
    while let Some(chunk) = next_chunk(&mut body).await? {
        let written = decoder.write(&chunk);
        if decoder.sink().trim_ascii_start().len() >= at_least {
            return Ok(decoder.sink().clone());
        }
        written?;
    }
    decoder.finish()
}

/// Writes a JSON body to `sink`, on threads that may block.
pub(crate) async fn pour<W: Write + Send + 'static>(
    response: Response<Incoming>,
    sink: W,
    max_bytes: u64,
    stall: Duration,
    on_bytes: &(dyn Fn(usize) + Sync),
) -> Result<W, Error> {
    let (head, mut body) = response.into_parts();
    let mut decoder =
        Decoder::new(&head.headers, Rewriter::escaping().writing_to(sink), max_bytes)?;
    loop {
        let step = time::timeout(stall, next_step(&mut body, on_bytes))
            .await
            .or(Err(Error::TimedOut))??;
        if step.is_empty() {
            return Ok(blocking(|| decoder.finish()).await?.into_inner());
        }
        decoder = blocking(move || decoder.write(&step).map(|()| decoder)).await?;
    }
}

pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    wade_tasks::blocking(work).await.map_err(Error::local)?
}

async fn next_step(
    body: &mut Incoming,
    on_bytes: &(dyn Fn(usize) + Sync),
) -> Result<Vec<u8>, Error> {
    let mut step = Vec::new();
    while step.len() < SPOOL_STEP
        && let Some(chunk) = next_chunk(body).await?
    {
        on_bytes(chunk.len());
        step.extend_from_slice(&chunk);
    }
    Ok(step)
}

pub(crate) async fn next_chunk(body: &mut Incoming) -> Result<Option<Bytes>, Error> {
    let frame = body.frame().await.transpose().map_err(Error::interrupted)?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

/// Holds a body to its limit both before and after decompression.
pub(crate) struct Decoder<W: Write> {
    /// Counts the bytes as they arrive. A compressed body can go on for ever and expand to nothing.
    received: Capped<io::Sink>,
    coding: Coding<W>,
}

enum Coding<W: Write> {
    Identity(Capped<W>),
    Gzip(Box<GzDecoder<Capped<W>>>),
    Zstd(zio::Writer<Capped<W>, raw::Decoder<'static>>),
}

impl<W: Write> Decoder<W> {
    pub(crate) fn new(headers: &HeaderMap, sink: W, max_bytes: u64) -> Result<Self, Error> {
        let capped = Capped { sink, room: max_bytes };
        let coding = match headers.get(CONTENT_ENCODING).map(|value| value.as_bytes()) {
            None | Some(b"identity") => Ok(Coding::Identity(capped)),
            Some(b"gzip" | b"x-gzip") => Ok(Coding::Gzip(Box::new(GzDecoder::new(capped)))),
            Some(b"zstd") => {
                let mut zstd = raw::Decoder::new().map_err(Error::Local)?;
                zstd.set_parameter(DParameter::WindowLogMax(MAX_WINDOW_LOG))
                    .map_err(Error::Local)?;
                Ok(Coding::Zstd(zio::Writer::new(capped, zstd)))
            }
            Some(_) => Err(Error::bad_answer("unknown content encoding")),
        }?;
        Ok(Self { received: Capped { sink: io::sink(), room: max_bytes }, coding })
    }

    pub(crate) fn write(&mut self, chunk: &[u8]) -> Result<(), Error> {
        self.received.write_all(chunk).map_err(blame)?;
        match &mut self.coding {
            Coding::Identity(capped) => capped.write_all(chunk),
            Coding::Gzip(gzip) => gzip.write_all(chunk),
            Coding::Zstd(zstd) => zstd.write_all(chunk),
        }
        .map_err(blame)
    }

    fn sink(&self) -> &W {
        match &self.coding {
            Coding::Identity(capped) => &capped.sink,
            Coding::Gzip(gzip) => &gzip.get_ref().sink,
            Coding::Zstd(zstd) => &zstd.writer().sink,
        }
    }

    pub(crate) fn finish(self) -> Result<W, Error> {
        match self.coding {
            Coding::Identity(capped) => Ok(capped.sink),
            Coding::Gzip(gzip) => Ok(gzip.finish().map_err(blame)?.sink),
            Coding::Zstd(mut zstd) => {
                zstd.finish().map(|()| zstd.into_inner().0.sink).map_err(blame)
            }
        }
    }
}

/// Only the disk fails with an operating system's error; every other is the answer's fault.
fn blame(error: io::Error) -> Error {
    match error.raw_os_error() {
        Some(_) => Error::Local(error),
        None => Error::bad_answer(error),
    }
}

/// A writer that fails once it has been given too much.
struct Capped<W> {
    sink: W,
    room: u64,
}

impl<W: Write> Write for Capped<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let room = self.room.checked_sub(bytes.len() as u64);
        self.room = room.ok_or_else(|| io::Error::other(crate::error::TOO_LARGE))?;
        self.sink.write_all(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}
