//! Request authentication: the `X-Matrix` header and the bytes that it signs.
//!
//! ruma's version insists that the whole body is canonical JSON of modest depth. A transaction
//! with one event that is not would then be refused whole, and retried for ever.

use std::io::{self, BufReader, Read};

use bytes::Bytes;
use http::{HeaderValue, Request, header::AUTHORIZATION};
use ruma::{
    OwnedServerName, ServerName,
    serde::{Base64, base64::Standard},
    signatures::KeyPair,
};
use serde_json::Value;
use wade_graph::{Identity, VerifyKey, escaping::Rewriter};

use crate::{Error, canonical::canonical};

/// What a request's `Authorization` header claims.
#[derive(Clone, Debug)]
pub struct XMatrix {
    pub origin: OwnedServerName,
    /// Left out by servers older than version 1.3 of the specification.
    pub destination: Option<OwnedServerName>,
    pub key_id: String,
    signature: Vec<u8>,
}

impl XMatrix {
    /// The first well-formed `X-Matrix` header of `request`.
    pub fn of<T>(request: &Request<T>) -> Option<Self> {
        request.headers().get_all(AUTHORIZATION).iter().find_map(|v| Self::parse(v.to_str().ok()?))
    }

    fn parse(header: &str) -> Option<Self> {
        let (_, list) =
            header.split_once(' ').filter(|(s, _)| s.eq_ignore_ascii_case("X-Matrix"))?;
        // No value that we read can hold a comma, a quote or a backslash.
        let parameters = Vec::from_iter(list.split(',').filter_map(|it| it.trim().split_once('=')));
        let get = |wanted: &str| {
            let (_, value) =
                parameters.iter().rfind(|(name, _)| name.eq_ignore_ascii_case(wanted))?;
            let mut value = value.as_bytes().to_vec();
            value.retain(|byte| !matches!(byte, b'"' | b'\\'));
            String::from_utf8(value).ok()
        };
        let destination = get("destination").map(ServerName::parse);
        Some(Self {
            origin: ServerName::parse(get("origin")?).ok()?,
            destination: destination.transpose().ok()?,
            key_id: get("key")?,
            signature: Base64::<Standard>::parse(get("sig")?).ok()?.into_inner(),
        })
    }

    /// Whether `key` signed `request` for `destination`.
    pub fn holds(
        &self,
        request: &Request<Bytes>,
        destination: &ServerName,
        key: VerifyKey,
    ) -> bool {
        let signed_with = |content: &[u8]| {
            key.verifies(
                &signed_bytes(request, content, &self.origin, destination),
                &self.signature,
            )
        };
        // Most servers send the very bytes that they signed, which saves parsing them.
        signed_with(request.body())
            || canonical(request.body()).is_ok_and(|canonical| signed_with(&canonical))
    }

    /// [`Self::holds`] for a `body` that is too large to hold. It must be sent as it was signed.
    pub fn holds_for_canonical<T>(
        &self,
        head: &Request<T>,
        body: impl Read,
        destination: &ServerName,
        key: VerifyKey,
    ) -> io::Result<bool> {
        let rest = format!(",{}", after_content(head, &self.origin, destination));
        let message = BEFORE_CONTENT.chain(body).chain(rest.as_bytes());
        key.verifies_stream(BufReader::new(message), &self.signature)
    }
}

pub(crate) fn sign(
    request: &mut Request<Bytes>,
    identity: &Identity,
    destination: &ServerName,
) -> Result<(), Error> {
    if !request.body().is_empty() {
        *request.body_mut() = canonical(request.body()).map_err(Error::local)?.into();
    }
    sign_canonical(request, identity, destination)
}

/// [Unescapes](wade_graph::escaping) the canonical body, and signs the request as it will be sent.
pub(crate) fn sign_canonical(
    request: &mut Request<Bytes>,
    identity: &Identity,
    destination: &ServerName,
) -> Result<(), Error> {
    *request.body_mut() = Rewriter::unescaping().rewrite(request.body().clone());
    let (origin, key) = (&identity.server_name, identity.key_id());
    let message = signed_bytes(request, request.body(), origin, destination);
    let sig = identity.key_pair.sign(&message).base64();
    let header = format!(
        r#"X-Matrix origin="{origin}",destination="{destination}",key="{key}",sig="{sig}""#
    );
    let header = HeaderValue::try_from(header).map_err(Error::local)?;
    request.headers_mut().insert(AUTHORIZATION, header);
    Ok(())
}

