//! The name of a piece of media.

use rand::distr::{Alphanumeric, SampleString};
use ruma::{OwnedMxcUri, OwnedServerName, ServerName};
use wade_http::{MatrixError, Result};
use wade_limits::media::LABEL_BYTES;
use wade_store::media::MediaKey;

/// An `mxc://` URI whose media ID is safe in a URL. It never becomes part of a file's path.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MediaUri {
    server_name: OwnedServerName,
    media_id: String,
}

impl MediaUri {
    /// Client-Server API, "Content repository", "Security considerations".
    pub fn new(server_name: OwnedServerName, media_id: String) -> Result<Self> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        let fits = |text: &str| (1..=LABEL_BYTES).contains(&text.len());
        if !fits(server_name.as_str()) || !fits(&media_id) || !media_id.bytes().all(is_allowed) {
            return Err(MatrixError::not_found("That is not a media ID"));
        }
        Ok(Self { server_name, media_id })
    }

    /// `None` unless `text` is an `mxc://` URI.
    pub fn parse(text: &str) -> Option<Self> {
        let (server_name, media_id) = text.strip_prefix("mxc://")?.split_once('/')?;
        Self::new(server_name.try_into().ok()?, media_id.to_owned()).ok()
    }

    /// Every `mxc://` URI in `text`, which may be JSON with HTML in it.
    pub fn all_in(text: &str) -> impl Iterator<Item = Self> {
        text.split("mxc://").skip(1).filter_map(|rest| {
            let (server_name, rest) = rest.split_once('/')?;
            let id =
                rest.split(|c: char| !c.is_ascii_alphanumeric() && !"-_".contains(c)).next()?;
            Self::new(server_name.try_into().ok()?, id.to_owned()).ok()
        })
    }

    /// Any user who knows the ID may download the file, so it cannot be guessed.
    pub(crate) fn random(server_name: OwnedServerName) -> Self {
        Self { server_name, media_id: Alphanumeric.sample_string(&mut rand::rng(), 24) }
    }

    pub fn to_mxc(&self) -> OwnedMxcUri {
        format!("mxc://{}/{}", self.server_name, self.media_id).into()
    }

    pub fn server_name(&self) -> &ServerName {
        &self.server_name
    }

    pub(crate) fn media_id(&self) -> &str {
        &self.media_id
    }

    pub(crate) fn original(&self) -> MediaKey {
        self.key(String::new())
    }

    pub(crate) fn key(&self, variant: String) -> MediaKey {
        MediaKey { server_name: self.server_name.clone(), media_id: self.media_id.clone(), variant }
    }
}
