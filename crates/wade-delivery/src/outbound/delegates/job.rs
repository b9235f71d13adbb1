//! What a delegate can tell of a delegation at once, without anybody's key.

use std::collections::BTreeSet;

use ruma::{OwnedServerName, RoomId, ServerName};
use wade_graph::{Body, Unverified};
use wade_http::MatrixError;
use wade_keys::verify::parse;
use wade_protocol::delegation::{Delegation, Task};
use wade_rooms::{Error, Status, View};

use super::assignment::GROUPS;
use crate::{outbound::load::Payload, transaction::MAX_PDUS};

/// Why a delegation is refused.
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
/// This bounds the delegations that are under way.
const LEAST_BYTES: usize = 10_000;

#[derive(Clone, Copy, Debug)]
pub(super) enum Role {
    Delegate,
    Coordinator,
}

/// A delegation that is fit to be carried out.
pub struct Job {
    pub(super) ticket: u32,
    pub(super) role: Role,
    pub(super) sender: OwnedServerName,
    pub(super) payload: Payload,
    /// In the room, and allowed by its ACL.
    pub(super) peers: Vec<OwnedServerName>,
}

impl Job {
    pub fn vet_all(
        view: &View,
        room: &RoomId,
        asker: &ServerName,
        delegations: Vec<Delegation>,
    ) -> Result<Vec<Self>> {
        let status = view.status();
        // A peer asks the server that pushed an event for whatever it lacks, the state included.
        if status.state.is_partial() {
            return Err(Error::PartialState.into());
        } else if status.local_members == 0 {
            return Err(MatrixError::not_found("This server is not in the room").into());
        }
        delegations.into_iter().map(|delegation| Self::vet(view, room, asker, delegation)).collect()
    }

    fn vet(view: &View, room: &RoomId, asker: &ServerName, delegation: Delegation) -> Result<Self> {
        let Status { acl, destinations, .. } = view.status();
        let Delegation { ticket, pdus, task } = delegation;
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
            Task::PushTo(peers) => (Role::Delegate, BTreeSet::from_iter(peers)),
            Task::ShareOutAllBut(_) if senders.iter().any(|&sender| sender != asker) => {
                return Err(MatrixError::forbidden("An agent is for your own events").into());
            }
            Task::ShareOutAllBut(others) => {
                let others = BTreeSet::from_iter(others);
                (
                    Role::Coordinator,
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
        let payload = events.iter().map(|event| (event.hash(), event.json().to_owned())).collect();
        Ok(Self {
            ticket,
            role,
            sender: (*sender).to_owned(),
            payload,
            peers: Vec::from_iter(peers),
        })
    }

    /// About what we will send for it. A coordinator sends to its delegates, and to a share of its own.
    pub(super) fn bytes(&self) -> usize {
        let copies = match self.role {
            Role::Delegate => self.peers.len(),
            Role::Coordinator => self.peers.len().min(2 * GROUPS),
        };
        let size: usize = self.payload.iter().map(|(_, json)| json.get().len()).sum();
        LEAST_BYTES.max(size + copies * (size + OVERHEAD_BYTES) + self.peers.len() * NAME_BYTES)
    }
}
