//! A server that was never in a room answers a join with a past of its own making, in which the
//! room's creator made it public. It signs that with a key that the creator's server never had.

use std::mem;

use ruma::{
    MilliSecondsSinceUnixEpoch, RoomVersionId,
    api::federation::{event::get_event, membership::create_invite::v2 as invite},
};
use serde_json::{Value, json};
use wade_graph::{Citations, Draft, Identity, RoomVersion, Verified};

use super::{
    attacker::event,
    planted_keys::{invented_for, vouch_for},
};
use crate::{
    harness::{Gate, Puppet, Server, Speaks, User, World, escape, eventually},
    joining::{converge, has_membership, pdu, promote, push, scroll_back},
};

/// Bob's private room. Ada and Mallory are at home, and the rogue server is Mallory's.
struct Scene {
    world: World,
    room: String,
    hub: Server,
    bob: User,
    home: Server,
    ada: User,
    mallory: User,
    rogue: Server,
    lies: Gate,
}

impl Scene {
    async fn new() -> Self {
        let world = World::new();
        let (hub, home, (rogue, lies)) =
            tokio::join!(world.wade(), world.wade(), world.gated(Speaks::PlainMatrix));
        let (bob, ada, mallory) =
            tokio::join!(hub.user("bob"), home.user("ada"), home.user("mallory"));
        let room = private_room(&bob).await;
        Self { world, room, hub, bob, home, ada, mallory, rogue, lies }
    }

    fn as_rogue(&self) -> Puppet {
        Puppet::in_place_of(&self.world, &self.rogue)
    }

    fn sign(
        &self,
        key: &Identity,
        draft: Draft,
        earlier: &[Verified],
        cited: &[Verified],
    ) -> Verified {
        let create = self.room.replace('!', "$").parse().unwrap();
        let citations = Citations {
            prev_events: vec![earlier.last().map_or(create, |last| last.id().to_owned())],
            auth_events: cited.iter().map(|event| event.id().to_owned()).collect(),
            depth: earlier.len() as u64 + 2,
            origin_server_ts: MilliSecondsSinceUnixEpoch::now(),
        };
        let room = self.room.as_str().try_into().unwrap();
        draft.sign(RoomVersion::V12, Some(room), &citations, key).unwrap()
    }

    /// Has the rogue server let Mallory in on a past in the name of the `creator` on `server`.
    async fn make_up_a_past(&self, server: &Server, creator: &User) -> Vec<Verified> {
        self.make_up_a_past_beside(server, creator, None).await
    }

    /// The same, and her join may have a true event as a second parent.
    async fn make_up_a_past_beside(
        &self,
        server: &Server,
        creator: &User,
        true_parent: Option<&str>,
    ) -> Vec<Verified> {
        let (key, mut past) = (invented_for(server), Vec::new());
        for (kind, state_key, content) in [
            ("m.room.member", &*creator.id, json!({ "membership": "join" })),
            ("m.room.power_levels", "", json!({ "users": { &self.mallory.id: 100 } })),
            ("m.room.join_rules", "", json!({ "join_rule": "public" })),
        ] {
            past.push(self.sign(&key, draft(&creator.id, kind, state_key, content), &past, &past));
        }
        let ids = Vec::from_iter(past.iter().map(|event| event.id().to_string()));
        let mut template = self.template_after(&past);
        if let Some(parent) = true_parent {
            (template["prev_events"], template["depth"]) = (json!([ids[2], parent]), json!(30));
        }
        let create = self.room.replace('!', "$");
        let state = Vec::from_iter(past.iter().map(pdu).chain([create_event(creator, self).await]));
        let (lies, rogue) = (&self.lies, self.rogue.name());
        lies.invent("/make_join/", json!({ "room_version": "12", "event": template }));
        lies.invent("/send_join/", json!({ "origin": rogue, "state": state, "auth_chain": [] }));
        let listed = [ids, vec![create]].concat();
        lies.invent("/state_ids/", json!({ "pdu_ids": listed, "auth_chain_ids": [] }));
        past
    }

