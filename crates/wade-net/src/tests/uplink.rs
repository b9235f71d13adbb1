//! Pushing to many peers over one link, on virtual time.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use http::{Method, Request, Response};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use ruma::{OwnedServerName, ServerName};
use tokio::time::{self, Instant};
use wade_graph::Identity;

use crate::{HEAD_BYTES, Limits, Network, Settings, Stream, Transport};

const ROUND_TRIP: Duration = Duration::from_millis(80);
const BODY_BYTES: usize = 10_000;
/// The bytes a second that we would send if nothing held us back.
const EAGER: u32 = 10_000_000;

/// A link with a queue of any length, and the peers behind it.
#[derive(Clone, Debug)]
struct Line {
    bytes_per_second: u32,
    free: Arc<Mutex<Instant>>,
    began: Instant,
    /// How long a peer takes over a request, so long after the beginning.
    work: fn(&ServerName, &Method, Duration) -> Duration,
}

impl Network for Line {
    fn connect(&self, server: &ServerName) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let ((ours, theirs), line, server) =
            (tokio::io::duplex(1 << 16), self.clone(), server.to_owned());
        let answer = service_fn(move |request: Request<Incoming>| {
            let bytes = HEAD_BYTES + if request.method() == Method::PUT { BODY_BYTES } else { 0 };
            let mut free = line.free.lock();
            *free = Instant::now().max(*free) + time_for(bytes, line.bytes_per_second);
            let work = (line.work)(&server, request.method(), line.began.elapsed());
            let answered = *free + ROUND_TRIP + work;
            async move {
                http_body_util::BodyExt::collect(request.into_body()).await.ok();
                time::sleep_until(answered).await;
                Ok::<_, Infallible>(Response::new("{}".to_owned()))
            }
        });
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(theirs), answer));
        async { Ok(Box::new(ours) as _) }.boxed()
    }
}

fn time_for(bytes: usize, bytes_per_second: u32) -> Duration {
    Duration::from_secs(bytes as u64) / bytes_per_second
}

impl Line {
    fn new(bytes_per_second: u32, work: fn(&ServerName, &Method, Duration) -> Duration) -> Self {
        Self {
            bytes_per_second,
            free: Arc::new(Instant::now().into()),
            began: Instant::now(),
            work,
        }
    }

    fn transport(&self) -> Transport {
        let us = Identity::from_seed("us.example".try_into().unwrap(), "1".into(), &[1; 32]);
        let settings = Settings { network: Some(Arc::new(self.clone())), ..Settings::default() };
        Transport::new(us.into(), settings).unwrap()
    }

    /// Pushes `demand` bytes a second to so many `peers`, if the pace allows. Gives the bytes a second of
    /// the second half of that time, and its longest queue.
    async fn push(
        &self,
        transport: &Transport,
        (demand, peers): (u32, usize),
        seconds: u64,
    ) -> (usize, Duration) {
        let began = Instant::now();
        let (mut sent, mut queue, mut next) = (0, Duration::ZERO, began);
        for number in (0..peers).cycle().take_while(|_| began.elapsed().as_secs() < seconds) {
            let (peer, sender) =
                (OwnedServerName::try_from(format!("{number}.example")), transport.clone());
            tokio::spawn(async move {
                let body = Bytes::from(vec![b' '; BODY_BYTES]);
                sender.put_canonical(&peer.unwrap(), "/send", body, Limits::up_to(100)).await
            });
            let wait = transport.uplink().book_push(HEAD_BYTES + BODY_BYTES);
            next = (next + time_for(BODY_BYTES, demand)).max(Instant::now() + wait);
            time::sleep_until(next).await;
            if began.elapsed().as_secs() >= seconds / 2 {
                (sent, queue) = (sent + BODY_BYTES, queue.max(*self.free.lock() - Instant::now()));
            }
        }
        (sent / (seconds as usize / 2), queue)
    }

    async fn push_for(self, seconds: u64) -> (usize, Duration) {
        self.push(&self.transport(), (EAGER, 100), seconds).await
    }
}

#[tokio::test(start_paused = true)]
async fn pushes_fill_a_slow_link_and_leave_its_queue_short() {
    let (rate, queue) = Line::new(2_250_000, |_, _, _| Duration::ZERO).push_for(60).await;
    assert!(rate > 1_800_000 && queue < Duration::from_millis(400), "{rate} B/s behind {queue:?}");
}

/// As when all of them wait for the key of a newcomer on a slow line.
#[tokio::test(start_paused = true)]
async fn peers_that_answer_ever_later_do_not_pass_for_a_slow_link() {
    let work = |peer: &ServerName, method: &Method, elapsed: Duration| {
        let is_slow = method == Method::PUT || ["0.example", "1.example"].contains(&peer.as_str());
        if is_slow { elapsed / 2 } else { Duration::ZERO }
    };
    let (rate, _) = Line::new(2 * EAGER, work).push_for(4).await;
    assert!(rate > 9_900_000, "{rate} B/s");
}

/// As in a storm, when every machine is short of a core.
#[tokio::test(start_paused = true)]
async fn a_burst_is_not_held_back_though_all_peers_have_long_been_slow() {
    let steady = |_: &ServerName, _: &Method, elapsed: Duration| {
        Duration::from_millis(if elapsed.as_secs() < 2 { 0 } else { 200 })
    };
    let uneven = |_: &ServerName, _: &Method, elapsed: Duration| {
        let step = elapsed.saturating_sub(Duration::from_secs(2)).as_millis() / 300;
        Duration::from_millis([0, 60, 150, 300, 120, 250, 90, 200][step as usize % 8])
    };
    let works: [fn(&ServerName, &Method, Duration) -> Duration; 2] = [steady, uneven];
    for work in works {
        let line = Line::new(2 * EAGER, work);
        let transport = line.transport();
        line.push(&transport, (400_000, 100), 8).await;
        let (rate, _) = line.push(&transport, (EAGER, 1000), 4).await;
        assert!(rate > 7_000_000, "{rate} B/s");
    }
}

#[tokio::test(start_paused = true)]
async fn peers_that_have_become_slow_are_no_longer_probed() {
    let work = |peer: &ServerName, _: &Method, elapsed: Duration| {
        let is_slow = elapsed.as_secs() >= 2 && ["0.example", "1.example"].contains(&peer.as_str());
        Duration::from_secs(if is_slow { 9 } else { 0 })
    };
    let line = Line::new(2_250_000, work);
    let transport = line.transport();
    line.push(&transport, (400_000, 4), 2).await;
    line.push(&transport, (400_000, 100), 4).await;
    let (rate, queue) = line.push(&transport, (EAGER, 1000), 20).await;
    assert!(rate > 1_800_000 && queue < Duration::from_millis(400), "{rate} B/s behind {queue:?}");
}

#[tokio::test(start_paused = true)]
async fn no_caller_waits_long_however_slow_the_link() {
    let line = Line::new(250_000, |_, _, _| Duration::ZERO);
    let transport = line.transport();
    line.push(&transport, (400_000, 100), 20).await;

    let began = Instant::now();
    join_all((0..256).map(|_| transport.uplink().admit_caller())).await;

    let took = began.elapsed();
    assert!(Duration::from_millis(500) < took && took < Duration::from_millis(1100), "{took:?}");
}
