//! Writing the end of a room's log to the neighbours that read it.

use std::{cell::OnceCell, collections::HashMap, ops::Range, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName, events::TimelineEventType};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use wade_graph::{Event, PackedPdu};
use wade_keys::KeyRing;
use wade_protocol::{Extension, gossip::Format};
use wade_resync::peer_client::MAX_HEADS;
use wade_rooms::{LogIndex, Outgoing, Result, Room, View};

use super::{
    packing::{Cited, pack},
    seen::{Print, Seen},
    wire::{HEARTBEAT, Message},
};

/// More than this at once, of others' events that came by no stream, is a backlog. Streamed, it
/// would reach each server from every neighbour.
const MAX_FROM_ELSEWHERE: usize = 200;

/// A burst that the streams did bring is passed on, since to pull it takes over a second a hop.
const MAX_ROWS: u64 = 1500;
const MAX_BYTES: usize = 1536 * 1024;

/// A reader that falls this far behind, beyond what the sockets hold, is left to pull.
const MAX_UNSENT_FRAMES: usize = 8;

pub(super) struct Tail {
    room: Room,
    keys: KeyRing,
    seen: Arc<Mutex<Seen>>,
    /// The readers have had the log up to here, or are behind.
    end: LogIndex,
    readers: HashMap<OwnedServerName, Reader>,
}

struct Reader {
    frames: mpsc::Sender<Bytes>,
    progress: Progress,
    _place: OwnedSemaphorePermit,
}

/// What a reader has been sent.
#[derive(Clone)]
struct Progress {
    /// It has missed something, and is owed our heads before anything else.
    is_behind: bool,
    /// It has been told of the log up to here. `None` until it has had our heads.
    told_until: Option<LogIndex>,
    /// `None` if it reads only JSON.
    cited: Option<Cited>,
}

/// What one reader is to get.
struct Portion {
    frame: Vec<u8>,
    /// As it will be once the reader has that frame.
    cited: Option<Cited>,
    is_last: bool,
}

impl Tail {
    pub(super) fn new(room: Room, keys: KeyRing, seen: Arc<Mutex<Seen>>) -> Self {
        Self { end: room.status().log_end, room, keys, seen, readers: HashMap::new() }
    }

    /// A new stream for `server`, which ends any that it had.
    pub(super) fn open(
        &mut self,
        server: OwnedServerName,
        format: Format,
        _place: OwnedSemaphorePermit,
    ) -> mpsc::Receiver<Bytes> {
        let (frames, stream) = mpsc::channel(MAX_UNSENT_FRAMES);
        let cited = (format == Format::Packed).then(Cited::default);
        let progress = Progress { is_behind: true, told_until: None, cited };
        self.readers.insert(server, Reader { frames, progress, _place });
        stream
    }

    /// Ends the streams of all who are not to `stay`.
    pub(super) fn retain(&mut self, stay: impl Fn(&ServerName) -> bool) {
        self.readers.retain(|server, _| stay(server));
    }

    /// The readers that have hung up since the last call.
    pub(super) fn gone(&mut self) -> Vec<OwnedServerName> {
        let gone = self.readers.extract_if(|_, reader| reader.frames.is_closed());
        gone.map(|(server, _)| server).collect()
    }

    pub(super) fn is_anyone_behind(&self) -> bool {
        self.readers.values().any(|reader| reader.progress.is_behind)
    }

    pub(super) fn beat(&self) {
        self.tell_all(Bytes::from_static(HEARTBEAT));
    }

    pub(super) fn announce(&self, stranger: OwnedServerName) {
        let mut frame = Vec::new();
        Message::Stranger(stranger).write(&mut frame);
        self.tell_all(frame.into());
    }

    /// For what nobody would miss.
    fn tell_all(&self, frame: Bytes) {
        for reader in self.readers.values().filter(|reader| !reader.progress.is_behind) {
            reader.frames.try_send(frame.clone()).ok();
        }
    }

