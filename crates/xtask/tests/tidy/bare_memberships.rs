//! Whether somebody may read or act is asked of the gate (ruling 37), and never read off a membership.
//!
//! A membership is still read to tell its own user of it, and to keep books. Each file that does is listed here with
//! the reason, so that no new one can do so unnoticed. If yours decides what somebody is given or may do, call
//! `View::is_joined`, `admits` or `has_as_member` instead.

use std::collections::BTreeSet;

use crate::{assert_none, files, read, root, short};

const BARE_READS: [&str; 5] =
    ["known_membership(", ".memberships(", ".membership(", "is_listed_as_joined(", "users_in("];
/// These define memberships, keep them, or copy them from another server's database.
const OWNERS: [&str; 4] = ["wade-graph", "wade-store", "wade-rooms", "wade-import-synapse"];

/// They tell a user, their bridge or the operator what the membership is, or read the state at the user's hold.
const TELLING: &[&str] = &[
    "wade-admin/src/invites.rs",
    "wade-admin/src/rooms/delete.rs",
    "wade-admin/src/rooms/power.rs",
    "wade-admin/src/users/records.rs",
    "wade-appservices/src/feed/events.rs",
    "wade-client/src/encryption/keys.rs",
    "wade-client/src/reading/since.rs",
    "wade-client/src/rooms/history.rs",
    "wade-client/src/sync/held_back.rs",
    "wade-client/src/sync/hidden_stay.rs",
    "wade-client/src/sync/presence.rs",
    "wade-client/src/sync/room.rs",
    "wade-client/src/sync/state.rs",
    "wade-encryption/src/device_lists/changes.rs",
    "wade/src/export/account.rs",
    "wade/src/export/user.rs",
];

/// They go through a user's joins, leaves, invites and settings. Whatever they sign passes the gate.
const KEEPING_BOOKS: &[&str] = &[
    "wade-accounts/src/accounts.rs",
    "wade-client/src/account/closing.rs",
    "wade-client/src/rooms/first_rooms.rs",
    "wade-client/src/rooms/memberships.rs",
    "wade-client/src/rooms/moving.rs",
    "wade-client/src/rooms/notices.rs",
    "wade-client/src/rooms/profile_announcer.rs",
    "wade-client/src/rooms/state_wait.rs",
    "wade-client/src/rooms/successors.rs",
    "wade-delivery/src/inbound.rs",
    "wade-delivery/src/inbound/disputed_invites.rs",
    "wade-delivery/src/inbound/disputed_invites/doubts.rs",
    "wade-delivery/src/outbound/missed.rs",
    "wade-delivery/src/outside.rs",
    "wade-directory/src/residents.rs",
    "wade-encryption/src/device_lists/announcer.rs",
    "wade-encryption/src/device_lists/tracking.rs",
    "wade-ephemeral/src/presence.rs",
    "wade-federation/src/api/invite.rs",
    "wade-federation/src/membership.rs",
    "wade-federation/src/membership/join.rs",
    "wade-federation/src/membership/join/confirmation.rs",
    "wade-federation/src/membership/join/own_parents.rs",
    "wade-federation/src/membership/lost.rs",
    "wade-poll/src/invite_rate.rs",
    "wade/src/restoring/owed_redactions.rs",
];

/// They ask the gate as well, or only refuse somebody.
const GATED: &[&str] = &[
    "wade-client/src/directory/summary.rs",
    "wade-client/src/presence.rs",
    "wade-client/src/reading/viewer.rs",
    "wade-client/src/reports.rs",
    "wade-client/src/rooms/preview.rs",
    "wade-directory/src/summary.rs",
    "wade-directory/src/users.rs",
    "wade-federation/src/api/former_resident.rs",
    "wade-federation/src/api/membership.rs",
    "wade-federation/src/api/referral.rs",
    "wade-federation/src/restricted.rs",
    "wade-poll/src/user_rooms.rs",
];

#[test]
fn only_the_listed_files_read_a_bare_membership() {
    let mut found = BTreeSet::new();
    for file in files(&root().join("crates"), "rs") {
        let (name, text) = (short(&file), read(&file));
        let name = name.trim_start_matches("crates/");
        let code = text.split("#[cfg(test)]\nmod tests {").next().unwrap_or_default();
        // An event's own `membership()` takes nothing.
        let code = code.replace(".membership()", "");
        if !name.contains("test")
            && !OWNERS.iter().any(|it| name.starts_with(it))
            && BARE_READS.iter().any(|it| code.contains(it))
        {
            found.insert(name.to_owned());
        }
    }
    let listed = [TELLING, KEEPING_BOOKS, GATED].concat().into_iter().map(String::from).collect();
    assert_none(
        "these read a bare membership",
        &Vec::from_iter(found.difference(&listed).cloned()),
    );
    assert_none("these are listed needlessly", &Vec::from_iter(listed.difference(&found).cloned()));
}
