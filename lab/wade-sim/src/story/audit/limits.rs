//! Recognizing, from the disks, where a seed has met one of the design's limits.
//!
//! Such a seed is counted apart, and everything else in it is still checked.

use std::time::Duration;

use anyhow::Result;

use super::{audience::Audience, record::Record};
use crate::{
    disk::Events,
    network::Host,
    pdu::Pdu,
    server::Server,
    story::{people::Person, world::World},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Limit {
    /// Only a passive server has an event, and it names that to nobody.
    UnnamedCopy,
    /// An event's server is dead, and neither a member nor any of its witnesses has the key.
    LostKey,
    /// A server acted on a state, or a list of servers, that its resident had falsified.
    FalseWitness,
    /// In an open room, a server lacked the removal or the setting that closes a message.
    OpenRoom,
    /// Under partial state, a server lacked that for a message of its own.
    ProvisionalState,
}

impl Limit {
    pub(super) fn count(self, world: &World) {
        tracing::info!("the seed has met the limit {self:?}");
        world.tally.borrow_mut().insert(format!("seeds that met a limit: {self:?}"), 1);
    }
}

/// Why `host` may have been given `message` `at` that time. Who gave it is not known, so each
/// server that had it by then is judged by what it knew when it got the message itself.
pub(super) fn of_giving(
    world: &World,
    record: &Record,
    host: Host,
    message: &Pdu,
    at: Duration,
) -> Result<Option<Limit>> {
    for giver in world.servers.iter().filter(|it| it.host != host) {
        let disk = giver.disk_at(at);
        let disks = giver.lost_disks().into_iter().chain([disk]);
        for (disk, since) in disks.filter_map(|disk| {
            let since = disk.first_had(&world.room, message.id()).filter(|&since| since <= at)?;
            Some((disk, since))
        }) {
            if is_deceived(world, giver, at) {
                return Ok(Some(Limit::FalseWitness));
            }
            let held = disk.events_at(&world.room, since)?;
            if held.is_partial && lacks_what_closes(record, &held, Audience::Server(host), message)?
            {
                if is_open(&held) {
                    return Ok(Some(Limit::OpenRoom));
                } else if message.origin() == Some(giver.host) {
                    return Ok(Some(Limit::ProvisionalState));
                }
            }
        }
    }
    Ok(None)
}

/// Why `person` may have been shown `message` `at` that time.
pub(super) fn of_showing(
    world: &World,
    record: &Record,
    person: &Person,
    message: &Pdu,
    at: Duration,
) -> Result<Option<Limit>> {
    let server = world.home_of(person);
    let held = server.disk_at(at).events_at(&world.room, at)?;
    Ok(if is_deceived(world, server, at) {
        Some(Limit::FalseWitness)
    } else if !lacks_what_closes(record, &held, Audience::User(&person.client.id), message)? {
        None
    } else {
        is_open(&held).then_some(Limit::OpenRoom)
    })
}

fn is_deceived(world: &World, server: &Server, by: Duration) -> bool {
    world.servers.iter().flat_map(|it| &it.liar).any(|liar| liar.has_deceived(&server.name, by))
}

/// Whether the room has been public, with no setting stricter than `shared`, by all that is `held`.
pub(super) fn is_open(held: &Events) -> bool {
    held.all().any(|pdu| pdu.content["join_rule"] == "public") && !held.all().any(is_strict_setting)
}

fn is_strict_setting(pdu: &Pdu) -> bool {
    matches!(pdu.content["history_visibility"].as_str(), Some("joined" | "invited"))
}

/// Whether what is `held` cannot show that the state before `message` shuts `them` out: it lacks
/// that state's setting or one of its removals. Where resolution has undone their join, there is no
/// removal, and any missing ancestor may be the cause.
pub(super) fn lacks_what_closes(
    record: &Record,
    held: &Events,
    them: Audience<'_>,
    message: &Pdu,
) -> Result<bool> {
    let lacks = |id| !held.all().any(|pdu| pdu.id() == id);
    let state = record.state_before(message)?;
    let in_state = || state.values().filter_map(|&id| Some(&record.get(id)?.pdu));
    let removals = Vec::from_iter(in_state().filter(|pdu| them.is_made(&["leave", "ban"], pdu)));
    if removals.is_empty() {
        return Ok(record.ancestry([message.id()]).into_iter().any(lacks));
    }
    Ok(in_state().filter(|pdu| is_strict_setting(pdu)).chain(removals).map(Pdu::id).any(lacks))
}
