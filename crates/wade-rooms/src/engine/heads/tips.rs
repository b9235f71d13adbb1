//! Tips: events that came as news, are not heads, and have no child that would lead a peer to them.
//!
//! A tip may be rejected, waiting for a lost ancestor, shallower than our join, or a head from
//! before we left. Ours may be its only copy, so repair names the tips beside the heads.

use ruma::{ServerName, server_name};
use wade_graph::{EventHash, EventIndex, Graph, Pdu};
use wade_store::Batch;

use crate::{
    NeededAs, Result, Tips,
    cache::ReadCache,
    engine::{
        Engine,
        saved::{Part, Saved},
    },
    fair_list::{FairList, LastingTips},
    spare_tips::SpareTips,
};

/// Who pays for all servers that the room does not know. Only their tips are ever given up.
pub(crate) fn strangers() -> &'static ServerName {
    server_name!("strangers.invalid")
}

pub(crate) struct TipTracker {
    lasting: Saved<LastingTips>,
    /// Those that are still pending. They come and go all the time, and a restart finds them again.
    waiting: FairList,
    spare: SpareTips,
    filed: Saved<u32>,
    /// How many spare tips were left waiting when they were last looked through.
    after_pruning: usize,
}

impl TipTracker {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        let (lasting, filed) = (Saved::load(cache, "tips")?, Saved::load(cache, "spare tips")?);
        let (waiting, spare) = Default::default();
        Ok(Self { lasting, waiting, spare, filed, after_pruning: 0 })
    }

    pub(crate) fn list(&self) -> Tips {
        let mut spare = self.spare.clone();
        spare.filed = *self.filed;
        Tips { lasting: self.lasting.clone(), waiting: self.waiting.clone(), spare }
    }

    pub(crate) fn lasting(&self) -> &LastingTips {
        &self.lasting
    }

    pub(crate) fn remove_waiting(&mut self, event: EventHash) {
        self.waiting.remove(event);
        self.spare.remove_waiting(event);
    }

    pub(crate) fn remove(&mut self, event: EventHash) {
        self.remove_waiting(event);
        // Asking first spares us saving a list that has not changed.
        if self.lasting.server_of(event).is_some() {
            self.lasting.remove(event);
        }
    }

    fn is_charged_to(&self, tip: EventHash, payer: &ServerName) -> bool {
        [self.lasting.server_of(tip), self.waiting.server_of(tip)].contains(&Some(payer.as_str()))
    }
}

impl Part for TipTracker {
    fn save(&mut self, cache: &ReadCache, batch: &mut Batch) {
        self.lasting.save(cache, batch);
        self.filed.save(cache, batch);
    }
}

impl Engine {
    pub(crate) fn add_lasting_tip(&mut self, event: &Pdu) -> Result<()> {
        let payer = self.payer_of_tip(event)?;
        self.replace_parent_tips(event, payer)?;
        self.tips.remove(event.hash());
        if let Some((spare, payer)) = self.tips.lasting.insert(event.hash(), payer)
            && *payer != *strangers().as_str()
        {
            let (room, field) = (self.cache().number, SpareTips::field(*self.tips.filed));
            self.buffer.batch.set_room_field(room, &field, &spare);
            *self.tips.filed += 1;
        }
        Ok(())
    }

    /// `event` came as news and has been looked at. It is a tip if it is still pending.
    pub(crate) fn add_tip_if_waiting(&mut self, event: &Pdu) -> Result<()> {
        let is_out_of_reach = self.pending.is_childless(event)
            || self.pending.get(event.id()).is_some() && self.buffer.find(event.id())?.is_none();
        if is_out_of_reach && self.may_be_a_members(event)? {
            let payer = self.payer_of_tip(event)?;
            self.replace_parent_tips(event, payer)?;
            self.tips.spare.remove_waiting(event.hash());
            if let Some((spare, payer)) = self.tips.waiting.insert(event.hash(), payer)
                && *payer != *strangers().as_str()
            {
                self.tips.spare.add_waiting(spare);
                self.prune_spare_tips_if_doubled()?;
            }
        }
        Ok(())
    }

