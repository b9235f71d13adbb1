//! Faults that are made of events: they give servers something to be wrong about.

use std::{sync::Arc, time::Duration};

use futures_util::future::join_all;
use ruma::OwnedUserId;
use serde_json::json;
use wade_lab_check::history::{Fault, FaultKind, Time};
use wade_lab_faults::HostId;

use super::{
    Lab,
    faults::{begin, end},
};
use crate::{
    client::Draft,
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
            let (lab, node, draft) = (lab.clone(), node.clone(), claim(nth, verdict, &victims));
            let user = node.user(moderator.localpart());
            sends.push(tokio::spawn(async move {
                lab.sleep_until(due).await;
                lab.sender.send(&node, &user, &draft, due).await;
            }));
        }
    }
    join_all(sends).await;
}

fn claim(nth: u32, verdict: &str, victims: &[&OwnedUserId]) -> Draft {
    let victim = victims.get((nth / MEMBERSHIP_EVERY) as usize);
    match victim.filter(|_| nth.is_multiple_of(MEMBERSHIP_EVERY)) {
        Some(victim) => {
            let content = json!({ "membership": verdict });
            Draft::State { kind: "m.room.member", key: victim.to_string(), content }
        }
        None => {
            let content = json!({ "verdict": verdict });
            Draft::State { kind: "org.riverbendcommons.dispute", key: nth.to_string(), content }
        }
    }
}
