//! What a provider says about a person.

use openidconnect::AdditionalClaims;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::ProviderSettings;

/// Claims by name. The operator chooses which matter, so they have no types.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub(crate) struct Claims(Map<String, Value>);

impl AdditionalClaims for Claims {}

impl Claims {
    /// Adds those of `more` that are missing.
    pub(crate) fn add(&mut self, more: &impl Serialize) {
        if let Ok(Value::Object(more)) = serde_json::to_value(more) {
            more.into_iter().for_each(|(name, value)| _ = self.0.entry(name).or_insert(value));
        }
    }

    /// Whether every claim that `provider` has use for is here.
    pub(crate) fn are_complete_for(&self, provider: &ProviderSettings) -> bool {
        let names = [&provider.username_claim, &provider.display_name_claim].into_iter();
        names.chain(provider.required_claims.keys()).all(|name| self.0.contains_key(name))
    }

    pub(crate) fn satisfy(&self, provider: &ProviderSettings) -> bool {
        provider.required_claims.iter().all(|(name, required)| match self.0.get(name) {
            Some(Value::Array(values)) => values.contains(required),
            value => value == Some(required),
        })
    }

    pub(crate) fn text(&self, name: &str) -> Option<&str> {
        self.0.get(name)?.as_str().filter(|text| !text.is_empty())
    }
}

/// Somebody who has just logged in at a provider.
pub(crate) struct Person {
    /// The provider never gives it to anybody else, which is not so for a name or an address.
    pub subject: String,
    pub claims: Claims,
}
