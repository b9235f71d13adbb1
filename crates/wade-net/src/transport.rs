//! Sending one of ruma's federation requests to a server.

mod download;
mod probes;

use std::{
    fs::File,
    io::{Seek, Write},
    mem,
    net::SocketAddr,
    sync::{Arc, Once, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{FutureExt, future::BoxFuture};
use http::{
    HeaderValue, Request, Response,
    header::{ACCEPT_ENCODING, CONTENT_TYPE},
};
use hyper::body::Incoming;
use ruma::{
    OwnedServerName, ServerName,
    api::{
        IncomingResponseExt, OutgoingBody, OutgoingRequest, auth_scheme::NoAuthentication,
        federation::authentication::ServerSignatures, path_builder::SinglePath,
    },
};
use serde::de::DeserializeOwned;
use tokio::time;
use tokio_util::sync::CancellationToken;
use wade_blocklist::Blocklist;
use wade_graph::{Identity, escaping::Rewriter};
use wade_limits::{Leases, has_too_many_items, members, sizes};

pub use self::download::Download;
use crate::{
    Error, LastErrors, Network, Refusal, Settings, SetupError, Uplink, body,
    connect::{Connection, Connector, Parked},
    discovery::{DefaultPorts, Discovery},
    dns::Search,
    error::DENIED,
    own_answer::{self, LastAnswers},
    pool::{Length, Pool, Turn, Urgency},
    x_matrix,
};

const MAX_REFUSAL_BYTES: u64 = sizes::SMALL_ANSWER as u64;

/// A shorter answer takes no more memory than its connection does.
const WORTH_CHARGING: usize = 16 * 1024;

/// For how long after its last answer a server is taken to be alive.
const ALIVE_FOR: Duration = Duration::from_mins(10);

/// Parsing more than this would hold up the other tasks on an async thread.
const MAX_INLINE_PARSE_BYTES: usize = 256 * 1024;

/// What an answer that is read into memory may cost.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// From the call to the answer's last byte, discovery and connecting included.
    pub timeout: Duration,
    /// Both as it arrives and after decompression.
    pub max_bytes: u64,
}

impl Limits {
    /// For an answer of one of the [`sizes`], which may take as long as a busy server needs.
    pub const fn up_to(max_bytes: usize) -> Self {
        Self { timeout: Duration::from_secs(30), max_bytes: max_bytes as u64 }
    }
}

/// What an answer that is written to a file may cost.
#[derive(Clone, Copy, Debug)]
pub struct SpoolLimits {
    /// From the call to the answer's headers.
    pub first_byte: Duration,
    /// For each further 256 KiB.
    pub stall: Duration,
    /// For the whole body, or a peer could drip it for hours.
    pub body: Duration,
    /// Both as it arrives and after decompression.
    pub max_bytes: u64,
}

/// Any request of the server-server API.
pub trait FederationRequest:
    OutgoingRequest<PathBuilder = SinglePath, Authentication: Scheme, IncomingResponse: Send>
    + Send
    + 'static
{
}

impl<R> FederationRequest for R where
    R: OutgoingRequest<PathBuilder = SinglePath, Authentication: Scheme, IncomingResponse: Send>
        + Send
        + 'static
{
}

/// One of the API's two authentication schemes.
pub trait Scheme {
    const SIGNED: bool;
}

impl Scheme for NoAuthentication {
    const SIGNED: bool = false;
}

impl Scheme for ServerSignatures {
    const SIGNED: bool = true;
}

/// The way to every other server. Clones share their connections and caches.
#[derive(Clone)]
pub struct Transport(Arc<Shared>, Afterwards);

/// What becomes of a request's connection.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Afterwards {
    Keep(Urgency),
    Close,
}

struct Shared {
    servers: Blocklist,
    identity: Arc<Identity>,
    connector: Arc<Connector>,
    discovery: Discovery,
    network: Option<Arc<dyn Network>>,
    pool: Pool,
    uplink: Uplink,
    prober: Once,
    arriving: Leases<OwnedServerName>,
    last_answers: LastAnswers,
    last_errors: LastErrors,
    on_answer: OnceLock<Listener>,
}

type Listener = Box<dyn Fn(&ServerName) + Send + Sync>;

/// A successful answer whose body is still to be read, and what it occupies until then.
struct Exchange {
    response: Response<Incoming>,
    connection: Connection,
    turn: Turn,
}

