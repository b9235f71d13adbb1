//! Presenting events with what their children say of them ("Aggregations of child events").

use std::sync::Arc;

use wade_graph::Event;
use wade_index::relations::{Bundle, Thread, latest_edit};
use wade_rooms::Result;

use super::{
    ClientEvent, Context, Viewer,
    event::{Reference, References, Relations, ThreadSummary},
};

impl Viewer {
    /// [`Self::present`] for each event, with its bundled aggregations.
    pub(crate) fn present_bundled(
        &self,
        events: impl IntoIterator<Item = Arc<Event>>,
        context: Context,
    ) -> Result<Vec<ClientEvent>> {
        let events = Vec::from_iter(events);
        let mut bundles = Bundle::of_each(self, &events)?;
        let bundles = Vec::from_iter(events.iter().map(|event| bundles.remove(&event.hash())));
        let add_bundle = |(presented, bundle)| match bundle {
            Some(bundle) => self.add_bundle(presented, bundle),
            None => Ok(presented),
        };
        self.present_each(events, context)?.into_iter().zip(bundles).map(add_bundle).collect()
    }

    pub(crate) fn present_one_bundled(&self, event: Arc<Event>) -> Result<ClientEvent> {
        Ok(self.present_bundled([event], Context::Alone)?.remove(0))
    }

    fn add_bundle(&self, mut presented: ClientEvent, bundle: Bundle) -> Result<ClientEvent> {
        let Bundle { edit, thread, references } = bundle;
        if edit.is_some() || thread.is_some() || !references.is_empty() {
            let chunk =
                Vec::from_iter(references.into_iter().map(|event_id| Reference { event_id }));
            presented.relations = Some(Box::new(Relations {
                references: (!chunk.is_empty()).then_some(References { chunk }),
                edit: edit.map(|edit| self.present(edit, Context::Alone)).transpose()?,
                thread: thread.map(|thread| self.summarize(thread)).transpose()?,
            }));
        }
        Ok(presented)
    }

    fn summarize(
        &self,
        Thread { latest, count, has_participated }: Thread,
    ) -> Result<ThreadSummary> {
        let bundle = Bundle {
            edit: latest_edit(self, &latest.event)?,
            thread: None,
            references: Vec::new(),
        };
        let latest_event = self.add_bundle(self.present(latest.event, Context::Alone)?, bundle)?;
        Ok(ThreadSummary { latest_event, count, current_user_participated: has_participated })
    }
}
