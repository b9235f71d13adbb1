use std::{
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use http::{Request, Response, header};
use http_body_util::{BodyExt, Either, Full, StreamBody};
use hyper::{
    body::{Frame, Incoming},
    client, server,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use serde_json::Value;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::watch,
    task::JoinSet,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};
use tokio_util::task::AbortOnDropHandle;

use super::{World, in_time};

/// A proxy before a server's federation port, with TLS on both sides. It records what peers ask,
/// and keeps chosen requests waiting: holding `/state_ids` keeps a joiner in partial state.
pub(crate) struct Gate {
    address: SocketAddr,
    proxy: Arc<Proxy>,
    _accepting: AbortOnDropHandle<()>,
}

struct Proxy {
    server: SocketAddr,
    acceptor: TlsAcceptor,
    connector: TlsConnector,
    held: watch::Sender<Vec<String>>,
    shut_out: watch::Sender<Vec<String>>,
    seen: watch::Sender<Vec<String>>,
    waiting: watch::Sender<Vec<Weak<String>>>,
    lies: watch::Sender<Vec<(String, Lie)>>,
    inventions: watch::Sender<Vec<(String, Value)>>,
    forbidden: watch::Sender<Vec<String>>,
    own_answer: watch::Sender<Option<OwnAnswer>>,
    to_lose: watch::Sender<Option<String>>,
    to_delay: watch::Sender<Option<String>>,
    to_stall: watch::Sender<Option<String>>,
    to_trickle: watch::Sender<Option<(String, Duration)>>,
}

type OwnAnswer = Box<dyn Fn(&str) -> Option<(u16, &'static str)> + Send + Sync>;
type Whole = Either<Incoming, Full<Bytes>>;
type InParts = StreamBody<BoxStream<'static, Result<Frame<Bytes>>>>;
type Lie = Arc<dyn Fn(&mut Vec<u8>) + Send + Sync>;

impl Gate {
    pub(crate) fn open(world: &World, server: SocketAddr) -> Self {
        let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        let socket = TcpListener::from_std(socket).unwrap();
        let proxy = Arc::new(Proxy::new(world, server));
        Self {
            address: socket.local_addr().unwrap(),
            _accepting: AbortOnDropHandle::new(tokio::spawn(Arc::clone(&proxy).accept(socket))),
            proxy,
        }
    }

    pub(crate) fn address(&self) -> SocketAddr {
        self.address
    }

    /// From now on, requests whose method, path and query contain `pattern` wait.
    pub(crate) fn hold(&self, pattern: &str) {
        self.proxy.held.send_modify(|held| held.push(pattern.to_owned()));
    }

    pub(crate) fn stop_holding(&self, pattern: &str) {
        self.proxy.held.send_modify(|held| held.retain(|other| other != pattern));
    }

    /// From now on, whatever `server` signs is dropped unseen, as on a broken link.
    pub(crate) fn shut_out(&self, server: &str) {
        self.proxy.shut_out.send_modify(|servers| servers.push(format!("origin=\"{server}\"")));
    }

    pub(crate) fn shut_out_nobody(&self) {
        self.proxy.shut_out.send_modify(Vec::clear);
    }

    /// From now on, a request that contains `pattern` is acted on, and then its connection breaks.
    pub(crate) fn lose_answers(&self, pattern: &str) {
        self.proxy.to_lose.send_replace(Some(pattern.to_owned()));
    }

    /// From now on, a request that contains `pattern` is acted on, and then its answer waits.
    pub(crate) fn hold_answers(&self, pattern: &str) {
        self.proxy.to_delay.send_replace(Some(pattern.to_owned()));
    }

    /// From now on, the last byte of the answer to a request that contains `pattern` waits.
    pub(crate) fn hold_ends_of_answers(&self, pattern: &str) {
        self.proxy.to_stall.send_replace(Some(pattern.to_owned()));
    }

    /// The next answer to such a request comes in many pieces over that `time`, as on a slow link.
    pub(crate) fn trickle_an_answer(&self, pattern: &str, time: Duration) {
        self.proxy.to_trickle.send_replace(Some((pattern.to_owned(), time)));
    }

    /// From now on it answers every request itself, as a proxy does that has lost its route.
    pub(crate) fn answer_in_its_place(&self, status: u16, body: &'static str) {
        self.answer_some(move |_| Some((status, body)));
    }

    /// From now on it answers the requests for which `answer` gives a status and a body.
    pub(crate) fn answer_some(
        &self,
        answer: impl Fn(&str) -> Option<(u16, &'static str)> + Send + Sync + 'static,
    ) {
        self.proxy.own_answer.send_replace(Some(Box::new(answer)));
    }

    /// From now on it answers `/event` with 404 for these IDs.
    pub(crate) fn deny_events(&self, ids: Vec<String>) {
        self.answer_some(move |request| {
            let is_denied =
                request.contains("/v1/event/") && ids.iter().any(|id| request.contains(&id[1..]));
            is_denied.then_some((404, r#"{"errcode":"M_NOT_FOUND"}"#))
        });
    }

    /// Lets everything through, including what is waiting.
    pub(crate) fn release(&self) {
        self.shut_out_nobody();
        self.proxy.own_answer.send_replace(None);
        self.proxy.to_lose.send_replace(None);
        self.proxy.to_delay.send_replace(None);
        self.proxy.to_stall.send_replace(None);
        self.proxy.held.send_modify(Vec::clear);
    }

    /// From now on, `lie` sees and may change each answer to a request that contains `pattern`.
    pub(crate) fn falsify(&self, pattern: &str, lie: impl Fn(&mut Value) + Send + Sync + 'static) {
        self.tamper(pattern, move |bytes| {
            let mut answer = serde_json::from_slice(bytes).unwrap();
            lie(&mut answer);
            *bytes = answer.to_string().into();
        });
    }

    /// From now on, a request that contains `pattern` gets `answer`, and the server never sees it.
    pub(crate) fn invent(&self, pattern: &str, answer: Value) {
        self.proxy.inventions.send_modify(|all| all.push((pattern.to_owned(), answer)));
    }

    pub(crate) fn invent_nothing(&self) {
        self.proxy.inventions.send_modify(Vec::clear);
    }

    /// The same as [`Self::falsify`] for an answer that need not be JSON.
    pub(crate) fn tamper(&self, pattern: &str, lie: impl Fn(&mut Vec<u8>) + Send + Sync + 'static) {
        self.proxy.lies.send_modify(|lies| lies.push((pattern.to_owned(), Arc::new(lie))));
    }

    pub(crate) fn stop_falsifying(&self) {
        self.proxy.lies.send_modify(Vec::clear);
    }

    /// Every request so far, held or not, as in `GET /_matrix/key/v2/server`.
    pub(crate) fn requests(&self) -> Vec<String> {
        self.proxy.seen.borrow().clone()
    }

    /// From now on it answers `M_FORBIDDEN` to the requests that contain one of `patterns`, and to no others.
    pub(crate) fn forbid(&self, patterns: &[&str]) {
        self.proxy.forbidden.send_replace(patterns.iter().map(|&it| it.to_owned()).collect());
    }

    /// The requests that are being held, or whose answers are.
    pub(crate) fn waiting(&self) -> Vec<Arc<String>> {
        self.proxy.waiting.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    /// Waits for a request that contains `pattern`, unless there has been one, and returns it.
    pub(crate) async fn is_asked(&self, pattern: &str) -> String {
        let find = |seen: &Vec<String>| seen.iter().find(|line| line.contains(pattern)).cloned();
        let mut seen = self.proxy.seen.subscribe();
        let what = format!("a peer asks for {pattern}");
        find(&in_time(&what, seen.wait_for(|seen| find(seen).is_some())).await.unwrap()).unwrap()
    }
}

impl Proxy {
    fn new(world: &World, server: SocketAddr) -> Self {
        let certificate = CertificateDer::from_pem_file(world.certificate()).unwrap();
        let key = PrivateKeyDer::from_pem_file(world.private_key()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let front = ServerConfig::builder_with_provider(Arc::clone(&provider))
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth();
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(world.authority()).unwrap()).unwrap();
        let back = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        Self {
            server,
            acceptor: Arc::new(front.with_single_cert(vec![certificate], key).unwrap()).into(),
            connector: Arc::new(back).into(),
            held: watch::Sender::default(),
            shut_out: watch::Sender::default(),
            seen: watch::Sender::default(),
            waiting: watch::Sender::default(),
            lies: watch::Sender::default(),
            inventions: watch::Sender::default(),
            to_lose: watch::Sender::default(),
            to_delay: watch::Sender::default(),
            to_stall: watch::Sender::default(),
            to_trickle: watch::Sender::default(),
            forbidden: watch::Sender::default(),
            own_answer: watch::Sender::default(),
        }
    }

    async fn accept(self: Arc<Self>, socket: TcpListener) {
        let mut connections = JoinSet::new();
        while let Ok((stream, _)) = socket.accept().await {
            connections.spawn(Arc::clone(&self).serve(stream));
        }
    }

    /// A failure on the server's side closes the peer's connection, as if there were no gate.
    async fn serve(self: Arc<Self>, stream: TcpStream) -> Result<()> {
        stream.set_nodelay(true)?;
        let stream = TokioIo::new(self.acceptor.accept(stream).await?);
        let service = service_fn(|request| self.answer(request));
        Ok(server::conn::http1::Builder::new().serve_connection(stream, service).await?)
    }

    async fn answer(&self, request: Request<Incoming>) -> Result<Response<Either<Whole, InParts>>> {
        let line = request.uri().to_string();
        let answer = self.forward(request).await?;
        let mut trickle = None;
        self.to_trickle.send_modify(|it| trickle = it.take_if(|it| line.contains(&it.0)));
        if let Some((_, time)) = trickle {
            let (head, body) = answer.into_parts();
            let body = body.collect().await.map_err(anyhow::Error::msg)?.to_bytes();
            let pieces =
                Vec::from_iter(body.chunks(body.len() / 50 + 1).map(|it| body.slice_ref(it)));
            let pause = time / pieces.len() as u32;
            let parts = stream::iter(pieces).then(move |piece| async move {
                tokio::time::sleep(pause).await;
                Ok(Frame::data(piece))
            });
            return Ok(Response::from_parts(head, Either::Right(StreamBody::new(parts.boxed()))));
        }
        if self.to_stall.borrow().as_ref().is_none_or(|pattern| !line.contains(pattern)) {
            return Ok(answer.map(Either::Left));
        }
        let (head, body) = answer.into_parts();
        let mut body = body.collect().await.map_err(anyhow::Error::msg)?.to_bytes();
        let (end, mut to_stall) = (body.split_off(body.len() - 1), self.to_stall.subscribe());
        let end = async move { Ok(to_stall.wait_for(Option::is_none).await.map(|_| end)?) };
        let parts = stream::iter([Ok(body)]).chain(stream::once(end)).map_ok(Frame::data);
        Ok(Response::from_parts(head, Either::Right(StreamBody::new(parts.boxed()))))
    }

    async fn forward(&self, mut request: Request<Incoming>) -> Result<Response<Whole>> {
        let signature = request.headers().get(header::AUTHORIZATION);
        let signature = signature.map_or(Ok(""), |header| header.to_str())?;
        ensure!(!self.shut_out.borrow().iter().any(|origin| signature.contains(origin)));
        let line = format!("{} {}", request.method(), request.uri());
        let own_answer = self.own_answer.borrow().as_ref().and_then(|answer| answer(&line));
        self.seen.send_modify(|seen| seen.push(line.clone()));
        if let Some((status, body)) = own_answer {
            return Ok(Response::builder().status(status).body(Either::Right(Full::from(body)))?);
        }
        let mut held = self.held.subscribe();
        let waiter = Arc::new(line.clone());
        self.waiting.send_modify(|waiting| waiting.push(Arc::downgrade(&waiter)));
        held.wait_for(|held| !held.iter().any(|pattern| line.contains(pattern))).await?;
        drop(waiter);
        if self.forbidden.borrow().iter().any(|pattern| line.contains(pattern)) {
            let refusal = Full::from(r#"{"errcode":"M_FORBIDDEN"}"#);
            return Ok(Response::builder().status(403).body(Either::Right(refusal))?);
        }
        if let Some((_, answer)) = self.inventions.borrow().iter().find(|it| line.contains(&it.0)) {
            return Ok(Response::new(Either::Right(Full::from(answer.to_string()))));
        }

        let stream = TcpStream::connect(self.server).await?;
        stream.set_nodelay(true)?;
        let stream = self.connector.connect(self.server.ip().into(), stream).await?;
        let (mut sender, connection) = client::conn::http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        if self.to_lose.borrow().as_ref().is_some_and(|pattern| line.contains(pattern)) {
            sender.send_request(request).await?;
            anyhow::bail!("the answer is lost");
        }
        if self.to_delay.borrow().as_ref().is_some_and(|pattern| line.contains(pattern)) {
            let answer = sender.send_request(request).await?;
            let waiter = Arc::new(line);
            self.waiting.send_modify(|waiting| waiting.push(Arc::downgrade(&waiter)));
            self.to_delay.subscribe().wait_for(Option::is_none).await?;
            return Ok(answer.map(Either::Left));
        }
        let lies = self.lies.borrow().clone();
        let Some((_, lie)) = lies.iter().find(|(pattern, _)| line.contains(pattern)) else {
            return Ok(sender.send_request(request).await?.map(Either::Left));
        };
        request.headers_mut().remove(header::ACCEPT_ENCODING);
        let (head, body) = sender.send_request(request).await?.into_parts();
        let mut body = body.collect().await?.to_bytes().to_vec();
        if head.status.is_success() {
            lie(&mut body);
        }
        let answer = Response::builder().status(head.status);
        Ok(answer.body(Either::Right(Full::from(body)))?)
    }
}
