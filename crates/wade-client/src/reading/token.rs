//! The tokens with which clients say where they are.

use std::fmt;

use ruma::api::Direction;
use serde::{Serialize, Serializer};
use wade_http::MatrixError;
use wade_rooms::{
    Display, HistoryIndex, LogEntry, LogIndex, Mark, Order, Result, SynapseScroll, View,
};
use wade_store::{
    Moment, Store, StreamPosition,
    change_index::{Cursor, MemoryPosition},
};

/// Any kind may stand wherever a request about one room takes a token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "a request has only a few")]
pub(crate) enum Token {
    /// Just after a commit, in every room, and after some of the changes that are only in memory.
    Stream(Moment, MemoryPosition),
    /// Just before a place in one room's log, as that was at some moment.
    Place(LogIndex, Moment),
    /// Just before the last event of some depth. Only Synapse has given these out.
    Depth(u64),
    /// Where a page of history ended.
    Page(Bookmark, Moment),
    /// A place in history that backfill had not reached, by the number of its [`wade_rooms::Cut`].
    Excerpt(u64, Moment),
}

/// A position in the order of `/messages`, with what the next page needs of its [`wade_rooms::Scroll`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Bookmark {
    pub at: HistoryIndex,
    pub first_row: LogIndex,
    pub synced_until: LogIndex,
    pub synced_from: LogIndex,
    pub order: Order,
    /// How many empty pages in a row have ended here. Clients give up at a token that stays the same.
    pub waits: u64,
}

impl Bookmark {
    /// In a scroll that began at no token, and so leaves nothing out.
    pub(crate) fn new(at: HistoryIndex, order: Order) -> Self {
        let (first_row, synced_until) = (LogIndex::MIN, LogIndex::MIN);
        Self { at, first_row, synced_until, synced_from: LogIndex::MAX, order, waits: 0 }
    }
}

impl Token {
    /// A token from a future that an old disk has lost is refused, now and for ever, since it names
    /// no place in our history. Where an earlier place will do, use [`super::Since`].
    pub(crate) fn parse(text: Option<&str>, store: &Store) -> Result<Option<Self>, MatrixError> {
        let Some(text) = text.filter(|text| !text.is_empty()) else { return Ok(None) };
        // What follows a capital letter is for `Since` or `PrevBatch`.
        let token = (text.split(char::is_uppercase).next().and_then(Self::read))
            .or_else(|| Self::read_synapses(text, store))
            .ok_or_else(|| MatrixError::invalid_param("That is not a token of this server"))?;
        if let Self::Stream(moment, _)
        | Self::Place(_, moment)
        | Self::Page(_, moment)
        | Self::Excerpt(_, moment) = token
            && !store.has_seen(moment)
        {
            store.suspect_loss();
            let why = "The server was restored to a time before this token: sync again without it";
            return Err(MatrixError::bad_request("M_UNKNOWN_POS", why));
        }
        Ok(Some(token))
    }

    /// The moment of the sync's token in `text`, if that was lost with a disk.
    pub(crate) fn lost_moment(text: &str, store: &Store) -> Option<Moment> {
        let Self::Stream(moment, _) = Self::read(text)? else { return None };
        (!store.has_seen(moment)).then_some(moment)
    }

    pub(super) fn read(text: &str) -> Option<Self> {
        let (kind, numbers) = text.split_at_checked(1)?;
        let numbers: Vec<u64> =
            numbers.split('_').map(|n| n.parse().ok()).collect::<Option<_>>()?;
        let moment = |position, run| Moment { position: StreamPosition(position), run };
        let row = |number| LogIndex(number).min(LogIndex::MAX);
        let place = |anchor, rank, at| HistoryIndex { anchor: row(anchor), rank, row: row(at) };
        match (kind, &numbers[..]) {
            ("s", &[position, run]) => {
                Some(Self::Stream(moment(position, run), MemoryPosition::default()))
            }
            ("s", &[position, run, serial, memory_run]) => {
                let memory = MemoryPosition { run: memory_run, serial };
                Some(Self::Stream(moment(position, run), memory))
            }
            ("t", &[place, position, run]) => Some(Self::Place(row(place), moment(position, run))),
            ("x", &[cut, position, run]) => Some(Self::Excerpt(cut, moment(position, run))),
            (
                "p",
                &[anchor, rank, at, first_row, synced_from, as_of, position, run, ref more @ ..],
            ) => {
                let (mut order, field) =
                    (Order::new(StreamPosition(as_of)), |n| more.get(n).copied());
                order.newest = field(2).map_or(order.newest, row);
                let (overtaken, synapse) = more.get(3..).unwrap_or_default().as_chunks();
                if let &[is_forward, depth, at] = synapse {
                    let direction =
                        if is_forward == 1 { Direction::Forward } else { Direction::Backward };
                    order.synapse = Some(SynapseScroll { direction, depth, row: row(at) });
                }
                for (entry, &[anchor, rank, at, as_of]) in order.overtaken.iter_mut().zip(overtaken)
                {
                    *entry = Some((place(anchor, rank, at), StreamPosition(as_of)));
                }
                let bookmark = Bookmark {
                    at: place(anchor, rank, at),
                    first_row: row(first_row),
                    synced_until: row(field(0).unwrap_or(0)),
                    synced_from: row(synced_from),
                    order,
                    waits: field(1).unwrap_or(0),
                };
                Some(Self::Page(bookmark, moment(position, run)))
            }
            _ => None,
        }
    }

