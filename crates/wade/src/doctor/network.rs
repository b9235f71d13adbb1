//! The checks that make requests, through the same code as the server's own.

use std::{
    net::SocketAddr,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Result, bail};
use bytes::Bytes;
use http::{Request, header::DATE};
use ruma::{
    MilliSecondsSinceUnixEpoch, OwnedServerSigningKeyId, ServerName,
    api::federation::discovery::{
        get_remote_server_keys_batch::{self, v2::QueryCriteria},
        get_server_keys, get_server_version,
    },
};
use serde_json::Value;
use wade_graph::Identity;
use wade_net::{Limits, Transport, WebClient};

use super::finding::Finding;
use crate::{data_dir::SIGNING_KEY_FILE, health::READINESS_PATH, settings::Settings, text_file};

pub(super) const LIMITS: Limits = Limits { timeout: Duration::from_secs(15), max_bytes: 1 << 20 };
/// Beyond this, users notice it in the times of their messages.
const TOLERATED_CLOCK_ERROR: Duration = Duration::from_secs(30);

pub(super) struct Network<'a> {
    settings: &'a Settings,
    transport: Transport,
    web: WebClient,
    /// `None` if the key file cannot be read.
    key_id: Option<String>,
}

impl<'a> Network<'a> {
    pub(super) fn new(settings: &'a Settings) -> Result<Self> {
        let outgoing = settings.federation.outgoing.clone().allowing_any_address();
        let key_file = text_file::read(settings.data_dir.join(SIGNING_KEY_FILE)).ok();
        let identity = key_file
            .and_then(|file| wade_graph::Identity::parse(&settings.server_name, file.trim()));
        // None of these requests is signed.
        let nobody =
            Identity::from_seed(settings.server_name.clone(), String::new(), &rand::random());
        Ok(Self {
            settings,
            web: WebClient::new(&outgoing)?,
            transport: Transport::new(Arc::new(nobody), outgoing)?,
            key_id: identity.map(|identity| identity.key_id()),
        })
    }

    pub(super) async fn readiness(&self) -> Finding {
        let address = self.settings.client_listen;
        match self.get(&format!("http://{address}{READINESS_PATH}")).await {
            Ok(_) => Finding::fine("it is running, and ready"),
            Err(error) => Finding::failure(
                format!("it is not ready at {address}: {error}"),
                "Start it with `wade serve`, or see its log (under systemd: `journalctl -u wade`).",
            ),
        }
    }

    pub(super) async fn dns(&self) -> Finding {
        let (name, host) = (&self.settings.server_name, self.settings.peers_host());
        let target = self.settings.federation.conduct.well_known.as_ref().unwrap_or(name);
        let fix = format!("Give {host} an A or AAAA record with this machine's public address.");
        let addresses = match self.transport.locate(target).await {
            Ok(location) => location.addresses,
            Err(error) => return Finding::failure(error.to_string(), fix),
        };
        let list = Vec::from_iter(addresses.iter().map(SocketAddr::to_string)).join(" and ");
        let is_public = |it: &SocketAddr| self.settings.federation.outgoing.permits(it.ip());
        match addresses.iter().any(is_public) {
            true => Finding::fine(format!("{target} leads to {list}")),
            false => Finding::warning(
                format!("from here, {target} leads only to the private {list}"),
                fix + " An entry in /etc/hosts can also cause this, and is harmless.",
            ),
        }
    }

    pub(super) async fn well_known(&self) -> Finding {
        let name = &self.settings.server_name;
        if name.port().is_some() || name.is_ip_literal() {
            return Finding::fine(format!("peers go straight to {name}, and do not ask"));
        }
        let url = format!("https://{name}/.well-known/matrix/server");
        let found = self.transport.locate(name).await.map(|location| location.name);
        let found = found.ok().filter(|found| found != name.as_str());
        match (found, &self.settings.federation.conduct.well_known) {
            (None, None) => Finding::fine("there is none, so peers use port 8448 or an SRV record"),
            (Some(found), Some(wanted)) if found == wanted.as_str() => {
                Finding::fine(format!("{url} sends peers to {found}"))
            }
            (Some(found), None) => Finding::warning(
                format!("{url} sends peers to {found}"),
                format!("If that is this server, set `federation.well_known` to \"{found}\"."),
            ),
            (_, Some(wanted)) => Finding::failure(
                format!("{url} does not send peers to {wanted}"),
                format!(
                    r#"Have it answer {{"m.server": "{wanted}"}}, or pass it on to this server."#
                ),
            ),
        }
    }

