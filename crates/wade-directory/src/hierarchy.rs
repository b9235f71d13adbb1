//! A room and, if it is a space, its children: what servers ask each other for to summarize it.

use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedRoomId, OwnedServerName, OwnedUserId, RoomId, ServerName,
    api::federation::space::get_hierarchy::v1 as get_hierarchy, room::RoomType,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, value::RawValue};
use wade_graph::{Graph, Prefix};
use wade_http::Result;
use wade_limits::{
    directory::{PAGE_ROOMS, SERVERS_ASKED, SUMMARY_TIMEOUT},
    sizes,
};
use wade_net::{Error, Limits, WellFormed};
use wade_rooms::{Room, View};

use crate::{Asker, Directory, Summary, listed::Listed, not_found};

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
}

/// An `m.space.child` event, stripped.
#[derive(Serialize, Deserialize)]
#[serde(tag = "type", rename = "m.space.child")]
pub(crate) struct Child {
    #[serde(rename = "state_key")]
    pub(crate) room_id: OwnedRoomId,
    sender: OwnedUserId,
    origin_server_ts: MilliSecondsSinceUnixEpoch,
    /// It stays text, since a tree of tiny objects takes a hundred times as much memory.
    content: Box<RawValue>,
}

impl Child {
    fn field(&self, name: &str) -> Value {
        let mut content: Value = serde_json::from_str(self.content.get()).unwrap_or_default();
        content.get_mut(name).map(Value::take).unwrap_or_default()
    }

    pub(crate) fn via(&self) -> impl Iterator<Item = OwnedServerName> {
        let listed = if let Value::Array(listed) = self.field("via") { listed } else { Vec::new() };
        listed.into_iter().filter_map(|server| server.as_str()?.try_into().ok())
    }

    /// Client-Server API, "Ordering of children within a space".
    fn rank(&self) -> impl Ord + use<> {
        let is_valid = |order: &&str| {
            order.len() <= 50 && order.bytes().all(|byte| (b' '..=b'~').contains(&byte))
        };
        let order = self.field("order").as_str().filter(is_valid).map(str::to_owned);
        (order.is_none(), order, self.origin_server_ts, self.room_id.clone())
    }
}

impl Parent {
    /// Keeps the children that count, in order. An event that names no server is a removal.
    fn new(summary: Summary, mut children: Vec<Child>, suggested_only: bool) -> Self {
        children.retain(|child| {
            summary.room.room_type == Some(RoomType::Space)
                && child.via().next().is_some()
                && (!suggested_only || child.field("suggested") == true)
        });
        children.sort_by_cached_key(Child::rank);
        Self { summary, children_state: children }
    }

    pub(crate) async fn of(room: &Room, suggested_only: bool) -> Result<Self> {
        let read = move |view: &View| {
            let summary = Summary::of(view)?;
            let is_space = summary.room.room_type == Some(RoomType::Space);
            let children = if is_space { children(view)? } else { Vec::new() };
            Ok(Self::new(summary, children, suggested_only))
        };
        room.read(read).await
    }

    fn bytes(&self) -> usize {
        self.children_state.iter().map(|child| child.content.get().len()).sum()
    }
}

/// A large space's children come only with its full state. Until then others know better.
pub(crate) fn knows_children(room: &Room) -> bool {
    room.status().resync.is_none_or(|resync| !resync.has_only_settings)
}

impl Directory {
    pub async fn hierarchy(
        &self,
        id: &RoomId,
        server: &ServerName,
        suggested_only: bool,
    ) -> Result<Hierarchy> {
        let room = self.parent_for(server, id, suggested_only).await?.ok_or_else(not_found)?;
        let (mut children, mut inaccessible_children) = (Vec::new(), Vec::new());
        let ids = room.children_state.iter().map(|child| child.room_id.clone());
        let is_known = |id: &OwnedRoomId| self.live_room(id).as_ref().is_some_and(knows_children);
        let mut bytes = room.bytes();
        for id in Vec::from_iter(ids.filter(is_known).take(PAGE_ROOMS)) {
            match self.parent_for(server, &id, suggested_only).await? {
                Some(child) if bytes + child.bytes() > sizes::SPACE_CHILDREN => break,
                Some(child) => {
                    bytes += child.bytes();
                    children.push(child);
                }
                None => inaccessible_children.push(id),
            }
        }
        Ok(Hierarchy { room, children, inaccessible_children })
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
        let parent = Parent::of(&room, suggested_only).await?;
        let asker = Asker::Server(server.to_owned());
        Ok(self.may_preview(&asker, &parent.summary).await?.then_some(parent))
    }

    /// What the first server to answer says of a room. Its children's own children are left out.
    pub(crate) async fn ask_about(
        &self,
        id: &RoomId,
        via: &[OwnedServerName],
        suggested_only: bool,
    ) -> Option<Hierarchy> {
        let mut asked: Vec<&ServerName> = Vec::new();
        for server in via.iter().map(AsRef::as_ref).chain(id.server_name()) {
            if server == self.server_name || asked.contains(&server) {
                continue;
            } else if asked.len() == SERVERS_ASKED {
                break;
            }
            asked.push(server);
            let mut request = get_hierarchy::Request::new(id.to_owned());
            request.suggested_only = suggested_only;
            let limits = Limits { timeout: SUMMARY_TIMEOUT, ..Limits::up_to(sizes::ROOM_LIST) };
            let answer = self.transport.send_for(server, request, limits).await;
            match answer
                .and_then(|answer| from_answer(answer, suggested_only).map_err(Error::bad_answer))
            {
                Ok(found) if found.room.summary.room.room_id == id => return Some(found),
                Ok(_) => tracing::debug!(%server, room = %id, "got the summary of another room"),
                Err(error) => tracing::debug!(%server, room = %id, %error, "got no summary"),
            }
        }
        None
    }
}

#[derive(Deserialize)]
struct Answer {
    room: Box<RawValue>,
    children: WellFormed<Listed>,
    inaccessible_children: WellFormed<OwnedRoomId>,
}

fn from_answer(answer: Answer, suggested_only: bool) -> serde_json::Result<Hierarchy> {
    #[derive(Deserialize)]
    struct Space {
        children_state: WellFormed<Child>,
    }
    let Space { children_state } = serde_json::from_str(answer.room.get())?;
    let parent = |listed: Listed, children| Parent::new(listed.into(), children, suggested_only);
    Ok(Hierarchy {
        room: parent(serde_json::from_str(answer.room.get())?, children_state.0),
        children: answer.children.0.into_iter().map(|it| parent(it, Vec::new())).collect(),
        inaccessible_children: answer.inaccessible_children.0,
    })
}

/// As many as fit in [`sizes::SPACE_CHILDREN`].
fn children(view: &View) -> wade_rooms::Result<Vec<Child>> {
    let (mut children, mut bytes) = (Vec::new(), 0);
    for entry in view.status().state.known().entries(view, Prefix::NOT_MEMBERS) {
        let event = view.event(entry?.event)?;
        if event.type_name() == "m.space.child"
            && let Some(Ok(room_id)) = event.state_key().map(OwnedRoomId::try_from)
        {
            let event = view.shown(event)?.event;
            bytes += event.size();
            if bytes > sizes::SPACE_CHILDREN {
                break;
            }
            children.push(Child {
                room_id,
                sender: event.sender().to_owned(),
                origin_server_ts: event.origin_server_ts(),
                content: event.content().to_owned(),
            });
        }
    }
    Ok(children)
}
