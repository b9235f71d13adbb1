//! What one step has found, and its division into transactions.

use std::collections::{BTreeMap, BTreeSet};

use ruma::{OwnedDeviceId, OwnedUserId};
use ruma::{OwnedEventId, OwnedRoomId};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use wade_encryption::KeyStock;
use wade_rooms::Rooms;
use wade_store::StreamPosition;

use crate::Registration;

/// As in Synapse.
const MAX_ITEMS: usize = 100;
/// Half of what Python's usual web server takes. A bridge that refuses a body would never get the next.
const MAX_BYTES: usize = 512 << 10;
/// How many rows of logs a step may read, which bounds what it holds in memory and saves.
const ROWS_PER_STEP: usize = 100;

/// A list in a transaction's body.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Section {
    Events,
    Withdrawn,
    Receipts,
    /// Typing and presence, which are worth nothing after a restart.
    Transient,
    ToDevice,
    ChangedDeviceLists,
}

#[derive(Default)]
pub(super) struct Step {
    items: Vec<(Section, Box<RawValue>)>,
    rows_read: usize,
    pub key_stocks: Vec<(OwnedUserId, OwnedDeviceId, KeyStock)>,
    /// Those of the service's users who are invited in these events, and by whom. They may have no account yet.
    pub invited: BTreeSet<(OwnedUserId, OwnedUserId)>,
    /// Devices that never sync, each with the position up to which this step has its messages.
    pub handed_over: Vec<(OwnedUserId, OwnedDeviceId, StreamPosition)>,
}

pub(super) fn raw(value: &impl Serialize) -> Box<RawValue> {
    to_raw_value(value).expect("it is made of JSON")
}

impl Step {
    pub(super) fn push(&mut self, section: Section, item: Box<RawValue>) {
        self.items.push((section, item));
    }

    pub(super) fn count_rows(&mut self, rows: usize) {
        self.rows_read += rows;
    }

    pub(super) fn is_full(&self) -> bool {
        self.rows_read >= ROWS_PER_STEP
    }

    /// Whether it has anything that would be found again after a restart, and so sent twice.
    pub(super) fn is_durable(&self) -> bool {
        self.items.iter().any(|(section, _)| *section != Section::Transient)
    }

    /// The bodies of its transactions, in order.
    pub(super) fn bodies(&self, registration: &Registration) -> Vec<String> {
        let (mut bodies, mut bytes) = (Vec::<Body<'_>>::new(), 0);
        for (count, (section, item)) in self.items.iter().enumerate() {
            bytes += item.get().len();
            if count % MAX_ITEMS == 0 || bytes > MAX_BYTES {
                bodies.push(Body::default());
                bytes = item.get().len();
            }
            bodies.last_mut().expect("the first item starts one").add(*section, item, registration);
        }
        if bodies.is_empty() && !self.key_stocks.is_empty() {
            bodies.push(Body::default());
        }
        if let Some(last) = bodies.last_mut() {
            self.key_stocks.iter().for_each(|(user, device, it)| last.add_stock(user, device, it));
        }
        bodies.iter().map(|body| raw(body).to_string()).collect()
    }
}

/// A body for each item of `body`, and one for whatever is in no list. Receipts still follow events.
pub(super) fn divided(body: &str) -> Vec<String> {
    let fields: BTreeMap<&str, &RawValue> = serde_json::from_str(body).unwrap_or_default();
    let mut fields = Vec::from_iter(fields);
    fields.sort_by_key(|(name, _)| name.ends_with("ephemeral"));
    let nothing = raw(&[(); 0]);
    let with = |more: Vec<(&str, &RawValue)>| {
        raw(&BTreeMap::from_iter([("events", &*nothing)].into_iter().chain(more))).to_string()
    };
    let (mut bodies, mut rest) = (Vec::new(), Vec::new());
    for (name, value) in fields {
        match serde_json::from_str::<List<'_>>(value.get()) {
            Ok(items) => bodies.extend(items.iter().map(|it| with(vec![(name, &raw(&[it]))]))),
            Err(_) => rest.push((name, value)),
        }
    }
    bodies.extend((!rest.is_empty()).then(|| with(rest)));
    bodies
}