    /// See [`crate::Room::seek_state_before`].
    pub(crate) fn seek_state_before(&mut self, index: EventIndex) -> Result<()> {
        let (event, us) = (self.buffer.event(index)?, self.identity.server_name.clone());
        if self.join.is_partial()
            || self.pending.get(event.id()).is_some()
            || self.buffer.meta(index)?.under_full_state.is_some()
            || self.unproven.contains(index)
            || !self.pending.may_seek_an_old_state()
        {
            return Ok(());
        }
        let Some(stored) = self.stored_as_received(index)? else { return Ok(()) };
        self.pending.add_tip(stored, &us, NeededAs::Parent);
        // Its author's quota may be full. The peer will be found to lack it again.
        if self.pending.get(event.id()).is_some() {
            self.pending.put_behind(event.id(), 0);
            self.follow_parents(&event, &self.author_or_us(&event))?;
        }
        Ok(())
    }

    /// An event that was never acknowledged can be dropped without being stored.
    fn prune_spare_tips_if_doubled(&mut self) -> Result<()> {
        if self.tips.spare.waiting().len() > 2 * self.tips.after_pruning {
            for tip in Vec::from_iter(self.tips.spare.waiting()) {
                let id = tip.event_id();
                if self.pending.get(&id).is_none() && self.buffer.find(&id)?.is_none() {
                    self.tips.spare.remove_waiting(tip);
                }
            }
            self.tips.after_pruning = self.tips.spare.waiting().len();
        }
        Ok(())
    }

    /// A tip stands for its parents only if they are from its own server. Otherwise anybody could
    /// make us forget a tip, by citing it and then flooding their own share of the list. Nor does
    /// anybody fetch the parents of an event that fails its own auth events, or find in our history
    /// one that still lacks an auth event. A tip that is set aside may come to count, and so gives
    /// way only to a child that may too.
    fn replace_parent_tips(&mut self, child: &Pdu, payer: &ServerName) -> Result<()> {
        if let Some((index, meta)) = self.buffer.find_meta(child.id())?
            && !meta.fails_auth_events
        {
            let is_from_outside = self.buffer.is_from_outside(index)?;
            for id in child.prev_events() {
                if let Some(parent) = EventHash::of(id)
                    && self.tips.is_charged_to(parent, payer)
                    && let Some(index) = self.buffer.find(id)?
                    && (is_from_outside || !self.buffer.is_from_outside(index)?)
                {
                    self.tips.remove(parent);
                }
            }
        }
        Ok(())
    }

    /// Whose share of the list `event` takes. Names are free, so all strangers have one share.
    fn payer_of_tip<'a>(&mut self, event: &'a Pdu) -> Result<&'a ServerName> {
        let is_in_log =
            self.buffer.find_meta(event.id())?.is_some_and(|(_, it)| it.log_index.is_some());
        Ok(match event.author() {
            Some(server) if is_in_log || self.is_known(server)? => server,
            _ => strangers(),
        })
    }

    /// Whether an event that has no verdict yet is worth spreading. The join of its sender may be
    /// lost or cut off, so it is enough that its auth events allow it, or that anybody may join.
    pub(crate) fn may_be_a_members(&mut self, event: &Pdu) -> Result<bool> {
        if self.has_known_author(event)? {
            return Ok(true);
        }
        match self.buffer.find_meta(event.id())? {
            Some((_, meta)) => Ok(!meta.fails_auth_events),
            None => self.is_public_in(self.current.state()),
        }
    }

    pub(crate) fn has_known_author(&self, event: &Pdu) -> Result<bool> {
        event.author().map_or(Ok(false), |server| self.is_known(server))
    }

    /// Whether the room knows `server`. Anybody can sign an event that is rejected, so those are
    /// spread only for a server that is or was in the room.
    pub(crate) fn is_known(&self, server: &ServerName) -> Result<bool> {
        Ok(self.outbox.destinations().contains(server)
            || self.state().known_on(&self.buffer, server)?.entries > 0)
    }
}
