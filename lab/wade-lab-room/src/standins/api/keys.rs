//! A stand-in's own keys, and its services as a notary, which include the keys of the dead.

use std::collections::BTreeMap;

use ruma::OwnedServerName;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::json;

use super::{Api, Refusal, Reply};
use crate::standins::StandIn;

#[derive(Deserialize)]
pub(super) struct KeyQuery {
    server_keys: BTreeMap<OwnedServerName, IgnoredAny>,
}

impl Api {
    pub(super) fn own_keys(&self, at: &StandIn) -> Result<Reply, Refusal> {
        let document = self.keyring.document(&at.caller.name);
        Ok(json!(document.ok_or_else(|| Refusal::not_found("no keys"))?).into())
    }

    pub(super) async fn notarize(
        &self,
        at: &StandIn,
        servers: impl Iterator<Item = OwnedServerName>,
    ) -> Reply {
        let mut documents = Vec::new();
        for server in servers {
            documents.extend(self.keyring.notarize(at, &server).await);
        }
        json!({ "server_keys": documents }).into()
    }

    pub(super) async fn query_keys(&self, at: &StandIn, query: KeyQuery) -> Result<Reply, Refusal> {
        Ok(self.notarize(at, query.server_keys.into_keys()).await)
    }
}