const BEFORE_CONTENT: &[u8] = br#"{"content":"#;

fn signed_bytes<T>(
    request: &Request<T>,
    content: &[u8],
    origin: &ServerName,
    destination: &ServerName,
) -> Vec<u8> {
    let rest = after_content(request, origin, destination);
    match content {
        [] => [b"{", rest.as_bytes()].concat(),
        _ => [BEFORE_CONTENT, content, b",", rest.as_bytes()].concat(),
    }
}

fn after_content<T>(request: &Request<T>, origin: &ServerName, destination: &ServerName) -> String {
    let method = request.method();
    let uri = Value::from(request.uri().path_and_query().map_or("/", |target| target.as_str()));
    format!(
        r#""destination":"{destination}","method":"{method}","origin":"{origin}","uri":{uri}}}"#
    )
}

#[cfg(test)]
mod tests {
    use ruma::server_name;

    use super::*;

    fn signed(body: &str) -> (Request<Bytes>, VerifyKey) {
        let identity = Identity::from_seed(server_name!("them").into(), "1".into(), &[7; 32]);
        let mut request = Request::put("/send/1").body(body.to_owned().into()).unwrap();
        sign(&mut request, &identity, server_name!("us")).unwrap();
        (request, identity.verify_key())
    }

    fn holds(request: &Request<Bytes>, key: VerifyKey) -> bool {
        XMatrix::of(request).unwrap().holds(request, server_name!("us"), key)
    }

    #[test]
    fn a_body_without_a_canonical_form_is_signed_as_synapse_would() {
        let sent = r#"{ "z": [1.5, 1e+300, 99999999999999999999], "a": "\u00e9\/\n" }"#;
        let (mut request, key) = signed(sent);
        assert_eq!(request.body(), r#"{"a":"é/\n","z":[1.5,1e+300,99999999999999999999]}"#);

        *request.body_mut() = sent.into();
        assert!(holds(&request, key));
    }

    #[test]
    fn nesting_of_any_depth_can_be_signed() {
        let (request, key) = signed(&("[".repeat(30_000) + &"]".repeat(30_000)));
        assert!(holds(&request, key));
    }

    #[test]
    fn a_signature_covers_the_body_the_target_and_the_destination() {
        let (request, key) = signed(r#"{"a":1}"#);
        assert!(!holds(&request.clone().map(|_| r#"{"a":2}"#.into()), key));
        assert!(!XMatrix::of(&request).unwrap().holds(&request, server_name!("other"), key));

        let mut elsewhere = request;
        *elsewhere.uri_mut() = "/send/2".parse().unwrap();
        assert!(!holds(&elsewhere, key));
    }

    #[test]
    fn a_body_that_is_read_in_pieces_is_covered_to_its_last_byte() {
        let body = format!(r#"{{"a":"{}"}}"#, "x".repeat(100_000));
        let (request, key) = signed(&body);
        let claim = XMatrix::of(&request).unwrap();
        let holds = |body: &str, us| claim.holds_for_canonical(&request, body.as_bytes(), us, key);

        assert!(holds(&body, server_name!("us")).unwrap());
        assert!(!holds(&body, server_name!("other")).unwrap());
        assert!(!holds(&body.replace("x\"", "y\""), server_name!("us")).unwrap());
    }

    #[test]
    fn the_header_of_an_older_server_is_understood() {
        let header = XMatrix::parse(r#"X-Matrix  Origin=old:8448 , key="ed25519\:1",sig="AA",x=y"#);
        let header = header.unwrap();
        assert_eq!((header.origin.as_str(), header.key_id.as_str()), ("old:8448", "ed25519:1"));
        assert_eq!(header.destination, None);
    }
}
