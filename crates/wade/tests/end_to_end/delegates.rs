//! In a large room Wade servers carry each other's events to its plain peers. Here any room counts
//! as large, and the plain peers are puppets, which never ask for anything and take no part in
//! repair.

use futures_util::future::{join_all, select_all};
use parking_lot::Mutex;
use serde_json::{Value, json};
use wade_graph::Verified;
use wade_protocol::delegation::{Delegation, Request, Task};

use crate::{
    harness::{Answer, Puppet, Server, Speaks, World, eventually},
    joining::{Pen, converge, promote, push},
    repairing::Member,
};

const DELEGATIONS: &str = "riverbendcommons.carry";

/// Names decide which falls to which of two delegates. With so many, each has some.
const CROWD: usize = 30;

struct Scene {
    world: World,
    room: String,
    hub: Member,
    delegate: Member,
    crowd: Vec<Puppet>,
}

/// A puppet shows no heads, so after half a minute repair pushes it each server's own. A test that
/// counts pushes cannot tell those from delivery's.
#[derive(Clone, Copy, PartialEq)]
enum Repair {
    On,
    Off,
}

pub(crate) async fn wade_in_large_rooms(world: &World) -> Member {
    wade_with(world, Repair::On).await
}

async fn wade_with(world: &World, repair: Repair) -> Member {
    let (mut server, gate) = world.behind_a_gate(Speaks::Wade);
    server.set("federation.repair", repair == Repair::On);
    server.set("federation.relay_above", 0).set("federation.catch_up_wait_ms", 0);
    server.set("federation.push_to_all_up_to", 0);
    Member::of(server.started().await, gate).await
}

/// Has `puppet` ask `delegate` to push one event.
pub(crate) async fn delegation(
    puppet: &Puppet,
    delegate: &Member,
    event: &Value,
    destinations: &[&str],
) -> Answer {
    let task = Task::PushTo(destinations.iter().map(|name| name.parse().unwrap()).collect());
    entrust(puppet, delegate, event, task).await
}

async fn entrust(puppet: &Puppet, delegate: &Member, event: &Value, task: Task) -> Answer {
    let pdus = vec![serde_json::value::to_raw_value(event).unwrap()];
    let delegation = Delegation { ticket: 7, pdus, task };
    let room = event["room_id"].as_str().unwrap().parse().unwrap();
    puppet.ask(delegate.name(), Request::new(room, vec![delegation])).await
}

fn saying(text: &str) -> impl Fn(&Value) -> bool {
    move |event| event["content"]["body"] == text
}

impl Scene {
    async fn new() -> Self {
        Self::with(Repair::On).await
    }

    /// The delegate has a moderator, and so is a witness.
    async fn with(repair: Repair) -> Self {
        let scene = Self::with_a_mere_member(repair).await;
        promote(&scene.hub.user, &scene.room, &scene.delegate.user.id).await;
        converge(&scene.delegate.user, &scene.hub.user, &scene.room).await;
        scene
    }

    async fn with_a_mere_member(repair: Repair) -> Self {
        let world = World::new();
        let (hub, delegate) = tokio::join!(wade_with(&world, repair), wade_with(&world, repair));
        let options = json!({ "preset": "public_chat", "room_version": "12" });
        let room = hub.user.create_room(options).await;
        delegate.user.join(&room, hub.name()).await;
        converge(&delegate.user, &hub.user, &room).await;
        let crowd = join_all((0..CROWD).map(|_| Puppet::new(&world))).await;
        for puppet in &crowd {
            puppet.join(&room, hub.name()).await;
            converge(&delegate.user, &hub.user, &room).await;
        }
        Self { world, room, hub, delegate, crowd }
    }

    async fn all_hear(&self, text: &str) {
        join_all(self.crowd.iter().map(|puppet| puppet.hears(saying(text)))).await;
    }

    /// Says a few things, after which the room is silent, and waits until all have had each.
    async fn nothing_is_lost(&self) {
        let texts = Vec::from_iter((0..20).map(|number| number.to_string()));
        for text in &texts {
            self.hub.user.say(&self.room, text).await;
        }
        for text in &texts {
            self.all_hear(text).await;
        }
    }

