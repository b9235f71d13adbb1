//! What was said under a history visibility that lost in resolution, in a history too long to fetch ahead.

use std::{
    pin::pin,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use serde_json::json;
use wade_graph::Verified;

use super::{Pen, converge, has_membership, pdu, promote, public_room, push, scroll_back};
use crate::harness::{Gate, Puppet, Server, Speaks, User, World, escape, eventually};

struct Scene {
    _hub: Server,
    gate: Gate,
    _newcomer: Server,
    bob: User,
    room: String,
    _world: World,
}

/// A moderator closes the history and says several pages of secrets, while she is demoted on another
/// branch. Gives her branch.
async fn tell_secrets(
    world: &World,
    hub: &Server,
    ada: &User,
    room: &str,
) -> (Vec<Verified>, [Puppet; 2]) {
    let (admin, moderator) = tokio::join!(Puppet::new(world), Puppet::new(world));
    let mut levels = ada.content(room, "m.room.power_levels").await.ok();
    (levels["users"][admin.user().as_str()], levels["events"]) = (100.into(), json!({}));
    ada.set_state(room, "m.room.power_levels", levels.clone()).await;
    promote(ada, room, moderator.user().as_str()).await;
    let admins = Pen::of(&admin, hub, ada, room).await;
    let pen = Pen::of(&moderator, hub, ada, room).await;
    let fork = ada.say(room, "Hello").await;

    let setting = json!({ "history_visibility": "joined" });
    let mut branch = vec![pen.event("m.room.history_visibility", Some(""), setting, &fork)];
    for depth in 2000..2400 {
        let parent = branch.last().unwrap().id().as_str();
        branch.push(pen.clone().at_depth(depth).message("A secret", parent));
    }
    for some in branch.chunks(50) {
        push(&moderator, hub, &Vec::from_iter(some.iter().map(pdu))).await.ok();
    }
    ada.sees(room, branch.last().unwrap().id().as_str()).await;
    let demotion = admins.event("m.room.power_levels", Some(""), levels, &fork);
    push(&admin, hub, &[pdu(&demotion)]).await.ok();
    ada.sees(room, demotion.id().as_str()).await;
    (branch, [admin, moderator])
}

/// Bob joins after the secrets, and the hub gives his server their content, as it would if that had had a user there.
async fn a_join_after_secrets(in_the_open: usize) -> Scene {
    a_join_after_secrets_in(World::new(), None, in_the_open).await
}

/// The same, with a `member` who is there from the start.
async fn a_join_after_secrets_in(world: World, member: Option<&User>, in_the_open: usize) -> Scene {
    let ((hub, gate), newcomer) = tokio::join!(world.gated_wade(), world.wade());
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    if let Some(member) = member {
        member.join(&room, hub.name()).await;
        member.state(&room).await;
    }
    let (branch, _puppets) = tell_secrets(&world, &hub, &ada, &room).await;
    for _ in 0..in_the_open {
        ada.say(&room, "In the open").await;
    }

    for (request, field) in [("/backfill/", "pdus"), (".feed/", "support")] {
        let whole = Vec::from_iter(branch.iter().map(pdu));
        gate.falsify(request, move |answer| {
            for copy in answer[field].as_array_mut().unwrap() {
                let whole = whole.iter().find(|it| it["hashes"] == copy["hashes"]);
                *copy = whole.unwrap_or(copy).clone();
            }
        });
    }
    bob.join(&room, hub.name()).await;
    bob.state(&room).await;
    Scene { _hub: hub, gate, _newcomer: newcomer, bob, room, _world: world }
}

fn the_open_messages(count: usize) -> Vec<&'static str> {
    [vec!["Hello"], vec!["In the open"; count]].concat()
}

#[tokio::test]
async fn a_newcomer_does_not_read_what_was_said_under_a_setting_that_lost() {
    let Scene { bob, room, .. } = &a_join_after_secrets(30).await;

    assert_eq!(scroll_back(bob, room).await, the_open_messages(30));
}

