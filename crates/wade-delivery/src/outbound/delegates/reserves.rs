//! Which members beside the witnesses may carry the [overflow](super::assignment).
//!
//! A delegate can take the content out of an event, or sit on it, and server names are free. So the
//! places are few, they go to those that were here first, and one site has one of them at most.

use std::{collections::HashSet, net::IpAddr};

use ruma::{OwnedServerName, ServerName};
use wade_limits::Address;

use crate::roster::Servers;

/// Witnesses among the longest-standing take up places too.
pub(super) const MAX_RESERVES: usize = 24;

/// Ports, subdomains and the end of an IPv6 address cost nothing.
#[derive(PartialEq, Eq, Hash)]
pub(super) enum Site {
    Address(Address),
    Domain(Vec<String>),
}

impl Site {
    pub(super) fn of(server: &ServerName) -> Self {
        let host = server.host().trim_matches(['[', ']', '.']);
        match host.parse::<IpAddr>() {
            Ok(ip) => Self::Address(ip.into()),
            Err(_) => Self::Domain(host.rsplit('.').take(2).map(str::to_lowercase).collect()),
        }
    }
}

/// `members` has the longest-standing first.
pub(super) fn choose(members: Vec<OwnedServerName>) -> Servers {
    let mut sites = HashSet::new();
    members.into_iter().filter(|it| sites.insert(Site::of(it))).take(MAX_RESERVES).collect()
}
