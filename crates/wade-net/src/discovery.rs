//! From a server name to a route: "Resolving server names" in the server-server specification.

use std::{collections::HashMap, net::SocketAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{
    FutureExt,
    future::{join_all, select_ok},
};
use http::Request;
use ruma::{OwnedServerName, ServerName};
use serde::Deserialize;
use tokio::time;
use wade_limits::sizes;

use crate::{
    Error, body,
    connect::{Connection, Connector, Route},
    dns::ip_literal,
    well_known::{Delegate, WellKnown},
};

/// The head start that a former delegate has over the server's own name.
const FORMER_DELEGATES_START: Duration = Duration::from_millis(500);

/// The ports to assume where a name gives none.
#[derive(Clone, Copy)]
pub(crate) struct DefaultPorts {
    pub(crate) https: u16,
    pub(crate) federation: u16,
}

impl DefaultPorts {
    pub(crate) const STANDARD: Self = Self { https: 443, federation: 8448 };
}

pub(crate) struct Discovery {
    hosts: HashMap<OwnedServerName, SocketAddr>,
    connector: Arc<Connector>,
    well_known: WellKnown,
    default_port: u16,
}

impl Discovery {
    pub(crate) fn new(
        hosts: HashMap<OwnedServerName, SocketAddr>,
        connector: Arc<Connector>,
        ports: DefaultPorts,
    ) -> Self {
        let well_known = WellKnown::new(connector.clone(), ports.https);
        Self { hosts, connector, well_known, default_port: ports.federation }
    }

    /// A server that has no website may drop whatever comes to that port, so a slow look-up is not
    /// waited for if the server is to be found without it.
    pub(crate) async fn connect(&self, server: &ServerName) -> Result<Connection, Error> {
        let by_look_up = async {
            match self.delegate(server).await {
                Delegate::Former(former) => self.guess(server, Some(former)).await,
                Delegate::Named(name) => self.connect_by(server, Some(name)).await,
                Delegate::None => self.connect_by(server, None).await,
            }
        };
        let by_guess =
            async { self.guess(server, self.well_known.guess_if_slow(server).await).await };
        let connection = tokio::select! {
            biased;
            connection = by_look_up => connection,
            Ok(connection) = by_guess => Ok(connection.for_one_request()),
        };
        connection.inspect_err(|_| self.well_known.note_unreachable(server))
    }

    pub(crate) async fn route(&self, server: &ServerName) -> Result<Route, Error> {
        match self.delegate(server).await {
            Delegate::Named(name) | Delegate::Former(name) => {
                self.route_by(server, Some(name)).await
            }
            Delegate::None => self.route_by(server, None).await,
        }
    }

    async fn delegate(&self, server: &ServerName) -> Delegate {
        match self.hosts.contains_key(server) || self.fixed_port(server).is_some() {
            true => Delegate::None,
            false => self.well_known.delegate(server).await,
        }
    }

    /// Seeks `server` at its `former` delegate and under its own name, without its website's word.
    async fn guess(
        &self,
        server: &ServerName,
        former: Option<OwnedServerName>,
    ) -> Result<Connection, Error> {
        if former.is_none() {
            return self.connect_if_there(server, None).await;
        }
        let by_own_name = async {
            time::sleep(FORMER_DELEGATES_START).await;
            self.connect_if_there(server, None).await
        };
        let places = [self.connect_if_there(server, former).boxed(), by_own_name.boxed()];
        select_ok(places).await.map(|(connection, _)| connection)
    }

    /// A certificate is no proof of the right place: a website has the name's, and a provider that
    /// the server has left has its own. So we ask whose keys are served there.
    async fn connect_if_there(
        &self,
        server: &ServerName,
        delegate: Option<OwnedServerName>,
    ) -> Result<Connection, Error> {
        #[derive(Deserialize)]
        struct Keys {
            server_name: OwnedServerName,
        }
        let mut connection = self.connect_by(server, delegate).await?;
        let request = Request::get("/_matrix/key/v2/server").body(Bytes::new());
        let answer = connection.send(request.map_err(Error::local)?).await?;
        let answer = body::read(answer, sizes::SMALL_ANSWER as u64, drop).await?;
        match serde_json::from_slice(answer.body()) {
            Ok(Keys { server_name }) if server_name == server => Ok(connection),
            _ => Err(Error::unreachable(
                "its website names no delegate, and it was not found without",
            )),
        }
    }

    async fn connect_by(
        &self,
        server: &ServerName,
        delegate: Option<OwnedServerName>,
    ) -> Result<Connection, Error> {
        self.connector.connect(self.route_by(server, delegate).await?).await
    }

    async fn route_by(
        &self,
        server: &ServerName,
        delegate: Option<OwnedServerName>,
    ) -> Result<Route, Error> {
        if let Some(&address) = self.hosts.get(server) {
            return Ok(route_to(server, vec![address]));
        }
        // A delegate is resolved like any name, except that it cannot delegate in turn.
        let name = delegate.as_deref().unwrap_or(server);
        let addresses = match self.fixed_port(name) {
            Some(port) => self.connector.dns.addresses(name.host(), port).await?,
            None => self.by_service_records(name.host()).await?,
        };
        Ok(route_to(name, addresses))
    }

    /// The port of a name that leaves nothing to discover but its addresses.
    fn fixed_port(&self, name: &ServerName) -> Option<u16> {
        name.port().or(ip_literal(name.host()).map(|_| self.default_port))
    }

    async fn by_service_records(&self, host: &str) -> Result<Vec<SocketAddr>, Error> {
        let dns = &self.connector.dns;
        let (current, deprecated) =
            tokio::join!(dns.services("_matrix-fed", host), dns.services("_matrix", host));
        let services = if current.is_empty() { deprecated } else { current };
        if services.is_empty() {
            return dns.addresses(host, self.default_port).await;
        }
        // The target "." says that there is no such service, and leaves no addresses.
        let lookups = services
            .iter()
            .filter(|srv| !srv.target.is_root())
            .map(|srv| async { dns.addresses(&srv.target.to_ascii(), srv.port).await });
        Ok(join_all(lookups).await.into_iter().flatten().flatten().collect())
    }
}

fn route_to(name: &ServerName, addresses: Vec<SocketAddr>) -> Route {
    Route { addresses, host: name.host().to_owned(), authority: name.to_string() }
}
