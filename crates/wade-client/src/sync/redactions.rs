//! Having a client that reads no notices take back what was withdrawn (ruling 6).

use ruma::{EventId, OwnedEventId};
use wade_graph::EventIndex;
use wade_rooms::{LogIndex, MadeUp, Result};
use wade_store::Moment;

use super::room::Window;
use crate::reading::{allows_sender, allows_type};

/// For any more the client is told to drop its timeline.
const MAX_REDACTIONS: usize = 1000;

#[derive(Default)]
pub(super) struct Redactions {
    pub events: Vec<MadeUp>,
    /// Whether the client has something that no redaction takes back, and must fetch its timeline anew.
    pub needs_gap: bool,
    /// State events that the client has redacted on the word of a withdrawn event.
    pub restored: Vec<EventIndex>,
}

impl Redactions {
    /// For a timeline whose real events begin at `row`.
    pub(super) fn of(
        window: &Window,
        withdrawn: &[OwnedEventId],
        row: LogIndex,
        now: Moment,
    ) -> Result<Self> {
        let (view, filter) = (&window.viewer.view, &window.ask.filter.room.timeline);
        let is_wanted = allows_type(filter.types.as_deref(), &filter.not_types, "m.room.redaction");
        let mut all = Self { needs_gap: withdrawn.len() > MAX_REDACTIONS, ..Self::default() };
        for id in withdrawn {
            let Some(event) = view.to_be_redacted(id, window.end.state)? else { continue };
            if let Some(target) = event.redacts(view.version()) {
                all.undo(window, &target)?;
            }
            if is_wanted
                && all.events.len() < MAX_REDACTIONS
                && allows_sender(filter.senders.as_deref(), &filter.not_senders, event.sender())
            {
                all.events.push(MadeUp::redaction(&event, row, now));
            }
        }
        Ok(all)
    }

    fn undo(&mut self, Window { viewer, end, .. }: &Window, target: &EventId) -> Result<()> {
        let Some(target) = viewer.view.find(target)? else { return Ok(()) };
        self.needs_gap |= viewer.view.log_entry(target.index)?.is_some();
        let standing = target.slot().map(|slot| end.state.known().get(&viewer.view, slot));
        let standing = standing.transpose()?.flatten().map(|entry| entry.event);
        self.restored.extend(standing.filter(|&event| event == target.index));
        Ok(())
    }
}
