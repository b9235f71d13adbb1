//! Floods of joins, and guesses at a password.

use serde_json::json;
use wade_limits::strangers;

use super::attacker::names;
use crate::harness::{Dialler, PASSWORD, Puppet, Server, Victim, Wire, World, x_matrix};

/// Joins from the `n`th loopback address, and gives the status of `send_join`.
async fn join_from(victim: &Victim, n: u32, joiner: &Puppet, room: &str) -> u16 {
    let us = victim.server.name();
    let (id, event) = joiner.sign(&joiner.make_join(room, us).await.ok());
    let target = format!("/_matrix/federation/v2/send_join/{room}/{id}?omit_members=true");
    let body = serde_json::from_str(event.get()).unwrap();
    let header = x_matrix(&joiner.identity, us, "PUT", &target, Some(&body));
    let mut wire = Dialler::new(&victim.world, &victim.server).dial(n).await.unwrap();
    wire.request("PUT", &target, &header, event.get()).await;
    wire.answer().await.unwrap().status
}

#[tokio::test]
async fn a_flood_of_joins_is_slowed_by_address_whatever_its_names_and_a_storm_is_not() {
    let victim = Victim::new().await;
    let (flooders, room) = (names(&victim.world, 10).await, &victim.room);
    let flood = async {
        let mut joined = 0;
        while joined < 1000 && join_from(&victim, 1, &flooders[joined % 10], room).await == 200 {
            joined += 1;
        }
        joined
    };
    let joined = victim.withstands(flood).await;
    assert!((strangers::JOINS.quota.each..1000).contains(&joined), "{joined} joins were taken");
    for newcomer in names(&victim.world, 50).await {
        assert_eq!(join_from(&victim, 2, &newcomer, room).await, 200);
    }
}

#[tokio::test]
async fn a_few_addresses_that_keep_guessing_do_not_lock_the_owner_out() {
    let mut server = Server::new(&World::new());
    server.set("limits.rate_limits", true).start().await;
    let ada = server.user("ada").await;
    let log_in = async |n, password| {
        let body = json!({ "type": "m.login.password", "user": "ada", "password": password });
        let mut wire = Wire::plain_from(ada.address(), n).await;
        wire.request("POST", "/_matrix/client/v3/login", "Accept: */*", &body.to_string()).await;
        wire.answer().await.unwrap().status
    };
    let mut refused = 0;
    for n in [1, 2, 3] {
        for _ in 0..12 {
            refused += u32::from(log_in(n, "guess").await == 429);
        }
    }
    assert!(refused > 0);
    assert_eq!([log_in(4, "typo").await, log_in(4, PASSWORD).await], [403, 200]);
}
