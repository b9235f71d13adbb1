//! The form in which a filter asks for events: its `event_format` and `event_fields`.

use std::sync::Arc;

use ruma::api::client::filter::{EventFormat, FilterDefinition};
use serde_json::{Value, json};
use wade_http::split_property_path;

/// A filter with more gets whole events, which the specification allows.
const MAX_FIELDS: usize = 100;
/// No event is nested more deeply.
const MAX_DEPTH: usize = 128;

/// The default is whole events in the client's format. Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct Format {
    pub(super) is_federation: bool,
    fields: Option<Arc<[Vec<String>]>>,
}

impl Format {
    pub(crate) fn of(filter: &FilterDefinition) -> Self {
        let fields = filter.event_fields.as_ref().filter(|it| (1..=MAX_FIELDS).contains(&it.len()));
        Self {
            is_federation: filter.event_format == EventFormat::Federation,
            fields: fields.map(|paths| paths.iter().map(|it| split_property_path(it)).collect()),
        }
    }

    pub(super) fn is_default(&self) -> bool {
        !self.is_federation && self.fields.is_none()
    }

    /// The wanted fields of `event`.
    pub(super) fn select(&self, event: Value) -> Value {
        let Some(paths) = &self.fields else { return event };
        let mut selected = json!({});
        for path in paths.iter().filter(|path| path.len() <= MAX_DEPTH) {
            if let Some(value) = path.iter().try_fold(&event, |it, name| it.as_object()?.get(name))
            {
                *path.iter().fold(&mut selected, |it, name| &mut it[name]) = value.clone();
            }
        }
        selected
    }
}
