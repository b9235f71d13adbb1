//! One outgoing EDU.

use std::sync::Arc;

use ruma::CanonicalJsonValue;
use serde::Serialize;
use wade_http::{MatrixError, Result};
use wade_limits::sizes;

/// The most in one transaction (Server-Server API, "Transactions").
pub const MAX_EDUS: usize = 100;

/// An EDU as canonical JSON, which a transaction must be in order to be signed. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Edu(pub(crate) Arc<str>);

impl Edu {
    /// Fails if `content` is too large, or has numbers that canonical JSON does not allow.
    pub fn new(edu_type: &str, content: &impl Serialize) -> Result<Self> {
        let content = serde_json::to_value(content).map_err(MatrixError::bad_json)?;
        let edu = serde_json::json!({ "edu_type": edu_type, "content": content });
        let json = CanonicalJsonValue::try_from(edu).map_err(MatrixError::bad_json)?.to_string();
        if json.len() > sizes::EDU {
            return Err(MatrixError::too_large("That is too large to send to another server"));
        }
        Ok(Self(json.into()))
    }

    pub fn json(&self) -> &str {
        &self.0
    }
}
