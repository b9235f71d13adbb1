//! Accepts connections and serves HTTP on them until the server stops.

use std::{
    convert::Infallible, io::ErrorKind, net::SocketAddr, os::fd::AsFd, pin::pin, time::Duration,
};

use anyhow::{Context, Result, anyhow};
use axum::{
    Router,
    body::Body,
    response::{IntoResponse, Response},
};
use futures_util::StreamExt;
use http::{StatusCode, header::CONTENT_TYPE};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use ruma::api::error::ErrorCode;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use tower::ServiceExt;
use wade_http::{Connections, MatrixError};
use wade_limits::sizes;

use crate::handshake_limiter::HandshakeLimiter;

/// Enough for every server of a large room to reconnect at once.
const BACKLOG: u32 = 4096;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// This also ends idle connections. It is longer than peers keep theirs, so that they hang up
/// first and never write a request into a connection that we are closing.
const HEADER_TIMEOUT: Duration = Duration::from_secs(330);
const PAUSE_AFTER_ACCEPT_ERROR: Duration = Duration::from_millis(100);
/// How long requests that change something may run on once the server is stopping.
const GRACE: Duration = Duration::from_secs(3);

pub(crate) struct Listener {
    socket: TcpListener,
    tls: Option<TlsAcceptor>,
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
        Ok(Self { socket: socket.with_context(|| format!("cannot listen on {address}"))?, tls })
    }

    /// Another handle on the same socket, which stays open until both are gone.
    pub(crate) fn duplicate(&self) -> Result<Self> {
        let socket = TcpListener::from_std(self.socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(Self { socket, tls: self.tls.clone() })
    }

    pub(crate) fn url(&self) -> Result<String> {
        let scheme = if self.tls.is_some() { "https" } else { "http" };
        Ok(format!("{scheme}://{}", self.socket.local_addr()?))
    }

    /// Returns once `stop` has fired and the connections have ended or had their grace.
    pub(crate) async fn serve(self, router: Router, budgets: Connections, stop: CancellationToken) {
        let (connections, handshake_limiter) = (TaskTracker::new(), HandshakeLimiter::new());
        while let Some(accepted) = stop.run_until_cancelled(self.socket.accept()).await {
            match accepted {
                Ok((stream, remote)) => {
                    let (router, stop) = (router.clone(), stop.child_token());
                    let connection = Connection::new(remote, &budgets, router, stop);
                    connections.spawn(connection.open(
                        stream,
                        self.tls.clone(),
                        handshake_limiter.clone(),
                    ));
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
}

impl Connection {
    pub(crate) fn new(
        remote: SocketAddr,
        budgets: &Connections,
        router: Router,
        stop: CancellationToken,
    ) -> Self {
        Self { remote, account: budgets.open(remote.ip()), router, stop }
    }

    async fn open(
        self,
        stream: TcpStream,
        tls: Option<TlsAcceptor>,
        handshake_limiter: HandshakeLimiter,
    ) {
        let serve = async {
            stream.set_nodelay(true)?;
            let Some(tls) = tls else { return self.serve(stream).await };
            let handshake = timeout(HANDSHAKE_TIMEOUT, async {
                stream.readable().await?;
                handshake_limiter.pass().await;
                let buffer = Some(sizes::REQUEST_HEAD);
                tls.accept_with(stream, |session| session.set_buffer_limit(buffer)).await
            });
            match self.stop.run_until_cancelled(handshake).await {
                Some(stream) => self.serve(stream??).await,
                None => Ok(()),
            }
        };
        let outcome = tokio::select! {
            biased;
            () = self.account.revoked() => Err(anyhow!("it was closed to make room for others")),
            outcome = serve => outcome,
        };
        if let Err(error) = outcome {
            tracing::debug!(remote = %self.remote, "a connection ended: {error}");
        }
    }

    pub(crate) async fn serve(&self, stream: impl AsyncRead + AsyncWrite + Unpin) -> Result<()> {
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEADER_TIMEOUT)
            .max_buf_size(sizes::REQUEST_HEAD)
            .serve_connection(TokioIo::new(stream), service_fn(|request| self.answer(request)));
        let mut connection = pin!(connection);
        if let Some(ended) = self.stop.run_until_cancelled(&mut connection).await {
            return Ok(ended?);
        }
        connection.as_mut().graceful_shutdown();
        Ok(connection.await?)
    }

    async fn answer(&self, mut request: http::Request<Incoming>) -> Result<Response, Infallible> {
        request.extensions_mut().insert(self.account.clone());
        // A long poll changes nothing, so there is no need to let it finish.
        let interruptible = wade_http::is_read_only(request.method(), request.uri().path());
        tokio::select! {
            biased;
            response = self.router.clone().oneshot(request) => response.map(|it| self.until_stopped(it)),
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
