//! What `/state_ids` answers in place of its lists, under `org.riverbendcommons.checkpoint`.

use std::collections::BTreeSet;

use ruma::{OwnedEventId, OwnedServerName, api::federation::authentication::ServerSignatures};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use wade_graph::{Prefix, Subtree};
use wade_http::{Caller, Incoming, Satisfies};

use crate::{
    Dialect,
    api::Api,
    digests::{Encoded, PeerAt},
};

/// Asks for a manifest.
pub(crate) const PARAMETER: &str = "org.riverbendcommons.checkpoint=1";

/// The caller of `/state_ids`.
pub(crate) struct Asker {
    pub(crate) peer: PeerAt,
    pub(crate) wants_manifest: bool,
}

impl Satisfies<ServerSignatures> for Asker {}

impl Caller<Api> for Asker {
    async fn authenticate(request: &Incoming, api: &Api) -> wade_http::Result<Self> {
        let query = request.http().uri().query().filter(|_| api.dialect == Dialect::Extended);
        let wants_manifest = query.unwrap_or_default().split('&').any(|pair| pair == PARAMETER);
        Ok(Self { peer: PeerAt::authenticate(request, api).await?, wants_manifest })
    }
}

/// The state is the members in `chunks`, without those `removed` and with the events `added`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub(crate) id: u32,
    /// Of the teller's key that seals the chunks.
    pub(crate) key_id: String,
    pub(super) chunks: Vec<Listed>,
    /// Servers that began to fetch this checkpoint earlier.
    pub(crate) relays: Vec<OwnedServerName>,
    pub(crate) removed: Vec<OwnedEventId>,
    pub(crate) added: Vec<OwnedEventId>,
    /// Members that may have been redacted only after their chunk was packed.
    pub(crate) redacted: BTreeSet<OwnedEventId>,
    /// The members among the `added`, with their auth chains.
    pub(crate) pdus: Vec<Box<RawValue>>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Listed(String, Encoded);

impl From<&Subtree> for Listed {
    fn from(subtree: &Subtree) -> Self {
        Self(subtree.prefix.to_hex(), subtree.digest.into())
    }
}

impl Manifest {
    /// Enough for several million members.
    const MAX_CHUNKS: usize = 16_384;

    /// `None` unless they are of members, in order, and do not overlap.
    pub(crate) fn subtrees(&self) -> Option<Vec<Subtree>> {
        let subtree = |Listed(prefix, digest): &Listed| {
            let prefix = Prefix::from_hex(prefix).filter(|p| Prefix::MEMBERS.covers(p))?;
            Some(Subtree { prefix, digest: (*digest).into() })
        };
        let subtrees: Vec<_> = self.chunks.iter().map(subtree).collect::<Option<_>>()?;
        let is_apart =
            |a: &Subtree, b: &Subtree| a.prefix < b.prefix && !a.prefix.covers(&b.prefix);
        (subtrees.len() <= Self::MAX_CHUNKS && subtrees.is_sorted_by(is_apart)).then_some(subtrees)
    }
}
