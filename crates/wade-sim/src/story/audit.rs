//! What must be so once the faults have passed, as seen from outside.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use ruma::{
    ServerName,
    api::federation::{
        event::get_event::v1 as get_event, membership::prepare_join_event::v1 as make_join,
    },
};
use serde_json::json;
use tokio::time::sleep;
use wade_graph::RoomVersion;
use wade_net::Transport;

use super::{
    SILENCE,
    follower::{State, state_of},
    people::Person,
    world::{FOUNDER, Receipt, World},
};
use crate::{
    client::{Client, items, text},
    kernel::{Process, now},
    network::{Host, name_of},
    server::Manner,
};

const JOIN_LIMIT: Duration = Duration::from_secs(3);

pub(super) fn rooms_are_full(world: &World) -> Result<()> {
    for person in &world.people {
        let (picture, id) = (person.picture.borrow(), &person.client.id);
        if person.settled_since(world).is_some() {
            ensure!(picture.is_joined, "join: {id} joined, and is not shown the room");
            ensure!(!picture.is_partial, "join: {id} still has partial state");
        }
    }
    Ok(())
}

pub(super) async fn all(world: &World) -> Result<()> {
    let creator = &world.people[0].client;
    let state = state_for(world, creator).await?;
    let joined = creator.get(&world.path("joined_members")).await?;
    let mut members = Vec::new();
    for person in &world.people {
        let is_member = joined["joined"].get(&person.client.id).is_some();
        if is_known_member(world, person, is_member).await? {
            members.push(person);
        }
    }
    let (wade, passive): (Vec<&Person>, Vec<&Person>) =
        members.iter().partition(|person| world.home_of(person).manner != Manner::Passive);
    try_join_all(wade.into_iter().map(|person| converges(world, person, &state))).await?;
    all_is_saved(world, &members).await?;

    // Other homeservers are promised no more than that our next event cites what counts (ruling 3).
    if !passive.is_empty() {
        creator.put(&world.path("send/m.room.message/last"), json!({ "body": "Well" })).await?;
        sleep(SILENCE).await;
        try_join_all(passive.into_iter().map(|person| converges(world, person, &state))).await?;
    }
    a_latecomer_joins(world, state).await
}

async fn state_for(world: &World, client: &Client) -> Result<State> {
    let events = client.get(&world.path("state")).await;
    let events = events.with_context(|| format!("join: {} cannot get the state", client.id))?;
    Ok(state_of(items(&events)))
}

/// Whether both the room and their own server count `person` as joined.
async fn is_known_member(world: &World, person: &Person, is_member: bool) -> Result<bool> {
    let (client, id) = (&person.client, &person.client.id);
    let is_at_home = match client.get("/joined_rooms").await {
        Err(failure) if failure.is("M_UNKNOWN_TOKEN") => {
            let is_owed = is_member && !is_resident(world, client.host).await?;
            ensure!(!is_owed, "saved: the room counts {id} in, and their server is not in it");
            return Ok(false);
        }
        rooms => !items(&rooms?["joined_rooms"]).is_empty(),
    };
    if is_member && is_at_home {
        return Ok(true);
    }
    ensure!(!is_member, "saved: the room counts {id} in, and their own server does not");
    ensure!(person.settled_since(world).is_none(), "saved: {id} joined, and is not in the room");
    if is_at_home {
        // Nothing is promised to a server outside the room: see docs/simulator.md.
        world.count("users unaware of their removal");
    }
    Ok(false)
}

/// For a server on which nobody can log in: whether it would let the creator join through it.
async fn is_resident(world: &World, host: Host) -> Result<bool> {
    let (room, creator) = (world.room.parse()?, world.people[0].client.id.parse()?);
    let mut request = make_join::Request::new(room, creator);
    request.ver = RoomVersion::ALL.map(RoomVersion::id).into();
    Ok(as_peer(world, FOUNDER)?.send(&ServerName::parse(name_of(host))?, request).await.is_ok())
}

fn as_peer(world: &World, host: Host) -> Result<Transport> {
    let network = Some(world.network.access(None, Process::new("auditor")));
    let identity = Arc::new(world.servers[host].identity()?);
    Ok(Transport::new(identity, wade_net::Settings { network, ..Default::default() })?)
}

