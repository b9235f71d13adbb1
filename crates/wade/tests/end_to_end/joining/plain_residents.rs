//! What a large state costs where every answer is a whole one.

use futures_util::future::join_all;
use serde_json::json;
use wade_graph::Verified;

use super::{Pen, converge, pdu, public_room, push};
use crate::harness::{Gate, Puppet, Speaks, User, World, eventually};

const BRANCHES: usize = 8;

/// Makes the state of `room` too large to be asked for at each event.
pub(crate) async fn enlarge(ada: &User, room: &str) {
    let tools = Vec::from_iter((0..200).map(|number| format!("org.example.tool/{number}")));
    join_all(tools.iter().map(|tool| ada.set_state(room, tool, json!({})))).await;
}

/// Messages on many branches from `fork`, after a change of their sender's name on one of them.
pub(crate) async fn branches(pen: Pen<'_>, member: &User, fork: &str) -> Vec<Verified> {
    let content = json!({ "membership": "join", "displayname": "Renamed" });
    let joining = pen.clone().citing_join_rules(member).await;
    let renaming = joining.event("m.room.member", Some(&pen.sender), content, fork);
    let pen = pen.at_depth(1001);
    let others = (1..BRANCHES).map(|it| pen.message(&format!("Branch {it}"), fork));
    let renamed = pen.message("Renamed", renaming.id().as_str());
    [renaming, renamed].into_iter().chain(others).collect()
}

/// Bob joins on such branches. So many of their heads come `late`, once the first state is known and
/// more is asked for. Gives for how many lists the hub was asked.
async fn lists_for_a_join_on_many_branches(late: usize, meddle: impl Fn(&Gate, &str)) -> usize {
    let world = World::new();
    let ((hub, gate), newcomer, puppet) =
        tokio::join!(world.gated(Speaks::PlainMatrix), world.wade(), Puppet::new(&world));
    let ((ada, room), bob) = tokio::join!(public_room(&hub), newcomer.user("bob"));
    enlarge(&ada, &room).await;
    let pen = Pen::of(&puppet, &hub, &ada, &room).await;
    let fork = ada.say(&room, "The last that all have heard").await;
    let events = branches(pen, &ada, &fork).await;
    push(&puppet, &hub, &Vec::from_iter(events.iter().map(pdu))).await.ok();
    meddle(&gate, &fork);
    for head in &events[1..=late] {
        gate.hold(&format!("/event/{}", head.id()));
    }

    bob.join(&room, hub.name()).await;

    let lists = || gate.requests().iter().filter(|it| it.contains("/state_ids/")).count();
    if late > 0 {
        eventually("a second list is asked for", async || (lists() > 1).then_some(())).await;
        gate.release();
    }
    converge(&bob, &ada, &room).await;
    lists()
}

#[tokio::test]
async fn two_lists_give_the_states_of_many_branches_from_one_fork() {
    assert!(lists_for_a_join_on_many_branches(0, |_, _| {}).await <= 2);
}

#[tokio::test]
async fn a_parent_of_the_join_that_comes_late_costs_no_list_of_its_own() {
    for late in [1, BRANCHES - 2] {
        let lists = lists_for_a_join_on_many_branches(late, |_, _| {}).await;
        assert!(lists <= 2, "{lists} lists with {late} late");
    }
}

#[tokio::test]
async fn each_state_is_asked_for_if_the_resident_gives_no_history_or_no_earlier_state() {
    lists_for_a_join_on_many_branches(0, |gate, _| gate.forbid(&["/backfill/"])).await;
    lists_for_a_join_on_many_branches(0, |gate, fork| gate.forbid(&[&fork[1..]])).await;
}

#[tokio::test]
async fn a_state_is_stored_while_it_downloads_and_counts_only_once_it_has_all_come() {
    let world = World::new();
    let ((hub, gate, room), (newcomer, _own_gate)) =
        tokio::join!(world.hub_of_a_large_room(), world.gated(Speaks::PlainMatrix));
    let (ada, bob) = tokio::join!(hub.user("ada"), newcomer.user("bob"));
    ada.join(&room, hub.name()).await;
    gate.hold_ends_of_answers("/state/");
    bob.join(&room, hub.name()).await;

    newcomer.logs("stored some of a download").await;

    assert!(super::is_partial(&bob, &room).await);
    gate.release();
    converge(&bob, &ada, &room).await;
}
