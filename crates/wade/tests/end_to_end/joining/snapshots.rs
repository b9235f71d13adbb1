//! A large room's members come in chunks, from the resident or from earlier newcomers.

use std::{cell::Cell, future::pending, sync::Mutex, time::Duration};

use axum::{Router, routing::any};
use futures_util::future::join_all;
use ruma::{
    api::federation::membership::{
        create_leave_event::v2 as send_leave, prepare_leave_event::v1 as make_leave,
    },
    serde::{Base64, base64::UrlSafe},
    signatures::KeyPair,
};
use serde_json::{Value, json};
use wade_graph::Identity;
use wade_protocol::{chunk, manifest};

use super::{Pen, converge, has_membership, pdu, push};
use crate::harness::{Dialler, Gate, Puppet, Server, User, World, escape, eventually, x_matrix};

const CHUNK: &str = "/org.riverbendcommons.chunk/";

/// How many chunks the first manifest that `server` followed has, and how many it has gathered.
fn progress(server: &Server) -> (usize, usize) {
    let log = server.log();
    let total = log.split_once("chunks=").and_then(|(_, rest)| rest.split(' ').next());
    (total.unwrap().parse().unwrap(), log.matches("gathered a chunk").count())
}

/// The hub, and a room of 1,200 of its users.
struct Crowd {
    hub: Server,
    gate: Gate,
    ada: User,
    room: String,
}

impl Crowd {
    async fn new(world: &World) -> Self {
        let (hub, gate, room) = world.hub_of_a_large_room().await;
        let ada = hub.user("ada").await;
        ada.join(&room, hub.name()).await;
        Self { hub, gate, ada, room }
    }

    async fn admit(&self, server: &Server) -> User {
        let user = server.user("bob").await;
        user.join(&self.room, self.hub.name()).await;
        user
    }

    async fn admit_fully(&self, server: &Server) -> User {
        let user = self.admit(server).await;
        converge(&user, &self.ada, &self.room).await;
        user
    }

    /// Has a newcomer gather all but one chunk, which the gate keeps back.
    async fn admit_but_for_a_chunk(&self, server: &Server) -> User {
        let asked = self.gate.requests().len();
        self.gate.hold(CHUNK);
        let user = self.admit(server).await;
        let first = async || self.gate.requests().drain(asked..).find(|line| line.contains(CHUNK));
        self.gate.hold(&eventually("a chunk is asked for", first).await);
        self.gate.stop_holding(CHUNK);
        let (total, _) = progress(server);
        let all_but_one = async || (progress(server).1 == total - 1).then_some(());
        eventually("the rest have come", all_but_one).await;
        user
    }
}

#[tokio::test]
async fn a_newcomer_gets_the_chunks_from_the_one_before_and_what_has_changed_from_the_resident() {
    let world = World::new();
    let (crowd, first, second) = tokio::join!(Crowd::new(&world), world.wade(), world.wade());
    let Crowd { hub, gate, ada, room } = &crowd;
    let cleo = hub.user("cleo").await;
    cleo.join(room, hub.name()).await;
    crowd.admit_fully(&first).await;
    cleo.leave(room).await;
    ada.say(room, "She has gone").await;
    gate.hold(CHUNK);

    crowd.admit_fully(&second).await;

    assert!(!gate.requests().iter().any(|line| line.contains("/state/")));
}

#[tokio::test]
async fn leaving_during_the_resync_does_not_set_off_a_download_of_the_whole_state() {
    let world = World::new();
    let (crowd, newcomer) = tokio::join!(Crowd::new(&world), world.wade());
    let Crowd { gate, ada, room, .. } = &crowd;
    let bob = crowd.admit_but_for_a_chunk(&newcomer).await;
    bob.leave(room).await;
    has_membership(ada, room, &bob, "leave").await;

    gate.release();

    let asked = || gate.requests().iter().filter(|line| line.contains("/state")).count();
    let before = asked();
    eventually("it has asked twice more", async || (asked() >= before + 2).then_some(())).await;
    assert!(!gate.requests().iter().any(|line| line.contains("/state/")));
    bob.join(room, crowd.hub.name()).await;
    converge(&bob, ada, room).await;
}

