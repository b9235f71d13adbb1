//! Asking a server which of the events that we hold have been redacted, where the redactions no longer say.

use std::{collections::BTreeSet, sync::Arc};

use ruma::{
    EventId, OwnedEventId,
    api::federation::{
        authorization::get_event_authorization::v1 as event_auth, event::get_event::v1 as get_event,
    },
};
use wade_graph::{Body, Event, EventIndex};
use wade_keys::{
    Witnesses,
    verify::{parse, usable},
};
use wade_rooms::{LogIndex, Room, View};

use super::{EVENTS_IN_A_PAGE, PeerClient, PeerClients, question::LIMITS};
use crate::failure::{Failure, Result};

/// A server that strips so many more events than there are redactions has some other reason.
const MOST_UNEXPLAINED: usize = 100;

impl PeerClients {
    /// Has `room` apply the redactions since our first join that [lack their targets](View::lacks_its_target). Their own
    /// servers are asked first, since those could have named any target anyway, and then the witnesses.
    pub async fn find_targets(&self, room: &Room) -> Result<()> {
        // Until then we cannot tell what another server may read.
        room.until(|it| it.is_comparable() && it.is_steady && !it.awaits_witnesses).await;
        let _turn = self.recoveries.target_searches.take(room.id()).await;
        let rows = LogIndex::start_of(1)..LogIndex::MAX;
        let redactions = room.read(move |view| view.redactions_without_targets(rows)).await?;
        if redactions.is_empty() {
            return Ok(());
        }
        let authors =
            BTreeSet::from_iter(redactions.iter().map(|it| it.sender().server_name().to_owned()));
        let (witnesses, members) = (Witnesses::of(room).await?, room.status().destinations);
        let servers = authors.iter().chain(witnesses.all().filter(|it| !authors.contains(*it)));
        let (mut unpaired, mut outcome) = (redactions, Err(Failure::NoServers));
        for server in Vec::from_iter(servers.filter(|it| members.contains(it)).cloned()) {
            match self.source(room, server).pair_with_its_copies(unpaired.clone()).await {
                Ok(pairs) => {
                    unpaired.retain(|it| pairs.iter().all(|&(paired, _)| paired != it.index));
                    room.record_targets(pairs).await?;
                    if unpaired.is_empty() {
                        return Ok(());
                    } else if matches!(outcome, Err(Failure::NoServers)) {
                        outcome = Ok(());
                    }
                }
                Err(failure) => outcome = Err(failure),
            }
        }
        outcome
    }
}

impl PeerClient {
    /// Reads what we hold from this server again, the newest first, until each of `redactions` has a target.
    async fn pair_with_its_copies(
        &self,
        redactions: Vec<Arc<Event>>,
    ) -> Result<Vec<(EventIndex, EventIndex)>> {
        let (mut stripped, mut pairs) = (Vec::new(), None);
        let mut new = self.stripped_in_auth_chain().await?;
        let mut rows = LogIndex::MIN..self.room.status().log_end;
        while !rows.is_empty() && pairs.as_ref().map(Vec::len) != Some(redactions.len()) {
            let server = self.server.clone();
            let next =
                move |view: &View| view.whole_on_both(&server, &mut rows).map(|it| (it, rows));
            let (events, rest) = self.room.read(next).await?;
            new.extend(self.stripped_in_history(events).await?);
            if stripped.len() + new.len() > redactions.len() + MOST_UNEXPLAINED {
                pairs = None;
                break;
            }
            for id in std::mem::take(&mut new) {
                if !stripped.contains(&id) && !self.is_whole_elsewhere(&id, &redactions).await? {
                    stripped.push(id);
                }
            }
            let (all, targets) = (redactions.clone(), stripped.clone());
            let pair = move |view: &View| view.pair_with_targets(all, &targets);
            (pairs, rows) = (self.room.read(pair).await?, rest);
        }
        pairs.ok_or_else(|| Failure::bad_answer(&self.server, "it strips more than was redacted"))
    }

    /// Whether its own server or a witness gives `id` whole, and has the `redactions`. Then it is the target of none.
    async fn is_whole_elsewhere(&self, id: &EventId, redactions: &[Arc<Event>]) -> Result<bool> {
        let wanted = id.to_owned();
        let event = self.room.read(move |view| view.find(&wanted)).await?;
        let mut others = BTreeSet::from_iter(Witnesses::of(&self.room).await?.all().cloned());
        others.extend(event.map(|it| it.sender().server_name().to_owned()));
        others.retain(|it| *it != self.server && self.room.status().destinations.contains(it));
        for other in others {
            let other = self.clients.source(&self.room, other);
            let mut is_proof = other.body_of(id).await == Some(Body::Intact);
            for redaction in redactions {
                is_proof = is_proof && other.body_of(redaction.id()).await.is_some();
            }
            if is_proof {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn body_of(&self, id: &EventId) -> Option<Body> {
        let json = self.send(get_event::Request::new(id.to_owned())).await.ok()?.pdu;
        let copy = usable(parse(self.room.version(), self.room.id(), &json))?;
        (copy.id() == id).then(|| copy.body())
    }

    /// No history visibility applies to that of our join, so this covers power levels from before we first came.
    async fn stripped_in_auth_chain(&self) -> Result<Vec<OwnedEventId>> {
        let (version, room, us) = (self.room.version(), self.room.id(), self.room.status().us);
        let mut stripped = Vec::new();
        for join in self.room.read(move |view| view.members_on(&us, 1)).await? {
            let request = event_auth::Request::new(room.to_owned(), join.id().to_owned());
            for json in self.send(request).await?.auth_chain {
                if let Some(copy) = usable(parse(version, room, &json))
                    && copy.body() == Body::Redacted
                    && let id = copy.id().to_owned()
                    && self.room.read(move |view| view.has_intact(&id)).await?
                {
                    stripped.push(copy.id().to_owned());
                }
            }
        }
        Ok(stripped)
    }

    async fn stripped_in_history(&self, events: Vec<OwnedEventId>) -> Result<Vec<OwnedEventId>> {
        let mut stripped = Vec::new();
        for some in events.chunks(EVENTS_IN_A_PAGE) {
            let (mut unseen, mut asked) = (BTreeSet::from_iter(some.iter().cloned()), usize::MAX);
            // An answer has the deepest of those that the server holds.
            while (1..asked).contains(&unseen.len()) {
                asked = unseen.len();
                let from = unseen.iter().cloned().collect();
                let page = self.ask_for_history(from, EVENTS_IN_A_PAGE, LIMITS.timeout).await?;
                let bare = page
                    .copies()
                    .filter(|it| unseen.remove(it.id()) && it.body() == Body::Redacted);
                stripped.extend(bare.map(|it| it.id().to_owned()));
            }
        }
        Ok(stripped)
    }
}
