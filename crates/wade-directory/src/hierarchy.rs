//! A room and, if it is a space, its children: what another server asks for to summarize it.

use ruma::{OwnedRoomId, RoomId, ServerName, room::RoomType};
use serde::Serialize;
use serde_json::{Value, json};
use wade_graph::{Graph, Prefix};
use wade_http::Result;
use wade_rooms::{Room, View};

use crate::{Asker, Directory, Summary, not_found};

/// How many children are summarized in one answer. The asker can ask about the others singly.
const MAX_SUMMARIES: usize = 50;

/// The answer to the Server-Server API's `/hierarchy`.
#[derive(Serialize)]
pub struct Hierarchy {
    room: Parent,
    children: Vec<Parent>,
    inaccessible_children: Vec<OwnedRoomId>,
}

#[derive(Serialize)]
struct Parent {
    #[serde(flatten)]
    summary: Summary,
    children_state: Vec<Value>,
}

impl Directory {
    pub async fn hierarchy(
        &self,
        id: &RoomId,
        server: &ServerName,
        suggested_only: bool,
    ) -> Result<Hierarchy> {
        let room = self.parent(id, server, suggested_only).await?.ok_or_else(not_found)?;
        let (mut children, mut inaccessible_children) = (Vec::new(), Vec::new());
        let ids = room.children_state.iter().filter_map(|event| event["state_key"].as_str());
        let ids = ids.filter_map(|id| OwnedRoomId::try_from(id).ok());
        let held =
            Vec::from_iter(ids.filter(|id| self.live_room(id).is_some()).take(MAX_SUMMARIES));
        for id in held {
            match self.parent(&id, server, suggested_only).await? {
                Some(child) => children.push(child),
                None => inaccessible_children.push(id),
            }
        }
        Ok(Hierarchy { room, children, inaccessible_children })
    }

    /// `None` if we are not in the room, or `server` may not preview it.
    async fn parent(
        &self,
        id: &RoomId,
        server: &ServerName,
        suggested_only: bool,
    ) -> Result<Option<Parent>> {
        let room = self.live_room(id).filter(|room| room.status().acl.allows(server));
        // A large space's children come only with its full state. Until then others know better.
        let has_children =
            |room: &Room| room.status().resync.is_none_or(|it| !it.has_only_settings);
        let Some(room) = room.filter(has_children) else { return Ok(None) };
        let summary = room.read(Summary::of).await?;
        if !self.may_preview(&Asker::Server(server.to_owned()), &summary).await? {
            return Ok(None);
        }
        let children_state = match summary.room.room_type {
            Some(RoomType::Space) => room.read(move |view| children(view, suggested_only)).await?,
            _ => Vec::new(),
        };
        Ok(Some(Parent { summary, children_state }))
    }
}

/// The `m.space.child` events that name a server to join through. The others are removals.
fn children(view: &View, suggested_only: bool) -> wade_rooms::Result<Vec<Value>> {
    let mut children = Vec::new();
    for entry in view.status().state.known().entries(view, Prefix::NOT_MEMBERS) {
        let event = view.event(entry?.event)?;
        if event.type_name() != "m.space.child" {
            continue;
        }
        let event = view.shown(event)?.event;
        let content: Value = event.content_as().unwrap_or_default();
        let has_via = content["via"].as_array().is_some_and(|via| !via.is_empty());
        if has_via && (!suggested_only || content["suggested"] == true) {
            children.push(json!({
                "type": event.type_name(),
                "state_key": event.state_key(),
                "sender": event.sender(),
                "origin_server_ts": event.origin_server_ts(),
                "content": content,
            }));
        }
    }
    Ok(children)
}
