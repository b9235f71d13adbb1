//! A room and, if it is a space, its children: what servers ask each other for to summarize it.

use std::ops::Not;

use ruma::{OwnedRoomId, OwnedServerName, RoomId, ServerName};
use serde::Serialize;
use tokio::sync::Mutex;
use wade_http::Result;
use wade_limits::{directory::PAGE_ROOMS, sizes};
use wade_rooms::{Room, View};
use wade_tasks::Turns;

use crate::{
    Asker, Directory, Summary,
    children::{Child, Children, json_bytes},
    not_found,
};

/// The answer to the Server-Server API's `/hierarchy`.
#[derive(Serialize)]
pub struct Hierarchy {
    pub(crate) room: Parent,
    /// Some of them. The asker can ask about the others singly.
    pub(crate) children: Vec<Parent>,
    pub(crate) inaccessible_children: Vec<OwnedRoomId>,
}

#[derive(Serialize)]
pub(crate) struct Parent {
    #[serde(flatten)]
    pub(crate) summary: Summary,
    pub(crate) children_state: Vec<Child>,
    /// The space has more children than are given.
    #[serde(rename = "org.riverbendcommons.children_omitted", skip_serializing_if = "Not::not")]
    pub(crate) children_omitted: bool,
}

impl From<Parent> for Hierarchy {
    fn from(room: Parent) -> Self {
        Self { room, children: Vec::new(), inaccessible_children: Vec::new() }
    }
}

impl Parent {
    pub(crate) fn childless(summary: Summary) -> Self {
        Self { summary, children_state: Vec::new(), children_omitted: false }
    }

    pub(crate) fn new(summary: Summary, children: Children) -> Self {
        Self {
            summary,
            children_omitted: children.are_cut_short(),
            children_state: children.in_order(),
        }
    }
}

/// Anybody may ask about a space, and a large one is long to read. So that is done for one server at a
/// time. Names are free, so not only each server but each space has one place in the queue.
pub(crate) struct Describing {
    by_server: Turns<OwnedServerName>,
    by_room: Turns<OwnedRoomId>,
    of_all: Mutex<()>,
}

impl Default for Describing {
    fn default() -> Self {
        Self { by_server: Turns::new(1), by_room: Turns::new(1), of_all: Mutex::default() }
    }
}

/// A large space's children come only with its full state. Until then others know better.
pub(crate) fn knows_children(room: &Room) -> bool {
    room.watch().borrow().resync.as_ref().is_none_or(|resync| !resync.has_only_settings)
}

impl Directory {
    pub async fn hierarchy(
        &self,
        id: &RoomId,
        server: &ServerName,
        suggested_only: bool,
    ) -> Result<Hierarchy> {
        let _of_server = self.describing.by_server.take(server.to_owned()).await;
        let _of_room = self.describing.by_room.take(id.to_owned()).await;
        let _turn = self.describing.of_all.lock().await;
        let room = self.parent_for(server, id, suggested_only).await?.ok_or_else(not_found)?;
        let (mut children, mut inaccessible_children) = (Vec::new(), Vec::new());
        let ids = room.children_state.iter().map(|child| child.room_id.clone());
        let is_known = |id: &OwnedRoomId| self.live_room(id).as_ref().is_some_and(knows_children);
        let mut bytes = json_bytes(&room);
        for id in Vec::from_iter(ids.filter(is_known).take(PAGE_ROOMS)) {
            let Some(child) = self.parent_for(server, &id, suggested_only).await? else {
                inaccessible_children.push(id);
                continue;
            };
            bytes += json_bytes(&child);
            if bytes > sizes::SPACE_WITH_SUMMARIES {
                break;
            }
            children.push(child);
        }
        Ok(Hierarchy { room, children, inaccessible_children })
    }

    pub(crate) async fn as_parent(&self, room: &Room, suggested_only: bool) -> Result<Parent> {
        let summary = self.summary_of(room.clone()).await?;
        if !summary.is_space() {
            return Ok(Parent::childless(summary));
        }
        let read = move |view: &View| {
            let mut children = Children::new(suggested_only);
            children.add_from_state(view)?;
            Ok(Parent::new(summary, children))
        };
        room.read(read).await
    }

    /// `None` if we are not in the room, or `server` may not preview it.
    async fn parent_for(
        &self,
        server: &ServerName,
        id: &RoomId,
        suggested_only: bool,
    ) -> Result<Option<Parent>> {
        let room = self.live_room(id).filter(|room| room.status().acl.allows(server));
        let Some(room) = room.filter(knows_children) else { return Ok(None) };
        let parent = self.as_parent(&room, suggested_only).await?;
        let asker = Asker::Server(server.to_owned());
        Ok(self.may_preview(&asker, &parent.summary).await?.then_some(parent))
    }
}
