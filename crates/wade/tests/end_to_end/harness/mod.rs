//! Real servers on loopback, and users to drive them.
//!
//! ```ignore
//! let world = World::new();
//! let (hub, newcomer) = tokio::join!(world.wade(), world.wade());
//! let (ada, bob) = (hub.user("ada").await, newcomer.user("bob").await);
//!
//! let room = ada.create_room(json!({ "preset": "public_chat" })).await;
//! bob.join(&room, hub.name()).await;
//! ada.sees(&room, &bob.say(&room, "Hello").await).await;
//! ```
//!
//! Everything is killed and deleted on drop. A failing test prints the end of each server's log,
//! and `cargo xtask` keeps the whole logs.

#![allow(dead_code, reason = "a toolbox: each test takes what it needs")]

mod attack;
mod backstage;
mod browser;
mod client;
mod folder;
mod gate;
mod policy_server;
mod port;
mod process;
mod puppet;
mod server;
mod user;
mod wire;
mod world;

use std::time::Duration;

pub(crate) use self::{
    attack::{Victim, metric},
    browser::{Browser, Page, parameter},
    client::{Answer, Client, content, escape, texts},
    gate::Gate,
    policy_server::PolicyServer,
    port::Port,
    process::Process,
    puppet::{Puppet, key_document},
    server::Server,
    user::{PASSWORD, User},
    wire::{Dialler, Wire, x_matrix},
    world::{Speaks, World},
};

/// Turns a hang into a failure. No test should come near it, however busy the machine.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(120);

/// Asks until there is an answer, for what no request can wait on.
pub(crate) async fn eventually<T>(what: &str, mut ask: impl AsyncFnMut() -> Option<T>) -> T {
    let asking = async {
        loop {
            if let Some(answer) = ask().await {
                return answer;
            }
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
    };
    in_time(what, asking).await
}

pub(crate) async fn in_time<T>(what: &str, future: impl Future<Output = T>) -> T {
    let outcome = tokio::time::timeout(TIMEOUT, future).await;
    outcome.unwrap_or_else(|_| panic!("gave up waiting until {what}"))
}