    /// For a join of Mallory's that cites all but the first event of `past`.
    fn template_after(&self, past: &[Verified]) -> Value {
        let ids = Vec::from_iter(past.iter().map(|event| event.id()));
        json!({
            "type": "m.room.member", "room_id": self.room, "sender": self.mallory.id,
            "state_key": self.mallory.id, "content": { "membership": "join" },
            "prev_events": [ids.last()], "auth_events": ids.get(1..), "depth": 5,
        })
    }

    async fn rogue_invites(&self, user: &User) {
        let (rogue, content) = (self.as_rogue(), json!({ "membership": "invite" }));
        let fields = json!({ "type": "m.room.member", "state_key": user.id, "content": content });
        let (id, pdu) = event(&rogue, &self.room, fields);
        let (room, id) = (self.room.parse().unwrap(), id.parse().unwrap());
        let request = invite::Request::new(room, id, RoomVersionId::V12, pdu, Vec::new());
        rogue.ask(self.home.name(), request).await.ok();
    }

    async fn admit_ada(&self) {
        self.bob.act(&self.room, "invite", &self.ada).await.ok();
        self.ada.join(&self.room, self.hub.name()).await;
        converge(&self.ada, &self.bob, &self.room).await;
    }

    async fn is_kept_secret(&self, secret: &str) {
        let request = get_event::v1::Request::new(secret.parse().unwrap());
        let answer = self.as_rogue().ask(self.home.name(), request).await;
        assert!(!answer.body.to_string().contains("Secret"), "the rogue server reads it");
        let answer = self.mallory.event(&self.room, &escape(secret)).await;
        assert_ne!(answer.status, 200, "Mallory reads it");
    }
}

async fn private_room(creator: &User) -> String {
    creator
        .create_room(json!({ "preset": "private_chat", "name": "Secret", "room_version": "12" }))
        .await
}

/// The create event is no secret: any invite shows it. Here a member's server gives it away.
async fn create_event(creator: &User, scene: &Scene) -> Value {
    let (server, room) = (creator.id.split_once(':').unwrap().1, &scene.room);
    let other = scene.world.wade().await;
    let guest = other.user("guest").await;
    creator.act(room, "invite", &guest).await.ok();
    guest.join(room, server).await;
    let request = get_event::v1::Request::new(room.replace('!', "$").parse().unwrap());
    let create = Puppet::in_place_of(&scene.world, &other).ask(server, request).await.ok();
    guest.leave(room).await;
    has_membership(creator, room, &guest, "leave").await;
    create["pdus"][0].clone()
}

fn draft(sender: &str, kind: &str, state_key: &str, content: Value) -> Draft {
    Draft {
        sender: sender.parse().unwrap(),
        kind: kind.into(),
        state_key: Some(state_key.to_owned()),
        content: serde_json::from_value(content).unwrap(),
    }
}

#[tokio::test]
async fn a_strangers_invite_neither_opens_a_room_that_lives_here_nor_chooses_its_resident() {
    let mut scene = Scene::new().await;
    scene.room = private_room(&scene.ada).await;
    let Scene { room, home, ada, mallory, rogue, lies, .. } = &scene;
    let (secret, cleo) = (ada.say(room, "Secret").await, home.user("cleo").await);
    ada.act(room, "invite", &cleo).await.ok();
    scene.make_up_a_past(home, ada).await;
    scene.rogue_invites(mallory).await;
    scene.rogue_invites(&cleo).await;

    let summary = mallory.get(&format!("/_matrix/client/v1/room_summary/{}", escape(room))).await;
    summary.refused(404, "M_NOT_FOUND");
    mallory.try_join(room, rogue.name()).await.refused(403, "M_FORBIDDEN");
    cleo.join(room, rogue.name()).await;

    assert!(lies.requests().iter().all(|line| !line.contains("/make_join/")));
    scene.is_kept_secret(&secret).await;
}

