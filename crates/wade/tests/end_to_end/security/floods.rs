//! Events that are pushed only to be kept waiting, sought or stored.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::{Json, Router, extract::State, routing::post};
use futures_util::future::join_all;
use serde_json::{Value, json};
use wade_limits::{Quota, members, strangers};
use wade_protocol::heads;

use super::attacker::{Member, Signed, event, invented_id, names, push, until_refused};
use crate::harness::{Puppet, Victim, escape, eventually, texts};

fn large(parents: &[String]) -> Value {
    json!({ "content": { "body": "x".repeat(63_000) }, "prev_events": parents })
}

fn invented_ids(count: usize) -> Vec<String> {
    (0..count).map(|_| invented_id()).collect()
}

/// Depths at which an event that lacks its parent is pending at once, and at which it is spooled first.
const NEAR: u64 = 100;
const FAR_AHEAD: u64 = 1000;

/// A large message that passes its auth events, and whose parent does not exist.
fn orphan(by: &Member, room: &str, depth: u64) -> Signed {
    let mut fields = large(&invented_ids(1));
    fields["auth_events"] = json!([by.join, by.rules[0]]);
    fields["depth"] = depth.into();
    event(&by.server, room, fields)
}

/// An honest member's message overtakes its parent, and both must be shown.
async fn an_early_message_is_taken(victim: &Victim, honest: &Member) {
    let Victim { server, ada, room, .. } = victim;
    let parent = honest.message(room, &[ada.say(room, "Go on").await], "First");
    let child = honest.message(room, std::slice::from_ref(&parent.0), "Second");
    push(&honest.server, server.name(), [child.clone()]).await.ok();
    push(&honest.server, server.name(), [parent]).await.ok();
    ada.sees(room, &child.0).await;
}

#[tokio::test]
async fn outsiders_cannot_fill_the_room_that_members_events_wait_in() {
    let mut victim = Victim::new().await;
    let (honest, outsiders) = (Member::join(&victim).await, names(&victim.world, 16).await);
    let flood = async |by| {
        until_refused(by, &victim, (4, 400), || event(by, &victim.room, large(&invented_ids(1))))
            .await
    };
    victim.withstands(join_all(outsiders.iter().map(flood))).await;
    an_early_message_is_taken(&victim, &honest).await;
    victim.server.crash_and_restart().await;
    an_early_message_is_taken(&victim, &honest).await;
}

#[tokio::test]
async fn members_with_many_names_leave_room_for_the_others_events_to_wait() {
    for depth in [NEAR, FAR_AHEAD] {
        let victim = Victim::new().await;
        let honest = Member::join(&victim).await;
        let hostile = join_all((0..24).map(|_| Member::join(&victim))).await;
        let flood = async |by: &Member| {
            until_refused(&by.server, &victim, (10, 400), || orphan(by, &victim.room, depth)).await
        };
        victim.withstands(join_all(hostile.iter().map(flood))).await;
        an_early_message_is_taken(&victim, &honest).await;
    }
}

#[tokio::test]
async fn a_room_that_refuses_a_servers_events_does_not_keep_out_its_messages_to_devices() {
    let victim = Victim::new().await;
    let (Victim { server, ada, room, .. }, member) = (&victim, Member::join(&victim).await);
    let make = || orphan(&member, room, NEAR);
    until_refused(&member.server, &victim, (10, 400), make).await;
    let (sender, messages) = (member.server.user(), json!({ &ada.id: { "*": {} } }));
    let edu = json!({ "sender": sender, "type": "key", "message_id": "1", "messages": messages });
    let transaction = json!({
        "origin": member.server.name(),
        "origin_server_ts": 0,
        "pdus": Vec::from_iter((0..10).map(|_| make().1)),
        "edus": [{ "edu_type": "m.direct_to_device", "content": edu }],
    });

    for _ in 0..2 {
        let target = "/_matrix/federation/v1/send/busy";
        let answer = member.server.put(server.name(), target, transaction.to_string()).await;
        answer.refused(429, "M_LIMIT_EXCEEDED");
    }

    let sync = ada.get("/sync").await.ok();
    assert_eq!(texts(&sync["to_device"]["events"], "/type"), ["key"]);
}

