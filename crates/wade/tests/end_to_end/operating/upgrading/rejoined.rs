//! Rooms that an older build left and joined again keep both stays, and what lay between them stays
//! closed. In one the second stay has full state, and in the other its resync has yet to end.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    login_of,
    pair::{HUB, upgrade_pair},
    user_of,
};
use crate::{
    harness::{Gate, Server, World},
    joining::{has_membership, is_partial},
};

const RESYNC: [&str; 3] = ["/state", "/snapshot", "/chunk"];

#[derive(Serialize, Deserialize)]
struct Memory {
    ada: Value,
    bob: Value,
    rooms: Vec<String>,
}

async fn live(_: &World, servers: &mut [Server; 2], [_, gate]: &[Gate; 2]) -> Memory {
    let [home, hub] = &mut *servers;
    tokio::join!(home.start(), hub.start());
    let (ada, bob, cy) = tokio::join!(home.user("ada"), hub.user("bob"), hub.user("cy"));
    let mut rooms = Vec::new();
    for stays_partial in [false, true] {
        let room = bob.create_public_room().await;
        let setting = json!({ "history_visibility": "joined" });
        bob.set_state(&room, "m.room.history_visibility", setting).await;
        cy.join(&room, HUB).await;
        ada.join(&room, HUB).await;
        ada.state(&room).await;
        ada.sees(&room, &bob.say(&room, "First stay").await).await;
        ada.say(&room, "Goodbye").await;
        ada.leave(&room).await;
        has_membership(&bob, &room, &ada, "leave").await;
        bob.say(&room, "Between the stays").await;
        bob.set_topic(&room, "Between the stays").await;

        if stays_partial {
            RESYNC.into_iter().for_each(|pattern| gate.hold(pattern));
        }
        ada.join(&room, HUB).await;
        if !stays_partial {
            ada.state(&room).await;
        }
        ada.sees(&room, &bob.say(&room, "Second stay").await).await;
        bob.sees(&room, &ada.say(&room, "I am back").await).await;
        assert_eq!(is_partial(&ada, &room).await, stays_partial);
        rooms.push(room);
    }
    servers.iter_mut().for_each(Server::kill);
    Memory { ada: login_of(&ada), bob: login_of(&bob), rooms }
}

async fn check(_: &World, [home, hub]: &mut [Server; 2], _: &[Gate; 2], memory: Memory) {
    tokio::join!(home.start(), hub.start());
    let (ada, bob) = (user_of(home, memory.ada), user_of(hub, memory.bob));
    for room in &memory.rooms {
        assert_eq!(ada.state(room).await, bob.state(room).await);
        bob.sees(room, &ada.say(room, "Upgraded").await).await;
        let expected = ["First stay", "Goodbye", "Second stay", "I am back", "Upgraded"];
        assert_eq!(ada.history(room).await, expected);
    }
}

#[tokio::test]
async fn rooms_that_an_older_build_rejoined_on_sqlite_keep_both_stays() {
    upgrade_pair("sqlite-rejoined", World::on_sqlite, live, check).await;
}

#[tokio::test]
async fn rooms_that_an_older_build_rejoined_on_postgresql_keep_both_stays() {
    upgrade_pair("postgresql-rejoined", World::on_postgres, live, check).await;
}