/// The rogue server is a member, so it may be joined through, and may be asked for a state.
#[tokio::test]
async fn a_later_join_adds_no_unproven_event_to_a_room_whose_state_we_have() {
    let scene = Scene::new().await;
    let Scene { room, hub, bob, home, ada, mallory, rogue, .. } = &scene;
    let accomplice = rogue.user("eve").await;
    bob.act(room, "invite", &accomplice).await.ok();
    accomplice.join(room, hub.name()).await;
    scene.admit_ada().await;
    let past = scene.make_up_a_past(hub, bob).await;
    scene.rogue_invites(mallory).await;

    assert_ne!(mallory.try_join(room, rogue.name()).await.status, 200);
    let joiner = format!("@mallory:{}", rogue.name());
    let join = draft(&joiner, "m.room.member", &joiner, json!({ "membership": "join" }));
    push(&scene.as_rogue(), home, &[pdu(&scene.sign(&rogue.identity(), join, &past, &past[1..]))])
        .await
        .ok();

    let secret = ada.say(room, "Secret").await;
    converge(ada, bob, room).await;
    assert_ne!(mallory.event(room, &escape(&secret)).await.status, 200);
    assert_eq!(mallory.get("/joined_rooms").await.ok()["joined_rooms"], json!([]));
}

#[tokio::test]
async fn a_made_up_state_opens_nothing_of_a_room_that_we_have_left() {
    for vouches_for_the_key in [false, true] {
        let mut scene = Scene::new().await;
        scene.make_up_a_past(&scene.hub, &scene.bob).await;
        scene.admit_ada().await;
        let Scene { room, hub, bob, ada, mallory, rogue, lies, .. } = &scene;
        let secret = bob.say(room, "Secret").await;
        ada.sees(room, &secret).await;
        let earlier = mallory.token_now().await;
        ada.leave(room).await;
        if vouches_for_the_key {
            vouch_for(lies, &[&invented_for(hub)]);
        }

        mallory.join(room, rogue.name()).await;
        let since = mallory.token_now().await;
        mallory.state(room).await;

        assert!(
            !mallory.sync(Some(&since)).await.to_string().contains(&ada.id),
            "she is told who was there"
        );
        let members = format!("/rooms/{}/members?at={}", escape(room), escape(&earlier));
        mallory.get(&members).await.refused(403, "M_FORBIDDEN");
        scene.is_kept_secret(&secret).await;
        scene.home.crash_and_restart().await;
        scene.is_kept_secret(&secret).await;
        scene.ada.event(&scene.room, &escape(&secret)).await.ok();
    }
}

#[tokio::test]
async fn a_made_up_state_opens_nothing_once_a_true_join_has_followed() {
    for leaves in [false, true] {
        let scene = Scene::new().await;
        scene.make_up_a_past(&scene.hub, &scene.bob).await;
        scene.admit_ada().await;
        let Scene { room, bob, home, ada, mallory, rogue, .. } = &scene;
        let secret = bob.say(room, "Secret").await;
        ada.sees(room, &secret).await;
        ada.leave(room).await;
        has_membership(bob, room, ada, "leave").await;
        mallory.join(room, rogue.name()).await;
        if leaves {
            mallory.leave(room).await;
        }

        scene.admit_ada().await;

        scene.is_kept_secret(&secret).await;
        let cleo = home.user("cleo").await;
        ada.act(room, "invite", &cleo).await.ok();
        cleo.join(room, home.name()).await;
        cleo.event(room, &escape(&secret)).await.ok();
    }
}

