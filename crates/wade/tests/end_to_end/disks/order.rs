//! After an empty disk, a user's first message follows their last, though their resident lacks that.

use std::fs;

use ruma::api::federation::event::get_event;

use super::keep_only_the_key;
use crate::{
    harness::{Puppet, Speaks, World},
    joining::{converge, public_room},
};

/// What Bob's second resident has had of his first participation.
#[derive(Clone, Copy, PartialEq)]
enum ResidentHas {
    Nothing,
    HisJoin,
    /// And it does not say what else.
    HisJoinAndIsSilent,
}

struct Story {
    /// That of a key which the server is given before its first start.
    key_version: Option<&'static str>,
    resident_has: ResidentHas,
    /// How often Ada answers Bob's last message. The resident's own branch is longer.
    answers: usize,
}

impl Story {
    async fn next_message_follows_the_lost_one(self) -> bool {
        let world = World::on_sqlite();
        let ((hub, hubs_gate), (resident, residents_gate)) =
            tokio::join!(world.gated(Speaks::PlainMatrix), world.gated(Speaks::PlainMatrix));
        let (mut home, homes_gate) = world.behind_a_gate(Speaks::Wade);
        if let Some(version) = self.key_version {
            fs::create_dir_all(home.data_dir()).unwrap();
            let key = format!("ed25519 {version} {}", "A".repeat(43));
            fs::write(home.data_dir().join("signing.key"), key).unwrap();
        }
        home.set("federation.rejoin_after_s", u16::MAX).start().await;
        let ((ada, room), cleo, bob) =
            tokio::join!(public_room(&hub), resident.user("cleo"), home.user("bob"));
        let onlooker = Puppet::new(&world).await;
        onlooker.join(&room, hub.name()).await;
        cleo.join(&room, hub.name()).await;
        if self.resident_has != ResidentHas::Nothing {
            bob.join(&room, hub.name()).await;
        }
        converge(&cleo, &ada, &room).await;

        residents_gate.hold("/send/");
        residents_gate.shut_out(hub.name());
        hubs_gate.shut_out(resident.name());
        bob.join(&room, hub.name()).await;
        let lost = bob.say(&room, "One").await;
        ada.sees(&room, &lost).await;
        hubs_gate.hold("/send/");
        homes_gate.shut_out(hub.name());
        keep_only_the_key(&mut home).await;
        let mut answers = Vec::new();
        for _ in 0..self.answers {
            answers.push(tokio::join!(ada.say(&room, "Indeed"), cleo.say(&room, "Beside")).0);
        }
        for _ in 0..3 * self.answers.min(25) {
            cleo.say(&room, "Beside").await;
        }

        let bob = home.user("bob").await;
        bob.join(&room, resident.name()).await;
        if self.resident_has == ResidentHas::HisJoinAndIsSilent {
            answers.iter().take(100).for_each(|id| residents_gate.hold(&id[1..]));
        }
        let next = bob.say(&room, "Two").await;
        let next = onlooker
            .ask(home.name(), get_event::v1::Request::new(next.parse().unwrap()))
            .await
            .ok();
        next["pdus"][0]["prev_events"].as_array().unwrap().contains(&lost.into())
    }
}

#[tokio::test]
async fn a_key_that_synapse_made_beside_no_database_is_taken_for_a_lost_disk() {
    let story =
        Story { key_version: Some("a_AbCd"), resident_has: ResidentHas::Nothing, answers: 0 };
    assert!(story.next_message_follows_the_lost_one().await);
}

#[tokio::test]
async fn a_key_that_was_made_by_hand_beside_no_database_is_taken_for_a_lost_disk() {
    let story = Story { key_version: Some("1"), resident_has: ResidentHas::Nothing, answers: 0 };
    assert!(story.next_message_follows_the_lost_one().await);
}

#[tokio::test]
async fn a_join_of_ours_that_is_older_than_the_database_shows_a_lost_disk() {
    let story = Story { key_version: Some("1"), resident_has: ResidentHas::HisJoin, answers: 0 };
    assert!(story.next_message_follows_the_lost_one().await);
}

#[tokio::test]
async fn a_lost_message_is_found_behind_the_answers_on_a_branch_that_is_shallower_than_our_join() {
    let story = Story { key_version: None, resident_has: ResidentHas::HisJoin, answers: 25 };
    assert!(story.next_message_follows_the_lost_one().await);
}

#[tokio::test]
async fn a_lost_message_is_found_behind_over_a_thousand_answers_that_our_resident_lacks() {
    let story = Story { key_version: None, resident_has: ResidentHas::HisJoin, answers: 1050 };
    assert!(story.next_message_follows_the_lost_one().await);
}

#[tokio::test]
async fn a_lost_message_is_found_behind_over_a_thousand_answers_though_our_resident_is_silent() {
    let resident_has = ResidentHas::HisJoinAndIsSilent;
    let story = Story { key_version: None, resident_has, answers: 1050 };
    assert!(story.next_message_follows_the_lost_one().await);
}
