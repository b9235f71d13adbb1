//! Answering calls, or not.

use std::{convert::Infallible, sync::Arc, time::Duration};

use futures_util::{FutureExt, StreamExt, stream::BoxStream};
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use rustls::ServerConfig;
use tokio::{io, time::timeout};
use tokio_rustls::TlsAcceptor;

use super::{StandIn, Tasks, api::Api};
use crate::Socket;

/// How long a connection may go without a handshake or a request.
const IDLE: Duration = Duration::from_secs(30);

type Calls = BoxStream<'static, Box<dyn Socket>>;

pub(super) fn answer(calls: Calls, tls: ServerConfig, api: &Arc<Api>, at: &Arc<StandIn>) {
    let (api, at, tls) = (api.clone(), at.clone(), TlsAcceptor::from(Arc::new(tls)));
    for_each(calls, at.tasks.clone(), move |it| serve(it, tls.clone(), api.clone(), at.clone()));
}

/// Lets every caller wait until it gives up.
pub(super) fn stay_silent(calls: Calls, tasks: Tasks) {
    for_each(calls, tasks, async |mut socket| drop(io::copy(&mut socket, &mut io::sink()).await));
}

fn for_each<F>(
    mut calls: Calls,
    tasks: Tasks,
    answer: impl Fn(Box<dyn Socket>) -> F + Send + 'static,
) where
    F: Future<Output = ()> + Send + 'static,
{
    tasks.clone().spawn(async move {
        while let Some(socket) = calls.next().await {
            tasks.spawn(answer(socket));
        }
    });
}

async fn serve(socket: Box<dyn Socket>, tls: TlsAcceptor, api: Arc<Api>, at: Arc<StandIn>) {
    let Ok(Ok(stream)) = timeout(IDLE, tls.accept(socket)).await else { return };
    // Boxed, so that the many connections that are idle are small.
    let service =
        service_fn(|request| async { Ok::<_, Infallible>(api.answer(request, &at).await) }.boxed());
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE);
    // However the connection ends, it is for the peer to try again.
    let _ = http.serve_connection(TokioIo::new(stream), service).await;
}
