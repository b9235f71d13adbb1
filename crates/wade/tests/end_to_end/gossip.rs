//! In a large room Wade servers pass events on for each other. Here any room counts as large.
//!
//! Rounds of repair are held back, since they would get an event there in the end.

use futures_util::{StreamExt, future::join_all, stream};
use ruma::api::federation::event::get_event;
use serde_json::{Value, json};
use wade_protocol::gossip::{Format, Request, Role};

use crate::{
    harness::{Puppet, Speaks, World, escape, eventually},
    joining::{Pen, converge, has_membership, pdu, promote, push},
    repairing::Member,
};

const STREAMS: &str = "riverbendcommons.relay";
const ROUNDS: &str = "riverbendcommons.heads";
const PUSHES: &str = "/send/";

struct Scene {
    world: World,
    room: String,
    /// The first made the room.
    members: Vec<Member>,
}

impl Scene {
    async fn new(count: usize, held: &[&str]) -> Self {
        let world = World::new();
        let member = async |_| {
            let (mut server, gate) = world.behind_a_gate(Speaks::Wade);
            server.set("federation.relay_above", 0).set("federation.catch_up_wait_ms", 0);
            server.set("federation.push_to_all_up_to", 0);
            held.iter().for_each(|pattern| gate.hold(pattern));
            Member::of(server.started().await, gate).await
        };
        let members = join_all((0..count).map(member)).await;
        let room = members[0].user.create_public_room().await;
        for member in &members[1..] {
            member.user.join(&room, members[0].name()).await;
        }
        for member in &members[1..] {
            converge(&member.user, &members[0].user, &room).await;
        }
        members.iter().for_each(|member| member.gate.hold(ROUNDS));
        Self { world, room, members }
    }

    fn hold(&self, pattern: &str) {
        self.members.iter().for_each(|member| member.gate.hold(pattern));
    }

    async fn everybody_hears(&self, speaker: &Member, text: &str) {
        let event = speaker.user.say(&self.room, text).await;
        join_all(self.members.iter().map(|member| member.user.sees(&self.room, &event))).await;
    }

    /// A puppet that has joined, as every member knows.
    async fn puppet(&self) -> Puppet {
        let (puppet, hub) = (Puppet::new(&self.world).await, &self.members[0]);
        puppet.join(&self.room, hub.name()).await;
        for member in &self.members[1..] {
            converge(&member.user, &hub.user, &self.room).await;
        }
        puppet
    }

    fn requests(&self, pattern: &str) -> usize {
        let requests = self.members.iter().flat_map(|member| member.gate.requests());
        requests.filter(|request| request.contains(pattern)).count()
    }
}

#[tokio::test]
async fn events_reach_everybody_without_a_push_and_still_do_when_half_the_relays_die() {
    let mut scene = Scene::new(6, &[]).await;
    scene.hold(PUSHES);
    for member in &scene.members {
        scene.everybody_hears(member, "Before").await;
    }
    scene.members.drain(..3);
    for member in &scene.members {
        scene.everybody_hears(member, "After").await;
    }
}

#[tokio::test]
async fn a_stream_is_packed_only_for_a_reader_that_asks() {
    let scene = Scene::new(1, &[]).await;
    let hub = &scene.members[0];
    for (format, start) in [(Format::Json, "data: pdu {"), (Format::Packed, "data: p ")] {
        let request = Request::new(scene.room.parse().unwrap(), Role::Guest).asking_for(format);
        let reader = scene.puppet().await;
        let mut stream = reader.listen(hub.name(), request).await;
        let mut read = stream.chunk().await.unwrap().unwrap().to_vec();
        hub.user.say(&scene.room, "Mark my words").await;
        let line = loop {
            let text = String::from_utf8_lossy(&read).into_owned();
            if let Some(line) = text.lines().find(|line| line.contains("Mark my words")) {
                break line.to_owned();
            }
            read.extend(stream.chunk().await.unwrap().unwrap());
        };
        assert!(line.starts_with(start), "{line}");
    }
}

#[tokio::test]
async fn behind_proxies_that_pass_no_stream_on_events_are_pushed_to_everybody() {
    let scene = Scene::new(6, &[STREAMS]).await;
    scene.members[5].server.logs("with no neighbours").await;
    scene.everybody_hears(&scene.members[5], "Hello").await;
}

