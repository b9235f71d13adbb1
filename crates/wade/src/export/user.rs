//! What one user is given of themselves. It has nothing that others have said, and no secret of the server's.

use std::path::Path;

use anyhow::{Context, Result, bail};
use ruma::{UserId, api::Direction};
use serde_json::{Value, json};
use wade_graph::escaping::unescape;
use wade_rooms::{Display, LogIndex, Rooms, View};
use wade_store::Store;

use super::{account::Account, files};

const ROWS_AT_ONCE: usize = 128;

pub(super) fn export(
    user: &UserId,
    store: &Store,
    rooms: &Rooms,
    media: &wade_media::Settings,
    folder: &Path,
) -> Result<()> {
    // Nothing in it can be read, not even who was there.
    if let Some((_, room)) = store.closed_rooms()?.first() {
        bail!("{room} is closed, and may have events of {user}; erase it or open it first");
    }
    let summary = store.account_summaries(Some(user))?.pop();
    let mut account =
        Account::read(store, summary.with_context(|| format!("there is no user {user}"))?)?;
    account.export_uploads(store, media, folder)?;
    files::write_json(&folder.join("account.json"), &account)?;

    let devices = store.devices(user)?.into_iter().map(|it| {
        json!({ "device_id": it.device_id, "display_name": it.display_name, "last_seen_ip": it.last_address, "last_seen_ts": it.last_seen })
    });
    let pushers =
        store.pushers(user)?.into_iter().map(|it| serde_json::from_str::<Value>(&it.json));
    let pushers = pushers.collect::<Result<Vec<_>, _>>()?;
    files::write_json(
        &folder.join("devices.json"),
        &json!({ "devices": Vec::from_iter(devices), "pushers": pushers }),
    )?;

    let memberships = store.memberships(user)?;
    let by_room = memberships.iter().map(|it| (it.room_id.as_str(), it.membership.as_str()));
    files::write_json(&folder.join("memberships.json"), &Value::from_iter(by_room))?;
    files::create(&folder.join("events.jsonl"), |out| {
        let mut held = memberships.iter().filter_map(|it| rooms.get(&it.room_id));
        held.try_for_each(|room| write_events_of(user, &room.view(), out))
    })
}

/// No index has the senders, so this reads the whole log.
fn write_events_of(user: &UserId, view: &View, out: &mut dyn std::io::Write) -> Result<()> {
    let mut rest = LogIndex::MIN..LogIndex::MAX;
    while let page = view.log(rest.clone(), Direction::Forward, Display::Hidden, ROWS_AT_ONCE)?
        && let Some(last) = page.last()
    {
        rest.start = last.log_index.next();
        for entry in page.into_iter().filter(|it| it.event.sender() == user) {
            let mut event = view.shown(entry.event.clone())?.event.to_object();
            event.insert("event_id".to_owned(), entry.event.id().as_str().into());
            writeln!(out, "{}", unescape(&serde_json::to_string(&event)?))?;
        }
    }
    Ok(())
}
