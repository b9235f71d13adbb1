//! A registration file, read as Synapse reads it.

use std::{fmt, net::IpAddr};

use http::HeaderValue;
use ruma::{OwnedUserId, ServerName, UserId};
use serde::Deserialize;
use serde_saphyr::{DuplicateKeyPolicy, Options, UserMessageFormatter};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;
use wade_net::{IpNet, Url};

use crate::namespace::Namespace;

/// What an operator has allowed one application service. Unknown keys are ignored.
#[derive(Clone, Debug, Deserialize)]
pub struct Registration {
    pub(crate) id: String,
    /// It may be null and must not be missing, so that nobody turns transactions off by mistake.
    #[serde(deserialize_with = "Option::deserialize")]
    pub(crate) url: Option<BaseUrl>,
    pub(crate) as_token: TokenDigest,
    pub(crate) hs_token: Bearer,
    pub(crate) sender_localpart: String,
    pub(crate) namespaces: Namespaces,
    pub(crate) rate_limited: Option<bool>,
    pub(crate) protocols: Option<Vec<String>>,
    pub(crate) ip_range_whitelist: Option<Vec<IpRange>>,
    #[serde(default)]
    pub(crate) receive_ephemeral: bool,
    /// What `receive_ephemeral` was called before v1.13. The transaction's field had another name too.
    #[serde(default, rename = "de.sorunome.msc2409.push_ephemeral")]
    pub(crate) receive_unstable_ephemeral: bool,
    /// Whether transactions carry changes of device lists and counts of one-time keys.
    #[serde(default, rename = "org.matrix.msc3202")]
    pub(crate) receive_key_updates: bool,
    /// A digest of the file's text, which shows whether that has changed.
    #[serde(skip)]
    pub(crate) file: [u8; 32],
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub(crate) struct Namespaces {
    pub users: Namespace,
    pub aliases: Namespace,
    pub rooms: Namespace,
}

/// What is wrong with a registration. It never quotes a token.
#[derive(Debug, thiserror::Error)]
pub enum RegistrationError {
    #[error("{0}")]
    Malformed(String),
    #[error("the `sender_localpart` of `{0}` does not make a user ID")]
    Sender(String),
    #[error("two application services have the `id` `{0}`")]
    SameId(String),
    #[error("the application services `{0}` and `{1}` have the same `as_token`")]
    SameToken(String, String),
}

impl Registration {
    /// Refuses registrations that the server `us` cannot have at the same time.
    pub fn check_together(all: &[Self], us: &ServerName) -> Result<(), RegistrationError> {
        for (count, new) in all.iter().enumerate() {
            let earlier = &all[..count];
            if earlier.iter().any(|it| it.id == new.id) {
                return Err(RegistrationError::SameId(new.id.clone()));
            } else if let Some(other) = earlier.iter().find(|it| it.as_token == new.as_token) {
                return Err(RegistrationError::SameToken(other.id.clone(), new.id.clone()));
            }
            new.sender(us)?;
        }
        Ok(())
    }

    pub(crate) fn sender(&self, us: &ServerName) -> Result<OwnedUserId, RegistrationError> {
        let sender = UserId::parse(format!("@{}:{us}", self.sender_localpart)).ok();
        let sender = sender.filter(|id| id.server_name() == us && id.validate_historical().is_ok());
        sender.ok_or_else(|| RegistrationError::Sender(self.id.clone()))
    }

    pub fn parse(yaml: &str) -> Result<Self, RegistrationError> {
        // An error would otherwise show the lines around it, and a token may be among them.
        let options: Options = serde_saphyr::options! {
            with_snippet: false,
            duplicate_keys: DuplicateKeyPolicy::LastWins,
        };
        let read = serde_saphyr::from_str_with_options(yaml, options).map_err(|error| {
            RegistrationError::Malformed(error.render_with_formatter(&UserMessageFormatter))
        })?;
        Ok(Self { file: Sha256::digest(yaml).into(), ..read })
    }

    pub(crate) fn wants_ephemeral(&self) -> bool {
        self.receive_ephemeral || self.receive_unstable_ephemeral
    }
}

/// All that is kept of an `as_token`. Digests have one length, so comparing them in constant time
/// gives away nothing, not even how long the token is.
#[derive(Clone, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct TokenDigest([u8; 32]);

impl TokenDigest {
    pub(crate) fn of(token: &str) -> Self {
        Self(Sha256::digest(token).into())
    }
}

impl TryFrom<String> for TokenDigest {
    type Error = &'static str;

