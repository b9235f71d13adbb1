//! The events that survive on some disk, and that no request could bring to everybody.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use ruma::{ServerName, api::federation::membership::prepare_join_event::v1 as make_join};
use serde_json::Value;
use wade_graph::RoomVersion;
use wade_lab_check::{NamedState, history::Id};

use super::{
    limits::Limit,
    record::{Entry, Fate, Holding, MODERATOR, Record},
};
use crate::{
    client::{Client, items, text},
    network::{Host, name_of},
    pdu::home_of,
    server::Manner,
    story::{
        Twist,
        world::{ANSWERS, World},
    },
};

/// `record` is as it would be if all of them could spread.
pub(super) async fn find(world: &World, record: &Record) -> Result<BTreeMap<Id, Limit>> {
    let unnamed = unnamed(world, record).await?.into_iter().map(|id| (id, Limit::UnnamedCopy));
    Ok(unnamed.chain(keyless(world, record)?.into_iter().map(|id| (id, Limit::LostKey))).collect())
}

/// The events that only passive servers hold, none of which wrote them, and that neither such a
/// server's heads nor any other event lead to.
async fn unnamed(world: &World, record: &Record) -> Result<Vec<Id>> {
    let spreads = |entry: &Entry| {
        entry.holders.keys().any(|&host| {
            let is_author = entry.pdu.origin() == Some(host) && !world.is_rogue(host);
            is_author || world.servers[host].manner != Manner::Passive
        })
    };
    let mut named =
        BTreeSet::from_iter(record.entries().filter(|it| spreads(it)).map(|it| it.pdu.id()));
    let holders = not_cited_by(record, named.clone()).into_iter();
    let holders = BTreeSet::from_iter(holders.flat_map(|id| record[id].holders.keys().copied()));
    for holder in holders.into_iter().filter(|&host| !world.is_rogue(host)) {
        for person in world.living().filter(|it| it.client.host != holder) {
            named.extend(heads_offered(world, holder, &person.client).await?.into_iter().flatten());
        }
    }
    Ok(not_cited_by(record, named))
}

/// The surviving events that are not among `named`, and that no chain of citations leads to from there.
pub(super) fn not_cited_by(record: &Record, mut named: BTreeSet<Id>) -> Vec<Id> {
    let mut rest = Vec::new();
    for Entry { pdu, .. } in record.entries().rev().filter(|it| it.fate != Fate::Lost) {
        match named.contains(&pdu.id()) {
            true => named.extend(pdu.cited()),
            false => rest.push(pdu.id()),
        }
    }
    rest
}

/// The parents of the join that `host` offers to `user`, if it offers one.
pub(super) async fn heads_offered(
    world: &World,
    host: Host,
    user: &Client,
) -> Result<Option<Vec<Id>>> {
    let mut request = make_join::Request::new(world.room.parse()?, user.id.parse()?);
    request.ver = RoomVersion::ALL.map(RoomVersion::id).into();
    let them = ServerName::parse(name_of(host))?;
    let Ok(answer) = world.as_peer(user.host)?.send_within(&them, request, ANSWERS).await else {
        return Ok(None);
    };
    let template: Value = serde_json::from_str(answer.event.get())?;
    Ok(Some(items(&template["prev_events"]).iter().map(|id| Id::of(&text(id))).collect()))
}

/// The events of dead servers that some member lacks, if neither it nor any witness whom it trusts has the key.
fn keyless(world: &World, record: &Record) -> Result<Vec<Id>> {
    let mut keyless = Vec::new();
    for dead in world.servers.iter().filter(|it| it.is_destroyed() && !world.has(Twist::Notary)) {
        let state = record.state_of_sound_events()?;
        let is_member = |host| record.has_user(&state, host, &["join"]);
        let (mut with_key, mut without) = (Vec::new(), Vec::new());
        for server in world.servers.iter().filter(|it| !it.is_destroyed() && is_member(it.host)) {
            let has_key = server.disk().has_key_of(&dead.name)?;
            if has_key { &mut with_key } else { &mut without }.push(server.host);
        }
        if !world.has(Twist::LostKeys) {
            if with_key.iter().any(|&host| has_moderator(record, &state, host)) {
                continue;
            }
            let resident = |host| world.network.last_resident_of(host);
            without.retain(|&host| resident(host).is_none_or(|it| !with_key.contains(&it)));
        }
        let is_lacked =
            |it: &&Entry| without.iter().any(|host| it.holders.get(host) != Some(&Holding::Stored));
        let theirs = record.entries().filter(|it| it.pdu.origin() == Some(dead.host));
        let surviving = theirs.filter(|it| it.fate != Fate::Lost);
        keyless.extend(surviving.filter(is_lacked).map(|it| it.pdu.id()));
    }
    Ok(keyless)
}

fn has_moderator(record: &Record, state: &NamedState, host: Host) -> bool {
    let levels = record.event_in(state, "m.room.power_levels", "");
    let users = levels.and_then(|it| it.content["users"].as_object()).into_iter().flatten();
    let moderators =
        users.filter(|(_, level)| level.as_u64() >= Some(MODERATOR)).map(|(user, _)| user);
    let creator = record.event_in(state, "m.room.create", "").map(|it| &it.sender);
    let mut here = moderators.chain(creator).filter(|user| home_of(user) == Some(host));
    here.any(|user| record.membership(state, user) == "join")
}
