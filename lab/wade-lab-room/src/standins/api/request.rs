//! Reading a request, and checking who made it.

use bytes::Bytes;
use http::{Method, StatusCode};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use percent_encoding::percent_decode_str;
use ruma::{
    OwnedServerName, ServerName, api::federation::authentication::XMatrix, signatures::PublicKeyMap,
};
use serde::de::DeserializeOwned;

use super::reply::Refusal;
use crate::standins::{StandIn, keyring::Keyring};

/// A transaction of the largest events and EDUs.
const MAX_BODY: usize = 150 * 65_536;

pub(super) struct Request {
    http: http::Request<Bytes>,
    path: Vec<String>,
    authorization: Option<XMatrix>,
}

#[derive(Clone)]
pub(super) struct Query(Vec<(String, String)>);

impl Query {
    pub(super) fn all(&self, name: &str) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |(it, _)| it == name).map(|(_, value)| value.as_str())
    }

    pub(super) fn one(&self, name: &str) -> Result<&str, Refusal> {
        let missing = || Refusal::new(StatusCode::BAD_REQUEST, "M_MISSING_PARAM", name);
        self.all(name).next().ok_or_else(missing)
    }
}

impl Request {
    pub(super) async fn read(request: http::Request<Incoming>) -> Result<Self, Refusal> {
        let (head, body) = request.into_parts();
        let body = (Limited::new(body, MAX_BODY).collect().await)
            .map_err(|why| Refusal::new(StatusCode::PAYLOAD_TOO_LARGE, "M_TOO_LARGE", why))?;
        let path = head.uri.path().trim_matches('/').split('/').map(decode).collect();
        let authorization = XMatrix::extract_from_http_headers(&head.headers).ok();
        Ok(Self { http: http::Request::from_parts(head, body.to_bytes()), path, authorization })
    }

    pub(super) fn method(&self) -> &Method {
        self.http.method()
    }

    pub(super) fn path(&self) -> Vec<&str> {
        self.path.iter().map(String::as_str).collect()
    }

    pub(super) fn query(&self) -> Query {
        let pairs = self.http.uri().query().unwrap_or_default().split('&');
        let pairs = pairs.filter_map(|pair| pair.split_once('='));
        Query(pairs.map(|(name, value)| (decode(name), decode(value))).collect())
    }

    pub(super) fn json<T: DeserializeOwned>(&self) -> Result<T, Refusal> {
        serde_json::from_slice(self.http.body()).map_err(Refusal::bad_json)
    }

    pub(super) fn claimed_origin(&self) -> Option<&ServerName> {
        Some(&self.authorization.as_ref()?.origin)
    }

    /// The server whose signature the request bears.
    pub(super) async fn authenticate(
        &self,
        at: &StandIn,
        keyring: &Keyring,
    ) -> Result<OwnedServerName, String> {
        let uri = self.http.uri();
        let claim = self.authorization.as_ref().ok_or_else(|| format!("{uri} is not signed"))?;
        let keys = keyring.keys(at, &claim.origin, &[claim.key.as_str()]).await?;
        let keys = PublicKeyMap::from([(claim.origin.to_string(), keys)]);
        match claim.verify_http_request(&self.http, &at.caller.name, &keys) {
            Ok(()) => Ok(claim.origin.clone()),
            Err(why) => Err(format!("{uri} from {}: {why}", claim.origin)),
        }
    }
}

fn decode(text: &str) -> String {
    percent_decode_str(text).decode_utf8_lossy().into_owned()
}