/// The second redaction follows too soon for a new snapshot, and so is listed in the manifest.
#[tokio::test]
async fn a_name_that_was_redacted_after_its_chunk_was_packed_stays_redacted() {
    let world = World::new();
    let (crowd, first, second, third) =
        tokio::join!(Crowd::new(&world), world.wade(), world.wade(), world.wade());
    let Crowd { hub, gate, ada, room } = &crowd;
    let cleo = hub.user("cleo").await;
    let mut names = Vec::new();
    for user in [ada, &cleo] {
        let member = format!("m.room.member/{}", escape(&user.id));
        let rude = json!({ "membership": "join", "displayname": "Rude" });
        names.push((user, user.set_state(room, &member, rude).await, member));
    }
    crowd.admit_fully(&first).await;

    for ((user, rude, member), newcomer) in names.into_iter().zip([&second, &third]) {
        user.put(&format!("/rooms/{room}/redact/{}/1", escape(&rude)), json!({})).await.ok();
        user.say(room, "Sorry").await;
        let bob = crowd.admit_fully(newcomer).await;
        assert_eq!(bob.content(room, &member).await.ok(), json!({ "membership": "join" }));
    }

    let mut chunks = gate.requests().into_iter().filter(|line| line.contains(CHUNK));
    let snapshot = |line: String| line.rsplit('/').nth(1).unwrap().to_owned();
    let oldest = snapshot(chunks.next().unwrap());
    assert!(chunks.any(|line| snapshot(line) != oldest), "the names were handed out for good");
}

#[tokio::test]
async fn a_seeder_that_tampers_with_chunks_only_costs_a_moment() {
    let world = World::new();
    let (crowd, (liar, its_gate), newcomer) =
        tokio::join!(Crowd::new(&world), world.gated_wade(), world.wade());
    crowd.admit_fully(&liar).await;
    its_gate.tamper(CHUNK, |chunk| *chunk.last_mut().unwrap() ^= 1);
    crowd.gate.hold(CHUNK);

    let bob = crowd.admit(&newcomer).await;
    newcomer.logs("a chunk is forged").await;
    crowd.gate.release();

    converge(&bob, &crowd.ada, &crowd.room).await;
}

#[tokio::test]
async fn a_resident_whose_chunks_are_useless_is_asked_in_the_standard_way() {
    let world = World::new();
    let (crowd, newcomer) = tokio::join!(Crowd::new(&world), world.wade());
    crowd.gate.tamper(CHUNK, Vec::clear);

    crowd.admit_fully(&newcomer).await;

    crowd.gate.is_asked("/state/").await;
}

#[tokio::test]
async fn a_chunk_whose_connection_breaks_is_asked_for_again_before_the_resident_is_given_up() {
    let world = World::new();
    let (crowd, newcomer) = tokio::join!(Crowd::new(&world), world.wade());
    crowd.gate.lose_answers(CHUNK);

    newcomer.user("bob").await.join(&crowd.room, crowd.hub.name()).await;

    newcomer.logs("the state before it is still unknown").await;
    let mut chunks = crowd.gate.requests();
    chunks.retain(|line| line.contains(CHUNK));
    let times = |chunk: &String| chunks.iter().filter(|it| *it == chunk).count();
    assert!(chunks.iter().map(times).max() >= Some(3), "{chunks:?}");
}

#[tokio::test]
async fn after_a_crash_only_the_missing_chunks_are_fetched() {
    let world = World::new();
    let (crowd, mut newcomer) = tokio::join!(Crowd::new(&world), world.wade());
    let bob = crowd.admit_but_for_a_chunk(&newcomer).await;

    newcomer.crash_and_restart().await;
    crowd.gate.release();

    converge(&bob, &crowd.ada, &crowd.room).await;
    let (total, gathered) = progress(&newcomer);
    assert_eq!(gathered, total);
}

#[tokio::test]
async fn when_the_resident_dies_another_member_tells_the_rest() {
    let world = World::new();
    let (mut crowd, (other, its_gate), newcomer) =
        tokio::join!(Crowd::new(&world), world.gated_wade(), world.wade());
    let cleo = crowd.admit_fully(&other).await;
    its_gate.hold(CHUNK);
    let bob = crowd.admit_but_for_a_chunk(&newcomer).await;
    cleo.sees(&crowd.room, &bob.say(&crowd.room, "Hello").await).await;

    crowd.hub.kill();
    crowd.gate.release();
    its_gate.is_asked("/state_ids/").await;
    its_gate.release();

    converge(&bob, &cleo, &crowd.room).await;
    let (total, gathered) = progress(&newcomer);
    assert!(gathered <= total + 2, "more was fetched again than the newcomers' joins had changed");
}

