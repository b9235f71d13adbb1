//! The rooms that a space lists. The protocol has no pages for them, so only so many are kept.

use std::collections::BTreeMap;

use ruma::{MilliSecondsSinceUnixEpoch, OwnedRoomId, OwnedServerName, OwnedUserId};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use wade_graph::{Graph, MAX_PDU_BYTES, Prefix};
use wade_limits::sizes;
use wade_net::{Tolerant, WellFormed};
use wade_rooms::View;

/// An `m.space.child` event, stripped.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename = "m.space.child")]
pub(crate) struct Child {
    #[serde(rename = "state_key")]
    pub(crate) room_id: OwnedRoomId,
    sender: OwnedUserId,
    origin_server_ts: MilliSecondsSinceUnixEpoch,
    /// It stays text, since a tree of tiny objects takes a hundred times as much memory.
    content: Box<RawValue>,
}

/// What we read of a child's content. No rule checks it, so an odd field counts as absent.
#[derive(Deserialize)]
struct Link {
    via: WellFormed<OwnedServerName>,
    order: Tolerant<String>,
    suggested: Tolerant<bool>,
}

impl Child {
    /// `None` if no event could have that content.
    fn link(&self) -> Option<Link> {
        let content = self.content.get();
        let is_possible = content.len() <= MAX_PDU_BYTES && content.starts_with('{');
        is_possible.then(|| serde_json::from_str(content).ok())?
    }

    pub(crate) fn via(&self) -> impl Iterator<Item = OwnedServerName> {
        self.link().into_iter().flat_map(|link| link.via.0)
    }

    /// Client-Server API, "Ordering of children within a space".
    fn rank(&self, order: Option<String>) -> Rank {
        let is_valid = |order: &String| {
            order.len() <= 50 && order.bytes().all(|byte| (b' '..=b'~').contains(&byte))
        };
        let order = order.filter(is_valid);
        (order.is_none(), order, self.origin_server_ts, self.room_id.clone())
    }
}

type Rank = (bool, Option<String>, MilliSecondsSinceUnixEpoch, OwnedRoomId);

/// The first children in the specification's order, as many as fit in [`sizes::SPACE_CHILDREN`].
#[derive(Default)]
pub(crate) struct Children {
    suggested_only: bool,
    kept: BTreeMap<Rank, Child>,
    bytes: usize,
    first_omitted: Option<Rank>,
}

impl Children {
    pub(crate) fn new(suggested_only: bool) -> Self {
        Self { suggested_only, ..Self::default() }
    }

    /// An event that names no server is a removal, and takes no room.
    pub(crate) fn add(&mut self, child: Child) {
        let Some(Link { via, order, suggested }) = child.link() else { return };
        if via.0.is_empty() || self.suggested_only && suggested.0 != Some(true) {
            return;
        }
        let rank = child.rank(order.0);
        if self.first_omitted.as_ref().is_some_and(|omitted| *omitted < rank) {
            return;
        }
        self.bytes += json_bytes(&child);
        self.bytes -= self.kept.insert(rank, child).as_ref().map_or(0, json_bytes);
        while self.bytes > sizes::SPACE_CHILDREN
            && let Some((rank, last)) = self.kept.pop_last()
        {
            self.bytes -= json_bytes(&last);
            self.first_omitted = Some(rank);
        }
    }

    pub(crate) fn add_from_state(&mut self, view: &View) -> wade_rooms::Result<()> {
        for entry in view.status().state.known().entries(view, Prefix::NOT_MEMBERS) {
            let event = view.event(entry?.event)?;
            if event.type_name() == "m.space.child"
                && let Some(Ok(room_id)) = event.state_key().map(OwnedRoomId::try_from)
            {
                let event = view.shown(event)?.event;
                self.add(Child {
                    room_id,
                    sender: event.sender().to_owned(),
                    origin_server_ts: event.origin_server_ts(),
                    content: event.content().to_owned(),
                });
            }
        }
        Ok(())
    }

    pub(crate) fn are_cut_short(&self) -> bool {
        self.first_omitted.is_some()
    }

    pub(crate) fn in_order(self) -> Vec<Child> {
        self.kept.into_values().collect()
    }
}

/// What `item` takes in a JSON array.
pub(crate) fn json_bytes(item: &impl Serialize) -> usize {
    serde_json::to_vec(item).map_or(0, |json| json.len() + 1)
}
