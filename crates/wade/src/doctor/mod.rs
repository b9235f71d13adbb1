//! `wade doctor`: looks at a server as its peers and clients would, and says how to fix what is wrong.
//!
//! It changes nothing and takes no lock, so it runs beside the server.

mod finding;
mod machine;
mod network;

use anyhow::{Result, ensure};
use clap::Args;
use ruma::OwnedServerName;

use self::{finding::Finding, network::Network};
use crate::settings::Settings;

#[derive(Args)]
pub(crate) struct Doctor {
    /// Another homeserver, which is asked for the time and to fetch this server's key.
    #[arg(long, value_name = "SERVER", default_value = "matrix.org")]
    ask: OwnedServerName,
}

impl Doctor {
    pub(crate) async fn run(&self, settings: &Settings) -> Result<()> {
        let (network, mut failures) = (Network::new(settings)?, 0);
        // Each as soon as it is known, since one behind a firewall takes a while.
        let mut report = |topic, finding: Finding| {
            failures += usize::from(finding.is_failure());
            finding.print(topic);
        };
        report("disk", machine::disk(settings));
        report("clock", network.clock(&self.ask).await);
        report("DNS", network.dns().await);
        report("certificate", machine::certificate(settings));
        report("server", network.readiness().await);
        report("well-known", network.well_known().await);
        let from_here = network.as_a_peer().await;
        let is_reachable = !from_here.is_failure();
        report("peers", from_here);
        report("clients", network.as_a_client().await);
        // A server that fails to reach us remembers that, and would turn our first join away.
        if is_reachable {
            report("from outside", network.seen_by(&self.ask).await);
        }
        ensure!(
            failures == 0,
            "{failures} of the checks failed; the later ones often follow from the first"
        );
        Ok(())
    }
}
