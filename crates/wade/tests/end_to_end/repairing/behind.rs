//! What overwrites or grants waits for the backlog that is known (ruling 36).
//!
//! In each story a server comes back, hears its witness's heads, and is kept from fetching them until the story lets it.

use serde_json::{Value, json};

use super::Member;
use crate::{
    harness::{Answer, Puppet, Server, Speaks, User, World, escape, eventually},
    joining::{
        Pen, converge, has_membership, is_interim, pdu, promote, public_room, push, until_unflagged,
    },
};

/// The requests by which a server fills a gap.
const FILLING: [&str; 6] =
    [".missed/", ".present/", "/get_missing_events/", "/event/", "/state", "/backfill/"];
const LEVELS: &str = "m.room.power_levels";
const CATCHING_UP: &str = "ORG.RIVERBENDCOMMONS.CATCHING_UP";

/// The users of `hub` and `home` are both admins. Bob is a member on `home`.
pub(crate) struct Scene {
    pub world: World,
    pub room: String,
    pub hub: Member,
    pub home: Member,
    pub bob: User,
}

impl Scene {
    pub(crate) async fn new(wait_s: u16) -> Self {
        let world = World::new();
        let (mut server, gate) = world.behind_a_gate(Speaks::Wade);
        server.set("rooms.partial_state_wait_s", wait_s).start().await;
        let (hub, home) = tokio::join!(Member::new(&world, Speaks::Wade), Member::of(server, gate));
        let levels = json!({ "users": { &home.user.id: 150 } });
        let options = json!({
            "preset": "public_chat", "room_version": "12", "power_level_content_override": levels,
        });
        let (room, bob) = (hub.user.create_room(options).await, home.server.user("bob").await);
        home.user.join(&room, hub.name()).await;
        until_unflagged(&home.user, &room).await;
        bob.join(&room, hub.name()).await;
        converge(&home.user, &hub.user, &room).await;
        Self { world, room, hub, home, bob }
    }

    pub(crate) async fn night_falls(&mut self) {
        converge(&self.home.user, &self.hub.user, &self.room).await;
        self.home.server.stop().await;
        self.home.gate.hold("/send/");
        FILLING.iter().for_each(|request| self.hub.gate.hold(request));
    }

    /// Returns once `home` has heard the hub's heads.
    pub(crate) async fn morning(&mut self) {
        self.hub.user.say(&self.room, "Good morning").await;
        self.home.server.start().await;
        let knows = async || is_interim(&self.home.user, &self.room).await.then_some(());
        eventually("it says that it is behind", knows).await;
    }

    pub(crate) fn let_the_gap_fill(&self) {
        self.hub.gate.release();
        self.home.gate.release();
    }

    async fn put(&self, key: &str, content: Value) -> Answer {
        self.home.user.put(&format!("/rooms/{}/state/{key}", self.room), content).await
    }

    /// The levels as `editor` is given them, with one more moderator.
    async fn levels_with(&self, editor: &User, name: &str) -> Value {
        let mut levels = editor.content(&self.room, LEVELS).await.ok();
        levels["users"][format!("@{name}:example.org")] = 50.into();
        levels
    }

    async fn bea_is_promoted_at_night(&mut self) {
        self.night_falls().await;
        let levels = self.levels_with(&self.hub.user, "bea").await;
        self.hub.user.set_state(&self.room, LEVELS, levels).await;
        self.morning().await;
    }
}

