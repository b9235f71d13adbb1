//! What a bridge needs in order to take part in encrypted rooms without syncing: its devices'
//! messages (MSC4203), and news of device lists and one-time keys (MSC3202). This blocks.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{OwnedUserId, RoomId};
use serde_json::value::RawValue;
use wade_blocklist::Blocklist;
use wade_encryption::OneTimeKeys;
use wade_store::{
    Error, Result, Store,
    change_index::{Kind, Kinds},
};

use super::{
    changes::Changes,
    transaction::{Section, Step, raw},
};
use crate::Appservice;

/// The messages that one step takes, give or take those of one commit.
const MESSAGES_PER_STEP: usize = 1000;
const BYTES_PER_STEP: usize = 8 << 20;

/// Adds the messages that came for the service's devices. If they are too many, `changes` is made
/// to end earlier.
pub(super) fn add_messages(
    (store, appservice): (&Store, &Appservice),
    servers: &Blocklist,
    changes: &mut Changes,
    step: &mut Step,
) -> Result<()> {
    let (since, until, mut found) = (changes.since.position, &mut changes.until.position, vec![]);
    for (user, device) in &changes.devices {
        let (messages, next) =
            store.to_device_as_it_came(user, device, since, MESSAGES_PER_STEP as u32)?;
        if let Some(last) = messages.last().filter(|_| next.is_some()) {
            *until = last.position.min(*until);
        }
        found.extend(messages.into_iter().map(|message| (user, device, message)));
        found.sort_by_key(|(.., message)| message.position);
        let mut bytes = 0;
        for (count, (.., message)) in (1..).zip(&found) {
            bytes += message.json.len();
            if count == MESSAGES_PER_STEP || bytes >= BYTES_PER_STEP {
                *until = message.position.min(*until);
                break;
            }
        }
        found.retain(|(.., message)| message.position <= *until);
    }
    // Other devices may sync as well, and that is what acknowledges their messages.
    let never_syncs =
        |user| appservice.registration.receive_key_updates && appservice.reserves_user(user);
    let devices = BTreeSet::from_iter(found.iter().map(|&(user, device, _)| (user, device)));
    for (user, device) in devices.into_iter().filter(|&(user, _)| never_syncs(user)) {
        step.handed_over.push((user.clone(), device.clone(), *until));
    }
    found.retain(|(.., message)| !servers.denies_sender_of(&message.json));
    for (user, device, message) in found {
        let mut event: BTreeMap<String, Box<RawValue>> =
            serde_json::from_str(&message.json).map_err(Error::damaged)?;
        event.insert("to_user_id".to_owned(), raw(user));
        event.insert("to_device_id".to_owned(), raw(device));
        step.push(Section::ToDevice, raw(&event));
    }
    Ok(())
}

/// `rooms` are those among the `changes` that the service is interested in. `changed` has those who
/// have come into such rooms.
pub(super) fn add_key_updates(
    (store, one_time_keys): (&Store, &OneTimeKeys),
    changes: &Changes,
    rooms: &[(&RoomId, Kinds)],
    mut changed: BTreeSet<OwnedUserId>,
    step: &mut Step,
) -> Result<()> {
    let rooms = rooms.iter().map(|(id, kinds)| (id.as_str(), kinds));
    let users = changes.users.iter().map(|(id, kinds)| (id.as_str(), kinds));
    for (scope, _) in rooms.chain(users).filter(|(_, kinds)| kinds.has(Kind::DeviceLists)) {
        changed.extend(store.device_list_changes(scope, changes.since.position)?);
    }
    changed.iter().for_each(|user| step.push(Section::ChangedDeviceLists, raw(user)));

    for (user, device) in &changes.devices {
        step.key_stocks.push((user.clone(), device.clone(), one_time_keys.stock(user, device)?));
    }
    Ok(())
}