/// A long answer whose headers have come. Dropping it hangs up.
pub struct Begun {
    transport: Transport,
    exchange: Exchange,
    limits: SpoolLimits,
    on_bytes: Box<dyn Fn(usize) + Send + Sync>,
}

impl Begun {
    /// Has `on_bytes` told the size of each piece of the body as it comes.
    pub fn reporting_to(self, on_bytes: impl Fn(usize) + Send + Sync + 'static) -> Self {
        Self { on_bytes: Box::new(on_bytes), ..self }
    }

    /// Leaves it to the caller to end a body that drips. Gives the time that it would have had.
    pub fn without_deadline(mut self) -> (Self, Duration) {
        let time = mem::replace(&mut self.limits.body, Duration::MAX);
        (self, time)
    }

    /// Reads just enough to see that the answer is the server's own, and hangs up.
    pub async fn check(self) -> Result<(), Error> {
        self.check_start(1, sizes::EVENT_ANSWER).await
    }

    /// The same, and reads on for long enough to see that the answer does not stall at once.
    pub async fn check_flow(self) -> Result<(), Error> {
        self.check_start(body::SPOOL_STEP, 8 * body::SPOOL_STEP).await
    }

    async fn check_start(self, at_least: usize, at_most: usize) -> Result<(), Error> {
        let start = body::first_bytes(self.exchange.response, at_least, at_most as u64);
        own_answer::check_start(
            &time::timeout(self.limits.stall, start).await.or(Err(Error::TimedOut))??,
        )
    }

    /// Writes the body into the empty `file`, and returns that rewound.
    pub async fn spool(self, file: File) -> Result<File, Error> {
        let mut file = self.pour(file).await?;
        file.rewind().map(|()| file).map_err(Error::Local)
    }

    /// Writes the body into `sink` as it comes.
    pub async fn pour<W: Write + Send + 'static>(self, sink: W) -> Result<W, Error> {
        let Self { transport, exchange: Exchange { response, connection, turn }, limits, on_bytes } =
            self;
        let poured = body::pour(response, sink, limits.max_bytes, limits.stall, &*on_bytes);
        let sink = time::timeout(limits.body, poured).await.or(Err(Error::TimedOut))??;
        transport.keep(turn, connection);
        Ok(sink)
    }
}

/// An answer that is read as it comes, for as long as it does. Dropping it hangs up.
pub struct Listening {
    exchange: Exchange,
    /// How long the next chunk may take.
    timeout: Duration,
    silence: Duration,
    escaping: Rewriter,
    /// The operator may deny the server meanwhile.
    server: (OwnedServerName, Blocklist),
}

impl Listening {
    /// `None` at the answer's end.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Error> {
        let timeout = mem::replace(&mut self.timeout, self.silence);
        let chunk = body::next_chunk(self.exchange.response.body_mut());
        let chunk = time::timeout(timeout, chunk).await.unwrap_or(Err(Error::TimedOut))?;
        let (server, blocklist) = &self.server;
        if !blocklist.allows(server) {
            return Err(Error::unreachable(DENIED));
        }
        Ok(chunk.map(|chunk| self.escaping.rewrite(chunk)))
    }
}

/// What discovery makes of a server's name.
#[derive(Clone, Debug)]
pub struct Location {
    /// The name that it has delegated to, or else its own.
    pub name: String,
    pub addresses: Vec<SocketAddr>,
}

impl Transport {
    pub fn new(identity: Arc<Identity>, settings: Settings) -> Result<Self, SetupError> {
        Self::with_ports(identity, settings, DefaultPorts::STANDARD)
    }

    pub(crate) fn with_ports(
        identity: Arc<Identity>,
        settings: Settings,
        ports: DefaultPorts,
    ) -> Result<Self, SetupError> {
        let connector = Arc::new(Connector::new(&settings, Search::Last)?);
        let discovery = Discovery::new(settings.hosts, connector.clone(), ports);
        let (network, pool) = (settings.network, Pool::new());
        let arriving = Leases::new(members::ARRIVING_ANSWER_BYTES);
        Ok(Self(
            Arc::new(Shared {
                servers: settings.servers,
                identity,
                uplink: connector.uplink.clone(),
                prober: Once::new(),
                connector,
                discovery,
                network,
                pool,
                arriving,
                last_answers: LastAnswers::new(),
                last_errors: LastErrors::new(),
                on_answer: OnceLock::new(),
            }),
            Afterwards::Keep(Urgency::Usual),
        ))
    }

