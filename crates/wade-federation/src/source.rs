//! What one server can be asked about one room. Whom to ask, and when, is decided elsewhere.

mod backlogs;
mod download;
mod gather;
mod handover;
mod heads;
mod ids;
mod mending;
mod outliers;
mod question;
mod sighting;
mod stages;
mod state;
mod strain;
mod window;

use std::path::Path;

use ruma::OwnedServerName;
use wade_net::Transport;
use wade_rooms::Room;
use wade_store::Store;

use self::{backlogs::Backlogs, strain::Strain};
pub(crate) use self::{
    heads::{MAX_HEADS, TEMPLATE_LIMITS},
    ids::Accounts,
    question::{Answer, Copies, Question, STEPS_BEFORE_ASKING_FOR_ALL},
    sighting::Sighting,
    state::{Heard, Precedent},
};
use crate::{KeyRing, bulk::Bulk, checkpoint::Checkpoints, examine::Examiner, turns::Turns};

/// The means of getting events from other servers. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Retrieval {
    pub(crate) transport: Transport,
    pub(crate) keys: KeyRing,
    pub(crate) examiner: Examiner,
    pub(crate) bulk: Bulk,
    pub(crate) backlogs: Backlogs,
    pub(crate) strain: Strain,
    checkpoints: Checkpoints,
    whole_states: Turns,
    menders: mending::Menders,
}

impl Retrieval {
    /// Large answers are spooled in `folder`.
    pub(crate) fn new(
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
            menders: mending::Menders::new(store),
        }
    }

    pub(crate) fn source(&self, room: &Room, server: OwnedServerName) -> Source {
        Source { means: self.clone(), room: room.clone(), server }
    }
}

pub(crate) struct Source {
    means: Retrieval,
    room: Room,
    server: OwnedServerName,
}
