//! Looking for users among the members of public rooms and of the searcher's own, and among our own
//! accounts if the operator wants that.
//!
//! Nothing is done for this when an event arrives. A search brings each room's [`Names`] up to date
//! from the difference between two states, so a correction needs no special care.

mod names;
mod roster;
mod signature;
mod term;

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use parking_lot::Mutex;
use ruma::{OwnedRoomId, OwnedUserId, RoomId, UserId, events::StateEventType};
use serde::Serialize;
use serde_json::Value;
use wade_graph::{EventIndex, Graph, HistoryVisibility, Membership, State};
use wade_limits::directory::{MEMBERS_READ, NAMES_BYTES};
use wade_rooms::{Result, Room, Rooms, View};
use wade_store::{Store, StreamPosition, accounts::Profile};

use self::{
    names::Names,
    roster::{KnownRoom, Roster},
    signature::Signature,
    term::Term,
};
use crate::cache::{self, ByteCache};

/// Clones share their memory of names.
#[derive(Clone)]
pub struct UserDirectory {
    rooms: Rooms,
    names: Arc<ByteCache<OwnedRoomId, Names>>,
    roster: Arc<Mutex<Roster>>,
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

impl From<(OwnedUserId, Profile)> for FoundUser {
    fn from((user_id, profile): (OwnedUserId, Profile)) -> Self {
        Self {
            user_id,
            display_name: profile.displayname,
            avatar_url: profile.avatar_url.map(String::from),
        }
    }
}

/// Why the searcher may know of a room's members. Those who are closer come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Access {
    PrivateAndJoined,
    /// Not by a room, but by an account on this server.
    Local,
    PublicAndJoined,
    Public,
}

/// Where a match is. A room is named by its place among those that were searched.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Source<'r> {
    Room(usize, EventIndex),
    Account(&'r UserId),
}

/// One search's way through the rooms.
struct Visit<'v> {
    directory: &'v UserDirectory,
    term: &'v Term,
    joined: HashSet<OwnedRoomId>,
    /// The commits up to here are accounted for.
    position: StreamPosition,
    /// How many more member events it may read.
    budget: usize,
}

impl UserDirectory {
    pub fn new(rooms: Rooms) -> Self {
        Self { rooms, names: cache::of_size(NAMES_BYTES), roster: Arc::default() }
    }

    /// An account that is in use and `is_listed` is found whatever rooms it is in. This blocks.
    pub fn search(
        &self,
        store: &Store,
        searcher: &UserId,
        term: &str,
        limit: usize,
        is_listed: impl Fn(&UserId) -> bool,
    ) -> Result<FoundUsers> {
        let mut roster = self.roster.lock();
        let position = roster.refresh(store)?.position;
        let Roster { rooms, accounts, .. } = &mut *roster;
        let (mut term, mut found, mut matches) =
            (Term::new(term), FoundUsers::default(), Vec::new());
        for (user, account) in &*accounts {
            let fit = term.may_fit(&account.signature).then(|| term.fit(&account.line));
            let Some(fit) = fit.flatten() else { continue };
            if account.has_name {
                term.add_profile(user, fit);
            }
            if account.is_in_use && is_listed(user) {
                matches.push((fit, Access::Local, Source::Account(user)));
            }
        }

        let own = store.memberships(searcher)?.into_iter();
        let joined = own.filter(|it| it.membership == Membership::Join).map(|it| it.room_id);
        let is_held = |id: &OwnedRoomId| self.rooms.get(id).is_some_and(|it| it.is_held(searcher));
        let joined = joined.filter(|id| !is_held(id)).collect();
        let mut visit =
            Visit { directory: self, term: &term, joined, position, budget: MEMBERS_READ };
        let mut searched = Vec::new();
        for (access, id, known) in visit.rooms_to_search(rooms)? {
            let Some(names) = visit.names_in(&id, known.state)? else {
                found.limited = true;
                continue;
            };
            if let Some(Some(kept)) = rooms.get_mut(&id).filter(|_| names.state == known.state) {
                kept.signature = names.signature;
            }
            found.partial_state |= known.is_partial;
            let fits =
                names.iter().filter_map(|(event, line)| Some((term.fit_member(line)?, event)));
            let source = |event| Source::Room(searched.len(), event);
            let mut best = Vec::from_iter(fits.map(|(fit, event)| (fit, access, source(event))));
            // One more than the limit shows that there are more, and another may be the searcher.
            best.sort_unstable();
            matches.extend(best.into_iter().take(limit + 2));
            searched.push(id);
        }
        matches.sort_unstable();

        let mut seen = HashSet::new();
        for (_, access, source) in matches {
            let member = match source {
                Source::Room(room, event) => self.member(&searched[room], event, &term)?,
                Source::Account(user) => Some(FoundUser::from((user.into(), Profile::default()))),
            };
            let Some(user) = member else { continue };
            // One is not one's own acquaintance.
            if access == Access::PrivateAndJoined && user.user_id == searcher
                || !seen.insert(user.user_id.clone())
            {
                continue;
            } else if found.results.len() == limit {
                found.limited = true;
                break;
            }
            // Our own users are shown with their profile, and others as they appear in the room.
            let profile = store.profile(&user.user_id)?;
            found.results.push(match profile {
                Some(profile) => FoundUser::from((user.user_id, profile)),
                None => user,
            });
        }
        Ok(found)
    }

