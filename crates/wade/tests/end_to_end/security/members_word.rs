//! An ordinary member's word counts for no key, not even that of a dead server which nobody else knows.

use ruma::api::federation::discovery::get_remote_server_keys_batch::v2::Request;
use serde_json::json;
use wade_graph::{Identity, RoomVersion, Verified};

use super::planted_keys::{invented_for, vouch_for};
use crate::{
    harness::{Gate, Puppet, Server, Speaks, User, World, escape, eventually, key_document},
    joining::{Pen, converge, has_membership, pdu, promote, push},
};

/// Ada's room. Her server has no witness, and has never met Dan's, which is down.
struct Scene {
    world: World,
    room: String,
    hub: Server,
    ada: User,
    rogue: Server,
    rogues_gate: Gate,
    mallory: User,
    absent: Server,
    dan: User,
    invented: Identity,
}

/// Earlier versions heard members once this setting's time had passed. It must open nothing.
async fn presuming_death_at_once(world: &World) -> Server {
    let mut server = Server::new(world);
    server.set("federation.trust_witnesses", true).set("federation.presume_dead_after_s", 0);
    server.started().await
}

impl Scene {
    async fn new() -> Self {
        let world = World::new();
        let (hub, (rogue, rogues_gate), mut absent) = tokio::join!(
            presuming_death_at_once(&world),
            world.gated(Speaks::PlainMatrix),
            world.wade()
        );
        let (ada, mallory, dan) =
            tokio::join!(hub.user("ada"), rogue.user("mallory"), absent.user("dan"));
        absent.kill();
        let room = ada.create_public_room().await;
        mallory.join(&room, hub.name()).await;
        let invented = invented_for(&absent);
        vouch_for(&rogues_gate, &[&invented]);
        Self { world, room, hub, ada, rogue, rogues_gate, mallory, absent, dan, invented }
    }

    async fn pen(&self) -> Pen<'_> {
        Pen::forging(&self.invented, &self.dan.id, &self.ada, &self.room).await
    }

    async fn forge_join(&self) -> Verified {
        let parent = self.ada.say(&self.room, "Hello").await;
        let pen = self.pen().await.citing_join_rules(&self.ada).await;
        pen.event("m.room.member", Some(&self.dan.id), json!({ "membership": "join" }), &parent)
    }

    /// Each push waits for the search for the key, so the later ones would find whatever it brings.
    async fn is_not_taken(&self, by: &Server, reader: &User, events: &[&Verified]) {
        let pdus = Vec::from_iter(events.iter().map(|event| pdu(event)));
        for _ in 0..4 {
            push(&Puppet::in_place_of(&self.world, &self.rogue), by, &pdus).await.ok();
        }
        for event in events {
            reader
                .event(&self.room, &escape(event.id().as_str()))
                .await
                .refused(404, "M_NOT_FOUND");
        }
    }

    fn was_mallory_asked(&self) -> bool {
        self.rogues_gate.requests().iter().any(|line| line.contains("/query"))
    }

    /// Moves the scene to a room of Rex, whose server has no key to give. Mallory is in it, and
    /// so is Dan, or he is invited. Ada has yet to join.
    async fn move_to_another_room(&mut self, is_dan_joined: bool) -> (Server, Gate, User) {
        let (resident, its_gate) = self.world.gated(Speaks::PlainMatrix).await;
        let rex = resident.user("rex").await;
        self.absent.start().await;
        self.room = rex.create_room(json!({ "preset": "public_chat", "name": "Named" })).await;
        self.mallory.join(&self.room, resident.name()).await;
        rex.act(&self.room, "invite", &self.dan).await.ok();
        if is_dan_joined {
            self.dan.join(&self.room, resident.name()).await;
        }
        for _ in 0..30 {
            rex.say(&self.room, "Filler").await;
        }
        self.absent.kill();
        vouch_for(&its_gate, &[]);
        vouch_for(&self.rogues_gate, &[&self.absent.identity(), &self.invented]);
        (resident, its_gate, rex)
    }
}

