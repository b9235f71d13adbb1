//! Answers too large to hold in memory.

use std::{
    io::{self, BufWriter, ErrorKind, IntoInnerError, Write},
    mem,
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use axum::{body::Body, response::Response};
use bytes::Bytes;
use flate2::{Compression, write::GzEncoder};
use futures_util::stream;
use http::{HeaderValue, header::CONTENT_ENCODING};
use tokio::{
    runtime::{self, Handle, Runtime},
    sync::mpsc::{self, error::SendTimeoutError},
    task::JoinHandle,
};
use wade_graph::escaping::Rewriter;

use crate::{
    Coding, Reply, Result,
    reply::{json_response, unescaped},
};

const CHUNK_BYTES: usize = 64 * 1024;
const CHUNKS_AHEAD: usize = 2;
/// Less than this leaves in a connection's first flight anyway.
const WORTH_COMPRESSING: usize = 14_000;

/// A reader who takes nothing for this long loses the answer, and we get the thread back.
const STALL_LIMIT: Duration = Duration::from_secs(60);

/// How often a producer that waits for its reader considers giving up.
const RECONSIDER_EVERY: Duration = Duration::from_millis(100);

/// A runtime that is only a pool of threads. Producers wait for their readers, so in the server's
/// own small pool a few slow ones would stop everything else.
static PRODUCERS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut pool = runtime::Builder::new_current_thread();
    pool.max_blocking_threads(256).thread_name("answer").build().expect("it opens no files")
});

type Produce = Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send>;

/// A JSON body written on a blocking thread, no faster than the caller reads it.
pub struct JsonStream(Source, GiveUp);

/// How a streamed answer has fared so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub bytes_sent: u64,
    /// The time spent waiting for the reader.
    pub waited: Duration,
}

type GiveUp = Arc<dyn Fn(Progress) -> bool + Send + Sync>;

/// What a stream holds behind a chunk of `length` bytes that its reader has not taken.
pub(crate) fn queued_behind(length: usize) -> usize {
    CHUNKS_AHEAD * length.min(CHUNK_BYTES)
}

enum Source {
    Producer(Produce),
    Whole(Vec<u8>),
}

impl JsonStream {
    /// Writes fail once the caller has gone. The status is sent before `produce` ends, so its
    /// failure breaks the connection instead: a cut answer is never taken for a whole one.
    pub fn spawn(produce: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'static) -> Self {
        Self::verbatim(|out| {
            // The rewriter is cheap only on long chunks.
            let out = Rewriter::unescaping().writing_to(out);
            let mut out = BufWriter::with_capacity(CHUNK_BYTES, out);
            produce(&mut out)?;
            out.into_inner().map(drop).map_err(IntoInnerError::into_error)
        })
    }

    /// For bytes that are ready to leave.
    fn verbatim(produce: impl FnOnce(&mut dyn Write) -> io::Result<()> + Send + 'static) -> Self {
        Self(Source::Producer(Box::new(produce)), Arc::new(|_| false))
    }

    /// For an answer that turned out to be short.
    pub fn whole(json: Vec<u8>) -> Self {
        Self(Source::Whole(unescaped(json)), Arc::new(|_| false))
    }

    /// Asks `give_up` now and then while the reader keeps the producer waiting, and cuts the answer
    /// off if it says so.
    pub fn unless(self, give_up: impl Fn(Progress) -> bool + Send + Sync + 'static) -> Self {
        Self(self.0, Arc::new(give_up))
    }

    /// An answer that `produce` makes out of this one.
    fn wrapped(
        self,
        produce: impl FnOnce(Self, &mut dyn Write) -> io::Result<()> + Send + 'static,
    ) -> Self {
        let give_up = self.1.clone();
        Self(Source::Producer(Box::new(move |out| produce(self, out))), give_up)
    }

