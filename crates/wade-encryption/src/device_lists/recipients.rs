//! Which servers need to hear of a change to one of our users' device lists.

use std::collections::{BTreeSet, HashMap};

use ruma::{OwnedServerName, ServerName};
use wade_graph::{Graph, Prefix};
use wade_limits::encryption as limits;
use wade_rooms::{Result, Room, View};
use wade_store::encryption::Reader;

use super::tracking::may_be_tracked;

/// Whom an announcement is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reach {
    /// The servers that have asked for the list, and so may hold a copy.
    Readers,
    /// Those, and every server in a [tracked](may_be_tracked) room, as the specification has it.
    Everyone,
    /// Every server in any room, since we have lost the record of who has asked.
    AllThatMayHaveAsked,
}

/// The servers in `rooms` that are within `reach` and have not been told of `version`. This blocks.
pub(super) fn recipients(
    rooms: &[Room],
    readers: &HashMap<OwnedServerName, Reader>,
    version: u64,
    reach: Reach,
) -> BTreeSet<OwnedServerName> {
    let is_behind = |server: &ServerName| readers.get(server).is_none_or(|it| it.version < version);
    let mut found = BTreeSet::new();
    for view in rooms.iter().map(Room::view) {
        let status = view.status();
        let is_allowed = |server: &&OwnedServerName| is_behind(server) && status.acl.allows(server);
        let askers = readers
            .iter()
            .filter(|(server, it)| it.has_asked && status.destinations.contains(server));
        found.extend(askers.map(|(server, _)| server).filter(is_allowed).cloned());
        if reach == Reach::AllThatMayHaveAsked || reach == Reach::Everyone && may_be_tracked(&view)
        {
            for server in status.destinations.servers().filter(is_allowed) {
                if !seems_removed(&view, server).unwrap_or(false) {
                    found.insert(server.clone());
                }
            }
        }
    }
    found
}

/// Whether one more stranger that asks for the list would be recorded among its `readers`.
pub(super) fn has_room_for_a_stranger(readers: &HashMap<OwnedServerName, Reader>) -> bool {
    readers.values().filter(|reader| reader.is_stranger).count() < limits::STRANGERS_PER_DEVICE_LIST
}

/// Whether, under partial state, all that we know of a server's members is that others have removed
/// them. A provisional kick is obeyed (ruling 5). If it proves false, the server is told then.
fn seems_removed(view: &View, server: &ServerName) -> Result<bool> {
    let state = view.status().state;
    if !state.is_partial() {
        return Ok(false);
    }
    let members = state.known_on(view, server)?;
    if members.entries == 0 || members.joined > 0 {
        return Ok(false);
    }
    for member in state.known().entries(view, Prefix::server(server)) {
        if view.event(member?.event)?.sender().server_name() == server {
            return Ok(false);
        }
    }
    Ok(true)
}
