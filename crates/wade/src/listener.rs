//! Accepts connections and serves HTTP on them until the server stops.

mod dropped;

use std::{
    convert::Infallible,
    io::ErrorKind,
    net::SocketAddr,
    os::fd::AsFd,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{self, Poll},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use axum::{
    Router,
    body::Body,
    response::{IntoResponse, Response},
};
use futures_util::{FutureExt, StreamExt, future::OptionFuture};
use http::{StatusCode, header::CONTENT_TYPE};
use hyper::{body::Incoming, rt, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use ruma::api::error::ErrorCode;
use tokio::{
    io::{self, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    time::{Instant, sleep, timeout, timeout_at},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use tower::ServiceExt;
use wade_http::{Connections, MatrixError};
use wade_limits::sizes;
use wade_net::Uplink;
use wade_tasks::{Side, give_way, may_give_way, shake_hands, spawn};

use self::dropped::{CROWDED_OUT, SLOW_HANDSHAKE};

/// Enough for every server of a large room to reconnect at once.
const BACKLOG: u32 = 4096;
/// While so many callers wait for our side of their handshakes, the rest stay in that backlog. Here they would
/// overdraw the strangers' connections, and be closed unanswered (journal/starved-servers.md).
const WAITING_FOR_US: usize = 256;
/// The time for which we keep a caller waiting does not count.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// This also ends idle connections. It is longer than peers keep theirs, so that they hang up
/// first and never write a request into a connection that we are closing.
const HEADER_TIMEOUT: Duration = Duration::from_secs(330);
/// Thousands of peers keep a connection open in a large room, and hyper's buffers are two thirds of what
/// one holds. So it gives them up with each answer, unless its requests come more often than this
/// (journal/what-a-pushed-event-costs.md).
const BUFFERS_KEPT_FOR: Duration = Duration::from_secs(2);
/// The bytes of a request's head, with a browser's headers and a filter.
const USUAL_HEAD: usize = 2048;
const PAUSE_AFTER_ACCEPT_ERROR: Duration = Duration::from_millis(100);
/// How long requests that change something may run on once the server is stopping.
const GRACE: Duration = Duration::from_secs(3);

pub(crate) struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
    uplink: Option<Uplink>,
}

impl Listener {
    pub(crate) fn bind(address: SocketAddr, tls: Option<TlsAcceptor>) -> Result<Self> {
        let listen = || {
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(BACKLOG)
        };
        let socket = listen().map_err(|error| match error.kind() {
            ErrorKind::PermissionDenied => anyhow!("a port below 1024 needs CAP_NET_BIND_SERVICE"),
            _ => error.into(),
        });
        let socket = socket.with_context(|| format!("cannot listen on {address}"))?;
        Ok(Self { socket, tls, uplink: None })
    }

    /// Has handshakes wait for room on `uplink`.
    pub(crate) fn paced_by(self, uplink: Uplink) -> Self {
        Self { uplink: Some(uplink), ..self }
    }

    /// Another handle on the same socket, which stays open until both are gone.
    pub(crate) fn duplicate(&self) -> Result<Self> {
        let socket = TcpListener::from_std(self.socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(Self { socket, tls: self.tls.clone(), uplink: self.uplink.clone() })
    }

    pub(crate) fn url(&self) -> Result<String> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        Ok(format!("{scheme}://{}", self.socket.local_addr()?))
    }

    /// Returns once `stop` has fired and the connections have ended or had their grace.
    pub(crate) async fn serve(self, router: Router, budgets: Connections, stop: CancellationToken) {
        let (connections, line) = (TaskTracker::new(), Arc::new(Semaphore::new(WAITING_FOR_US)));
        let accept = async || {
            drop(line.acquire().await);
            self.socket.accept().await
        };
        while let Some(accepted) = stop.run_until_cancelled(accept()).await {
            match accepted {
                Ok((stream, remote)) => {
                    let (router, stop) = (router.clone(), stop.child_token());
                    let connection = Connection::new(remote, &budgets, router, stop);
                    let (tls, uplink) = (self.tls.clone(), self.uplink.clone());
                    let serve = connection.open(stream, tls, uplink, line.clone());
                    spawn(connections.track_future(may_give_way(false, serve)));
                }
                // Most likely out of files, which passes as connections end.
                Err(error) => {
                    tracing::warn!("cannot accept a connection: {error}");
                    sleep(PAUSE_AFTER_ACCEPT_ERROR).await;
                }
            }
        }
        drop(self.socket);
        connections.close();
        if timeout(GRACE, connections.wait()).await.is_err() {
            tracing::info!("cutting {} connections that are still busy", connections.len());
        }
    }
}

pub(crate) struct Connection {
    remote: SocketAddr,
    account: wade_http::Connection,
    router: Router,
    stop: CancellationToken,
    has_been_answered: AtomicBool,
}

impl Connection {
    pub(crate) fn new(
        remote: SocketAddr,
        budgets: &Connections,
        router: Router,
        stop: CancellationToken,
    ) -> Self {
        let account = budgets.open(remote.ip());
        Self { remote, account, router, stop, has_been_answered: false.into() }
    }

    async fn open(
        self,
        stream: TcpStream,
        tls: Option<TlsAcceptor>,
        uplink: Option<Uplink>,
        line: Arc<Semaphore>,
    ) {
        let serve = async {
            stream.set_nodelay(true)?;
            let Some(tls) = tls else { return self.serve(stream).await };
            let handshake = async {
                let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
                timeout_at(deadline, stream.readable()).await??;
                let time_left = deadline - Instant::now();
                // A flood from a few addresses must not keep the others in the backlog.
                let place = self.account.is_one_of_few().then(|| line.acquire_owned());
                let place = OptionFuture::from(place).await;
                if let Some(uplink) = &uplink {
                    uplink.admit_caller().await;
                }
                let buffer = Some(sizes::REQUEST_HEAD);
                let accept = async move {
                    drop(place);
                    let accept =
                        tls.accept_with(stream, |session| session.set_buffer_limit(buffer));
                    accept.await.map(Box::new)
                };
                let stream = timeout(time_left, shake_hands(Side::Server, accept)).await;
                anyhow::Ok(stream.inspect_err(|_| SLOW_HANDSHAKE.note(self.remote))??)
            };
            match self.stop.run_until_cancelled(handshake).await {
                Some(stream) => self.serve(stream?).await,
                None => Ok(()),
            }
        };
        let outcome = tokio::select! {
            biased;
            () = self.account.revoked() => {
                if !self.has_been_answered.load(Relaxed) {
                    CROWDED_OUT.note(self.remote);
                }
                Err(anyhow!("it was closed to make room for others"))
            }
            outcome = serve => outcome,
        };
        if let Err(error) = outcome {
            tracing::debug!(remote = %self.remote, "a connection ended: {error}");
        }
    }

    pub(crate) async fn serve(&self, stream: impl AsyncRead + AsyncWrite + Unpin) -> Result<()> {
        let (mut reader, mut writer) = io::split(stream);
        let (mut begun, mut head_within, mut last_answer) = (Vec::new(), Duration::ZERO, None);
        loop {
            if begun.is_empty() {
                let next = async {
                    writer.flush().await?;
                    reader.read_buf(&mut begun).await
                };
                match self.stop.run_until_cancelled(timeout(HEADER_TIMEOUT, next)).await {
                    None | Some(Ok(Ok(0))) => return Ok(writer.shutdown().await?),
                    Some(read) => _ = read??,
                }
                // hyper doubles its buffer if a head comes in two parts, and a long poll would keep that.
                if begun.len() == begun.capacity() {
                    begun.reserve(USUAL_HEAD);
                    reader.read_buf(&mut begun).now_or_never().transpose()?;
                    begun.shrink_to_fit();
                }
                let is_busy = last_answer.is_some_and(|at| Instant::now() < at + BUFFERS_KEPT_FOR);
                head_within = if is_busy { BUFFERS_KEPT_FOR } else { Duration::ZERO };
            } else {
                head_within = if head_within.is_zero() { BUFFERS_KEPT_FOR } else { HEADER_TIMEOUT };
            }
            let stream = io::join(begun.as_slice().chain(&mut reader), &mut writer);
            let Some(part) = Box::pin(self.serve_until_idle(stream, head_within)).await? else {
                return Ok(());
            };
            ensure!(head_within < HEADER_TIMEOUT, "no request came in time");
            (begun, last_answer) = (part, Some(Instant::now()));
        }
    }

    /// Answers requests until the connection ends, or until one's head has not come `within` that
    /// time. It then gives as much of that head as has come.
    async fn serve_until_idle(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        within: Duration,
    ) -> Result<Option<Vec<u8>>> {
        let mut builder = http1::Builder::new();
        let builder = match within {
            Duration::ZERO => builder.timer(Elapsed),
            _ => builder.timer(TokioTimer::new()),
        };
        let mut connection = builder
            .header_read_timeout(within)
            .max_buf_size(sizes::REQUEST_HEAD)
            .serve_connection(TokioIo::new(stream), service_fn(|request| self.answer(request)));
        match self.stop.run_until_cancelled(&mut connection).await {
            Some(Err(error)) if error.is_timeout() => {
                return Ok(Some(connection.into_parts().read_buf.to_vec()));
            }
            Some(ended) => ended?,
            None => {
                Pin::new(&mut connection).graceful_shutdown();
                connection.await?;
            }
        }
        Ok(None)
    }

    async fn answer(&self, mut request: http::Request<Incoming>) -> Result<Response, Infallible> {
        // That is for each request's handler to choose.
        give_way(false);
        request.extensions_mut().insert(self.account.clone());
        // A long poll changes nothing, so there is no need to let it finish.
        let interruptible = wade_http::is_read_only(request.method(), request.uri().path());
        tokio::select! {
            biased;
            response = self.router.clone().oneshot(request) => {
                self.has_been_answered.store(true, Relaxed);
                response.map(|it| self.until_stopped(it))
            }
            () = self.stop.cancelled(), if interruptible => {
                let status = StatusCode::SERVICE_UNAVAILABLE;
                Ok(MatrixError::new(status, ErrorCode::Unknown, "The server is stopping").into_response())
            }
        }
    }

    /// An answer that never ends would use up the grace of every stop.
    fn until_stopped(&self, response: Response) -> Response {
        if response.headers().get(CONTENT_TYPE).is_none_or(|kind| kind != "text/event-stream") {
            return response;
        }
        let stopped = self.stop.clone().cancelled_owned();
        response.map(|body| Body::from_stream(body.into_data_stream().take_until(stopped)))
    }
}

/// A timer whose every wait is over at once. Tokio's would wake the task again a millisecond later.
struct Elapsed;

impl rt::Timer for Elapsed {
    fn sleep(&self, _: Duration) -> Pin<Box<dyn rt::Sleep>> {
        Box::pin(Self)
    }

    fn sleep_until(&self, _: std::time::Instant) -> Pin<Box<dyn rt::Sleep>> {
        Box::pin(Self)
    }
}

impl rt::Sleep for Elapsed {}

impl Future for Elapsed {
    type Output = ();

    fn poll(self: Pin<&mut Self>, _: &mut task::Context<'_>) -> Poll<()> {
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;

    use super::*;

    const REQUEST: &[u8] = b"GET / HTTP/1.1\r\nhost: wade\r\n\r\n";
    const LAST: &[u8] = b"GET / HTTP/1.1\r\nhost: wade\r\nconnection: close\r\n\r\n";

    /// Sends two pieces with a pause between them, and counts the answers.
    async fn answers_to(first: &[u8], second: &[u8]) -> usize {
        let router = Router::new().route("/", get(async || "hello"));
        let (budgets, stop) = (Connections::new(Vec::new()), CancellationToken::new());
        let connection = Connection::new(([127, 0, 0, 1], 1).into(), &budgets, router, stop);
        let ((mut client, server), mut answers) = (io::duplex(4096), String::new());
        let ask = async {
            client.write_all(first).await.unwrap();
            sleep(BUFFERS_KEPT_FOR * 5 / 4).await;
            client.write_all(second).await.unwrap();
            client.read_to_string(&mut answers).await.unwrap();
        };
        _ = tokio::join!(connection.serve(server), ask);
        answers.matches("hello").count()
    }

    #[tokio::test]
    async fn a_connection_loses_no_request_when_it_gives_up_its_buffers() {
        let (three, (start, end)) = ([REQUEST, REQUEST, LAST].concat(), LAST.split_at(9));
        let one_and_a_part = [REQUEST, start].concat();
        let counts = tokio::join!(answers_to(REQUEST, &three), answers_to(&one_and_a_part, end));
        assert_eq!(counts, (4, 2));
    }
}
