//! The digest extension on the wire.

use std::fmt;

use ruma::{
    OwnedEventId,
    api::federation::authentication::ServerSignatures,
    serde::{Base64, base64::UrlSafe},
};
use serde::{Deserialize, Serialize};
use wade_graph::{Digest, EventHash, FullState, Prefix};
use wade_http::{Caller, Incoming, Satisfies};
use wade_rooms::{Result, View};

use crate::{Dialect, Peer, api::Api};

const PARAMETER: &str = "org.riverbendcommons.state=";

/// About 1 MB. States that are further apart are listed whole.
pub(crate) const MAX_CHANGES: usize = 10_000;

/// A state's digest, in URL-safe Base64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Base64<UrlSafe>", try_from = "Base64<UrlSafe>")]
pub(crate) struct Encoded([u8; 32]);

impl Encoded {
    pub(crate) fn of(view: &View, state: FullState) -> Result<Self> {
        Ok(Self(state.0.digest(view)?.0))
    }

    pub(crate) fn parse(text: &str) -> Option<Self> {
        Base64::parse(text).ok()?.try_into().ok()
    }
}

impl fmt::Display for Encoded {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Base64::from(*self).fmt(f)
    }
}

impl From<Digest> for Encoded {
    fn from(digest: Digest) -> Self {
        Self(digest.0)
    }
}

impl From<Encoded> for Digest {
    fn from(digest: Encoded) -> Self {
        Self(digest.0)
    }
}

impl From<Encoded> for Base64<UrlSafe> {
    fn from(digest: Encoded) -> Self {
        Self::new(digest.0.to_vec())
    }
}

impl TryFrom<Base64<UrlSafe>> for Encoded {
    type Error = std::array::TryFromSliceError;

    fn try_from(digest: Base64<UrlSafe>) -> Result<Self, Self::Error> {
        digest.as_bytes().try_into().map(Self)
    }
}

/// "The full state before this event has this digest here."
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landmark {
    pub(crate) event: OwnedEventId,
    pub(crate) digest: Encoded,
}

impl Landmark {
    /// `org.riverbendcommons.state=EVENT.DIGEST`, the event ID without its `$` so that nothing
    /// needs escaping.
    pub(crate) fn parameter(&self) -> String {
        let event = self.event.as_str().trim_start_matches('$');
        format!("{PARAMETER}{event}.{}", self.digest)
    }

    fn in_query(query: &str) -> Option<Self> {
        let value = query.split('&').find_map(|pair| pair.strip_prefix(PARAMETER))?;
        let (event, digest) = value.split_once('.')?;
        let event = EventHash::parse(&format!("${event}"))?.event_id();
        Some(Self { event, digest: Encoded::parse(digest)? })
    }
}

/// A peer, and the landmark that its request names.
pub(crate) struct PeerAt(pub(crate) Peer, pub(crate) Option<Landmark>);

impl Satisfies<ServerSignatures> for PeerAt {}

impl Caller<Api> for PeerAt {
    async fn authenticate(request: &Incoming, api: &Api) -> wade_http::Result<Self> {
        let query = request.http().uri().query().filter(|_| api.dialect == Dialect::Extended);
        Ok(Self(Peer::authenticate(request, api).await?, query.and_then(Landmark::in_query)))
    }
}

/// What `/state_ids` answers in place of its lists, under `org.riverbendcommons.difference`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Difference<Id = OwnedEventId> {
    pub(crate) removed: Vec<Id>,
    pub(crate) added: Vec<Id>,
}

impl Difference {
    pub(crate) fn changes(&self) -> usize {
        self.removed.len().max(self.added.len())
    }

    /// From the state at `landmark` to `state`, if we share the first and they are close.
    pub(crate) fn since(
        view: &View,
        landmark: &Landmark,
        state: FullState,
    ) -> Result<Option<Self>> {
        let Some(event) = view.find(&landmark.event)? else { return Ok(None) };
        let base = view.meta(event.index)?.state_before().and_then(|base| base.full());
        let Some(base) = base else { return Ok(None) };
        if Encoded::of(view, base)? != landmark.digest {
            return Ok(None);
        }
        let (mut difference, mut changes) = (Self { removed: Vec::new(), added: Vec::new() }, 0);
        base.0.visit_diff(view, state.0, Prefix::ALL, &mut |change| {
            changes += 1;
            if changes <= MAX_CHANGES {
                difference.removed.extend(change.old.map(|old| old.hash.event_id()));
                difference.added.extend(change.new.map(|new| new.hash.event_id()));
            }
        })?;
        Ok((changes <= MAX_CHANGES).then_some(difference))
    }
}