/// As after an upgrade, the power levels name an administrator whose server is long gone.
#[tokio::test]
async fn a_key_that_a_member_vouches_for_verifies_no_event_and_no_request() {
    let scene = Scene::new().await;
    let Scene { world, room, hub, ada, mallory, dan, .. } = &scene;
    ada.set_state(room, "m.room.power_levels", json!({ "users": { &dan.id: 100 } })).await;
    let (join, pen) = (scene.forge_join().await, scene.pen().await);
    let (parent, pen) = (join.id().as_str(), pen.also_citing(&join));
    let takeover = json!({ "users": { &dan.id: 100, &mallory.id: 100 } });
    let takeover = pen.event("m.room.power_levels", Some(""), takeover, parent);
    let before = ada.state(room).await;

    scene.is_not_taken(hub, ada, &[&join, &pen.message("Forged", parent), &takeover]).await;

    assert_eq!(ada.state(room).await, before);
    assert!(!scene.was_mallory_asked());
    let as_dan = Puppet::signing_as(world, invented_for(&scene.absent));
    push(&as_dan, hub, &[]).await.refused(401, "M_UNAUTHORIZED");
}

#[tokio::test]
async fn a_key_that_an_outsider_vouches_for_in_a_public_room_verifies_nothing() {
    let scene = Scene::new().await;
    let Scene { room, hub, ada, mallory, .. } = &scene;
    ada.act(room, "kick", mallory).await.ok();

    scene.is_not_taken(hub, ada, &[&scene.forge_join().await]).await;

    assert!(!scene.was_mallory_asked());
}

/// Mallory has no power and is not the hub's witness. A moderator has merely joined through her.
#[tokio::test]
async fn a_member_cannot_use_a_dead_administrators_power_by_way_of_an_honest_witness() {
    let scene = Scene::new().await;
    let moderators = presuming_death_at_once(&scene.world).await;
    let Scene { room, hub, rogue, ada, mallory, dan, .. } = &scene;
    let wendy = moderators.user("wendy").await;
    wendy.join(room, rogue.name()).await;
    has_membership(ada, room, &wendy, "join").await;
    let users = json!({ "users": { &dan.id: 100, &wendy.id: 50 } });
    ada.set_state(room, "m.room.power_levels", users).await;
    converge(&wendy, ada, room).await;
    let (join, pen) = (scene.forge_join().await, scene.pen().await);
    let takeover = json!({ "users": { &dan.id: 100, &mallory.id: 100, &wendy.id: 50 } });
    let takeover =
        pen.also_citing(&join).event("m.room.power_levels", Some(""), takeover, join.id().as_str());

    // Mallory deceives the server whose witness she is. It goes no further.
    let as_mallory = Puppet::in_place_of(&scene.world, rogue);
    push(&as_mallory, &moderators, &[pdu(&join), pdu(&takeover)]).await.ok();
    wendy.sees(room, takeover.id().as_str()).await;
    ada.sees(room, &wendy.say(room, "What was that?").await).await;

    scene.is_not_taken(hub, ada, &[&join, &takeover]).await;
    let levels = ada.content(room, "m.room.power_levels").await.ok();
    assert_eq!(levels["users"].get(&mallory.id), None);
}

/// The newcomer holds Dan's join or invite without proof, since its resident has lost the key.
#[tokio::test]
async fn a_true_key_that_fits_our_state_does_not_carry_an_invented_one_beside_it() {
    for (is_dan_joined, membership) in [(true, "join"), (false, "invite")] {
        let mut scene = Scene::new().await;
        let (resident, _gate, rex) = scene.move_to_another_room(is_dan_joined).await;
        let Scene { room, hub, ada, dan, .. } = &scene;
        ada.join(room, resident.name()).await;
        converge(ada, &rex, room).await;
        let (leave, parent) = (json!({ "membership": "leave" }), ada.say(room, "Hello").await);
        let forged = scene.pen().await.event("m.room.member", Some(&dan.id), leave, &parent);

        scene.is_not_taken(hub, ada, &[&forged]).await;

        has_membership(ada, room, dan, membership).await;
    }
}

