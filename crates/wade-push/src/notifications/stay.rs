//! When a user joined a room, and what they have been called there since.

use serde::Deserialize;
use wade_graph::{EventIndex, Graph, Membership};
use wade_rooms::{LogIndex, Mark, Result, View};

use crate::evaluation::Glob;

/// Searching for a name costs its length at each place in a message. This is a profile's limit too.
const MAX_DISPLAY_NAME_CHARS: usize = 256;

pub(super) struct Stay {
    /// Nothing from before the user's join notifies them. The server may have joined again since.
    pub joined_at: LogIndex,
    /// Each display name with the row from which it held, the newest first.
    names: Vec<(LogIndex, Option<Glob>)>,
}

impl Stay {
    /// `member` is the user's member event at `mark`.
    pub(super) fn read(view: &View, member: Option<EventIndex>, mark: Mark) -> Result<Self> {
        #[derive(Deserialize)]
        struct Content {
            displayname: String,
        }
        let first_live = |row: LogIndex| LogIndex::start_of(row.participation());
        let mut stay = Self { joined_at: first_live(mark.log_end), names: Vec::new() };
        let mut next = member.map(|index| view.event(index)).transpose()?;
        while let Some(join) = next.filter(|it| it.membership() == Some(Membership::Join)) {
            let row = view.meta(join.index)?.log_index;
            let row = row.map_or(first_live(stay.joined_at), |row| row.max(first_live(row)));
            let from = stay.names.last().map_or(row, |&(later, _)| row.min(later));
            let name = join.content_as().map(|Content { displayname }| displayname);
            let name = name.filter(|it| (1..=MAX_DISPLAY_NAME_CHARS).contains(&it.chars().count()));
            stay.names.push((from, name.as_deref().map(Glob::literal)));
            stay.joined_at = row;
            next = view.member_line(join, 2)?.into_iter().nth(1);
        }
        Ok(stay)
    }

    pub(super) fn name_at(&self, row: LogIndex) -> Option<&Glob> {
        self.names.get(self.names.partition_point(|&(from, _)| from > row))?.1.as_ref()
    }

    /// Roughly the bytes of memory that it holds.
    pub(super) fn weight(&self) -> usize {
        let names = self.names.iter().filter_map(|(_, name)| name.as_ref()?.as_literal());
        2 * size_of_val(&*self.names) + names.map(str::len).sum::<usize>()
    }
}