    fn have_the_delegate_censor_and_lie(&self) {
        self.crowd.iter().for_each(|puppet| puppet.shut_out(self.delegate.name()));
        let everybody = json!(Vec::from_iter(self.crowd.iter().map(Puppet::name)));
        self.delegate.gate.falsify(DELEGATIONS, move |answer| {
            let reports = answer["reports"].as_array_mut().unwrap();
            reports.iter_mut().for_each(|report| report["taken_by"] = everybody.clone());
        });
    }

    /// The hub's first reports to `asker`, beginning with those in its `answer` to a delegation.
    async fn reports(&self, asker: &Puppet, answer: Value) -> Value {
        let any = |mut answer: Value| Some(answer["reports"].take()).filter(|it| *it != json!([]));
        let ask = async || {
            let request = Request::new(self.room.parse().unwrap(), Vec::new());
            any(asker.ask(self.hub.name(), request).await.ok())
        };
        match any(answer) {
            Some(reports) => reports,
            None => eventually("the delegate reports", ask).await,
        }
    }

    /// A message of `puppet`'s that nobody has seen.
    async fn unsent(&self, puppet: &Puppet, text: &str) -> Verified {
        let pen = Pen::of(puppet, &self.hub.server, &self.hub.user, &self.room).await;
        let parent = self.hub.user.say(&self.room, "Go on").await;
        pen.event("m.room.message", None, json!({ "body": text }), &parent)
    }
}

#[tokio::test]
async fn each_plain_peer_is_pushed_each_event_once_in_order_and_some_by_the_delegate() {
    let scene = Scene::with(Repair::Off).await;
    scene.nothing_is_lost().await;

    let mut pushers = Vec::new();
    for puppet in &scene.crowd {
        let pushed = puppet.is_pushed(saying("19")).await;
        let numbers =
            pushed.iter().filter_map(|it| it["content"]["body"].as_str()?.parse::<u8>().ok());
        assert_eq!(Vec::from_iter(numbers), Vec::from_iter(0..20));
        pushers.extend(puppet.pushers_of(saying("19")));
    }
    assert!(pushers.iter().any(|pusher| pusher == scene.delegate.name()));
}

/// It could take the content out, and a plain peer keeps the first copy. Or it could sit on the event.
#[tokio::test]
async fn a_member_that_is_no_witness_is_given_nothing_to_carry() {
    let scene = Scene::with_a_mere_member(Repair::On).await;
    scene.nothing_is_lost().await;

    assert!(scene.delegate.gate.requests().iter().all(|line| !line.contains(DELEGATIONS)));
}

#[tokio::test]
async fn a_member_helps_with_a_clump_of_joins_to_many_peers_and_carries_nothing_else() {
    let mut scene = Scene::with_a_mere_member(Repair::Off).await;
    for is_last in (0..9).map(|round| round == 8) {
        let clump = join_all((0..10).map(|_| Puppet::new(&scene.world))).await;
        if is_last {
            Puppet::on_another_host(&scene.world).await.join(&scene.room, scene.hub.name()).await;
        }
        join_all(clump.iter().map(|puppet| puppet.join(&scene.room, scene.hub.name()))).await;
        scene.crowd.extend(clump);
        let text = scene.crowd.len().to_string();
        scene.hub.user.say(&scene.room, &text).await;
        scene.all_hear(&text).await;
    }

    let has_carried = |kind: &str| {
        let mut pushers = scene.crowd.iter().flat_map(|it| it.pushers_of(|it| it["type"] == kind));
        pushers.any(|pusher| pusher == scene.delegate.name())
    };
    assert!(has_carried("m.room.member") && !has_carried("m.room.message"));
}

#[tokio::test]
async fn a_delegate_that_is_dead_costs_no_event() {
    let mut scene = Scene::new().await;
    scene.delegate.server.kill();
    scene.nothing_is_lost().await;
}

#[tokio::test]
async fn a_delegate_that_stalls_costs_no_event() {
    let scene = Scene::new().await;
    scene.crowd.iter().for_each(|puppet| puppet.shut_out(scene.delegate.name()));
    scene.delegate.gate.falsify(DELEGATIONS, |answer| answer["reports"] = json!([]));
    scene.nothing_is_lost().await;
    scene.hub.server.logs("a delegate did not report").await;
}

