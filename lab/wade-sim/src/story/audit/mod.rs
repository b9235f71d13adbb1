//! What must be so once the faults have passed. "Limit N" is one of the promises' limits in the design.

mod after_removal;
mod audience;
mod contents;
mod disclosed;
mod doubts;
mod filled;
mod flags;
mod limits;
mod members;
mod open_bugs;
mod record;
mod saved;
mod shown;
#[cfg(test)]
mod tests;
mod unreachable;

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use tokio::time::sleep;

use self::{
    limits::Limit,
    members::{Room, agree, state_for, with_keyless},
    record::Record,
    shown::{Reader, Timeline},
};
use super::{SILENCE, Twist, people::Person, world::World};
use crate::{client::Client, kernel::now, network::Host, pdu::MEMBER, server::Manner};

const JOIN_LIMIT: Duration = Duration::from_secs(3);
/// A late message wakes the sync within five seconds (ruling 15), and a follower may rest for four more.
const NOTICE: Duration = Duration::from_secs(10);
/// Long enough for a server to fetch the state at an old event.
const FETCHING: Duration = Duration::from_mins(2);

/// Returns those who joined and are not shown the room. That is right only if their join has lost
/// in resolution, to a change of the join rule that it crossed.
pub(super) fn rooms_are_full(world: &World) -> Result<Vec<&Person>> {
    let mut not_shown = Vec::new();
    for person in world.living().filter(|person| person.settled_since(world).is_some()) {
        let (picture, id) = (person.picture.borrow(), &person.client.id);
        ensure!(!(picture.is_joined && picture.is_partial), "join: {id} still has partial state");
        not_shown.extend((!picture.is_joined).then_some(person));
    }
    Ok(not_shown)
}

/// `not_shown` is from [`rooms_are_full`].
pub(super) async fn all(world: &World, not_shown: &[&Person]) -> Result<()> {
    let mut record = Record::read(world)?;
    filled::add_histories(world, &mut record)?;
    let unreachable = unreachable::find(world, &record).await?;
    unreachable.values().for_each(|limit| limit.count(world));
    record.give_up(&Vec::from_iter(unreachable.keys().copied()));
    let keyless = unreachable.into_iter().filter(|&(_, limit)| limit == Limit::LostKey);
    let record = &record;
    disclosed::check_clients(world, record)?;
    saved::check_receipts(world, record)?;
    let room = &Room::survey(world, record, keyless.map(|(id, _)| id).collect()).await?;
    for Person { client: Client { id, .. }, .. } in not_shown {
        let is_out = record.membership(&room.state, id) != "join";
        ensure!(is_out, "join: {id} joined, and is not shown the room after ten minutes");
    }
    shown::check_overtaking(world, record)?;
    let honest = &shown::honest_messages(world, record, &room.state)?;
    let (active, passive): (Vec<&Person>, Vec<&Person>) =
        room.members.iter().partition(|person| world.home_of(person).manner != Manner::Passive);

    for &person in &active {
        room.check_state(world, record, person).await?;
    }
    let check_told = async || {
        for &person in &active {
            Reader { world, record, person, honest }.check_told().await?;
        }
        anyhow::Ok(())
    };
    check_told().await?;
    let mut withheld = Vec::new();
    for &person in &room.members {
        let timeline = Timeline::as_held(world, &person.client).await?;
        withheld.extend(saved::check_held(world, record, room, person, &timeline.ids()).await?);
        // What another homeserver shows of the events that it holds is its own affair (limit 4).
        if world.home_of(person).manner != Manner::Passive {
            let reader = Reader { world, record, person, honest };
            reader.check_unasked(&timeline)?;
            reader.check_redactions(&timeline).await?;
        }
    }
    // One member's reading can have another's server fetch old messages.
    sleep(NOTICE).await;
    check_told().await?;
    for &person in &room.locked_out {
        withheld.extend(saved::check_held(world, record, room, person, &BTreeSet::new()).await?);
    }
    for &person in &active {
        if world.has(Twist::ScrollBack) {
            let timeline = Timeline::scrolled_back(world, &person.client).await?;
            let reader = Reader { world, record, person, honest };
            reader.check_scrolled_back(&timeline)?;
            reader.check_redactions(&timeline).await?;
        }
        if let Some(failure) = person.repeat_last_message(world).await? {
            bail!("order: {} repeats a transaction, and gets {failure}", person.client.id);
        }
    }

    disclosed::check_disks(world, record)?;
    disclosed::check_answers(world, record).await?;

    let speaker = active.iter().find(|person| world.home_of(person).manner == Manner::Wade);
    let speaker = &speaker.context("saved: no Wade server is left in the room")?.client;
    // Other homeservers are promised no more than that our next event cites what counts (ruling 3).
    let is_passive = |person: &&Person| world.home_of(person).manner == Manner::Passive;
    if !passive.is_empty() || room.locked_out.iter().any(is_passive) {
        speaker.put(&world.path("send/m.room.message/last"), json!({ "body": "Well" })).await?;
        sleep(SILENCE).await;
        for person in passive {
            room.check_state(world, record, person).await?;
        }
    }
    for host in BTreeSet::from_iter(room.locked_out.iter().map(|person| person.client.host)) {
        a_latecomer_joins(world, record, room, host, speaker).await?;
        world.count("states compared for a user who is locked out");
    }
    world.latecomer.start().await?;
    disclosed::check_stranger(world, record).await?;
    a_latecomer_joins(world, record, room, world.latecomer.host, speaker).await?;
    disclosed::check_latecomer(world, record).await?;
    a_removed_user_is_not_heard(world, &active).await?;
    withheld.extend(saved::ask_for_stripped(world, record, room).await?);
    saved::check_withheld(world, record, &withheld).await?;
    open_bugs::check_none_was_met(world)
}

