//! Recognizing, from the disks, where a seed has met one of the design's limits.
//!
//! Such a seed is counted apart, and everything else in it is still checked.
//! A leak that fits no limit is a violation, whether or not it has the marks of an [`OpenBug`].

use std::{collections::BTreeSet, convert::identity, time::Duration};

use anyhow::{Result, bail};
use wade_lab_check::{Verdict, history::Id};

use super::{
    audience::Audience,
    open_bugs::OpenBug,
    record::{Entry, Record},
};
use crate::{
    disk::Events,
    network::Host,
    pdu::{MESSAGE, Pdu},
    server::Server,
    story::{people::Person, world::World},
};

/// How long a message may take from a giver to another server's disk.
const IN_FLIGHT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Limit {
    /// Only a passive server has an event, and it names that to nobody.
    UnnamedCopy,
    /// An event's server is dead, and neither a member nor any of its witnesses has the key.
    LostKey,
    /// In an open room, a server lacked the removal or the setting that closes a message.
    OpenRoom,
    /// Only a parent whose every copy is destroyed closes the message.
    LostParent,
    /// History is not shared, and a destroyed parent hides whether a message follows a server's join.
    JoinBehindLostParent,
    /// The same where history is shared, which no server can tell: the destroyed parent may be a stricter setting.
    SettingBehindLostParent,
    /// A server sent its own message to one whose removal a liar had hidden, and the liar may read it.
    HiddenRemoval,
    /// A message came while its sender's join had lost, and so soft-failed.
    LostJoin,
    /// A server flags its state, since an event from outside the room would change it.
    Contested,
    /// A server flags its state, since a liar still disputes it, or a lie lies behind a lost event.
    Disputed,
    /// A server flags its state, since a change lies behind a lost event or its key is lost.
    UnappliedChange,
}

impl Limit {
    pub(super) fn count(self, world: &World) {
        tracing::info!("the seed has met the limit {self:?}");
        world.tally.borrow_mut().insert(format!("seeds that met a limit: {self:?}"), 1);
    }
}

/// What explains a leak.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Cause {
    Limit(Limit),
    Bug(OpenBug),
}

/// Only a limit excuses the `leak`.
pub(super) fn judge(world: &World, cause: Option<Cause>, leak: String) -> Result<()> {
    match cause {
        Some(Cause::Limit(limit)) => limit.count(world),
        Some(Cause::Bug(bug)) => bug.note(world, leak),
        None => bail!(leak),
    }
    Ok(())
}

/// Why `host` may have been given `message` `at` that time. Who gave it is not known, so each
/// server that had it is judged by what it knew just before. Its sender's server goes by what it signed it on.
pub(super) fn of_giving(
    world: &World,
    record: &Record,
    host: Host,
    message: &Pdu,
    at: Duration,
) -> Result<Option<Cause>> {
    let them = Audience::Server(host);
    if is_closed_by_a_lost_parent(record, them, message)? {
        return Ok(Some(Cause::Limit(Limit::LostParent)));
    }
    let mut bug = None;
    for giver in world.servers.iter().filter(|it| it.host != host) {
        let disk = giver.disk_at(at);
        let disks = giver.lost_disks().into_iter().chain([disk]);
        for (disk, since) in disks.filter_map(|disk| {
            let since = disk.first_had(&world.room, message.id()).filter(|&since| since <= at)?;
            Some((disk, since))
        }) {
            let is_own = message.origin() == Some(giver.host);
            let liar = world.servers.iter().find(|it| {
                it.liar.as_ref().is_some_and(|liar| liar.has_deceived(&giver.name, since))
            });
            if let Some(liar) = liar.filter(|_| is_own)
                && let Some(believed) = disk.state_before(&world.room, message, since)?
                && has_hidden_a_removal(record, liar.host, &believed, them, message)?
            {
                return Ok(Some(Cause::Limit(Limit::HiddenRemoval)));
            }
            for then in [since, at].into_iter().filter(|&it| is_deceived(world, giver, it)) {
                let believed = disk.state_before(&world.room, message, then)?;
                if is_false(record, believed, them, message)? {
                    bug = Some(OpenBug::FalseState);
                }
            }
            let decided = if is_own { since } else { since.max(at.saturating_sub(IN_FLIGHT)) };
            let held = disk.events_at(&world.room, decided)?;
            if held.is_partial && lacks_what_closes(record, &held, them, message)? {
                if is_open(&held) {
                    return Ok(Some(Cause::Limit(Limit::OpenRoom)));
                } else if is_own {
                    bug = bug.or(Some(OpenBug::ProvisionalState));
                }
            }
        }
    }
    Ok(bug.map(Cause::Bug))
}

