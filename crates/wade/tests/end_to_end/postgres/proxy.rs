//! A connection to the database that a test can break.

use std::{net::SocketAddr, sync::Arc};

use tokio::{
    io::{self, AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
};

use crate::harness::Server;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fault {
    None,
    /// Nothing gets through, and neither side is told, even when the other hangs up.
    Silence,
    /// The next connection to carry these bytes, in either direction, is closed in their place.
    CloseAt(&'static [u8]),
}

pub(super) struct Proxy(Arc<watch::Sender<Fault>>);

impl Proxy {
    /// From its next start, `server` reaches its database through the proxy.
    pub(super) async fn insert(server: &mut Server) -> Self {
        let (cluster, url) = server.postgres().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (database, ours) = (cluster.address(), listener.local_addr().unwrap());
        server.set("storage.url", url.replace(&database.to_string(), &ours.to_string()));

        let fault = Arc::new(watch::Sender::new(Fault::None));
        let proxy = Self(fault.clone());
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(connect(client, database, fault.clone()));
            }
        });
        proxy
    }

    pub(super) fn set(&self, fault: Fault) {
        self.0.send_replace(fault);
    }

    /// Whether there is no fault, or none that is still to strike.
    pub(super) fn is_clear(&self) -> bool {
        *self.0.borrow() == Fault::None
    }
}

async fn connect(
    mut client: TcpStream,
    database: SocketAddr,
    fault: Arc<watch::Sender<Fault>>,
) -> io::Result<()> {
    let mut database = TcpStream::connect(database).await?;
    client.set_nodelay(true)?;
    database.set_nodelay(true)?;
    let ((from_client, to_client), (from_database, to_database)) =
        (client.split(), database.split());
    tokio::select! {
        ended = forward(from_client, to_database, &fault) => ended,
        ended = forward(from_database, to_client, &fault) => ended,
    }
}

async fn forward(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    fault: &watch::Sender<Fault>,
) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 16];
    loop {
        let length = from.read(&mut buffer).await.unwrap_or(0);
        let bytes = &buffer[..length];
        let now = *fault.subscribe().wait_for(|fault| *fault != Fault::Silence).await.unwrap();
        if matches!(now, Fault::CloseAt(text) if bytes.windows(text.len()).any(|it| it == text)) {
            fault.send_replace(Fault::None);
            return Ok(());
        }
        if bytes.is_empty() {
            return Ok(());
        }
        to.write_all(bytes).await?;
    }
}
