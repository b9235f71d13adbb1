//! What people on two servers do together.

use serde_json::{Value, json};

use super::{Host, Stage, agree_on_state};
use crate::harness::{Client, User, escape, eventually};

const PARTIAL_STATE: &str = "org.riverbendcommons.partial_state";
const LEVELS: &str = "m.room.power_levels";

fn public() -> Value {
    json!({ "join_rule": "public" })
}

pub(super) async fn guests_join_with_partial_state(mut stage: Stage) {
    let room = &stage.owner.creates("river", stage.version, public()).await;
    let alias = &stage.alias("river");
    stage.regular.joins(alias).await;
    // The join's answer has no reason to mention this member, so only the resync can.
    let lurker = User::register(Client::new(stage.owner.account.address()), "lurker").await;
    lurker.join(room, &stage.host_gate.address().to_string()).await;
    let history: Vec<_> = (1..=25).map(|n| format!("Old news, part {n}")).collect();
    for text in &history {
        stage.owner.says(room, text).await;
    }

    stage.host_gate.hold("/state_ids/");
    stage.host_gate.hold("/state/");
    stage.guest.joins(alias).await;
    assert!(stage.host_gate.is_asked("/send_join/").await.contains("omit_members=true"));
    stage.host_gate.is_asked("/state_ids/").await;
    stage.second_guest.joins(alias).await;
    stage.everyone_talks(room, "shallow water").await;

    // Either server keeps a room in partial state from a client that wants all its members.
    let guest = stage.guest.account.clone();
    assert_eq!(guest.get("/sync").await.ok()["rooms"]["join"][room], Value::Null);
    if stage.host == Host::Synapse {
        assert_eq!(guest.sync(None).await["rooms"]["join"][room][PARTIAL_STATE], true);
    }

    stage.host_gate.release();
    let members = guest.get(&format!("/rooms/{room}/joined_members")).await.ok();
    assert!(members["joined"][&lurker.id].is_object(), "{members}");
    stage.owner.does("set_topic", json!({ "room": room, "topic": "Depth" })).await;
    stage.everyone_talks(room, "deep water").await;
    agree_on_state(room, &stage.owner.account, &guest).await;

    for person in [&mut stage.guest, &mut stage.second_guest] {
        person.sees(room, "the topic", |view| view.topic.as_deref() == Some("Depth")).await;
        person.does("scroll_back", json!({ "room": room })).await;
        let messages: Vec<_> = person.view(room).await.messages.into_iter().flatten().collect();
        assert!(messages.starts_with(&history), "{} has {messages:#?}", person.id());
        assert_eq!(messages.len(), history.len() + 8, "{} has {messages:#?}", person.id());
    }
}

pub(super) async fn membership_and_moderation_cross_servers(mut stage: Stage) {
    let club = &stage.owner.creates("club", stage.version, json!({ "join_rule": "invite" })).await;
    invitations(&mut stage, club).await;
    let annex = &restricted_join(&mut stage, club).await;
    redactions(&mut stage, annex).await;
    removals(&mut stage, club).await;
    knocking(&mut stage).await;
}

pub(super) async fn a_split_room_resolves_alike(mut stage: Stage) {
    let room = &stage.owner.creates("delta", stage.version, public()).await;
    let alias = &stage.alias("delta");
    for person in [&mut stage.regular, &mut stage.guest, &mut stage.second_guest] {
        person.joins(alias).await;
    }
    let (owner, moderator) = (stage.owner.account.clone(), stage.guest.account.clone());
    let mut levels = owner.get(&format!("/rooms/{room}/state/{LEVELS}/")).await.ok();
    levels["users"][&moderator.id] = 50.into();
    owner.set_state(room, LEVELS, levels.clone()).await;
    agree_on_state(room, &owner, &moderator).await;

    // Out of each other's hearing, the moderator uses a power that the owner takes away.
    stage.host_gate.hold("/send/");
    stage.guests_gate.hold("/send/");
    stage.guest.does_to("ban", &stage.regular, room).await;
    stage.guest.does("set_topic", json!({ "room": room, "topic": "Mutiny" })).await;
    levels["users"][&moderator.id] = 0.into();
    owner.set_state(room, LEVELS, levels).await;
    stage.owner.does("set_topic", json!({ "room": room, "topic": "Order" })).await;
    // More than one transaction holds, with text that canonical JSON must get right.
    for n in 0..60 {
        owner.say(room, &format!("{n} \u{1f30a} \u{2028} \u{7f} \u{1} \" \\ /")).await;
    }
    owner.say(room, "That is all").await;
    stage.host_gate.release();
    stage.guests_gate.release();

    for person in [&mut stage.guest, &mut stage.second_guest] {
        person.reads(room, "That is all").await;
        person.sees(room, "the topic", |view| view.topic.as_deref() == Some("Order")).await;
    }
    stage.everyone_talks(room, "the peace").await;
    agree_on_state(room, &owner, &moderator).await;
    knows_membership(&moderator, room, stage.regular.id(), "join").await;
}

