//! A further user's join, placed on our own heads where we lack the parents that its resident offers.
//!
//! On those it would count only once they had come, and the resident may have invented them. On ours
//! it counts at once, and the resident judges it all the same. Only one of the two is ever taken,
//! since a kick that followed one of two joins could be undone by the other.

use std::time::Duration;

use tokio::time;
use wade_graph::{Citations, Draft, Membership};
use wade_resync::failure::{Failure, Result};
use wade_rooms::{HeadStatus, Room, View};

use crate::membership::{Remote, content_of, handshake::Signed};

/// In a busy room the parents are on their way, and so are our heads to the resident.
const OVERTAKING: Duration = Duration::from_millis(300);

impl Remote {
    /// The `offered` join on our own heads, unless it will do as it is.
    pub(super) async fn on_own_parents(&self, offered: &Signed) -> Result<Option<Signed>> {
        let Signed { server, version, event: join, .. } = offered;
        let Some(room) = self.rooms.get(join.room_id()) else { return Ok(None) };
        let (status, user) = (room.status(), join.sender().to_owned());
        let is_taken_at_its_word = status.state.is_partial() && status.via.contains(server);
        if is_taken_at_its_word
            || !status.destinations.contains(server)
            || room.version() != *version
        {
            return Ok(None);
        }
        let Some(parents) = room.parents_for_a_further_join().await? else { return Ok(None) };
        let membership = move |view: &View| view.status().state.known_membership(view, &user);
        // Only the resident's parents can lead to an unban.
        if room.read(membership).await? == Some(Membership::Ban) {
            return Ok(None);
        } else if let Ok(outcome) =
            time::timeout(OVERTAKING, until_parents_of(offered, &room)).await
        {
            return outcome.map(|()| None);
        }
        let citations = Citations {
            prev_events: parents.iter().map(|parent| parent.id().to_owned()).collect(),
            auth_events: join.auth_events().to_vec(),
            depth: parents.iter().map(|parent| parent.depth()).max().unwrap_or(0) + 1,
            origin_server_ts: join.origin_server_ts(),
        };
        let draft =
            Draft::membership(join.sender(), join.sender(), Membership::Join, content_of(join));
        let event = draft.sign(*version, Some(room.id()), &citations, &self.identity).ok();
        Ok(event.map(|event| Signed { event, ..offered.clone() }))
    }
}

async fn until_parents_of(join: &Signed, room: &Room) -> Result<()> {
    loop {
        let (end, parents) = (room.status().log_end, join.event.prev_events().to_vec());
        let has_all = move |view: &View| -> Result<_> {
            for parent in parents {
                if !matches!(view.head_status(&parent)?, HeadStatus::Known) {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        if room.read(has_all).await? {
            return Ok(());
        }
        room.until(|status| status.log_end != end).await;
    }
}

/// Whether the resident has certainly not taken a join, and may take one on other parents. Synapse
/// says 500 if it lacks them.
pub(super) fn may_be_for_its_parents(failure: &Failure) -> bool {
    matches!(failure.status().map(u16::from), Some(400 | 403 | 404 | 500))
}
