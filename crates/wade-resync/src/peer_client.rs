//! What one server can be asked about one room. Whom to ask, and when, is decided elsewhere.

mod backlogs;
mod chunks;
mod content_recovery;
mod handover;
mod heads;
mod outliers;
mod overload;
mod question;
mod sighting;
mod snapshot;
mod stages;
mod state;
mod state_ids;
mod window;

use std::path::Path;

use ruma::OwnedServerName;
use wade_keys::{KeyRing, verify::Examiner};
use wade_net::Transport;
use wade_rooms::Room;
use wade_store::Store;

pub(crate) use self::question::STEPS_BEFORE_ASKING_FOR_ALL;
use self::{backlogs::Backlogs, overload::Strain};
pub use self::{
    heads::{MAX_HEADS, TEMPLATE_LIMITS},
    question::{Answer, Copies, Question},
    sighting::Sighting,
    state::{Heard, Precedent},
    state_ids::Accounts,
};
use crate::{large_answer::Bulk, room_locks::Turns, snapshot::Checkpoints};

/// The means of getting events from other servers. Cheap to clone.
#[derive(Clone)]
pub struct Retrieval {
    pub transport: Transport,
    pub keys: KeyRing,
    pub examiner: Examiner,
    pub bulk: Bulk,
    pub backlogs: Backlogs,
    pub strain: Strain,
    checkpoints: Checkpoints,
    whole_states: Turns,
    menders: content_recovery::Menders,
}

impl Retrieval {
    /// Large answers are spooled in `folder`.
    pub fn new(
        store: Store,
        transport: Transport,
        keys: KeyRing,
        examiner: Examiner,
        checkpoints: Checkpoints,
        folder: &Path,
    ) -> Self {
        let bulk = Bulk::new(transport.clone(), examiner.clone(), folder);
        Self {
            transport,
            keys,
            examiner,
            bulk,
            backlogs: Backlogs::default(),
            strain: Strain::default(),
            checkpoints,
            whole_states: Turns::default(),
            menders: content_recovery::Menders::new(store),
        }
    }

    pub fn source(&self, room: &Room, server: OwnedServerName) -> Source {
        Source { means: self.clone(), room: room.clone(), server }
    }
}

pub struct Source {
    means: Retrieval,
    room: Room,
    server: OwnedServerName,
}