async fn invitations(stage: &mut Stage, club: &str) {
    let alias = stage.alias("club");
    let Stage { owner, guest, second_guest, .. } = stage;
    assert_forbidden(guest.tries("join", json!({ "room": alias })).await);

    owner.does_to("invite", second_guest, club).await;
    second_guest.becomes(club, "invite").await;
    second_guest.does("leave", json!({ "room": club })).await;
    second_guest.becomes(club, "leave").await;
    knows_membership(&owner.account, club, second_guest.id(), "leave").await;

    owner.does_to("invite", guest, club).await;
    assert_eq!(guest.becomes(club, "invite").await.name.as_deref(), Some("club"));
    guest.joins(club).await;
    agree_on_state(club, &owner.account, &guest.account).await;
}

/// Returns a room for the club's members, with the guest in it.
async fn restricted_join(stage: &mut Stage, club: &str) -> String {
    let alias = stage.alias("annex");
    let Stage { owner, guest, second_guest, version, .. } = stage;
    let allow = json!([{ "type": "m.room_membership", "room_id": club }]);
    let annex =
        owner.creates("annex", version, json!({ "join_rule": "restricted", "allow": allow })).await;

    assert_forbidden(second_guest.tries("join", json!({ "room": alias })).await);
    guest.joins(&alias).await;
    agree_on_state(&annex, &owner.account, &guest.account).await;
    annex
}

async fn redactions(stage: &mut Stage, room: &str) {
    let Stage { owner, guest, .. } = stage;
    let typo = guest.says(room, "A typo").await;
    let insult = guest.says(room, "An insult").await;
    guest.says(room, "An apology").await;
    owner.reads(room, "An apology").await;
    guest.reads(room, "An apology").await;

    guest.does("redact", json!({ "room": room, "event": typo })).await;
    owner.does("redact", json!({ "room": room, "event": insult })).await;

    for person in [owner, guest] {
        let left = [None, None, Some("An apology".to_owned())];
        person.sees(room, "both redactions", |view| view.messages == left).await;
        for event in [&typo, &insult].map(|event| event.as_str().unwrap()) {
            let stored = person.account.get(&format!("/rooms/{room}/event/{event}")).await.ok();
            assert_eq!(stored["content"], json!({}));
        }
    }
}

async fn removals(stage: &mut Stage, club: &str) {
    let Stage { host, guests_gate, owner, guest, second_guest, .. } = stage;
    // The guests' server hears of the invite by itself before it hears of it as part of the room.
    guests_gate.hold("/send/");
    owner.does_to("invite", second_guest, club).await;
    second_guest.becomes(club, "invite").await;
    // Wade can accept it in between. Synapse cannot, even from another Synapse.
    if *host == Host::Wade {
        guests_gate.release();
        knows_membership(&guest.account, club, second_guest.id(), "invite").await;
    }
    second_guest.joins(club).await;
    guests_gate.release();
    knows_membership(&owner.account, club, second_guest.id(), "join").await;

    owner.does_to("ban", second_guest, club).await;
    knows_membership(&guest.account, club, second_guest.id(), "ban").await;
    assert_forbidden(second_guest.tries("say", json!({ "room": club, "text": "But" })).await);
    owner.does_to("unban", second_guest, club).await;
    agree_on_state(club, &owner.account, &guest.account).await;

    // The guests' server is now out of the room, misses a change, and comes back.
    owner.does_to("kick", guest, club).await;
    guest.becomes(club, "leave").await;
    owner.does("set_topic", json!({ "room": club, "topic": "Second chances" })).await;
    owner.does_to("invite", guest, club).await;
    guest.becomes(club, "invite").await;
    guest.joins(club).await;
    guest.sees(club, "the topic", |view| view.topic.as_deref() == Some("Second chances")).await;
    agree_on_state(club, &owner.account, &guest.account).await;

    guest.does("leave", json!({ "room": club })).await;
    knows_membership(&owner.account, club, guest.id(), "leave").await;
}

async fn knocking(stage: &mut Stage) {
    let alias = escape(&stage.alias("study"));
    let Stage { owner, guest, version, .. } = stage;
    let study = &owner.creates("study", version, json!({ "join_rule": "knock" })).await;

    guest.account.post(&format!("/knock/{alias}"), json!({})).await.ok();
    knows_membership(&owner.account, study, guest.id(), "knock").await;
    owner.does_to("invite", guest, study).await;
    guest.becomes(study, "invite").await;
    guest.joins(study).await;
    agree_on_state(study, &owner.account, &guest.account).await;
}

/// Waits until `witness`'s server gives `user` this membership.
async fn knows_membership(witness: &User, room: &str, user: &str, membership: &str) {
    let path = format!("/rooms/{room}/state/m.room.member/{user}");
    eventually(&format!("{} knows that {user} is at {membership}", witness.id), async || {
        (witness.get(&path).await.body["membership"] == membership).then_some(())
    })
    .await;
}

#[track_caller]
fn assert_forbidden(answer: Result<Value, String>) {
    let refusal = answer.unwrap_err();
    assert!(refusal.starts_with("M_FORBIDDEN"), "{refusal}");
}