#[tokio::test]
async fn a_member_that_the_resident_omitted_is_no_easier_to_speak_for() {
    let mut scene = Scene::new().await;
    let (resident, its_gate, rex) = scene.move_to_another_room(true).await;
    let Scene { room, hub, ada, dan, rogues_gate, .. } = &scene;
    [&its_gate, rogues_gate].iter().for_each(|gate| gate.hold("/state"));
    ada.join(room, resident.name()).await;
    let (leave, parent) = (json!({ "membership": "leave" }), ada.say(room, "Hello").await);
    rex.sees(room, &parent).await;
    let pen = Pen::forging(&scene.invented, &dan.id, &rex, room).await;
    let forged = pen.event("m.room.member", Some(&dan.id), leave, &parent);

    scene.is_not_taken(hub, ada, &[&forged]).await;
    [&its_gate, rogues_gate].iter().for_each(|gate| gate.release());
    converge(ada, &rex, room).await;
    scene.is_not_taken(hub, ada, &[&forged]).await;

    has_membership(ada, room, dan, "join").await;
}

/// Dan, who has no power, joins and speaks while Ada's server is down. His server dies, and so does
/// that of the only moderator who saw him.
#[tokio::test]
async fn a_moderators_word_on_a_key_outlives_it_with_a_member() {
    let world = World::new();
    let (mut hub, mut moderators, members, mut doomed) =
        tokio::join!(world.trusting_wade(), world.wade(), world.wade(), world.wade());
    let (ada, wendy, cleo, dan) = tokio::join!(
        hub.user("ada"),
        moderators.user("wendy"),
        members.user("cleo"),
        doomed.user("dan")
    );
    let room = &ada.create_public_room().await;
    for user in [&wendy, &cleo] {
        user.join(room, hub.name()).await;
    }
    promote(&ada, room, &wendy.id).await;
    converge(&wendy, &ada, room).await;
    converge(&cleo, &ada, room).await;
    hub.kill();
    dan.join(room, moderators.name()).await;
    let said = dan.say(room, "Last words").await;
    wendy.sees(room, &said).await;
    cleo.sees(room, &said).await;
    doomed.kill();
    let asker = Puppet::in_place_of(&world, &moderators);
    let is_endorsed = async || {
        let query = Request::new([(doomed.name().parse().unwrap(), [].into())].into());
        let answer = asker.ask(members.name(), query).await.ok();
        answer.to_string().contains(moderators.name()).then_some(())
    };
    eventually("Cleo's server holds Wendy's word", is_endorsed).await;
    moderators.kill();

    hub.start().await;

    cleo.say(room, "Did you hear?").await;
    ada.sees(room, &said).await;
}

/// The power levels name Wendy, whose server has met Dan's. Her join may lie behind his.
#[tokio::test]
async fn a_moderator_whose_join_we_cannot_count_yet_is_asked_for_keys() {
    let mut scene = Scene::new().await;
    let moderators = scene.world.wade().await;
    let wendy = moderators.user("wendy").await;
    promote(&scene.ada, &scene.room, &wendy.id).await;
    converge(&scene.mallory, &scene.ada, &scene.room).await;
    scene.absent.start().await;
    let room = wendy.create_public_room().await;
    scene.dan.join(&room, moderators.name()).await;
    scene.absent.kill();
    let key = scene.absent.identity();
    let pen = Pen::forging(&key, &scene.dan.id, &scene.ada, &scene.room).await;
    let (pen, parent) =
        (pen.citing_join_rules(&scene.ada).await, scene.ada.say(&scene.room, "Hi").await);
    let join =
        pen.event("m.room.member", Some(&scene.dan.id), json!({ "membership": "join" }), &parent);

    push(&Puppet::in_place_of(&scene.world, &scene.rogue), &scene.hub, &[pdu(&join)]).await.ok();

    has_membership(&scene.ada, &scene.room, &scene.dan, "join").await;
}

