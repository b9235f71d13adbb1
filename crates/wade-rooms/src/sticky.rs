//! A room's unexpired sticky events (Client-Server API, "Sticky Events"; journal/sticky-events.md).

use std::collections::BTreeMap;

use ruma::{MilliSecondsSinceUnixEpoch, OwnedUserId};
use serde::{Deserialize, Serialize};
use wade_graph::{Event, EventHash, EventIndex};
use wade_limits::members::{STICKY_BYTES, STICKY_EVENTS};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StickyEvents(pub(crate) BTreeMap<EventIndex, Stickiness>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stickiness {
    /// Retention may remove the event first, so it is looked up by this.
    pub hash: EventHash,
    pub sender: OwnedUserId,
    bytes: u64,
    pub until_ms: u64,
    /// The [`crate::Mark::withdrawals`] from which on a sync has to have it. `None` until it is shown.
    pub notice: Option<u64>,
}

pub(crate) fn now_ms() -> u64 {
    MilliSecondsSinceUnixEpoch::now().get().into()
}

impl Stickiness {
    const LONGEST_MS: u64 = 3_600_000;

    /// For an event that we receive now. `None` if it is not sticky, or no longer.
    pub(crate) fn of(event: &Event) -> Option<Self> {
        let (duration, now) = (event.sticky_duration_ms()?, now_ms());
        let until_ms =
            now.min(event.origin_server_ts().get().into()) + duration.min(Self::LONGEST_MS);
        let (hash, sender, bytes) = (event.hash(), event.sender().to_owned(), event.size() as u64);
        (now < until_ms).then_some(Self { hash, sender, bytes, until_ms, notice: None })
    }

    pub(crate) fn is_unexpired(&self) -> bool {
        now_ms() < self.until_ms
    }

    fn weight(&self) -> usize {
        (self.bytes as usize).max(STICKY_BYTES / STICKY_EVENTS)
    }
}

impl StickyEvents {
    pub(crate) const FIELD: &str = "sticky events";

    /// Over the bound, the server that has most loses the oldest event of its user who has most.
    pub(crate) fn add(&mut self, event: EventIndex, stickiness: Stickiness) {
        self.0.retain(|_, it| it.is_unexpired());
        self.0.insert(event, stickiness);
        while self.0.values().map(Stickiness::weight).sum::<usize>() > STICKY_BYTES {
            let of_a_server = heaviest(self.0.iter().collect(), |it| it.server_name().as_str());
            let &oldest = heaviest(of_a_server, |it| it.as_str())[0].0;
            self.0.remove(&oldest);
        }
    }
}

type Group<'a> = Vec<(&'a EventIndex, &'a Stickiness)>;

fn heaviest<'a>(all: Group<'a>, holder: fn(&OwnedUserId) -> &str) -> Group<'a> {
    let mut groups = BTreeMap::<_, Group>::new();
    all.into_iter().for_each(|it| groups.entry(holder(&it.1.sender)).or_default().push(it));
    let weight = |group: &Group| group.iter().map(|(_, it)| it.weight()).sum::<usize>();
    groups.into_values().max_by_key(weight).unwrap_or_default()
}
