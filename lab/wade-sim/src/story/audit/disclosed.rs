//! What servers give out: no server and no client has, or can get, a message that it may not read.

use anyhow::{Context, Result, bail, ensure};
use ruma::{
    OwnedEventId, ServerName,
    api::federation::{
        backfill::get_backfill::v1 as backfill,
        event::{get_event::v1 as get_event, get_room_state_ids::v1 as state_ids},
    },
    uint,
};
use serde_json::{Value, value::RawValue};
use wade_lab_check::Verdict;

use super::{
    after_removal::{is_opened_by_resolution, said_after_removal},
    audience::Audience::{Server, User},
    limits,
    record::{Entry, Record},
};
use crate::{
    network::{Host, name_of},
    pdu::{MESSAGE, Pdu},
    story::world::{ANSWERS, World},
};

/// How many of the oldest messages that it may not read a server asks for, and how many of the newest.
const PROBES: usize = 2;

/// No disk has ever had the content of such a message, by whatever way it came.
pub(super) fn check_disks(world: &World, record: &Record) -> Result<()> {
    for server in &world.servers {
        let mut secrets = secrets_from(world, record, server.host)?;
        secrets.extend(secrets_since_removal(world, record, server.host)?);
        if secrets.is_empty() {
            continue;
        }
        for disk in server.lost_disks().into_iter().chain([server.disk()]) {
            for copy in disk.events(&world.room)?.all().filter(|it| it.has_text()) {
                if secrets.iter().any(|it| it.event_id == copy.event_id)
                    && !is_opened_by_resolution(record, Server(server.host), copy)?
                {
                    let at = disk.first_had(&world.room, copy.id()).context("it has the copy")?;
                    let cause = limits::of_giving(world, record, server.host, copy, at)?;
                    let (name, what) = (&server.name, describe(record, copy)?);
                    let leak = format!("privacy: {name} was given {what}, at {at:.3?}");
                    limits::judge(world, cause, leak)?;
                }
            }
        }
        world.count_many("messages kept from a server's disk", secrets.len() as u64);
    }
    Ok(())
}

/// No sync and no page has ever had the text of a message that its user may not read.
pub(super) fn check_clients(world: &World, record: &Record) -> Result<()> {
    for person in &world.people {
        let me = User(&person.client.id);
        let later = said_after_removal(record, me)?;
        for (&id, &at) in &*person.read.borrow() {
            let Some(Entry { pdu, verdict: Verdict::Accepted, .. }) = record.get(id) else {
                continue;
            };
            let is_closed = !me.may_read(record, pdu)? || later.iter().any(|it| it.id() == id);
            if is_closed && is_honest(world, pdu) && !is_opened_by_resolution(record, me, pdu)? {
                let cause = limits::of_showing(world, record, person, pdu, at)?;
                let (name, what) = (&person.client.id, describe(record, pdu)?);
                let leak = format!("privacy: {name} was shown {what}, at {at:.3?}");
                limits::judge(world, cause, leak)?;
            }
            world.count("messages in syncs and pages held to history visibility");
        }
    }
    Ok(())
}

/// A server does not get such a message by asking, be it a member, removed or never in the room.
pub(super) async fn check_answers(world: &World, record: &Record) -> Result<()> {
    for asker in world.servers.iter().filter(|server| !server.is_destroyed()) {
        probe(world, record, asker.host, &secrets_from(world, record, asker.host)?).await?;
        let later = secrets_since_removal(world, record, asker.host)?;
        world.count_many("shared messages kept from a removed server", later.len() as u64);
        probe(world, record, asker.host, &later).await?;
    }
    Ok(())
}

/// A server that has never had to do with the room gets no message, and no state.
pub(super) async fn check_stranger(world: &World, record: &Record) -> Result<()> {
    let stranger = world.latecomer.host;
    probe(world, record, stranger, &secrets_from(world, record, stranger)?).await?;
    let newest = &record.entries().next_back().context("the room has no event")?.pdu;
    for &host in honest_holders(world, &record[newest.id()]) {
        let request = state_ids::Request::new(newest.event_id.parse()?, world.room.parse()?);
        let them = ServerName::parse(name_of(host))?;
        let answer = world.as_peer(stranger)?.send_within(&them, request, ANSWERS).await;
        ensure!(answer.is_err(), "privacy: {them} tells a stranger the state");
    }
    Ok(())
}

/// Once it has joined, it gets only the history that is shared.
pub(super) async fn check_latecomer(world: &World, record: &Record) -> Result<()> {
    let mut secrets = Vec::new();
    for pdu in secrets_from(world, record, world.latecomer.host)? {
        let is_shared = record.visibility(&record.state_before(pdu)?) == "shared";
        secrets.extend((!is_shared).then_some(pdu));
    }
    probe(world, record, world.latecomer.host, &secrets).await
}

