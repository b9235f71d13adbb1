//! What Wade servers say to each other beyond the specification (ruling 1).
//!
//! A server lists its extensions in its key document, which everyone who hears from it has
//! fetched anyway. So nobody is probed, and a plain peer is sent nothing but plain requests.

use std::collections::BTreeSet;

use http::{HeaderName, HeaderValue, Uri};
use ruma::api::{Metadata, OutgoingRequest, error::IntoHttpError, path_builder::PathBuilder};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Extension {
    /// See [`wade_resync::cross_check::digests`], and the endpoint [`states`].
    StateDigests,
    /// The endpoints [`heads`] and [`missed`]. See [`wade_delivery::repair`].
    Heads,
    /// See [`wade_resync::snapshot`].
    #[serde(rename = "checkpoints")]
    Snapshots,
    /// An [`fast_join`] `make_join`, and the endpoint [`feed`].
    #[serde(rename = "express")]
    FastJoin,
    /// The endpoint [`gossip`]. See [`wade_delivery::gossip`].
    #[serde(rename = "relay")]
    Gossip,
    /// The endpoint [`auth_events`](crate::auth_events).
    AuthEvents,
    /// The endpoint [`present`](crate::present).
    Present,
    /// The endpoint [`head_digests`](crate::head_digests).
    HeadDigests,
}

pub type Extensions = BTreeSet<Extension>;

/// How much of the protocol this server speaks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ExtensionMode {
    #[default]
    Extended,
    /// The specification and nothing else.
    Plain,
}

impl ExtensionMode {
    pub fn extensions(self) -> Extensions {
        match self {
            Self::Extended => [
                Extension::Snapshots,
                Extension::StateDigests,
                Extension::Heads,
                Extension::FastJoin,
                Extension::Gossip,
                Extension::AuthEvents,
                Extension::Present,
                Extension::HeadDigests,
            ]
            .into(),
            Self::Plain => [].into(),
        }
    }
}

pub const PREFER: HeaderName = HeaderName::from_static("prefer");

/// A standard request, perhaps with one more `name=value` in its query, where it is signed too.
#[derive(Clone)]
pub struct Extended<R> {
    pub request: R,
    pub parameter: Option<String>,
    /// For a `Prefer` header, which any server may ignore (RFC 7240).
    pub preference: Option<&'static str>,
}

impl<R: Metadata> Metadata for Extended<R> {
    const METHOD: http::Method = R::METHOD;
    const RATE_LIMITED: bool = R::RATE_LIMITED;
    type Authentication = R::Authentication;
    type PathBuilder = R::PathBuilder;
    const PATH_BUILDER: R::PathBuilder = R::PATH_BUILDER;
}

impl<R: OutgoingRequest> OutgoingRequest for Extended<R> {
    type Body = R::Body;
    type EndpointError = R::EndpointError;
    type IncomingResponse = R::IncomingResponse;

    fn try_into_http_request_inner(
        self,
        base_url: &str,
        input: <R::PathBuilder as PathBuilder>::Input<'_>,
    ) -> Result<http::Request<R::Body>, IntoHttpError> {
        let mut request = self.request.try_into_http_request_inner(base_url, input)?;
        if let Some(parameter) = self.parameter {
            let separator = if request.uri().query().is_some() { '&' } else { '?' };
            let uri = Uri::try_from(format!("{}{separator}{parameter}", request.uri()));
            *request.uri_mut() = uri.map_err(http::Error::from)?;
        }
        request
            .headers_mut()
            .extend(self.preference.map(|it| (PREFER, HeaderValue::from_static(it))));
        Ok(request)
    }
}