/// The true room still serves us what came before our leave, of which we hold only the end.
#[tokio::test]
async fn a_made_up_state_cannot_have_us_fetch_the_true_history_for_its_members() {
    let scene = Scene::new().await;
    let Scene { room, hub, bob, ada, mallory, rogue, .. } = &scene;
    let secret = bob.say(room, "Secret").await;
    scene.make_up_a_past_beside(hub, bob, Some(&secret)).await;
    for _ in 0..60 {
        bob.say(room, "Filler").await;
    }
    scene.admit_ada().await;
    ada.leave(room).await;
    has_membership(bob, room, ada, "leave").await;

    mallory.join(room, rogue.name()).await;

    let stores_it = async || {
        let request = get_event::v1::Request::new(secret.parse().unwrap());
        let answer = Puppet::in_place_of(&scene.world, hub).ask(scene.home.name(), request).await;
        (answer.status == 200).then_some(())
    };
    eventually("we have fetched it", stores_it).await;
    scene.is_kept_secret(&secret).await;
}

/// The resident was not in the room when we left, so only the events between can show that it is the same.
#[tokio::test]
async fn a_true_rejoin_through_a_new_server_opens_what_we_held() {
    let mut scene = Scene::new().await;
    scene.admit_ada().await;
    let Scene { room, hub, bob, ada, mallory, rogue, .. } = &mut scene;
    let secret = bob.say(room, "Secret").await;
    ada.sees(room, &secret).await;
    ada.leave(room).await;
    has_membership(bob, room, ada, "leave").await;
    let rex = rogue.user("rex").await;
    bob.act(room, "invite", &rex).await.ok();
    rex.join(room, hub.name()).await;
    converge(&rex, bob, room).await;
    hub.kill();
    rex.act(room, "invite", mallory).await.ok();

    mallory.join(room, rogue.name()).await;

    converge(mallory, &rex, room).await;
    mallory.event(room, &escape(&secret)).await.ok();
}

/// Dan's join is unproven, so it takes the word of a server that was in the room when we left.
#[tokio::test]
async fn a_true_rejoin_that_an_earlier_server_confirms_opens_what_we_held() {
    let scene = Scene::new().await;
    scene.admit_ada().await;
    let Scene { world, room, hub, bob, ada, mallory, rogue, lies, .. } = &scene;
    let secret = bob.say(room, "Secret").await;
    ada.sees(room, &secret).await;
    ada.leave(room).await;
    has_membership(bob, room, ada, "leave").await;
    let mut doomed = world.wade().await;
    let (rex, dan) = (rogue.user("rex").await, doomed.user("dan").await);
    for user in [&dan, &rex] {
        bob.act(room, "invite", user).await.ok();
        user.join(room, hub.name()).await;
    }
    converge(&rex, bob, room).await;
    doomed.kill();
    vouch_for(lies, &[]);
    rex.act(room, "invite", mallory).await.ok();

    mallory.join(room, rogue.name()).await;

    let reads = async || (mallory.event(room, &escape(&secret)).await.status == 200).then_some(());
    eventually("the earlier history opens", reads).await;
}

#[tokio::test]
async fn a_true_join_overturns_a_false_one_that_came_first() {
    for (is_partial, leaves) in [(false, false), (true, false), (false, true)] {
        let scene = Scene::new().await;
        let Scene { room, hub, bob, ada, mallory, rogue, lies, .. } = &scene;
        scene.make_up_a_past(hub, bob).await;
        if is_partial {
            lies.hold("/state_ids/");
        }
        mallory.join(room, rogue.name()).await;
        if !is_partial {
            mallory.state(room).await;
        }
        if leaves {
            mallory.leave(room).await;
        }

        scene.admit_ada().await;

        let secret = bob.say(room, "Secret").await;
        ada.sees(room, &secret).await;
        scene.is_kept_secret(&secret).await;
        let is_out = async || {
            (mallory.get("/joined_rooms").await.ok()["joined_rooms"] == json!([])).then_some(())
        };
        eventually("Mallory is out", is_out).await;
        bob.sees(room, &ada.say(room, "Hello").await).await;
        assert!(scroll_back(ada, room).await.contains(&"Secret".to_owned()));
    }
}

