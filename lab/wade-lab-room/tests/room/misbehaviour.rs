use std::{collections::BTreeSet, time::Duration};

use ruma::{OwnedEventId, OwnedServerName, RoomVersionId};
use serde_json::json;
use tokio::time::timeout;
use wade_lab_room::{Call, CallError, Fate, Misbehaviour, Mischief, Scope, StandIns};

use crate::{
    newcomer::Newcomer,
    standins::ids,
    world::{World, chat, until},
};

/// A newcomer that has joined through the resident, which may now turn on it.
struct Joined {
    world: World,
    stand_ins: StandIns,
    newcomer: Newcomer,
    resident: OwnedServerName,
    at_join: String,
}

impl Joined {
    async fn new() -> Self {
        let world = World::new(RoomVersionId::V12);
        let (stand_ins, newcomer) =
            (world.start(&world.layout(1), 0), Newcomer::start(&world).await);
        let resident = world.servers(Fate::Alive).remove(0);
        let at_join = format!("?event_id={}", newcomer.join(&resident, "").await.0.id);
        Self { world, stand_ins, newcomer, resident, at_join }
    }

    fn misbehave(&self, how: Misbehaviour) -> Mischief {
        self.stand_ins.misbehave(&self.resident, how).unwrap()
    }

    async fn state_ids(&self) -> BTreeSet<OwnedEventId> {
        let mut answer = self.newcomer.get(&self.resident, "state_ids", &self.at_join).await;
        serde_json::from_value(answer["pdu_ids"].take()).unwrap()
    }
}

#[tokio::test]
async fn a_stall_holds_the_state_back_until_it_ends_and_lets_joins_through() {
    let joined = Joined::new().await;
    let stall = joined.misbehave(Misbehaviour::Stall(Scope::State));
    joined.newcomer.join(&joined.resident, "omit_members=true").await;
    assert_eq!(stall.times(), 0);

    let mut asking = Box::pin(joined.state_ids());
    tokio::select! {
        () = until(|| stall.times() == 1) => drop(stall),
        _ = &mut asking => panic!("it answered during the stall"),
    }
    assert!(!asking.await.is_empty());
}

#[tokio::test]
async fn a_crawling_server_answers_rightly_in_the_end() {
    let joined = Joined::new().await;
    let truth = joined.state_ids().await;
    let crawl = joined.misbehave(Misbehaviour::Crawl(Duration::from_millis(200)));
    assert_eq!((joined.state_ids().await, crawl.times()), (truth, 1));

    let for_ages = joined.misbehave(Misbehaviour::Crawl(Duration::from_hours(1_000_000)));
    let mut asking = Box::pin(joined.state_ids());
    tokio::select! {
        () = until(|| for_ages.times() == 1) => {}
        _ = &mut asking => panic!("it answered at once"),
    }
    assert!(timeout(Duration::from_millis(300), &mut asking).await.is_err());
    drop((crawl, for_ages));
    assert!(!asking.await.is_empty());
}

#[tokio::test]
async fn a_truncated_answer_breaks_off() {
    let joined = Joined::new().await;
    let truncation = joined.misbehave(Misbehaviour::Truncate(Scope::State));
    let uri = joined.newcomer.uri("state", &joined.at_join);
    let answer = joined.newcomer.ask(&joined.resident, Call::get(&uri)).await;
    assert!(matches!(answer, Err(CallError::Http(_))));
    assert_eq!(truncation.times(), 1);
}

#[tokio::test]
async fn a_liar_hides_a_ban_or_serves_replaced_memberships() {
    let joined = Joined::new().await;
    let (oracle, truth) = (joined.world.oracle(), joined.state_ids().await);

    let omission = joined.misbehave(Misbehaviour::OmitState(1));
    let hidden = Vec::from_iter(&truth - &joined.state_ids().await);
    assert!(hidden.len() == 1 && oracle.events[&hidden[0]].content.get().contains(r#""ban""#));
    assert_eq!(omission.times(), 1);
    drop(omission);

    let staleness = joined.misbehave(Misbehaviour::StaleState(3));
    let stale = joined.state_ids().await;
    let replaced = truth.difference(&stale).flat_map(|id| oracle.events[id].auth_events.clone());
    assert!((&stale - &truth).is_subset(&replaced.collect()));
    assert_eq!((stale.len(), (&stale - &truth).len(), staleness.times()), (truth.len(), 3, 1));
    drop(staleness);

    assert_eq!(joined.state_ids().await, truth);
}

#[tokio::test]
async fn a_resident_can_hide_servers_and_only_hiding_one_counts() {
    let joined = Joined::new().await;
    let hidden = joined.world.servers(Fate::Alive).remove(1);
    let real = joined.misbehave(Misbehaviour::OmitServers(vec![hidden.clone()]));
    let idle =
        joined.misbehave(Misbehaviour::OmitServers(vec!["absent.example".try_into().unwrap()]));

    let (_, answer) = joined.newcomer.join(&joined.resident, "omit_members=true").await;
    let servers = answer["servers_in_room"].as_array().unwrap();
    assert!(servers.contains(&json!(joined.resident)) && !servers.contains(&json!(hidden)));
    assert_eq!((real.times(), idle.times()), (1, 0));
}

#[tokio::test]
async fn a_forger_pushes_bad_copies_of_events_that_others_serve_well_signed() {
    let joined = Joined::new().await;
    let (oracle, forgery) = (joined.world.oracle(), joined.misbehave(Misbehaviour::BadSignatures));
    while forgery.times() == 0 {
        chat(&[&joined.stand_ins], 10).await;
    }

    let mut forged = joined.newcomer.inbox.lock().clone();
    forged.retain(|pdu| !oracle.is_well_signed(&pdu.to_string()));
    assert_eq!(forged.len() as u64, forgery.times());
    let honest = &joined.world.servers(Fate::Alive)[1];
    for id in ids(&oracle, &json!(forged)) {
        let page = joined.newcomer.get(honest, "backfill", &format!("?v={id}&limit=1")).await;
        assert!(oracle.is_well_signed(&page["pdus"][0].to_string()));
    }
}
