//! What a member gains by vouching for the key of a dead server that nobody else knows.

use serde_json::json;
use wade_graph::{Identity, Verified};

use super::planted_keys::{invented_for, vouch_for};
use crate::{
    harness::{Gate, Puppet, Server, Speaks, User, World, escape, eventually},
    joining::{Pen, converge, has_membership, pdu, promote, push},
};

const MEMBERS_WERE_HEARD: &str = "no notary or witness knows this dead server";
const DOES_NOT_FIT: &str = "the key that members vouch for does not fit our state";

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

async fn presuming_death_at_once(world: &World) -> Server {
    let mut server = Server::new(world);
    server.set("federation.presume_dead_after_s", 0);
    server.started().await
}

impl Scene {
    async fn new() -> Self {
        let scene = Self::before_mallory_vouches().await;
        vouch_for(&scene.rogues_gate, &[&scene.invented]);
        scene
    }

    async fn before_mallory_vouches() -> Self {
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

    async fn push(&self, to: &Server, events: &[&Verified]) {
        let pdus = Vec::from_iter(events.iter().map(|event| pdu(event)));
        push(&Puppet::in_place_of(&self.world, &self.rogue), to, &pdus).await.ok();
    }

    /// The price of hearing members: a forged join of Dan's is taken.
    async fn slip_dan_in(&self) -> Verified {
        let join = self.forge_join().await;
        self.push(&self.hub, &[&join]).await;
        has_membership(&self.ada, &self.room, &self.dan, "join").await;
        join
    }
}

async fn lacks(user: &User, room: &str, event: &Verified) -> bool {
    user.event(room, &escape(event.id().as_str())).await.status == 404
}

/// As after an upgrade, the power levels name an administrator whose server is long gone.
#[tokio::test]
async fn a_key_that_a_member_vouches_for_verifies_no_use_of_power_and_no_request() {
    let scene = Scene::new().await;
    let Scene { world, room, hub, ada, mallory, dan, .. } = &scene;
    let levels = json!({ "users": { &dan.id: 100 }, "invite": 50, "events": { "notice": 50 } });
    ada.set_state(room, "m.room.power_levels", levels).await;
    scene.slip_dan_in().await;
    let (parent, pen) = (ada.say(room, "Welcome").await, scene.pen().await);
    let about_mallory = pen.clone().citing(ada, &mallory.id).await;
    let inviting = pen.clone().citing_join_rules(ada).await;
    let takeover = json!({ "users": { &dan.id: 100, &mallory.id: 100 } });
    let forged = [
        pen.event("m.room.power_levels", Some(""), takeover, &parent),
        pen.event("m.room.join_rules", Some(""), json!({ "join_rule": "invite" }), &parent),
        pen.event("m.room.topic", Some(""), json!({ "topic": "Forged" }), &parent),
        pen.event("notice", None, json!({}), &parent),
        pen.event("m.room.redaction", None, json!({ "redacts": parent }), &parent),
        about_mallory.event(
            "m.room.member",
            Some(&mallory.id),
            json!({ "membership": "ban" }),
            &parent,
        ),
        inviting.event(
            "m.room.member",
            Some("@eve:example.org"),
            json!({ "membership": "invite" }),
            &parent,
        ),
    ];
    let (before, harmless) = (ada.state(room).await, pen.message("Harmless", &parent));

    // They are checked together, so the last one's arrival shows that all have had their chance.
    scene.push(hub, &Vec::from_iter(forged.iter().chain([&harmless]))).await;
    ada.sees(room, harmless.id().as_str()).await;
    let again = pen.message("Again", harmless.id().as_str());
    scene.push(hub, &Vec::from_iter(forged.iter().chain([&again]))).await;
    ada.sees(room, again.id().as_str()).await;

    for event in &forged {
        assert!(lacks(ada, room, event).await, "{} was taken", event.type_name());
    }
    assert_eq!(ada.state(room).await, before);
    let as_dan = Puppet::signing_as(world, invented_for(&scene.absent));
    push(&as_dan, hub, &[]).await.refused(401, "M_UNAUTHORIZED");
}

#[tokio::test]
async fn one_member_that_knows_another_key_outweighs_the_one_that_brings_the_event_for_good() {
    let mut scene = Scene::new().await;
    let (honest, its_gate) = scene.world.gated_wade().await;
    honest.user("cleo").await.join(&scene.room, scene.hub.name()).await;
    vouch_for(&its_gate, &[&scene.absent.identity()]);
    let join = scene.forge_join().await;

    scene.push(&scene.hub, &[&join]).await;
    scene.hub.logs(MEMBERS_WERE_HEARD).await;
    assert!(scene.hub.log().contains("keys=0"));

    // The liar gains nothing by waiting until the honest member is away.
    scene.hub.stop().await;
    its_gate.hold("/");
    let is_query = |line: &&String| line.contains("/query");
    let before = scene.rogues_gate.requests().iter().filter(is_query).count();
    scene.hub.start().await;
    for _ in 0..3 {
        scene.push(&scene.hub, &[&join]).await;
    }
    assert_eq!(scene.rogues_gate.requests().iter().filter(is_query).count(), before);
    assert!(lacks(&scene.ada, &scene.room, &join).await);
}

#[tokio::test]
async fn what_a_member_forged_is_withdrawn_when_the_owner_returns_though_no_witness_denies_it() {
    let mut scene = Scene::new().await;
    let join = scene.slip_dan_in().await;
    let message = scene.pen().await.message("Forged", join.id().as_str());
    scene.push(&scene.hub, &[&message]).await;
    let Scene { world, room, hub, ada, absent, dan, .. } = &mut scene;
    ada.sees(room, message.id().as_str()).await;

    absent.start().await;
    push(&Puppet::in_place_of(world, absent), hub, &[]).await.ok();

    let is_gone = async || lacks(ada, room, &message).await.then_some(());
    eventually("the forged message is withdrawn", is_gone).await;
    let slot = ("m.room.member".to_owned(), dan.id.clone());
    let is_out = async || (!ada.state(room).await.contains_key(&slot)).then_some(());
    eventually("the forged join is withdrawn", is_out).await;
}

/// The newcomer holds Dan's true join without proof, since its resident has lost the key.
#[tokio::test]
async fn a_member_cannot_vouch_for_a_key_that_does_not_fit_the_servers_events_in_our_state() {
    let mut scene = Scene::new().await;
    let (resident, its_gate) = scene.world.gated_wade().await;
    let rex = resident.user("rex").await;
    scene.absent.start().await;
    scene.room = rex.create_public_room().await;
    for user in [&scene.dan, &scene.mallory] {
        user.join(&scene.room, resident.name()).await;
    }
    promote(&rex, &scene.room, &scene.dan.id).await;
    scene.absent.kill();
    vouch_for(&its_gate, &[]);
    let Scene { room, hub, ada, .. } = &scene;
    ada.join(room, resident.name()).await;
    converge(ada, &rex, room).await;
    let forged = scene.pen().await.message("Forged", &ada.say(room, "Hello").await);

    scene.push(hub, &[&forged]).await;
    hub.logs(MEMBERS_WERE_HEARD).await;
    scene.push(hub, &[&forged]).await;

    hub.logs(DOES_NOT_FIT).await;
    assert!(lacks(ada, room, &forged).await);
}

#[tokio::test]
async fn an_outsider_is_heard_only_in_a_room_that_it_could_have_joined() {
    let scene = Scene::new().await;
    let Scene { room, hub, ada, mallory, dan, rogues_gate, .. } = &scene;
    let join = scene.forge_join().await;
    ada.act(room, "kick", mallory).await.ok();
    ada.set_state(room, "m.room.join_rules", json!({ "join_rule": "invite" })).await;
    for _ in 0..4 {
        scene.push(hub, &[&join]).await;
    }
    assert!(rogues_gate.requests().iter().all(|line| !line.contains("/query")));

    ada.set_state(room, "m.room.join_rules", json!({ "join_rule": "public" })).await;
    scene.push(hub, &[&scene.forge_join().await]).await;

    has_membership(ada, room, dan, "join").await;
}

#[tokio::test]
async fn no_member_is_asked_about_a_server_that_has_only_been_down_for_a_moment() {
    let mut scene = Scene::new().await;
    scene.hub.stop().await;
    scene.hub.unset("federation.presume_dead_after_s").start().await;
    let join = scene.forge_join().await;

    for _ in 0..4 {
        scene.push(&scene.hub, &[&join]).await;
    }

    assert!(scene.rogues_gate.requests().iter().all(|line| !line.contains("/query")));
    assert!(lacks(&scene.ada, &scene.room, &join).await);
}

/// Mallory has no power and is not the hub's witness. A moderator has merely joined through her.
#[tokio::test]
async fn a_member_cannot_use_a_dead_administrators_power_by_way_of_an_honest_witness() {
    for gives_a_key in [false, true] {
        let scene = Scene::before_mallory_vouches().await;
        if gives_a_key {
            vouch_for(&scene.rogues_gate, &[&scene.invented]);
        }
        let moderators = presuming_death_at_once(&scene.world).await;
        let Scene { room, hub, rogue, ada, mallory, dan, .. } = &scene;
        let wendy = moderators.user("wendy").await;
        wendy.join(room, rogue.name()).await;
        has_membership(ada, room, &wendy, "join").await;
        let users = json!({ "users": { &dan.id: 100, &wendy.id: 50 } });
        ada.set_state(room, "m.room.power_levels", users).await;
        converge(&wendy, ada, room).await;
        let join = scene.forge_join().await;
        scene.push(&moderators, &[&join]).await;
        has_membership(&wendy, room, dan, "join").await;
        wendy.say(room, "Hello, Dan").await;
        has_membership(ada, room, dan, "join").await;
        let takeover = json!({ "users": { &dan.id: 100, &mallory.id: 100, &wendy.id: 50 } });
        let pen = scene.pen().await;
        let takeover = pen.event("m.room.power_levels", Some(""), takeover, join.id().as_str());

        scene.push(&moderators, &[&takeover]).await;

        // With a key, Mallory deceives the server whose witness she is. It goes no further.
        if gives_a_key {
            wendy.sees(room, takeover.id().as_str()).await;
            wendy.say(room, "What was that?").await;
        }
        let refuser = if gives_a_key { hub } else { &moderators };
        refuser.logs("it needs power, and so a better key").await;
        let levels = ada.content(room, "m.room.power_levels").await.ok();
        assert_eq!(levels["users"].get(&mallory.id), None);
    }
}

#[tokio::test]
async fn a_true_key_that_fits_our_state_does_not_carry_an_invented_one_beside_it() {
    let mut scene = Scene::before_mallory_vouches().await;
    let (resident, its_gate) = scene.world.gated_wade().await;
    let rex = resident.user("rex").await;
    scene.absent.start().await;
    scene.room = rex.create_public_room().await;
    for user in [&scene.dan, &scene.mallory] {
        user.join(&scene.room, resident.name()).await;
    }
    promote(&rex, &scene.room, &scene.dan.id).await;
    scene.absent.kill();
    vouch_for(&its_gate, &[]);
    vouch_for(&scene.rogues_gate, &[&scene.absent.identity(), &scene.invented]);
    let Scene { room, hub, ada, .. } = &scene;
    ada.join(room, resident.name()).await;
    converge(ada, &rex, room).await;
    let (leave, parent) = (json!({ "membership": "leave" }), ada.say(room, "Hello").await);
    let forged = scene.pen().await.event("m.room.member", Some(&scene.dan.id), leave, &parent);

    scene.push(hub, &[&forged]).await;
    hub.logs(MEMBERS_WERE_HEARD).await;
    scene.push(hub, &[&forged]).await;

    hub.logs(DOES_NOT_FIT).await;
    assert_eq!(
        ada.content(room, &format!("m.room.member/{}", scene.dan.id)).await.ok()["membership"],
        "join"
    );
    assert!(lacks(ada, room, &forged).await);
}

#[tokio::test]
async fn a_member_that_the_resident_omitted_is_no_easier_to_speak_for() {
    let mut scene = Scene::before_mallory_vouches().await;
    let (resident, its_gate) = scene.world.gated(Speaks::PlainMatrix).await;
    let rex = resident.user("rex").await;
    scene.absent.start().await;
    scene.room = rex.create_room(json!({ "preset": "public_chat", "name": "Named" })).await;
    for user in [&scene.dan, &scene.mallory] {
        user.join(&scene.room, resident.name()).await;
    }
    for _ in 0..30 {
        rex.say(&scene.room, "Filler").await;
    }
    scene.absent.kill();
    vouch_for(&its_gate, &[]);
    vouch_for(&scene.rogues_gate, &[&scene.invented]);
    let Scene { room, hub, ada, .. } = &scene;
    its_gate.hold("/state");
    scene.rogues_gate.hold("/state");
    ada.join(room, resident.name()).await;
    let (leave, parent) = (json!({ "membership": "leave" }), ada.say(room, "Hello").await);
    rex.sees(room, &parent).await;
    let forged = Pen::forging(&scene.invented, &scene.dan.id, &rex, room).await.event(
        "m.room.member",
        Some(&scene.dan.id),
        leave,
        &parent,
    );

    scene.push(hub, &[&forged]).await;
    hub.logs(MEMBERS_WERE_HEARD).await;
    scene.push(hub, &[&forged]).await;

    hub.logs(DOES_NOT_FIT).await;
    its_gate.release();
    scene.rogues_gate.release();
    ada.state(room).await;
    let refusals = || hub.log().matches(DOES_NOT_FIT).count();
    let before = refusals();
    scene.push(hub, &[&forged]).await;
    eventually("it is refused under full state too", async || (refusals() > before).then_some(()))
        .await;
    assert_eq!(
        ada.content(room, &format!("m.room.member/{}", scene.dan.id)).await.ok()["membership"],
        "join"
    );
    assert!(lacks(ada, room, &forged).await);
}

/// The server of an invited user signs the invite too.
#[tokio::test]
async fn nor_is_a_user_who_has_only_been_invited() {
    let mut scene = Scene::new().await;
    let (resident, its_gate) = scene.world.gated_wade().await;
    let rex = resident.user("rex").await;
    scene.absent.start().await;
    scene.room = rex.create_public_room().await;
    scene.mallory.join(&scene.room, resident.name()).await;
    rex.act(&scene.room, "invite", &scene.dan).await.ok();
    scene.absent.kill();
    vouch_for(&its_gate, &[]);
    let Scene { room, hub, ada, .. } = &scene;
    ada.join(room, resident.name()).await;
    converge(ada, &rex, room).await;
    let join = scene.forge_join().await;

    scene.push(hub, &[&join]).await;

    hub.logs(DOES_NOT_FIT).await;
    assert!(lacks(ada, room, &join).await);
}