#[tokio::test]
async fn content_is_sought_although_searches_that_never_end_fill_the_quota() {
    let victim = Victim::new().await;
    let (Victim { server, ada, room, .. }, member) = (&victim, Member::join(&victim).await);
    let without_content = |(id, json): Signed| {
        let mut event: Value = serde_json::from_str(json.get()).unwrap();
        event["content"] = json!({});
        (id, serde_json::value::to_raw_value(&event).unwrap())
    };
    let mut last = member.join.clone();
    let mut say = |text| {
        let message = member.message(room, std::slice::from_ref(&last), text);
        last.clone_from(&message.0);
        message
    };
    for _ in 0..members::AWAITING_CONTENT.each / 50 {
        let lost = Vec::from_iter((0..50).map(|_| without_content(say("Lost"))));
        push(&member.server, server.name(), lost).await.ok();
    }
    let message = say("Mark my words");
    push(&member.server, server.name(), [without_content(message.clone())]).await.ok();

    // From now on it serves the message.
    push(&member.server, member.server.name(), [message.clone()]).await.ok();

    let body = async || ada.event(room, &escape(&message.0)).await.body["content"]["body"].take();
    eventually("the content is there", async || (body().await == "Mark my words").then_some(()))
        .await;
}

/// Each room stays within its own quotas.
#[tokio::test]
async fn members_of_many_rooms_share_one_total_and_leave_room_for_a_quiet_room() {
    let victim = Victim::new().await;
    let Victim { world, server, ada, .. } = &victim;
    let honest = Member::join(&victim).await;
    for _ in 0..5 {
        let room = ada.create_public_room().await;
        for puppet in names(world, 2).await {
            let member = Member::join_through(puppet, server, ada, &room).await;
            let make = || orphan(&member, &room, NEAR);
            until_refused(&member.server, &victim, (10, 400), make).await;
        }
    }

    let used = victim.metric(r#"wade_limit_used{limit="member_pending"}"#).await as usize;
    println!("{used} units are pending, in {} MiB", server.memory_mib());
    let Quota { total, light, .. } = members::PENDING_IN_ALL_ROOMS;
    assert!(used <= total / 2 + 5 * light, "{used}");
    assert!(victim.refusals("pending_in_all_rooms").await > 0.0);
    an_early_message_is_taken(&victim, &honest).await;
}

async fn use_up_the_strangers_share(victim: &Victim) {
    let outsider = Puppet::new(&victim.world).await;
    let junk = || event(&outsider, &victim.room, json!({ "auth_events": invented_ids(1) }));
    for batch in [50, 1] {
        assert!(until_refused(&outsider, victim, (batch, 5000), junk).await < 5000);
    }
}

#[tokio::test]
async fn a_newcomers_first_message_waits_for_its_join_while_strangers_have_used_up_their_share() {
    let victim = Victim::new().await;
    let Victim { world, server, room, ada, .. } = &victim;
    let newcomer = Puppet::new(world).await;
    use_up_the_strangers_share(&victim).await;

    let template = newcomer.make_join(room, server.name()).await.ok();
    let send_join = newcomer.send_join(room, &template);
    let levels = &ada.state(room).await[&("m.room.power_levels".into(), String::new())];
    let join = send_join.event_id.as_str();
    let words =
        event(&newcomer, room, json!({ "auth_events": [join, levels], "prev_events": [join] }));
    let joining = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        newcomer.ask(server.name(), send_join).await.ok();
    };
    tokio::join!(push(&newcomer, server.name(), [words.clone()]), joining).0.ok();
    ada.sees(room, &words.0).await;
}