    fn try_from(token: String) -> Result<Self, Self::Error> {
        (!token.is_empty()).then(|| Self::of(&token)).ok_or("`as_token` is empty")
    }
}

impl PartialEq for TokenDigest {
    fn eq(&self, other: &Self) -> bool {
        self.0.ct_eq(&other.0).into()
    }
}

impl fmt::Debug for TokenDigest {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Sensitive")
    }
}

/// An `hs_token`, as the value of a header that is never printed.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct Bearer(pub HeaderValue);

impl TryFrom<String> for Bearer {
    type Error = &'static str;

    fn try_from(token: String) -> Result<Self, Self::Error> {
        let header = HeaderValue::try_from(format!("Bearer {token}"));
        let mut header = header.map_err(|_| "`hs_token` cannot be sent in a header")?;
        header.set_sensitive(true);
        Ok(Self(header))
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct BaseUrl(Url);

impl BaseUrl {
    /// The URL of an endpoint under `/_matrix/app/v1`. Each segment is escaped.
    pub(crate) fn of(&self, segments: &[&str]) -> Url {
        let mut url = self.0.clone();
        let mut path = url.path_segments_mut().expect("an HTTP URL has a path");
        path.pop_if_empty().extend(["_matrix", "app", "v1"]).extend(segments);
        drop(path);
        url
    }
}

impl TryFrom<String> for BaseUrl {
    type Error = &'static str;

    fn try_from(url: String) -> Result<Self, Self::Error> {
        let url = Url::parse(&url).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
        url.map(Self).ok_or("`url` must be null, or begin with http:// or https://")
    }
}

/// A range such as `10.0.0.0/8`, or a single address.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
pub(crate) struct IpRange(pub IpNet);

impl TryFrom<String> for IpRange {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let range = text.parse().or_else(|_| text.parse::<IpAddr>().map(Into::into));
        range.map(Self).map_err(|_| format!("`{text}` is neither an address nor a range"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IRC: &str = r#"
id: irc
url: http://localhost:9898/bridge/
as_token: secret_one
hs_token: "secret_two"
sender_localpart: ircbot
rate_limited: no
some.other.option: [1, 2]
namespaces:
  users:
  - { regex: '@irc\_\w+\:a\.test', exclusive: true }
  - { regex: "@ada|@bob", exclusive: false }
  aliases:
"#;

    fn complaint(yaml: &str) -> String {
        Registration::parse(yaml).unwrap_err().to_string()
    }

    #[test]
    fn a_complaint_about_an_empty_value_gives_no_advice_on_rust() {
        let empty = complaint(&IRC.replace("id: irc", "id:"));
        assert!(empty.contains("line 2") && !empty.contains("Option<"), "{empty}");
    }

    #[test]
    fn a_pattern_is_anchored_at_the_start_only() {
        let Namespaces { users, aliases, .. } = Registration::parse(IRC).unwrap().namespaces;
        assert!(users.reserves("@irc_Nick:a.test") && aliases.is_empty());
        assert!(users.contains("@bobby:a.test") && !users.reserves("@bobby:a.test"));
        assert!(!users.contains("@not@bob:a.test"));
    }

    #[test]
    fn a_url_keeps_its_path_and_may_be_null_but_not_missing() {
        let url = Registration::parse(IRC).unwrap().url.unwrap().of(&["rooms", "#a/b:c"]);
        assert_eq!(url.path(), "/bridge/_matrix/app/v1/rooms/%23a%2Fb:c");
        let null = IRC.replace("http://localhost:9898/bridge/", "null");
        assert!(Registration::parse(&null).unwrap().url.is_none());
        assert!(complaint(&IRC.replace("url:", "uri:")).contains("`url`"));
    }

    #[test]
    fn neither_an_error_nor_a_debug_print_shows_a_token() {
        let texts = [
            format!("{:?}", Registration::parse(IRC).unwrap()),
            complaint(&IRC.replace("sender_localpart: ircbot", "sender_localpart: [")),
            complaint(&IRC.replace("secret_two", r"secret_two\n")),
            complaint(&IRC.replace("http://", "ftp://")),
        ];
        assert_eq!(texts.iter().find(|text| text.contains("secret")), None);
    }
}
