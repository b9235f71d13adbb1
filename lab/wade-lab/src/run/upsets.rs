//! Faults that are made of events: they give servers something to be wrong about.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use ruma::OwnedUserId;
use serde_json::json;
use tokio::task::JoinHandle;
use wade_lab_check::history::{Fault, FaultKind, Time};
use wade_lab_faults::HostId;
use wade_lab_room::Raid;

use super::{
    Lab,
    faults::{begin, end},
};
use crate::{
    client::{Draft, User},
    node::Node,
    plan::{Role, silent_members},
};

/// One dispute in this many is over a membership, which resolution orders by power and not by time.
const MEMBERSHIP_EVERY: u32 = 5;

/// The busiest stand-in that has an admin loses them at once, and forges events `from` then on.
pub(super) async fn forge(lab: &Lab, from: Time, per_s: u32, lasting: Duration) -> Fault {
    let admin_of = |host: HostId| Some((host, lab.plan.room.servers()[host.0].admins.last()?));
    let forger = lab.plan.cast.playing(Role::StandIn).find_map(|part| admin_of(part.id));
    let conspiracy = forger.and_then(|(_, admin)| lab.stand_ins.conspire(admin));
    lab.sleep_until(from).await;

    let kind = FaultKind::Mislead { how: "forgery".into() };
    let fault = begin(lab, kind, forger.map(|(host, _)| host).as_slice());
    let Some(conspiracy) = conspiracy else { return end(lab, fault, 0, "") };
    let events = conspiracy.carry_out(per_s, lasting).await;
    lab.ledger.stop_awaiting(&events);
    end(lab, fault, events.len() as u64, "events forged, or sent under a false ban")
}

/// A stand-in sends messages in the name of a member of each other server in turn.
pub(super) async fn impersonate(lab: &Lab, by: HostId, per_s: u32, lasting: Duration) -> Fault {
    let fault = begin(lab, FaultKind::Mislead { how: "impersonation".into() }, &[by]);
    let name = &lab.plan.cast[by].name;
    let victims = lab.plan.room.servers().iter().filter(|server| server.name != *name).cycle();
    let mut made = 0;
    for (nth, victim) in (0..(lasting * per_s).as_secs() as u32).zip(victims) {
        lab.sleep_until(fault.from + Duration::from_secs(nth.into()) / per_s).await;
        made += u64::from(lab.stand_ins.impersonate(name, &victim.members[0]));
    }
    end(lab, fault, made, "events sent in others' names")
}

/// The raid, and the founder's answer: a ban for each raider, and in the end a closed room.
pub(super) async fn raid(
    lab: &Arc<Lab>,
    by: &[HostId],
    raid: &Raid,
    banned_after: Duration,
) -> Fault {
    let fault = begin(lab, FaultKind::Mislead { how: "raid".into() }, by);
    let mut answers = Vec::new();
    if let Some(node) = lab.nodes.get(&HostId(0)) {
        let founder = node.user(lab.plan.room.servers()[0].moderators[0].localpart());
        let content = json!({ "join_rule": "invite" });
        let closing = Draft::State { kind: "m.room.join_rules", key: String::new(), content };
        let bans = raid
            .raiders()
            .map(|(at, user)| (at + banned_after, Draft::membership(user.as_str(), "ban")));
        for (after, draft) in bans.chain([(raid.lasting, closing)]) {
            answers.push(send_at(lab, node, founder.clone(), draft, fault.from + after));
        }
    }
    let made = lab.stand_ins.raid(raid).await;
    join_all(answers).await;
    end(lab, fault, made, "events of raiders")
}

fn send_at(
    lab: &Arc<Lab>,
    node: &Arc<Node>,
    user: User,
    draft: Draft,
    due: Time,
) -> JoinHandle<()> {
    let (lab, node) = (lab.clone(), node.clone());
    tokio::spawn(async move {
        lab.sleep_until(due).await;
        lab.sender.send(&node, &user, &draft, due).await;
    })
}

/// A moderator on each side sets the same pieces of state, each in their own way.
pub(super) async fn dispute(lab: &Arc<Lab>, sides: [&[HostId]; 2], per_s: u32, lasting: Duration) {
    let (start, servers) = (lab.recorder.now(), lab.plan.room.servers());
    let victims: Vec<_> = servers.iter().flat_map(silent_members).collect();
    let mut sends = Vec::new();
    for (side, verdict) in sides.into_iter().zip(["ban", "leave"]) {
        let real = side.iter().filter(|&&host| lab.plan.cast[host].role.is_real());
        let mut moderators =
            real.filter_map(|host| Some((host, servers.get(host.0)?.moderators.first()?)));
        let Some((host, moderator)) = moderators.next() else { continue };
        let Some(node) = lab.nodes.get(host) else { continue };
        for nth in 0..(lasting * per_s).as_secs() as u32 {
            let due = start + Duration::from_secs(nth.into()) / per_s;
            let (user, draft) = (node.user(moderator.localpart()), claim(nth, verdict, &victims));
            sends.push(send_at(lab, node, user, draft, due));
        }
    }
    join_all(sends).await;
}

fn claim(nth: u32, verdict: &str, victims: &[&OwnedUserId]) -> Draft {
    let victim = victims.get((nth / MEMBERSHIP_EVERY) as usize);
    match victim.filter(|_| nth.is_multiple_of(MEMBERSHIP_EVERY)) {
        Some(victim) => Draft::membership(victim.as_str(), verdict),
        None => {
            let content = json!({ "verdict": verdict });
            Draft::State { kind: "org.riverbendcommons.dispute", key: nth.to_string(), content }
        }
    }
}