/// Only the newcomer has a member's `earlier` messages, its join, and the `unheard` messages between that
/// and the one that it pushes.
async fn a_newcomer_speaks_after_the_flood(earlier: usize, unheard: usize, serves_by_id: bool) {
    let victim = Victim::new().await;
    let Victim { world, server, room, ada, .. } = &victim;
    let mut chain = Vec::<Signed>::new();
    if earlier > 0 {
        let member = Member::join(&victim).await;
        for n in 0..earlier {
            let auth = [&member.join, &member.rules[0]];
            let parents = [chain.last().map_or(&member.join, |(id, _)| id)];
            let fields = json!({ "auth_events": auth, "prev_events": parents, "depth": 100 + n });
            chain.push(event(&member.server, room, fields));
        }
    }
    use_up_the_strangers_share(&victim).await;
    let said = Arc::new(OnceLock::<Vec<Signed>>::new());
    let ancestors = async |State(said): State<Arc<OnceLock<Vec<Signed>>>>, ask: Json<Value>| {
        let nearest = said.wait().iter().rev().take(ask["limit"].as_u64().unwrap_or(10) as usize);
        Json(json!({ "events": Vec::from_iter(nearest.map(|(_, json)| json)) }))
    };
    let path = "/_matrix/federation/v1/get_missing_events/{room}";
    let router = Router::new().route(path, post(ancestors).with_state(said.clone()));
    let newcomer = Puppet::serving(world, router).await;
    let mut offer = newcomer.make_join(room, server.name()).await.ok();
    if let Some((last, _)) = chain.last() {
        offer["event"]["prev_events"] = json!([last]);
        offer["event"]["depth"] = json!(100 + earlier);
    }
    let (join, json) = newcomer.sign(&offer);
    let levels = &ada.state(room).await[&("m.room.power_levels".into(), String::new())];
    chain.push((join.to_string(), json));
    for n in 0..=unheard {
        let (auth, parents) = (json!([join, levels]), [&chain[earlier + n].0]);
        let fields = json!({ "auth_events": auth, "prev_events": parents, "depth": 1000 + n });
        chain.push(event(&newcomer, room, fields));
    }
    let words = chain.pop().unwrap();
    chain.iter().filter(|_| serves_by_id).for_each(|(_, event)| newcomer.keep(json!(event)));
    said.set(chain).unwrap();

    let answer = push(&newcomer, server.name(), [words.clone()]).await;

    assert!(answer.status == 200, "known issue: an outsider's junk keeps a newcomer out");
    ada.sees(room, &words.0).await;
}

#[tokio::test]
async fn a_newcomers_message_is_taken_with_its_ancestors_after_a_flood_if_its_join_comes_no_other_way()
 {
    a_newcomer_speaks_after_the_flood(0, 0, false).await;
    a_newcomer_speaks_after_the_flood(0, 10, false).await;
}

#[tokio::test]
async fn a_newcomers_message_is_taken_after_a_flood_though_its_join_lies_far_back() {
    a_newcomer_speaks_after_the_flood(0, 20, true).await;
}

#[tokio::test]
#[should_panic(expected = "known issue: an outsider's junk keeps a newcomer out")]
async fn a_newcomers_message_is_taken_after_a_flood_though_we_lack_many_ancestors_of_its_join() {
    a_newcomer_speaks_after_the_flood(20, 0, true).await;
}

#[tokio::test]
async fn invented_ids_are_not_sought_from_honest_members_by_the_thousand() {
    let victim = Victim::new().await;
    let (honest, member) = tokio::join!(Member::join(&victim), Member::join(&victim));
    let outsider = Puppet::new(&victim.world).await;
    let flood = async |by| {
        let cites = || json!({ "prev_events": invented_ids(20), "auth_events": invented_ids(10) });
        until_refused(by, &victim, (10, 20_000), || event(by, &victim.room, cites())).await
    };
    let started = std::time::Instant::now();
    let attack = async {
        tokio::join!(flood(&outsider), flood(&member.server));
        tokio::time::sleep(Duration::from_secs(3)).await;
    };
    victim.withstands(attack).await;
    let (asked, seconds) = (honest.server.requests().len(), started.elapsed().as_secs() as usize);
    println!("an honest member was asked {asked} times in {seconds} s");
    assert!(asked <= members::SEARCHES_ELSEWHERE.quota.total * (seconds + 2));
    an_early_message_is_taken(&victim, &honest).await;
}

#[tokio::test]
async fn rejected_events_do_not_fill_the_disk() {
    let victim = Victim::new().await;
    let (member, outsiders) = tokio::join!(Member::join(&victim), names(&victim.world, 4));
    let parent = [victim.ada.say(&victim.room, "Go on").await];
    let flood = async |by| {
        63_000
            * until_refused(by, &victim, (10, 1000), || event(by, &victim.room, large(&parent)))
                .await
    };
    let attack =
        async { tokio::join!(join_all(outsiders.iter().map(flood)), flood(&member.server)) };
    let (by_outsiders, by_member) = victim.withstands(attack).await;
    let by_outsiders: usize = by_outsiders.into_iter().sum();
    println!("taken: {by_outsiders} bytes from outsiders, and {by_member} from a member");
    assert!(by_outsiders < 2 * strangers::PUSHED_BYTES.quota.each);
    assert!(by_member < 2 * members::REJECTED_BYTES.quota.each);
}