/// Why `person` may have been shown `message` `at` that time.
pub(super) fn of_showing(
    world: &World,
    record: &Record,
    person: &Person,
    message: &Pdu,
    at: Duration,
) -> Result<Option<Cause>> {
    let (server, them) = (world.home_of(person), Audience::User(&person.client.id));
    let disk = server.disk_at(at);
    let held = disk.events_at(&world.room, at)?;
    if is_closed_by_a_lost_parent(record, them, message)? {
        return Ok(Some(Cause::Limit(Limit::LostParent)));
    }
    let early = of_reading_early(record, &held, &person.client.id, message)?;
    let is_misled = early.is_none()
        && is_deceived(world, server, at)
        && is_false(record, disk.state_before(&world.room, message, at)?, them, message)?;
    Ok(early.or(is_misled.then_some(Cause::Bug(OpenBug::FalseState))))
}

/// Why `user`, who must be joined by all that is `held`, may have read `message` without waiting for its state.
pub(super) fn of_reading_early(
    record: &Record,
    held: &Events,
    user: &str,
    message: &Pdu,
) -> Result<Option<Cause>> {
    let is_joined = held.in_state().any(|pdu| pdu.is_join_of(user));
    let is_excused = is_joined
        && is_open(held)
        && lacks_what_closes(record, held, Audience::User(user), message)?;
    Ok(is_excused.then_some(Cause::Limit(Limit::OpenRoom)))
}

/// Whether one of the histories that the surviving events allow has `them` joined at `message`, or its history open
/// to them where the true one has not. Shared history is also opened by a join that only the true one rejects.
pub(super) fn is_closed_by_a_lost_parent(
    record: &Record,
    them: Audience<'_>,
    message: &Pdu,
) -> Result<bool> {
    let earlier = record.ancestry([message.id()]);
    let has_joined = record.entries().filter(|it| it.verdict != Verdict::Accepted).any(|it| {
        let id = it.pdu.id();
        them.is_made(&["join"], &it.pdu) && !earlier.contains(&id) && record.may_be_accepted(id)
    });
    if has_joined && record.visibility(&record.state_before(message)?) == "shared" {
        return Ok(true);
    }
    let is_secret = !them.may_read(record, message)?;
    record.may_be(|history| {
        Ok(them.is(&["join"], history, &history.state_before(message)?)
            || is_secret && them.may_read(history, message)?)
    })
}

/// Whether the state that a server `believed` to be before `message` is wrong about the setting, or about `them`.
pub(super) fn is_false(
    record: &Record,
    believed: Option<BTreeSet<Id>>,
    them: Audience<'_>,
    message: &Pdu,
) -> Result<bool> {
    let Some(believed) = believed else { return Ok(false) };
    let truth = BTreeSet::from_iter(record.state_before(message)?.into_values());
    Ok(truth.symmetric_difference(&believed).map(|&id| &record[id].pdu).any(|pdu| {
        pdu.kind == "m.room.history_visibility" || pdu.membership().is_some_and(|it| them.has(it.0))
    }))
}

/// Whether `them` are joined only in the state that its sender's server `believed` to be before `message`, while
/// the `liar` is truly joined there. It then gets the message too, and no rule could keep it from passing that on.
pub(super) fn has_hidden_a_removal(
    record: &Record,
    liar: Host,
    believed: &BTreeSet<Id>,
    them: Audience<'_>,
    message: &Pdu,
) -> Result<bool> {
    let truth = record.state_before(message)?;
    Ok(believed.iter().any(|&id| them.is_made(&["join"], &record[id].pdu))
        && !them.is(&["join"], record, &truth)
        && record.has_user(&truth, liar, &["join"]))
}