#[tokio::test]
async fn leaving_in_the_middle_of_a_resync_starts_no_download_of_the_whole_state() {
    let world = World::new();
    let (crowd, newcomer) = tokio::join!(Crowd::new(&world), world.wade());
    crowd.gate.hold(CHUNK);
    let bob = crowd.admit(&newcomer).await;
    crowd.gate.is_asked(CHUNK).await;

    bob.leave(&crowd.room).await;
    has_membership(&crowd.ada, &crowd.room, &bob, "leave").await;
    let asked = crowd.gate.requests().len();
    crowd.gate.release();
    newcomer.logs("the state before it is still unknown").await;
    bob.join(&crowd.room, crowd.hub.name()).await;

    converge(&bob, &crowd.ada, &crowd.room).await;
    let is_standard = |line: &String| line.contains("/state") && !line.contains("riverbend");
    assert_eq!(crowd.gate.requests().drain(asked..).find(is_standard), None);
}

/// Requests follow each other so closely that nearly every join and leave is committed in the middle of one.
#[tokio::test]
async fn a_server_that_comes_and_goes_while_it_asks_for_a_manifest_is_not_given_the_whole_list() {
    let world = World::new();
    let (crowd, puppet) = tokio::join!(Crowd::new(&world), Puppet::new(&world));
    let Crowd { hub, ada, room, .. } = &crowd;
    let (event, user) = (ada.say(room, "Hello").await, puppet.user().to_string());
    let (at, parameter) = (escape(&event), manifest::PARAMETER);
    let target = format!("/_matrix/federation/v1/state_ids/{room}?event_id={at}&{parameter}");
    let signature = x_matrix(&puppet.identity, hub.name(), "GET", &target, None);
    let (dialler, is_over) = (Dialler::new(&world, hub), Cell::new(false));
    let ask = async |_| {
        while !is_over.get() {
            let mut wire = dialler.dial(0).await.unwrap();
            wire.send_head("GET", &target, &[&signature, "Connection: close"]).await;
            assert!(!wire.read_to_end().await.contains("pdu_ids"), "it was given the whole list");
        }
    };
    let come_and_go = async {
        for _ in 0..20 {
            let pen = Pen::of(&puppet, hub, ada, room).await;
            let (content, last) = (json!({ "membership": "leave" }), ada.say(room, "Bye").await);
            let leave = pen.event("m.room.member", Some(&user), content, &last);
            push(&puppet, hub, &[pdu(&leave)]).await.ok();
            ada.sees(room, leave.id().as_str()).await;
        }
        is_over.set(true);
    };

    tokio::join!(join_all((0..4).map(ask)), come_and_go);
}

#[tokio::test]
async fn a_server_that_is_not_in_the_room_gets_no_chunk() {
    let world = World::new();
    let (crowd, newcomer, stranger) =
        tokio::join!(Crowd::new(&world), world.wade(), Puppet::new(&world));
    crowd.admit_fully(&newcomer).await;
    let asked = crowd.gate.is_asked(CHUNK).await;
    let [digest, id, ..] = Vec::from_iter(asked.rsplit('/'))[..] else { panic!("{asked}") };
    let request =
        chunk::Request::new(crowd.room.parse().unwrap(), id.parse().unwrap(), digest.into());

    for holder in [&crowd.hub, &newcomer] {
        stranger.ask(holder.name(), request.clone()).await.refused(403, "M_FORBIDDEN");
    }
}

/// The stranger stands for a newcomer whose join has not reached the seeder.
#[tokio::test]
async fn a_seeder_serves_whom_the_state_source_has_given_a_pass_unless_it_knows_better() {
    let world = World::new();
    let (crowd, (seeder, gate), follower, stranger) =
        tokio::join!(Crowd::new(&world), world.gated_wade(), world.wade(), Puppet::new(&world));
    let bob = crowd.admit_fully(&seeder).await;
    crowd.admit_fully(&follower).await;
    let asked = gate.is_asked(CHUNK).await;
    let (path, followers_pass) = asked.split_once("?pass=").expect("it shows a pass");
    let [_, id, ..] = Vec::from_iter(path.rsplit('/'))[..] else { panic!("{asked}") };
    let pass_of = |holder: &str| {
        let statement = format!("org.riverbendcommons.pass {} {id} {holder}", crowd.room);
        let signature = crowd.hub.identity().key_pair.sign(statement.as_bytes());
        Base64::<UrlSafe, _>::new(signature.as_bytes()).encode()
    };
    assert_eq!(followers_pass, pass_of(follower.name()));
    // For a chunk that there is not, since the puppet reads only JSON.
    let ask_with = async |pass: String| {
        let request =
            chunk::Request::new(crowd.room.parse().unwrap(), id.parse().unwrap(), "A".repeat(43));
        stranger.ask(seeder.name(), chunk::Request { pass: Some(pass), ..request }).await.status
    };

    assert_eq!(ask_with(followers_pass.into()).await, 403);
    assert_eq!(ask_with(pass_of(stranger.name())).await, 404, "it is not admitted");

    stranger.join(&crowd.room, crowd.hub.name()).await;
    let (hub, room) = (crowd.hub.name(), || crowd.room.parse().unwrap());
    let template = stranger.ask(hub, make_leave::Request::new(room(), stranger.user())).await.ok();
    let (leave, json) = stranger.sign(&template);
    stranger.ask(hub, send_leave::Request::new(room(), leave, json)).await.ok();
    converge(&bob, &crowd.ada, &crowd.room).await;
    assert_eq!(ask_with(pass_of(stranger.name())).await, 403);
}

