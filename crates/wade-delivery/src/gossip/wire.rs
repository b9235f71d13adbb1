//! What a stream says, as server-sent events: the one kind of endless answer that proxies pass on.

use ruma::{OwnedEventId, OwnedServerName};
use wade_graph::MAX_PDU_BYTES;
use wade_rooms::LogIndex;

/// Keeps proxies, and the reader, from giving up on a quiet stream.
pub(super) const HEARTBEAT: &[u8] = b":\n\n";

/// Enough for a packed event of which every byte is escaped.
const MAX_LINE_BYTES: usize = 2 * MAX_PDU_BYTES + PACKED.len();

/// The rest of such a line is not text.
const PACKED: &[u8] = b"data: p ";
/// There it stands before a line break or itself, which then has the bit `FLIP` changed.
const ESCAPE: u8 = 0x1f;
const FLIP: u8 = 0x40;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Message<'a> {
    /// What follows builds on these. It opens a stream, and takes the place of any backlog.
    Heads(Vec<OwnedEventId>),
    /// Where in the writer's log the backlog begins that the next heads stand for.
    Skipped(LogIndex),
    Pdu(&'a str),
    /// The same, [packed](super::packing).
    Packed(Vec<u8>),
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
            Self::Packed(bytes) => {
                out.extend(PACKED);
                for &byte in bytes {
                    match byte {
                        b'\n' | b'\r' | ESCAPE => out.extend([ESCAPE, byte ^ FLIP]),
                        _ => out.push(byte),
                    }
                }
                out.extend(b"\n\n");
            }
            Self::Stranger(server) => line("stranger", server.as_str()),
        }
    }

    /// `None` for a line that says nothing to this version.
    fn read(line: &'a [u8]) -> Result<Option<Self>, Garbled> {
        let line = line.strip_suffix(b"\r").unwrap_or(line);
        if let Some(escaped) = line.strip_prefix(PACKED) {
            let mut pieces = escaped.split(|&byte| byte == ESCAPE);
            let mut bytes = Vec::with_capacity(escaped.len());
            bytes.extend(pieces.next().unwrap_or_default());
            for piece in pieces {
                let (flipped, rest) = piece.split_first().ok_or(Garbled)?;
                bytes.push(flipped ^ FLIP);
                bytes.extend(rest);
            }
            return Ok(Some(Self::Packed(bytes)));
        }
        let line = str::from_utf8(line).or(Err(Garbled))?;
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
        let lines = self.buffer[..self.read].split(|&byte| byte == b'\n');
        lines.filter_map(|line| Message::read(line).transpose()).collect()
    }
}
