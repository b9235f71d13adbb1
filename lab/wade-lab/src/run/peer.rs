//! Asks real servers for events as a fellow member of the room would, from behind their links.

use std::sync::Arc;

use anyhow::Result;
use serde::Deserialize;
use serde_json::value::RawValue;
use tokio::sync::Semaphore;
use wade_lab_room::{Authority, Call, Caller, FederationClient, Key, Tcp};

use crate::{
    client::escape,
    plan::{Part, Plan, Role},
};

const REQUESTS_IN_FLIGHT: usize = 512;

pub(crate) struct Peer {
    client: FederationClient,
    places: Semaphore,
    /// Two, since a server is not asked in its own name.
    callers: Vec<Caller>,
}

impl Peer {
    pub(super) fn new(plan: &Plan, authority: &Authority) -> Result<Self> {
        let addresses = plan.cast.all().map(|it| (it.name.clone(), it.listening_address().into()));
        let client = FederationClient::new(authority, addresses.collect(), Arc::new(Tcp))?;
        let members = plan.cast.founders().chain(plan.cast.playing(Role::StandIn)).take(2);
        let caller = |part: &Part| Caller {
            name: part.name.clone(),
            key: Key::current(plan.scenario.seed, &part.name),
        };
        Ok(Self {
            client,
            places: Semaphore::new(REQUESTS_IN_FLIGHT),
            callers: members.map(caller).collect(),
        })
    }

    /// `None` unless the server serves the event.
    pub(super) async fn event(&self, server: &Part, event_id: &str) -> Option<Box<RawValue>> {
        #[derive(Deserialize)]
        struct Answer {
            pdus: Vec<Box<RawValue>>,
        }

        let caller = self.callers.iter().find(|caller| caller.name != server.name)?;
        let uri = format!("/_matrix/federation/v1/event/{}", escape(event_id));
        let _place = self.places.acquire().await;
        let response = self.client.call(caller, &server.name, Call::get(&uri)).await.ok()?;
        serde_json::from_slice::<Answer>(response.body()).ok()?.pdus.pop()
    }
}
