//! Whether every event whose ID was returned is on every server that it is owed to.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use ruma::{ServerName, api::federation::event::get_event::v1 as get_event};
use serde::Deserialize;
use wade_net::Transport;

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
    let Some(&other) = copies.members.iter().find(|&&host| host != FOUNDER) else { return Ok(()) };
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
        let asker = if host == FOUNDER { other } else { FOUNDER };
        for Receipt { event, origin, asked, .. } in &receipts {
            if *asked < since || gone.contains(event) {
                continue;
            }
            if shown.contains(event) || copies.serves(host, asker, event).await? {
                world.count("events found where they are owed");
                continue;
            }
            // Nobody can ask a server in its own name, so we cannot see what it has had back unplaced.
            let is_held = copies.holds(host, *origin, event).await?
                || host == *origin
                    && (host == FOUNDER || !copies.serves(FOUNDER, host, event).await?);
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
    members: BTreeSet<Host>,
    as_peer: Vec<Transport>,
    found: BTreeMap<String, Option<Citations>>,
}

#[derive(Clone, Deserialize)]
struct Citations {
    prev_events: Vec<String>,
    auth_events: Vec<String>,
}

enum Answer {
    Served(Citations),
    /// It has the event, and the asker is not in the room.
    Refused,
    Denied,
}

impl Copies {
    fn among(world: &World, members: &[&Person]) -> Result<Self> {
        let as_peer = world.servers.iter().map(|server| as_peer(world, server.host));
        let members = members.iter().map(|person| person.client.host).collect();
        Ok(Self { members, as_peer: as_peer.collect::<Result<_>>()?, found: BTreeMap::new() })
    }

    /// Whether a copy is on a server that was owed it and repairs others.
    async fn survives(&self, world: &World, members: &[&Person], it: &Receipt) -> Result<bool> {
        for person in members {
            let host = person.client.host;
            let is_owed = person.settled_since(world).is_some_and(|since| since <= it.asked);
            if (host == FOUNDER || is_owed && world.home_of(person).manner != Manner::Passive)
                && self.holds(host, it.origin, &it.event).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A server shows an event that it cannot place only to the event's `origin`.
    async fn holds(&self, host: Host, origin: Host, event: &str) -> Result<bool> {
        let asker =
            Some(origin).into_iter().chain(self.members.iter().copied()).find(|&it| it != host);
        let asker = asker.context("there is nobody to ask")?;
        Ok(!matches!(self.ask(host, asker, event).await?, Answer::Denied))
    }

    async fn serves(&self, host: Host, asker: Host, event: &str) -> Result<bool> {
        match self.ask(host, asker, event).await? {
            Answer::Served(_) => Ok(true),
            Answer::Denied => Ok(false),
            Answer::Refused => bail!("s{host} refuses {event} to s{asker}, which is in the room"),
        }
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
                if let Answer::Served(citations) = self.ask(host, asker, event).await? {
                    return Ok(Some(citations));
                }
            }
        }
        Ok(None)
    }

    async fn ask(&self, host: Host, asker: Host, event: &str) -> Result<Answer> {
        let (server, request) =
            (ServerName::parse(name_of(host))?, get_event::Request::new(event.try_into()?));
        match self.as_peer[asker].send(&server, request).await {
            Ok(answer) => Ok(Answer::Served(serde_json::from_str(answer.pdu.get())?)),
            Err(error) => match error.refusal().map(|refusal| refusal.status.as_u16()) {
                Some(403) => Ok(Answer::Refused),
                Some(404) => Ok(Answer::Denied),
                _ => Err(error).with_context(|| format!("asking {server} for {event}")),
            },
        }
    }
}
