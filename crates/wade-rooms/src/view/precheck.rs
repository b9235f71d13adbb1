//! Authorizing a resync's member events on the thread that has read them (journal/the-resync.md).
//!
//! Whether its auth events allow an event depends on nothing else, so that needs no writer. The event is
//! then dropped while it is still in that thread's cache, and the writer stores the bytes that it came in.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use quick_cache::sync::Cache;
use wade_graph::{
    AuthEvents, Body, CitedMembership, Event, EventHash, EventIndex, Listed, Membership, PackedPdu,
    Pdu, Standpoint, Verified, VerifiedMembership,
};

use crate::{Error, Prechecked, Result, View, prechecked::AllowedMember};

/// A chunk has each event straight after those that it cites.
const RECENT: usize = 8;
/// A few for each version of a room's power levels.
const STANDPOINTS: usize = 8192;

/// Those from which the rules have allowed one user's own join or leave in a room, and so would allow
/// anybody's. Clones share them.
#[derive(Clone)]
pub struct AllowedStandpoints(Arc<Cache<Standpoint, ()>>);

impl Default for AllowedStandpoints {
    fn default() -> Self {
        Self(Cache::new(STANDPOINTS).into())
    }
}

pub struct Precheck<'a> {
    view: &'a View,
    standpoints: &'a AllowedStandpoints,
    implied_create: Option<EventHash>,
    stored: HashMap<EventHash, Arc<Event>>,
    /// The last state events that it was given.
    recent: VecDeque<Recent>,
}

enum Recent {
    Parsed(Listed, Pdu),
    Unparsed(CitedMembership),
}

impl Recent {
    fn listed(&self) -> Listed {
        match self {
            Self::Parsed(listed, _) | Self::Unparsed(CitedMembership { listed, .. }) => *listed,
        }
    }

    /// It has no number yet, and the rules read none.
    fn event(&self) -> Result<Arc<Event>> {
        let pdu = match self {
            Self::Parsed(_, pdu) => pdu.clone(),
            Self::Unparsed(cited) => cited.parse().map_err(Error::invalid)?,
        };
        Ok(Event::new(EventIndex(0), pdu, Vec::new()).into())
    }
}

impl<'a> Precheck<'a> {
    pub fn new(view: &'a View, standpoints: &'a AllowedStandpoints) -> Self {
        let implied_create = view.version().implied_create(view.id());
        Self { view, standpoints, implied_create, stored: HashMap::new(), recent: VecDeque::new() }
    }

    /// `packed` must unpack to the very JSON of the intact `event`.
    pub fn of(&mut self, event: Verified, packed: Option<PackedPdu>) -> Result<Prechecked> {
        // An invite's verdict can change before the writer's turn, if redacted levels get their content back.
        let membership = event.membership().filter(|&it| it != Membership::Invite);
        let is_whole = event.is_proven() && event.body() == Body::Intact;
        let packed = packed.filter(|it| is_whole && it.has_the_names_of(&event));
        let mut allowed = None;
        if let Some((membership, packed)) = membership.zip(packed)
            && self.allowing(&event, &packed)?.is_some()
        {
            allowed = Some(AllowedMember::new(event.hash(), membership, packed));
        }
        if let Some(listed) = event.listed() {
            self.remember(Recent::Parsed(listed, (*event).clone()));
        }
        Ok(Prechecked(allowed.ok_or(event)))
    }

    /// [`Self::of`], which parses only the first event from each standpoint.
    pub fn of_own(&mut self, own: VerifiedMembership) -> Result<Prechecked> {
        let (Listed { hash, slot, membership }, cited) = (own.listed(), &own.packed().auth);
        let mut recent =
            self.recent.iter().map(Recent::listed).filter(|it| it.membership.is_some());
        let earlier = recent.find(|it| it.slot == slot && cited.contains(&it.hash));
        let standpoint = own.standpoint(earlier);
        if self.standpoints.0.get(&standpoint).is_none() {
            let event = own.parse(self.view.version(), self.view.id()).map_err(Error::invalid)?;
            let Some(cited) = self.allowing(&event, own.packed())? else {
                return self.of(event, None);
            };
            if cited.treat_users_alike(&event, earlier.map(|it| it.hash)) {
                self.standpoints.0.insert(standpoint, ());
            }
        }
        let (packed, cited) = own.into_parts();
        self.remember(Recent::Unparsed(cited));
        let membership = membership.expect("it is a join or a leave");
        Ok(Prechecked(Ok(AllowedMember::new(hash, membership, packed))))
    }

    /// The auth events of `event`, if they are at hand and allow it.
    fn allowing(&mut self, event: &Verified, packed: &PackedPdu) -> Result<Option<AuthEvents>> {
        let cited = packed.auth.iter().copied().chain(self.implied_create).map(|it| self.find(it));
        let cited = cited.collect::<Result<Option<AuthEvents>>>()?;
        Ok(cited.filter(|it| it.check_cited(self.view.version(), event).is_ok()))
    }

    fn remember(&mut self, event: Recent) {
        self.recent.truncate(RECENT - 1);
        self.recent.push_front(event);
    }

    fn find(&mut self, hash: EventHash) -> Result<Option<Arc<Event>>> {
        if let Some(recent) = self.recent.iter().find(|it| it.listed().hash == hash) {
            return recent.event().map(Some);
        } else if let Some(event) = self.stored.get(&hash) {
            return Ok(Some(event.clone()));
        }
        let event = self.view.find(&hash.event_id())?;
        self.stored.extend(event.clone().map(|it| (hash, it)));
        Ok(event)
    }
}
