//! Finds other homeservers and makes signed requests of them.
//!
//! This crate owns the way from a server name to an answer: discovery, the refusal of private
//! addresses, TLS, the pool of connections, the bounds on how long an answer may take and how large
//! it may be, and whether it is the server's own or a proxy's. It never knows what a request means,
//! and never decides when to try again.
//!
//! A [`Transport`] that has not been used costs nothing: the DNS resolver, the system's
//! certificates and the task that closes idle connections all appear on first need.

mod address;
mod body;
mod canonical;
mod connect;
mod discovery;
mod dns;
mod error;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod last_errors;
mod network;
mod own_answer;
mod pool;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;
mod tls;
mod tolerant;
mod transport;
mod uplink;
mod web;
mod well_known;
mod x_matrix;

use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
    path::PathBuf,
    sync::Arc,
};

pub use ipnet::IpNet;
use ipnet::{Ipv4Net, Ipv6Net};
use ruma::OwnedServerName;
pub use url::Url;
use wade_blocklist::Blocklist;

use self::address::AddressPolicy;
pub use self::{
    body::BodyStart,
    error::{Error, Refusal, SetupError},
    last_errors::{LastError, LastErrors},
    network::{Network, Stream},
    own_answer::check_receipt,
    tolerant::{Tolerant, WellFormed},
    transport::{
        Begun, Download, FederationRequest, Limits, Listening, Location, SpoolLimits, Transport,
    },
    uplink::{HANDSHAKE_BYTES, HEAD_BYTES, Uplink},
    web::WebClient,
    x_matrix::XMatrix,
};

/// The operator's choices about outgoing federation traffic.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// PEM files of certificate authorities, trusted beside the system's.
    pub extra_ca: Vec<PathBuf>,
    /// Private and loopback ranges that may be contacted, which by default none may.
    pub allow_ips: Vec<IpNet>,
    /// Addresses to use in place of discovery. The certificate must still be the server name's.
    pub hosts: HashMap<OwnedServerName, SocketAddr>,
    /// DNS servers to ask in place of the system's.
    pub name_servers: Vec<SocketAddr>,
    /// The servers with which the operator federates. No other is contacted, or even looked up.
    pub servers: Blocklist,
    /// Takes the place of the internet: of discovery, TCP and TLS, and so of all the above.
    pub network: Option<Arc<dyn Network>>,
}

impl Settings {
    /// Whether `address` is public, or is listed.
    pub fn permits(&self, address: IpAddr) -> bool {
        AddressPolicy::allowing(self.allow_ips.clone()).permits(address)
    }

    /// For addresses that the operator has chosen, and so may be private.
    pub fn allowing_any_address(self) -> Self {
        let everywhere = vec![IpNet::V4(Ipv4Net::default()), IpNet::V6(Ipv6Net::default())];
        Self { allow_ips: everywhere, ..self }
    }
}
