//! Finding the [latest ancestor whose state is known](crate::engine::timeline::known_ancestors).

use wade_graph::{Event, EventIndex, Graph};

use crate::{Result, engine::base::Base};

impl Base {
    /// It is taken from the parents, so it costs the same however far back it lies. An event descends
    /// from its auth events too, and one of those is given even if no state is known at any.
    pub(crate) fn known_ancestor_of(&mut self, event: &Event) -> Result<Option<EventIndex>> {
        let mut nearest = event.auth.to_vec();
        for parent in event.prev_events() {
            nearest.extend(self.buffer.find(parent)?);
        }
        self.latest_known_among(nearest)
    }

    pub(crate) fn latest_known_among(
        &mut self,
        nearest: Vec<EventIndex>,
    ) -> Result<Option<EventIndex>> {
        let mut latest = None;
        for index in nearest {
            let meta = self.buffer.meta(index)?;
            let behind =
                meta.grounds.known_ancestor.filter(|_| meta.state_after_for_reading().is_none());
            let index = behind.unwrap_or(index);
            let meta = self.buffer.meta(index)?;
            // Events without a row are numbered as they happened to be fetched.
            let rowless = meta.log_index.is_none().then(|| self.buffer.event(index)).transpose()?;
            let place = (meta.log_index, rowless.map(|it| it.depth()));
            latest = latest.max(Some((meta.state_after_for_reading().is_some(), place, index)));
        }
        Ok(latest.map(|(.., index)| index))
    }
}