    /// Has `listener` told of each server that grants a request, other than one that is
    /// [put](Self::put_canonical). There can be only one.
    pub fn on_answer(&self, listener: impl Fn(&ServerName) + Send + Sync + 'static) {
        assert!(self.0.on_answer.set(Box::new(listener)).is_ok(), "there are two listeners");
    }

    /// The servers with which the operator federates.
    pub fn servers(&self) -> &Blocklist {
        &self.0.servers
    }

    /// It has counted our requests. Whoever answers other servers adds that.
    pub fn uplink(&self) -> &Uplink {
        &self.0.uplink
    }

    /// Whether `server` has answered for itself in the last minutes.
    pub fn is_alive(&self, server: &ServerName) -> bool {
        self.has_answered_within(server, ALIVE_FOR)
    }

    pub fn has_answered_within(&self, server: &ServerName, time: Duration) -> bool {
        self.0.last_answers.is_within(server, time)
    }

    pub fn last_errors(&self) -> &LastErrors {
        &self.0.last_errors
    }

    /// Passes on the outcome of a question, having told whoever keeps track of those.
    fn noted<T>(&self, server: &ServerName, outcome: Result<T, Error>) -> Result<T, Error> {
        match &outcome {
            Ok(_) => self.0.on_answer.get().into_iter().for_each(|listener| listener(server)),
            Err(error) => self.0.last_errors.note(server, error),
        }
        outcome
    }

    /// Where a request to `server` would go.
    pub async fn locate(&self, server: &ServerName) -> Result<Location, Error> {
        let route = self.0.discovery.route(server).await?;
        Ok(Location { name: route.authority, addresses: route.addresses })
    }

    /// For one request each to very many servers: it leaves no connection open.
    pub fn in_passing(&self) -> Self {
        Self(self.0.clone(), Afterwards::Close)
    }

    /// For requests that must not wait for a handshake. Other requests leave their connections alone.
    pub fn urgent(&self) -> Self {
        Self(self.0.clone(), Afterwards::Keep(Urgency::High))
    }

    /// For a [small answer](sizes::SMALL_ANSWER). A request that may bring more has to say so, with
    /// [`Self::send_within`].
    pub async fn send<R: FederationRequest>(
        &self,
        server: &ServerName,
        request: R,
    ) -> Result<R::IncomingResponse, Error> {
        self.send_within(server, request, Limits::up_to(sizes::SMALL_ANSWER)).await
    }

    /// Sends `request` and parses a successful answer.
    pub async fn send_within<R: FederationRequest>(
        &self,
        server: &ServerName,
        request: R,
        limits: Limits,
    ) -> Result<R::IncomingResponse, Error> {
        let (head, body) = self.send_raw(server, request, limits).await?.into_parts();
        parse(body, |body| {
            R::IncomingResponse::try_from_http_response(Response::from_parts(head, body))
                .map_err(Error::bad_answer)
        })
        .await
    }

