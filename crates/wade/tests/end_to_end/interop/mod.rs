//! Wade and Synapse in one room, used through matrix-js-sdk and matrix-nio.
//!
//! Every story is told in both directions and in each room version, with both libraries on both
//! servers. They need what `cargo xtask interop` installs, so a plain `cargo test` skips them.

mod acme;
mod delegates;
mod email;
mod encryption;
mod ephemeral;
mod further_joins;
mod heisenbridge;
mod hydrogen;
mod large_states;
mod leaving_synapse;
mod media;
mod odd_events;
mod old_events;
mod pebble;
mod person;
mod policy_servers;
mod private_rooms;
mod rejoins;
mod repair;
mod restricted_joins;
mod single_sign_on;
mod sliding_sync;
mod status_page;
mod sticky;
mod stories;
mod synadm;
mod synapse;

use std::path::{Path, PathBuf};

use self::{
    person::{Library, Person},
    synapse::Synapse,
};
use crate::harness::{Gate, Server, User, World, eventually};

macro_rules! in_every_setting {
    ($($story:ident),* $(,)?) => {$(
        mod $story {
            in_every_setting!(@ $story,
                on_synapse_v10: Synapse "10", on_synapse_v11: Synapse "11", on_synapse_v12: Synapse "12",
                on_wade_v10: Wade "10", on_wade_v11: Wade "11", on_wade_v12: Wade "12");
        }
    )*};
    (@ $story:ident, $($test:ident: $host:ident $version:literal),*) => {$(
        #[tokio::test]
        #[ignore = "run by `cargo xtask interop`"]
        async fn $test() {
            super::stories::$story(super::Stage::new(super::Host::$host, $version).await).await;
        }
    )*};
}

in_every_setting!(
    guests_join_with_partial_state,
    membership_and_moderation_cross_servers,
    a_split_room_resolves_alike
);

/// The server on which the rooms are created.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Host {
    Synapse,
    Wade,
}

/// Two servers with two people each.
struct Stage {
    host: Host,
    version: &'static str,
    host_gate: Gate,
    guests_gate: Gate,
    owner: Person,
    regular: Person,
    guest: Person,
    second_guest: Person,
    _servers: (Server, Synapse),
}

impl Stage {
    async fn new(host: Host, version: &'static str) -> Self {
        let world = World::new();
        let ((wade, wade_gate), (synapse, synapse_gate)) =
            tokio::join!(world.gated_wade(), Synapse::start(&world));
        let (home, away, host_gate, guests_gate) = match host {
            Host::Synapse => (synapse.client(), wade.client(), synapse_gate, wade_gate),
            Host::Wade => (wade.client(), synapse.client(), wade_gate, synapse_gate),
        };
        // So that each library plays each part in some version.
        let (one, other) = match version {
            "11" => (Library::Nio, Library::JsSdk),
            _ => (Library::JsSdk, Library::Nio),
        };
        let (owner, regular, guest, second_guest) = tokio::join!(
            Person::new(&world, home.clone(), "olive", one),
            Person::new(&world, home, "reg", other),
            Person::new(&world, away.clone(), "gus", one),
            Person::new(&world, away, "gwen", other),
        );
        let _servers = (wade, synapse);
        Self {
            host,
            version,
            host_gate,
            guests_gate,
            owner,
            regular,
            guest,
            second_guest,
            _servers,
        }
    }

    fn alias(&self, name: &str) -> String {
        format!("#{name}:{}", self.host_gate.address())
    }

    /// Each person speaks, and each reads what all four said.
    async fn everyone_talks(&mut self, room: &str, about: &str) {
        let mut people =
            [&mut self.guest, &mut self.second_guest, &mut self.regular, &mut self.owner];
        let texts = people.each_ref().map(|person| format!("{} on {about}", person.id()));
        for (person, text) in people.iter_mut().zip(&texts) {
            person.says(room, text).await;
        }
        for person in people {
            for text in &texts {
                person.reads(room, text).await;
            }
        }
    }
}

/// Waits until two users' servers list exactly the same events as the room's state.
async fn agree_on_state(room: &str, one: &User, other: &User) {
    eventually("both servers report the same state", async || {
        (one.state(room).await == other.state(room).await).then_some(())
    })
    .await;
}

fn installed(path: &str) -> PathBuf {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join("interop").join(path);
    assert!(path.exists(), "{} is missing: run `cargo xtask interop`", path.display());
    path
}
