//! The servers of a run: their names, roles and places.

use std::net::{Ipv4Addr, SocketAddrV4};

use anyhow::{Result, ensure};
use ruma::OwnedServerName;
use wade_lab_faults::HostId;
use wade_lab_room::{Fate, Room};

use crate::scenario::{Role, Scenario, Servers};

/// All are below the ports that Linux hands out by itself, even where it has been given more.
const CLIENT_PORT: u16 = 12008;
const DNS_PORT: u16 = 12053;
const DIALLED_PORT: u16 = 12448;
const LISTENING_PORT: u16 = 12449;

const HOSTS_PER_SUBNET: usize = 250;

/// The loopback addresses `127.N.0.0/16`, which one run has to itself.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub(crate) struct Block(pub(crate) u8);

/// One server's part in the run.
#[derive(Clone, Debug)]
pub(crate) struct Part {
    pub(crate) id: HostId,
    pub(crate) name: OwnedServerName,
    pub(crate) ip: Ipv4Addr,
    pub(crate) role: Role,
    /// Whether it is a real server without extensions.
    pub(crate) is_plain: bool,
    pub(crate) machine: usize,
}

/// The room's servers, busiest first, and then the joiners.
#[derive(Clone)]
pub(crate) struct Cast(Vec<Part>);

impl Cast {
    /// Deals the servers out to the machines in turn.
    pub(crate) fn new(scenario: &Scenario, block: Block, machines: usize) -> Result<Self> {
        let count = scenario.room.servers + scenario.joiners();
        ensure!(count <= HOSTS_PER_SUBNET * HOSTS_PER_SUBNET, "{count} servers are too many");
        let part = |number: usize| {
            let role = match number {
                n if n < scenario.servers.residents => Role::Resident,
                n if n < scenario.servers.founders => Role::Founder,
                n if n < scenario.room.servers => Role::StandIn,
                _ => Role::Joiner,
            };
            let (subnet, host) = (number / HOSTS_PER_SUBNET, number % HOSTS_PER_SUBNET + 1);
            let ip = Ipv4Addr::new(127, block.0, subnet as u8, host as u8);
            let name = match scenario.servers.named {
                // Each has a domain of its own, since a server counts all hosts of one as a single site.
                true => format!("server{number}-lab{}.example", block.0).try_into()?,
                false => format!("{ip}:{DIALLED_PORT}").try_into()?,
            };
            let Servers { founders, plain_founders, .. } = scenario.servers;
            let is_plain = (founders - plain_founders..founders).contains(&number);
            Ok(Part { id: HostId(number), name, ip, role, is_plain, machine: number % machines })
        };
        (0..count).map(part).collect::<Result<_>>().map(Self)
    }

    /// Learns from the generated room which stand-ins have died.
    pub(super) fn bury(&mut self, room: &Room) {
        for (part, server) in self.0.iter_mut().zip(room.servers()) {
            if server.fate != Fate::Alive {
                part.role = Role::Dead;
            }
        }
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Part> {
        self.0.iter()
    }

    pub(crate) fn playing(&self, role: Role) -> impl Iterator<Item = &Part> {
        self.all().filter(move |part| part.role == role)
    }

    /// Residents included.
    pub(crate) fn founders(&self) -> impl Iterator<Item = &Part> {
        self.playing(Role::Resident).chain(self.playing(Role::Founder))
    }

    pub(crate) fn real_on(&self, machine: usize) -> impl Iterator<Item = &Part> {
        self.all().filter(move |part| part.role.is_real() && part.machine == machine)
    }

    pub(crate) fn machines(&self) -> usize {
        self.all().map(|part| part.machine + 1).max().unwrap_or(1)
    }

    pub(crate) fn names(&self, ids: &[HostId]) -> Vec<String> {
        ids.iter().map(|&id| self[id].name.to_string()).collect()
    }
}

impl std::ops::Index<HostId> for Cast {
    type Output = Part;

    fn index(&self, id: HostId) -> &Part {
        &self.0[id.0]
    }
}

impl Role {
    pub(crate) fn is_real(self) -> bool {
        matches!(self, Self::Resident | Self::Founder | Self::Joiner)
    }
}

impl Part {
    pub(crate) fn client_address(&self) -> SocketAddrV4 {
        SocketAddrV4::new(self.ip, CLIENT_PORT)
    }

    /// Where it looks up its peers, unless servers are named by their addresses.
    pub(crate) fn name_server(&self) -> Option<SocketAddrV4> {
        let first_of_block = Ipv4Addr::new(127, self.ip.octets()[1], 0, 0);
        (!self.name.is_ip_literal()).then_some(SocketAddrV4::new(first_of_block, DNS_PORT))
    }

    /// The address that its name leads to, where the modelled link begins.
    pub(crate) fn dialled_address(&self) -> SocketAddrV4 {
        SocketAddrV4::new(self.ip, DIALLED_PORT)
    }

    /// Where it serves federation, behind the link.
    pub(crate) fn listening_address(&self) -> SocketAddrV4 {
        SocketAddrV4::new(self.ip, LISTENING_PORT)
    }
}