/// The delegate says that it is still at work, for which a witness is given most of a minute.
#[tokio::test]
async fn a_delegate_that_is_slow_in_one_room_holds_up_nothing_in_another() {
    let scene = Scene::with(Repair::Off).await;
    let Scene { hub, delegate, crowd, .. } = &scene;
    let other =
        hub.user.create_room(json!({ "preset": "public_chat", "room_version": "12" })).await;
    delegate.user.join(&other, hub.name()).await;
    promote(&hub.user, &other, &delegate.user.id).await;
    // So few that a delegate which reaches none of them has not failed. Its report leaves them to the hub.
    let few = &crowd[..7];
    for puppet in few {
        puppet.join(&other, hub.name()).await;
        converge(&delegate.user, &hub.user, &other).await;
    }
    scene.nothing_is_lost().await;
    crowd.iter().for_each(|puppet| puppet.shut_out(delegate.name()));
    let tickets = Mutex::new(Vec::new());
    delegate.gate.falsify(&format!("{DELEGATIONS}/{}", scene.room), move |answer| {
        let reports = answer["reports"].as_array_mut().unwrap();
        let mut tickets = tickets.lock();
        tickets.extend(reports.drain(..).map(|mut report| report["ticket"].take()));
        tickets.extend(answer["under_way"].as_array().into_iter().flatten().cloned());
        answer["under_way"] = json!(*tickets);
    });

    hub.user.say(&scene.room, "Held up").await;
    let some_hear = crowd.iter().map(|puppet| Box::pin(puppet.hears(saying("Held up"))));
    select_all(some_hear).await;
    hub.user.say(&other, "Elsewhere").await;
    join_all(few.iter().map(|puppet| puppet.hears(saying("Elsewhere")))).await;

    assert!(crowd.iter().any(|puppet| puppet.pushers_of(saying("Held up")).is_empty()));
}

#[tokio::test]
async fn a_delegate_that_censors_and_lies_about_it_costs_no_event_and_is_dismissed() {
    let scene = Scene::new().await;
    scene.have_the_delegate_censor_and_lie();
    scene.nothing_is_lost().await;
    scene.hub.server.logs("peers lack what a delegate says they took").await;
}

#[tokio::test]
async fn a_delegate_that_reports_on_work_that_it_was_never_given_costs_no_event() {
    let scene = Scene::new().await;
    let everybody = json!(Vec::from_iter(scene.crowd.iter().map(Puppet::name)));
    let reports = (0..200).map(|ticket| json!({ "ticket": ticket, "taken_by": everybody }));
    scene.delegate.gate.invent(DELEGATIONS, json!({ "reports": Vec::from_iter(reports) }));
    scene.nothing_is_lost().await;
}

#[tokio::test]
async fn peers_that_lack_a_plain_servers_event_too_lose_nothing_and_cost_no_delegate_its_place() {
    let scene = Scene::new().await;
    let unseen = scene.unsent(&scene.crowd[0], "Only the hub has this").await;
    push(&scene.crowd[0], &scene.hub.server, &[json!(unseen.json())]).await.ok();
    scene.have_the_delegate_censor_and_lie();

    scene.hub.user.say(&scene.room, "Late").await;

    scene.all_hear("Late").await;
    assert!(!scene.hub.server.log().contains("peers lack what a delegate says they took"));
}

#[tokio::test]
async fn peers_that_are_behind_with_only_some_plain_servers_cost_no_delegate_its_place() {
    let scene = Scene::new().await;
    let unseen = scene.unsent(&scene.crowd[0], "Only the hub has this").await;
    let latest = scene.unsent(&scene.crowd[1], "All have this").await;
    for (puppet, event) in scene.crowd.iter().zip([&unseen, &latest]) {
        push(puppet, &scene.hub.server, &[json!(event.json())]).await.ok();
    }
    scene.crowd.iter().for_each(|puppet| puppet.keep(json!(latest.json())));
    scene.crowd[0].keep(json!(unseen.json()));
    scene.have_the_delegate_censor_and_lie();

    scene.hub.user.say(&scene.room, "Late").await;

    scene.all_hear("Late").await;
    assert!(!scene.hub.server.log().contains("peers lack what a delegate says they took"));
}

