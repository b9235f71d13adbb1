//! Hanging up on a long `/state_ids` once the state's own list has come.
//!
//! Synapse sends that first, and then an auth chain that is nearly as long and that we never read.

use std::{
    fs::File,
    io::{self, Seek, Write},
    sync::Arc,
    time::Duration,
};

use ruma::ServerName;
use tokio::{sync::Notify, task};
use wade_net::FederationRequest;
use wade_tasks::joined;

use super::LargeAnswers;
use crate::failure::{Failure, Result};

const OPENING: &[u8] = br#"{"pdu_ids":["#;
/// After a shorter list, the rest costs less than a new connection.
const WORTH_HANGING_UP: usize = 2 << 20;

impl LargeAnswers {
    /// [`Self::spool`] for an answer of which nothing is needed after a long list of `pdu_ids`.
    pub(crate) async fn spool_ids<T: Send + 'static>(
        &self,
        server: &ServerName,
        request: impl FederationRequest,
        first_byte: Duration,
        read: impl FnOnce(File) -> serde_json::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (answer, mut file) =
            (self.begin(server, request, first_byte).await?, self.new_file().await?);
        let sink = UpToFirstList::new(file.try_clone()?);
        let has_enough = sink.has_enough.clone();
        tokio::select! {
            biased;
            () = has_enough.notified() => {}
            poured = self.raced(answer, |answer| answer.pour(sink)) => {
                poured.map_err(Failure::at(server))?;
            }
        }
        file.rewind()?;
        joined(task::spawn_blocking(|| read(file)))
            .await
            .map_err(|why| Failure::bad_answer(server, why))
    }
}

/// Passes an answer on to `sink`, and closes its object early if it opens with a long list.
struct UpToFirstList<W> {
    sink: W,
    stage: Stage,
    has_enough: Arc<Notify>,
}

#[derive(Clone, Copy)]
enum Stage {
    /// So many bytes have passed, and they may be the start of such a list.
    Within(usize),
    PassingAll,
    Closed,
}

impl<W> UpToFirstList<W> {
    fn new(sink: W) -> Self {
        Self { sink, stage: Stage::Within(0), has_enough: Arc::default() }
    }
}

impl<W: Write> Write for UpToFirstList<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Stage::Within(passed) = self.stage {
            let opens_well = OPENING.iter().skip(passed).zip(bytes).all(|(a, b)| a == b);
            // No ID has a bracket. If some string has, what we close is no JSON and is refused.
            self.stage = match bytes.iter().position(|&byte| byte == b']') {
                None if opens_well => Stage::Within(passed + bytes.len()),
                Some(end) if opens_well && passed + end >= WORTH_HANGING_UP => {
                    self.sink.write_all(&bytes[..end])?;
                    self.sink.write_all(b"]}")?;
                    self.has_enough.notify_one();
                    Stage::Closed
                }
                _ => Stage::PassingAll,
            };
        }
        if !matches!(self.stage, Stage::Closed) {
            self.sink.write_all(bytes)?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.sink.flush()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// What is left of `answer`, and whether we hang up.
    fn passed(answer: &str, piece: usize) -> (String, bool) {
        let mut sink = UpToFirstList::new(Vec::new());
        answer.as_bytes().chunks(piece).for_each(|piece| sink.write_all(piece).unwrap());
        let hangs_up = sink.has_enough.notified().now_or_never().is_some();
        (String::from_utf8(sink.sink).unwrap(), hangs_up)
    }

    #[test]
    fn only_what_follows_a_long_first_list_of_the_state_is_left_unread() {
        let long = format!(r#"[{}"$z"]"#, r#""$a","#.repeat(WORTH_HANGING_UP / 5));
        for piece in [5, 4096, usize::MAX] {
            let first = format!(r#"{{"pdu_ids":{long},"auth_chain_ids":["$b"]}}"#);
            assert!(passed(&first, piece) == (format!(r#"{{"pdu_ids":{long}}}"#), true));

            let last = format!(r#"{{"auth_chain_ids":{long},"pdu_ids":{long}}}"#);
            let short = format!(r#"{{"pdu_ids":["$a"],"auth_chain_ids":{long}}}"#);
            let broken_off = first[..long.len()].to_owned();
            for whole in [last, short, broken_off] {
                assert!(passed(&whole, piece) == (whole, false));
            }
        }
    }
}
