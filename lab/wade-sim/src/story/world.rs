//! The servers, the people and the room, and what has been promised to whom.

use std::{cell::RefCell, collections::BTreeSet, path::Path, time::Duration};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use rand::{RngExt, rngs::StdRng};
use serde_json::{Map, json};

use super::people::{Person, Role};
use crate::{
    client::{Client, text},
    kernel::now,
    network::{Host, Network},
    outcome::Tally,
    server::{Manner, Server, Thresholds},
};

/// It keeps its extensions and never leaves, since plain peers alone promise nothing.
pub(super) const FOUNDER: Host = 0;

/// An event whose ID a client was given.
#[derive(Clone)]
pub(super) struct Receipt {
    pub event: String,
    pub origin: Host,
    pub asked: Duration,
    pub answered: Duration,
}

pub(super) struct World {
    pub network: Network,
    pub servers: Vec<Server>,
    /// A server that stays out of the storm, and joins in the audit.
    pub latecomer: Server,
    /// The first is the room's creator.
    pub people: Vec<Person>,
    pub room: String,
    pub founded: Duration,
    pub receipts: RefCell<Vec<Receipt>>,
    pub tally: RefCell<Tally>,
    /// Members from the start who never do anything, so that a partial state omits them.
    lurkers: Vec<String>,
}

impl World {
    pub(super) async fn found(rng: &mut StdRng, folder: &Path) -> Result<Self> {
        let (network, count) = (Network::new(rng.random()), rng.random_range(3..=8));
        let plain_share = [0.0, 0.25, 0.6][rng.random_range(..3_usize)];
        // The room is relayed always, or as servers come and go, or never.
        let relay_above = [0, count - 2, 32][rng.random_range(..3_usize)];
        let chunks_above = [0, 4, 255][rng.random_range(..3_usize)];
        let thresholds = Thresholds { relay_above, chunks_above };
        tracing::info!("{thresholds:?}");
        let (mut servers, mut people) = (Vec::new(), Vec::new());
        for host in 0..count {
            let manner = match host != FOUNDER && rng.random_bool(plain_share) {
                true if rng.random() => Manner::Passive,
                true => Manner::Plain,
                false => Manner::Wade,
            };
            tracing::info!("s{host} is {manner:?}");
            servers.push(Server::new(host, manner, thresholds, &network, folder)?);
            for name in ["ada", "bob"].into_iter().take(1 + usize::from(rng.random_bool(0.3))) {
                let role = match people.is_empty() {
                    true => Role::Creator,
                    false if rng.random_bool(0.5) => Role::Regular,
                    false => Role::Drifter,
                };
                people.push(Person::new(Client::new(name, host, &network), role));
            }
        }
        let latecomer = Server::new(count, Manner::Wade, thresholds, &network, folder)?;
        try_join_all(servers.iter().map(Server::start)).await?;
        try_join_all(people.iter().map(|person| person.client.register())).await?;

        let room = create_room(&people, rng).await?;
        let mut lurkers = Vec::new();
        for name in ["lurker", "sleeper"] {
            let lurker = Client::new(name, FOUNDER, &network);
            lurker.register().await?;
            lurker.post(&format!("/join/{room}"), json!({})).await?;
            lurkers.push(lurker.id);
        }
        let (founded, receipts, tally) = (now(), RefCell::default(), RefCell::default());
        Ok(Self { network, servers, latecomer, people, room, founded, receipts, tally, lurkers })
    }

    pub(super) fn home_of(&self, person: &Person) -> &Server {
        &self.servers[person.client.host]
    }

    pub(super) fn path(&self, rest: &str) -> String {
        format!("/rooms/{}/{rest}", self.room)
    }

    pub(super) fn count(&self, what: &str) {
        *self.tally.borrow_mut().entry(what.to_owned()).or_default() += 1;
    }

    /// For any list of members that claims to be all of them.
    pub(super) fn check_complete(
        &self,
        asker: &Client,
        members: impl IntoIterator<Item = String>,
    ) -> Result<()> {
        let members = BTreeSet::from_iter(members);
        let is_complete = self.lurkers.iter().all(|lurker| members.contains(lurker));
        ensure!(is_complete, "partial: {} was told that the members are {members:?}", asker.id);
        Ok(())
    }
}

/// Moderators may appoint and demote one another, so that forks have something to fight over.
async fn create_room(people: &[Person], rng: &mut StdRng) -> Result<String> {
    let version = rng.random_range(10..=12);
    let mut users = Map::new();
    for Person { client, role, .. } in people {
        match role {
            Role::Creator if version >= 12 => None,
            Role::Creator => users.insert(client.id.clone(), 100.into()),
            _ => users.insert(client.id.clone(), [0, 50, 75][rng.random_range(..3_usize)].into()),
        };
    }
    let request = json!({
        "preset": "public_chat",
        "room_version": version.to_string(),
        "power_level_content_override": { "users": users, "events": {} },
    });
    let room = text(&people[0].client.post("/createRoom", request).await?["room_id"]);
    tracing::info!("{room} has version {version} and the levels {}", json!(users));
    Ok(room)
}
