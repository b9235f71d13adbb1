//! Address and SRV look-ups.

use std::{
    fmt::Display,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    pin::pin,
    sync::OnceLock,
    time::Duration,
};

use futures_util::future::{Either, select};
use hickory_resolver::{
    Hosts, TokioResolver,
    config::{NameServerConfig, ResolverConfig, ResolverOpts},
    net::{NetError, runtime::TokioRuntimeProvider},
    proto::{
        op::Query,
        rr::{Name, RData, RecordType, rdata::SRV},
    },
    system_conf::read_system_conf,
};
use tokio::time::timeout;

use crate::Error;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);

/// How long IPv6 addresses are awaited once there is an IPv4 address. Some name servers and
/// firewalls drop every query for them.
const WAIT_FOR_IPV6: Duration = Duration::from_millis(200);

/// A host that is in the hosts file must be reachable without a name server. It may still have SRV
/// records, so a name server that answers promptly is heard.
const SRV_TIMEOUT_IF_LISTED: Duration = Duration::from_millis(500);

/// More targets than this are a way to make us query and connect, not a way to be reached.
const MAX_SRV_TARGETS: usize = 8;

/// When the system's search domains are appended to a name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Search {
    /// Only if a name with a dot does not exist as it stands. A homeserver's name is absolute, and a
    /// search domain with a wildcard record would capture them all.
    Last,
    /// As the system says, since the operator may have given a bridge or a gateway a short name.
    AsConfigured,
}

pub(crate) struct Dns {
    name_servers: Vec<SocketAddr>,
    search: Search,
    resolver: OnceLock<TokioResolver>,
    hosts_file: OnceLock<Hosts>,
}

impl Dns {
    /// Asks `name_servers`, or the system's if there are none.
    pub(crate) fn new(name_servers: Vec<SocketAddr>, search: Search) -> Self {
        Self { name_servers, search, resolver: OnceLock::new(), hosts_file: OnceLock::new() }
    }

    /// The addresses of `host`, which may be an IP literal.
    pub(crate) async fn addresses(&self, host: &str, port: u16) -> Result<Vec<SocketAddr>, Error> {
        let known = ip_literal(host).map_or_else(|| self.listed(host), |ip| vec![ip]);
        if !known.is_empty() {
            return Ok(known.into_iter().map(|ip| SocketAddr::new(ip, port)).collect());
        }
        let lookup = async {
            if self.search == Search::Last && host.contains('.') && !host.ends_with('.') {
                match self.both_kinds(&format!("{host}.")).await {
                    Err(error) if error.is_no_records_found() => {}
                    found => return found,
                }
            }
            self.both_kinds(host).await
        };
        let found = lookup.await.map_err(|error| match error.is_no_records_found() {
            true => Error::unreachable(format!("{host} has no address in DNS")),
            false => Error::interrupted(format!("cannot resolve {host}: {error}")),
        })?;
        Ok(found.into_iter().map(|ip| SocketAddr::new(ip, port)).collect())
    }

    async fn both_kinds(&self, name: &str) -> Result<Vec<IpAddr>, NetError> {
        let resolver = self.resolver()?;
        let ask = |kind| async move {
            let found = resolver.lookup(name, kind).await?;
            Ok::<_, NetError>(Vec::from_iter(
                found.answers().iter().filter_map(|it| it.data.ip_addr()),
            ))
        };
        let found = match select(pin!(ask(RecordType::A)), pin!(ask(RecordType::AAAA))).await {
            Either::Left((Ok(v4), v6)) if !v4.is_empty() => {
                (Ok(v4), timeout(WAIT_FOR_IPV6, v6).await.unwrap_or(Ok(Vec::new())))
            }
            Either::Left((v4, v6)) => (v4, v6.await),
            Either::Right((v6, v4)) => (v4.await, v6),
        };
        match found {
            (Err(v4), Err(v6)) => Err(if v4.is_no_records_found() { v6 } else { v4 }),
            (v4, v6) => Ok([v4, v6].into_iter().flatten().flatten().collect()),
        }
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
        let (config, options) = match self.name_servers.is_empty() {
            true => or_this_machine(read_system_conf()),
            false => asking(&self.name_servers),
        };
        let builder = TokioResolver::builder_with_config(config, TokioRuntimeProvider::default());
        let mut builder = builder.with_options(options);
        builder.options_mut().timeout = QUERY_TIMEOUT;
        let resolver = builder.build()?;
        Ok(self.resolver.get_or_init(|| resolver))
    }
}