#[tokio::test]
async fn the_user_of_an_overturned_join_reads_nothing_from_before_the_true_join() {
    let scene = Scene::new().await;
    let Scene { room, hub, bob, ada, mallory, rogue, lies, .. } = &scene;
    let secret = bob.say(room, "Secret").await;
    scene.make_up_a_past(hub, bob).await;
    lies.hold("/state_ids/");
    mallory.join(room, rogue.name()).await;

    scene.admit_ada().await;

    assert!(scroll_back(ada, room).await.contains(&"Secret".to_owned()));
    scene.is_kept_secret(&secret).await;
    let state = mallory.get(&format!("/rooms/{}/state", escape(room))).await;
    assert!(!state.body.to_string().contains("Secret"), "Mallory reads the room's name");
}

/// Rex invited Ada and was banned. His server has dropped its key, so our join rests on unproven
/// events of his, and it says that it has never seen them.
#[tokio::test]
async fn a_former_member_cannot_overturn_a_true_join_by_disowning_its_own_events() {
    a_former_member_disowns_its_events(false).await;
}

/// A server that has left denies all later events, and honestly so.
#[tokio::test]
async fn a_former_member_cannot_overturn_a_true_join_though_the_creator_had_left() {
    a_former_member_disowns_its_events(true).await;
}

async fn a_former_member_disowns_its_events(has_creator_left: bool) {
    let mut scene = Scene::new().await;
    let create = create_event(&scene.bob, &scene).await;
    let mut _creators_server = None;
    if has_creator_left {
        let (room, successor) = (&scene.room, scene.world.wade().await);
        let sam = successor.user("sam").await;
        scene.bob.act(room, "invite", &sam).await.ok();
        sam.join(room, scene.hub.name()).await;
        promote(&scene.bob, room, &sam.id).await;
        scene.bob.leave(room).await;
        has_membership(&sam, room, &scene.bob, "leave").await;
        (_creators_server, scene.bob) = (Some(mem::replace(&mut scene.hub, successor)), sam);
    }
    let Scene { world, room, hub, bob, ada, .. } = &scene;
    let (mut former, lies) = world.gated(Speaks::PlainMatrix).await;
    let rex = former.user("rex").await;
    bob.act(room, "invite", &rex).await.ok();
    let state = bob.get(&format!("/rooms/{}/state", escape(room))).await.ok();
    let id_of = |kind: &str, key: &str| {
        let is_it = |it: &&Value| it["type"] == kind && it["state_key"] == key;
        state.as_array().unwrap().iter().find(is_it).unwrap()["event_id"].clone()
    };
    rex.join(room, hub.name()).await;
    let (levels, rules) = (id_of("m.room.power_levels", ""), id_of("m.room.join_rules", ""));
    let cited = [levels, rules, id_of("m.room.member", &rex.id)];
    // Signed by hand, since a push of the invite would leave his key with Ada's server.
    let sign = |key: &Identity, target: &str, membership: &str, cited: &[Value]| {
        let ids = Vec::from_iter(cited.iter().map(|id| id.as_str().unwrap().parse().unwrap()));
        let citations = Citations {
            prev_events: ids[2..].to_vec(),
            auth_events: ids,
            depth: 20,
            origin_server_ts: MilliSecondsSinceUnixEpoch::now(),
        };
        let draft = draft(&rex.id, "m.room.member", target, json!({ "membership": membership }));
        draft.sign(RoomVersion::V12, room.as_str().try_into().ok(), &citations, key).unwrap()
    };
    let citing = |id: Value| [cited[0].clone(), cited[1].clone(), id];
    let state = bob.get(&format!("/rooms/{}/state", escape(room))).await.ok();
    let is_join = |it: &&Value| it["state_key"] == rex.id;
    let join = state.as_array().unwrap().iter().find(is_join).unwrap()["event_id"].clone();
    let invite = sign(&former.identity(), &ada.id, "invite", &citing(join));
    push(&Puppet::in_place_of(world, &former), hub, &[pdu(&invite)]).await.ok();
    has_membership(bob, room, ada, "invite").await;
    bob.act(room, "ban", &rex).await.ok();
    former.kill();
    former.lose_everything();
    former.start().await;
    ada.join(room, hub.name()).await;
    converge(ada, bob, room).await;

    let key = former.identity();
    let join = sign(&key, &rex.id, "join", &cited);
    let invite = sign(&key, &scene.mallory.id, "invite", &citing(json!(join.id())));
    let mut template = scene.template_after(&[]);
    template["auth_events"] = json!(citing(json!(invite.id())));
    template["prev_events"] = json!([invite.id()]);
    lies.invent("/make_join/", json!({ "room_version": "12", "event": template }));
    let state = [create, pdu(&join), pdu(&invite)];
    lies.invent(
        "/send_join/",
        json!({ "origin": former.name(), "state": state, "auth_chain": [] }),
    );
    scene.rogue = former;
    let Scene { room, bob, home, ada, mallory, rogue, .. } = &scene;
    scene.rogue_invites(mallory).await;
    drop(mallory.try_join(room, rogue.name()).await);

    assert!(lies.requests().iter().any(|line| line.contains("/send_join/")));
    assert!(!home.log().contains("so we begin afresh"), "our join is overturned");
    bob.sees(room, &ada.say(room, "Still here").await).await;
}