/// As real ones do, the client ignores the flag, and repeats a request that got 503.
#[tokio::test]
async fn an_edit_of_the_evenings_levels_is_refused_however_often_it_is_repeated() {
    let mut scene = Scene::new(0).await;
    scene.bea_is_promoted_at_night().await;
    let Scene { hub, home, room, .. } = &scene;
    let stale = scene.levels_with(&home.user, "cy").await;
    let edits = [stale, scene.levels_with(&home.user, "dov").await];
    for edit in edits.clone() {
        scene.put(LEVELS, edit).await.refused(503, CATCHING_UP);
    }

    scene.let_the_gap_fill();
    until_unflagged(&home.user, room).await;

    for edit in edits {
        scene.put(LEVELS, edit).await.refused(409, "M_UNKNOWN");
    }
    scene.put(LEVELS, scene.levels_with(&home.user, "cy").await).await.ok();
    converge(&home.user, &hub.user, room).await;
    let users = &hub.user.content(room, LEVELS).await.ok()["users"];
    assert_eq!([&users["@bea:example.org"], &users["@cy:example.org"]], [50, 50]);
}

#[tokio::test]
async fn an_edit_of_the_evenings_levels_is_refused_though_it_is_repeated_after_a_restart() {
    let mut scene = Scene::new(0).await;
    scene.bea_is_promoted_at_night().await;
    let stale = scene.levels_with(&scene.home.user, "cy").await;
    scene.put(LEVELS, stale.clone()).await.refused(503, CATCHING_UP);

    scene.let_the_gap_fill();
    until_unflagged(&scene.home.user, &scene.room).await;
    scene.home.server.crash_and_restart().await;

    scene.put(LEVELS, stale).await.refused(409, "M_UNKNOWN");
}

#[tokio::test]
async fn a_change_of_a_slot_that_the_night_left_alone_is_signed_when_the_gap_is_full() {
    let mut scene = Scene::new(100).await;
    scene.bea_is_promoted_at_night().await;
    let Scene { home, room, .. } = &scene;

    let fill = async {
        home.user.say(room, "Anybody here?").await;
        scene.let_the_gap_fill();
    };
    let (topic, ()) = tokio::join!(scene.put("m.room.topic", json!({ "topic": "Lathes" })), fill);

    topic.ok();
    assert_eq!(home.user.content(room, LEVELS).await.ok()["users"]["@bea:example.org"], 50);
}

#[tokio::test]
async fn behind_a_backlog_nothing_is_granted_and_a_raid_can_still_be_stopped() {
    let mut scene = Scene::new(0).await;
    let [cy, eve, guest] = ["cy", "eve", "guest"].map(|name| scene.home.server.user(name));
    let ((cy, eve, guest), stranger) =
        (tokio::join!(cy, eve, guest), Puppet::new(&scene.world).await);
    scene.home.user.act(&scene.room, "ban", &eve).await.ok();
    scene.home.user.act(&scene.room, "invite", &guest).await.ok();
    scene.night_falls().await;
    scene.morning().await;
    let Scene { home, room, bob, .. } = &scene;
    let admin = &home.user;

    let message = bob.say(room, "Spam").await;
    admin.put(&format!("/rooms/{room}/redact/{}/1", escape(&message)), json!({})).await.ok();
    cy.join(room, home.name()).await;
    admin.act(room, "ban", bob).await.ok();
    scene.put("m.room.join_rules", json!({ "join_rule": "invite" })).await.ok();
    scene.put("m.room.history_visibility", json!({ "history_visibility": "joined" })).await.ok();
    scene.put("m.room.server_acl", json!({ "allow": ["*"], "deny": ["raid.example"] })).await.ok();

    let upgrade = format!("/rooms/{room}/upgrade");
    let refusals = tokio::join!(
        scene.put("m.room.topic", json!({ "topic": "Lathes" })),
        scene.put("m.room.join_rules", json!({ "join_rule": "public" })),
        scene.put("m.room.server_acl", json!({ "allow": ["*"] })),
        admin.act(room, "unban", &eve),
        admin.act(room, "kick", &cy),
        admin.act(room, "invite", &guest),
        admin.post(&upgrade, json!({ "new_version": "12" })),
        guest.try_join(room, home.name()),
        stranger.make_join(room, home.name()),
    );
    for refusal in <[Answer; 9]>::from(refusals) {
        refusal.refused(503, CATCHING_UP);
    }
    admin.post(&format!("/rooms/{room}/leave"), json!({})).await.ok();
}

