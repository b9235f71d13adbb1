//! What a client asks for: the whole client API, as one device.

use ruma::OwnedDeviceId;
use wade_accounts::check_device_id;
use wade_http::{MatrixError, Result};

/// Clients still use the second, from before the specification had scopes.
const PREFIXES: [&str; 2] = ["urn:matrix:client:", "urn:matrix:org.matrix.msc2967.client:"];

#[derive(Clone)]
pub(super) struct Scope {
    pub device_id: OwnedDeviceId,
    prefix: &'static str,
}

impl Scope {
    /// Any other token, such as `openid`, is not granted.
    pub(super) fn parse(text: &str) -> Result<Self> {
        for prefix in PREFIXES {
            let tokens = Vec::from_iter(text.split(' ').filter_map(|it| it.strip_prefix(prefix)));
            let devices = Vec::from_iter(tokens.iter().filter_map(|it| it.strip_prefix("device:")));
            if let [id] = devices[..]
                && tokens.contains(&"api:*")
                && id.bytes().all(|it| it.is_ascii_graphic())
            {
                check_device_id(id.into())?;
                return Ok(Self { device_id: id.into(), prefix });
            }
        }
        Err(MatrixError::invalid_param("The scope must name the client API and one device"))
    }

    pub(super) fn granted(&self) -> String {
        format!("{0}api:* {0}device:{1}", self.prefix, self.device_id)
    }
}
