//! Loading a room's events from the operator's file.

use std::sync::Arc;

use ruma::{OwnedRoomId, events::TimelineEventType};
use serde::Deserialize;
use serde_json::value::RawValue;
use wade_graph::{Identity, Prefix, RoomVersion, Unverified};
use wade_store::{Limits, Store};

use crate::{
    Error, Imported, Result,
    cache::{Caches, ReadCache},
    engine::{Engine, Loader},
    export,
    tuning::Tuning,
};

const EVENTS_PER_COMMIT: u64 = 4096;

/// An import into a stopped server. It blocks.
///
/// The create event comes first, and every event after its auth events. An event whose parents
/// are all in the file takes its state from them; any other is taken to follow everything before
/// it, which is how a room is loaded without its old messages. Formats, content hashes and the
/// authorization rules are checked. Signatures are not: the keys may be long gone, and the
/// operator vouches for the file. In [an export](crate::View::export), notes give the verdicts and states instead.
pub struct Import {
    loader: Loader,
    cache: ReadCache,
    events: u64,
}

impl Import {
    /// Loads `events`, one JSON object each. The room appears only if all of them could be read.
    /// An error comes with the number of the event that caused it, counting from one.
    pub fn run(
        store: Store,
        identity: Arc<Identity>,
        mut events: impl Iterator<Item = Result<String>>,
    ) -> Result<Imported, (u64, Error)> {
        let store = store.within(Limits::IMPORTING);
        let first = events.next().unwrap_or_else(|| Err(Error::invalid("there are no events")));
        let named = first.and_then(|json| Ok((Self::new_room_in(&store, &json)?, json)));
        let ((id, version), first) = named.map_err(|error| (1, error))?;
        if export::is_export(&first) {
            let (mut count, number) =
                (0, store.unused_room_number().map_err(|error| (1, error.into()))?);
            let lines = [Ok(first)].into_iter().chain(events).inspect(|_| count += 1);
            return export::read(&store, identity, (&id, version), lines).map_err(|error| {
                let _ = store.erase_unannounced_room(number);
                (count, error)
            });
        }
        let mut import = Self::begin(store, identity, id, version).map_err(|error| (1, error))?;

        let outcome = [Ok(first)].into_iter().chain(events).try_for_each(|json| {
            import.events += 1;
            import.add(&json?)
        });
        outcome.and_then(|()| import.finish()).map_err(|error| {
            // If this fails too, what is left belongs to no room and harms none.
            let _ = import.cache.store.erase_unannounced_room(import.cache.number);
            (import.events, error)
        })
    }

    /// The room that `create` begins, unless this server knows it.
    fn new_room_in(store: &Store, create: &str) -> Result<(OwnedRoomId, RoomVersion)> {
        #[derive(Deserialize)]
        struct Create {
            #[serde(rename = "type")]
            kind: TimelineEventType,
            content: Content,
        }
        #[derive(Deserialize)]
        struct Content {
            room_version: Option<String>,
        }
        let Create { kind, content } = serde_json::from_str(create).map_err(Error::invalid)?;
        if kind != TimelineEventType::RoomCreate {
            return Err(Error::invalid("the first event must be the room's m.room.create"));
        }
        let version = content.room_version.as_deref().unwrap_or("1").parse();
        let version = version.map_err(Error::invalid)?;
        let id = parse(version, create)?.room_id().to_owned();
        if store.rooms()?.iter().any(|room| room.id == id) || store.is_closed(&id)? {
            return Err(Error::invalid(format!("this server already knows {id}")));
        }
        Ok((id, version))
    }

    fn begin(
        store: Store,
        identity: Arc<Identity>,
        id: OwnedRoomId,
        version: RoomVersion,
    ) -> Result<Self> {
        let number = store.unused_room_number()?;
        let cache = ReadCache {
            number,
            id,
            version: version.into(),
            store,
            caches: Arc::new(Caches::for_import()),
            tuning: &Tuning::DEFAULT,
        };
        let loader = Loader::new(Engine::load(cache.clone(), identity)?);
        Ok(Self { loader, cache, events: 0 })
    }

    #[expect(clippy::disallowed_methods, reason = "the operator has chosen these events")]
    fn add(&mut self, json: &str) -> Result<()> {
        self.loader.add(parse(self.cache.version.get(), json)?.take_from_operator())?;
        if self.events.is_multiple_of(EVENTS_PER_COMMIT) {
            self.loader.commit()?;
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<Imported> {
        self.loader.commit()?;
        self.cache.store.tidy()?;
        let (state, rejected) = self.loader.finish()?;
        let joined_members = state.tally(&self.cache, Prefix::MEMBERS)?.joined;
        let room_id = self.cache.id.clone();
        Ok(Imported { room_id, events: self.events, rejected, joined_members, history: Vec::new() })
    }
}

fn parse(version: RoomVersion, json: &str) -> Result<Unverified> {
    let json = wade_graph::escaping::escape(json);
    let json: &RawValue = serde_json::from_str(&json).map_err(Error::invalid)?;
    Ok(Unverified::parse(version, json)?)
}
