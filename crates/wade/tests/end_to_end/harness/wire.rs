//! A connection on which the test writes every byte, for callers who are slow or never finish.

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
};

use ruma::{CanonicalJsonObject, signatures::sign_json};
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::{TcpSocket, TcpStream},
};
use tokio_rustls::TlsConnector;
use wade_graph::Identity;
use wade_net::Stream;

use super::{Answer, Server, World, in_time};

pub(crate) struct Wire(BufReader<Box<dyn Stream>>);

/// Opens connections to one server's federation port.
#[derive(Clone)]
pub(crate) struct Dialler {
    server: SocketAddr,
    tls: TlsConnector,
}

impl Dialler {
    pub(crate) fn new(world: &World, server: &Server) -> Self {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(world.authority()).unwrap()).unwrap();
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let config = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        Self { server: server.federation_address(), tls: Arc::new(config).into() }
    }

    /// From the `n`th loopback address. Number 0 is the one that every honest party uses.
    /// `None` if the server hung up during the handshake.
    pub(crate) async fn dial(&self, n: u32) -> Option<Wire> {
        let tcp = connect(self.server, n).await;
        let stream = self.tls.connect(self.server.ip().into(), tcp).await.ok()?;
        Some(Wire(BufReader::new(Box::new(stream))))
    }
}

async fn connect(server: SocketAddr, n: u32) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    // The system would otherwise take megabytes of an answer that the test is not reading.
    socket.set_recv_buffer_size(16 << 10).unwrap();
    socket.bind((Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + n), 0).into()).unwrap();
    let stream = socket.connect(server).await.unwrap();
    stream.set_nodelay(true).unwrap();
    stream
}

impl Wire {
    /// Without TLS.
    pub(crate) async fn plain(server: SocketAddr) -> Self {
        Self::plain_from(server, 0).await
    }

    /// See [`Dialler::dial`].
    pub(crate) async fn plain_from(server: SocketAddr, n: u32) -> Self {
        Self(BufReader::new(Box::new(connect(server, n).await)))
    }

    /// A server that has hung up is no failure here. It shows when the answer is read.
    pub(crate) async fn send(&mut self, bytes: &[u8]) {
        if self.0.write_all(bytes).await.is_ok() {
            self.0.flush().await.ok();
        }
    }

    pub(crate) async fn send_head(&mut self, method: &str, target: &str, headers: &[&str]) {
        let headers = String::from_iter(headers.iter().map(|header| format!("{header}\r\n")));
        let head = format!("{method} {target} HTTP/1.1\r\nHost: wade\r\n{headers}\r\n");
        self.send(head.as_bytes()).await;
    }

    /// Sends a whole request, and reads nothing.
    pub(crate) async fn request(&mut self, method: &str, target: &str, header: &str, body: &str) {
        self.send_head(method, target, &[header, &format!("Content-Length: {}", body.len())]).await;
        self.send(body.as_bytes()).await;
    }

    /// Waits until an answer has begun or the server has hung up, and reads no more than that.
    pub(crate) async fn await_answer(&mut self) {
        in_time("the server answers", self.0.fill_buf()).await.ok();
    }

    /// The next answer, or `None` if the server hung up. A streamed answer's body is left unread.
    pub(crate) async fn answer(&mut self) -> Option<Answer> {
        let reading = async {
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") {
                self.0.read_line(&mut head).await.ok().filter(|&length| length > 0)?;
            }
            let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
            let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
            self.0.read_exact(&mut body).await.ok()?;
            let body = serde_json::from_slice(&body).unwrap_or_default();
            Some(Answer { status: head[9..12].parse().unwrap(), headers: Default::default(), body })
        };
        in_time("the server answers", reading).await
    }

    pub(crate) async fn read_to_end(&mut self) -> String {
        let mut bytes = Vec::new();
        // A server that hangs up without ending the TLS session has still said all it had to.
        in_time("the server hangs up", self.0.read_to_end(&mut bytes)).await.ok();
        String::from_utf8_lossy(&bytes).into_owned()
    }
}

/// The `Authorization` header with which `signer` would send this request to `destination`.
pub(crate) fn x_matrix(
    signer: &Identity,
    destination: &str,
    method: &str,
    target: &str,
    body: Option<&Value>,
) -> String {
    let (origin, key) = (signer.server_name.as_str(), signer.key_id());
    let mut request =
        json!({ "method": method, "uri": target, "origin": origin, "destination": destination });
    if let Some(body) = body {
        request["content"] = body.clone();
    }
    let mut request: CanonicalJsonObject = serde_json::from_value(request).unwrap();
    sign_json(origin, &signer.key_pair, &mut request).unwrap();
    let signature = &json!(request)["signatures"][origin][key.to_string()];
    format!(
        r#"Authorization: X-Matrix origin="{origin}",destination="{destination}",key="{key}",sig={signature}"#
    )
}
