//! A server under attack, and the honest users who must not notice.
//!
//! ```ignore
//! let victim = Victim::new().await;
//! let outsider = Puppet::new(&victim.world).await;
//! victim.withstands(async { /* the attack */ }).await;
//! ```

use std::{
    thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use tokio::{
    runtime,
    sync::{Mutex, MutexGuard, oneshot},
    time,
};
use tokio_util::sync::CancellationToken;

use super::{Port, Server, User, World, in_time};

const SEND_WITHIN: Duration = Duration::from_secs(1);
const HEAR_WITHIN: Duration = Duration::from_secs(5);
const MAX_GROWTH_MIB: u64 = 200;

/// Leaves the honest users well within their own rate limits.
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(200);

/// An attack takes all the processor time that it can get, which would count against another's victim.
static ONE_AT_A_TIME: Mutex<()> = Mutex::const_new(());

/// Ada's server, which is attacked, and her room, in which Bob has joined her from another server.
pub(crate) struct Victim {
    pub world: World,
    pub server: Server,
    pub ada: User,
    pub room: String,
    pub bobs_server: Server,
    pub bob: User,
    metrics_port: Port,
    _turn: MutexGuard<'static, ()>,
}

/// The longest that the honest users had to wait.
#[derive(Debug, Default)]
struct Waits {
    to_send: Duration,
    to_hear: Duration,
}

impl Victim {
    /// With a room that anyone may join.
    pub(crate) async fn new() -> Self {
        Self::with_room(json!({ "preset": "public_chat" })).await
    }

    /// `options` are those of `/createRoom`. The server's rate limits are on, as they are by default.
    pub(crate) async fn with_room(options: Value) -> Self {
        let _turn = ONE_AT_A_TIME.lock().await;
        let (world, metrics_port) = (World::new(), Port::reserve());
        let mut server = Server::new(&world);
        server.set("log", "info").set("limits.rate_limits", true);
        server.set("metrics.listen", metrics_port.address());
        let (server, bobs_server) = tokio::join!(server.started(), world.wade());
        let (ada, bob) = tokio::join!(server.user("ada"), bobs_server.user("bob"));
        let room = ada.create_room(options).await;
        ada.act(&room, "invite", &bob).await.ok();
        bob.join(&room, server.name()).await;
        ada.sees(&room, &bob.say(&room, "Hello").await).await;
        Self { world, server, ada, room, bobs_server, bob, metrics_port, _turn }
    }

    /// Runs `attack` while Ada and Bob talk, and fails if either of them waits too long or the
    /// server's memory grows too far. Whatever `attack` returns, such as connections that it has
    /// left open, is kept until they have spoken once more.
    pub(crate) async fn withstands<T>(&self, attack: impl Future<Output = T>) -> T {
        let (before, is_over) = (self.server.memory_mib(), CancellationToken::new());
        let talk = converse(self.ada.clone(), self.bob.clone(), self.room.clone(), is_over.clone());
        // A thread of their own, so that an attacker who is busy signing does not hold them up.
        let (report, waits) = oneshot::channel();
        thread::spawn(move || {
            let runtime = runtime::Builder::new_current_thread().enable_all().build().unwrap();
            report.send(runtime.block_on(talk)).ok();
        });

        let outcome = {
            let _ends_the_talk = is_over.drop_guard();
            attack.await
        };
        let waits: Waits = waits.await.expect("an honest user's request failed");
        let growth = self.server.peak_memory_mib().saturating_sub(before);
        println!("under attack: {waits:.0?}, and memory grew by {growth} MiB");
        assert!(growth < MAX_GROWTH_MIB, "memory grew by {growth} MiB");
        assert!(waits.to_send < SEND_WITHIN && waits.to_hear < HEAR_WITHIN, "{waits:?}");
        outcome
    }

    /// The value of one line of the server's metrics, or 0 if there is none.
    pub(crate) async fn metric(&self, name_and_labels: &str) -> f64 {
        metric(&self.metrics_port, name_and_labels).await
    }

    /// How often the limit of that name has refused or revoked something.
    pub(crate) async fn refusals(&self, limit: &str) -> f64 {
        self.metric(&format!("wade_limit_refusals_total{{limit=\"{limit}\"}}")).await
    }
}

/// Goes on until a whole round has passed after the attack's end.
async fn converse(ada: User, bob: User, room: String, is_over: CancellationToken) -> Waits {
    let (mut waits, mut is_last) = (Waits::default(), false);
    let mut tokens = [bob.token_now().await, ada.token_now().await];
    while !is_last {
        is_last = is_over.is_cancelled();
        for ((speaker, listener), token) in [(&ada, &bob), (&bob, &ada)].iter().zip(&mut tokens) {
            let started = Instant::now();
            let id = speaker.say(&room, "Still here").await;
            waits.to_send = waits.to_send.max(started.elapsed());
            in_time("an honest message is heard", hear(listener, &room, &id, token)).await;
            waits.to_hear = waits.to_hear.max(started.elapsed());
        }
        is_over.run_until_cancelled(time::sleep(PAUSE_BETWEEN_ROUNDS)).await;
    }
    waits
}

async fn hear(listener: &User, room: &str, id: &str, token: &mut String) {
    loop {
        let sync = listener.sync(Some(token)).await;
        *token = sync["next_batch"].as_str().unwrap().to_owned();
        let timeline = &sync["rooms"]["join"][room]["timeline"];
        let mut events = timeline["events"].as_array().into_iter().flatten();
        // In a flood of messages it may have been in the part of the timeline that was left out.
        if events.any(|event| event["event_id"] == id)
            || timeline["limited"] == true && listener.event(room, id).await.status == 200
        {
            return;
        }
    }
}

/// The value of one line of the metrics at `port`, or 0 if there is none.
pub(crate) async fn metric(port: &Port, name_and_labels: &str) -> f64 {
    let mut wire = super::Wire::plain(port.address()).await;
    wire.send_head("GET", "/metrics", &["Connection: close"]).await;
    let text = wire.read_to_end().await;
    let value = text.lines().find_map(|line| line.strip_prefix(name_and_labels));
    value.map_or(0.0, |value| value.trim().parse().unwrap())
}