#[tokio::test]
async fn an_origin_that_crashes_while_a_delegate_has_its_event_still_answers_for_it() {
    let mut scene = Scene::new().await;
    scene.delegate.gate.hold(DELEGATIONS);
    scene.hub.user.say(&scene.room, "Hello").await;
    scene.hub.server.kill();
    scene.delegate.server.kill();
    scene.hub.server.start().await;
    scene.all_hear("Hello").await;
}

#[tokio::test]
async fn a_newcomer_is_heard_after_its_join_by_peers_to_which_it_pushes_nothing() {
    let scene = Scene::with(Repair::Off).await;
    let newcomer = wade_in_large_rooms(&scene.world).await;
    scene.crowd.iter().for_each(|puppet| puppet.shut_out(newcomer.name()));
    [&scene.hub, &scene.delegate].into_iter().for_each(|member| member.gate.hold("/state"));
    newcomer.user.join(&scene.room, scene.hub.name()).await;
    newcomer.user.say(&scene.room, "Hello").await;

    for puppet in &scene.crowd {
        let pushed = puppet.is_pushed(saying("Hello")).await;
        let theirs = pushed.iter().filter(|event| event["sender"] == newcomer.user.id);
        let kinds = Vec::from_iter(theirs.map(|event| event["type"].as_str().unwrap()));
        assert_eq!(kinds, ["m.room.member", "m.room.message"]);
    }
}

#[tokio::test]
async fn a_newcomer_whose_resident_is_plain_is_heard_through_a_wade_witness() {
    let scene = Scene::new().await;
    let (server, gate) = scene.world.gated(Speaks::PlainMatrix).await;
    let (resident, newcomer) =
        tokio::join!(Member::of(server, gate), wade_in_large_rooms(&scene.world));
    resident.user.join(&scene.room, scene.hub.name()).await;
    converge(&resident.user, &scene.hub.user, &scene.room).await;
    scene.crowd.iter().for_each(|puppet| puppet.shut_out(newcomer.name()));
    [&scene.hub, &scene.delegate, &resident].into_iter().for_each(|it| it.gate.hold("/state"));
    newcomer.user.join(&scene.room, resident.name()).await;

    newcomer.user.say(&scene.room, "Hello").await;

    scene.all_hear("Hello").await;
}

#[tokio::test]
async fn a_newcomer_that_can_reach_everybody_itself_does_not_rely_on_its_resident_to_be_heard() {
    let scene = Scene::with(Repair::Off).await;
    let mut newcomer = Server::new(&scene.world);
    newcomer.set("federation.relay_above", 0).start().await;
    let bob = newcomer.user("bob").await;
    [&scene.hub, &scene.delegate].into_iter().for_each(|member| member.gate.hold("/state"));
    bob.join(&scene.room, scene.hub.name()).await;
    bob.say(&scene.room, "Hello").await;

    scene.all_hear("Hello").await;
    for puppet in &scene.crowd {
        assert_eq!(puppet.pushers_of(saying("Hello")), [newcomer.name()]);
    }
}

#[tokio::test]
async fn a_newcomer_whose_resident_has_died_is_heard_through_its_other_one() {
    let mut scene = Scene::new().await;
    let newcomer = wade_in_large_rooms(&scene.world).await;
    scene.crowd.iter().for_each(|puppet| puppet.shut_out(newcomer.name()));
    [&scene.hub, &scene.delegate].into_iter().for_each(|member| member.gate.hold("/state"));
    let via = format!("{}&via={}", scene.hub.name(), scene.delegate.name());
    newcomer.user.join(&scene.room, &via).await;
    let is_join = |event: &Value| event["sender"] == newcomer.user.id;
    join_all(scene.crowd.iter().map(|puppet| puppet.hears(is_join))).await;
    scene.hub.server.kill();

    newcomer.user.say(&scene.room, "Hello").await;

    scene.all_hear("Hello").await;
}