pub(super) fn has_events(body: &str) -> bool {
    let fields: BTreeMap<&str, &RawValue> = serde_json::from_str(body).unwrap_or_default();
    fields.get("events").is_some_and(|events| events.get() != "[]")
}

type List<'a> = Vec<&'a RawValue>;
type ByDevice<'a, T> = BTreeMap<&'a OwnedUserId, BTreeMap<&'a OwnedDeviceId, &'a T>>;

/// The unstable names are those that Synapse sends, and so those that bridges read.
#[derive(Default, Serialize)]
struct Body<'a> {
    events: List<'a>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    ephemeral: List<'a>,
    #[serde(rename = "de.sorunome.msc2409.ephemeral", skip_serializing_if = "Vec::is_empty")]
    unstable_ephemeral: List<'a>,
    #[serde(rename = "de.sorunome.msc2409.to_device", skip_serializing_if = "Vec::is_empty")]
    to_device: List<'a>,
    #[serde(rename = "org.matrix.msc3202.device_lists", skip_serializing_if = "Option::is_none")]
    device_lists: Option<DeviceLists<'a>>,
    #[serde(rename = "org.matrix.msc3202.device_one_time_keys_count")]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    one_time_keys: ByDevice<'a, BTreeMap<String, u32>>,
    #[serde(rename = "org.matrix.msc3202.device_unused_fallback_key_types")]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    unused_fallback_keys: ByDevice<'a, Vec<String>>,
    #[serde(rename = "org.riverbendcommons.withdrawn", skip_serializing_if = "Vec::is_empty")]
    withdrawn: List<'a>,
}

/// As in Synapse, `left` is always empty.
#[derive(Default, Serialize)]
struct DeviceLists<'a> {
    changed: List<'a>,
    left: List<'a>,
}

impl<'a> Body<'a> {
    fn add(&mut self, section: Section, item: &'a RawValue, registration: &Registration) {
        match section {
            Section::Events => self.events.push(item),
            Section::Withdrawn => self.withdrawn.push(item),
            Section::Receipts | Section::Transient => {
                self.ephemeral.extend(registration.receive_ephemeral.then_some(item));
                self.unstable_ephemeral
                    .extend(registration.receive_unstable_ephemeral.then_some(item));
            }
            Section::ToDevice => self.to_device.push(item),
            Section::ChangedDeviceLists => {
                self.device_lists.get_or_insert_default().changed.push(item);
            }
        }
    }

    fn add_stock(&mut self, user: &'a OwnedUserId, device: &'a OwnedDeviceId, stock: &'a KeyStock) {
        self.one_time_keys.entry(user).or_default().insert(device, &stock.counts);
        self.unused_fallback_keys.entry(user).or_default().insert(device, &stock.unused_fallback);
    }
}

/// The IDs of the events in `body`, but for stripped ones, which are sent again when they come whole. This blocks.
pub(super) fn whole_events(rooms: &Rooms, body: &str) -> Vec<OwnedEventId> {
    #[derive(Deserialize)]
    struct Event<'a> {
        room_id: OwnedRoomId,
        event_id: OwnedEventId,
        #[serde(borrow)]
        content: &'a RawValue,
    }
    #[derive(Default, Deserialize)]
    struct Events<'a> {
        #[serde(borrow)]
        events: Vec<Event<'a>>,
    }
    let Events { events } = serde_json::from_str(body).unwrap_or_default();
    let was_sent_empty = |event: &Event| {
        let stored =
            rooms.get(&event.room_id).and_then(|room| room.view().find(&event.event_id).ok()?);
        stored.is_some_and(|it| it.content().get() == "{}" && !it.lacks_content())
    };
    events
        .into_iter()
        .filter(|it| it.content.get() != "{}" || was_sent_empty(it))
        .map(|it| it.event_id)
        .collect()
}
