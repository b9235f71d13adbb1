//! This crate's parsers, for the fuzzer.

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Request, StatusCode, header};
use serde_json::Value;
use wade_graph::escaping::{self, Rewriter};

use crate::{Refusal, XMatrix, body::Decoder, canonical::canonical, well_known};

/// Gives `input` to each of them.
#[allow(clippy::unwrap_used, reason = "a panic is how the fuzzer is told")]
pub fn parse(input: &[u8]) {
    let mut request = Request::new(());
    if let Ok(value) = HeaderValue::from_bytes(input) {
        let names = [header::AUTHORIZATION, header::CACHE_CONTROL, header::RETRY_AFTER];
        request.headers_mut().extend(names.map(|name| (name, value.clone())));
    }
    XMatrix::of(&request);
    well_known::lifetime(request.headers());
    Refusal::new(StatusCode::FORBIDDEN, request.headers(), Bytes::copy_from_slice(input));

    for coding in ["gzip", "zstd"].map(HeaderValue::from_static) {
        let headers = HeaderMap::from_iter([(header::CONTENT_ENCODING, coding)]);
        let mut decoder = Decoder::new(&headers, Vec::new(), 1 << 16).unwrap();
        let body = decoder.write(input).and_then(|()| decoder.finish());
        assert!(body.unwrap_or_default().len() <= 1 << 16);
    }

    let mut rewriter = Rewriter::escaping();
    let escaped = Vec::from_iter(input.chunks(7).flat_map(|it| rewriter.rewrite(it.to_vec())));
    assert_eq!(Rewriter::unescaping().rewrite(escaped.clone()), input);
    if let Ok(text) = str::from_utf8(input) {
        assert_eq!(escaping::escape(text).as_bytes(), escaped);
    }

    // A signature covers the canonical form, so that must mean what the body means.
    if let Ok(canonical) = canonical(&escaped)
        && let Ok(meaning) = serde_json::from_slice::<Value>(&escaped)
    {
        assert_eq!(serde_json::from_slice::<Value>(&canonical).unwrap(), meaning);
    }
}
