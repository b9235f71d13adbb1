//! Finding out whether a delayed event was sent in the time that a restore has lost.
//!
//! Its transaction is lost too. But if the event reached a peer it has come back, and otherwise it is
//! nowhere, and can be sent again.

use ruma::{CanonicalJsonObject, OwnedEventId, api::Direction};
use wade_graph::Draft;
use wade_rooms::{Display, LogEntry, LogIndex, Result, View};

const PAGE: usize = 512;

pub(super) enum LostSend {
    None,
    Found(OwnedEventId),
    /// An event that may be this one has come back redacted.
    Unknown,
}

/// For a room that has caught up, and a `draft` that was scheduled at the date `since`.
pub(super) fn find(view: &View, draft: &Draft, since: u64) -> Result<LostSend> {
    let mark = view.store().position_before_date(since)?.map(|it| view.mark(it)).transpose()?;
    let mut rows = mark.flatten().map_or(LogIndex::MIN, |it| it.log_end)..view.status().log_end;
    let mut outcome = LostSend::None;
    loop {
        let page = view.log(rows.clone(), Direction::Backward, Display::Quiet, PAGE)?;
        let Some(last) = page.last() else { return Ok(outcome) };
        rows.end = last.log_index;
        for LogEntry { event, .. } in page {
            if event.sender() != draft.sender
                || *event.kind() != draft.kind
                || event.state_key() != draft.state_key.as_deref()
                || u64::from(event.origin_server_ts().get()) < since
                || view.transaction_of(event.index)?.is_some()
                || view.store().is_outcome_of_a_delay(&draft.sender, event.id())?
            {
                continue;
            }
            let content: CanonicalJsonObject = event.content_as().unwrap_or_default();
            if content == draft.content {
                return Ok(LostSend::Found(event.id().to_owned()));
            }
            let is_blank_message = content.is_empty() && draft.state_key.is_none();
            if is_blank_message || view.shown(event)?.redacted_because.is_some() {
                outcome = LostSend::Unknown;
            }
        }
    }
}
