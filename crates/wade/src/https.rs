//! The federation listener's TLS, in whichever way the settings ask for it.

use std::sync::Arc;

use anyhow::Result;
use tokio::signal::unix::Signal;
use tokio_rustls::TlsAcceptor;
use wade_net::WebClient;
use wade_tasks::spawn_service;

use crate::{
    data_dir::DataDir,
    settings::{Settings, Tls},
    tls::{Presented, acme::Acme},
};

pub(crate) enum Https {
    /// A reverse proxy sees to it.
    Off,
    FromFiles(Arc<Presented>),
    FromAuthority {
        presented: Arc<Presented>,
        acme: Box<Acme>,
        web: WebClient,
        hangups: Signal,
    },
}

impl Https {
    /// Files are followed from now on, so that a standby's certificate is fresh when it takes over.
    pub(crate) fn start(settings: &Settings, hangups: Signal) -> Result<Self> {
        let host = settings.peers_host();
        Ok(match settings.federation.tls.clone() {
            None => Self::Off,
            Some(Tls::Files(files)) => {
                let presented = Presented::new(host, Some(files.load()?));
                spawn_service("certificate_reload", files.reload(presented.clone(), hangups));
                Self::FromFiles(presented)
            }
            Some(Tls::Acme(acme)) => Self::FromAuthority {
                presented: Presented::new(host, acme.stored(&settings.data_dir)),
                acme: acme.into(),
                web: WebClient::new(&settings.federation.outgoing.clone().allowing_any_address())?,
                hangups,
            },
        })
    }

    pub(crate) fn presented(&self) -> Option<Arc<Presented>> {
        match self {
            Self::Off => None,
            Self::FromFiles(presented) | Self::FromAuthority { presented, .. } => {
                Some(presented.clone())
            }
        }
    }

    pub(crate) fn acceptor(&self) -> Result<Option<TlsAcceptor>> {
        self.presented().map(|presented| presented.acceptor()).transpose()
    }

    /// Only the active process does this, since the authority's challenge is routed to that one.
    pub(crate) async fn renew(self, folder: &DataDir) {
        if let Self::FromAuthority { presented, acme, web, hangups } = self {
            acme.renew(&presented, folder, web, hangups).await;
        }
    }
}