#[tokio::test]
async fn a_delegate_serves_only_members_and_pushes_only_to_those_that_are_entitled() {
    let scene = Scene::with(Repair::Off).await;
    let (asker, outsider) = (Puppet::new(&scene.world).await, Puppet::new(&scene.world).await);
    let [member, kicked, ..] = &scene.crowd[..] else { unreachable!() };
    let event = json!(scene.unsent(&asker, "Hello").await.json());
    let kick = json!({ "user_id": kicked.user() });
    scene.hub.user.post(&format!("/rooms/{}/kick", scene.room), kick).await.ok();

    assert_eq!(delegation(&outsider, &scene.hub, &event, &[member.name()]).await.status, 403);
    let destinations = [outsider.name(), member.name(), kicked.name(), member.name()];
    let answer = delegation(&asker, &scene.hub, &event, &destinations).await.ok();
    let reports = scene.reports(&asker, answer).await;
    assert_eq!(reports, json!([{ "ticket": 7, "taken_by": [member.name()] }]));
    let pushes = [&outsider, member, kicked].map(|it| it.pushers_of(saying("Hello")).len());
    assert_eq!(pushes, [0, 1, 0]);
}

#[tokio::test]
async fn a_server_that_has_a_forgery_carried_is_turned_away() {
    let scene = Scene::new().await;
    let asker = Puppet::new(&scene.world).await;
    let mut event = json!(scene.unsent(&asker, "Hello").await.json());
    event["signatures"][asker.name()]["ed25519:1"] = "A".repeat(86).into();

    delegation(&asker, &scene.hub, &event, &[]).await.ok();
    scene.hub.server.logs("events to carry were not accepted here").await;
    assert_eq!(delegation(&asker, &scene.hub, &event, &[]).await.status, 429);
}

#[tokio::test]
async fn a_server_is_not_turned_away_for_an_event_that_its_delegate_is_slow_to_place() {
    let scene = Scene::new().await;
    let (asker, peer) = (Puppet::new(&scene.world).await, scene.crowd[0].name());
    let pen = Pen::of(&asker, &scene.hub.server, &scene.hub.user, &scene.room).await;
    let withheld = pen.message("First", &scene.hub.user.say(&scene.room, "Go on").await);
    let event = json!(pen.message("Second", withheld.id().as_str()).json());

    let answer = delegation(&asker, &scene.hub, &event, &[peer]).await.ok();

    assert_eq!(scene.reports(&asker, answer).await, json!([{ "ticket": 7, "taken_by": [peer] }]));
    delegation(&asker, &scene.hub, &json!(withheld.json()), &[peer]).await.ok();
}

/// A plain peer keeps the first copy, and an ACL without its content shuts everybody out.
#[tokio::test]
async fn no_delegate_gets_the_chance_to_strip_a_setting_of_the_room() {
    let scene = Scene::with(Repair::Off).await;
    let acl = json!({ "allow": ["*"] });
    scene.hub.user.set_state(&scene.room, "m.room.server_acl", acl).await;

    let is_it = |event: &Value| event["type"] == "m.room.server_acl";
    for puppet in &scene.crowd {
        puppet.hears(is_it).await;
        assert_eq!(puppet.pushers_of(is_it), [scene.hub.name()]);
    }
}

/// One short request has a coordinator reach the whole room, and Synapse keeps the first copy it gets.
#[tokio::test]
async fn a_member_has_nothing_broadcast_twice_and_anothers_event_neither_broadcast_nor_redacted() {
    let scene = Scene::with(Repair::Off).await;
    let [asker, author, peer, ..] = &scene.crowd[..] else { unreachable!() };
    let broadcast = async |event: &Value| {
        entrust(asker, &scene.hub, event, Task::ShareOutAllBut(Vec::new())).await.status
    };
    let theirs = json!(scene.unsent(author, "Theirs").await.json());
    let mut redacted = theirs.clone();
    redacted["content"] = json!({});
    assert_eq!(broadcast(&theirs).await, 403);
    delegation(asker, &scene.hub, &redacted, &[peer.name()]).await.ok();

    let own = json!(scene.unsent(asker, "Once").await.json());
    for event in [&own, &own, &json!(scene.unsent(asker, "Last").await.json())] {
        assert_eq!(broadcast(event).await, 200);
    }

    for puppet in &scene.crowd[1..] {
        puppet.hears(saying("Last")).await;
        assert_eq!(puppet.pushers_of(saying("Once")).len(), 1);
        assert!(puppet.pushers_of(|event| *event == redacted).is_empty());
    }
}