    /// `None` if the name that matched has since been redacted.
    fn member(&self, room: &RoomId, member: EventIndex, term: &Term) -> Result<Option<FoundUser>> {
        let Some(view) = self.rooms.get(room).map(|room| room.view()) else { return Ok(None) };
        let member = view.shown(view.event(member)?)?.event;
        let user = member.target().filter(|_| term.fit_member(&names::line(&member)).is_some());
        let content: Value = member.content_as().unwrap_or_default();
        let text = |field: &str| content[field].as_str().map(String::from);
        Ok(user.map(|user| FoundUser {
            user_id: user.to_owned(),
            display_name: text("displayname"),
            avatar_url: text("avatar_url"),
        }))
    }
}

impl Visit<'_> {
    /// The rooms that are open to the searcher and may have a match, the closest first.
    fn rooms_to_search(
        &self,
        rooms: &mut HashMap<OwnedRoomId, Option<KnownRoom>>,
    ) -> Result<Vec<(Access, OwnedRoomId, KnownRoom)>> {
        let (mut open, mut left) = (Vec::new(), Vec::new());
        for (id, kept) in rooms.iter_mut() {
            let known = match kept {
                Some(known) => &*known,
                None => {
                    // A new room is on disk a moment before it can be found.
                    let Some(room) = self.directory.rooms.get(id) else { continue };
                    let (view, is_lasting) = self.view_of(&room)?;
                    if !view.status().is_live() {
                        left.extend(is_lasting.then(|| id.clone()));
                        continue;
                    }
                    let known = self.learn(&view)?;
                    *kept = is_lasting.then_some(known);
                    &{ known }
                }
            };
            // An answer says whether a room with partial state was open to the search.
            if known.is_partial || self.term.may_fit_a_member(&known.signature) {
                let access = match (known.is_public, self.joined.contains(id)) {
                    (false, false) => continue,
                    (false, true) => Access::PrivateAndJoined,
                    (true, true) => Access::PublicAndJoined,
                    (true, false) => Access::Public,
                };
                open.push((access, id.clone(), *known));
            }
        }
        left.iter().for_each(|id| _ = rooms.remove(id));
        open.sort_by_key(|(access, ..)| *access);
        Ok(open)
    }

    /// Also says whether its state lasts until the room's next change. A status may lag behind the index of those.
    fn view_of(&self, room: &Room) -> Result<(View, bool)> {
        let view = room.view();
        let marked = view.mark(self.position)?.map(|mark| mark.state);
        let is_lasting = marked == Some(view.status().state);
        Ok((view, is_lasting))
    }

    fn learn(&self, view: &View) -> Result<KnownRoom> {
        let (state, is_partial) = (view.status().state.known(), view.status().state.is_partial());
        let names = self.directory.names.peek(view.id()).filter(|names| names.state == state);
        let signature = names.map_or(Signature::FULL, |names| names.signature);
        Ok(KnownRoom { state, is_partial, is_public: is_public(view)?, signature })
    }

    /// `None` if events would have to be read, and the search has read its budget of them.
    fn names_in(&mut self, id: &RoomId, state: State) -> Result<Option<Arc<Names>>> {
        let UserDirectory { rooms, names: kept, .. } = self.directory;
        let known = kept.get(id);
        if self.budget == 0 || known.as_ref().is_some_and(|names| names.state == state) {
            return Ok(known);
        }
        let Some(room) = rooms.get(id) else { return Ok(known) };
        let (names, read) = known.unwrap_or_default().updated(&room.view(), state)?;
        let names = Arc::new(names);
        self.budget = self.budget.saturating_sub(read);
        kept.insert(id.to_owned(), names.clone());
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