/// A new user of `host` gets an answer within 3 s, be that a refusal (limit 6), and then the final state.
async fn a_latecomer_joins(
    world: &World,
    record: &Record,
    room: &Room<'_>,
    host: Host,
    member: &Client,
) -> Result<()> {
    let zoe = Client::new("zoe", host, &world.network);
    zoe.register().await?;
    let join = async || {
        let (path, asked) = (format!("/join/{}?via=s{}", world.room, member.host), now());
        let answer = zoe.post(&path, json!({})).await;
        ensure!(now() - asked <= JOIN_LIMIT, "join: a latecomer waited {:?}", now() - asked);
        Ok(answer)
    };
    let rules = record.event_in(&room.state, "m.room.join_rules", "");
    if rules.is_none_or(|rules| rules.content["join_rule"] != "public") {
        let refusal = join().await?.err().context("join: a closed room lets a latecomer in")?;
        ensure!(refusal.is_final(), "join: a closed room answers a latecomer with {refusal}");
        world.count("latecomers refused");
        member.post(&world.path("invite"), json!({ "user_id": zoe.id })).await?;
    }
    join().await?.context("join: a latecomer is refused")?;

    let (mut state, contents) = state_for(world, &zoe).await?;
    state.retain(|(kind, user), _| kind != MEMBER || !user.starts_with("@zoe:"));
    // It can have no more than a resident that lacks a dead server's key, and must then say so (ruling 32).
    let server = world.servers.get(host).unwrap_or(&world.latecomer);
    if world.has(Twist::LostKeys)
        && flags::lacks_a_dead_servers_key(world, record, server)?
        && zoe.is_flagged(&world.path("state")).await?
    {
        state = with_keyless(record, &room.keyless, &room.state, host, &state);
    }
    agree(record, &state, &room.state).context("converge: a latecomer and the oracle differ")?;
    room.first_given.check(world, record, &zoe.id, &contents)
}

/// The server-server API's "Soft failure": an event on parents from before its sender's removal
/// is valid, and is kept from clients all the same.
async fn a_removed_user_is_not_heard(world: &World, members: &[&Person]) -> Result<()> {
    let Some(rogue) = &world.rogue else { return Ok(()) };
    let spam = [rogue.evade_removal(world)?];
    for Person { client, .. } in members {
        world.push(rogue.host, client.host, &spam).await?;
    }
    sleep(FETCHING).await;
    for Person { client, picture, .. } in members {
        let is_listed = Timeline::as_held(world, client).await?.ids().contains(&spam[0].id());
        let is_shown = is_listed || picture.borrow().shown.contains(&spam[0].id());
        ensure!(!is_shown, "converge: {} is shown {}, which must soft-fail", client.id, spam[0]);
        world.count("soft failures checked");
    }
    Ok(())
}
