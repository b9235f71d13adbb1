//! What a carrier can tell of a commission at once, without anybody's key.

use std::collections::BTreeSet;

use ruma::{OwnedServerName, RoomId, ServerName};
use wade_graph::{Body, Unverified};
use wade_http::MatrixError;
use wade_keys::verify::parse;
use wade_protocol::delegation::{Commission, MAX_COMMISSIONS, Task};
use wade_rooms::{Error, Status, View};

use super::assignment::GROUPS;
use crate::{outbound::load::Cargo, transaction::MAX_PDUS};

/// Why a commission is refused.
#[derive(Debug, thiserror::Error)]
pub enum Unfit {
    #[error(transparent)]
    Room(#[from] Error),
    #[error(transparent)]
    Request(#[from] MatrixError),
}

type Result<T, E = Unfit> = std::result::Result<T, E>;

/// What a transaction costs beside its events, and a peer in a report.
const OVERHEAD_BYTES: usize = 500;
const NAME_BYTES: usize = 50;
/// This bounds the commissions that are under way.
const LEAST_BYTES: usize = 10_000;

#[derive(Clone, Copy, Debug)]
pub(super) enum Role {
    Carrier,
    Agent,
}

/// A commission that is fit to be carried out.
pub struct Job {
    pub(super) ticket: u32,
    pub(super) role: Role,
    pub(super) sender: OwnedServerName,
    pub(super) cargo: Cargo,
    /// In the room, and allowed by its ACL.
    pub(super) peers: Vec<OwnedServerName>,
}

impl Job {
    pub fn vet_all(
        view: &View,
        room: &RoomId,
        asker: &ServerName,
        commissions: Vec<Commission>,
    ) -> Result<Vec<Self>> {
        let status = view.status();
        // A peer asks the bearer of an event for whatever it lacks, the state included.
        if status.state.is_partial() {
            return Err(Error::PartialState.into());
        } else if status.local_members == 0 {
            return Err(MatrixError::not_found("This server is not in the room").into());
        } else if commissions.len() > MAX_COMMISSIONS {
            return Err(
                MatrixError::too_large(format!("Over {MAX_COMMISSIONS} commissions")).into()
            );
        }
        commissions.into_iter().map(|commission| Self::vet(view, room, asker, commission)).collect()
    }

    fn vet(view: &View, room: &RoomId, asker: &ServerName, commission: Commission) -> Result<Self> {
        let Status { acl, destinations, .. } = view.status();
        let Commission { ticket, pdus, task } = commission;
        if pdus.len() > MAX_PDUS as usize {
            return Err(MatrixError::too_large(format!("Over {MAX_PDUS} PDUs")).into());
        }
        let events = pdus.iter().map(|pdu| parse(view.version(), room, pdu));
        let events: Vec<_> = events.collect::<Result<_, _>>().map_err(MatrixError::bad_json)?;
        // Peers apply the ACL to us, so we must apply it to those for whom we speak.
        let senders =
            Vec::from_iter(events.iter().map(|event| event.claimed_sender().server_name()));
        let sender = senders.first().ok_or_else(|| MatrixError::bad_json("No PDUs"))?;
        if !senders.iter().all(|sender| acl.allows(sender)) {
            return Err(MatrixError::forbidden("A sender's server is banned from the room").into());
        }

        let (role, mut peers) = match task {
            Task::PushTo(peers) => (Role::Carrier, BTreeSet::from_iter(peers)),
            Task::ShareOutAllBut(_) if senders.iter().any(|&sender| sender != asker) => {
                return Err(MatrixError::forbidden("An agent is for your own events").into());
            }
            Task::ShareOutAllBut(others) => {
                let others = BTreeSet::from_iter(others);
                (
                    Role::Agent,
                    destinations.servers().filter(|&it| !others.contains(it)).cloned().collect(),
                )
            }
        };
        peers.retain(|peer| peer != sender && destinations.contains(peer) && acl.allows(peer));
        // A plain peer would keep it in place of the intact copy.
        let is_spoiled = |event: &Unverified| {
            event.body() == Body::Redacted && event.claimed_sender().server_name() != asker
        };
        if events.iter().any(is_spoiled) {
            peers.clear();
        }
        let cargo = events.iter().map(|event| (event.hash(), event.json().to_owned())).collect();
        Ok(Self { ticket, role, sender: (*sender).to_owned(), cargo, peers: Vec::from_iter(peers) })
    }

    /// About what we will send for it. An agent sends to its carriers, and to a share of its own.
    pub(super) fn bytes(&self) -> usize {
        let copies = match self.role {
            Role::Carrier => self.peers.len(),
            Role::Agent => self.peers.len().min(2 * GROUPS),
        };
        let size: usize = self.cargo.iter().map(|(_, json)| json.get().len()).sum();
        LEAST_BYTES.max(size + copies * (size + OVERHEAD_BYTES) + self.peers.len() * NAME_BYTES)
    }
}
