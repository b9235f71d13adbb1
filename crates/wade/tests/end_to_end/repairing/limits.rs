//! Who is left out of repair, and how little a liar can make of it.

use ruma::OwnedRoomId;
use serde_json::json;
use wade_protocol::{heads, missed};

use super::{Member, Scene};
use crate::harness::{Puppet, eventually};

const HEADS: &str = "/org.riverbendcommons.heads/";

#[tokio::test]
async fn heads_and_events_are_only_for_servers_in_the_room_that_its_acl_allows() {
    let Scene { world, room, hub, plain, .. } = &Scene::new().await;
    let peer = Puppet::on_another_host(world).await;
    let known = vec![hub.user.say(room, "Hello").await.parse().unwrap()];
    let ask = async |member: &Member| {
        let room: OwnedRoomId = room.parse().unwrap();
        let heads = peer.ask(member.name(), heads::Request::new(room.clone(), vec![])).await;
        let request = missed::Request::new(room, known.clone(), Default::default());
        [heads.status, peer.ask(member.name(), request).await.status]
    };
    assert_eq!(ask(hub).await, [403, 403]);

    peer.join(room, hub.name()).await;
    assert_eq!(ask(hub).await, [200, 200]);
    assert_eq!(ask(plain).await, [404, 404], "its extensions are off");

    hub.user.set_state(room, "m.room.server_acl", json!({ "allow": ["127.0.0.1"] })).await;
    assert_eq!(ask(hub).await, [403, 403]);
}

#[tokio::test]
async fn a_thousand_invented_heads_cost_a_few_requests_and_hold_up_nothing() {
    let scene = Scene::new().await;
    let Scene { room, hub, wade, plain, .. } = &scene;
    let liar = scene.another().await;
    [hub, plain].iter().for_each(|member| liar.gate.shut_out(member.name()));
    liar.gate.falsify(HEADS, |answer| {
        answer["heads"] = (0..1000).map(|n| format!("${n:042}A")).collect();
    });
    wade.gets(room, &liar.user.say(room, "Trust me").await).await;

    let invented = |request: &&String| request.contains("/event/$0000");
    liar.gate.is_asked("/event/$0000").await;
    wade.gets(room, &hub.user.say(room, "Still here").await).await;
    let requests = liar.gate.requests();
    let visits = requests.iter().filter(|request| request.contains(HEADS)).count();
    assert!(requests.iter().filter(invented).count() <= 8 * visits, "{requests:?}");
}

#[tokio::test]
async fn an_outsider_that_names_a_head_is_asked_nothing() {
    let Scene { world, room, hub, wade, .. } = &Scene::new().await;
    let (outsider, gate) = world.gated_wade().await;
    let invented = vec![format!("${:042}A", 1).parse().unwrap()];
    let request = heads::Request::new(room.parse().unwrap(), invented);

    assert_eq!(Puppet::in_place_of(world, &outsider).ask(hub.name(), request).await.status, 403);

    // By the time of the hub's next round, it would have followed the claim.
    let rounds = || wade.gate.requests().iter().filter(|request| request.contains(HEADS)).count();
    let before = rounds();
    hub.user.say(room, "Hello").await;
    eventually("the hub makes a round", async || (rounds() > before).then_some(())).await;
    assert!(
        gate.requests().iter().all(|request| request.contains("/key/")),
        "{:?}",
        gate.requests()
    );
}
