//! `wade doctor PEER`: each step on the way to another server, made as the server itself makes it.

use std::{net::SocketAddr, sync::Arc};

use anyhow::{Context, Result, ensure};
use ruma::{
    RoomAliasId, ServerName,
    api::federation::{discovery::get_server_keys, query::get_room_information},
};
use wade_graph::Identity;
use wade_net::{Error, Transport};

use super::{finding::Finding, network::LIMITS};
use crate::{
    admin_api::{Api, escape},
    data_dir::SIGNING_KEY_FILE,
    settings::Settings,
    text_file,
};

pub(super) struct Peer<'a> {
    name: &'a ServerName,
    settings: &'a Settings,
    transport: Transport,
}

impl<'a> Peer<'a> {
    pub(super) fn new(name: &'a ServerName, settings: &'a Settings) -> Result<Self> {
        ensure!(
            name != settings.server_name,
            "{name} is this server; run `wade doctor` without a peer"
        );
        let path = settings.data_dir.join(SIGNING_KEY_FILE);
        let file = text_file::read(&path).ok();
        let identity = file.and_then(|file| Identity::parse(&settings.server_name, file.trim()));
        let identity = identity.with_context(|| {
            format!("cannot read {}; run this as the server's user or as root", path.display())
        })?;
        let transport = Transport::new(Arc::new(identity), settings.federation.outgoing.clone())?;
        Ok(Self { name, settings, transport })
    }

    /// What the running server has met with.
    pub(super) async fn so_far(&self) -> Finding {
        let path = format!("/_wade/admin/v1/peers/{}", escape(self.name.as_str()));
        let line = match async { Api::new(self.settings)?.get(&path).await }.await {
            Ok(line) => line,
            Err(error) => {
                return Finding::warning(format!("{error:#}"), "Only the running server knows.");
            }
        };
        let error = match line["last_error"].as_str() {
            Some(error) => {
                format!("the last error was {} s ago: {error}", line["last_error_s_ago"])
            }
            None => "there has been no error since the start".to_owned(),
        };
        if line["is_denied"] == true {
            return Finding::failure(
                "the running server does not federate with it",
                "See `federation.denied_servers`, `federation.allowed_servers` and `moderation.ban_lists`.",
            );
        }
        match line["failing_for_s"].as_u64() {
            Some(seconds) => Finding::warning(
                format!("failing for {seconds} s, with {} events owed; {error}", line["backlog"]),
                "It is tried again by itself, and at once when it contacts this server.",
            ),
            None => Finding::fine(error),
        }
    }

    pub(super) async fn address(&self) -> Finding {
        let (name, outgoing) = (self.name, &self.settings.federation.outgoing);
        if !outgoing.servers.allows(name) {
            return Finding::failure(
                format!("this server does not federate with {name}"),
                "See `federation.denied_servers` and `federation.allowed_servers`.",
            );
        }
        let found = match self.transport.locate(name).await {
            Ok(found) => found,
            Err(error) => {
                return Finding::failure(
                    error.to_string(),
                    "Check the name, and this machine's DNS.",
                );
            }
        };
        let list = Vec::from_iter(found.addresses.iter().map(SocketAddr::to_string)).join(" and ");
        match found.addresses.iter().any(|it| outgoing.permits(it.ip())) {
            true => Finding::fine(format!("{name} is served by {} at {list}", found.name)),
            false => Finding::failure(
                format!("{name} leads only to the private {list}"),
                "If that is right, add the address to `federation.allow_ips`.",
            ),
        }
    }

    pub(super) async fn connection(&self) -> Finding {
        let request = get_server_keys::v2::Request::new();
        let keys = match self.transport.send_within(self.name, request, LIMITS).await {
            Ok(answer) => answer.server_key.deserialize(),
            Err(error) => return Finding::failure(error.to_string(), fix_for(&error)),
        };
        match keys {
            Ok(keys) if keys.server_name == self.name => {
                Finding::fine("it answers over TLS, with its keys")
            }
            Ok(keys) => Finding::failure(
                format!("the server there calls itself {}", keys.server_name),
                "Use that name. If it is wrong, tell its operator.",
            ),
            Err(error) => {
                Finding::failure(format!("its keys are unreadable: {error}"), "Tell its operator.")
            }
        }
    }

    /// Any server checks our signature before it says that it has no such alias.
    pub(super) async fn signature(&self) -> Finding {
        let alias = match RoomAliasId::parse(format!("#wade-doctor:{}", self.name)) {
            Ok(alias) => alias,
            Err(error) => return Finding::failure(error.to_string(), "Check the name."),
        };
        let request = get_room_information::v1::Request::new(alias);
        match self.transport.send_raw(self.name, request, LIMITS).await {
            Err(error) if error.denial().is_none_or(|status| status == 403) => {
                Finding::failure(error.to_string(), fix_for(&error))
            }
            _ => Finding::fine("it takes this server's signed requests"),
        }
    }
}

fn fix_for(error: &Error) -> &'static str {
    match (error, error.refusal().map(|it| it.status.as_u16())) {
        (_, Some(401)) => "It cannot fetch this server's key. Run `wade doctor` without a peer.",
        (_, Some(403)) => "It does not federate with this server. Ask its operator why.",
        (Error::Unreachable(why), _) if why.contains("certificate") => {
            "Tell its operator. If it has a private authority, add that to `federation.extra_ca`."
        }
        (Error::Unreachable(why), _) if why.contains("corrupt message") => {
            "Its port does not speak TLS. Tell its operator."
        }
        (Error::Unreachable(_) | Error::TimedOut, _) => {
            "It is down, or a firewall is in the way, on either side."
        }
        _ => "The server or its reverse proxy is at fault. Tell its operator.",
    }
}
