//! Where each part of a replicated server runs.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Result, ensure};

use crate::{machines::Roster, plan::Part};

// These ports are the recipe's.
const DATABASE_PORT: u16 = 5432;
const PATRONI_PORT: u16 = 8432;
const CLIENT_PORT: u16 = 8018;
const FEDERATION_PORT: u16 = 8458;
const PROXY_PORT: u16 = 6432;

#[derive(Clone, Copy)]
pub(super) struct Place {
    /// Its machine's number in the roster.
    pub(super) machine: usize,
    /// Where the other parts reach it.
    pub(super) ip: IpAddr,
    /// An address on its machine's loopback that no server has.
    loopback: Ipv4Addr,
}

pub(super) struct Places {
    pub(super) nodes: [Place; 3],
    pub(super) processes: [Place; 2],
    /// The load balancer's listener for clients, as every machine can reach it.
    pub(super) balancer: SocketAddr,
}

impl Places {
    /// The load balancer is on the server's own machine, and the other parts are dealt out to the
    /// machines after that one. With six machines, each has its own.
    pub(super) fn new(server: &Part, roster: &Roster) -> Result<Self> {
        let machines = roster.addresses.len();
        ensure!(machines != 2, "a replicated server needs one machine, or three or more");
        let place = |number: u8| {
            let machine = (server.machine + usize::from(number)) % machines;
            let [_, block, ..] = server.ip.octets();
            let loopback = Ipv4Addr::new(127, block, u8::MAX, number + 1);
            let ip = if machines == 1 { loopback.into() } else { roster.addresses[machine] };
            Place { machine, ip, loopback }
        };
        let balancer = SocketAddr::new(place(0).ip, server.client_address().port());
        Ok(Self { nodes: [1, 2, 3].map(place), processes: [4, 5].map(place), balancer })
    }

    /// The variables with which the recipe's settings for HAProxy name the parts.
    pub(super) fn variables(&self) -> Vec<(String, String)> {
        let named = |name: &str, places: &[Place]| {
            let numbered = (1..).zip(places);
            Vec::from_iter(numbered.map(|(n, it)| (format!("{name}_{n}"), it.ip.to_string())))
        };
        [named("NODE", &self.nodes), named("PROCESS", &self.processes)].concat()
    }
}

impl Place {
    pub(super) fn database(self) -> SocketAddr {
        (self.ip, DATABASE_PORT).into()
    }

    pub(super) fn patroni(self) -> SocketAddr {
        (self.ip, PATRONI_PORT).into()
    }

    pub(super) fn clients(self) -> SocketAddr {
        (self.ip, CLIENT_PORT).into()
    }

    pub(super) fn peers(self) -> SocketAddr {
        (self.ip, FEDERATION_PORT).into()
    }

    pub(super) fn database_proxy(self) -> SocketAddr {
        (self.loopback, PROXY_PORT).into()
    }
}
