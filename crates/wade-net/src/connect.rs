//! Opening one HTTPS connection.

use std::{
    io,
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::{
    FutureExt, StreamExt, TryFutureExt, future,
    future::{MaybeDone, maybe_done},
    stream::FuturesUnordered,
};
use http::{HeaderValue, Request, Response, header};
use http_body_util::Full;
use hyper::{body::Incoming, client::conn::http1};
use hyper_util::rt::TokioIo;
use ruma::ServerName;
use rustls::pki_types::ServerName as CertificateName;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    time,
};
use tokio_rustls::TlsConnector;
use url::{Position, Url};
use wade_tasks::{
    Side, is_giving_way, is_prompt, may_give_way, shake_hands, spawn_prompt_worker, spawn_worker,
};

use crate::{
    Error, HANDSHAKE_BYTES, Network, Settings, SetupError, Stream, Uplink,
    address::AddressPolicy,
    dns::{Dns, Search, ip_literal},
    tls,
};

/// For TCP and TLS together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// The head start that each address has over the next (RFC 8305).
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// The further head start of one that has accepted, so that a distant server seldom shakes hands twice.
const HANDSHAKE_DELAY: Duration = Duration::from_millis(750);

/// Leaves most of a process's 20,000 files to incoming connections.
pub(crate) const MAX_CONNECTIONS: usize = 8192;

/// Hyper's default lets each connection's buffer grow to 400 KiB, and keeps it while idle.
const MAX_BUFFER: usize = 64 * 1024;

/// Where to connect, and whom to expect there.
pub(crate) struct Route {
    pub(crate) addresses: Vec<SocketAddr>,
    /// The name or IP literal that the certificate must be valid for.
    pub(crate) host: String,
    /// The `Host` header: `host`, and the port if the name had one.
    pub(crate) authority: String,
}

impl Route {
    pub(crate) async fn to(url: &Url, connector: &Connector) -> Result<Self, Error> {
        let (Some(host), Some(port)) = (url.host_str(), url.port_or_known_default()) else {
            return Err(Error::unreachable("the URL names no host"));
        };
        Ok(Self {
            addresses: connector.dns.addresses(host, port).await?,
            host: host.to_owned(),
            authority: url[Position::BeforeHost..Position::AfterPort].to_owned(),
        })
    }
}

pub(crate) struct Connector {
    pub(crate) dns: Dns,
    pub(crate) policy: AddressPolicy,
    pub(crate) uplink: Uplink,
    tls: TlsConnector,
    sockets: Arc<Semaphore>,
}

impl Connector {
    pub(crate) fn new(settings: &Settings, search: Search) -> Result<Self, SetupError> {
        Ok(Self {
            dns: Dns::new(settings.name_servers.clone(), search),
            policy: AddressPolicy::allowing(settings.allow_ips.clone()),
            uplink: Uplink::new(),
            tls: tls::connector(&settings.extra_ca)?,
            sockets: Arc::new(Semaphore::new(MAX_CONNECTIONS)),
        })
    }

    pub(crate) async fn connect(&self, route: Route) -> Result<Connection, Error> {
        let authority = HeaderValue::try_from(route.authority).map_err(Error::unreachable)?;
        let name = match ip_literal(&route.host) {
            Some(ip) => CertificateName::from(ip),
            None => CertificateName::try_from(route.host).map_err(Error::unreachable)?,
        };

        let secure = |tcp: TcpStream| {
            let (tls, name) = (self.tls.clone(), name.clone());
            self.uplink.note(HANDSHAKE_BYTES);
            shake_hands(Side::Client, async move {
                tcp.set_nodelay(true)?;
                tls.connect(name, tcp).await
            })
        };
        self.open(self.first_to_work(&route.addresses, secure), authority).await
    }

    /// Never for federation. A push gateway may be on the same machine.
    pub(crate) async fn connect_without_tls(&self, route: Route) -> Result<Connection, Error> {
        let authority = HeaderValue::try_from(route.authority).map_err(Error::unreachable)?;
        self.open(self.first_to_work(&route.addresses, future::ok), authority).await
    }

    pub(crate) async fn connect_over(
        &self,
        network: &dyn Network,
        server: &ServerName,
    ) -> Result<Connection, Error> {
        let authority = HeaderValue::try_from(server.as_str()).map_err(Error::unreachable)?;
        self.open(network.connect(server).map_err(Error::unreachable), authority).await
    }

    async fn open(
        &self,
        connecting: impl Future<Output = Result<impl Stream, Error>>,
        authority: HeaderValue,
    ) -> Result<Connection, Error> {
        let socket = self.sockets.clone().acquire_owned().await.map_err(Error::local)?;
        let stream =
            time::timeout(CONNECT_TIMEOUT, connecting).await.or(Err(Error::TimedOut))??;

        Connection::over(Socket { stream: Box::new(stream), _place: socket }, authority).await
    }

