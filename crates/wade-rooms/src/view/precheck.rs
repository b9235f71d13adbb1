//! Authorizing a resync's member events on the thread that has parsed them (journal/the-resync.md).
//!
//! Whether its auth events allow an event depends on nothing else, so that needs no writer. The event is
//! then dropped while it is still in that thread's cache, and the writer stores the bytes that it came in.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use wade_graph::{AuthEvents, Body, Event, EventHash, EventIndex, Membership, PackedPdu, Verified};

use crate::{Prechecked, Result, View, prechecked::AllowedMember};

/// A chunk has each event straight after those that it cites.
const RECENT: usize = 8;

pub struct Precheck<'a> {
    view: &'a View,
    implied_create: Option<EventHash>,
    stored: HashMap<EventHash, Arc<Event>>,
    /// The last events that it was given. They have no numbers yet, and the rules read none.
    recent: VecDeque<Arc<Event>>,
}

impl<'a> Precheck<'a> {
    pub fn new(view: &'a View) -> Self {
        let implied_create = view.version().implied_create(view.id());
        Self { view, implied_create, stored: HashMap::new(), recent: VecDeque::new() }
    }

    /// `packed` must unpack to the very JSON of the intact `event`.
    pub fn of(&mut self, event: Verified, packed: Option<PackedPdu>) -> Result<Prechecked> {
        let allowed = match packed {
            Some(packed) => self.allowed(&event, packed)?,
            None => None,
        };
        self.recent.truncate(RECENT - 1);
        self.recent.push_front(Event::new(EventIndex(0), (*event).clone(), Vec::new()).into());
        Ok(Prechecked(allowed.ok_or(event)))
    }

    fn allowed(&mut self, event: &Verified, packed: PackedPdu) -> Result<Option<AllowedMember>> {
        // An invite's verdict can change before the writer's turn, if redacted levels get their content back.
        let Some(membership) = event.membership().filter(|&it| it != Membership::Invite) else {
            return Ok(None);
        };
        if !event.is_proven() || event.body() != Body::Intact || !packed.has_the_names_of(event) {
            return Ok(None);
        }
        let cited = packed.auth.iter().copied().chain(self.implied_create).map(|it| self.find(it));
        let cited = cited.collect::<Result<Option<AuthEvents>>>()?;
        let is_allowed = cited.is_some_and(|it| it.check_cited(self.view.version(), event).is_ok());
        let (id, hash) = (event.id().to_owned(), event.hash());
        Ok(is_allowed.then_some(AllowedMember { id, hash, membership, packed }))
    }

    fn find(&mut self, hash: EventHash) -> Result<Option<Arc<Event>>> {
        if let Some(event) =
            self.recent.iter().find(|it| it.hash() == hash).or_else(|| self.stored.get(&hash))
        {
            return Ok(Some(event.clone()));
        }
        let event = self.view.find(&hash.event_id())?;
        self.stored.extend(event.clone().map(|it| (hash, it)));
        Ok(event)
    }
}
