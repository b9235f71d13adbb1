//! Tips: events that came as news, are not heads, and have no child that would lead a peer to them.
//!
//! A tip may be rejected, waiting for a lost ancestor, shallower than our join, or a head from
//! before we left. Ours may be its only copy, so repair names the tips beside the heads.

use ruma::ServerName;
use wade_graph::{EventHash, Pdu};
use wade_store::Batch;

use crate::{
    Result, Tips,
    cache::ReadCache,
    engine::{
        Engine,
        saved::{Part, Saved},
    },
    fair_list::FairList,
};

pub(crate) struct TipTracker {
    lasting: Saved<FairList>,
    /// Those that are still pending. They come and go all the time, and a restart finds them again.
    waiting: FairList,
}

impl TipTracker {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self { lasting: Saved::load(cache, "tips")?, waiting: FairList::default() })
    }

    pub(crate) fn list(&self) -> Tips {
        Tips([self.lasting.clone(), self.waiting.clone()])
    }

    fn add_lasting(&mut self, event: &Pdu) {
        self.remove(event.hash());
        self.lasting.insert(event.hash(), event.sender().server_name());
    }

    fn add_waiting(&mut self, event: &Pdu) {
        self.waiting.insert(event.hash(), event.sender().server_name());
    }

    pub(crate) fn remove_waiting(&mut self, event: EventHash) {
        self.waiting.remove(event);
    }

    pub(crate) fn remove(&mut self, event: EventHash) {
        self.waiting.remove(event);
        // Asking first spares us saving a list that has not changed.
        if self.lasting.server_of(event).is_some() {
            self.lasting.remove(event);
        }
    }

    /// A tip stands for its parents only if they are from its own server. Otherwise anybody could
    /// make us forget a tip, by citing it and then flooding their own share of the list.
    fn replace_parents(&mut self, child: &Pdu) {
        let server = Some(child.sender().server_name().as_str());
        for parent in child.prev_events().iter().filter_map(|id| EventHash::of(id)) {
            if [&*self.lasting, &self.waiting].iter().any(|list| list.server_of(parent) == server) {
                self.remove(parent);
            }
        }
    }
}

impl Part for TipTracker {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.lasting.save(cache, batch);
    }
}

impl Engine {
    pub(crate) fn add_lasting_tip(&mut self, event: &Pdu) -> Result<()> {
        self.replace_parent_tips(event)?;
        self.tips.add_lasting(event);
        Ok(())
    }

    /// `event` came as news and has been looked at. It is a tip if it is still pending.
    pub(super) fn add_tip_if_waiting(&mut self, event: &Pdu) -> Result<()> {
        if self.pending.is_childless(event) && self.is_known(event.sender().server_name())? {
            self.replace_parent_tips(event)?;
            self.tips.add_waiting(event);
        }
        Ok(())
    }

    /// Nobody fetches the parents of an event that fails its own auth events.
    fn replace_parent_tips(&mut self, child: &Pdu) -> Result<()> {
        if self.buffer.find_meta(child.id())?.is_some_and(|(_, meta)| !meta.fails_auth_events) {
            self.tips.replace_parents(child);
        }
        Ok(())
    }

    /// Whether the room knows `server`. Anybody can sign an event that is rejected or has invented
    /// parents, so those are spread only for a server that is or was in the room.
    pub(crate) fn is_known(&self, server: &ServerName) -> Result<bool> {
        Ok(self.outbox.destinations().contains(server)
            || self.state().known_on(&self.buffer, server)?.entries > 0)
    }
}
