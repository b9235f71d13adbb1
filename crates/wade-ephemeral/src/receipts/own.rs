//! How far a receipt of one of our users reads. That goes by its event's place in history (ruling 38).

use ruma::EventId;
use wade_http::{MatrixError, Result};
use wade_rooms::{HistoryIndex, LogIndex, View};
use wade_store::{StreamPosition, receipts::Receipt};

/// What a receipt adds to its user's last of the same kind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Progress {
    Further,
    /// It is for the same event, or for one that came late behind that. So it reads the mentions that have come since.
    Renewed,
    None,
}

/// Gives `receipt` its row.
pub(super) fn place(view: &View, receipt: Receipt) -> Result<(Receipt, Progress)> {
    let place = place_of(view, &receipt)?.ok_or_else(|| MatrixError::not_found("No such event"))?;
    let receipt = Receipt { log_index: Some(place.last_row_passed()), ..receipt };
    let earlier = view.store().dated_receipts_in(&receipt.user_id, view.id())?;
    let is_alike =
        |it: &Receipt| it.is_private == receipt.is_private && it.thread == receipt.thread;
    let Some((sent_at, last)) = earlier.into_iter().find(|(_, it)| is_alike(it)) else {
        return Ok((receipt, Progress::Further));
    };
    if receipt.log_index > last.log_index
        || receipt.log_index == last.log_index && Some(place) > place_of(view, &last)?
    {
        return Ok((receipt, Progress::Further));
    }
    let end_at = |at| view.mark(at).map(|mark| mark.map_or(LogIndex::MIN, |it| it.log_end));
    let (then, now) = (end_at(sent_at)?, end_at(StreamPosition(u64::MAX))?);
    let is_renewed = place.row >= then || receipt.event_id == last.event_id && now > then;
    Ok((receipt, if is_renewed { Progress::Renewed } else { Progress::None }))
}

/// An event outside the log, such as state from before a join, comes before all that is in it.
fn place_of(view: &View, receipt: &Receipt) -> wade_rooms::Result<Option<HistoryIndex>> {
    let Ok(id) = EventId::parse(&receipt.event_id) else { return Ok(None) };
    match view.place_for_a_receipt(&id)? {
        None => Ok(view.find(&id)?.map(|_| HistoryIndex::of(LogIndex::MIN))),
        place => Ok(place),
    }
}
