//! Pebble, Let's Encrypt's ACME server for tests, with a DNS server that leads every name here.

use std::{fs, net::SocketAddr, path::PathBuf, process::Command};

use bytes::Bytes;
use http::{Request, Response};
use serde_json::json;
use wade_net::{Limits, WebClient};

use crate::harness::{Port, Process, Server, World, eventually};

pub(super) struct Pebble {
    /// The root of the certificates that it issues.
    root: PathBuf,
    world: World,
    directory: Port,
    dns: Port,
    _processes: [Process; 2],
}

impl Pebble {
    /// It checks its challenges at `tls_port`, in place of 443.
    pub(super) async fn start(world: &World, tls_port: u16) -> Self {
        let folder = world.folder("pebble");
        let [directory, management, dns, dns_management] = [(); 4].map(|()| Port::reserve());
        let [dns_address, dns_management] =
            [name_server_address(&dns), dns_management.address()].map(|it| it.to_string());
        let mut name_server = Command::new("pebble-challtestsrv");
        name_server.args(["-http01=", "-https01=", "-tlsalpn01=", "-defaultIPv6="]);
        name_server.args(["-dns01", &dns_address, "-management", &dns_management]);

        let settings = json!({ "pebble": {
            "listenAddress": directory.address(),
            "managementListenAddress": management.address(),
            "certificate": world.certificate(),
            "privateKey": world.private_key(),
            "tlsPort": tls_port,
        }});
        fs::write(folder.join("pebble.json"), settings.to_string()).unwrap();
        let mut authority = Command::new("pebble");
        authority.args(["-strict", "-dnsserver", &dns_address, "-config"]);
        authority.arg(folder.join("pebble.json"));
        // Otherwise it sleeps and refuses good requests at random.
        authority.env("PEBBLE_VA_NOSLEEP", "1").env("PEBBLE_WFE_NONCEREJECT", "0");
        let _processes = [name_server, authority].map(|it| Process::spawn(it, &folder.join("log")));

        let root = folder.join("root.pem");
        fs::copy(world.authority(), &root).unwrap();
        let pebble = Self { root, world: world.clone(), directory, dns, _processes };
        let answer = async |url: &str| pebble.get(url).await.ok();
        let root_url = format!("https://{}/roots/0", management.address());
        let root = eventually("Pebble has a root", async || answer(&root_url).await).await;
        fs::write(&pebble.root, root.body()).unwrap();
        eventually("Pebble answers", async || answer(&pebble.directory_url()).await).await;
        let is_listening = async || tokio::net::TcpStream::connect(&dns_address).await.ok();
        eventually("the DNS server answers", is_listening).await;
        pebble
    }

    pub(super) fn directory_url(&self) -> String {
        format!("https://{}/dir", self.directory.address())
    }

    /// Has `server` use this DNS server, and trust what Pebble issues.
    pub(super) fn introduce_to<'s>(&self, server: &'s mut Server) -> &'s mut Server {
        server.set("federation.extra_ca", self.authorities());
        server.set("federation.name_servers", self.name_servers())
    }

    /// Asks as a browser would that trusts Pebble, over a new connection.
    pub(super) async fn get(&self, url: &str) -> Result<Response<Bytes>, wade_net::Error> {
        let settings = wade_net::Settings {
            extra_ca: self.authorities(),
            name_servers: self.name_servers(),
            ..Default::default()
        };
        let web = WebClient::new(&settings.allowing_any_address()).unwrap();
        web.send(Request::get(url).body(Bytes::new()).unwrap(), Limits::up_to(1 << 20)).await
    }

    fn authorities(&self) -> Vec<PathBuf> {
        vec![self.world.authority(), self.root.clone()]
    }

    fn name_servers(&self) -> Vec<SocketAddr> {
        vec![name_server_address(&self.dns)]
    }
}

/// A [`Port`] is ours only for TCP, and anybody's query may be sent from the same one over UDP.
/// So its number names an address of our own, with a port that Linux does not hand out.
fn name_server_address(reserved: &Port) -> SocketAddr {
    let [high, low] = reserved.address().port().to_be_bytes();
    ([127, 53, high, low], 8053).into()
}