/// Whoever may invite can become a resident, by keeping the invite from the room.
#[tokio::test]
async fn a_member_gains_no_word_on_keys_by_having_a_second_user_join_through_it() {
    let mut scene = Scene::new().await;
    let (resident, _gate, rex) = scene.move_to_another_room(true).await;
    let Scene { world, room, hub, rogue, ada, mallory, .. } = &scene;
    let mut gone = world.wade().await;
    let (grace, invented) = (gone.user("grace").await, invented_for(&gone));
    gone.kill();
    let levels = json!({ "users": { &grace.id: 100 }, "invite": 0 });
    rex.set_state(room, "m.room.power_levels", levels).await;
    ada.join(room, resident.name()).await;
    converge(ada, &rex, room).await;
    let (fay, parent) = (hub.user("fay").await, ada.say(room, "Hello").await);
    mallory.sees(room, &parent).await;
    let (key, invite) = (rogue.identity(), json!({ "membership": "invite" }));
    let pen = Pen::forging(&key, &mallory.id, ada, room).await;
    let invite = pen.event("m.room.member", Some(&fay.id), invite, &parent);
    let target = format!("/_matrix/federation/v2/invite/{room}/{}", escape(invite.id().as_str()));
    let body = json!({ "room_version": "12", "event": pdu(&invite), "invite_room_state": [] });
    Puppet::in_place_of(world, rogue).put(hub.name(), &target, body.to_string()).await.ok();
    fay.join(room, rogue.name()).await;
    scene.rogues_gate.invent("/key/v2/query", json!({ "server_keys": [key_document(&invented)] }));
    let pen = Pen::forging(&invented, &grace.id, ada, room).await.citing_join_rules(ada).await;
    let join = json!({ "membership": "join" });
    let join = pen.event("m.room.member", Some(&grace.id), join, &parent);
    let pen = Pen::forging(&invented, &grace.id, ada, room).await.also_citing(&join);
    let takeover = json!({ "users": { &grace.id: 100, &mallory.id: 100 } });
    let takeover = pen.event("m.room.power_levels", Some(""), takeover, join.id().as_str());

    scene.is_not_taken(hub, ada, &[&takeover, &join]).await;
}

/// An upgrade copies the power levels, with a moderator who was kicked and an administrator who is dead.
#[tokio::test]
async fn one_who_could_not_even_join_is_not_asked() {
    let scene = Scene::new().await;
    let Scene { world, room, hub, rogue, ada, mallory, dan, .. } = &scene;
    let (outsider, its_gate) = world.gated(Speaks::PlainMatrix).await;
    vouch_for(&its_gate, &[&scene.invented]);
    let users = json!({ &dan.id: 100, format!("@wendy:{}", outsider.name()): 50 });
    ada.set_state(room, "m.room.power_levels", json!({ "users": users, "invite": 0 })).await;
    let parent = ada.set_state(room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    let (key, membership) = (rogue.identity(), |it| json!({ "membership": it }));
    let pen = Pen::forging(&key, &mallory.id, ada, room).await;
    let invite = pen.event("m.room.member", Some(&dan.id), membership("invite"), &parent);
    let invite = invite.countersigned(RoomVersion::V12, &scene.invented);
    push(&Puppet::in_place_of(world, rogue), hub, &[pdu(&invite)]).await.ok();
    has_membership(ada, room, dan, "invite").await;
    let pen = scene.pen().await.citing_join_rules(ada).await;
    let join = pen.event("m.room.member", Some(&dan.id), membership("join"), invite.id().as_str());

    scene.is_not_taken(hub, ada, &[&join]).await;
}
