//! Answers too large to hold in memory.

use std::{
    io::{self, BufWriter, IntoInnerError, Write},
    mem,
    sync::LazyLock,
    time::Duration,
};

use axum::{body::Body, response::Response};
use bytes::Bytes;
use flate2::{Compression, write::GzEncoder};
use futures_util::stream;
use http::{HeaderValue, header::CONTENT_ENCODING};
use tokio::{
    runtime::{self, Handle, Runtime},
    sync::mpsc,
    task::JoinHandle,
};
use wade_graph::escaping::Rewriter;

use crate::{
    Coding, Reply, Result,
    reply::{json_response, unescaped},
};

const CHUNK_BYTES: usize = 64 * 1024;
const CHUNKS_AHEAD: usize = 4;
/// Less than this leaves in a connection's first flight anyway.
const WORTH_COMPRESSING: usize = 14_000;

/// A reader who takes nothing for this long loses the answer, and we get the thread back.
const STALL_LIMIT: Duration = Duration::from_secs(60);

/// A runtime that is only a pool of threads. Producers wait for their readers, so in the server's
/// own small pool a few slow ones would stop everything else.
static PRODUCERS: LazyLock<Runtime> = LazyLock::new(|| {
    let mut pool = runtime::Builder::new_current_thread();
    pool.max_blocking_threads(256).thread_name("answer").build().expect("it opens no files")
});

type Produce = Box<dyn FnOnce(&mut dyn Write) -> io::Result<()> + Send>;

/// A JSON body written on a blocking thread, no faster than the caller reads it.
pub struct JsonStream(Source);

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
        Self(Source::Producer(Box::new(produce)))
    }

    /// For an answer that turned out to be short.
    pub fn whole(json: Vec<u8>) -> Self {
        Self(Source::Whole(unescaped(json)))
    }

    fn write_to(self, out: &mut dyn Write) -> io::Result<()> {
        match self.0 {
            Source::Producer(produce) => produce(out),
            Source::Whole(json) => json.chunks(CHUNK_BYTES).try_for_each(|c| out.write_all(c)),
        }
    }

    /// The same JSON as a part of something larger.
    pub fn between(self, before: &'static str, after: &'static str) -> Self {
        Self::verbatim(move |out| {
            out.write_all(before.as_bytes())?;
            self.write_to(out)?;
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
        let mut writer = ChunkWriter { chunk: Vec::new(), sender, timers: Handle::current() };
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
        let compressed = Self::verbatim(move |out| match coding {
            Coding::Zstd => self.through(zstd::Encoder::new(out, 1)?)?.do_finish(),
            Coding::Gzip => self.through(GzEncoder::new(out, Compression::fast()))?.try_finish(),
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
        let chunk = mem::take(&mut self.chunk).into();
        self.timers
            .block_on(self.sender.send_timeout(chunk, STALL_LIMIT))
            .map_err(|_| io::Error::new(io::ErrorKind::BrokenPipe, "the caller stopped reading"))
    }
}