/// The hub's answers for states are lost during Bob's first page, and those to `then` during his second.
async fn a_scroll_through_failures(then: &str) {
    let Scene { bob, room, gate, .. } = &a_join_after_secrets(30).await;
    let mut from = String::new();

    for failing in ["/state_ids/", then] {
        gate.lose_answers(failing);
        let page = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=50{from}")).await.ok();
        assert!(!page.to_string().contains("A secret"));
        from = format!("&from={}", escape(page["end"].as_str().expect("the history goes on")));
    }

    gate.release();
    assert_eq!(scroll_back(bob, room).await, the_open_messages(30));
}

#[tokio::test]
async fn the_secrets_of_a_lost_setting_are_kept_though_the_request_for_a_state_fails_at_first() {
    a_scroll_through_failures("/state_ids/").await;
}

#[tokio::test]
async fn the_secrets_of_a_lost_setting_are_kept_though_the_peer_fails_to_give_the_page_again() {
    a_scroll_through_failures("/backfill/").await;
}

#[tokio::test]
async fn the_secrets_of_a_lost_setting_are_kept_though_a_peer_that_knows_no_state_gives_the_page_again()
 {
    let world = World::new();
    let (other, others_gate) = world.gated_wade().await;
    let cy = other.user("cy").await;
    let Scene { bob, room, gate, .. } = &a_join_after_secrets_in(world, Some(&cy), 30).await;
    converge(bob, &cy, room).await;
    others_gate.forbid(&["/state_ids/"]);
    // With every page, the scroll would reach the room's creation and work out the states.
    let has_given_one = AtomicBool::new(false);
    others_gate.falsify("/backfill/", move |answer| {
        if has_given_one.swap(true, Ordering::Relaxed) {
            answer["pdus"] = json!([]);
        }
    });
    gate.lose_answers("/state_ids/");

    let page = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=50")).await.ok();

    assert!(!page.to_string().contains("A secret"));
    gate.release();
    assert_eq!(scroll_back(bob, room).await, the_open_messages(30));
}

#[tokio::test]
async fn a_peer_that_owes_the_states_is_asked_each_time_though_the_room_has_many_servers() {
    let world = World::new();
    let (debtor, debtors_gate) = world.gated_wade().await;
    let cy = debtor.user("cy").await;
    let Scene { bob, room, gate, _hub: hub, _world: world, .. } =
        &a_join_after_secrets_in(world, Some(&cy), 30).await;
    let mut others = Vec::new();
    for _ in 0..8 {
        let (other, others_gate) = world.gated_wade().await;
        others_gate.forbid(&["/backfill/"]);
        let user = other.user("guest").await;
        user.join(room, hub.name()).await;
        converge(&user, bob, room).await;
        others.push((other, others_gate));
    }
    gate.forbid(&["/backfill/"]);
    debtors_gate.lose_answers("/state_ids/");
    let asks_debtor = async || {
        let count =
            || debtors_gate.requests().iter().filter(|it| it.contains("/backfill/")).count();
        let before = count();
        bob.get(&format!("/rooms/{room}/messages?dir=b&limit=100")).await.ok();
        count() > before
    };

    eventually("the lot falls on it", async || asks_debtor().await.then_some(())).await;

    for _ in 0..8 {
        assert!(asks_debtor().await);
    }
}

#[tokio::test]
#[ignore = "waits out two minutes of failures"]
async fn a_peer_that_never_tells_a_state_holds_up_a_scroll_once_and_not_at_each_page() {
    let Scene { bob, room, gate, .. } = &a_join_after_secrets(30).await;
    gate.lose_answers("/state_ids/");

    let bodies = tokio::time::timeout(Duration::from_mins(3), scroll_back(bob, room)).await;

    assert_eq!(bodies.expect("the scroll ends")[0], "Hello");
}

