//! The mainline: a power-level event, the one that it cites, and so on back to the first.

use imbl::OrdSet;

use super::memo::Reader;
use crate::{EventIndex, Graph, state::late_auth::Rank};

pub(super) struct Mainline(OrdSet<EventIndex>);

impl Mainline {
    pub(super) fn of<G: Graph>(
        reader: &Reader<'_, G>,
        power_levels: EventIndex,
    ) -> Result<Self, G::Error> {
        let (mut line, mut newer, mut next) = (OrdSet::new(), Vec::new(), Some(power_levels));
        while let Some(index) = next {
            let event = reader.graph.event(index)?;
            if let Some(known) = event.mainline.get().filter(|_| !reader.late.may_affect(index)) {
                line = known.clone();
                break;
            }
            newer.push(index);
            next = cited_power_levels(reader, index)?;
        }
        line.extend(newer);
        if !reader.late.may_affect(power_levels) {
            reader.graph.event(power_levels)?.mainline.get_or_init(|| line.clone());
        }
        Ok(Self(line))
    }

    /// The closest mainline event. Ranks rise along the mainline, so they serve as positions.
    pub(super) fn position<G: Graph>(
        &self,
        reader: &Reader<'_, G>,
        event: EventIndex,
    ) -> Result<Option<Rank>, G::Error> {
        let mut candidate = Some(event);
        while let Some(index) = candidate.filter(|index| !self.0.contains(index)) {
            candidate = cited_power_levels(reader, index)?;
        }
        Ok(candidate.map(|index| reader.late.rank(index)))
    }
}

fn cited_power_levels<G: Graph>(
    reader: &Reader<'_, G>,
    event: EventIndex,
) -> Result<Option<EventIndex>, G::Error> {
    for &index in &reader.summary(event)?.auth {
        if reader.summary(index)?.is_power_levels {
            return Ok(Some(index));
        }
    }
    Ok(None)
}
