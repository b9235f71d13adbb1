//! Whose device lists a client must fetch again, and whose it may forget. Everything here blocks.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{OwnedRoomId, OwnedUserId, UserId};
use serde::Serialize;
use wade_graph::{Change, Entry, Graph, Membership, Prefix, RoomState, Slot, State};
use wade_limits::encryption as limits;
use wade_rooms::{Result, View};
use wade_store::{
    StreamPosition,
    change_index::{Kind, Kinds},
};

use super::{
    DeviceLists,
    tracking::{came_after_our_join, is_encrypted, is_present, is_tracked, joined_rooms},
};

#[derive(Debug, Default, Serialize)]
pub struct DeviceListChanges {
    pub changed: BTreeSet<OwnedUserId>,
    pub left: BTreeSet<OwnedUserId>,
}

/// The time between two of a user's syncs.
#[derive(Clone, Copy, Debug)]
pub struct Window<'u> {
    pub user: &'u UserId,
    pub since: StreamPosition,
    pub until: StreamPosition,
    pub partial_rooms: PartialRooms,
}

/// Whether the client is shown rooms in partial state (ruling 7).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartialRooms {
    Shown,
    /// They were hidden at the start of the window.
    NewlyShown,
    Hidden,
}

/// The members who have gone from some room, with their IDs.
type Gone = BTreeMap<Slot, OwnedUserId>;

impl DeviceListChanges {
    pub fn is_empty(&self) -> bool {
        self.changed.is_empty() && self.left.is_empty()
    }
}

impl DeviceLists {
    /// `of_user` is what may have changed about the user in the window, and `rooms` has the same
    /// for each of their rooms in which anything may have, their own membership included.
    pub fn changes(
        &self,
        window: Window<'_>,
        of_user: Kinds,
        rooms: impl IntoIterator<Item = (OwnedRoomId, Kinds)>,
    ) -> Result<DeviceListChanges> {
        let (mut changed, mut gone) = (BTreeSet::new(), Gone::new());
        if of_user.has(Kind::DeviceLists) {
            changed.extend(self.store.device_list_changes(window.user.as_str(), window.since)?);
        }
        for (id, kinds) in rooms {
            let is_relevant = kinds.has(Kind::Events) || kinds.has(Kind::DeviceLists);
            if let Some(room) = self.rooms.get(&id).filter(|_| is_relevant) {
                self.add_changes_in(&room.view(), window, kinds, &mut changed, &mut gone)?;
            }
        }
        gone.remove(&Slot::member(window.user));
        self.drop_those_met_elsewhere(window, &mut gone)?;
        Ok(DeviceListChanges { changed, left: gone.into_values().collect() })
    }

    fn add_changes_in(
        &self,
        view: &View,
        window: Window<'_>,
        kinds: Kinds,
        changed: &mut BTreeSet<OwnedUserId>,
        gone: &mut Gone,
    ) -> Result<()> {
        let state_at =
            |position| view.mark_for(window.user, position).map(|mark| mark.map(|mark| mark.state));
        let (start_state, end_state) = (state_at(window.since)?, state_at(window.until)?);
        let start_state = start_state
            .filter(|it| !it.is_partial() || window.partial_rooms == PartialRooms::Shown);
        if start_state == end_state && !kinds.has(Kind::DeviceLists) {
            return Ok(());
        }
        let (before, after) =
            (window.followed(view, start_state)?, window.followed(view, end_state)?);
        if before.is_none() && after.is_none() {
            return Ok(());
        }
        compare_members(view, before, after, changed, gone)?;

        let Some((before, after)) = before.zip(after) else { return Ok(()) };
        // The changes of those who were not known to be members have been kept for full state.
        let has_turned_full = before.is_partial() && !after.is_partial();
        let mut reported = Vec::new();
        if has_turned_full || kinds.has(Kind::DeviceLists) {
            let since = if has_turned_full { StreamPosition(0) } else { window.since };
            reported = self.store.device_list_changes(view.id().as_str(), since)?;
        }
        let may_lack_some = has_turned_full && reported.len() >= limits::CHANGES_OF_UNKNOWN_MEMBERS;
        if may_lack_some || window.has_rejoined(view, before, after)? {
            changed.extend(present_users(view, after)?);
        }
        for user in reported {
            let member = after.known().get(view, Slot::member(&user))?;
            changed.extend(member.filter(is_present).map(|_| user));
        }
        Ok(())
    }

