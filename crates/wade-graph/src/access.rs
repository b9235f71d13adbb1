//! Who may see what: history visibility and server ACLs.

use std::collections::HashSet;

use ruma::{
    ServerName,
    events::{StateEventType, room::server_acl::RoomServerAclEventContent},
};
use serde::Deserialize;
use serde_json::Value;

use crate::{Graph, Membership, Pdu, RoomState, Slot};

/// From the strictest to the most open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HistoryVisibility {
    Joined,
    Invited,
    Shared,
    WorldReadable,
}

impl HistoryVisibility {
    pub fn in_state<G: Graph>(graph: &G, state: RoomState) -> Result<Self, G::Error> {
        let event = state.event(graph, StateEventType::RoomHistoryVisibility)?;
        Ok(event.map_or(Self::Shared, |event| Self::set_by(&event)))
    }

    /// What an `m.room.history_visibility` event says. Anything unknown means `shared`.
    pub fn set_by(pdu: &Pdu) -> Self {
        match pdu.content_object().string("history_visibility").as_deref() {
            Some("joined") => Self::Joined,
            Some("invited") => Self::Invited,
            Some("world_readable") => Self::WorldReadable,
            _ => Self::Shared,
        }
    }

    /// Whether an event is visible to someone who had `membership` when it was sent. Under
    /// `shared` it is also visible to whoever joins later, which is the caller's to know.
    pub fn shows_to(self, membership: Option<Membership>) -> bool {
        match membership {
            Some(Membership::Join) => true,
            Some(Membership::Invite) if self == Self::Invited => true,
            _ => self == Self::WorldReadable,
        }
    }
}

impl Pdu {
    pub fn is_server_acl(&self) -> bool {
        self.slot() == Some(Slot::of(StateEventType::RoomServerAcl))
    }
}

/// A room's `m.room.server_acl`.
#[derive(Clone, Debug, Default)]
pub struct ServerAcl {
    patterns: Option<RoomServerAclEventContent>,
    /// A large room denies thousands of servers by name, which need not be tried one by one.
    denied_hosts: HashSet<String>,
}

impl ServerAcl {
    pub fn in_state<G: Graph>(graph: &G, state: RoomState) -> Result<Self, G::Error> {
        let event = state.event(graph, StateEventType::RoomServerAcl)?;
        Ok(event.map(|event| Self::set_by(&event)).unwrap_or_default())
    }

    /// Like Synapse, it skips what has the wrong type and keeps the rest.
    pub fn set_by(pdu: &Pdu) -> Self {
        // Content that cannot be read allows nobody.
        Self::from_content(&pdu.content_as().unwrap_or_default())
    }

    pub fn from_content(content: &Value) -> Self {
        let globs = |list: &str| {
            let globs = content[list].as_array().into_iter().flatten().filter_map(Value::as_str);
            globs.map(str::to_owned)
        };
        let is_name = |glob: &String| glob.is_ascii() && !glob.contains(['*', '?']);
        let (names, deny): (Vec<_>, _) = globs("deny").partition(is_name);
        let ip_literals = content["allow_ip_literals"].as_bool().unwrap_or(true);
        let patterns = RoomServerAclEventContent::new(ip_literals, globs("allow").collect(), deny);
        let denied_hosts = names.iter().map(|name| name.to_ascii_lowercase()).collect();
        Self { patterns: Some(patterns), denied_hosts }
    }

    /// Whether it lets in whoever it does not name.
    pub fn allows_strangers(&self) -> bool {
        self.patterns.as_ref().is_none_or(|acl| acl.allow.iter().any(|glob| glob == "*"))
    }

    /// No ACL allows a name with an empty label. With a final dot it is a second name for the same
    /// host and certificate, and Synapse takes no such name at all.
    pub fn allows(&self, server: &ServerName) -> bool {
        self.patterns.as_ref().is_none_or(|patterns| {
            !server.host().split('.').any(str::is_empty)
                && !self.denied_hosts.contains(&server.host().to_ascii_lowercase())
                && patterns.is_allowed(server)
        })
    }
}