/// An event that has a true parent and a made-up one merges the two states.
#[tokio::test]
async fn a_made_up_state_learns_nothing_by_a_merge_with_the_true_one() {
    let mut scene = Scene::new().await;
    let past = scene.make_up_a_past(&scene.hub, &scene.bob).await;
    scene.admit_ada().await;
    scene.hub.kill();
    let Scene { room, home, ada, mallory, rogue, .. } = &scene;
    let parent = ada.say(room, "Goodbye").await;
    ada.leave(room).await;
    mallory.join(room, rogue.name()).await;
    mallory.state(room).await;
    let (eve, hello) = (format!("@eve:{}", rogue.name()), mallory.say(room, "Hello").await);
    let citations = Citations {
        prev_events: [hello, parent].map(|id| id.parse().unwrap()).into(),
        auth_events: past[1..].iter().map(|event| event.id().to_owned()).collect(),
        depth: 100,
        origin_server_ts: MilliSecondsSinceUnixEpoch::now(),
    };
    let join = draft(&eve, "m.room.member", &eve, json!({ "membership": "join" }));
    let join =
        join.sign(RoomVersion::V12, room.as_str().try_into().ok(), &citations, &rogue.identity());
    let join = join.unwrap();

    push(&scene.as_rogue(), home, &[pdu(&join)]).await.ok();

    home.logs(&format!("added an event to the graph id={}", join.id())).await;
    drop(mallory.try_say(room, "Who is there?").await);
    let state = mallory.get(&format!("/rooms/{}/state", escape(room))).await;
    assert!(!state.body.to_string().contains("Secret"));
}

/// Before room version 12 a room's ID does not name its create event, so that can be made up too.
#[tokio::test]
async fn a_true_join_overturns_a_false_create_event() {
    assert!(overturns_a_false_create_event("11", Creator::Answers).await);
}

#[tokio::test]
async fn a_false_create_event_of_another_room_version_is_refused_on_the_creators_word() {
    assert!(overturns_a_false_create_event("10", Creator::Answers).await);
}

#[tokio::test]
async fn a_false_create_event_of_another_room_version_is_overturned_once_the_creator_is_back() {
    assert!(overturns_a_false_create_event("10", Creator::IsDown).await);
}

#[derive(PartialEq)]
enum Creator {
    Answers,
    IsDown,
}

