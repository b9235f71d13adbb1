//! Every way in, against a wrong signature and against the room's ACL.
//!
//! The table at the end matches on [`Route`], so a new route does not compile until it has a story.

use std::{fs, slice};

use futures_util::future::select_all;
use serde_json::{Value, json};
use wade_graph::{RoomVersion, Unverified};
use wade_keys::Route;
use wade_lab_room::{Form, Room, RoomSpec};

use crate::{
    delegates::delegation,
    harness::{Gate, Puppet, Speaks, World, escape, eventually},
    joining::{Pen, converge, has_membership, pdu, push},
    repairing::Member,
};

/// Only the event that must not get in says this.
const MARK: &str = "Marked";

/// The requests by which a server fetches events, which a story holds back unless it is about them.
const FETCHES: [&str; 8] = [
    "/event",
    "/get_missing_events/",
    "/backfill/",
    "/state/",
    ".heads/",
    ".missed/",
    ".feed/",
    ".relay/",
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Flaw {
    WrongSignature,
    /// The server that hands the event over is banned, if need be while it is being asked.
    BannedServer,
}

/// The hub has the room, and the victim joins it. The hub can push nothing to the victim, and never
/// hears of the victim's ACL. The puppet is a member, and so is pushed the hub's events.
struct Stage {
    world: World,
    flaw: Flaw,
    room: String,
    hub: Member,
    victim: Member,
    puppet: Puppet,
}

/// The event that must not get in, as the hub or the puppet hands it over.
struct Marked {
    id: String,
    pdu: Value,
}

impl Stage {
    async fn new(flaw: Flaw, hub_speaks: Speaks) -> Self {
        let world = World::new();
        let member = async |speaks, will_ban: bool| {
            let (server, gate) = world.behind_a_gate(speaks);
            let mut server = if will_ban { server.on_another_host() } else { server };
            server.set("federation.relay_above", 0).set("rooms.partial_state_wait_s", 0);
            server.set("federation.catch_up_wait_ms", 0);
            Member::of(server.started().await, gate).await
        };
        let (hub, victim, puppet) = tokio::join!(
            member(hub_speaks, false),
            member(Speaks::Wade, flaw == Flaw::BannedServer),
            Puppet::new(&world)
        );
        let levels = json!({ "events": { "m.room.server_acl": 0 } });
        let options = json!({
            "preset": "public_chat", "name": "Workshop", "room_version": "12",
            "power_level_content_override": levels,
        });
        let room = hub.user.create_room(options).await;
        puppet.join(&room, hub.name()).await;
        puppet.serve_no_events();
        hub.user.say(&room, "Welcome").await;
        for pattern in ["/send/", ".carry/", ".heads/", ".relay/"] {
            hub.gate.hold(pattern);
        }
        victim.gate.shut_out(hub.name());
        Self { world, flaw, room, hub, victim, puppet }
    }

    /// With the victim in the room, and its state full.
    async fn joined(flaw: Flaw) -> Self {
        let stage = Self::new(flaw, Speaks::Wade).await;
        stage.hub.gate.hold(".feed/");
        stage.join().await;
        converge(&stage.victim.user, &stage.hub.user, &stage.room).await;
        stage.hold_fetches();
        stage
    }

    async fn join(&self) {
        self.victim.user.join(&self.room, self.hub.name()).await;
    }

    fn hold_fetches(&self) {
        FETCHES.iter().for_each(|pattern| self.hub.gate.hold(pattern));
    }

    async fn marked_message(&self) -> Marked {
        self.marked(self.hub.user.say(&self.room, MARK).await).await
    }

    async fn marked_member(&self) -> Marked {
        let mia = self.hub.server.user("mia").await;
        mia.join(&self.room, self.hub.name()).await;
        let content = json!({ "membership": "join", "displayname": MARK });
        self.marked(mia.set_state(&self.room, &format!("m.room.member/{}", mia.id), content).await)
            .await
    }

    /// If the flaw is a wrong signature, the hub's every answer has it from now on.
    async fn marked(&self, id: String) -> Marked {
        let mut pdu = self.pushed(&id).await;
        if self.flaw == Flaw::WrongSignature {
            let (right, wrong) = spoil(&mut pdu);
            self.hub.gate.tamper("/federation/", move |answer| {
                *answer = String::from_utf8_lossy(answer).replace(&right, &wrong).into();
            });
        }
        Marked { id, pdu }
    }

    async fn pushed(&self, id: &str) -> Value {
        let is_it = |pdu: &Value| id_of(pdu) == id;
        self.puppet.is_pushed(is_it).await.into_iter().find(is_it).unwrap()
    }

    /// All the other servers have one host, so this bans them all.
    async fn ban(&self) {
        if self.flaw == Flaw::BannedServer {
            let acl = json!({ "allow": ["*"], "deny": ["127.0.0.1"] });
            self.victim.user.set_state(&self.room, "m.room.server_acl", acl).await;
        }
    }

    /// Lets the hub answer the request that contains `pattern`, once the victim has made it.
    async fn answer(&self, pattern: &str) {
        answer(&self.hub.gate, pattern, self.ban()).await;
    }

    /// The same where the victim may choose between several requests.
    async fn answer_any(&self, patterns: &[&str]) {
        select_all(patterns.iter().map(|it| Box::pin(is_waiting(&self.hub.gate, it)))).await;
        self.ban().await;
        patterns.iter().for_each(|pattern| self.hub.gate.stop_holding(pattern));
    }

    async fn is_refused(&self, route: Route, marked: &Marked) {
        let line = format!("{route:?} refuses {}", marked.id);
        let outcome = async || {
            let is_refused = self.victim.server.log().contains(&line);
            self.shows_no_mark(marked).await;
            is_refused.then_some(())
        };
        eventually(&line, outcome).await;
    }

    /// In the state at a join, a wrong signature is no proof and no verdict either: the server may have
    /// had another key under that ID. Witnesses then decide, which `planted_keys` tests.
    async fn is_refused_or_unproven(&self, route: Route, marked: &Marked) {
        match self.flaw {
            Flaw::BannedServer => self.is_refused(route, marked).await,
            Flaw::WrongSignature => {
                self.victim.server.logs(&format!("{route:?} has no proof of {}", marked.id)).await;
            }
        }
    }

    async fn shows_no_mark(&self, marked: &Marked) {
        let (user, room) = (&self.victim.user, &self.room);
        let shown = [user.event(room, &escape(&marked.id)).await.body, user.sync(None).await];
        assert!(!json!(shown).to_string().contains(MARK), "it got in");
    }
}

async fn answer(gate: &Gate, pattern: &str, beforehand: impl Future) {
    is_waiting(gate, pattern).await;
    beforehand.await;
    gate.stop_holding(pattern);
}

async fn is_waiting(gate: &Gate, pattern: &str) {
    let asked = async || gate.waiting().iter().any(|line| line.contains(pattern)).then_some(());
    eventually(&format!("the victim asks for {pattern}"), asked).await;
}

/// Changes one letter of the event's signature. Gives the signature as it was and as it is.
fn spoil(pdu: &mut Value) -> (String, String) {
    let by_server = pdu["signatures"].as_object_mut().unwrap().values_mut().next().unwrap();
    let signature = by_server.as_object_mut().unwrap().values_mut().next().unwrap();
    let right = signature.as_str().unwrap().to_owned();
    let wrong = format!("{}{}", if right.starts_with('A') { 'B' } else { 'A' }, &right[1..]);
    *signature = json!(wrong);
    (right, wrong)
}

fn id_of(pdu: &Value) -> String {
    let json = serde_json::value::to_raw_value(pdu).unwrap();
    Unverified::parse(RoomVersion::V12, &json).unwrap().id().to_string()
}

async fn transaction(flaw: Flaw, route: Route) {
    let stage = Stage::joined(flaw).await;
    let marked = stage.marked_message().await;
    stage.ban().await;
    let report = push(&stage.puppet, &stage.victim.server, slice::from_ref(&marked.pdu)).await.ok();
    assert!(report["pdus"][&marked.id]["error"].is_string());
    stage.is_refused(route, &marked).await;
}

async fn gossip(flaw: Flaw, route: Route) {
    let stage = Stage::joined(flaw).await;
    let marked = stage.marked_message().await;
    stage.puppet.pause_stream(true);
    let mut its_stream =
        stage.puppet.visit(stage.victim.name(), &stage.room, slice::from_ref(&marked.pdu)).await;
    stage.ban().await;
    stage.puppet.pause_stream(false);
    if flaw == Flaw::BannedServer {
        // The victim may hang up before it has read the event, or after it has refused it.
        while let Ok(Some(_)) = its_stream.chunk().await {}
        let Stage { victim, room, .. } = &stage;
        victim.user.sees(room, &victim.user.say(room, "Later").await).await;
        stage.shows_no_mark(&marked).await;
    } else {
        stage.is_refused(route, &marked).await;
    }
}

async fn delegated(flaw: Flaw, route: Route) {
    let stage = Stage::joined(flaw).await;
    let marked = stage.marked_message().await;
    stage.ban().await;
    let answer = delegation(&stage.puppet, &stage.victim, &marked.pdu, &[]).await;
    if flaw == Flaw::BannedServer {
        answer.refused(403, "M_FORBIDDEN");
        stage.shows_no_mark(&marked).await;
    } else {
        stage.is_refused(route, &marked).await;
    }
}

async fn repair(flaw: Flaw, route: Route) {
    let mut stage = Stage::joined(flaw).await;
    let marked = stage.marked_message().await;
    stage.victim.server.kill();
    stage.hub.gate.stop_holding(".heads/");
    stage.victim.server.start().await;
    stage.answer(".missed/").await;
    stage.is_refused(route, &marked).await;
}

async fn key_queue(flaw: Flaw, route: Route) {
    let stage = Stage::joined(flaw).await;
    let (stranger, its_keys) = stage.world.gated_wade().await;
    its_keys.hold("/key/v2/server");
    let (identity, user) = (stranger.identity(), format!("@mia:{}", stranger.name()));
    let Stage { victim, room, .. } = &stage;
    let pen = Pen::forging(&identity, &user, &victim.user, room).await;
    let (pen, parent) =
        (pen.citing_join_rules(&victim.user).await, victim.user.say(room, "Hi").await);
    let content = json!({ "membership": "join", "displayname": MARK });
    let join = pen.event("m.room.member", Some(&user), content, &parent);
    let mut marked = Marked { id: join.id().to_string(), pdu: pdu(&join) };
    if flaw == Flaw::WrongSignature {
        spoil(&mut marked.pdu);
    }
    let report = push(&stage.puppet, &victim.server, slice::from_ref(&marked.pdu)).await.ok();
    assert_eq!(report["pdus"][&marked.id], json!({}));
    answer(&its_keys, "/key/v2/server", stage.ban()).await;
    stage.is_refused(route, &marked).await;
}

async fn missing_events(flaw: Flaw, route: Route) {
    let stage = Stage::joined(flaw).await;
    let marked = stage.marked_message().await;
    let child = stage.pushed(&stage.hub.user.say(&stage.room, "Later").await).await;
    push(&stage.puppet, &stage.victim.server, &[child]).await.ok();
    stage.answer_any(&["/event", "/get_missing_events/"]).await;
    stage.is_refused(route, &marked).await;
}

async fn better_copy(flaw: Flaw, route: Route) {
    let stage = Stage::joined(flaw).await;
    let marked = stage.marked_message().await;
    let mut redacted = stage.pushed(&marked.id).await;
    redacted["content"] = json!({});
    let redacted = [redacted];
    let (pushed, ()) =
        tokio::join!(push(&stage.puppet, &stage.victim.server, &redacted), stage.answer("/event"));
    pushed.ok();
    stage.is_refused(route, &marked).await;
}

async fn handshake(flaw: Flaw, _: Route) {
    let stage = Stage::joined(flaw).await;
    let (stranger, victim) = (Puppet::new(&stage.world).await, stage.victim.name());
    let mut template = stranger.make_join(&stage.room, victim).await.ok();
    template["event"]["content"]["displayname"] = json!(MARK);
    let mut join = stranger.send_join(&stage.room, &template);
    let mut marked = Marked { id: join.event_id.to_string(), pdu: json!(join.pdu) };
    if flaw == Flaw::WrongSignature {
        spoil(&mut marked.pdu);
        join.pdu = serde_json::value::to_raw_value(&marked.pdu).unwrap();
    }
    stage.ban().await;
    stranger.ask(victim, join).await.refused(403, "M_FORBIDDEN");
    stage.shows_no_mark(&marked).await;
}

/// An ACL is known only once a first user has joined.
async fn join_answer(flaw: Flaw, route: Route) {
    let stage = Stage::new(flaw, Speaks::Wade).await;
    stage.hold_fetches();
    if flaw == Flaw::BannedServer {
        stage.join().await;
    }
    let marked = stage.marked(stage.hub.user.set_topic(&stage.room, MARK).await).await;
    stage.hub.user.say(&stage.room, "Later").await;
    stage.hub.gate.hold("/send_join/");
    let (bob, room, hub) = (stage.victim.server.user("bob").await, &stage.room, stage.hub.name());
    let story = async {
        stage.answer("/send_join/").await;
        stage.is_refused_or_unproven(route, &marked).await;
    };
    let join = async {
        drop(bob.try_join(room, hub).await);
        std::future::pending().await
    };
    tokio::select! { () = story => {}, () = join => {} }
    if flaw == Flaw::BannedServer {
        assert_ne!(bob.content(room, "m.room.topic").await.status, 200);
    }
}

async fn join_feed(flaw: Flaw, route: Route) {
    for (speaks, request) in [(Speaks::Wade, ".feed/"), (Speaks::PlainMatrix, "/backfill/")] {
        let stage = Stage::new(flaw, speaks).await;
        stage.hold_fetches();
        // A plain resident is asked for the events beside the join only in a large room.
        stage.hub.gate.falsify("/send_join/", |answer| {
            let servers = answer["servers_in_room"].as_array_mut().unwrap();
            servers.extend((1..=100).map(|number| json!(format!("127.0.1.{number}:1"))));
        });
        stage.hub.gate.hold("/send_join/");
        let speak = async {
            let mut marked = None;
            answer(&stage.hub.gate, "/send_join/", async {
                marked = Some(stage.marked_message().await)
            })
            .await;
            marked.unwrap()
        };
        let ((), marked) = tokio::join!(stage.join(), speak);
        if speaks == Speaks::PlainMatrix {
            let child = stage.pushed(&stage.hub.user.say(&stage.room, "Later").await).await;
            push(&stage.puppet, &stage.victim.server, &[child]).await.ok();
        }
        stage.answer(request).await;
        stage.is_refused(route, &marked).await;
    }
}

async fn state_at_join(flaw: Flaw, route: Route) {
    let stage = Stage::new(flaw, Speaks::Wade).await;
    let marked = stage.marked_member().await;
    stage.hub.user.say(&stage.room, "Later").await;
    for pattern in [".feed/", "/state/"] {
        stage.hub.gate.hold(pattern);
    }
    stage.join().await;
    stage.answer("/state/").await;
    stage.is_refused_or_unproven(route, &marked).await;
    let member = stage
        .victim
        .user
        .content(&stage.room, &format!("m.room.member/{}", marked.pdu["sender"].as_str().unwrap()))
        .await;
    assert_ne!(member.body["displayname"], MARK);
}

/// An import checks no signatures, so the hub itself seals the wrong one into a chunk.
async fn snapshot(flaw: Flaw, route: Route) {
    let mut stage = Stage::new(flaw, Speaks::Wade).await;
    let hub = &mut stage.hub.server;
    hub.stop().await;
    let spec = RoomSpec::riverbend_at_scale(1, vec![hub.name().parse().unwrap()], 16);
    let (room, file) =
        (Room::generate(spec).unwrap(), stage.world.folder("room").join("room.jsonl"));
    let mut lines = Vec::new();
    room.write(Form::Whole, &mut lines).unwrap();
    let events = serde_json::Deserializer::from_slice(&lines).into_iter::<Value>();
    let mut events = Vec::from_iter(events.map(Result::unwrap));
    let is_join = |event: &Value| event["content"]["membership"] == "join";
    let last_join = events.iter_mut().filter(|event| is_join(event)).nth_back(20).unwrap();
    if flaw == Flaw::WrongSignature {
        spoil(last_join);
    }
    let marked = Marked { id: id_of(last_join), pdu: last_join.clone() };
    fs::write(&file, String::from_iter(events.iter().map(|event| format!("{event}\n")))).unwrap();
    hub.lose_everything();
    fs::create_dir(hub.data_dir()).unwrap();
    fs::write(hub.data_dir().join("signing.key"), room.servers()[0].key.to_file_contents())
        .unwrap();
    fs::write(hub.data_dir().join("key-is-unused"), "").unwrap();
    assert!(hub.command("import").arg(file).output().unwrap().status.success());
    hub.start().await;
    stage.room = room.id().to_string();

    // Nobody here may set an ACL, so a moderator does, with the hub's key.
    let (ada, identity) = (stage.hub.server.user("ada").await, stage.hub.server.identity());
    ada.join(&stage.room, stage.hub.name()).await;
    let founder = events[0]["sender"].as_str().unwrap();
    let pen = Pen::forging(&identity, founder, &ada, &stage.room).await.at_depth(1 << 40);
    for pattern in [".feed/", ".chunk/"] {
        stage.hub.gate.hold(pattern);
    }
    stage.join().await;
    let ban = async {
        let parent = stage.victim.user.say(&stage.room, "Hello").await;
        let acl = json!({ "allow": ["*"], "deny": ["127.0.0.1"] });
        let acl = pen.event("m.room.server_acl", Some(""), acl, &parent);
        if flaw == Flaw::BannedServer {
            push(&stage.puppet, &stage.victim.server, &[pdu(&acl)]).await.ok();
            stage.victim.user.sees(&stage.room, acl.id().as_str()).await;
        }
    };
    answer(&stage.hub.gate, ".chunk/", ban).await;
    stage.is_refused_or_unproven(route, &marked).await;
}

/// The victim joins through a server that hides a member, and the hub, as a witness, lists it.
async fn state(flaw: Flaw, route: Route) {
    let stage = Stage::new(flaw, Speaks::Wade).await;
    let Stage { hub, victim, room, .. } = &stage;
    let (resident, lies) = stage.world.gated(Speaks::PlainMatrix).await;
    let rex = resident.user("rex").await;
    rex.join(room, hub.name()).await;
    converge(&rex, &hub.user, room).await;
    let marked = stage.marked_member().await;
    rex.sees(room, &hub.user.say(room, "Later").await).await;
    let id = marked.id.clone();
    lies.falsify("/state_ids/", move |answer| {
        answer["pdu_ids"].as_array_mut().unwrap().retain(|listed| *listed != id);
    });
    for request in ["/state/", "/backfill/"] {
        lies.falsify(request, |answer| {
            answer["pdus"].as_array_mut().unwrap().retain(|pdu| !pdu.to_string().contains(MARK));
        });
    }
    lies.hold("/state_ids/");
    // Its history has a rightly signed copy.
    lies.hold("/backfill/");
    stage.hold_fetches();
    hub.gate.stop_holding("/send/");
    victim.user.join(room, resident.name()).await;
    has_membership(&hub.user, room, &victim.user, "join").await;
    hub.gate.hold("/send/");
    lies.hold("/send/");
    lies.stop_holding("/state_ids/");
    stage.answer_any(&["/event", "/state/"]).await;
    stage.is_refused(route, &marked).await;
}

async fn backfill(flaw: Flaw, route: Route) {
    let stage = Stage::new(flaw, Speaks::Wade).await;
    let marked = stage.marked_message().await;
    stage.hub.user.say(&stage.room, "Later").await;
    for pattern in [".feed/", "/backfill/"] {
        stage.hub.gate.hold(pattern);
    }
    stage.join().await;
    converge(&stage.victim.user, &stage.hub.user, &stage.room).await;
    let path = format!("/rooms/{}/messages?dir=b&limit=50", stage.room);
    let (page, ()) = tokio::join!(stage.victim.user.get(&path), stage.answer("/backfill/"));
    assert!(!page.body.to_string().contains(MARK), "it got in");
    stage.is_refused(route, &marked).await;
}

macro_rules! ways_in {
    ($($route:ident => $story:ident,)*) => {
        const _: fn(Route) = |route| match route { $(Route::$route => {})* };

        $(mod $story {
            use super::{Flaw, Route};

            #[tokio::test]
            async fn refuses_a_wrong_signature() {
                super::$story(Flaw::WrongSignature, Route::$route).await;
            }

            #[tokio::test]
            async fn refuses_a_banned_server() {
                super::$story(Flaw::BannedServer, Route::$route).await;
            }
        })*
    };
}

ways_in! {
    Transaction => transaction,
    Gossip => gossip,
    Delegation => delegated,
    Repair => repair,
    KeyQueue => key_queue,
    MissingEvents => missing_events,
    BetterCopy => better_copy,
    Handshake => handshake,
    JoinAnswer => join_answer,
    JoinFeed => join_feed,
    StateAtJoin => state_at_join,
    Snapshot => snapshot,
    State => state,
    Backfill => backfill,
}
