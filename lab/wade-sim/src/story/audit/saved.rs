//! Whether every event is on every server that it is owed to.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, ensure};
use ruma::{ServerName, api::federation::event::get_event::v1 as get_event};
use tokio::time::sleep;
use wade_lab_check::history::Id;

use super::{
    limits::{Limit, may_be_unshared, may_precede_entry},
    members::Room,
    record::{Entry, Fate, Holding, Record},
};
use crate::{
    network::{Host, name_of},
    pdu::{MESSAGE, Pdu},
    server::Manner,
    story::{
        people::Person,
        world::{ANSWERS, Receipt, World},
    },
};

/// A branch forked "long before" a join if it did so more than this many generations earlier, which is
/// as far as a server is expected to look back for a new event's missing ancestors, and more than this time.
const LONG_BEFORE: (u64, Duration) = (10, Duration::from_secs(3));
const LONG_WAIT: Duration = Duration::from_mins(5);

/// An event whose ID was returned is still on its own server, unless that lost its disk.
pub(super) fn check_receipts(world: &World, record: &Record) -> Result<()> {
    for &Receipt { event, origin, asked, answered } in &*world.receipts.borrow() {
        let entry = record.get(event);
        let entry = entry.with_context(|| format!("saved: {event} was never on any disk"))?;
        let is_kept = entry.holders.contains_key(&origin);
        let is_excused = world.servers[origin].has_lost(asked, answered);
        ensure!(is_kept || is_excused, "saved: s{origin} has lost its own {}", entry.pdu);
        match entry.fate {
            Fate::Sound => {}
            Fate::CutOff => world.count("events whose ancestor was lost with a disk"),
            Fate::Lost => world.count("events lost with a disk"),
        }
    }
    Ok(())
}

/// The events that `person`'s server must have without being asked for them.
///
/// By the graph, those are all that are not ancestors of a join by which it entered the room,
/// except for the messages of a branch that forked long before such a join (a known issue). By the clock,
/// they are also all that were sent once `person` was in for good.
pub(super) fn owed_to<'a>(
    world: &World,
    record: &'a Record,
    person: &Person,
) -> Result<Vec<&'a Entry>> {
    let (host, mut excused) = (person.client.host, BTreeSet::new());
    for (join, sent) in world.network.joins_sent_by(host) {
        let Some(Entry { pdu: join, .. }) = record.get(join) else { continue };
        let was_in = record.has_user(&record.state_before(join)?, host, &["join"]);
        if !was_in || world.servers[host].has_lost(Duration::ZERO, sent) {
            excused.extend(record.ancestry([join.id()]));
            excused.extend(on_old_branches(world, record, join, sent));
        }
    }
    if let Some(mut since) = person.settled_since(world) {
        if record.had_to_join_again(&person.client.id)? {
            since = person.joins.borrow().last().copied().unwrap_or(since);
        }
        for receipt in world.receipts.borrow().iter().filter(|it| it.asked >= since) {
            excused.remove(&receipt.event);
        }
    }
    let is_owed = |entry: &&Entry| entry.fate != Fate::Lost && !excused.contains(&entry.pdu.id());
    Ok(record.entries().filter(is_owed).collect())
}

/// The messages that descend only from what came [`LONG_BEFORE`] `join`, which was `sent` at that time.
fn on_old_branches(world: &World, record: &Record, join: &Pdu, sent: Duration) -> Vec<Id> {
    let (receipts, (generations, time)) = (world.receipts.borrow(), LONG_BEFORE);
    let is_fresh = |id| receipts.iter().any(|it| it.event == id && it.asked + time >= sent);
    let mut recent = record.ancestry([join.id()]);
    let depths = record.generations();
    recent.retain(|&id| depths[&id] + generations >= depths[&join.id()] || is_fresh(id));
    let mut old = Vec::new();
    for Entry { pdu, .. } in record.entries() {
        if pdu.prev_events.iter().any(|parent| recent.contains(parent)) {
            recent.insert(pdu.id());
        } else if pdu.kind == MESSAGE {
            old.push(pdu.id());
        }
    }
    old
}

