//! Address and SRV look-ups.

use std::{
    net::{IpAddr, SocketAddr},
    sync::OnceLock,
    time::Duration,
};

use hickory_resolver::{
    Hosts, TokioResolver,
    config::{LookupIpStrategy, NameServerConfig, ResolverConfig},
    net::{NetError, runtime::TokioRuntimeProvider},
    proto::{
        op::Query,
        rr::{Name, RData, RecordType, rdata::SRV},
    },
};
use tokio::time::timeout;

use crate::Error;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// A host that is in the hosts file must be reachable without a name server. It may still have SRV
/// records, so a name server that answers promptly is heard.
const SRV_TIMEOUT_IF_LISTED: Duration = Duration::from_millis(500);

/// More targets than this are a way to make us query and connect, not a way to be reached.
const MAX_SRV_TARGETS: usize = 8;

pub(crate) struct Dns {
    name_servers: Vec<SocketAddr>,
    resolver: OnceLock<TokioResolver>,
    hosts_file: OnceLock<Hosts>,
}

impl Dns {
    /// Asks `name_servers`, or the system's if there are none.
    pub(crate) fn new(name_servers: Vec<SocketAddr>) -> Self {
        Self { name_servers, resolver: OnceLock::new(), hosts_file: OnceLock::new() }
    }

    /// The addresses of `host`, which may be an IP literal.
    pub(crate) async fn addresses(&self, host: &str, port: u16) -> Result<Vec<SocketAddr>, Error> {
        let known = ip_literal(host).map_or_else(|| self.listed(host), |ip| vec![ip]);
        if !known.is_empty() {
            return Ok(known.into_iter().map(|ip| SocketAddr::new(ip, port)).collect());
        }
        let lookup = async { self.resolver()?.lookup_ip(host).await };
        let found = lookup.await.map_err(|error| match error.is_no_records_found() {
            true => Error::unreachable(format!("{host} has no address in DNS")),
            false => Error::unreachable(format!("cannot resolve {host}: {error}")),
        })?;
        Ok(found.iter().map(|ip| SocketAddr::new(ip, port)).collect())
    }

    /// The targets of `service` at `host`, in the order to try them.
    ///
    /// A failed look-up counts as finding none: the certificate decides whether we arrived.
    pub(crate) async fn services(&self, service: &str, host: &str) -> Vec<SRV> {
        let lookup = async { self.resolver()?.srv_lookup(format!("{service}._tcp.{host}.")).await };
        let found = match self.listed(host).is_empty() {
            true => Ok(lookup.await),
            false => timeout(SRV_TIMEOUT_IF_LISTED, lookup).await,
        };
        let Ok(Ok(found)) = found else { return Vec::new() };
        let records = found.answers().iter().filter_map(|record| match &record.data {
            RData::SRV(srv) => Some(srv.clone()),
            _ => None,
        });
        in_order_of_preference(records)
    }

    /// What the hosts file has for `host`. The resolver reads that too, but would still ask the name
    /// server for the kind of address that the file lacks.
    fn listed(&self, host: &str) -> Vec<IpAddr> {
        let hosts = self.hosts_file.get_or_init(|| Hosts::from_system().unwrap_or_default());
        let Ok(name) = Name::from_ascii(host) else { return Vec::new() };
        let lookup = |kind| hosts.lookup_static_host(&Query::query(name.clone(), kind));
        let found = [RecordType::A, RecordType::AAAA].map(lookup);
        found
            .iter()
            .flatten()
            .flat_map(|it| it.answers())
            .filter_map(|it| it.data.ip_addr())
            .collect()
    }

    fn resolver(&self) -> Result<&TokioResolver, NetError> {
        if let Some(resolver) = self.resolver.get() {
            return Ok(resolver);
        }
        let mut builder = if self.name_servers.is_empty() {
            TokioResolver::builder_tokio()?
        } else {
            let servers = self.name_servers.iter().map(name_server).collect();
            let config = ResolverConfig::from_name_servers(servers);
            TokioResolver::builder_with_config(config, TokioRuntimeProvider::default())
        };
        builder.options_mut().timeout = QUERY_TIMEOUT;
        builder.options_mut().ip_strategy = LookupIpStrategy::Ipv4AndIpv6;
        let resolver = builder.build()?;
        Ok(self.resolver.get_or_init(|| resolver))
    }
}

fn name_server(address: &SocketAddr) -> NameServerConfig {
    let mut server = NameServerConfig::udp_and_tcp(address.ip());
    server.connections.iter_mut().for_each(|connection| connection.port = address.port());
    server
}

/// RFC 2782: lowest priority first, and within a priority at random, in proportion to weight.
fn in_order_of_preference(records: impl Iterator<Item = SRV>) -> Vec<SRV> {
    // The least of several exponential draws belongs to each with a chance proportional to its rate.
    let draw = |srv: &SRV| -rand::random::<f64>().ln() / (f64::from(srv.weight) + 0.01);
    let mut drawn: Vec<_> = records.map(|srv| (draw(&srv), srv)).collect();
    drawn.sort_by(|(x, a), (y, b)| a.priority.cmp(&b.priority).then(x.total_cmp(y)));
    drawn.into_iter().map(|(_, srv)| srv).take(MAX_SRV_TARGETS).collect()
}

/// The address that `host` spells, in the brackets of a server name or URL if it is IPv6.
pub(crate) fn ip_literal(host: &str) -> Option<IpAddr> {
    host.trim_start_matches('[').trim_end_matches(']').parse().ok()
}

#[cfg(test)]
mod tests {
    use tokio::net::UdpSocket;

    use super::*;

    #[tokio::test]
    async fn a_host_in_the_hosts_file_needs_no_name_server() {
        let silent = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (dns, mut hosts) = (Dns::new(vec![silent.local_addr().unwrap()]), Hosts::default());
        hosts.read_hosts_conf(&b"192.0.2.7 peer.example\n"[..]).unwrap();
        dns.hosts_file.set(hosts).unwrap();

        let addresses = dns.addresses("peer.example", 8448).await.unwrap();

        assert_eq!(addresses, ["192.0.2.7:8448".parse().unwrap()]);
        assert!(silent.try_recv(&mut [0; 512]).is_err(), "the name server was asked");
        let services = timeout(QUERY_TIMEOUT, dns.services("_matrix-fed", "peer.example"));
        assert_eq!(services.await, Ok(Vec::new()));
    }
}
