//! Asking a server which of the events that we hold have been redacted, where the redactions no longer say.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use ruma::{
    OwnedEventId, OwnedUserId,
    api::federation::authorization::get_event_authorization::v1 as event_auth,
};
use wade_graph::{Body, Event, EventIndex, Unverified};
use wade_keys::{
    Witnesses,
    verify::{parse, usable},
};
use wade_rooms::{LogIndex, Room, View};

use super::{EVENTS_IN_A_PAGE, PeerClient, PeerClients, question::LIMITS};
use crate::failure::{Failure, Result};

/// How a server has given the events that we may read.
#[derive(Default)]
struct Given {
    stripped: BTreeMap<OwnedEventId, OwnedUserId>,
    senders_of_whole: BTreeSet<OwnedUserId>,
}

impl Given {
    fn note(&mut self, copy: &Unverified) {
        let sender = copy.claimed().sender().to_owned();
        if copy.body() == Body::Redacted {
            self.stripped.insert(copy.id().to_owned(), sender);
        } else if copy.claimed().state_key().is_none() {
            self.senders_of_whole.insert(sender);
        }
    }

    fn pair_with(
        &self,
        view: &View,
        redactions: &[Arc<Event>],
    ) -> Result<Option<Vec<(EventIndex, EventIndex)>>> {
        let all = Vec::from_iter(self.stripped.keys().cloned());
        if let pairs @ Some(_) = view.pair_with_targets(redactions.to_vec(), &all)? {
            return Ok(pairs);
        }
        // Synapse also strips all that an erased user has sent.
        let others =
            self.stripped.iter().filter(|(_, sender)| self.senders_of_whole.contains(*sender));
        let others = Vec::from_iter(others.map(|(id, _)| id.clone()));
        Ok(view.pair_with_targets(redactions.to_vec(), &others)?.filter(|pairs| !pairs.is_empty()))
    }
}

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
        let (mut given, mut pairs) = (Given::default(), None);
        self.compare_auth_chain(&mut given).await?;
        let mut rows = LogIndex::MIN..self.room.status().log_end;
        while !rows.is_empty() && pairs.as_ref().map(Vec::len) != Some(redactions.len()) {
            let (server, all) = (self.server.clone(), redactions.clone());
            let next = move |view: &View| -> Result<_> {
                Ok((view.whole_on_both(&server, &mut rows)?, rows))
            };
            let (events, rest) = self.room.read(next).await?;
            self.compare_history(events, &mut given).await?;
            let pair = move |view: &View| given.pair_with(view, &all).map(|pairs| (pairs, given));
            ((pairs, given), rows) = (self.room.read(pair).await?, rest);
        }
        pairs.ok_or_else(|| Failure::bad_answer(&self.server, "it strips more than was redacted"))
    }

    /// No history visibility applies to it, so this covers power levels from before our first join.
    async fn compare_auth_chain(&self, given: &mut Given) -> Result<()> {
        let (version, room, us) = (self.room.version(), self.room.id(), self.room.status().us);
        for join in self.room.read(move |view| view.members_on(&us, 1)).await? {
            let request = event_auth::Request::new(room.to_owned(), join.id().to_owned());
            for json in self.send(request).await?.auth_chain {
                usable(parse(version, room, &json)).inspect(|copy| given.note(copy));
            }
        }
        Ok(())
    }

    async fn compare_history(&self, events: Vec<OwnedEventId>, given: &mut Given) -> Result<()> {
        for some in events.chunks(EVENTS_IN_A_PAGE) {
            let mut unseen = BTreeSet::from_iter(some.iter().cloned());
            let mut asked = usize::MAX;
            // An answer has the deepest of those that the server holds.
            while (1..asked).contains(&unseen.len()) {
                asked = unseen.len();
                let from = unseen.iter().cloned().collect();
                let page = self.ask_for_history(from, EVENTS_IN_A_PAGE, LIMITS.timeout).await?;
                page.copies()
                    .filter(|copy| unseen.remove(copy.id()))
                    .for_each(|copy| given.note(copy));
            }
        }
        Ok(())
    }
}