type Configuration = (ResolverConfig, ResolverOpts);

/// The C library asks this machine if `resolv.conf` is absent or names no server.
fn or_this_machine(system: Result<Configuration, impl Display>) -> Configuration {
    system.unwrap_or_else(|error| {
        tracing::info!("the name server on this machine will be asked: {error}");
        asking(&[(Ipv4Addr::LOCALHOST, 53).into()])
    })
}

fn asking(servers: &[SocketAddr]) -> Configuration {
    (
        ResolverConfig::from_name_servers(servers.iter().map(name_server).collect()),
        ResolverOpts::default(),
    )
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
    use crate::tests::world::World;

    #[test]
    fn a_system_that_names_no_name_server_means_this_machine() {
        let (config, _) = or_this_machine(Err("no nameservers found in config"));
        assert_eq!(config.name_servers()[0].ip, Ipv4Addr::LOCALHOST);
    }

    #[tokio::test]
    async fn a_search_domain_does_not_capture_a_name_that_exists() {
        let world = World::new().await;
        world.address_record("peer.example", [192, 0, 2, 1].into());
        world.address_record("peer.example.pod.test", [192, 0, 2, 2].into());
        world.address_record("synapse.chat.pod.test", [192, 0, 2, 3].into());
        let servers = world.settings.name_servers.iter().map(name_server).collect();
        let config = ResolverConfig::from_parts(None, vec!["pod.test".parse().unwrap()], servers);
        let mut builder =
            TokioResolver::builder_with_config(config, TokioRuntimeProvider::default());
        builder.options_mut().ndots = 5;
        let dns = Dns::new(Vec::new(), Search::Last);
        dns.resolver.get_or_init(|| builder.build().unwrap());

        for (name, address) in [("peer.example", "192.0.2.1:1"), ("synapse.chat", "192.0.2.3:1")] {
            assert_eq!(dns.addresses(name, 1).await.unwrap(), [address.parse().unwrap()]);
        }
    }

    #[tokio::test]
    async fn a_silent_name_server_does_not_show_that_a_host_is_gone() {
        let (world, silent) = (World::new().await, UdpSocket::bind("127.0.0.1:0").await.unwrap());
        let failure = async |name_servers| {
            Dns::new(name_servers, Search::Last).addresses("peer.example.", 1).await.unwrap_err()
        };

        assert!(failure(vec![silent.local_addr().unwrap()]).await.is_interruption());
        assert!(!failure(world.settings.name_servers.clone()).await.is_interruption());
    }

    #[tokio::test]
    async fn a_host_in_the_hosts_file_needs_no_name_server() {
        let silent = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let (dns, mut hosts) =
            (Dns::new(vec![silent.local_addr().unwrap()], Search::Last), Hosts::default());
        hosts.read_hosts_conf(&b"192.0.2.7 peer.example\n"[..]).unwrap();
        dns.hosts_file.set(hosts).unwrap();

        let addresses = dns.addresses("peer.example", 8448).await.unwrap();

        assert_eq!(addresses, ["192.0.2.7:8448".parse().unwrap()]);
        assert!(silent.try_recv(&mut [0; 512]).is_err(), "the name server was asked");
        let services = timeout(QUERY_TIMEOUT, dns.services("_matrix-fed", "peer.example"));
        assert_eq!(services.await, Ok(Vec::new()));
    }
}
