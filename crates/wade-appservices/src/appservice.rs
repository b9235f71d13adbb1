//! One application service, and what it may do.

use std::{fmt, net::IpAddr, sync::Arc};

use ruma::{OwnedUserId, RoomAliasId, ServerName, UserId};
use tokio::sync::Notify;
use wade_graph::{Graph, Membership, Prefix};
use wade_net::WebClient;
use wade_rooms::View;

use crate::registration::{Registration, RegistrationError};

/// Cheap to clone.
#[derive(Clone)]
pub struct Appservice {
    pub(crate) registration: Arc<Registration>,
    sender: OwnedUserId,
    pub(crate) web: WebClient,
    /// Told when it has answered a ping, so that a transaction need not wait out its back-off.
    pub(crate) is_back: Arc<Notify>,
}

impl fmt::Debug for Appservice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Appservice").field(&self.id()).finish()
    }
}

impl Appservice {
    pub(crate) fn new(
        registration: Registration,
        us: &ServerName,
        web: WebClient,
    ) -> Result<Self, RegistrationError> {
        let sender = registration.sender(us)?;
        Ok(Self { registration: registration.into(), sender, web, is_back: Arc::default() })
    }

    pub fn id(&self) -> &str {
        &self.registration.id
    }

    /// The user that it acts as unless it names another.
    pub fn sender(&self) -> &UserId {
        &self.sender
    }

    /// Whether it may act as `user`, and is told what concerns them. A pattern that names no server
    /// still gives it nobody else's users.
    pub fn has_user(&self, user: &UserId) -> bool {
        user == self.sender
            || user.server_name() == self.sender.server_name()
                && self.registration.namespaces.users.contains(user.as_str())
    }

    /// One of its users who is joined to the room. This blocks, and may read all our own members.
    pub fn a_member_of(&self, view: &View) -> wade_rooms::Result<Option<OwnedUserId>> {
        let ours = Prefix::server(self.sender.server_name());
        for entry in view.status().state.known().entries(view, ours) {
            let entry = entry?;
            if entry.membership == Some(Membership::Join)
                && let Some(user) = view.event(entry.event)?.target().filter(|it| self.has_user(it))
            {
                return Ok(Some(user.to_owned()));
            }
        }
        Ok(None)
    }

    pub fn has_alias(&self, alias: &RoomAliasId) -> bool {
        alias.server_name() == self.sender.server_name()
            && self.registration.namespaces.aliases.contains(alias.as_str())
    }

    pub(crate) fn reserves_user(&self, user: &UserId) -> bool {
        user == self.sender || self.registration.namespaces.users.reserves(user.as_str())
    }

    /// The sender never is.
    pub fn is_rate_limited_as(&self, user: &UserId) -> bool {
        user != self.sender && self.registration.rate_limited.unwrap_or(true)
    }

    pub(crate) fn may_connect_from(&self, ip: IpAddr) -> bool {
        let ranges = self.registration.ip_range_whitelist.as_deref().unwrap_or_default();
        ranges.is_empty() || ranges.iter().any(|range| range.0.contains(&ip.to_canonical()))
    }

    /// The name by which clients ask for the room directory of one of its networks. It has
    /// Synapse's form, which clients may have stored.
    pub fn instance_id(&self, network_id: &str) -> String {
        format!("{}|{network_id}", self.id())
    }
}
