//! What a stream says, as server-sent events: the one kind of endless answer that proxies pass on.

use ruma::{OwnedEventId, OwnedServerName};
use wade_graph::MAX_PDU_BYTES;
use wade_rooms::LogIndex;

/// Keeps proxies, and the reader, from giving up on a quiet stream.
pub(super) const HEARTBEAT: &[u8] = b":\n\n";

const MAX_LINE_BYTES: usize = 2 * MAX_PDU_BYTES;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Message<'a> {
    /// What follows builds on these. It opens a stream, and takes the place of any backlog.
    Heads(Vec<OwnedEventId>),
    /// Where in the writer's log the backlog begins that the next heads stand for.
    Skipped(LogIndex),
    Pdu(&'a str),
    /// An event is on its way that was signed by a server whose keys the writer did not have.
    Stranger(OwnedServerName),
}

#[derive(Debug, thiserror::Error)]
#[error("its stream is malformed")]
pub(super) struct Garbled;

impl<'a> Message<'a> {
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        let mut line = |kind: &str, rest: &str| {
            ["data: ", kind, " ", rest, "\n\n"].iter().for_each(|part| out.extend(part.as_bytes()));
        };
        match self {
            Self::Heads(heads) => line("heads", &heads.join(" ")),
            Self::Skipped(from) => line("skipped", &from.0.to_string()),
            // Canonical JSON has no line breaks.
            Self::Pdu(json) => line("pdu", json),
            Self::Stranger(server) => line("stranger", server.as_str()),
        }
    }

    /// `None` for a line that says nothing to this version.
    fn read(line: &'a str) -> Result<Option<Self>, Garbled> {
        Ok(match line.strip_prefix("data: ").and_then(|data| data.split_once(' ')) {
            Some(("heads", heads)) => {
                let heads = heads.split_whitespace().map(|id| id.try_into().or(Err(Garbled)));
                Some(Self::Heads(heads.collect::<Result<_, _>>()?))
            }
            Some(("skipped", from)) => {
                Some(Self::Skipped(LogIndex(from.parse().or(Err(Garbled))?)))
            }
            Some(("pdu", json)) => Some(Self::Pdu(json)),
            Some(("stranger", name)) => Some(Self::Stranger(name.try_into().or(Err(Garbled))?)),
            _ => None,
        })
    }
}

/// Cuts a stream into messages, however it was cut into chunks.
#[derive(Default)]
pub(super) struct Reader {
    buffer: Vec<u8>,
    read: usize,
}

impl Reader {
    /// The messages that `chunk` completes.
    pub(super) fn feed(&mut self, chunk: &[u8]) -> Result<Vec<Message<'_>>, Garbled> {
        self.buffer.drain(..self.read);
        let unfinished = self.buffer.len();
        if unfinished > MAX_LINE_BYTES {
            return Err(Garbled);
        }
        self.buffer.extend_from_slice(chunk);
        self.read = chunk.iter().rposition(|&b| b == b'\n').map_or(0, |last| unfinished + last + 1);
        let lines = str::from_utf8(&self.buffer[..self.read]).or(Err(Garbled))?.lines();
        lines.filter_map(|line| Message::read(line).transpose()).collect()
    }
}
