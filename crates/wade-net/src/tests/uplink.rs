//! Pushing to many peers over one link, on virtual time.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{FutureExt, future::BoxFuture};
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

    /// Pushes for so many seconds. Gives the bytes a second of the second half, and its longest queue.
    async fn push_for(self, seconds: u64) -> (usize, Duration) {
        let us = Identity::from_seed("us.example".try_into().unwrap(), "1".into(), &[1; 32]);
        let settings = Settings { network: Some(Arc::new(self.clone())), ..Settings::default() };
        let transport = Transport::new(us.into(), settings).unwrap();
        let (mut sent, mut queue, mut next) = (0, Duration::ZERO, self.began);
        for number in (0..100).cycle().take_while(|_| self.began.elapsed().as_secs() < seconds) {
            let (peer, sender) =
                (OwnedServerName::try_from(format!("{number}.example")), transport.clone());
            tokio::spawn(async move {
                let body = Bytes::from(vec![b' '; BODY_BYTES]);
                sender.put_canonical(&peer.unwrap(), "/send", body, Limits::up_to(100)).await
            });
            let wait = transport.uplink().book_push(HEAD_BYTES + BODY_BYTES);
            next = (next + time_for(BODY_BYTES, EAGER)).max(Instant::now() + wait);
            time::sleep_until(next).await;
            if self.began.elapsed().as_secs() >= seconds / 2 {
                (sent, queue) = (sent + BODY_BYTES, queue.max(*self.free.lock() - Instant::now()));
            }
        }
        (sent / (seconds as usize / 2), queue)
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