    /// From this machine, which a firewall may treat better than others.
    pub(super) async fn as_a_peer(&self) -> Finding {
        let (name, listen) = (&self.settings.server_name, self.settings.federation.listen);
        let fix = match self.settings.federation.tls {
            Some(_) => {
                format!("Let its port through to {listen}, with a certificate that peers trust.")
            }
            None => format!(
                "Have your reverse proxy pass /_matrix/federation and /_matrix/key to {listen}."
            ),
        };
        let answer = self.transport.send_within(name, get_server_keys::v2::Request::new(), LIMITS);
        match answer.await.map(|answer| self.is_our_key(answer.server_key.json().get())) {
            Ok(true) => Finding::fine(format!("{name} answers over TLS, with this server's key")),
            Ok(false) => Finding::failure(
                format!("{name} leads to a server with another key"),
                "Check that DNS and any reverse proxy lead here, and not to an earlier server.",
            ),
            Err(error) => Finding::failure(format!("{name}: {error}"), fix),
        }
    }

    pub(super) async fn as_a_client(&self) -> Finding {
        let Some(url) = &self.settings.client_public_url else {
            return Finding::warning(
                "users must type this server's address into their clients",
                "Set `client.public_url`, so that clients find it from a user ID.",
            );
        };
        let url = url.trim_end_matches('/');
        match self.get(&format!("{url}/_matrix/client/versions")).await {
            Ok(answer) if answer["versions"].is_array() => Finding::fine(format!("{url} answers")),
            outcome => Finding::failure(
                format!(
                    "{url}: {}",
                    outcome.err().map_or("not a homeserver".into(), |it| it.to_string())
                ),
                format!(
                    "Have a reverse proxy pass it to {}, or set `federation.serve_clients`.",
                    self.settings.client_listen
                ),
            ),
        }
    }

    pub(super) async fn clock(&self, other: &ServerName) -> Finding {
        const FIX: &str = "Keep the clock right by NTP, as with `timedatectl set-ntp true`.";
        let asked = SystemTime::now();
        let answer = self.transport.send_raw(other, get_server_version::v1::Request::new(), LIMITS);
        let answer = match answer.await {
            Ok(answer) => answer,
            Err(error) => return unasked(other, &error),
        };
        let date = answer.headers().get(DATE).and_then(|date| date.to_str().ok());
        let Some(theirs) = date.and_then(|date| httpdate::parse_http_date(date).ok()) else {
            return unasked(other, &"it does not tell the time");
        };
        // It read its clock at some time between our question and now.
        let error =
            asked.duration_since(theirs).or_else(|_| theirs.duration_since(SystemTime::now()));
        match error.unwrap_or_default() {
            error if error <= TOLERATED_CLOCK_ERROR => {
                Finding::fine(format!("it agrees with {other}"))
            }
            error => Finding::failure(format!("it is {} s off from {other}", error.as_secs()), FIX),
        }
    }

    /// Any homeserver will fetch a key for whoever asks, though it may answer from its cache. Synapse
    /// fetches only a key that is asked for by its ID.
    pub(super) async fn seen_by(&self, other: &ServerName) -> Finding {
        let mut criteria = QueryCriteria::new();
        criteria.minimum_valid_until_ts = Some(MilliSecondsSinceUnixEpoch::now());
        let keys = self.published_key_ids().await.into_iter().map(|id| (id, criteria.clone()));
        let query = [(self.settings.server_name.clone(), keys.collect())];
        let request = get_remote_server_keys_batch::v2::Request::new(query.into());
        match self.transport.send_within(other, request, Limits::up_to(1 << 20)).await {
            Ok(answer) if answer.server_keys.iter().any(|it| self.is_our_key(it.json().get())) => {
                Finding::fine(format!("{other} has fetched this server's key"))
            }
            Ok(_) => Finding::failure(
                format!("{other} could not fetch this server's key"),
                "A firewall is in the way, perhaps your provider's. \
                 After a failure, a server may not try again for some minutes.",
            ),
            Err(error) => unasked(other, &error),
        }
    }

    /// They come from the running server, since whoever runs this may not read the key file.
    async fn published_key_ids(&self) -> Vec<OwnedServerSigningKeyId> {
        let (name, request) = (&self.settings.server_name, get_server_keys::v2::Request::new());
        let answer = self.transport.send_within(name, request, LIMITS).await.ok();
        let published = answer.and_then(|answer| answer.server_key.deserialize().ok());
        published.into_iter().flat_map(|it| it.verify_keys.into_keys()).collect()
    }

    fn is_our_key(&self, document: &str) -> bool {
        let document: Value = serde_json::from_str(document).unwrap_or_default();
        document["server_name"] == self.settings.server_name.as_str()
            && self.key_id.as_ref().is_none_or(|id| document["verify_keys"].get(id).is_some())
    }

    async fn get(&self, url: &str) -> Result<Value> {
        let answer = self.web.send(Request::get(url).body(Bytes::new())?, LIMITS).await?;
        let body: Value = serde_json::from_slice(answer.body()).unwrap_or_default();
        match (answer.status(), body["error"].as_str()) {
            (status, _) if status.is_success() => Ok(body),
            (_, Some(why)) => bail!("{why}"),
            (status, None) => bail!("{status}"),
        }
    }
}

fn unasked(other: &ServerName, why: &dyn std::fmt::Display) -> Finding {
    Finding::warning(
        format!("not checked, since {other} could not be asked: {why}"),
        "Allow outgoing connections, or name another server with --ask.",
    )
}
