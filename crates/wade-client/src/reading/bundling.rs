//! Presenting events with what their children say of them ("Aggregations of child events").

use std::{collections::HashMap, sync::Arc};

use wade_graph::{Event, EventHash};
use wade_index::relations::{Bundle, Thread};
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
        self.present_with(Vec::from_iter(events), HashMap::new(), context)
    }

    pub(crate) fn present_one_bundled(&self, event: Arc<Event>) -> Result<ClientEvent> {
        Ok(self.present_bundled([event], Context::Alone)?.remove(0))
    }

    /// [`Self::present_bundled`] for the roots of threads that have been read already.
    pub(crate) fn present_roots(
        &self,
        threads: impl Iterator<Item = (Arc<Event>, Thread)>,
    ) -> Result<Vec<ClientEvent>> {
        let (roots, threads) = threads.map(|(root, it)| (root.clone(), (root.hash(), it))).unzip();
        self.present_with(roots, threads, Context::Alone)
    }

    fn present_with(
        &self,
        events: Vec<Arc<Event>>,
        threads: HashMap<EventHash, Thread>,
        context: Context,
    ) -> Result<Vec<ClientEvent>> {
        let mut bundles = Bundle::of_each(self, &events, threads)?;
        let bundles = Vec::from_iter(events.iter().map(|event| bundles.remove(&event.hash())));
        let mut presented = self.present_each(events, context)?;
        // A reply is the root of no thread, so this goes no deeper.
        let threads = bundles.iter().flatten().filter_map(|bundle| bundle.thread.as_ref());
        let replies = Vec::from_iter(threads.map(|thread| thread.latest.event.clone()));
        let mut latest_replies = match replies.is_empty() {
            true => Vec::new().into_iter(),
            false => self.present_bundled(replies, Context::Alone)?.into_iter(),
        };
        for (event, bundle) in presented.iter_mut().zip(bundles) {
            let Some(Bundle { edit, thread, references }) = bundle else { continue };
            if edit.is_none() && thread.is_none() && references.is_empty() {
                continue;
            }
            let chunk =
                Vec::from_iter(references.into_iter().map(|event_id| Reference { event_id }));
            let summary = |Thread { count, has_participated, .. }| {
                let latest_event = latest_replies.next()?;
                Some(ThreadSummary {
                    latest_event,
                    count,
                    current_user_participated: has_participated,
                })
            };
            event.relations = Some(Box::new(Relations {
                references: (!chunk.is_empty()).then_some(References { chunk }),
                edit: edit.map(|edit| self.present(edit, Context::Alone)).transpose()?,
                thread: thread.and_then(summary),
            }));
        }
        Ok(presented)
    }
}