/// Whether `message` has a destroyed ancestor which may follow the join by which `host` last entered the room, and no
/// surviving events lead from it to that join. It may then be from before the join.
pub(super) fn may_precede_entry(record: &Record, host: Host, message: &Pdu) -> Result<bool> {
    let mut entry = None;
    for Entry { pdu, verdict, .. } in record.entries() {
        if *verdict == Verdict::Accepted
            && Audience::Server(host).is_made(&["join"], pdu)
            && !record.has_user(&record.state_before(pdu)?, host, &["join"])
        {
            entry = Some(pdu.id());
        }
    }
    let known = record.surviving_ancestry(message);
    let Some(entry) = entry.filter(|it| message.kind == MESSAGE && !known.contains(it)) else {
        return Ok(false);
    };
    let parents_of =
        |events: BTreeSet<Id>| events.into_iter().flat_map(|it| record[it].pdu.prev_events.clone());
    // A parent that the join is seen to follow cannot follow the join.
    let earlier = BTreeSet::from_iter(parents_of(record.surviving_ancestry(&record[entry].pdu)));
    Ok(parents_of(known).any(|it| record.is_destroyed(it) && !earlier.contains(&it)))
}

/// Whether a server that joined after `message` might not read it: the state before it is strict by some history
/// that the surviving events allow, or its destroyed ancestor may follow a strict setting beside the others.
pub(super) fn may_be_unshared(record: &Record, message: &Pdu) -> Result<bool> {
    let earlier = record.surviving_ancestry(message);
    let is_beside = |pdu: &Pdu| {
        !earlier.contains(&pdu.id()) && !record.ancestry([pdu.id()]).contains(&message.id())
    };
    Ok(record.entries().any(|it| is_strict_setting(&it.pdu) && is_beside(&it.pdu))
        || record.may_be(|history| {
            Ok(["joined", "invited"].contains(&history.visibility(&history.state_before(message)?)))
        })?)
}

/// Whether the sender of `message` was out by its ancestors and the events that a server `held` just before it came,
/// though no exit of theirs is beside it. So their join had lost in resolution.
pub(super) fn had_join_lost(record: &Record, held: &Events, message: &Pdu) -> Result<bool> {
    let (sender, earlier) = (Audience::User(&message.sender), record.ancestry([message.id()]));
    // A gap is fetched backwards, so what follows the message may have come first, and what it follows last.
    let is_later = |id| record.ancestry([id]).contains(&message.id());
    let beside = held.stored.iter().filter(|it| !earlier.contains(&it.id()) && !is_later(it.id()));
    let beside = Vec::from_iter(beside);
    let known = Vec::from_iter(earlier.iter().map(|&id| &record[id].pdu).chain(beside.clone()));
    let state = record.state_of_accepted(known.iter().map(|pdu| pdu.id()))?;
    // A change of name can outlast the join that it cites. But if that leaves its server no member, what followed
    // the join counts only once another server cites it (ruling 3).
    let of_others = known.iter().filter(|pdu| pdu.origin() != message.origin());
    let (cited, mut counted) = (record.ancestry(of_others.map(|pdu| pdu.id())), Vec::new());
    for pdu in known {
        let counts = pdu.sender != message.sender
            || cited.contains(&pdu.id())
            || pdu.is_join_of(&message.sender)
                && !sender.is(&["join"], record, &record.state_before(pdu)?);
        counted.extend(counts.then(|| pdu.id()));
    }
    let rest = record.state_of_accepted(counted.into_iter())?;
    let is_server_out = message.origin().is_some_and(|it| !record.has_user(&rest, it, &["join"]));
    Ok(!held.is_partial
        && (is_server_out || !sender.is(&["join"], record, &state))
        && !held.in_state().any(|pdu| pdu.is_join_of(&message.sender))
        && !beside.iter().any(|pdu| sender.is_made(&["leave", "ban"], pdu)))
}

fn is_deceived(world: &World, server: &Server, by: Duration) -> bool {
    world.servers.iter().flat_map(|it| &it.liar).any(|liar| liar.has_deceived(&server.name, by))
}

/// Whether the room is public, with no other join rule pending and no setting stricter than `shared`, by all that is `held`.
pub(super) fn is_open(held: &Events) -> bool {
    let is_public = |pdu: &Pdu| pdu.content.get("join_rule").map(|rule| rule == "public");
    held.in_state().find_map(is_public) == Some(true)
        && held.pending.iter().filter_map(is_public).all(identity)
        && !held.all().any(is_strict_setting)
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
    let is_no_later_join = |Entry { pdu, .. }: &Entry| {
        them.is_made(&["join"], pdu) && !record.ancestry([pdu.id()]).contains(&message.id())
    };
    if removals.is_empty() && record.entries().any(is_no_later_join) {
        return Ok(record.ancestry([message.id()]).into_iter().any(lacks));
    }
    Ok(in_state().filter(|pdu| is_strict_setting(pdu)).chain(removals).map(Pdu::id).any(lacks))
}
