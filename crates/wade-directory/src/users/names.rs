//! The IDs and display names of a room's joined members, as one text that is quick to search.

use std::collections::HashSet;

use serde::Deserialize;
use wade_graph::{Entry, EventIndex, Membership, Pdu, Prefix, State};
use wade_rooms::{Error, Result, View};

use super::signature::Signature;
use crate::cache::Weighed;

#[derive(Default)]
pub(super) struct Names {
    /// The state whose members these are.
    pub(super) state: State,
    pub(super) signature: Signature,
    events: Vec<EventIndex>,
    /// A [`line`] for each of `events`.
    text: String,
}

impl Weighed for Names {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.text.len() + size_of_val(self.events.as_slice())
    }
}

impl Names {
    pub(super) fn iter(&self) -> impl Iterator<Item = (EventIndex, &str)> {
        self.events.iter().copied().zip(self.text.split_inclusive('\n'))
    }

    /// The names in `state`, and how many events had to be read: only those of members who differ.
    pub(super) fn updated(&self, view: &View, state: State) -> Result<(Self, usize)> {
        let joined = |entry: Option<Entry>| {
            entry.filter(|entry| entry.membership == Some(Membership::Join)).map(|it| it.event)
        };
        let (mut gone, mut added) = (HashSet::new(), Vec::new());
        self.state.visit_diff(view, state, Prefix::MEMBERS, &mut |change| {
            gone.extend(joined(change.old));
            added.extend(joined(change.new));
        })?;
        added.sort_unstable();

        let mut names = Self { state, ..Self::default() };
        for (event, line) in self.iter().filter(|(event, _)| !gone.contains(event)) {
            names.push(event, line);
        }
        view.visit_shown(added.iter().copied(), |shown| {
            names.push(shown.event.index, &line(&shown.event));
            Ok::<_, Error>(())
        })?;
        names.text.shrink_to_fit();
        names.signature = Signature::of([&*names.text]);
        Ok((names, added.len()))
    }

    fn push(&mut self, event: EventIndex, line: &str) {
        self.events.push(event);
        self.text.push_str(line);
    }
}

/// A member's ID and the start of their display name, in lower case.
pub(super) fn line(member: &Pdu) -> String {
    #[derive(Deserialize)]
    struct Named {
        displayname: String,
    }
    let name = member.content_as().map(|Named { displayname }| displayname).unwrap_or_default();
    line_of(member.state_key().unwrap_or_default(), &name)
}

pub(super) fn line_of(user: &str, name: &str) -> String {
    /// Any more would only let one member take the memory of thousands.
    const NAME_CHARS: usize = 100;
    let name = String::from_iter(name.chars().take(NAME_CHARS));
    let line = [user, " ", &name].concat();
    line.to_lowercase().replace('\n', " ") + "\n"
}