    /// Every connection is opened here, so the policy sees the very address that is dialled.
    /// An address has won only once `prepare` has succeeded there.
    async fn first_to_work<S, F: Future<Output = io::Result<S>>>(
        &self,
        addresses: &[SocketAddr],
        prepare: impl Fn(TcpStream) -> F,
    ) -> Result<S, Error> {
        let mut failure = Error::unreachable(match addresses {
            [] => "it has no address".to_owned(),
            [first, ..] if self.policy.permits(first.ip()) => {
                format!("{} is not a port of the web", first.port())
            }
            [first, ..] => format!("{} is private and not in allow_ips", first.ip()),
        });
        let mut untried = addresses.iter().filter(|address| {
            self.policy.permits(address.ip())
                && self.policy.permits_port(address.ip(), address.port())
        });
        let (has_accepted, prepare) = (&AtomicBool::new(false), &prepare);
        let attempt = |address: SocketAddr| async move {
            let tcp = TcpStream::connect(address).await?;
            has_accepted.store(true, Relaxed);
            prepare(tcp).await
        };
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.extend(untried.next().copied().map(attempt));
            let mut ended = time::timeout(ATTEMPT_DELAY, attempts.next()).await;
            if has_accepted.swap(false, Relaxed) && ended.is_err() {
                ended = time::timeout(HANDSHAKE_DELAY, attempts.next()).await;
            }
            match ended {
                Ok(Some(Ok(stream))) => return Ok(stream),
                Ok(Some(Err(error))) => failure = Error::unreachable(error),
                Ok(None) => return Err(failure),
                Err(_still_trying) => {}
            }
        }
    }
}

/// An HTTP/1.1 connection, which closes when it and any answer being read from it are dropped.
pub(crate) struct Connection {
    sender: http1::SendRequest<Full<Bytes>>,
    authority: HeaderValue,
    is_reusable: bool,
    /// It comes back once `sender` is dropped.
    socket: oneshot::Receiver<Socket>,
}

struct Socket {
    stream: Box<dyn Stream>,
    _place: OwnedSemaphorePermit,
}

/// An idle [`Connection`] without hyper's buffers and task. Those take 30 kB, and a server in a large
/// room keeps thousands of connections.
pub(crate) struct Parked {
    authority: HeaderValue,
    socket: MaybeDone<oneshot::Receiver<Socket>>,
}

impl Parked {
    /// A server that says anything unasked is closing the connection.
    pub(crate) fn is_open(&mut self) -> bool {
        if (&mut self.socket).now_or_never().is_none() {
            return true;
        }
        let Some(Ok(socket)) = Pin::new(&mut self.socket).output_mut() else { return false };
        socket.stream.read(&mut [0]).now_or_never().is_none()
    }

    /// `None` if it has been closed.
    pub(crate) async fn resume(mut self) -> Option<Connection> {
        (&mut self.socket).await;
        let socket = Pin::new(&mut self.socket).take_output()?.ok()?;
        Connection::over(socket, self.authority).await.ok()
    }
}

impl Connection {
    async fn over(
        Socket { stream, _place }: Socket,
        authority: HeaderValue,
    ) -> Result<Self, Error> {
        let (sender, driver) = http1::Builder::new()
            .max_buf_size(MAX_BUFFER)
            .handshake(TokioIo::new(stream))
            .await
            .map_err(Error::unreachable)?;
        let (give_back, socket) = oneshot::channel();
        let drive = async move {
            // Whoever is waiting for an answer hears of a failure through `sender`.
            if let Ok(parts) = driver.without_shutdown().await
                && parts.read_buf.is_empty()
                && let Err(mut unwanted) =
                    give_back.send(Socket { stream: parts.io.into_inner(), _place })
            {
                unwanted.stream.shutdown().await.ok();
            }
        };
        let start = if is_prompt() { spawn_prompt_worker } else { spawn_worker };
        start("outgoing connection", may_give_way(is_giving_way(), drive));
        Ok(Self { sender, authority, is_reusable: true, socket })
    }

    /// For one whose last answer has been read to its end.
    pub(crate) fn park(self) -> Option<Parked> {
        self.is_open()
            .then(|| Parked { authority: self.authority, socket: maybe_done(self.socket) })
    }

    /// Whether it can take another request.
    pub(crate) fn is_open(&self) -> bool {
        self.is_reusable && !self.sender.is_closed()
    }

    /// For one that may turn out to lead to the wrong place.
    pub(crate) fn for_one_request(self) -> Self {
        Self { is_reusable: false, ..self }
    }

    pub(crate) async fn send(
        &mut self,
        mut request: Request<Bytes>,
    ) -> Result<Response<Incoming>, Error> {
        const USER_AGENT: &str = concat!("Wade/", env!("CARGO_PKG_VERSION"));

        let headers = request.headers_mut();
        headers.insert(header::HOST, self.authority.clone());
        headers.insert(header::USER_AGENT, HeaderValue::from_static(USER_AGENT));
        headers.entry(header::ACCEPT_ENCODING).or_insert(HeaderValue::from_static("zstd, gzip"));
        self.sender.ready().await.map_err(Error::interrupted)?;
        self.sender.send_request(request.map(Full::new)).await.map_err(Error::interrupted)
    }
}
