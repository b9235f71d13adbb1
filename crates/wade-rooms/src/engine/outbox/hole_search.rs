//! How far each plain peer has been searched for events that it lacks behind its heads.

use ruma::ServerName;
use wade_store::rooms::LogIndex;

use super::Dispatch;
use crate::room_fields::hole_search_field;

impl Dispatch<'_> {
    pub(crate) fn record_search_for_holes(&mut self, server: &ServerName, end: LogIndex) {
        let room = self.base.cache().number;
        self.base.buffer.batch.set_room_field(room, &hole_search_field(server), &end);
    }
}
