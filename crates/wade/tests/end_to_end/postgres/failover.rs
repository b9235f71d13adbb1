//! Two processes of one server, of which the active one is lost under load.

use std::{
    collections::BTreeSet,
    env,
    os::unix::fs::DirEntryExt,
    time::{Duration, Instant},
};

use rustix::process::Signal;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::{
    proxy::{Fault, Proxy},
    traffic::Traffic,
};
use crate::{
    harness::{Server, User, World, eventually, in_time},
    media::{download, upload},
};

/// From losing the active process to the next acknowledged message.
const FAILOVER_LIMIT: Duration = Duration::from_secs(5);
/// Set where these tests run among the scenarios, under a load that is the same each time.
const IS_TIMED: &str = "TIME_FAILOVERS";

struct Pair {
    active: Server,
    /// Between the active process and the database.
    proxy: Proxy,
    standby: Server,
    ada: User,
    room: String,
}

impl Pair {
    async fn new(world: &World) -> (Self, Traffic) {
        let mut active = Server::new(world);
        let mut standby = active.second_process();
        let proxy = Proxy::insert(&mut active).await;
        active.start().await;
        standby.start_as_standby().await;
        let ada = active.user("ada").await;
        let room = ada.create_public_room().await;
        let addresses = vec![active.client().address(), standby.client().address()];
        let traffic = Traffic::new(addresses, &ada, &room);
        (Self { active, proxy, standby, ada, room }, traffic)
    }

    /// Returns once the standby has acknowledged a message with this text.
    async fn fails_over(&self, text: &str) {
        let began = Instant::now();
        Traffic::new(vec![self.standby.client().address()], &self.ada, &self.room).say(text).await;
        println!("{text}: failed over in {:?}", began.elapsed());
        if env::var_os(IS_TIMED).is_some() {
            assert!(began.elapsed() < FAILOVER_LIMIT, "it took {:?}", began.elapsed());
        }
    }
}

#[tokio::test]
async fn a_standby_takes_over_from_a_killed_process_with_the_same_key_and_loses_nothing() {
    let (mut pair, traffic) = Pair::new(&World::on_postgres()).await;
    let faults = async {
        for round in 0..2 {
            pair.active.kill();
            pair.fails_over(&format!("killed-{round}")).await;
            pair.active.start_as_standby().await;
            std::mem::swap(&mut pair.active, &mut pair.standby);
            traffic.flows().await;
        }
    };
    let shown = traffic.during(faults).await;

    assert_eq!(pair.ada.history(&pair.room).await, shown);
    let key = |server: &Server| std::fs::read(server.data_dir().join("signing.key")).unwrap();
    assert_eq!(key(&pair.active), key(&pair.standby));
}

#[tokio::test]
async fn a_paused_process_neither_writes_nor_answers_when_it_wakes_and_can_take_over_again() {
    let (mut pair, traffic) = Pair::new(&World::on_postgres()).await;
    let faults = async {
        pair.active.signal(Signal::STOP);
        pair.fails_over("paused").await;
        // These wait in the kernel, and are the first thing that the process sees on waking.
        let (room, token) = (&pair.room, &pair.ada.token);
        let mut requests = Vec::new();
        for request in [
            format!("PUT /_matrix/client/v3/rooms/{room}/send/m.room.message/stale"),
            "GET /_matrix/client/v3/sync".to_owned(),
            "GET /_wade/ready".to_owned(),
        ] {
            let mut stream = TcpStream::connect(pair.ada.address()).await.unwrap();
            let request = format!(
                "{request} HTTP/1.1\r\nHost: wade\r\nAuthorization: Bearer {token}\r\n\
                 Connection: close\r\nContent-Length: 16\r\n\r\n{{\"body\":\"stale\"}}"
            );
            stream.write_all(request.as_bytes()).await.unwrap();
            requests.push(stream);
        }
        pair.active.signal(Signal::CONT);
        for mut stream in requests {
            let mut answer = String::new();
            _ = in_time("the request ends", stream.read_to_string(&mut answer)).await;
            assert!(answer.is_empty() || answer.starts_with("HTTP/1.1 503"), "{answer}");
        }

        pair.active.logs("standing by").await;
        assert!(pair.standby.stop().await.success());
        std::mem::swap(&mut pair.active, &mut pair.standby);
        pair.fails_over("stopped").await;
    };
    let shown = traffic.during(faults).await;

    assert!(!shown.contains(&"stale".to_owned()));
    assert_eq!(pair.ada.history(&pair.room).await, shown);
}

#[tokio::test]
async fn a_process_that_is_cut_off_from_the_database_stops_answering_before_the_standby_starts() {
    let (pair, traffic) = Pair::new(&World::on_postgres()).await;
    let faults = async {
        pair.proxy.set(Fault::Silence);
        pair.fails_over("cut-off").await;
        // This needs no database, so only the lease can keep the process from answering.
        let (client, sync) = (pair.active.client(), pair.ada.get("/sync"));
        let (versions, sync) = tokio::join!(client.get("/_matrix/client/versions"), sync);
        assert_eq!((versions.status, sync.status), (503, 503));

        pair.proxy.set(Fault::None);
        pair.active.logs("standing by").await;
    };
    traffic.during(faults).await;
}

#[tokio::test]
async fn a_standby_delivers_what_the_killed_process_still_owed_to_a_peer() {
    let world = World::on_postgres();
    let ((mut pair, _), mut peer) = tokio::join!(Pair::new(&world), world.wade());
    let bob = peer.user("bob").await;
    bob.join(&pair.room, pair.active.name()).await;
    bob.state(&pair.room).await;
    peer.stop().await;
    let owed = pair.ada.say(&pair.room, "Owed").await;

    // Peers know only the first process's address, so the event can only arrive by being pushed.
    pair.active.kill();
    peer.start().await;
    let is_ready = async || pair.standby.client().is_ready().await.then_some(());
    eventually("the standby has taken over", is_ready).await;
    bob.sees(&pair.room, &owed).await;
}

#[tokio::test]
async fn a_standby_serves_the_media_that_the_killed_process_accepted() {
    let world = World::on_postgres();
    let mut active = Server::new(&world);
    let mut standby = active.second_process();
    let shared = world.folder("media");
    active.set("media.dir", &shared).start().await;
    standby.set("media.dir", &shared).start_as_standby().await;
    let ada = active.user("ada").await;
    let uri = upload(&ada, "notes.txt", "text/plain", b"Soldering").await;

    active.kill();
    let client = standby.client().with_token(&ada.token);
    eventually("the standby has taken over", async || client.is_ready().await.then_some(())).await;
    assert_eq!(download(&client, &uri).await.body(), "Soldering");
}

#[tokio::test]
async fn a_takeover_has_no_file_to_make() {
    let mut active = Server::new(&World::on_postgres());
    active.set("registration.mode", "token");
    let mut standby = active.second_process();
    active.start().await;
    standby.start_as_standby().await;
    let files = || {
        let entries = std::fs::read_dir(standby.data_dir()).unwrap().map(Result::unwrap);
        let files = entries.filter(|it| it.path().is_file());
        BTreeSet::from_iter(files.map(|it| (it.file_name(), it.ino())))
    };
    let before = files();

    active.kill();
    let is_ready = async || standby.client().is_ready().await.then_some(());
    eventually("the standby has taken over", is_ready).await;

    assert_eq!(files(), before);
}
