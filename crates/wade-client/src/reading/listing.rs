//! Lists of state events that may be as long as a whole state. They hold four bytes an event, and
//! read the events themselves while they are being written out.

use std::sync::Arc;

use ruma::api::client::filter::RoomEventFilter;
use serde::{
    Serialize, Serializer,
    ser::{self, SerializeMap, SerializeSeq},
};
use serde_json::Value;
use wade_graph::{Event, EventIndex, Graph, Slot, State};
use wade_http::JsonStream;
use wade_rooms::{MadeUp, Shown};
use wade_store::Moment;

use super::{ClientEvent, Context, Format, Viewer, allows_event, event::replaced_by};

/// Answers with `body`, which is serialized on a thread that may block.
pub(crate) fn stream(body: impl Serialize + Send + 'static) -> JsonStream {
    JsonStream::spawn(move |out| Ok(serde_json::to_writer(out, &body)?))
}

/// Serializes as an array of client events.
pub(crate) struct Listing {
    viewer: Viewer,
    events: Vec<EventIndex>,
    context: Context,
    filter: RoomEventFilter,
    format: Format,
    /// One of the events, and the event that it replaced.
    replacement: Option<(EventIndex, Arc<Event>)>,
    /// Events whose slots were empty at some moment. A [made-up](MadeUp) one is listed for each.
    emptied: Option<(Vec<EventIndex>, Moment)>,
    made_up: Vec<MadeUp>,
}

impl Listing {
    pub(crate) fn new(viewer: &Viewer, mut events: Vec<EventIndex>, context: Context) -> Self {
        events.sort_unstable();
        events.dedup();
        Self {
            viewer: viewer.clone(),
            events,
            context,
            filter: RoomEventFilter::default(),
            format: Format::default(),
            replacement: None,
            emptied: None,
            made_up: Vec::new(),
        }
    }

    pub(crate) fn filtered(self, filter: RoomEventFilter, format: Format) -> Self {
        Self { filter, format, ..self }
    }

    pub(crate) fn with_emptied(self, events: Vec<EventIndex>, now: Moment) -> Self {
        Self { emptied: Some((events, now)), ..self }
    }

    pub(crate) fn with_made_up(self, made_up: Vec<MadeUp>) -> Self {
        Self { made_up, ..self }
    }

    /// Gives the viewer's own member event its `prev_content`, from which a client learns that it
    /// has accepted a direct chat. For every other event that would double what is read.
    pub(crate) fn for_viewer(self, state: State) -> wade_rooms::Result<Self> {
        let own = state.get(&self.viewer.view, Slot::member(&self.viewer.session.user_id))?;
        let Some(own) = own.filter(|own| self.events.binary_search(&own.event).is_ok()) else {
            return Ok(self);
        };
        let replaced = replaced_by(&self.viewer.view, &*self.viewer.view.event(own.event)?)?;
        Ok(Self { replacement: replaced.map(|replaced| (own.event, replaced)), ..self })
    }

    /// Before the filter.
    pub(crate) fn len(&self) -> usize {
        self.events.len() + self.emptied.as_ref().map_or(0, |(events, _)| events.len())
    }

    fn visit<E: ser::Error>(
        &self,
        events: &[EventIndex],
        mut visit: impl FnMut(Shown) -> Result<(), E>,
    ) -> Result<(), E> {
        struct Failure<E>(E);
        impl<E: ser::Error> From<wade_rooms::Error> for Failure<E> {
            fn from(error: wade_rooms::Error) -> Self {
                Self(E::custom(error))
            }
        }
        let visit = |shown: Shown| match allows_event(&self.filter, &shown.event) {
            true => visit(self.viewer.screen(shown)?).map_err(Failure),
            false => Ok(()),
        };
        self.viewer.view.visit_shown(events.iter().copied(), visit).map_err(|Failure(error)| error)
    }
}

impl Serialize for Listing {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut array, version) = (serializer.serialize_seq(None)?, self.viewer.view.version());
        // These go first, so that a real event in the same slot has the last word.
        self.made_up.iter().try_for_each(|event| array.serialize_element(event))?;
        if let Some((emptied, now)) = &self.emptied {
            self.visit(emptied, |it| array.serialize_element(&MadeUp::emptied(&it.event, *now)))?;
        }
        self.visit(&self.events, |shown| {
            let replacement = self.replacement.as_ref().filter(|(it, _)| *it == shown.event.index);
            let mut event = ClientEvent::new(shown, version, self.context);
            event.replaced = replacement.map(|(_, replaced)| replaced.clone());
            array.serialize_element(&event.formatted(&self.format))
        })?;
        array.end()
    }
}

/// Serializes member events as a map from each user to their profile.
pub(crate) struct JoinedMembers(pub Listing);

impl Serialize for JoinedMembers {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Profile<'c> {
            display_name: Option<&'c str>,
            avatar_url: Option<&'c str>,
        }
        let mut map = serializer.serialize_map(None)?;
        self.0.visit(&self.0.events, |Shown { event, .. }| {
            // No rule checks these fields, so they may be of any type.
            let content: Value = event.content_as().unwrap_or_default();
            let profile = Profile {
                display_name: content["displayname"].as_str(),
                avatar_url: content["avatar_url"].as_str(),
            };
            map.serialize_entry(event.state_key().unwrap_or_default(), &profile)
        })?;
        map.end()
    }
}
