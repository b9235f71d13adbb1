//! The three ways of asking for events that a room wants.

use std::time::Duration;

use ruma::{
    OwnedEventId, OwnedServerName, UInt,
    api::federation::{
        authorization::get_event_authorization,
        discovery::get_server_version,
        event::{get_event, get_missing_events},
    },
};
use serde_json::value::RawValue;
use wade_graph::{Body, Verified};
use wade_limits::sizes;
use wade_net::{FederationRequest, Limits};
use wade_rooms::View;

use super::PeerClient;

/// A resident can list any names, and many rooms can lack their state at once. So their roll calls
/// together make at most 100 requests a second, and hold at most 1,000 of our sockets.
const BETWEEN_CALLS: Duration = Duration::from_millis(10);
use crate::failure::{Failure, Result};

/// Most chains and gaps are short. One that goes on for longer than this is asked for whole.
pub(crate) const STEPS_BEFORE_ASKING_FOR_ALL: u32 = 3;

pub(super) const LIMITS: Limits = Limits { timeout: Duration::from_secs(15), max_bytes: 16 << 20 };

/// The boundary events of a join lie a little below its depth, and we want nothing from further back.
const BELOW_JOIN: u64 = 5;
const MAX_EARLIEST: usize = 100;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Question {
    Event(OwnedEventId, Copies),
    AuthChain(OwnedEventId),
    /// What lies between our heads and an event.
    Gap {
        before: OwnedEventId,
        limit: usize,
    },
}

/// Synapse serves other servers' events without their content while it has partial state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Copies {
    Intact,
    Any,
}

impl Copies {
    fn include(self, copy: &Verified) -> bool {
        self == Self::Any || copy.body() == Body::Intact
    }
}

pub struct Answer {
    /// How many events the server sent.
    pub size: usize,
    /// Those that verify and are not held.
    pub events: Vec<Verified>,
    /// The server without whose key no copy of the event that was asked for can verify. It is named once the room has
    /// been told all that it needs to go on without that event.
    pub silent_signer: Option<OwnedServerName>,
}

impl PeerClient {
    pub async fn ask(&self, question: Question) -> Result<Answer> {
        let makes_do = matches!(question, Question::Event(_, Copies::Any));
        let answer = self.ask_only(question).await?;
        for copy in answer.events.iter().filter(|_| makes_do) {
            self.recover_content_later(copy).await;
        }
        Ok(answer)
    }

    pub(super) async fn ask_only(&self, question: Question) -> Result<Answer> {
        let room = self.room.id().to_owned();
        let (pdus, copies) = match question {
            Question::Event(id, copies) => {
                let limits = Limits { max_bytes: sizes::EVENT_AS_RECEIVED as u64, ..LIMITS };
                let request = get_event::v1::Request::new(id.clone());
                let pdu = self.send_within(request, limits).await?.pdu;
                let mut answer = self.take_single(&id, pdu).await?;
                answer.events.retain(|event| copies.include(event) && event.id() == id);
                return Ok(answer);
            }
            Question::AuthChain(id) => {
                let request = get_event_authorization::v1::Request::new(room, id);
                // Redaction spares what authorization needs, and a long chain always has some.
                (self.send(request).await?.auth_chain, Copies::Any)
            }
            Question::Gap { before, limit } => {
                (self.ask_for_gap(before, limit).await?, Copies::Intact)
            }
        };
        let size = pdus.len();
        let mut events = self.clients.verifier.sift(&self.way_in(), &self.room, pdus).await?;
        events.retain(|event| copies.include(event));
        Ok(Answer { size, events, silent_signer: None })
    }

    async fn ask_for_gap(&self, before: OwnedEventId, limit: usize) -> Result<Vec<Box<RawValue>>> {
        let newest_heads =
            |view: &View| view.hashes(view.status().heads.iter().rev().take(MAX_EARLIEST).copied());
        // The IDs of our heads are not for a server that is outside the room.
        let is_member = self.room.status().destinations.contains(&self.server);
        let heads = if is_member { self.room.read(newest_heads).await? } else { Vec::new() };
        let earliest = heads.iter().map(|head| head.event_id()).collect();
        // A branch can be newer than our join and yet shallower, as on the far side of a partition.
        let (join_depth, child) = (self.room.status().join_boundary.depth, before.clone());
        let child = self.room.read(move |view| view.find(&child)).await?;
        let is_shallow = child.is_some_and(|child| child.depth() + BELOW_JOIN <= join_depth);
        let mut request =
            get_missing_events::v1::Request::new(self.room.id().into(), earliest, vec![before]);
        let join_depth = UInt::new_saturating(if is_shallow { 0 } else { join_depth });
        request.min_depth = join_depth.saturating_sub(UInt::new_saturating(BELOW_JOIN));
        let request = |limit| {
            let mut request = request.clone();
            request.limit = limit;
            request
        };
        Ok(self.ask_for_page(limit, request, LIMITS).await?.events)
    }

    /// Asks for so many `events`, or for as many as fit the `limits`. Synapse escapes all text that is
    /// not ASCII, so its answers can be several times as large as the events in them.
    pub(super) async fn ask_for_page<R: FederationRequest>(
        &self,
        mut events: usize,
        request: impl Fn(UInt) -> R,
        limits: Limits,
    ) -> Result<R::IncomingResponse> {
        loop {
            match self.send_within(request(UInt::new_saturating(events as u64)), limits).await {
                Err(Failure::Peer(_, error)) if error.is_too_large() && events > 1 => events /= 2,
                answer => return answer,
            }
        }
    }

    /// Whether the server itself answers at all.
    pub async fn is_up(&self, timeout: Duration) -> bool {
        let turn = self.clients.roll_calls.lock().await;
        tokio::time::sleep(BETWEEN_CALLS).await;
        drop(turn);
        let (transport, request) =
            (self.clients.transport.in_passing(), get_server_version::v1::Request::new());
        let answer = transport.send_raw(&self.server, request, Limits { timeout, max_bytes: 4096 });
        let error = answer.await.err();
        error.is_none_or(|it| it.refusal().is_some_and(|it| it.status.is_client_error()))
    }

    pub(super) async fn send<R: FederationRequest>(
        &self,
        request: R,
    ) -> Result<R::IncomingResponse> {
        self.send_within(request, LIMITS).await
    }

    pub(super) async fn send_within<R: FederationRequest>(
        &self,
        request: R,
        limits: Limits,
    ) -> Result<R::IncomingResponse> {
        let answer = self.clients.transport.send_within(&self.server, request, limits).await;
        answer.map_err(Failure::at(&self.server))
    }
}