    /// Takes time in proportion to the user's rooms, and for each to `gone` or to its members,
    /// whichever are fewer.
    fn drop_those_met_elsewhere(&self, window: Window<'_>, gone: &mut Gone) -> Result<()> {
        if gone.is_empty() {
            return Ok(());
        }
        for room in joined_rooms(&self.store, &self.rooms, window.user)? {
            let view = room.view();
            let state = window.followed(&view, view.mark(window.until)?.map(|mark| mark.state))?;
            let Some(state) = state.map(RoomState::known) else { continue };
            let members: Result<Vec<_>> =
                match state.tally(&view, Prefix::MEMBERS)?.entries as usize <= gone.len() {
                    true => state.entries(&view, Prefix::MEMBERS).collect(),
                    false => {
                        gone.keys().filter_map(|&slot| state.get(&view, slot).transpose()).collect()
                    }
                };
            for member in members?.into_iter().filter(is_present) {
                gone.remove(&member.slot);
            }
        }
        Ok(())
    }
}

impl Window<'_> {
    /// `state`, if in it the user's client follows the devices of the room's members.
    fn followed(self, view: &View, state: Option<RoomState>) -> Result<Option<RoomState>> {
        let is_shown =
            |state: &RoomState| !state.is_partial() || self.partial_rooms != PartialRooms::Hidden;
        let Some(state) = state.filter(is_shown) else { return Ok(None) };
        let is_joined = state.known_membership(view, self.user)? == Some(Membership::Join);
        Ok((is_joined && is_tracked(view, state)?).then_some(state))
    }

    /// Whether the user left and came back, and so has missed whatever changed meanwhile.
    fn has_rejoined(self, view: &View, before: RoomState, after: RoomState) -> Result<bool> {
        let own = Slot::member(self.user);
        if before.known().get(view, own)? == after.known().get(view, own)? {
            return Ok(false);
        }
        let departure = view.membership(self.user)?.and_then(|record| record.departure);
        let start = view.mark(self.since)?;
        Ok(departure.zip(start).is_some_and(|(left, start)| left.log_end > start.log_end))
    }
}

/// The members whose lists are new to whoever follows a room in the state `after`, or may have changed
/// while they were away. `before` is the state in which the room was followed until then, if it was.
pub fn members_to_fetch(
    view: &View,
    before: Option<RoomState>,
    after: RoomState,
) -> Result<BTreeSet<OwnedUserId>> {
    let mut changed = BTreeSet::new();
    if is_tracked(view, after)? {
        let was_tracked = before.map_or(Ok(false), |before| is_tracked(view, before))?;
        let before = before.filter(|_| was_tracked);
        compare_members(view, before, Some(after), &mut changed, &mut Gone::new())?;
    }
    Ok(changed)
}

fn compare_members(
    view: &View,
    before: Option<RoomState>,
    after: Option<RoomState>,
    changed: &mut BTreeSet<OwnedUserId>,
    gone: &mut Gone,
) -> Result<()> {
    let known = |state: Option<RoomState>| state.map_or(State::EMPTY, RoomState::known);
    // Under partial state, members become known long after they joined. Only the clients of
    // an encrypted room need to hear of those.
    let wants_all = match before.zip(after) {
        Some((before, after)) if before.is_partial() => is_encrypted(view, after)?,
        _ => true,
    };
    for Change { slot, old, new } in known(before).diff(view, known(after), Prefix::MEMBERS)? {
        match (old.filter(is_present), new.filter(is_present)) {
            (_, Some(new)) if wants_all || came_after_our_join(view, &new)? => {
                changed.extend(user_of(view, new)?)
            }
            (Some(old), None) => gone.extend(user_of(view, old)?.map(|user| (slot, user))),
            _ => {}
        }
    }
    Ok(())
}

pub(super) fn present_users(view: &View, state: RoomState) -> Result<Vec<OwnedUserId>> {
    let mut users = Vec::new();
    for member in state.known().entries(view, Prefix::MEMBERS) {
        let member = member?;
        if is_present(&member) {
            users.extend(user_of(view, member)?);
        }
    }
    Ok(users)
}

fn user_of(view: &View, member: Entry) -> Result<Option<OwnedUserId>> {
    Ok(view.event(member.event)?.target().map(UserId::to_owned))
}
