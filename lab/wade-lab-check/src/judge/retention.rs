//! `saved` on a server whose operator has set a disk budget, and which so lacks old events at the end.
//!
//! Every event is still owed to it. One that it lacks counts as expired, and not as lost, only if
//! the server was seen to have it, it is older than the policy's minimum, and no message that the
//! server showed before it is still there. The data folder must stay within the budget throughout.

use std::collections::{BTreeMap, HashMap};

use super::{
    case::{Case, Holdings, Made},
    findings::{Findings, Promise::Saved},
};
use crate::{
    Error,
    history::{History, Id, Record, Retention, Time},
    oracle::{Ix, Oracle},
};

/// Counts what has rightly expired as held and, if a client was given it, as shown.
pub(super) fn credit_expired(
    history: &History,
    oracle: &Oracle,
    made: &[Made],
    holdings: &mut BTreeMap<&str, Holdings>,
) -> Result<(), Error> {
    let Some(Retention { servers, at_least, .. }) = &history.run.retention else { return Ok(()) };
    let due: HashMap<Ix, Time> = made.iter().filter_map(|it| Some((it.ix?, it.due))).collect();
    let find = |ids: &[Id]| Vec::from_iter(ids.iter().filter_map(|&id| oracle.graph.find(id)));
    for server in servers {
        let Some(holdings) = holdings.get_mut(server.as_str()) else { continue };
        let audited = holdings.audit.at;
        let is_old = |ix: Ix, seen: Time| *due.get(&ix).unwrap_or(&seen) + *at_least <= audited;
        let synced = first_syncs(history, oracle, server)?;
        let is_kept = |ix: Ix| oracle.graph[ix].key.is_none() && holdings.shown.contains(ix.0);
        let oldest_kept = synced.iter().filter(|it| is_kept(*it.0)).map(|it| *it.1).min();

        let is_before_the_rest = |at: Time| oldest_kept.is_none_or(|oldest| at <= oldest);
        let mut shown = Vec::from_iter(synced.into_iter().filter(|it| is_before_the_rest(it.1)));
        let mut served = Vec::new();
        for check in history.spot_checks.iter().filter(|check| check.server == *server) {
            shown.extend(find(&check.shown).into_iter().map(|ix| (ix, check.at)));
            served.extend(find(&check.served).into_iter().map(|ix| (ix, check.at)));
        }
        shown.retain(|&(ix, seen)| is_old(ix, seen) && !oracle.is_rejected(ix));
        served.retain(|&(ix, seen)| is_old(ix, seen));

        holdings.expired.extend(shown.iter().chain(&served).map(|(ix, _)| ix.0));
        holdings.expired -= &holdings.held;
        holdings.held |= &holdings.expired;
        holdings.shown.extend(shown.iter().map(|(ix, _)| ix.0));
    }
    Ok(())
}

/// When a sync on `server` first showed each event.
fn first_syncs(
    history: &History,
    oracle: &Oracle,
    server: &str,
) -> Result<HashMap<Ix, Time>, Error> {
    let clients = history.clients.iter().filter(|client| client.server == server);
    let (clients, mut first) = (Vec::from_iter(clients.map(|client| client.id)), HashMap::new());
    history.sightings(|batch| {
        for record in batch {
            let Record::Synced(sync) = record else { continue };
            let Some(room) = sync.room.filter(|_| clients.contains(&sync.client)) else { continue };
            for ix in room.timeline.into_iter().filter_map(|id| oracle.graph.find(id)) {
                first.entry(ix).and_modify(|at| *at = sync.at.min(*at)).or_insert(sync.at);
            }
        }
        Ok(())
    })?;
    Ok(first)
}

pub(super) fn judge(case: &Case, findings: &mut Findings) {
    let Some(Retention { servers, disk_budget_bytes: budget, .. }) = &case.history.run.retention
    else {
        return;
    };
    let expired = |server: &str| case.holdings.get(server).map_or(0, |it| it.expired.len());
    if servers.iter().all(|server| expired(server) == 0) {
        findings.doubt("nothing expired, so the disk budget was never put to the test".into());
    }
    for server in servers {
        let samples = case.history.usage.iter().filter(|it| it.server == *server);
        let samples = Vec::from_iter(samples.filter_map(|it| Some((it.disk_bytes?, it.at))));
        findings.judged(Saved, samples.len(), "sizes of a data folder held to its budget");
        (0..expired(server)).for_each(|_| findings.excused(Saved, "copies that have expired"));
        let Some(&(most, at)) = samples.iter().max() else {
            findings.doubt(format!("the data folder of {server} was never measured"));
            continue;
        };
        let share = format!("{most} bytes of its budget of {budget}");
        if most > *budget {
            findings.violation(Saved, format!("at {at} {server} used {share}"));
        } else if most < budget / 2 && expired(server) > 0 {
            let detail = format!("{server} let events expire, and never used more than {share}");
            findings.violation(Saved, detail);
        }
    }
}