#[tokio::test]
async fn a_server_that_is_kicked_hears_of_it_and_of_nothing_later() {
    let mut scene = Scene::new(6, &[]).await;
    let (kicked, room) = (scene.members.pop().unwrap(), &scene.room);
    scene.members[0].user.act(room, "kick", &kicked.user).await.ok();
    let has_left = async || {
        let rooms = kicked.user.get("/joined_rooms").await.ok();
        (rooms["joined_rooms"] == json!([])).then_some(())
    };
    eventually("it hears of the kick", has_left).await;
    for member in &scene.members[1..] {
        converge(&member.user, &scene.members[0].user, room).await;
    }

    let secret = scene.members[0].user.say(room, "Good riddance").await;
    scene.everybody_hears(&scene.members[0], "Indeed").await;
    assert_ne!(kicked.user.event(room, &escape(&secret)).await.status, 200);
    let impostor = Puppet::in_place_of(&scene.world, &kicked.server);
    for member in &scene.members {
        let request = Request::new(room.parse().unwrap(), Role::Guest);
        assert_eq!(impostor.ask(member.name(), request).await.status, 403);
    }
}

#[tokio::test]
async fn a_stream_ends_when_the_operator_denies_its_reader() {
    let world = World::new();
    let [(ours, our_gate), (theirs, their_gate)] = [(); 2].map(|()| {
        let (mut server, gate) = world.behind_a_gate(Speaks::Wade);
        server.set("federation.relay_above", 0).set("federation.push_to_all_up_to", 0);
        (server, gate)
    });
    let mut home = Member::of(ours.started().await, our_gate).await;
    let reader = Member::of(theirs.on_another_host().started().await, their_gate).await;
    let room = home.user.create_public_room().await;
    reader.user.join(&room, home.name()).await;
    converge(&reader.user, &home.user, &room).await;
    for gate in [&home.gate, &reader.gate] {
        [ROUNDS, PUSHES].into_iter().for_each(|pattern| gate.hold(pattern));
    }
    reader.user.sees(&room, &home.user.say(&room, "Before").await).await;

    home.server.set("federation.denied_servers", ["localhost"]).reload().await;
    home.user.say(&room, "After").await;

    let asked = || home.gate.requests().iter().filter(|it| it.contains(STREAMS)).count();
    let so_far = asked();
    eventually("it asks for a new stream", async || (asked() > so_far).then_some(())).await;
    assert_eq!(reader.user.history(&room).await, ["Before"]);
}

#[tokio::test]
async fn the_last_words_of_a_server_that_leaves_reach_everybody() {
    let mut scene = Scene::new(6, &[]).await;
    let (leaver, room) = (scene.members.pop().unwrap(), &scene.room);
    let event = leaver.user.say(room, "Goodbye").await;
    leaver.user.leave(room).await;
    for member in &scene.members {
        member.user.sees(room, &event).await;
        has_membership(&member.user, room, &leaver.user, "leave").await;
    }
}

#[tokio::test]
async fn a_backlog_comes_once_however_many_neighbours_have_it() {
    let mut scene = Scene::new(5, &[]).await;
    let (mut absent, room) = (scene.members.pop().unwrap(), &scene.room);
    absent.server.kill();
    let speaker = &scene.members[0];
    let say = async |number: usize| speaker.user.say(room, &number.to_string()).await;
    stream::iter(0..1200).map(say).buffer_unordered(8).count().await;
    scene.everybody_hears(speaker, "That is all").await;

    absent.gate.hold(PUSHES);
    let (pages, walks) = (scene.requests(".missed/"), scene.requests("/get_missing_events/"));
    absent.server.start().await;
    absent.gets(room, &speaker.user.say(room, "Welcome back").await).await;
    assert!(scene.requests(".missed/") - pages <= 4, "a page has 500");
    assert_eq!(scene.requests("/get_missing_events/"), walks);
    assert_eq!(absent.user.history(room).await, speaker.user.history(room).await);
}

#[tokio::test]
async fn a_burst_that_came_by_a_stream_goes_on_by_streams() {
    let scene = Scene::new(2, &[]).await;
    let (speaker, room) = (scene.puppet().await, &scene.room);
    let [relay, reader] = &scene.members[..] else { unreachable!() };
    scene.hold(PUSHES);
    scene.hold(".missed/");
    let mut last = relay.user.say(room, "The streams are open").await;
    reader.user.sees(room, &last).await;

    let pen = Pen::of(&speaker, &relay.server, &relay.user, room).await;
    let burst = Vec::from_iter((0..600).map(|number| {
        let event = pen.event("m.room.message", None, json!({ "body": number }), &last);
        last = event.id().to_string();
        pdu(&event)
    }));
    let _stream = speaker.visit(relay.name(), room, &burst).await;

    reader.gets(room, &last).await;
}

