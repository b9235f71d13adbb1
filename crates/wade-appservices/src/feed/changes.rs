//! Where to look for an application service's news.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{OwnedDeviceId, OwnedRoomId, OwnedUserId};
use wade_store::{
    Result, Store,
    change_index::{Cursor, Kind, Kinds, Subject},
};

use crate::Appservice;

/// What may have changed between two cursors. Of users and devices it has only the service's own.
pub(super) struct Changes {
    pub since: Cursor,
    pub until: Cursor,
    pub rooms: BTreeMap<OwnedRoomId, Kinds>,
    pub users: BTreeMap<OwnedUserId, Kinds>,
    pub devices: BTreeSet<(OwnedUserId, OwnedDeviceId)>,
    /// False if the index of changes does not go back to `since`. Then `rooms` has every room,
    /// `devices` has those with messages waiting or keys claimed, and any user may be missing from `users`.
    pub is_exact: bool,
}

impl Changes {
    /// This blocks.
    pub(super) fn find(
        store: &Store,
        appservice: &Appservice,
        since: Cursor,
        until: Cursor,
    ) -> Result<Self> {
        let (changed, (rooms, users, devices)) =
            (store.changes().all_changed(since), <_>::default());
        let mut changes = Self { since, until, rooms, users, devices, is_exact: changed.is_some() };
        let changed = changed.map_or_else(|| everything(store, appservice, since), Ok)?;
        for (subject, kinds) in changed {
            match subject {
                Subject::Room(id) => drop(changes.rooms.insert(id, kinds)),
                Subject::User(user) if appservice.has_user(&user) => {
                    changes.users.insert(user, kinds);
                }
                Subject::Device(user, device) if appservice.has_user(&user) => {
                    changes.devices.insert((user, device));
                }
                Subject::User(_) | Subject::Device(..) => {}
            }
        }
        Ok(changes)
    }

    pub(super) fn may_have_memberships(&self) -> bool {
        !self.is_exact || self.users.values().any(|kinds| kinds.has(Kind::Memberships))
    }
}

fn everything(
    store: &Store,
    appservice: &Appservice,
    since: Cursor,
) -> Result<BTreeMap<Subject, Kinds>> {
    let mut subjects = Vec::from_iter(store.rooms()?.into_iter().map(|it| Subject::Room(it.id)));
    if appservice.registration.wants_ephemeral() {
        let devices = store.devices_with_messages(since.position)?.into_iter();
        subjects.extend(devices.map(|(user, device)| Subject::Device(user, device)));
    }
    if appservice.registration.receive_key_updates {
        let devices = store.devices_with_claimed_keys()?.into_iter();
        subjects.extend(devices.map(|(user, device)| Subject::Device(user, device)));
    }
    Ok(subjects.into_iter().map(|subject| (subject, Kinds::ALL)).collect())
}