    /// Parses the answer as `T`, where ruma's type would refuse all of it for one odd item.
    pub async fn send_for<T: DeserializeOwned + Send + 'static>(
        &self,
        server: &ServerName,
        request: impl FederationRequest,
        limits: Limits,
    ) -> Result<T, Error> {
        let body = self.send_raw(server, request, limits).await?.into_body();
        parse(body, |body| serde_json::from_slice(body).map_err(Error::bad_answer)).await
    }

    /// Sends `request` and leaves the JSON of a successful answer unparsed.
    pub async fn send_raw(
        &self,
        server: &ServerName,
        request: impl FederationRequest,
        limits: Limits,
    ) -> Result<Response<Bytes>, Error> {
        let answer = self.ask(
            server,
            self.encode(server, request)?,
            limits,
            own_answer::check_start,
            &|| {},
        );
        self.noted(server, answer.await)
    }

    /// For an answer that is not JSON, and whose form the caller checks.
    pub async fn send_for_bytes(
        &self,
        server: &ServerName,
        request: impl FederationRequest,
        limits: Limits,
    ) -> Result<Response<Bytes>, Error> {
        self.send_for_bytes_reporting(server, request, limits, &|| {}).await
    }

    /// The same, and calls `on_bytes` as each piece of a successful answer's body comes.
    pub async fn send_for_bytes_reporting(
        &self,
        server: &ServerName,
        request: impl FederationRequest,
        limits: Limits,
        on_bytes: &(dyn Fn() + Sync),
    ) -> Result<Response<Bytes>, Error> {
        let answer = self.ask(server, self.encode(server, request)?, limits, |_| Ok(()), on_bytes);
        self.noted(server, answer.await)
    }

    /// A signed `PUT` of a body that is canonical JSON already, which spares parsing it for each
    /// of a room's servers. Only a [receipt](crate::check_receipt) is a success.
    pub async fn put_canonical(
        &self,
        server: &ServerName,
        target: &str,
        body: Bytes,
        limits: Limits,
    ) -> Result<Response<Bytes>, Error> {
        let request = Request::put(target).header(CONTENT_TYPE, "application/json");
        let mut request = request.body(body).map_err(Error::local)?;
        x_matrix::sign_canonical(&mut request, &self.0.identity, server)?;
        let receipt = self.ask(server, request, limits, own_answer::check_receipt, &|| {}).await;
        receipt.inspect_err(|error| self.0.last_errors.note_of_transaction(server, error))
    }

    /// Boxed, so that it is not compiled again, and its state not held, by each of its many callers.
    fn ask<'a>(
        &'a self,
        server: &'a ServerName,
        request: Request<Bytes>,
        limits: Limits,
        check_form: fn(&[u8]) -> Result<(), Error>,
        on_bytes: &'a (dyn Fn() + Sync),
    ) -> BoxFuture<'a, Result<Response<Bytes>, Error>> {
        let answer = async move {
            let Exchange { response, connection, turn } =
                self.exchange(server, request, Length::Short).await?;
            let response = self.read_charged(server, response, limits.max_bytes, on_bytes).await?;
            self.0.last_answers.note(server, check_form(response.body()))?;
            self.keep(turn, connection);
            Ok(response)
        };
        time::timeout(limits.timeout, answer).map(|it| it.unwrap_or(Err(Error::TimedOut))).boxed()
    }

    /// Reads an answer on a lease, so that many large ones at once cannot fill our memory.
    async fn read_charged(
        &self,
        server: &ServerName,
        response: Response<Incoming>,
        max_bytes: u64,
        on_bytes: &(dyn Fn() + Sync),
    ) -> Result<Response<Bytes>, Error> {
        let (budget, revoked, mut lease) = (&self.0.arriving, CancellationToken::new(), None);
        let charge = |bytes| {
            on_bytes();
            if bytes > WORTH_CHARGING {
                lease.take();
                lease = Some(budget.take(server.to_owned(), bytes, &revoked));
            }
        };
        let answer = revoked.run_until_cancelled(body::read(response, max_bytes, charge)).await;
        answer.unwrap_or_else(|| Err(Error::unreachable(budget.exceeded())))
    }

    /// Sends `request`, and waits for a successful answer to begin.
    pub async fn begin(
        &self,
        server: &ServerName,
        request: impl FederationRequest,
        limits: SpoolLimits,
    ) -> Result<Begun, Error> {
        let exchange = self.exchange(server, self.encode(server, request)?, Length::Spooled);
        let exchange = time::timeout(limits.first_byte, exchange).await;
        let exchange = self.noted(server, exchange.unwrap_or(Err(Error::TimedOut)))?;
        Ok(Begun { transport: self.clone(), exchange, limits, on_bytes: Box::new(drop) })
    }

    /// Sends `request`, whose answer may never end. Its headers, and then its first chunk, must come
    /// within `beginning`, and each later chunk within `silence`. It fails at once if too many such
    /// answers are open.
    pub async fn listen(
        &self,
        server: &ServerName,
        request: impl FederationRequest,
        beginning: Duration,
        silence: Duration,
    ) -> Result<Listening, Error> {
        let mut request = self.encode(server, request)?;
        request.headers_mut().insert(ACCEPT_ENCODING, HeaderValue::from_static("identity"));
        let exchange = time::timeout(beginning, self.exchange(server, request, Length::Endless));
        Ok(Listening {
            exchange: exchange.await.or(Err(Error::TimedOut))??,
            timeout: beginning,
            silence,
            escaping: Rewriter::escaping(),
            server: (server.to_owned(), self.0.servers.clone()),
        })
    }

    fn encode<R: FederationRequest>(
        &self,
        server: &ServerName,
        request: R,
    ) -> Result<Request<Bytes>, Error> {
        let request = request.try_into_http_request_inner("", ()).map_err(Error::local)?;
        let (mut head, body) = request.into_parts();
        head.headers.extend(body.content_type().map(|value| (CONTENT_TYPE, value)));
        let body: Vec<u8> = body.try_into_buf().map_err(|error| Error::local(error.into()))?;
        let mut request = Request::from_parts(head, body.into());
        if R::Authentication::SIGNED {
            x_matrix::sign(&mut request, &self.0.identity, server)?;
        }
        Ok(request)
    }

    /// Boxed for the same reason as [`Self::ask`].
    fn exchange<'a>(
        &'a self,
        server: &'a ServerName,
        request: Request<Bytes>,
        length: Length,
    ) -> BoxFuture<'a, Result<Exchange, Error>> {
        self.exchange_in_turn(server, request, length).boxed()
    }

    async fn exchange_in_turn(
        &self,
        server: &ServerName,
        request: Request<Bytes>,
        length: Length,
    ) -> Result<Exchange, Error> {
        if !self.0.servers.allows(server) {
            return Err(Error::unreachable(DENIED));
        }
        let (turn, target) = (self.0.pool.turn(server, length).await?, request.uri().clone());
        self.0.prober.call_once(|| probes::start(&self.0));
        let note = || self.0.uplink.note_message(request.body().len());
        // A server may close an idle connection just as we use it. Every request of this API can
        // be repeated safely, so that deserves a new connection rather than an error.
        let (response, connection) = if let Some(parked) = self.idle_connection(&turn)
            && let Some(mut connection) = Box::pin(parked.resume()).await
            && let () = note()
            && let Ok(response) = connection.send(request.clone()).await
        {
            (response, connection)
        } else {
            tracing::trace!(%server, path = request.uri().path(), "connecting");
            // Boxed so that the common request, on a kept connection, stays small.
            let mut connection = Box::pin(self.connect(server)).await?;
            note();
            (connection.send(request).await?, connection)
        };

        let status = response.status();
        let last_answers = &self.0.last_answers;
        if status.is_success() {
            // A file may be anything.
            if !matches!(length, Length::Download) {
                last_answers.note(server, own_answer::check_head(&response))?;
            }
            return Ok(Exchange { response, connection, turn });
        }
        // The status is worth having even if the body cannot be read.
        let answer = body::read(response, MAX_REFUSAL_BYTES, |_| {}).await;
        let is_read = answer.is_ok();
        let (head, body) = answer.unwrap_or_default().into_parts();
        let refusal = Refusal::new(status, &head.headers, body);
        let error = last_answers.judge(server, target.path(), refusal);
        // The server may have moved away from this proxy, which only a new connection would show.
        let may_have_moved = matches!(error, Error::Bare(_)) && status != 429;
        if is_read && !may_have_moved {
            self.keep(turn, connection);
        }
        last_answers.note(server, Err(error))
    }

    /// Opens one more connection to `server`, for a request that is soon to come.
    pub async fn connect_ahead(&self, server: &ServerName) -> Result<(), Error> {
        let turn = self.0.pool.turn(server, Length::Short).await?;
        self.connect(server).await.map(|connection| self.keep(turn, connection))
    }

    fn idle_connection(&self, turn: &Turn) -> Option<Parked> {
        let Afterwards::Keep(urgency) = self.1 else { return None };
        turn.idle_connection(urgency)
    }

    fn keep(&self, turn: Turn, connection: Connection) {
        if let Afterwards::Keep(urgency) = self.1 {
            self.0.pool.keep(turn, connection, urgency);
        }
    }

    async fn connect(&self, server: &ServerName) -> Result<Connection, Error> {
        let Shared { connector, discovery, network, .. } = &*self.0;
        match network {
            Some(network) => connector.connect_over(&**network, server).await,
            None => discovery.connect(server).await,
        }
    }
}

async fn parse<T: Send + 'static>(
    body: Bytes,
    parser: impl FnOnce(&[u8]) -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    let size = body.len();
    let parse = move || match has_too_many_items(&body) {
        true => Err(Error::bad_answer("its lists have too many items")),
        false => parser(&body),
    };
    if size <= MAX_INLINE_PARSE_BYTES { parse() } else { body::blocking(parse).await }
}
