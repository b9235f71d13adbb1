//! The mainline: a power-level event, the one that it cites, and so on back to the first.

use std::sync::OnceLock;

use imbl::OrdSet;
use ruma::events::TimelineEventType;

use crate::{Event, EventIndex, Graph};

/// Kept with a power-level event once it is known, since nearly every merge needs that of the
/// current one. Those of successive events share their memory.
#[derive(Clone, Debug, Default)]
pub(crate) struct Remembered(OnceLock<OrdSet<EventIndex>>);

pub(super) struct Mainline(OrdSet<EventIndex>);

impl Mainline {
    pub(super) fn of<G: Graph>(graph: &G, power_levels: EventIndex) -> Result<Self, G::Error> {
        let (mut line, mut newer, mut next) = (OrdSet::new(), Vec::new(), Some(power_levels));
        while let Some(index) = next {
            let event = graph.event(index)?;
            if let Some(known) = event.mainline.0.get() {
                line = known.clone();
                break;
            }
            newer.push(index);
            next = cited_power_levels(graph, &event)?;
        }
        line.extend(newer);
        graph.event(power_levels)?.mainline.0.get_or_init(|| line.clone());
        Ok(Self(line))
    }

    /// The closest mainline event. Indexes rise along the mainline, so they serve as positions.
    pub(super) fn position<G: Graph>(
        &self,
        graph: &G,
        event: &Event,
    ) -> Result<Option<EventIndex>, G::Error> {
        let mut candidate = Some(event.index);
        while let Some(index) = candidate.filter(|index| !self.0.contains(index)) {
            candidate = cited_power_levels(graph, &*graph.event(index)?)?;
        }
        Ok(candidate)
    }
}

fn cited_power_levels<G: Graph>(graph: &G, event: &Event) -> Result<Option<EventIndex>, G::Error> {
    for &index in &event.auth {
        let cited = graph.event(index)?;
        if *cited.kind() == TimelineEventType::RoomPowerLevels && cited.state_key() == Some("") {
            return Ok(Some(index));
        }
    }
    Ok(None)
}
