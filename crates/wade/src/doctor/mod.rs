//! `wade doctor`: looks at a server as its peers and clients would, or at a peer as the server does,
//! and says how to fix what is wrong.
//!
//! It changes nothing and takes no lock, so it runs beside the server.

mod finding;
mod machine;
mod network;
mod peer;

use anyhow::{Result, ensure};
use clap::Args;
use ruma::{OwnedServerName, ServerName};

use self::{finding::Finding, network::Network, peer::Peer};
use crate::settings::Settings;

#[derive(Args)]
pub(crate) struct Doctor {
    /// Check the way to this other server instead, and show its last error.
    #[arg(conflicts_with = "ask")]
    peer: Option<OwnedServerName>,
    /// Another homeserver, which is asked for the time and to fetch this server's key.
    #[arg(long, value_name = "SERVER", default_value = "matrix.org")]
    ask: OwnedServerName,
}

#[derive(Default)]
struct Report {
    failures: usize,
}

impl Report {
    /// Prints it at once, since a check behind a firewall takes a while. Says whether it has passed.
    fn add(&mut self, topic: &str, finding: Finding) -> bool {
        self.failures += usize::from(finding.is_failure());
        finding.print(topic);
        !finding.is_failure()
    }
}

impl Doctor {
    pub(crate) async fn run(&self, settings: &Settings) -> Result<()> {
        let mut report = Report::default();
        match &self.peer {
            Some(peer) => check_peer(peer, settings, &mut report).await?,
            None => check_ourselves(&self.ask, settings, &mut report).await?,
        }
        let Report { failures } = report;
        ensure!(
            failures == 0,
            "{failures} of the checks failed; the later ones often follow from the first"
        );
        Ok(())
    }
}

async fn check_ourselves(
    other: &ServerName,
    settings: &Settings,
    report: &mut Report,
) -> Result<()> {
    let network = Network::new(settings)?;
    report.add("disk", machine::disk(settings));
    report.add("ledger", machine::ledger(settings));
    report.add("clock", network.clock(other).await);
    report.add("DNS", network.dns().await);
    report.add("certificate", machine::certificate(settings));
    report.add("server", network.readiness().await);
    report.add("well-known", network.well_known().await);
    let is_reachable = report.add("peers", network.as_a_peer().await);
    report.add("clients", network.as_a_client().await);
    // A server that fails to reach us remembers that, and would turn our first join away.
    if is_reachable {
        report.add("from outside", network.seen_by(other).await);
    }
    Ok(())
}

async fn check_peer(name: &ServerName, settings: &Settings, report: &mut Report) -> Result<()> {
    let peer = Peer::new(name, settings)?;
    if report.add("so far", peer.so_far().await)
        && report.add("address", peer.address().await)
        && report.add("connection", peer.connection().await)
    {
        report.add("signature", peer.signature().await);
    }
    Ok(())
}