    /// Brings the readers up to date. Gives those whose streams have ended because the room is no
    /// longer open to them.
    pub(super) async fn write(&mut self) -> Result<Vec<OwnedServerName>> {
        // The operator may have denied a server since its stream began. It is then as if it had hung up.
        let denied = self.readers.iter_mut().filter(|(it, _)| !self.room.federates_with(it));
        denied.for_each(|(_, reader)| reader.frames = mpsc::channel(1).0);
        if self.readers.is_empty() {
            self.end = self.room.status().log_end;
            return Ok(Vec::new());
        }
        let readers = self.readers.iter().map(|(server, it)| (server.clone(), it.progress.clone()));
        let readers = Vec::from_iter(readers);
        let (start, keys, seen) = (self.end, self.keys.clone(), self.seen.clone());
        let read = move |view: &View| -> Result<_> {
            let (status, mut portions) = (view.status(), Vec::new());
            let news = news(view, start..status.log_end, &keys, &seen)?;
            for (server, Progress { is_behind, told_until, mut cited }) in readers {
                let is_last = !view.is_open_to(&server)?;
                let frame = match news.as_deref().filter(|_| !is_behind) {
                    Some(news) => {
                        let news = if is_last { up_to_exit(news, &server) } else { news };
                        frame(view, news, &server, cited.as_mut(), &seen)?
                    }
                    None if is_last => Vec::new(),
                    None => heads(view, told_until)?,
                };
                portions.push((server, Portion { frame, cited, is_last }));
            }
            Ok((status.log_end, portions))
        };
        let (end, portions) = self.room.read(read).await?;
        self.end = end;
        let mut shut_out = Vec::new();
        for (server, Portion { frame, cited, is_last }) in portions {
            if let Some(Reader { frames, progress, .. }) = self.readers.get_mut(&server) {
                if !frame.is_empty() {
                    progress.is_behind = frames.try_send(frame.into()).is_err();
                }
                if !progress.is_behind {
                    (progress.told_until, progress.cited) = (Some(end), cited);
                }
            }
            shut_out.extend(is_last.then_some(server));
        }
        Ok(shut_out)
    }
}

/// An event to pass on.
struct Item {
    print: Print,
    news: Outgoing,
    packed: OnceCell<Option<PackedPdu>>,
}

/// `None` if there is too much.
fn news(
    view: &View,
    range: Range<LogIndex>,
    keys: &KeyRing,
    seen: &Mutex<Seen>,
) -> Result<Option<Vec<Item>>> {
    if range.end.0.saturating_sub(range.start.0) > MAX_ROWS {
        return Ok(None);
    }
    // A plain server pushes its events to everybody, except that a resident does so for its joins.
    let is_gossiped = |event: &Event| {
        let origin = event.sender().server_name();
        origin == view.status().us
            || event.membership().is_some()
            || keys.shares(origin, Extension::Gossip)
            || seen.lock().contains(Print::of_event(event))
    };
    let (mut items, mut from_elsewhere) = (Vec::new(), 0);
    for news in view.to_pass_on(range, is_gossiped)? {
        let print = Print::of_event(news.event());
        let is_ours = news.event().sender().server_name() == view.status().us;
        from_elsewhere += usize::from(seen.lock().note(print).is_empty() && !is_ours);
        items.push(Item { print, news, packed: OnceCell::new() });
    }
    let size: usize = items.iter().map(|item| item.news.event().size()).sum();
    Ok(Some(items).filter(|_| size <= MAX_BYTES && from_elsewhere <= MAX_FROM_ELSEWHERE))
}

/// A server that has been put out of the room hears of that, and of nothing later. If the first
/// event that may have done it did not, it is pushed the rest or pulls it.
fn up_to_exit<'a>(news: &'a [Item], server: &ServerName) -> &'a [Item] {
    let is_exit = |item: &Item| {
        let event = item.news.event();
        event.target().is_some_and(|user| user.server_name() == server)
            || *event.kind() == TimelineEventType::RoomServerAcl
    };
    &news[..news.iter().position(is_exit).map_or(0, |exit| exit + 1)]
}

fn frame(
    view: &View,
    news: &[Item],
    reader: &ServerName,
    mut cited: Option<&mut Cited>,
    seen: &Mutex<Seen>,
) -> Result<Vec<u8>> {
    let mut frame = Vec::new();
    for Item { print, news, packed } in news {
        let has_it = seen.lock().came_from(*print, reader);
        if !has_it && let Some(event) = view.news_for(reader, news)? {
            let write = |cited: &mut Cited| {
                packed.get_or_init(|| pack(&event)).as_ref().map(|packed| cited.write(packed))
            };
            match cited.as_deref_mut().and_then(write) {
                Some(bytes) => Message::Packed(bytes).write(&mut frame),
                None => Message::Pdu(event.json().get()).write(&mut frame),
            }
        }
    }
    Ok(frame)
}

fn heads(view: &View, told_until: Option<LogIndex>) -> Result<Vec<u8>> {
    let mut frame = Vec::new();
    told_until.inspect(|&from| Message::Skipped(from).write(&mut frame));
    Message::Heads(view.head_ids(MAX_HEADS)?).write(&mut frame);
    Ok(frame)
}
