//! Second-hand keys that have been contradicted. The [audit](wade_resync::key_revocation) takes them up.

use ruma::{OwnedRoomId, OwnedServerName};

use super::{Asker, KeyRing, owners::IfAskedLately};

/// A key that may have verified events of `room`, and that we no longer believe.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Dispute {
    pub server: OwnedServerName,
    pub room: OwnedRoomId,
    /// How often a key of that server has been contradicted there since the last audit ended.
    count: u32,
}

impl KeyRing {
    pub fn disputes(&self) -> Vec<Dispute> {
        self.0.ring.gather(|server, held| {
            let dispute = |(room, &count): (&OwnedRoomId, _)| Dispute {
                server: server.to_owned(),
                room: room.clone(),
                count,
            };
            Vec::from_iter(held.disputed.iter().map(dispute))
        })
    }

    /// Returns when there may be new [`Self::disputes`].
    pub async fn contradicted(&self) {
        self.0.ring.contradicted.notified().await;
    }

    /// Ends a dispute, unless another key has been contradicted since it was listed.
    pub fn close(&self, dispute: &Dispute) {
        self.0.ring.update(&dispute.server, |held| {
            held.disputed.retain(|room, count| (room, *count) != (&dispute.room, dispute.count));
        });
    }

    /// Gives the owners that we know only second-hand a chance to contradict what we heard.
    pub async fn ask_absent_owners(&self) {
        let absent = self
            .0
            .ring
            .gather(|server, held| held.is_only_second_hand().then(|| server.to_owned()));
        self.ask_owners(absent.into_iter().collect(), Asker::Rooms, IfAskedLately::BackOff).await;
    }
}
