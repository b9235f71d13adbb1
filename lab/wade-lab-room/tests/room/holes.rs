use std::collections::HashSet;

use ruma::{RoomVersionId, ServerName};
use serde_json::json;
use wade_lab_check::history::{Id, Record};
use wade_lab_room::Fate;

use crate::{
    newcomer::Newcomer,
    standins::power_levels,
    world::{World, until},
};

#[tokio::test]
async fn a_stand_in_pulls_what_synapse_would_of_a_hole_and_its_heads_then_hide_the_rest() {
    let world = World::new(RoomVersionId::V12);
    let (stand_ins, newcomer) = (world.start(&world.layout(1), 0), Newcomer::start(&world).await);
    let [resident, puller, forgotten, ..] = &world.servers(Fate::Alive)[..] else { unreachable!() };
    let (join, _) = newcomer.join(resident, "omit_members=true").await;
    let mut said = Vec::new();
    for _ in 0..20 {
        let event =
            newcomer.message(&join, said.last().unwrap_or(&join), &power_levels(&stand_ins));
        newcomer.send(resident, &event).await;
        newcomer.shelf.lock().push((event.id.clone(), event.pdu.clone()));
        said.push(event);
    }
    newcomer.send(puller, &said[19]).await;

    let held = || {
        let deliveries = world.records().into_iter().filter_map(|record| match record {
            Record::Delivery(delivery) if delivery.to == puller.as_str() => Some(delivery.events),
            _ => None,
        });
        deliveries.flatten().collect::<HashSet<_>>()
    };
    // The last, the ten before it, and the parent of those.
    until(|| held().len() >= 12).await;
    assert_eq!(held(), said[8..].iter().map(|event| Id::of(event.id.as_str())).collect());

    let heads = async |server: &ServerName| {
        let rest = format!("/@ada:{}?ver=12", newcomer.caller.name);
        newcomer.get(server, "make_join", &rest).await["event"]["prev_events"].take()
    };
    assert_eq!(heads(puller).await, json!([said[19].id]));
    assert_eq!(heads(forgotten).await, json!([join.id]));
}
