//! Accepting TLS connections for thousands of servers within one process's open files.

use std::{convert::Infallible, io, net::SocketAddr, sync::Arc, time::Duration};

use http::{HeaderValue, header};
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::ServerConfig;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;

use super::{StandIn, Tasks, api::Api};

/// How long a connection may go without a handshake or a request.
const IDLE: Duration = Duration::from_secs(30);

/// The shard's incoming connections.
pub(super) struct Doors {
    api: Api,
    budget: usize,
    vacancies: Arc<Semaphore>,
    tasks: Tasks,
}

pub(super) fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(1024)
}

impl Doors {
    pub(super) fn new(api: Api, budget: usize, tasks: Tasks) -> Self {
        Self { api, budget, vacancies: Arc::new(Semaphore::new(budget)), tasks }
    }

    pub(super) fn open(
        self: &Arc<Self>,
        listener: TcpListener,
        tls: ServerConfig,
        at: &Arc<StandIn>,
    ) {
        let (doors, at, tls) = (self.clone(), at.clone(), TlsAcceptor::from(Arc::new(tls)));
        self.tasks.spawn(async move {
            loop {
                let Ok((stream, _)) = listener.accept().await else {
                    // Out of files, most likely, and trying again at once would not change that.
                    sleep(Duration::from_millis(100)).await;
                    continue;
                };
                let Ok(place) = doors.vacancies.clone().acquire_owned().await else { return };
                let serving = doors.clone().serve(stream, tls.clone(), at.clone());
                doors.tasks.spawn(async move {
                    serving.await;
                    drop(place);
                });
            }
        });
    }

    async fn serve(self: Arc<Self>, stream: TcpStream, tls: TlsAcceptor, at: Arc<StandIn>) {
        let Ok(Ok(stream)) = timeout(IDLE, tls.accept(stream)).await else { return };
        let service = service_fn(|request| async {
            let mut response = self.api.answer(request, &at).await;
            // Half the budget is kept for connections at work. Saying so in an answer, unlike
            // closing an idle connection, never races the peer's next request.
            if self.vacancies.available_permits() < self.budget / 2 {
                response
                    .headers_mut()
                    .insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(response)
        });
        let mut http = http1::Builder::new();
        http.timer(TokioTimer::new()).header_read_timeout(IDLE);
        // However the connection ends, it is for the peer to try again.
        let _ = http.serve_connection(TokioIo::new(stream), service).await;
    }
}
