//! The user IDs, aliases or room IDs that an application service has registered for.

use regex::bytes::{Regex, RegexBuilder};
use serde::Deserialize;

/// An identifier is in it if any of its patterns matches.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "Option<Vec<Pattern>>")]
pub(crate) struct Namespace(Vec<Pattern>);

#[derive(Clone, Debug, Deserialize)]
struct Pattern {
    regex: StartsWith,
    exclusive: bool,
}

/// As in Synapse, a pattern must match at the start of an identifier, and need not reach its end.
#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "String")]
struct StartsWith(Regex);

impl Namespace {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn contains(&self, id: &str) -> bool {
        self.0.iter().any(|pattern| pattern.matches(id))
    }

    /// Whether nobody else may create `id`.
    pub(crate) fn reserves(&self, id: &str) -> bool {
        self.0.iter().any(|pattern| pattern.exclusive && pattern.matches(id))
    }
}

impl From<Option<Vec<Pattern>>> for Namespace {
    fn from(patterns: Option<Vec<Pattern>>) -> Self {
        Self(patterns.unwrap_or_default())
    }
}

impl Pattern {
    fn matches(&self, id: &str) -> bool {
        self.regex.0.is_match(id.as_bytes())
    }
}

impl TryFrom<String> for StartsWith {
    type Error = regex::Error;

    fn try_from(pattern: String) -> Result<Self, regex::Error> {
        RegexBuilder::new(&format!("^(?:{pattern})")).unicode(false).build().map(Self)
    }
}