#[tokio::test]
#[should_panic(expected = "known issue: a page waits for a peer that never tells a state")]
async fn a_peer_that_never_tells_a_state_does_not_hold_up_the_first_page() {
    let Scene { bob, room, gate, .. } = &a_join_after_secrets(30).await;
    gate.hold("/state_ids/");
    let mut scroll = pin!(scroll_back(bob, room));

    let is_prompt = tokio::time::timeout(Duration::from_secs(4), &mut scroll).await.is_ok();

    if !is_prompt {
        eventually("the hub is asked for a state", async || gate.waiting().pop()).await;
        gate.release();
        assert_eq!(scroll.await, the_open_messages(30));
    }
    assert!(is_prompt, "known issue: a page waits for a peer that never tells a state");
}

#[tokio::test]
async fn the_secrets_of_a_lost_setting_are_kept_from_the_first_screen_which_comes_with_the_join() {
    let Scene { bob, room, .. } = &a_join_after_secrets(5).await;

    assert_eq!(scroll_back(bob, room).await, the_open_messages(5));
}

/// Dee hears the secrets and leaves. Her server then suffers a `loss`, and Bob joins there through a plain
/// hub, which rightly gives that server the secrets. The hub holds back the requests that contain `held`.
async fn a_join_after_dee_heard_secrets(loss: fn(&mut Server), held: &str) -> Scene {
    let world = World::new();
    let ((hub, gate), mut newcomer) = tokio::join!(world.gated(Speaks::PlainMatrix), world.wade());
    let ((ada, room), dee) = tokio::join!(public_room(&hub), newcomer.user("dee"));
    dee.join(&room, hub.name()).await;
    converge(&dee, &ada, &room).await;
    tell_secrets(&world, &hub, &ada, &room).await;
    ada.act(&room, "kick", &dee).await.ok();
    has_membership(&ada, &room, &dee, "leave").await;
    newcomer.kill();
    loss(&mut newcomer);
    newcomer.start().await;
    let bob = newcomer.user("bob").await;
    gate.hold(held);
    bob.join(&room, hub.name()).await;
    Scene { _hub: hub, gate, _newcomer: newcomer, bob, room, _world: world }
}

async fn assert_no_secret_is_read_under_partial_state(loss: fn(&mut Server)) {
    let Scene { bob, room, gate, .. } = &a_join_after_dee_heard_secrets(loss, "/state").await;

    let page = bob.get(&format!("/rooms/{room}/messages?dir=b&limit=50")).await.ok();

    assert!(!page.to_string().contains("A secret"));
    gate.release();
    assert_eq!(scroll_back(bob, room).await, the_open_messages(0));
}

#[tokio::test]
async fn after_a_lost_database_partial_state_opens_no_secret_that_a_former_user_heard() {
    assert_no_secret_is_read_under_partial_state(|server| {
        let file = server.data_dir().join("signing.key");
        let key = std::fs::read(&file).unwrap();
        server.lose_everything();
        std::fs::create_dir(server.data_dir()).unwrap();
        std::fs::write(file, key).unwrap();
    })
    .await;
}

#[tokio::test]
async fn after_a_reinstallation_partial_state_opens_no_secret_that_a_former_user_heard() {
    assert_no_secret_is_read_under_partial_state(Server::lose_everything).await;
}

#[tokio::test]
async fn a_stored_secret_that_a_former_user_heard_stays_one_if_nobody_tells_its_state() {
    let Scene { bob, room, gate, _newcomer: newcomer, .. } =
        &mut a_join_after_dee_heard_secrets(Server::lose_everything, "/backfill/").await;
    bob.state(room).await;
    gate.lose_answers("/state_ids/");
    gate.stop_holding("/backfill/");
    let path = format!("/rooms/{room}/messages?dir=b&limit=50");
    bob.get(&path).await.ok();
    gate.forbid(&["/backfill/"]);
    newcomer.kill();
    newcomer.start().await;

    assert!(!bob.get(&path).await.ok().to_string().contains("A secret"));
}