/// `shown` is what `person` finds in `/messages` without scrolling back. The result is for [`check_withheld`].
pub(super) async fn check_held<'a>(
    world: &World,
    record: &'a Record,
    room: &Room<'_>,
    person: &Person,
    shown: &BTreeSet<Id>,
) -> Result<Vec<Withheld<'a>>> {
    let (host, mut withheld) = (person.client.host, Vec::new());
    let asker = room.servers().into_iter().find(|&other| other != host);
    let is_receipt = |id| world.receipts.borrow().iter().any(|it| it.event == id);
    for entry @ Entry { pdu, fate, holders, .. } in owed_to(world, record, person)? {
        // These were promised to nobody, and the state does not depend on them.
        let is_rogues = pdu.origin().is_some_and(|origin| world.is_rogue(origin));
        if is_rogues || *fate == Fate::CutOff && !is_receipt(pdu.id()) {
            continue;
        }
        let repairs = |&(&host, _): &(&Host, _)| world.servers[host].manner != Manner::Passive;
        let best = holders.iter().filter(repairs).map(|(_, &holding)| holding).max();
        if holders.get(&host).copied() < best.or(Some(Holding::Pending)) {
            ensure!(
                may_precede_entry(record, host, pdu)?,
                "saved: s{host} lacks {pdu}, which is {fate:?} and held by {holders:?}"
            );
            match may_be_unshared(record, pdu)? {
                true => Limit::JoinBehindLostParent.count(world),
                false => Limit::SettingBehindLostParent.count(world),
            }
            continue;
        }
        if let Some(asker) = asker.filter(|_| *fate == Fate::Sound && is_receipt(pdu.id())) {
            let is_served = shown.contains(&pdu.id())
                || match ask(world, host, asker, pdu).await? {
                    Answer::Copy(_) => true,
                    Answer::NotFound => false,
                    Answer::AskAgain => {
                        let event = withheld.push_mut(Withheld { host, asker, entry });
                        event.is_left_to_another(world, record).await?
                    }
                };
            ensure!(is_served, "saved: s{host} does not serve {pdu}, whose ancestors all survive");
        }
        world.count("events found where they are owed");
    }
    Ok(withheld)
}

enum Answer {
    Copy(Box<Pdu>),
    NotFound,
    AskAgain,
}

async fn ask(world: &World, host: Host, asker: Host, pdu: &Pdu) -> Result<Answer> {
    let request = get_event::Request::new(pdu.event_id.as_str().try_into()?);
    let name = ServerName::parse(name_of(host))?;
    match world.as_peer(asker)?.send_within(&name, request, ANSWERS).await {
        Ok(answer) => Ok(Answer::Copy(Pdu::parse(&pdu.event_id, &answer.pdu)?.into())),
        Err(wade_net::Error::Refused(refusal)) if refusal.status == 404 => Ok(Answer::NotFound),
        Err(wade_net::Error::Refused(refusal))
            if refusal.errcode.as_ref().is_some_and(|it| it.ends_with("PARTIAL_STATE")) =>
        {
            Ok(Answer::AskAgain)
        }
        Err(error) => Err(error).with_context(|| format!("asking s{host} as s{asker}")),
    }
}

/// An event for which `host` has told `asker` to ask again.
pub(super) struct Withheld<'a> {
    host: Host,
    asker: Host,
    entry: &'a Entry,
}

impl Withheld<'_> {
    /// Without the extensions, a server that has a message only stripped may leave it to another
    /// that gives it whole (ruling 26). It cannot know whether that one is hostile in other ways.
    async fn is_left_to_another(&self, world: &World, record: &Record) -> Result<bool> {
        let &Self { host, asker, entry: Entry { pdu, holders, stripped_at, .. } } = self;
        if [host, asker].iter().all(|&it| world.servers[it].manner == Manner::Wade)
            || pdu.state_key.is_some()
            || !stripped_at.contains(&host)
            || record.is_redacted(pdu)?
        {
            return Ok(false);
        }
        let may_give = |it: &&Host| !stripped_at.contains(it) && **it != asker;
        for &other in holders.keys().filter(may_give) {
            if matches!(ask(world, other, asker, pdu).await?, Answer::Copy(it) if it.content == pdu.content)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Each plain member asks each other member for a message that it may read, and that the other holds stripped.
/// The result is for [`check_withheld`].
pub(super) async fn ask_for_stripped<'a>(
    world: &World,
    record: &'a Record,
    room: &Room<'_>,
) -> Result<Vec<Withheld<'a>>> {
    let (members, mut withheld) = (room.servers(), Vec::new());
    for &asker in members.iter().filter(|&&it| world.servers[it].manner != Manner::Wade) {
        for &host in &members {
            let Some(entry) = record.entries().find(|it| {
                it.pdu.kind == MESSAGE
                    && it.stripped_at.contains(&host)
                    && it.holders.contains_key(&asker)
                    && !it.stripped_at.contains(&asker)
            }) else {
                continue;
            };
            let event = Withheld { host, asker, entry };
            if matches!(ask(world, host, asker, &entry.pdu).await?, Answer::AskAgain)
                && event.is_left_to_another(world, record).await?
            {
                withheld.push(event);
            }
        }
    }
    Ok(withheld)
}

/// However long the asker has waited, it gets no blank copy of what is still left to another server, and
/// the rest is served. This comes last, so that its wait helps no other check.
pub(super) async fn check_withheld(
    world: &World,
    record: &Record,
    withheld: &[Withheld<'_>],
) -> Result<()> {
    if !withheld.is_empty() {
        sleep(LONG_WAIT).await;
    }
    for event @ &Withheld { host, asker, entry: Entry { pdu, .. } } in withheld {
        let answer = ask(world, host, asker, pdu).await?;
        let is_left = event.is_left_to_another(world, record).await?;
        match answer {
            Answer::Copy(copy) => ensure!(
                !is_left || copy.content == pdu.content,
                "saved: s{host} gives s{asker} a blank copy of {pdu}, which another gives whole"
            ),
            _ => ensure!(is_left, "saved: s{host} still withholds {pdu} from s{asker}"),
        }
        world.count("stripped messages that were left to another server");
    }
    Ok(())
}
