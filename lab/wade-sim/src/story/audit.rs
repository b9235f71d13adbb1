//! What must be so once the faults have passed, as seen from outside.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use ruma::{ServerName, api::federation::membership::prepare_join_event::v1 as make_join};
use serde_json::json;
use tokio::time::sleep;
use wade_graph::RoomVersion;
use wade_net::Transport;

use super::{
    SILENCE,
    follower::{State, state_of},
    people::Person,
    saved,
    world::{FOUNDER, World},
};
use crate::{
    client::{Client, items},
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
    saved::all(world, &members).await?;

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

pub(super) fn as_peer(world: &World, host: Host) -> Result<Transport> {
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
