//! Looking for users among the members of public rooms and of the searcher's own.
//!
//! Nothing is done for this when an event arrives. A search brings each room's [`Names`] up to date
//! from the difference between two states, so a correction needs no special care.

mod names;

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use ruma::{OwnedRoomId, OwnedUserId, UserId, events::StateEventType};
use serde::Serialize;
use serde_json::Value;
use wade_graph::{EventIndex, Graph, HistoryVisibility, Membership};
use wade_limits::{
    directory::{MEMBERS_READ, NAMES_BYTES},
    reading::SEARCH_WORDS,
};
use wade_rooms::{Result, Rooms, View};

use self::names::Names;
use crate::cache::{self, ByteCache};

/// Clones share their memory of names.
#[derive(Clone)]
pub struct UserDirectory {
    rooms: Rooms,
    names: Arc<ByteCache<OwnedRoomId, Names>>,
}

#[derive(Default, Serialize)]
pub struct FoundUsers {
    results: Vec<FoundUser>,
    limited: bool,
    /// Some room was searched whose members are not all known yet (ruling 7).
    #[serde(rename = "org.riverbendcommons.partial_state")]
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    partial_state: bool,
}

#[derive(Serialize)]
struct FoundUser {
    user_id: OwnedUserId,
    #[serde(skip_serializing_if = "Option::is_none")]
    display_name: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    avatar_url: Option<String>,
}

/// Why the searcher may know of a room's members. Those who are closer come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Access {
    PrivateAndJoined,
    PublicAndJoined,
    Public,
}

/// How well a member matches, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    WholeWords,
    Beginnings,
}

struct Term {
    /// The words that are looked for, in lower case.
    words: Vec<String>,
    /// Our users whose profiles match, by their IDs in lower case. In a room they may have other names.
    profiles: HashMap<String, Fit>,
}

impl Term {
    fn new(term: &str, profiles: Vec<(OwnedUserId, String)>) -> Self {
        let words = term.split_whitespace().take(SEARCH_WORDS).map(str::to_lowercase).collect();
        let mut term = Self { words, profiles: HashMap::new() };
        for (user, name) in profiles {
            let fit = term.fit(&names::line_of(user.as_str(), &name));
            term.profiles.extend(fit.map(|fit| (user.as_str().to_lowercase(), fit)));
        }
        term
    }

    /// The better of how a member's line and their profile match.
    fn fit_member(&self, line: &str) -> Option<Fit> {
        let by_profile = line.split_once(' ').and_then(|(user, _)| self.profiles.get(user));
        self.fit(line).into_iter().chain(by_profile.copied()).min()
    }

    /// `None` unless each of the words begins some word of `line`.
    fn fit(&self, line: &str) -> Option<Fit> {
        // Not every script has spaces, so only ASCII letters and digits are taken to continue a word.
        let continues = |next: Option<char>| next.is_some_and(|it| it.is_ascii_alphanumeric());
        let fit_at = |(at, word): (usize, &str)| {
            let is_inside =
                continues(line[..at].chars().next_back()) && continues(word.chars().next());
            let is_whole = !continues(line[at + word.len()..].chars().next());
            (!is_inside).then_some(if is_whole { Fit::WholeWords } else { Fit::Beginnings })
        };
        let mut worst = None;
        for word in &self.words {
            worst = worst.max(Some(line.match_indices(word).filter_map(fit_at).min()?));
        }
        worst
    }
}

impl UserDirectory {
    pub fn new(rooms: Rooms) -> Self {
        Self { rooms, names: cache::of_size(NAMES_BYTES) }
    }

    /// This blocks.
    pub fn search(&self, searcher: &UserId, term: &str, limit: usize) -> Result<FoundUsers> {
        let views = self.rooms_open_to(searcher)?;
        let Some((_, any)) = views.first() else { return Ok(FoundUsers::default()) };
        let term = Term::new(term, any.store().display_names()?);
        let (mut found, mut matches) = (FoundUsers::default(), Vec::new());
        let mut budget = MEMBERS_READ;
        for (room, (access, view)) in views.iter().enumerate() {
            let Some(names) = self.names_in(view, &mut budget)? else {
                found.limited = true;
                continue;
            };
            found.partial_state |= view.status().state.is_partial();
            let fits =
                names.iter().filter_map(|(event, line)| Some((term.fit_member(line)?, event)));
            let mut best = Vec::from_iter(fits.map(|(fit, event)| (fit, *access, room, event)));
            // One more than the limit shows that there are more, and another may be the searcher.
            best.sort_unstable();
            matches.extend(best.into_iter().take(limit + 2));
        }
        matches.sort_unstable();

        let mut seen = HashSet::new();
        for (_, access, room, event) in matches {
            let Some(user) = describe(&views[room].1, event, &term)? else { continue };
            // One is not one's own acquaintance.
            if access == Access::PrivateAndJoined && user.user_id == searcher
                || !seen.insert(user.user_id.clone())
            {
                continue;
            } else if found.results.len() == limit {
                found.limited = true;
                break;
            }
            found.results.push(user);
        }
        Ok(found)
    }

    fn rooms_open_to(&self, searcher: &UserId) -> Result<Vec<(Access, View)>> {
        let mut open = Vec::new();
        for room in self.rooms.all().into_iter().filter(|room| room.status().is_live()) {
            let view = room.view();
            let membership = view.status().state.known_membership(&view, searcher)?;
            match (is_public(&view)?, membership == Some(Membership::Join)) {
                (false, false) => {}
                (false, true) => open.push((Access::PrivateAndJoined, view)),
                (true, true) => open.push((Access::PublicAndJoined, view)),
                (true, false) => open.push((Access::Public, view)),
            }
        }
        open.sort_by_key(|(access, _)| *access);
        Ok(open)
    }

    /// `None` if events would have to be read, and the search has read its `budget` of them.
    fn names_in(&self, view: &View, budget: &mut usize) -> Result<Option<Arc<Names>>> {
        let (state, known) = (view.status().state.known(), self.names.get(view.id()));
        if *budget == 0 || known.as_ref().is_some_and(|names| names.state == state) {
            return Ok(known);
        }
        let (names, read) = known.unwrap_or_default().updated(view, state)?;
        let names = Arc::new(names);
        *budget = budget.saturating_sub(read);
        self.names.insert(view.id().to_owned(), names.clone());
        Ok(Some(names))
    }
}

fn is_public(view: &View) -> Result<bool> {
    let state = view.status().state;
    let rules = state.event(view, StateEventType::RoomJoinRules)?;
    let rules: Value = rules.and_then(|event| event.content_as()).unwrap_or_default();
    Ok(rules["join_rule"] == "public"
        || HistoryVisibility::in_state(view, state)? == HistoryVisibility::WorldReadable)
}

/// Our own users are shown with their profile, and others as they appear in the room. `None` if the
/// name that matched has since been redacted.
fn describe(view: &View, member: EventIndex, term: &Term) -> Result<Option<FoundUser>> {
    let member = view.shown(view.event(member)?)?.event;
    let user = member.target().filter(|_| term.fit_member(&names::line(&member)).is_some());
    let Some(user_id) = user.map(ToOwned::to_owned) else { return Ok(None) };
    let content: Value = member.content_as().unwrap_or_default();
    let text = |field: &str| content[field].as_str().map(String::from);
    let (display_name, avatar_url) = match view.store().profile(&user_id)? {
        Some(profile) => (profile.displayname, profile.avatar_url.map(String::from)),
        None => (text("displayname"), text("avatar_url")),
    };
    Ok(Some(FoundUser { user_id, display_name, avatar_url }))
}
