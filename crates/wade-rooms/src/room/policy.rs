//! Asking a room's policy server to sign events (journal/policy-servers.md).
//!
//! It is asked between two turns of the room's writer, so a slow one holds up only the events that
//! lack its signature.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures_util::{StreamExt, future::BoxFuture, stream};
use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, ServerName};
use tokio::time::{Instant, timeout_at};
use wade_graph::{Draft, EventIndex, Membership, Pdu, PolicyServer, Verified};
use wade_store::rooms::ClientTransaction;

use super::Room;
use crate::{Error, PolicyRefusal, Result, View, is_dummy};

/// As in Synapse. Some policy servers fetch and examine an event's files before they answer.
const SENDING_TIMEOUT: Duration = Duration::from_secs(30);
/// For all the unsigned events that a peer gives us at once. Its signed ones wait behind them.
const RECEIVING_TIMEOUT: Duration = Duration::from_secs(3);
const REQUESTS_AT_ONCE: usize = 16;

/// The way to policy servers, which is over the network.
pub trait PolicyClient: Send + Sync {
    /// The signature with which `server` answers, in base64.
    fn sign<'a>(
        &'a self,
        server: &'a ServerName,
        event: &'a Pdu,
    ) -> BoxFuture<'a, Result<String, PolicyRefusal>>;
}

/// Shared by all rooms. It is empty until the server federates.
pub(crate) type SharedPolicyClient = Arc<OnceLock<Box<dyn PolicyClient>>>;

impl Room {
    pub(super) fn has_policy(&self) -> bool {
        self.status.borrow().has_policy
    }

    /// [`Self::send`] in a room that may have a policy server.
    pub(super) async fn send_under_policy(
        &self,
        draft: Draft,
        transaction: Option<ClientTransaction>,
    ) -> Result<OwnedEventId> {
        let (_turn, copy) = (self.senders.take(draft.sender.clone()).await, transaction.clone());
        if let Some(made) = self.writer.call(move |engine| engine.made_by(copy.as_ref())).await? {
            return Ok(made);
        }
        let (now, condition) = (self.clock(), self.condition);
        let build = self.writer.call(move |engine| {
            engine.check_condition(condition, &draft)?;
            engine.lead_in(&draft, now())?;
            engine.build_for_policy_server(&draft, now())
        });
        let event = self.with_policy_signature(build.await?).await?;
        self.writer.call(|engine| engine.send_screened(event, transaction)).await
    }

    /// [`Self::replace`] in a room that may have a policy server.
    pub(super) async fn replace_under_policy(
        &self,
        old: EventIndex,
        draft: Draft,
    ) -> Result<Option<OwnedEventId>> {
        let (_turn, copy) = (self.senders.take(draft.sender.clone()).await, draft.clone());
        let build = self.writer.call(move |engine| {
            let now = MilliSecondsSinceUnixEpoch::now();
            engine
                .would_replace(old, &draft)?
                .then(|| engine.build_for_policy_server(&draft, now))
                .transpose()
        });
        let Some(event) = build.await? else { return Ok(None) };
        let event = self.with_policy_signature(event).await?;
        // A kick may have come while the policy server was asked.
        let send = self.writer.call(move |engine| {
            engine.would_replace(old, &copy)?.then(|| engine.send_screened(event, None)).transpose()
        });
        send.await
    }

    /// An event that we are about to send, with the signature of the room's policy server if it has
    /// one. A user's own leave goes without if it must, since nobody may be kept in a room.
    pub async fn with_policy_signature(&self, event: Verified) -> Result<Verified> {
        if !self.has_policy() {
            return Ok(event);
        }
        let Some(server) = self.read(View::policy_server).await? else { return Ok(event) };
        if server.recommends(self.version(), &event) {
            return Ok(event);
        }
        let is_own_leave =
            event.membership() == Some(Membership::Leave) && event.target() == Some(event.sender());
        match self.ask(&server, &event, Instant::now() + SENDING_TIMEOUT).await {
            Err(_) if is_own_leave => Ok(event),
            signed => signed,
        }
    }

    /// A peer's events in the same order, and the IDs of those that the policy server does not sign.
    pub(super) async fn screen(
        &self,
        mut events: Vec<Verified>,
    ) -> Result<(Vec<Verified>, Vec<OwnedEventId>)> {
        let mut refused = Vec::new();
        if !self.has_policy() {
            return Ok((events, refused));
        }
        let copies = events.clone();
        let Some((server, unsigned)) = self.read(|view| unsigned_among(view, copies)).await? else {
            return Ok((events, refused));
        };
        let (server, deadline) = (&server, Instant::now() + RECEIVING_TIMEOUT);
        let ask = |(at, event): (usize, Verified)| async move {
            (at, self.ask(server, &event, deadline).await)
        };
        let mut answers = stream::iter(unsigned).map(ask).buffer_unordered(REQUESTS_AT_ONCE);
        while let Some((at, answer)) = answers.next().await {
            match answer {
                // Those to whom we pass it on then need not ask.
                Ok(signed) => events[at] = signed,
                Err(why) => {
                    tracing::debug!(id = %events[at].id(), "the policy server has not signed an event: {why}");
                    refused.push(events[at].id().to_owned());
                }
            }
        }
        Ok((events, refused))
    }

    /// Has the room hide those of a page's `events` that the policy server does not sign.
    pub(super) async fn screen_history(&self, events: Vec<OwnedEventId>) -> Result<()> {
        if !self.has_policy() {
            return Ok(());
        }
        let events =
            self.writer.call(move |engine| engine.timeline().history_to_screen(&events)).await?;
        let (_, refused) = self.screen(events).await?;
        self.writer.call(|engine| engine.receive_screened(refused, |_| Ok(()))).await
    }

    async fn ask(
        &self,
        server: &PolicyServer,
        event: &Verified,
        deadline: Instant,
    ) -> Result<Verified> {
        let failure = |what| {
            let message = format!("The room's policy server, {}, {what}", server.name);
            Error::Policy(PolicyRefusal { status: 502, errcode: "M_UNKNOWN".to_owned(), message })
        };
        let client = self.policy_client.get().ok_or_else(|| failure("cannot be asked"))?;
        let answer = timeout_at(deadline, client.sign(&server.name, event)).await;
        let signature = answer.map_err(|_| failure("has not answered"))?.map_err(Error::Policy)?;
        let signed = server.add_signature(self.version(), event, signature)?;
        let is_valid = server.recommends(self.version(), &signed);
        is_valid.then_some(signed).ok_or_else(|| failure("has not signed with the room's key"))
    }
}

type Unsigned = Vec<(usize, Verified)>;

/// The room's policy server, and the new events that lack its signature, each with its place among
/// `events`. A dummy event needs none, since nobody is shown it.
fn unsigned_among(view: &View, events: Vec<Verified>) -> Result<Option<(PolicyServer, Unsigned)>> {
    let (Some(server), mut unsigned) = (view.policy_server()?, Vec::new()) else { return Ok(None) };
    for (at, event) in events.into_iter().enumerate() {
        if !is_dummy(&event)
            && !server.recommends(view.version(), &event)
            && !is_in_graph(view, &event)?
        {
            unsigned.push((at, event));
        }
    }
    Ok(Some((server, unsigned)))
}

/// If it is, whether it is shown has been decided.
fn is_in_graph(view: &View, event: &Pdu) -> Result<bool> {
    let Some(stored) = view.find(event.id())? else { return Ok(false) };
    Ok(view.meta(stored.index)?.log_index.is_some())
}
