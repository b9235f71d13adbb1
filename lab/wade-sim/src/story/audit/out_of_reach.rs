//! Events of the hostile server that it gave only to passive servers, and that those keep to themselves.
//!
//! Nobody was promised such an event, and no request can find it. A passive server pushes only its
//! own users' events, and shows the others only by way of the heads in a join's template.

use anyhow::Result;
use ruma::{ServerName, api::federation::membership::prepare_join_event::v1 as make_join};
use serde::Deserialize;
use wade_graph::RoomVersion;
use wade_lab_check::history::Id;

use super::record::{Entry, Fate, Record};
use crate::{
    network::{Host, name_of},
    server::Manner,
    story::world::{ANSWERS, World},
};

/// From now on they are like those that only the hostile server has.
pub(super) async fn write_off(world: &World, record: &mut Record) -> Result<()> {
    let is_passive = |&host: &Host| world.servers[host].manner == Manner::Passive;
    let is_kept_quiet = |Entry { pdu, holders, .. }: &Entry| {
        pdu.origin().is_some_and(|origin| world.is_rogue(origin)) && holders.keys().all(is_passive)
    };
    let mut named = Vec::new();
    for host in (0..world.servers.len()).filter(|&host| !world.is_rogue(host)) {
        let has_one = |it: &Entry| it.holders.contains_key(&host) && is_kept_quiet(it);
        if record.entries().any(has_one) {
            named.extend(heads_of(world, host).await?);
        }
    }
    for id in out_of_reach(record, is_kept_quiet, &named) {
        record.write_off(id);
        world.count("hostile events that passive servers keep to themselves");
    }
    Ok(())
}

/// The events that are kept quiet, and to which neither a `named` head nor any other event leads.
pub(super) fn out_of_reach(
    record: &Record,
    is_kept_quiet: impl Fn(&Entry) -> bool,
    named: &[Id],
) -> Vec<Id> {
    let surviving = || record.entries().filter(|it| it.fate != Fate::Lost);
    let open = surviving().filter(|it| !is_kept_quiet(it) || named.contains(&it.pdu.id()));
    let in_reach = record.ancestry(open.map(|it| it.pdu.id()));
    surviving().map(|it| it.pdu.id()).filter(|id| !in_reach.contains(id)).collect()
}

/// The parents that `host` offers for the join of anybody whom it would let in.
async fn heads_of(world: &World, host: Host) -> Result<Vec<Id>> {
    #[derive(Deserialize)]
    struct Template {
        prev_events: Vec<String>,
    }
    let them = ServerName::parse(name_of(host))?;
    for client in world.living().map(|person| &person.client).filter(|it| it.host != host) {
        let mut request = make_join::Request::new(world.room.parse()?, client.id.parse()?);
        request.ver = RoomVersion::ALL.map(RoomVersion::id).into();
        if let Ok(answer) = world.as_peer(client.host)?.send_within(&them, request, ANSWERS).await {
            let Template { prev_events } = serde_json::from_str(answer.event.get())?;
            return Ok(prev_events.iter().map(|id| Id::of(id)).collect());
        }
    }
    Ok(Vec::new())
}