/// If the night has also changed the levels, its settings win in resolution. Otherwise the morning's do.
async fn stricter_settings_cross(changes_the_levels: bool, restarts: bool) {
    const ACL: &str = "m.room.server_acl";
    const HISTORY: &str = "m.room.history_visibility";
    let mut scene = Scene::new(0).await;
    let acl = |denied: &[&str]| json!({ "allow": ["*"], "deny": denied });
    scene.put(ACL, acl(&["pardoned.example"])).await.ok();
    scene.night_falls().await;
    let (ada, room) = (&scene.hub.user, scene.room.clone());
    if changes_the_levels {
        ada.set_state(&room, LEVELS, scene.levels_with(ada, "bea").await).await;
    }
    ada.set_state(&room, ACL, acl(&["night.example"])).await;
    ada.set_state(&room, HISTORY, json!({ "history_visibility": "joined" })).await;
    scene.morning().await;
    scene.put(ACL, acl(&["pardoned.example", "morning.example"])).await.ok();
    scene.put(HISTORY, json!({ "history_visibility": "invited" })).await.ok();
    if restarts {
        scene.home.server.crash_and_restart().await;
    }

    scene.let_the_gap_fill();

    let Scene { hub, home, .. } = &scene;
    until_unflagged(&home.user, &room).await;
    converge(&home.user, &hub.user, &room).await;
    let history = hub.user.content(&room, HISTORY).await.text("history_visibility");
    let denied = hub.user.content(&room, ACL).await.ok()["deny"].to_string();
    let has_both = ["night", "morning"].iter().all(|it| denied.contains(it));
    assert!(
        has_both && history == "joined",
        "known issue: of two settings that cross, one is lost"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: of two settings that cross, one is lost")]
async fn a_stricter_setting_behind_a_backlog_keeps_what_the_night_has_closed_even_across_a_restart()
{
    stricter_settings_cross(false, true).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: of two settings that cross, one is lost")]
async fn a_stricter_setting_behind_a_backlog_counts_though_the_nights_wins_in_resolution() {
    stricter_settings_cross(true, false).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: a stale setting replaces an unseen one")]
async fn a_stricter_setting_behind_a_backlog_never_lifts_the_nights_denial() {
    let mut scene = Scene::new(0).await;
    let acl = |denied| json!({ "allow": ["*"], "deny": [denied] });
    scene.night_falls().await;
    scene.hub.user.set_state(&scene.room, "m.room.server_acl", acl("night.example")).await;
    scene.morning().await;
    let Scene { hub, home, room, .. } = &scene;

    scene.put("m.room.server_acl", acl("morning.example")).await.ok();

    hub.gets(room, &home.user.say(room, "That should do").await).await;
    let is_kept =
        hub.user.content(room, "m.room.server_acl").await.ok()["deny"][0] == "night.example";
    assert!(is_kept, "known issue: a stale setting replaces an unseen one");
}

#[tokio::test]
#[should_panic(expected = "known issue: of two settings that cross, one is lost")]
async fn crossed_allow_lists_are_merged_though_the_nights_moderator_has_left() {
    let mut scene = Scene::new(0).await;
    let (mo, room) = (scene.hub.server.user("mo").await, scene.room.clone());
    mo.join(&room, scene.hub.name()).await;
    let mut levels = scene.hub.user.content(&room, LEVELS).await.ok();
    levels["users"][&mo.id] = 100.into();
    scene.hub.user.set_state(&room, LEVELS, levels).await;
    let acl = |more: &[&str]| json!({ "allow": ([&["127.*"], more].concat()) });
    scene.hub.user.set_state(&room, "m.room.server_acl", acl(&["bad.example"])).await;
    scene.night_falls().await;
    mo.set_state(&room, "m.room.server_acl", acl(&["bad.example", "new.example"])).await;
    mo.leave(&room).await;
    scene.morning().await;
    scene.put("m.room.server_acl", acl(&[])).await.ok();

    scene.let_the_gap_fill();

    until_unflagged(&scene.home.user, &room).await;
    converge(&scene.home.user, &scene.hub.user, &room).await;
    let now = scene.hub.user.content(&room, "m.room.server_acl").await.ok();
    assert!(now == acl(&["new.example"]), "known issue: of two settings that cross, one is lost");
}

#[tokio::test]
async fn a_setting_that_a_moderator_has_seen_and_reversed_is_not_signed_again() {
    const RULES: &str = "m.room.join_rules";
    let mut scene = Scene::new(0).await;
    scene.night_falls().await;
    scene.morning().await;
    let Scene { hub, home, room, .. } = &scene;
    hub.gets(room, &scene.put(RULES, json!({ "join_rule": "invite" })).await.text("event_id"))
        .await;
    hub.user.set_state(room, RULES, json!({ "join_rule": "knock" })).await;
    hub.user.set_state(room, RULES, json!({ "join_rule": "public" })).await;

    scene.let_the_gap_fill();

    until_unflagged(&home.user, room).await;
    converge(&home.user, &hub.user, room).await;
    assert_eq!(home.user.content(room, RULES).await.text("join_rule"), "public");
}

#[tokio::test]
async fn a_ban_behind_a_backlog_counts_though_it_seems_to_repeat_one_that_the_night_has_lifted() {
    let mut scene = Scene::new(0).await;
    let (mal, room) = (scene.hub.server.user("mal").await, scene.room.clone());
    scene.home.user.act(&room, "ban", &mal).await.ok();
    scene.night_falls().await;
    scene.hub.user.act(&room, "unban", &mal).await.ok();
    scene.morning().await;

    scene.home.user.act(&room, "ban", &mal).await.ok();

    scene.let_the_gap_fill();
    until_unflagged(&scene.home.user, &room).await;
    let member = scene.home.user.content(&room, &format!("m.room.member/{}", mal.id)).await;
    assert_eq!(member.text("membership"), "ban");
}

#[tokio::test]
async fn an_upgrade_is_refused_if_the_night_has_replaced_the_room() {
    let mut scene = Scene::new(0).await;
    let (path, body) = (format!("/rooms/{}/upgrade", scene.room), json!({ "new_version": "12" }));
    scene.night_falls().await;
    scene.hub.user.post(&path, body.clone()).await.ok();
    scene.morning().await;
    scene.home.user.post(&path, body.clone()).await.refused(503, CATCHING_UP);

    scene.let_the_gap_fill();
    until_unflagged(&scene.home.user, &scene.room).await;

    scene.home.user.post(&path, body).await.refused(409, "M_UNKNOWN");
}

#[tokio::test]
async fn an_upgrade_waits_for_a_members_backlog_while_no_witness_is_in_reach() {
    let mut scene = Scene::new(0).await;
    let (far, room) = (Member::new(&scene.world, Speaks::Wade).await, scene.room.clone());
    far.user.join(&room, scene.hub.name()).await;
    until_unflagged(&far.user, &room).await;
    scene.night_falls().await;
    scene.hub.gate.release();
    scene.hub.user.act(&room, "ban", &scene.bob).await.ok();
    far.gets(&room, &scene.hub.user.say(&room, "Good night").await).await;
    scene.hub.server.kill();
    FILLING.iter().chain(&[".relay/"]).for_each(|request| far.gate.hold(request));
    scene.home.server.start().await;
    let (admin, path) = (&scene.home.user, format!("/rooms/{room}/upgrade"));
    let upgrade = || admin.post(&path, json!({ "new_version": "12" }));

    eventually("it says that it is behind", async || is_interim(admin, &room).await.then_some(()))
        .await;
    upgrade().await.refused(503, CATCHING_UP);

    far.gate.release();
    scene.home.gate.release();
    until_unflagged(admin, &room).await;
    let new = upgrade().await.text("replacement_room");
    let member = admin.content(&new, &format!("m.room.member/{}", scene.bob.id)).await;
    assert_eq!(member.text("membership"), "ban");
}

#[tokio::test]
async fn a_resident_holds_up_nothing_once_it_is_banned() {
    let world = World::new();
    let (mut home, (hub, gate), founder) =
        (Server::new(&world), world.gated_wade().await, world.wade().await);
    home.set("rooms.partial_state_wait_s", 0).start().await;
    let ((ada, room), mia, bob) =
        tokio::join!(public_room(&founder), hub.user("mia"), home.user("bob"));
    promote(&ada, &room, &bob.id).await;
    for (user, via) in [(&mia, &founder), (&bob, &hub)] {
        user.join(&room, via.name()).await;
        until_unflagged(user, &room).await;
    }
    let (resident, identity) = (Puppet::in_place_of(&world, &hub), hub.identity());
    let pen = Pen::forging(&identity, &mia.id, &ada, &room).await.at_depth(30);
    let withheld = pen.message("Withheld", &bob.say(&room, "Hello").await);
    FILLING.iter().for_each(|request| gate.hold(request));
    push(&resident, &home, &[pdu(&pen.message("Later", withheld.id().as_str()))]).await.ok();
    let path = format!("/rooms/{room}/state/m.room.topic");
    bob.put(&path, json!({ "topic": "Lathes" })).await.refused(503, CATCHING_UP);

    bob.act(&room, "ban", &mia).await.ok();

    bob.put(&path, json!({ "topic": "Lathes" })).await.ok();
}

#[tokio::test]
async fn a_join_that_has_waited_is_not_vouched_for_by_a_room_that_the_night_took_off_the_list() {
    let mut scene = Scene::new(100).await;
    let cy = scene.home.server.user("cy").await;
    let space = cy.create_public_room().await;
    let rules = |allow| json!({ "join_rule": "restricted", "allow": allow });
    let allow = json!([{ "type": "m.room_membership", "room_id": space }]);
    scene.hub.user.set_state(&scene.room, "m.room.join_rules", rules(allow)).await;
    scene.night_falls().await;
    scene.hub.user.set_state(&scene.room, "m.room.join_rules", rules(json!([]))).await;
    scene.morning().await;
    let Scene { home, room, .. } = &scene;

    let fill = async {
        for _ in 0..5 {
            home.user.say(room, "Anybody here?").await;
        }
        scene.let_the_gap_fill();
    };
    let (join, ()) = tokio::join!(cy.try_join(room, home.name()), fill);

    join.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn no_join_rule_passes_for_stricter_than_one_that_we_do_not_know() {
    let mut scene = Scene::new(0).await;
    scene.put("m.room.join_rules", json!({ "join_rule": "private" })).await.ok();
    scene.night_falls().await;
    scene.morning().await;

    let opening = scene.put("m.room.join_rules", json!({ "join_rule": "public" })).await;

    opening.refused(503, CATCHING_UP);
}

#[tokio::test]
async fn a_room_that_is_behind_vouches_for_nobody_whom_the_night_has_banned() {
    let mut scene = Scene::new(0).await;
    let allow = json!([{ "type": "m.room_membership", "room_id": scene.room }]);
    let rules = json!({ "join_rule": "restricted", "allow": allow });
    let rules = json!([{ "type": "m.room.join_rules", "content": rules }]);
    let private = scene.home.user.create_room(json!({ "initial_state": rules })).await;
    scene.night_falls().await;
    scene.hub.user.act(&scene.room, "ban", &scene.bob).await.ok();
    scene.morning().await;
    let Scene { home, room, bob, .. } = &scene;

    bob.try_join(&private, home.name()).await.refused(503, CATCHING_UP);

    scene.let_the_gap_fill();
    has_membership(&home.user, room, bob, "ban").await;
    until_unflagged(&home.user, room).await;
    bob.try_join(&private, home.name()).await.refused(403, "M_FORBIDDEN");
}

#[tokio::test]
async fn what_a_witness_has_signed_holds_up_changes_and_what_a_mere_member_has_signed_does_not() {
    let scene = Scene::new(0).await;
    let Scene { world, hub, home, room, .. } = &scene;
    let member = Puppet::new(world).await;
    let pen = Pen::of(&member, &hub.server, &hub.user, room).await;
    let (witness, identity) = (Puppet::in_place_of(world, &hub.server), hub.server.identity());
    let hubs_pen = Pen::forging(&identity, &hub.user.id, &hub.user, room).await;
    let last = hub.user.say(room, "Hello").await;
    home.gets(room, &last).await;
    FILLING.iter().for_each(|request| hub.gate.hold(request));
    let topic = |text: &str| scene.put("m.room.topic", json!({ "topic": text }));

    // The first is near enough to be pending, and the second is spooled.
    for depth in [20, 100_000] {
        let pen = pen.clone().at_depth(depth);
        for giver in [&member, &witness] {
            let message = pen.message(giver.name(), pen.message("Withheld", &last).id().as_str());
            push(giver, &home.server, &[pdu(&message)]).await.ok();
        }
    }
    topic("Lathes").await.ok();

    let parent = hubs_pen.message("On its way", &last);
    push(&witness, &home.server, &[pdu(&hubs_pen.message("Later", parent.id().as_str()))])
        .await
        .ok();
    topic("Drills").await.refused(503, CATCHING_UP);

    push(&witness, &home.server, &[pdu(&parent)]).await.ok();
    eventually("it is signed", async || (topic("Drills").await.status == 200).then_some(())).await;
}

/// A silent author alone would be awaited for a minute, which is longer than a change waits.
#[tokio::test]
async fn a_members_invented_parent_holds_up_no_change_though_a_witness_builds_on_its_child() {
    let scene = Scene::new(55).await;
    let Scene { world, hub, home, room, .. } = &scene;
    let mal = Member::new(world, Speaks::Wade).await;
    mal.user.join(room, hub.name()).await;
    let last = mal.user.say(room, "Hello").await;
    home.gets(room, &last).await;
    mal.gate.shut_out(home.name());
    let (mals_key, hubs_key) = (mal.server.identity(), hub.server.identity());
    let pen = Pen::forging(&mals_key, &mal.user.id, &hub.user, room).await.at_depth(30);
    let invented = pen.message("Invented", &last);
    let parents = [&last, invented.id().as_str()];
    let child = pen.merge("m.room.message", None, json!({ "body": "Hello again" }), &parents);
    push(&Puppet::in_place_of(world, &mal.server), &hub.server, &[pdu(&child)]).await.ok();
    let hubs_pen = Pen::forging(&hubs_key, &hub.user.id, &hub.user, room).await.at_depth(31);
    let built = hubs_pen.message("Quite", child.id().as_str());
    push(&Puppet::in_place_of(world, &hub.server), &home.server, &[pdu(&child), pdu(&built)])
        .await
        .ok();

    scene.put("m.room.topic", json!({ "topic": "Lathes" })).await.ok();
}

#[tokio::test]
async fn a_gap_is_filled_by_the_standard_requests_if_it_cannot_be_pulled() {
    let mut scene = Scene::new(0).await;
    scene.home.server.set("federation.long_gap", 5);
    scene.night_falls().await;
    scene.hub.user.act(&scene.room, "ban", &scene.bob).await.ok();
    for _ in 0..30 {
        scene.hub.user.say(&scene.room, "Missed").await;
    }
    scene.hub.gate.release();
    scene.hub.gate.answer_some(|request| request.contains(".missed/").then_some((502, "{}")));

    scene.home.server.start().await;

    has_membership(&scene.home.user, &scene.room, &scene.bob, "ban").await;
}
