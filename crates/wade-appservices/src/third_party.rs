//! What application services know of other networks (Application Service API, "Third-party networks").

use std::collections::BTreeMap;

use futures_util::future::join_all;
use serde_json::Value;
use wade_http::Result;
use wade_limits::Payer;

use crate::{Appservice, Appservices};

/// What a client looks for on another network.
#[derive(Clone, Copy, Debug)]
pub enum Lookup {
    User,
    Location,
}

impl Lookup {
    fn path(self) -> &'static str {
        match self {
            Self::User => "user",
            Self::Location => "location",
        }
    }

    /// Whether a result has the fields that clients rely on.
    fn is_well_formed(self, result: &Value) -> bool {
        let id = match self {
            Self::User => &result["userid"],
            Self::Location => &result["alias"],
        };
        id.is_string() && result["protocol"].is_string() && result["fields"].is_object()
    }
}

impl Appservices {
    /// The description of each protocol, or of `only` one. Those of an application service that does
    /// not answer are left out. Where several have one protocol, their instances are put together.
    pub async fn protocols(
        &self,
        payer: Payer,
        only: Option<&str>,
    ) -> Result<BTreeMap<String, Value>> {
        let all = self.all();
        let offers = all.iter().flat_map(|it| it.protocols().map(move |name| (it, name)));
        let offers = Vec::from_iter(offers.filter(|(_, name)| only.is_none_or(|it| it == *name)));
        let answers = join_all(offers.iter().map(|(it, name)| it.describe(name)));
        let answers = self.queries.run(payer, 1, answers).await?;

        let mut protocols = BTreeMap::<String, Value>::new();
        for ((_, name), answer) in offers.into_iter().zip(answers) {
            let Some((description, instances)) = answer else { continue };
            let merged = &mut protocols.entry(name.to_owned()).or_insert(description)["instances"];
            merged.as_array_mut().expect("`describe` has left a list").extend(instances);
        }
        Ok(protocols)
    }

    /// Searches one protocol by its own `fields`. Without a protocol, `fields` has a Matrix user ID
    /// or alias, and all protocols are searched for it.
    pub async fn look_up(
        &self,
        payer: Payer,
        lookup: Lookup,
        protocol: Option<&str>,
        fields: &[(String, String)],
    ) -> Result<Vec<Value>> {
        let path = Vec::from_iter(["thirdparty", lookup.path()].into_iter().chain(protocol));
        let has_it = |it: &&Appservice| it.protocols().any(|its| protocol.is_none_or(|p| p == its));
        let all = self.all();
        let answers = join_all(all.iter().filter(has_it).map(|it| it.query(&path, fields)));
        let answers = self.queries.run(payer, 1, answers).await?;
        let results = answers.iter().flatten().filter_map(Value::as_array).flatten();
        Ok(results.filter(|result| lookup.is_well_formed(result)).cloned().collect())
    }
}

impl Appservice {
    fn protocols(&self) -> impl Iterator<Item = &str> {
        self.registration.protocols.iter().flatten().map(String::as_str)
    }

    /// A protocol's description with an empty list of instances, and those instances with their IDs.
    async fn describe(&self, protocol: &str) -> Option<(Value, Vec<Value>)> {
        let mut description = self.query(&["thirdparty", "protocol", protocol], &[]).await?;
        let mut instances = std::mem::take(description.get_mut("instances")?.as_array_mut()?);
        for instance in &mut instances {
            if let Some(network) = instance["network_id"].as_str() {
                instance["instance_id"] = self.instance_id(network).into();
            }
        }
        Some((description, instances))
    }
}
