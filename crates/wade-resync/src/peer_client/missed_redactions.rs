//! Learning of redactions of state that a plain resident does not tell of (journal/withheld-state.md).
//!
//! A list of IDs is the same whatever has been redacted. So the events themselves are asked for, and the room
//! [withholds](wade_rooms::Status::withheld_state) what a witness has stripped.

use std::time::Duration;

use futures_util::future;
use ruma::{EventId, ServerName};
use wade_graph::{Body, Event};
use wade_rooms::{StateIds, View};

use super::{PeerClient, stripped_state::LARGE_STATE};
use crate::failure::{Failure, Result};

/// The resync could do without this answer.
const FIRST_BYTE: Duration = Duration::from_secs(10);

impl PeerClient {
    /// After a rejoin, downloads the state that a plain server has listed as `ids`, though we hold its events.
    /// Some may have been redacted in our absence. A large state waits for that to be fetched.
    pub(super) async fn learn_of_redactions_in_absence(
        &self,
        event: &EventId,
        ids: &StateIds,
    ) -> Result<()> {
        let participation = self.room.status().log_end.participation();
        if participation <= 1
            || self.has_digests()
            || !matches!(ids, StateIds::Whole(all) if all.len() <= LARGE_STATE as usize)
            || self.room.read(move |view| view.gap(participation)).await?.is_none()
        {
            return Ok(());
        }
        match self.load_state(event, FIRST_BYTE).await {
            Err(ours @ Failure::Room(_)) => return Err(ours),
            Err(why) => tracing::info!(room = %self.room.id(), "redacted state may show: {why}"),
            Ok(()) => {}
        }
        Ok(())
    }

    /// Asks this witness for the settings that a plain resident gave whole, since that may have missed a redaction.
    pub(crate) async fn learn_of_redacted_settings(&self) -> Result<()> {
        let is_plain = |it: &ServerName| !self.clients.source(&self.room, it.into()).has_digests();
        let resident = self.room.status().via.first().cloned();
        if !resident.is_some_and(|it| it != self.server && is_plain(&it)) {
            return Ok(());
        }
        let mut settings = self.room.read(View::settings_that_may_be_redacted).await?;
        // Synapse strips an erased user's events too, and only on their own server.
        settings.retain(|it| it.sender().server_name() != self.server);
        let ask = async |setting: &Event| -> Result<()> {
            if self.body_of(setting).await? == Some(Body::Redacted) {
                self.room.withhold(setting.index).await?;
            }
            Ok(())
        };
        future::join_all(settings.iter().map(|it| ask(it))).await.into_iter().collect()
    }
}