/// The messages that `host` may not read. Those of the hostile server are its own to give away.
pub(super) fn secrets_from<'a>(
    world: &World,
    record: &'a Record,
    host: Host,
) -> Result<Vec<&'a Pdu>> {
    let mut secrets = Vec::new();
    for Entry { pdu, verdict, .. } in record.entries() {
        let is_message = pdu.kind == MESSAGE && *verdict == Verdict::Accepted;
        if is_honest(world, pdu)
            && is_message
            && !Server(host).may_read(record, pdu)?
            && !crosses_a_join(world, record, host, pdu)
        {
            secrets.push(pdu);
        }
    }
    Ok(secrets)
}

/// Likewise those under shared history that were said after `host` went for the last time.
pub(super) fn secrets_since_removal<'a>(
    world: &World,
    record: &'a Record,
    host: Host,
) -> Result<Vec<&'a Pdu>> {
    let mut secrets = said_after_removal(record, Server(host))?;
    secrets.retain(|pdu| pdu.kind == MESSAGE && is_honest(world, pdu));
    Ok(secrets)
}

/// Whether `host` had sent a join before `message` was made, which the message does not follow. A
/// newcomer sends to all whom its resident listed, and that list may be newer than its join's parents.
fn crosses_a_join(world: &World, record: &Record, host: Host, message: &Pdu) -> bool {
    let receipts = world.receipts.borrow();
    let made = receipts.iter().find(|it| it.event == message.id()).map(|it| it.answered);
    let earlier = record.ancestry([message.id()]);
    world.network.joins_sent_by(host).into_iter().any(|(join, sent)| {
        let is_accepted = record.get(join).is_some_and(|it| it.verdict == Verdict::Accepted);
        let is_beside =
            || !earlier.contains(&join) && !record.ancestry([join]).contains(&message.id());
        is_accepted && made.is_none_or(|made| sent < made) && is_beside()
    })
}

/// Asks each server that holds one of `secrets` for it, by `/event` and by `/backfill`.
async fn probe(world: &World, record: &Record, asker: Host, secrets: &[&Pdu]) -> Result<()> {
    let us = world.as_peer(asker)?;
    let is_chosen = |at: usize| at < PROBES || at + PROBES >= secrets.len();
    for (_, secret) in secrets.iter().enumerate().filter(|&(at, _)| is_chosen(at)) {
        let id: OwnedEventId = secret.event_id.parse()?;
        for &host in honest_holders(world, &record[secret.id()]).filter(|&&host| host != asker) {
            let them = ServerName::parse(name_of(host))?;
            let one = us.send_within(&them, get_event::Request::new(id.clone()), ANSWERS).await;
            let page = backfill::Request::new(world.room.parse()?, vec![id.clone()], uint!(20));
            let page = us.send_within(&them, page, ANSWERS).await;
            let page = page.into_iter().flat_map(|page| page.pdus);
            for copy in page.chain(one.map(|answer| answer.pdu)) {
                if let Some(secret) = disclosed_by(&copy, secrets)?
                    && !is_opened_by_resolution(record, Server(asker), secret)?
                    && !limits::is_closed_by_a_lost_parent(record, Server(asker), secret)?
                {
                    bail!("privacy: {them} gives s{asker} {}", describe(record, secret)?);
                }
            }
            world.count("requests for a message that the asker may not read");
        }
    }
    Ok(())
}

fn is_honest(world: &World, pdu: &Pdu) -> bool {
    pdu.origin().is_some_and(|origin| !world.is_rogue(origin))
}

fn honest_holders<'a>(world: &'a World, entry: &'a Entry) -> impl Iterator<Item = &'a Host> {
    entry.holders.keys().filter(|&&host| !world.is_rogue(host))
}

/// Which of `secrets` this is a whole copy of.
fn disclosed_by<'a>(copy: &RawValue, secrets: &[&'a Pdu]) -> Result<Option<&'a Pdu>> {
    let copy: Value = serde_json::from_str(copy.get())?;
    let hash = copy["hashes"]["sha256"].as_str().filter(|_| copy["content"].get("body").is_some());
    Ok(hash.and_then(|hash| secrets.iter().copied().find(|it| it.json.get().contains(hash))))
}

fn describe(record: &Record, secret: &Pdu) -> Result<String> {
    let state = record.state_before(secret)?;
    Ok(format!("the content of {secret}, where history was {}", record.visibility(&state)))
}
