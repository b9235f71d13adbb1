//! Where a client wants its login token.

use serde::{Deserialize, Serialize};
use url::{Position, Url};

/// It must fit in a cookie.
const MAX_BYTES: usize = 2000;

/// A browser would run or show these itself. Any other scheme may be an app's.
const NOT_CLIENTS: [&str; 6] = ["about", "blob", "data", "file", "javascript", "vbscript"];

/// A `redirectUrl` that is safe to link to. Anybody can choose it, so it may well be an attacker's.
#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(try_from = "String", into = "String")]
pub struct ClientUrl(Url);

impl TryFrom<String> for ClientUrl {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let url = Url::parse(&text).ok().filter(|url| url.as_str().len() <= MAX_BYTES);
        let url = url.filter(|url| !NOT_CLIENTS.contains(&url.scheme()));
        url.map(Self).ok_or("that is not the URL of a client")
    }
}

impl From<ClientUrl> for String {
    fn from(url: ClientUrl) -> Self {
        url.0.into()
    }
}

impl ClientUrl {
    /// What to call it when asking the user: only the part that decides who gets the token.
    pub fn recipient(&self) -> String {
        match self.0.scheme() {
            "https" => self.0[Position::BeforeHost..Position::AfterPort].to_owned(),
            "http" => self.0.origin().ascii_serialization(),
            scheme => format!("the app that opens “{scheme}:” links"),
        }
    }

    /// Whether this has the same origin as `listed`, and its path or one below it. A web server
    /// may read `..%2f` or `..;` as a step up, so the rest of the path can have neither sign.
    pub(crate) fn is_within(&self, listed: &Self) -> bool {
        let rest = self.0.path().strip_prefix(listed.0.path().trim_end_matches('/'));
        self.0[..Position::BeforePath] == listed.0[..Position::BeforePath]
            && rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
            && rest.is_some_and(|rest| !rest.contains(['%', ';']))
    }

    /// Any token that it had is removed, as the specification asks.
    pub(crate) fn with_token(&self, token: &str) -> String {
        let others = self.0.query_pairs().filter(|(name, _)| name != "loginToken");
        let mut url = self.0.clone();
        url.query_pairs_mut().clear().extend_pairs(others).append_pair("loginToken", token);
        url.into()
    }
}