    /// A token from before the server was imported. Its first part is a place among events, by
    /// their *stream ordering*. The import has made those our first positions, which no run gave.
    fn read_synapses(text: &str, store: &Store) -> Option<Self> {
        // That of `/threads` has no letter, and names the last reply that was given.
        if let Some((depth, ordering)) =
            text.split_once('_').filter(|it| it.0.parse::<u64>().is_ok())
        {
            let before = ordering.parse::<i64>().ok()?.checked_sub(1)?;
            return Self::read_synapses(&format!("t{depth}-{before}"), store);
        }
        let (kind, place) = text.split('_').next()?.split_at_checked(1)?;
        let ordering = match (kind, place.split_once('-')) {
            // With several writers, it begins with the ordering that all of them have reached.
            ("s" | "m", None) => place.split('~').next()?,
            // Backfilled events have negative ones.
            ("t", Some((depth, ordering))) if ordering.starts_with('-') => {
                return depth.parse().ok().map(Self::Depth);
            }
            ("t", Some((_, ordering))) => ordering,
            _ => return None,
        };
        let moment = Moment { position: StreamPosition(ordering.parse().ok()?), run: 0 };
        store.has_seen(moment).then_some(Self::Stream(moment, MemoryPosition::default()))
    }

    /// The depth in `text`, if that is the end of a page of Synapse's. [`Self::parse`] gives the rest of it.
    pub(crate) fn synapses_depth(text: &str) -> Option<u64> {
        text.strip_prefix('t')?.split('_').next()?.split_once('-')?.0.parse().ok()
    }

    /// For where only a token from a sync will do.
    pub(crate) fn cursor(self) -> Result<Cursor, MatrixError> {
        match self {
            Self::Stream(Moment { position, .. }, memory) => Ok(Cursor { position, memory }),
            Self::Place(..) | Self::Page(..) | Self::Depth(_) | Self::Excerpt(..) => {
                Err(MatrixError::invalid_param("That token is not from a sync"))
            }
        }
    }

    /// Where the room stood at the token. `None` if it was not here yet.
    pub(crate) fn mark(self, view: &View) -> Result<Option<Mark>> {
        let log_end = match self {
            Self::Stream(moment, _) => return view.mark(moment.position),
            Self::Place(place, _) => place,
            Self::Page(bookmark, _) => bookmark.at.anchor,
            Self::Excerpt(..) => LogIndex::MIN,
            Self::Depth(depth) => place_of_depth(view, depth)?,
        };
        let state = next_entry(view, log_end)?.map_or(view.status().state, |entry| entry.state);
        Ok(Some(Mark { log_end, state, withdrawals: 0 }))
    }

    pub(crate) fn place(self, view: &View) -> Result<LogIndex> {
        Ok(self.mark(view)?.map_or(LogIndex::MIN, |mark| mark.log_end))
    }
}

fn next_entry(view: &View, place: LogIndex) -> Result<Option<LogEntry>> {
    Ok(view.log(place..LogIndex::MAX, Direction::Forward, Display::Hidden, 1)?.pop())
}

/// A binary search, since imported history is in the order of its depths.
fn place_of_depth(view: &View, depth: u64) -> Result<LogIndex> {
    let (mut low, mut high) = (LogIndex::MIN, view.status().log_end);
    while low < high {
        let middle = LogIndex(low.0.midpoint(high.0));
        match next_entry(view, middle)?.filter(|entry| entry.event.stated_depth() <= depth) {
            Some(entry) => low = entry.log_index.next(),
            None => high = middle,
        }
    }
    Ok(low.previous())
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Stream(Moment { position, run }, memory) => {
                write!(f, "s{}_{run}", position.0)?;
                match memory {
                    MemoryPosition { serial: 0, .. } => Ok(()),
                    MemoryPosition { serial, run } => write!(f, "_{serial}_{run}"),
                }
            }
            Self::Place(place, Moment { position, run }) => {
                write!(f, "t{}_{}_{run}", place.0, position.0)
            }
            Self::Excerpt(cut, Moment { position, run }) => {
                write!(f, "x{cut}_{}_{run}", position.0)
            }
            Self::Depth(depth) => write!(f, "t{depth}--1"),
            Self::Page(
                Bookmark { at, first_row, synced_until, synced_from, order, waits },
                Moment { position, run },
            ) => {
                let place = |at: HistoryIndex| format!("{}_{}_{}", at.anchor.0, at.rank, at.row.0);
                write!(f, "p{}_{}_{}_", place(*at), first_row.0, synced_from.0)?;
                write!(f, "{}_{}_{run}_", order.as_of.0, position.0)?;
                write!(f, "{}_{waits}_{}", synced_until.0, order.newest.0)?;
                let mut overtaken = order.overtaken.into_iter().flatten();
                overtaken.try_for_each(|(at, as_of)| write!(f, "_{}_{}", place(at), as_of.0))?;
                order.synapse.map_or(Ok(()), |SynapseScroll { direction, depth, row }| {
                    write!(f, "_{}_{depth}_{}", u8::from(direction == Direction::Forward), row.0)
                })
            }
        }
    }
}

impl Serialize for Token {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
