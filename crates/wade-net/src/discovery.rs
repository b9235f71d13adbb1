//! From a server name to a route: "Resolving server names" in the server-server specification.

use std::{collections::HashMap, net::SocketAddr, sync::Arc};

use futures_util::future::join_all;
use ruma::{OwnedServerName, ServerName};

use crate::{
    Error,
    connect::{Connection, Connector, Route},
    dns::ip_literal,
    well_known::WellKnown,
};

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
        let by_look_up = async { self.connector.connect(self.route(server).await?).await };
        let by_guess = async {
            let guess = self.well_known.guess_if_slow(server).await;
            self.connector.connect(self.route_by(server, guess).await?).await
        };
        let connection = tokio::select! {
            biased;
            connection = by_look_up => connection,
            Ok(connection) = by_guess => Ok(connection.for_one_request()),
        };
        connection.inspect_err(|_| self.well_known.note_unreachable(server))
    }

    pub(crate) async fn route(&self, server: &ServerName) -> Result<Route, Error> {
        if let Some(&address) = self.hosts.get(server) {
            return Ok(route_to(server, vec![address]));
        }
        let delegate = match self.fixed_port(server) {
            Some(_) => None,
            None => self.well_known.delegate(server).await,
        };
        self.route_by(server, delegate).await
    }

    async fn route_by(
        &self,
        server: &ServerName,
        delegate: Option<OwnedServerName>,
    ) -> Result<Route, Error> {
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