async fn converges(world: &World, person: &Person, expected: &State) -> Result<()> {
    let (id, state) = (&person.client.id, state_for(world, &person.client).await?);
    agree(&state, expected).with_context(|| format!("converge: {id} and the founder differ"))?;

    // A lazy client may lack members, but none that it has may be wrong.
    let (picture, mut owed) = (person.picture.borrow(), state);
    let added_up = &picture.state;
    if picture.is_lazy {
        owed.retain(|key, _| key.0 != "m.room.member" || added_up.contains_key(key));
    }
    world.count("states compared");
    agree(added_up, &owed)
        .with_context(|| format!("converge: the syncs of {id} do not add up to the state"))
}

fn agree(these: &State, those: &State) -> Result<()> {
    match these.keys().chain(those.keys()).find(|&key| these.get(key) != those.get(key)) {
        Some(key) => bail!("{key:?} is {:?} and {:?}", these.get(key), those.get(key)),
        None => Ok(()),
    }
}

async fn all_is_saved(world: &World, members: &[&Person]) -> Result<()> {
    let receipts = world.receipts.take();
    // Only another member can ask a server for what it hides.
    let Some(other) = members.iter().find(|person| person.client.host != FOUNDER) else {
        return Ok(());
    };
    let asker = |host| if host == FOUNDER { other.client.host } else { FOUNDER };
    let founder = Holdings::of(world, &world.people[0].client, asker(FOUNDER)).await?;
    let is_any_disk_lost = world.servers.iter().any(|server| !server.losses.borrow().is_empty());
    let mut gone = BTreeSet::new();
    for Receipt { event, origin, asked, answered } in &receipts {
        if world.servers[*origin].has_lost(*asked, *answered) && !founder.has(event).await? {
            world.count("events lost with a disk");
            gone.insert(event);
        }
    }
    for person in members {
        let Some(since) = person.settled_since(world) else { continue };
        let host = person.client.host;
        let holdings = Holdings::of(world, &person.client, asker(host)).await?;
        for Receipt { event, origin, asked, .. } in &receipts {
            if *asked >= since && !gone.contains(event) {
                if holdings.has(event).await? {
                    world.count("events found where they are owed");
                    continue;
                }
                let is_held =
                    is_any_disk_lost && holds_unplaced(world, host, event, *origin).await?;
                ensure!(is_held, "saved: s{host} lacks {event} of s{origin}");
                world.count("events held where they are owed, without their lost ancestors");
            }
        }
    }
    Ok(())
}

/// A server shows an event that it cannot place only to the event's `origin`. If that has left the
/// room, it refuses what it holds, and denies what it does not.
async fn holds_unplaced(world: &World, host: Host, event: &str, origin: Host) -> Result<bool> {
    let (server, request) =
        (ServerName::parse(name_of(host))?, get_event::Request::new(event.try_into()?));
    Ok(match as_peer(world, origin)?.send(&server, request).await {
        Ok(_) => true,
        Err(error) => error.refusal().is_some_and(|refusal| refusal.status == 403),
    })
}

/// The events on one server. Those that it hides from clients, it still shows to a peer.
struct Holdings {
    host: Host,
    shown: BTreeSet<String>,
    as_peer: Transport,
}

impl Holdings {
    async fn of(world: &World, client: &Client, asker: Host) -> Result<Self> {
        // Forwards, since going back would make the server fetch what it lacks.
        let page = client.get(&world.path("messages?dir=f&limit=1000")).await?;
        let shown = items(&page["chunk"]).iter().map(|event| text(&event["event_id"])).collect();
        Ok(Self { host: client.host, shown, as_peer: as_peer(world, asker)? })
    }

    async fn has(&self, event: &str) -> Result<bool> {
        if self.shown.contains(event) {
            return Ok(true);
        }
        let server = ServerName::parse(name_of(self.host))?;
        match self.as_peer.send(&server, get_event::Request::new(event.try_into()?)).await {
            Ok(_) => Ok(true),
            Err(wade_net::Error::Refused(refusal)) if refusal.status == 404 => Ok(false),
            Err(error) => Err(error).with_context(|| format!("asking {server} for {event}")),
        }
    }
}

async fn a_latecomer_joins(world: &World, expected: State) -> Result<()> {
    world.latecomer.start().await?;
    let client = Client::new("zoe", world.latecomer.host, &world.network);
    client.register().await?;
    let (path, asked) = (format!("/join/{}?via=s{FOUNDER}", world.room), now());
    client.post(&path, json!({})).await.context("join: a latecomer is refused")?;
    ensure!(now() - asked <= JOIN_LIMIT, "join: a latecomer waited {:?}", now() - asked);

    let mut state = state_for(world, &client).await?;
    state.remove(&("m.room.member".to_owned(), client.id));
    agree(&state, &expected).context("converge: a latecomer and the founder differ")
}
