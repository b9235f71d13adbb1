//! Writing a backup's keys out as JSON, a few at a time. Everything here blocks.

use std::io::{self, Write};

use ruma::{OwnedUserId, RoomId};
use serde_json::json;
use wade_http::{MatrixError, Result};
use wade_store::Store;

const KEYS_PER_READ: u32 = 1000;

pub(super) struct Reader {
    pub store: Store,
    pub user: OwnedUserId,
    pub version: u64,
}

impl Reader {
    pub(super) fn key(&self, room: &RoomId, session: &str) -> Result<String> {
        let key = self.store.backed_up_keys(&self.user, self.version, room, session, 1)?.pop();
        let key = key.filter(|key| key.session_id == session);
        Ok(key.ok_or_else(|| MatrixError::not_found("The backup has no such key"))?.json)
    }

    pub(super) fn write_all(&self, out: &mut dyn Write) -> io::Result<()> {
        let rooms =
            self.store.backed_up_rooms(&self.user, self.version).map_err(io::Error::other)?;
        write!(out, r#"{{"rooms":{{"#)?;
        for (number, room) in rooms.iter().enumerate() {
            write!(out, "{}{}:", if number > 0 { "," } else { "" }, json!(room))?;
            self.write_room(out, room)?;
        }
        write!(out, "}}}}")
    }

    pub(super) fn write_room(&self, out: &mut dyn Write, room: &RoomId) -> io::Result<()> {
        write!(out, r#"{{"sessions":{{"#)?;
        let (mut next, mut comma) = (Some(String::new()), "");
        while let Some(first) = next {
            let keys = self.store.backed_up_keys(
                &self.user,
                self.version,
                room,
                &first,
                KEYS_PER_READ + 1,
            );
            let mut keys = keys.map_err(io::Error::other)?.into_iter();
            for key in keys.by_ref().take(KEYS_PER_READ as usize) {
                write!(out, "{comma}{}:{}", json!(key.session_id), key.json)?;
                comma = ",";
            }
            next = keys.next().map(|key| key.session_id);
        }
        write!(out, "}}}}")
    }
}