#[tokio::test]
async fn an_event_for_which_the_key_queue_has_no_room_is_not_acknowledged() {
    let victim = Victim::new().await;
    let Victim { world, server, room, .. } = &victim;
    let (honest, hostile) = tokio::join!(Member::join(&victim), Member::join(&victim));
    let (outsider, keyless) = (Puppet::new(world).await, Puppet::unreachable(world));
    let unverifiable = || event(&keyless, room, json!({}));

    let attack = async {
        let flood = |by| until_refused(by, &victim, (50, 1000), unverifiable);
        tokio::join!(flood(&outsider), flood(&hostile.server))
    };
    assert_eq!(
        victim.withstands(attack).await,
        (strangers::AWAITING_KEYS.each, members::AWAITING_KEYS.each)
    );
    let (id, pdu) = unverifiable();
    let answer = push(&honest.server, server.name(), [(id.clone(), pdu)]).await.ok();
    assert_eq!(answer["pdus"][id], json!({}));
}

#[tokio::test]
async fn a_server_outside_the_room_cannot_make_us_tell_it_our_heads() {
    let victim = Victim::new().await;
    let Victim { world, server, room, ada, .. } = &victim;
    let (outsider, banned) = tokio::join!(Puppet::new(world), Member::join(&victim));
    let ban = json!({ "user_id": banned.server.user() });
    ada.post(&format!("/rooms/{room}/ban"), ban).await.ok();
    ada.say(room, "Now that they are gone").await;
    let head = ada.say(room, "And once more").await;

    let attack = async {
        for stranger in [&outsider, &banned.server] {
            let claim =
                heads::Request::new(room.parse().unwrap(), vec![invented_id().parse().unwrap()]);
            drop(stranger.ask(server.name(), claim).await);
            let cites = json!({ "prev_events": invented_ids(1), "auth_events": invented_ids(1) });
            push(stranger, server.name(), [event(stranger, room, cites)]).await.ok();
        }
        // A claim is followed up after one second.
        tokio::time::sleep(Duration::from_secs(3)).await;
    };
    victim.withstands(attack).await;
    for requests in [outsider.requests(), banned.server.requests()] {
        assert!(requests.iter().any(|request| request.contains("/get_missing_events/")));
        assert_eq!(requests.iter().find(|it| it.contains(&head) || it.contains(".missed/")), None);
    }
}

#[tokio::test]
async fn what_a_member_pushed_to_us_alone_is_not_broadcast_when_it_joins_again() {
    let victim = Victim::new().await;
    let Victim { server, room, ada, .. } = &victim;
    let (member, bystander) = tokio::join!(Member::join(&victim), Member::join(&victim));
    let (mut last, junk) = (ada.say(room, "Go on").await, "x".repeat(60_000));
    let chain = Vec::from_iter((0..190).map(|_| {
        let link = member.message(room, std::slice::from_ref(&last), &junk);
        last.clone_from(&link.0);
        link
    }));

    let attack = async {
        for links in chain.chunks(10) {
            push(&member.server, server.name(), links.to_vec()).await.ok();
        }
        member.server.join(room, server.name()).await;
        ada.say(room, "Welcome back").await;
        bystander.server.is_pushed(|event| event["content"]["body"] == "Welcome back").await
    };
    assert!(!json!(victim.withstands(attack).await).to_string().contains(&junk));
}

#[tokio::test]
async fn a_member_that_has_filled_its_share_of_the_spool_is_refused_and_holds_up_nobody() {
    let victim = Victim::new().await;
    let (honest, hostile) = (Member::join(&victim).await, Member::join(&victim).await);
    let (Quota { name, each, .. }, room) = (members::SPOOLED_BYTES, &victim.room);
    let at_most = 2 * each / 63_000;

    let make = || orphan(&hostile, room, FAR_AHEAD);
    let taken =
        victim.withstands(until_refused(&hostile.server, &victim, (10, at_most), make)).await;

    let spooled = victim.metric(&format!("wade_limit_used{{limit=\"{name}\"}}")).await as usize;
    assert!(taken < at_most && (each / 2..=each).contains(&spooled), "{taken}, {spooled}");
    an_early_message_is_taken(&victim, &honest).await;
}