/// The hub is the only witness, so what it omits stays omitted. It can add nothing that is not signed.
#[tokio::test]
async fn a_hostile_manifest_costs_only_time() {
    let world = World::new();
    let (crowd, silent) =
        tokio::join!(Crowd::new(&world), world.site(Router::new().fallback(any(pending::<()>))));
    let (identity, ada) = (crowd.hub.identity(), &crowd.ada);
    let key =
        Identity::from_seed(identity.server_name, identity.key_pair.version().into(), &[9; 32]);
    let pen = Pen::forging(&key, &ada.id, ada, &crowd.room).await.citing_join_rules(ada).await;
    let content = json!({ "membership": "join", "displayname": "Forged" });
    let forged =
        pen.event("m.room.member", Some(&ada.id), content, &ada.say(&crowd.room, "Hi").await);
    type Lie = Box<dyn Fn(&mut Value) + Send>;
    let lies: [Lie; 4] = [
        Box::new(move |manifest| manifest["relays"] = json!(vec![&silent; 50_000])),
        Box::new(|manifest| {
            manifest["chunks"] = json!(vec![manifest["chunks"][0].clone(); 20_000])
        }),
        Box::new(|manifest| manifest["chunks"][0][1] = json!("A".repeat(43))),
        Box::new(move |manifest| {
            manifest["pdus"].as_array_mut().unwrap().extend([json!(7), pdu(&forged)]);
            manifest["added"].as_array_mut().unwrap().push(json!(forged.id()));
        }),
    ];
    let lies = Mutex::new(Vec::from(lies));
    crowd.gate.falsify("checkpoint=1", move |answer| {
        if let Some(lie) = lies.lock().unwrap().pop() {
            lie(&mut answer["org.riverbendcommons.checkpoint"]);
        }
    });

    for _ in 0..4 {
        let newcomer = world.wade().await;
        crowd.admit_fully(&newcomer).await.leave(&crowd.room).await;
        assert!(newcomer.peak_memory_mib() < 200);
    }
}

/// A newcomer that has gathered nothing yet is given a manifest with `lie` in it.
async fn a_first_manifest_is_of_no_use(lie: fn(&mut Value)) {
    let world = World::new();
    let (crowd, newcomer) = tokio::join!(Crowd::new(&world), world.wade());
    let lie = move |answer: &mut Value| lie(&mut answer["org.riverbendcommons.checkpoint"]);
    crowd.gate.falsify("checkpoint=1", lie);

    crowd.admit_fully(&newcomer).await;

    newcomer.logs("its checkpoint is of no use").await;
}

/// Zeros are the digest of an empty subtree, which every newcomer has.
#[tokio::test]
async fn a_manifest_with_an_empty_chunk_does_not_empty_the_room() {
    a_first_manifest_is_of_no_use(|it| it["chunks"][0][1] = json!("A".repeat(43))).await;
}

#[tokio::test]
async fn a_manifest_without_chunks_does_not_empty_the_room() {
    a_first_manifest_is_of_no_use(|it| it["chunks"] = json!([])).await;
}

/// The source may be silent for 9 s.
#[tokio::test]
async fn a_download_goes_on_for_as_long_as_bytes_come() {
    let world = World::new();
    let (crowd, newcomer) = tokio::join!(Crowd::new(&world), world.wade());
    crowd.gate.trickle_an_answer(CHUNK, Duration::from_secs(13));

    crowd.admit_fully(&newcomer).await;

    let requests = crowd.gate.requests();
    assert_eq!(requests.iter().filter(|it| it.contains(manifest::PARAMETER)).count(), 1);
}
