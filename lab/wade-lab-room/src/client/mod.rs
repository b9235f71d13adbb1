//! Signed federation requests, in the name of any server whose key is at hand.

mod discovery;
mod pool;

use std::{collections::BTreeMap, error::Error, io, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use http::{Method, Request, Response, header};
use http_body_util::{BodyExt, Full};
use hyper_util::rt::TokioIo;
use ruma::{OwnedServerName, ServerName};
use rustls::pki_types;
use serde::Serialize;
use serde_json::value::RawValue;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

pub use self::discovery::Discovery;
use self::{
    discovery::Discovered,
    pool::{Connection, Pool},
};
use crate::{Authority, CertificateError, Key, Sockets, authority::bare_host};

/// As long as Synapse waits for a transaction's answer.
const TIMEOUT: Duration = Duration::from_secs(60);

/// The server that makes a request.
#[derive(Clone, Debug)]
pub struct Caller {
    pub name: OwnedServerName,
    pub key: Key,
}

/// A request's method, target and body.
#[derive(Clone, Copy, Debug)]
pub struct Call<'a> {
    pub method: &'a Method,
    /// The path and query, already percent-encoded.
    pub uri: &'a str,
    /// Canonical JSON, since it is signed as it stands.
    pub body: Option<&'a RawValue>,
}

impl<'a> Call<'a> {
    pub fn get(uri: &'a str) -> Self {
        Self { method: &Method::GET, uri, body: None }
    }

    pub fn put(uri: &'a str, body: &'a RawValue) -> Self {
        Self { method: &Method::PUT, uri, body: Some(body) }
    }

    pub fn post(uri: &'a str, body: &'a RawValue) -> Self {
        Self { method: &Method::POST, uri, body: Some(body) }
    }
}

/// Why a request got no answer.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error("no address is given for {0}, and it is not on this machine")]
    NoAddress(OwnedServerName),
    #[error("cannot connect: {0}")]
    Connect(#[from] io::Error),
    #[error("cannot form the request: {0}")]
    Malformed(#[from] http::Error),
    #[error("{0}{cause}", cause = .0.source().map(|cause| format!(": {cause}")).unwrap_or_default())]
    Http(#[from] hyper::Error),
    #[error("no answer within {TIMEOUT:?}")]
    Timeout,
}

/// Calls the lab's servers over TLS. It knows their addresses, and so reaches nobody outside the lab.
pub struct FederationClient {
    tls: TlsConnector,
    addresses: BTreeMap<OwnedServerName, SocketAddr>,
    sockets: Arc<dyn Sockets>,
    pool: Pool,
    discovered: Discovered,
}

impl FederationClient {
    /// A server is dialled at its entry in `addresses`, or else at its name if that is a loopback
    /// address with a port.
    pub fn new(
        authority: &Authority,
        addresses: BTreeMap<OwnedServerName, SocketAddr>,
        sockets: Arc<dyn Sockets>,
    ) -> Result<Self, CertificateError> {
        let tls = Arc::new(authority.client_config()?).into();
        Ok(Self { tls, addresses, sockets, pool: Pool::new(), discovered: Discovered::default() })
    }

    pub(crate) fn with_discovery(mut self, needed: Discovery) -> Self {
        self.discovered.needed = needed;
        self
    }

    /// Makes one request and reads its whole answer. The request may be repeated, if it met a
    /// connection that the peer had just closed.
    pub async fn call(
        &self,
        from: &Caller,
        to: &ServerName,
        call: Call<'_>,
    ) -> Result<Response<Bytes>, CallError> {
        let request = signed(from, to, call)?;
        let pair = (from.name.clone(), to.to_owned());
        let exchange = async {
            let mut answered = None;
            if let Some(mut connection) = self.pool.take(&pair)
                && connection.ready().await.is_ok()
                && let Ok(response) = connection.send_request(request.clone()).await
            {
                answered = Some((connection, response));
            }
            let (connection, response) = match answered {
                Some(answered) => answered,
                None => {
                    Box::pin(self.discovered.ensure(&pair, self.ask_website(from, to))).await?;
                    let mut connection = self.connect(&from.name, to).await?;
                    let response = connection.send_request(request).await?;
                    (connection, response)
                }
            };
            let (head, body) = response.into_parts();
            let body = body.collect().await?.to_bytes();
            self.pool.keep(pair, connection);
            Ok(Response::from_parts(head, body))
        };
        timeout(TIMEOUT, exchange).await.unwrap_or(Err(CallError::Timeout))
    }

    /// Makes a request whose answer goes on for as long as the peer likes, and reads that away.
    pub(crate) async fn listen(
        &self,
        from: &Caller,
        to: &ServerName,
        call: Call<'_>,
    ) -> Result<(), CallError> {
        let mut connection = self.connect(&from.name, to).await?;
        let mut body = connection.send_request(signed(from, to, call)?).await?.into_body();
        while body.frame().await.transpose()?.is_some() {}
        Ok(())
    }

    /// The website is the server's own listener, called on a connection of its own.
    async fn ask_website(&self, from: &Caller, to: &ServerName) -> Result<(), CallError> {
        let request = Request::get("/.well-known/matrix/server").header(header::HOST, to.as_str());
        let request = request.body(Full::default())?;
        let answer = self.connect(&from.name, to).await?.send_request(request).await?;
        Ok(answer.into_body().collect().await.map(drop)?)
    }

    async fn connect(&self, from: &ServerName, to: &ServerName) -> Result<Connection, CallError> {
        let address = self.address(to).ok_or_else(|| CallError::NoAddress(to.to_owned()))?;
        let host = pki_types::ServerName::try_from(bare_host(to).to_owned());
        let stream = self.sockets.connect(self.address(from).map(|own| own.ip()), address).await?;
        let stream = self.tls.connect(host.map_err(io::Error::other)?, stream).await?;
        let (connection, driver) =
            hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(driver);
        Ok(connection)
    }

    pub(crate) fn address(&self, server: &ServerName) -> Option<SocketAddr> {
        let in_name = || server.as_str().parse().ok().filter(|a: &SocketAddr| a.ip().is_loopback());
        self.addresses.get(server).copied().or_else(in_name)
    }
}

fn signed(from: &Caller, to: &ServerName, call: Call<'_>) -> http::Result<Request<Full<Bytes>>> {
    #[derive(Serialize)]
    struct Signed<'a> {
        #[serde(skip_serializing_if = "Option::is_none")]
        content: Option<&'a RawValue>,
        destination: &'a ServerName,
        method: &'a str,
        origin: &'a ServerName,
        uri: &'a str,
    }

    let (Caller { name, key }, Call { method, uri, body }) = (from, call);
    let signed =
        Signed { content: body, destination: to, method: method.as_str(), origin: name, uri };
    let sig = key.signature(&serde_json::to_vec(&signed).expect("every key is a string"));
    let id = key.id();
    Request::builder()
        .method(method)
        .uri(uri)
        .header(header::HOST, to.as_str())
        .header(header::CONTENT_TYPE, "application/json")
        .header(
            header::AUTHORIZATION,
            format!(r#"X-Matrix origin="{name}",destination="{to}",key="{id}",sig="{sig}""#),
        )
        .body(body.map_or_else(Full::default, |body| body.get().to_owned().into()))
}