    fn write_to(self, out: &mut dyn Write) -> io::Result<()> {
        match self.0 {
            Source::Producer(produce) => produce(out),
            Source::Whole(json) => json.chunks(CHUNK_BYTES).try_for_each(|c| out.write_all(c)),
        }
    }

    /// The same JSON as a part of something larger.
    pub fn between(self, before: &'static str, after: &'static str) -> Self {
        self.wrapped(move |inner, out| {
            out.write_all(before.as_bytes())?;
            inner.write_to(out)?;
            out.write_all(after.as_bytes())
        })
    }

    fn through<W: Write>(self, encoder: W) -> io::Result<W> {
        let mut buffered = BufWriter::with_capacity(CHUNK_BYTES, encoder);
        self.write_to(&mut buffered)?;
        buffered.into_inner().map_err(IntoInnerError::into_error)
    }
}

impl Reply for JsonStream {
    fn render(self) -> Result<Response> {
        if let Source::Whole(json) = self.0 {
            return Ok(json_response(json.into()));
        }
        let (sender, chunks) = mpsc::channel(CHUNKS_AHEAD);
        let mut writer = ChunkWriter {
            chunk: Vec::new(),
            sender,
            timers: Handle::current(),
            progress: Progress::default(),
            give_up: self.1.clone(),
        };
        let producer = PRODUCERS.spawn_blocking(move || {
            self.write_to(&mut writer)?;
            writer.flush()
        });
        let body = stream::try_unfold(Running { chunks, producer }, Running::next);
        Ok(json_response(Body::from_stream(body)))
    }

    fn render_compressed(self, coding: Coding) -> Result<Response> {
        if matches!(&self.0, Source::Whole(json) if json.len() < WORTH_COMPRESSING) {
            return self.render();
        }
        let compressed = self.wrapped(move |json, out| match coding {
            Coding::Zstd => json.through(zstd::Encoder::new(out, 1)?)?.do_finish(),
            Coding::Gzip => json.through(GzEncoder::new(out, Compression::fast()))?.try_finish(),
        });
        let mut response = compressed.render()?;
        response.headers_mut().insert(CONTENT_ENCODING, HeaderValue::from_static(coding.name()));
        Ok(response)
    }
}

struct Running {
    chunks: mpsc::Receiver<Bytes>,
    producer: JoinHandle<io::Result<()>>,
}

impl Running {
    async fn next(mut self) -> io::Result<Option<(Bytes, Self)>> {
        if let Some(chunk) = self.chunks.recv().await {
            return Ok(Some((chunk, self)));
        }
        self.producer.await?.inspect_err(|error| tracing::warn!("cut an answer short: {error}"))?;
        Ok(None)
    }
}

struct ChunkWriter {
    chunk: Vec<u8>,
    sender: mpsc::Sender<Bytes>,
    timers: Handle,
    progress: Progress,
    give_up: GiveUp,
}

impl Write for ChunkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.chunk.len() + bytes.len() > CHUNK_BYTES {
            self.flush()?;
            self.chunk.reserve(CHUNK_BYTES);
        }
        self.chunk.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.chunk.is_empty() {
            return Ok(());
        }
        let (mut chunk, began) = (Bytes::from(mem::take(&mut self.chunk)), Instant::now());
        let (length, waited_before) = (chunk.len() as u64, self.progress.waited);
        loop {
            let outcome = self.timers.block_on(self.sender.send_timeout(chunk, RECONSIDER_EVERY));
            self.progress.waited = waited_before + began.elapsed();
            let gives_up = began.elapsed() >= STALL_LIMIT || (self.give_up)(self.progress);
            match outcome {
                Ok(()) if !gives_up => break,
                Err(SendTimeoutError::Timeout(unsent)) if !gives_up => chunk = unsent,
                _ => {
                    return Err(io::Error::new(
                        ErrorKind::BrokenPipe,
                        "the caller stopped reading",
                    ));
                }
            }
        }
        self.progress.bytes_sent += length;
        Ok(())
    }
}
