//! Whether every event whose ID was returned is on every server that it is owed to.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use ruma::{
    OwnedRoomId, ServerName,
    api::federation::{
        authorization::get_event_authorization::v1 as event_auth, event::get_event::v1 as get_event,
    },
};
use serde::Deserialize;
use wade_net::{FederationRequest, Transport};

use super::{
    audit::as_peer,
    people::Person,
    world::{FOUNDER, Receipt, World},
};
use crate::{
    client::{Client, items, text},
    network::{Host, name_of},
    server::Manner,
};

pub(super) async fn all(world: &World, members: &[&Person]) -> Result<()> {
    let receipts = world.receipts.take();
    let mut copies = Copies::among(world, members)?;
    // Only another member can ask a server for what it hides.
    if copies.members.len() < 2 {
        return Ok(());
    }
    let mut gone = BTreeSet::new();
    for receipt @ Receipt { event, origin, asked, answered } in &receipts {
        if world.servers[*origin].has_lost(*asked, *answered)
            && !copies.survives(world, members, receipt).await?
        {
            world.count("events lost with a disk");
            gone.insert(event);
        }
    }
    for person in members {
        let Some(since) = person.settled_since(world) else { continue };
        let (host, shown) = (person.client.host, shown_to(world, &person.client).await?);
        for Receipt { event, origin, asked, .. } in &receipts {
            if *asked < since || gone.contains(event) {
                continue;
            }
            if shown.contains(event) || copies.serves(host, event).await? {
                world.count("events found where they are owed");
                continue;
            }
            let is_held = copies.holds(host, event).await?;
            ensure!(is_held, "saved: s{host} lacks {event} of s{origin}");
            let is_cut_off = copies.has_lost_an_ancestor(event).await?;
            ensure!(
                is_cut_off,
                "saved: s{host} has not placed {event}, whose ancestors all survive"
            );
            world.count("events held where they are owed, without their lost ancestors");
        }
    }
    Ok(())
}

async fn shown_to(world: &World, client: &Client) -> Result<BTreeSet<String>> {
    // Forwards, since going back would make the server fetch what it lacks.
    let page = client.get(&world.path("messages?dir=f&limit=1000")).await?;
    Ok(items(&page["chunk"]).iter().map(|event| text(&event["event_id"])).collect())
}

/// What the members' servers hold. Whatever they hide from clients, they still show to some peer.
struct Copies {
    room: OwnedRoomId,
    members: BTreeSet<Host>,
    as_peer: Vec<Transport>,
    found: BTreeMap<String, Option<Citations>>,
}

#[derive(Clone, Deserialize)]
struct Citations {
    prev_events: Vec<String>,
    auth_events: Vec<String>,
}

impl Copies {
    fn among(world: &World, members: &[&Person]) -> Result<Self> {
        let as_peer = world.servers.iter().map(|server| as_peer(world, server.host));
        let members = members.iter().map(|person| person.client.host).collect();
        Ok(Self {
            room: world.room.parse()?,
            members,
            as_peer: as_peer.collect::<Result<_>>()?,
            found: BTreeMap::new(),
        })
    }

    /// Whether a copy is on a server that was owed it and repairs others.
    async fn survives(&self, world: &World, members: &[&Person], it: &Receipt) -> Result<bool> {
        for person in members {
            let host = person.client.host;
            let is_owed = person.settled_since(world).is_some_and(|since| since <= it.asked);
            if (host == FOUNDER || is_owed && world.home_of(person).manner != Manner::Passive)
                && self.holds(host, &it.event).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A server tells any member the auth chain of what it holds, even if it cannot place that.
    async fn holds(&self, host: Host, event: &str) -> Result<bool> {
        let request = event_auth::Request::new(self.room.clone(), event.try_into()?);
        Ok(self.ask(host, self.asker_of(host)?, request).await?.is_some())
    }

    /// It serves a message that it cannot place only to the sender's server.
    async fn serves(&self, host: Host, event: &str) -> Result<bool> {
        let request = get_event::Request::new(event.try_into()?);
        Ok(self.ask(host, self.asker_of(host)?, request).await?.is_some())
    }

    fn asker_of(&self, host: Host) -> Result<Host> {
        self.members.iter().copied().find(|&it| it != host).context("there is nobody to ask")
    }

    /// Whether `event` descends from one that no member serves to any other, or is such a one.
    async fn has_lost_an_ancestor(&mut self, event: &str) -> Result<bool> {
        let (mut unvisited, mut seen) = (vec![event.to_owned()], BTreeSet::new());
        while let Some(id) = unvisited.pop() {
            let Some(Citations { prev_events, auth_events }) = self.find(&id).await? else {
                return Ok(true);
            };
            let cited = prev_events.into_iter().chain(auth_events);
            unvisited.extend(cited.filter(|id| seen.insert(id.clone())));
        }
        Ok(false)
    }

    async fn find(&mut self, event: &str) -> Result<Option<Citations>> {
        if !self.found.contains_key(event) {
            self.found.insert(event.to_owned(), self.search(event).await?);
        }
        Ok(self.found[event].clone())
    }

    async fn search(&self, event: &str) -> Result<Option<Citations>> {
        for &host in &self.members {
            for &asker in self.members.iter().filter(|&&asker| asker != host) {
                let request = get_event::Request::new(event.try_into()?);
                if let Some(answer) = self.ask(host, asker, request).await? {
                    return Ok(Some(serde_json::from_str(answer.pdu.get())?));
                }
            }
        }
        Ok(None)
    }

    async fn ask<R: FederationRequest>(
        &self,
        host: Host,
        asker: Host,
        request: R,
    ) -> Result<Option<R::IncomingResponse>> {
        match self.as_peer[asker].send(&ServerName::parse(name_of(host))?, request).await {
            Ok(answer) => Ok(Some(answer)),
            Err(wade_net::Error::Refused(refusal)) if refusal.status == 404 => Ok(None),
            Err(error) => Err(error).with_context(|| format!("asking s{host} as s{asker}")),
        }
    }
}
