//! How far each application service has been sent events, so that a bridge misses none.

use ruma::MilliSecondsSinceUnixEpoch;
use wade_store::{StreamPosition, appservices::AppserviceCursor};

use crate::{
    Result,
    source::{Json, Source},
    steps::Steps,
};

/// Synapse has no table of them, so these are the ones that have left a trace.
const ALL: &str = "SELECT as_id FROM application_services_state
    UNION SELECT as_id FROM application_services_txns
    UNION SELECT appservice_id FROM users WHERE appservice_id IS NOT NULL
    ORDER BY 1";

pub(super) fn copy(steps: Steps<'_>) -> Result<()> {
    let queued_until =
        steps.source.number("SELECT stream_ordering FROM appservice_stream_position")?;
    steps.copy("application services", ALL, |(id,): (String,), batch| {
        let unsent = first_unsent(steps.source, &id)?;
        let until = unsent.map_or(queued_until, |first| queued_until.min(first - 1));
        let position = StreamPosition(until.try_into().unwrap_or(0));
        batch.add_appservice(&id);
        batch.await_appservice(&id, MilliSecondsSinceUnixEpoch::now().get().into());
        batch.advance_appservice(&id, &AppserviceCursor { position, place: None });
        Ok(())
    })
}

/// The stream ordering of the first event in a transaction that the service has not acknowledged.
fn first_unsent(source: &Source, id: &str) -> Result<Option<i64>> {
    let sql = "SELECT event_ids FROM application_services_txns WHERE as_id = $1";
    let ordering = "SELECT stream_ordering FROM events WHERE event_id = $1";
    let mut first = None;
    source.each(sql, &[id.into()], |(Json(events),): (Json<Vec<String>>,)| {
        for event in events {
            let found = source.first::<(i64,)>(ordering, &[event.into()])?;
            first = first.into_iter().chain(found.map(|(ordering,)| ordering)).min();
        }
        Ok(())
    })?;
    Ok(first)
}
