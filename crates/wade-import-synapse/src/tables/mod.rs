//! Copying everything but the rooms' events. Each step's name is what the report calls its rows.

mod account_data;
mod accounts;
mod appservices;
mod backups;
mod delayed_events;
mod device_lists;
mod devices;
mod directory;
mod encryption_keys;
mod in_rooms;
mod media;
mod memberships;
mod moderation;
mod push_rules;
mod pushers;
mod server_keys;
mod to_device;
mod unsupported;

use self::in_rooms::CopiedRooms;
pub(crate) use self::media::MediaTarget;
use crate::{Result, steps::Steps};

pub(crate) fn before_rooms(steps: Steps<'_>) -> Result<()> {
    server_keys::copy(steps)?;
    accounts::copy(steps)?;
    devices::copy(steps)?;
    encryption_keys::copy(steps)?;
    backups::copy(steps)?;
    to_device::copy(steps)?;
    account_data::copy(steps)?;
    push_rules::copy(steps)?;
    appservices::copy(steps)?;
    moderation::copy(steps)
}

pub(crate) fn after_rooms(steps: Steps<'_>, media: MediaTarget<'_>) -> Result<()> {
    let rooms = CopiedRooms::read(steps.store)?;
    memberships::copy(steps, &rooms)?;
    in_rooms::copy(steps, &rooms)?;
    delayed_events::copy(steps, &rooms)?;
    directory::copy(steps, &rooms)?;
    device_lists::copy(steps, &rooms)?;
    media::copy(steps, media)?;
    unsupported::list(steps)?;
    // A pusher is told of whatever is committed after it, so these come last.
    pushers::copy(steps)
}
