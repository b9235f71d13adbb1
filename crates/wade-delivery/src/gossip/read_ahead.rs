//! Reading on in a stream while its last chunk waits for keys.
//!
//! A chunk has a tick's events and a key takes three round trips, so a reader that waited for each
//! chunk by itself would fall ever further behind in a room of many strangers (journal/gossip.md).

use std::{mem, pin::pin};

use bytes::Bytes;
use futures_util::{Stream, StreamExt};

/// About a second of the peak. Beyond it the neighbour has to wait.
pub(super) const MAX_BYTES: usize = 384 << 10;

pub(super) struct ReadAhead<S, E> {
    stream: S,
    bytes: Vec<u8>,
    /// How the stream ended, which is told after the bytes before that.
    end: Option<Result<(), E>>,
}

impl<S: Stream<Item = Result<Bytes, E>> + Unpin, E> ReadAhead<S, E> {
    pub(super) fn new(stream: S) -> Self {
        Self { stream, bytes: Vec::new(), end: None }
    }

    /// All that was read ahead, or else the next chunk. `None` at the stream's end.
    pub(super) async fn chunk(&mut self) -> Result<Option<Bytes>, E> {
        if !self.bytes.is_empty() {
            return Ok(Some(mem::take(&mut self.bytes).into()));
        }
        match self.end.take() {
            Some(end) => end.map(|()| None),
            None => self.stream.next().await.transpose(),
        }
    }

    /// Reads on until `work` is done.
    pub(super) async fn during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        while self.end.is_none() && self.bytes.len() < MAX_BYTES {
            tokio::select! {
                biased;
                done = &mut work => return done,
                next = self.stream.next() => match next.transpose() {
                    Ok(Some(chunk)) => self.bytes.extend_from_slice(&chunk),
                    end => self.end = Some(end.map(drop)),
                },
            }
        }
        work.await
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::stream;
    use tokio::time::sleep;

    use super::*;

    const KEY_WAIT: Duration = Duration::from_millis(250);

    #[tokio::test(start_paused = true)]
    async fn what_comes_during_a_wait_is_one_chunk_and_a_failure_comes_after_it() {
        let mut ahead = ReadAhead::new(stream::iter([Ok("a".into()), Ok("b".into()), Err("cut")]));
        ahead.during(sleep(KEY_WAIT)).await;
        assert_eq!(ahead.chunk().await, Ok(Some("ab".into())));
        ahead.during(sleep(KEY_WAIT)).await;
        assert_eq!(ahead.chunk().await, Err("cut"));
    }

    #[tokio::test(start_paused = true)]
    async fn a_neighbour_cannot_have_more_than_the_bound_read_ahead() {
        let mut ahead = ReadAhead::new(stream::repeat(Ok::<_, ()>(Bytes::from(vec![0; 1024]))));
        ahead.during(sleep(KEY_WAIT)).await;
        assert_eq!(ahead.chunk().await.unwrap().unwrap().len(), MAX_BYTES);
    }
}
