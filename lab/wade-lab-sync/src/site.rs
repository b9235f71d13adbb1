//! A server's client API, and the connections to it.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use http::{Request, header};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

/// Clones share their connections.
#[derive(Clone)]
pub(crate) struct Site {
    address: SocketAddr,
    /// Whether users register with one. Its hashing is then most of the time that a crowd takes to gather.
    pub needs_passwords: bool,
    idle: Arc<Mutex<Vec<SendRequest<Full<Bytes>>>>>,
    waited: Arc<Mutex<Duration>>,
}

impl From<SocketAddr> for Site {
    fn from(address: SocketAddr) -> Self {
        Self { address, needs_passwords: false, idle: Arc::default(), waited: Arc::default() }
    }
}

impl Site {
    /// The time that all requests so far have taken.
    pub(crate) fn waited(&self) -> Duration {
        *self.waited.lock().expect("nobody panics")
    }

    /// Fails unless the answer is a success.
    pub(crate) async fn exchange(
        &self,
        request: http::request::Builder,
        body: Bytes,
    ) -> Result<Bytes> {
        let request: Request<_> = request.header(header::HOST, "lab.test").body(body.into())?;
        let (mut connection, path) = (self.connection().await?, request.uri().clone());
        let start = Instant::now();
        let response = connection.send_request(request).await?;
        let (status, body) = (response.status(), response.collect().await?.to_bytes());
        *self.waited.lock().expect("nobody panics") += start.elapsed();
        self.idle.lock().expect("nobody panics").push(connection);
        ensure!(status.is_success(), "{path}: {status} {}", String::from_utf8_lossy(&body));
        Ok(body)
    }

    async fn connection(&self) -> Result<SendRequest<Full<Bytes>>> {
        let next_idle = || self.idle.lock().expect("nobody panics").pop();
        while let Some(mut connection) = next_idle() {
            if connection.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        let stream = TcpStream::connect(self.address).await?;
        stream.set_nodelay(true)?;
        let (connection, driver) = http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(driver);
        Ok(connection)
    }
}