/// A relay is often quicker than the event's own server, and clients are shown an event only once.
#[tokio::test]
async fn a_member_that_is_first_with_a_copy_cannot_leave_out_the_content() {
    for way in [STREAMS, PUSHES] {
        let scene = Scene::new(2, &[STREAMS]).await;
        let (censor, room) = (scene.puppet().await, &scene.room);
        let [author, reader] = &scene.members[..] else { unreachable!() };
        reader.gate.shut_out(author.name());
        reader.gate.stop_holding(STREAMS);

        let event = author.user.say(room, "Mark my words").await;
        let request = get_event::v1::Request::new(event.parse().unwrap());
        let mut copy: Value = censor.ask(author.name(), request).await.ok()["pdus"][0].take();
        copy["content"] = json!({});
        let _stream = match way {
            STREAMS => Some(censor.visit(reader.name(), room, &[copy]).await),
            _ => Some(push(&censor, &reader.server, &[copy]).await.ok()).and(None),
        };

        reader.gets(room, &event).await;
        let shown = reader.user.event(room, &escape(&event)).await.ok();
        assert_eq!(shown["content"]["body"], "Mark my words", "by {way}");
    }
}

#[tokio::test]
async fn a_stream_ends_with_the_kick_though_a_ban_follows_in_the_same_commit() {
    let scene = Scene::new(1, &[]).await;
    let (moderator, kicked) = (scene.puppet().await, scene.puppet().await);
    let (hub, room, target) = (&scene.members[0], &scene.room, kicked.user());
    let last = promote(&hub.user, room, moderator.user().as_str()).await;
    let pen = || Pen::of(&moderator, &hub.server, &hub.user, room);
    let speaking = pen().await.citing_join_rules(&hub.user).await;
    let acting = pen().await.citing(&hub.user, target.as_str()).await;
    let act = |membership: &str, parent: &str| {
        let content = json!({ "membership": membership });
        acting.event("m.room.member", Some(target.as_str()), content, parent)
    };
    let kick = act("leave", &last);
    let name = json!({ "membership": "join", "displayname": "Good riddance" });
    let secret =
        speaking.event("m.room.member", Some(moderator.user().as_str()), name, kick.id().as_str());
    let ban = act("ban", secret.id().as_str());
    let mut stream = kicked.visit(hub.name(), room, &[]).await;
    let mut heard = stream.chunk().await.unwrap().unwrap().to_vec();

    push(&moderator, &hub.server, &[&kick, &secret, &ban].map(pdu)).await.ok();

    while let Some(chunk) = stream.chunk().await.unwrap() {
        heard.extend(chunk);
    }
    let heard = String::from_utf8(heard).unwrap();
    assert!(heard.contains(r#""membership":"leave""#) && !heard.contains("riddance"), "{heard}");
}

#[tokio::test]
async fn two_servers_that_gossip_in_more_rooms_than_there_are_streams_still_reach_each_other() {
    let Scene { members, room: first, world: _world } = Scene::new(2, &[]).await;
    let [hub, other] = &members[..] else { unreachable!() };
    let mut rooms = vec![first];
    for _ in 0..70 {
        let room = hub.user.create_public_room().await;
        other.user.join(&room, hub.name()).await;
        converge(&other.user, &hub.user, &room).await;
        rooms.push(room);
    }
    let talk = async |room: &String| {
        other.gets(room, &hub.user.say(room, "Are you there?").await).await;
        hub.gets(room, &other.user.say(room, "I am").await).await;
    };
    join_all([&rooms[0], &rooms[40], &rooms[70]].map(talk)).await;
}

#[tokio::test]
async fn names_that_announce_gossip_and_pass_nothing_on_do_not_come_between_two_servers() {
    // There are places for all of the names, and then for only a few.
    for places in [512, 4] {
        let world = World::new();
        let member = async || {
            let (mut server, gate) = world.behind_a_gate(Speaks::Wade);
            server.set("federation.relay_above", 2).set("federation.push_to_all_up_to", places);
            Member::of(server.started().await, gate).await
        };
        let (hub, other) = tokio::join!(member(), member());
        let room = &hub.user.create_public_room().await;
        other.user.join(room, hub.name()).await;
        converge(&other.user, &hub.user, room).await;
        for member in [&hub, &other] {
            [STREAMS, ROUNDS].iter().for_each(|pattern| member.gate.hold(pattern));
        }
        let mut names = Vec::new();
        for _ in 0..40 {
            names.push(Puppet::censoring_gossip(&world).await);
            names[names.len() - 1].join(room, hub.name()).await;
        }
        // They have become each server's neighbours.
        for member in [&hub, &other] {
            let reaches_them = async || {
                let has_streams =
                    names.iter().filter(|it| it.streams_to(member.name())).count() >= 3;
                has_streams.then_some(())
            };
            eventually("the names are neighbours", reaches_them).await;
        }

        for _ in 0..3 {
            other.gets(room, &hub.user.say(room, "Are you there?").await).await;
            hub.gets(room, &other.user.say(room, "I am").await).await;
        }
    }
}