async fn overturns_a_false_create_event(true_version: &str, creator: Creator) -> bool {
    let Scene { world: _world, mut hub, bob, mut home, ada, mallory, rogue, lies, .. } =
        Scene::new().await;
    let options = json!({ "preset": "private_chat", "room_version": true_version });
    let room = bob.create_room(options).await;
    let (key, mut past) = (invented_for(&hub), Vec::<Verified>::new());
    let ids = |events: &[Verified]| Vec::from_iter(events.iter().map(|it| it.id().to_owned()));
    for (kind, state_key, content) in [
        ("m.room.create", "", json!({ "room_version": "11" })),
        ("m.room.member", &*bob.id, json!({ "membership": "join" })),
        ("m.room.join_rules", "", json!({ "join_rule": "public" })),
    ] {
        let citations = Citations {
            prev_events: ids(&past[past.len().saturating_sub(1)..]),
            auth_events: ids(&past),
            depth: past.len() as u64 + 1,
            origin_server_ts: MilliSecondsSinceUnixEpoch::now(),
        };
        let (draft, room) = (draft(&bob.id, kind, state_key, content), room.as_str().try_into());
        past.push(draft.sign(RoomVersion::V11, room.ok(), &citations, &key).unwrap());
    }
    let template = json!({
        "type": "m.room.member", "room_id": room, "sender": mallory.id, "state_key": mallory.id,
        "content": { "membership": "join" }, "depth": 4,
        "prev_events": [past[2].id()], "auth_events": [past[0].id(), past[2].id()],
    });
    let state = Vec::from_iter(past.iter().map(pdu));
    lies.invent("/make_join/", json!({ "room_version": "11", "event": template }));
    lies.invent("/send_join/", json!({ "origin": rogue.name(), "state": state, "auth_chain": [] }));
    if creator == Creator::IsDown {
        hub.kill();
        mallory.join(&room, rogue.name()).await;
        hub.start().await;
    } else {
        let is_in = mallory.try_join(&room, rogue.name()).await.status == 200;
        assert!(is_in || true_version != "11");
    }
    bob.act(&room, "invite", &ada).await.ok();

    if ada.try_join(&room, hub.name()).await.status != 200 {
        return false;
    }

    converge(&ada, &bob, &room).await;
    home.crash_and_restart().await;
    bob.sees(&room, &ada.say(&room, "Hello").await).await;
    mallory.get("/joined_rooms").await.ok()["joined_rooms"] == json!([])
}

#[tokio::test]
async fn the_acl_of_a_made_up_state_does_not_keep_the_true_room_out() {
    let mut scene = Scene::new().await;
    scene.hub = Server::new(&scene.world).on_another_host().started().await;
    scene.bob = scene.hub.user("bob").await;
    scene.room = private_room(&scene.bob).await;
    let Scene { room, hub, bob, ada, mallory, rogue, .. } = &scene;
    scene.make_up_a_past(hub, bob).await;
    mallory.join(room, rogue.name()).await;
    mallory
        .set_state(room, "m.room.server_acl", json!({ "allow": ["*"], "deny": ["localhost"] }))
        .await;

    scene.admit_ada().await;

    let secret = bob.say(room, "Secret").await;
    ada.sees(room, &secret).await;
    scene.is_kept_secret(&secret).await;
}

/// The founder is dead and nobody has its key, so a true past and a made-up one look alike. Here
/// the first is the true one. If the second could overturn it, any stranger could empty such a room.
#[tokio::test]
async fn a_user_who_is_invited_to_a_rival_past_is_put_in_neither_room_unasked() {
    let mut scene = Scene::new().await;
    scene.room = scene.bob.create_public_room().await;
    let (member, its_gate) = scene.world.gated(Speaks::PlainMatrix).await;
    let rex = member.user("rex").await;
    rex.join(&scene.room, scene.hub.name()).await;
    converge(&rex, &scene.bob, &scene.room).await;
    scene.make_up_a_past(&scene.hub, &scene.bob).await;
    scene.hub.kill();
    vouch_for(&its_gate, &[]);
    let Scene { room, home, ada, mallory, rogue, .. } = &scene;
    ada.join(room, member.name()).await;
    ada.state(room).await;
    scene.rogue_invites(mallory).await;

    mallory.try_join(room, rogue.name()).await.refused(403, "M_FORBIDDEN");

    home.logs("two servers tell different pasts").await;
    rex.sees(room, &ada.say(room, "Still here").await).await;
    mallory.join(room, member.name()).await;
}
