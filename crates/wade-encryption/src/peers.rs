//! Other servers: which of them we know, and asking many of them on behalf of one client.

use std::{collections::BTreeMap, time::Duration};

use futures_util::{StreamExt, stream};
use ruma::{OwnedServerName, OwnedUserId, ServerName, UserId};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout_at};
use wade_limits::sizes;
use wade_net::Limits;
use wade_net::{FederationRequest, Transport};
use wade_rooms::Rooms;

use crate::limits;

pub(crate) type ByUser<T> = BTreeMap<OwnedUserId, T>;
/// The servers that did not answer, in the form that clients are told.
pub(crate) type Failures = BTreeMap<OwnedServerName, Value>;

#[derive(Clone)]
pub(crate) struct Peers {
    server_name: OwnedServerName,
    rooms: Rooms,
    transport: Transport,
}

impl Peers {
    pub(crate) fn new(server_name: OwnedServerName, rooms: Rooms, transport: Transport) -> Self {
        Self { server_name, rooms, transport }
    }

    pub(crate) fn is_local(&self, user: &UserId) -> bool {
        user.server_name() == self.server_name
    }

    /// Whether `server` shares no room with us.
    pub(crate) fn is_stranger(&self, server: &ServerName) -> bool {
        self.rooms.shared_with(server).next().is_none()
    }

    /// Our own users, and the others.
    pub(crate) fn partition<T>(&self, users: ByUser<T>) -> (ByUser<T>, ByUser<T>) {
        users.into_iter().partition(|(user, _)| self.is_local(user))
    }

    /// Sends each server the request that `request` makes of its own users. The caller must take
    /// a server's word only for those.
    pub(crate) async fn ask<T, R: FederationRequest>(
        &self,
        users: ByUser<T>,
        wait: Option<Duration>,
        request: fn(ByUser<T>) -> R,
    ) -> (Vec<(OwnedServerName, R::IncomingResponse)>, Failures) {
        let deadline =
            Instant::now() + wait.unwrap_or(limits::DEFAULT_WAIT).min(limits::LONGEST_WAIT);
        let mut by_server = BTreeMap::<_, ByUser<T>>::new();
        for (user, question) in users {
            by_server.entry(user.server_name().to_owned()).or_default().insert(user, question);
        }
        let asking = by_server.into_iter().map(|(server, users)| {
            let (transport, request) = (self.transport.clone(), request(users));
            async move {
                let answer = timeout_at(
                    deadline,
                    transport.send_within(&server, request, Limits::up_to(sizes::DEVICE_KEYS)),
                )
                .await;
                (server, answer.unwrap_or(Err(wade_net::Error::TimedOut)))
            }
        });
        let mut outcomes =
            stream::iter(Vec::from_iter(asking)).buffer_unordered(limits::SERVERS_AT_ONCE);
        let (mut answers, mut failures) = (Vec::new(), Failures::new());
        while let Some((server, outcome)) = outcomes.next().await {
            match outcome {
                Ok(answer) => answers.push((server, answer)),
                Err(error) => {
                    tracing::debug!(%server, %error, "a server did not give its users' keys");
                    let status = error.refusal().map_or(503, |refusal| refusal.status.as_u16());
                    failures
                        .insert(server, json!({ "status": status, "message": "No usable answer" }));
                }
            }
        }
        (answers, failures)
    }
}
