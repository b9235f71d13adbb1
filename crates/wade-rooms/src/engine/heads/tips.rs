//! Tips: events that came as news, are not heads, and have no child that would lead a peer to them.
//!
//! A tip may be rejected, waiting for a lost ancestor, shallower than our join, or a head from
//! before we left. Ours may be its only copy, so repair names the tips beside the heads.

use ruma::{ServerName, server_name};
use wade_graph::{EventHash, Pdu};

use super::HeadKeeper;
use crate::{Result, spare_tips::SpareTips};

/// Who pays for all servers that the room does not know. Only their tips are ever given up.
pub(crate) fn strangers() -> &'static ServerName {
    server_name!("strangers.invalid")
}

impl HeadKeeper<'_> {
    pub(crate) fn add_lasting_tip(&mut self, event: &Pdu) -> Result<()> {
        let payer = self.payer_of_tip(event)?;
        self.replace_parent_tips(event, payer)?;
        self.base.agenda.tips.remove(event.hash());
        if let Some((spare, payer)) = self.base.agenda.tips.lasting.insert(event.hash(), payer)
            && *payer != *strangers().as_str()
        {
            let (room, field) =
                (self.base.cache().number, SpareTips::field(*self.base.agenda.tips.filed));
            self.base.buffer.batch.set_room_field(room, &field, &spare);
            *self.base.agenda.tips.filed += 1;
        }
        Ok(())
    }

    /// `event` came as news and has been looked at. It is a tip if it is still pending.
    pub(crate) fn add_tip_if_waiting(&mut self, event: &Pdu) -> Result<()> {
        let is_out_of_reach = self.base.pending.is_childless(event)
            || self.base.pending.get(event.id()).is_some()
                && self.base.buffer.find(event.id())?.is_none();
        if is_out_of_reach && self.may_be_a_members(event)? {
            let payer = self.payer_of_tip(event)?;
            self.replace_parent_tips(event, payer)?;
            self.base.agenda.tips.spare.remove_waiting(event.hash());
            if let Some((spare, payer)) = self.base.agenda.tips.waiting.insert(event.hash(), payer)
                && *payer != *strangers().as_str()
            {
                self.base.agenda.tips.spare.add_waiting(spare);
                self.prune_spare_tips_if_doubled()?;
            }
        }
        Ok(())
    }

    /// An event that was never acknowledged can be dropped without being stored.
    fn prune_spare_tips_if_doubled(&mut self) -> Result<()> {
        if self.base.agenda.tips.spare.waiting().len() > 2 * self.base.agenda.tips.after_pruning {
            for tip in Vec::from_iter(self.base.agenda.tips.spare.waiting()) {
                let id = tip.event_id();
                if self.base.pending.get(&id).is_none() && self.base.buffer.find(&id)?.is_none() {
                    self.base.agenda.tips.spare.remove_waiting(tip);
                }
            }
            self.base.agenda.tips.after_pruning = self.base.agenda.tips.spare.waiting().len();
        }
        Ok(())
    }

    /// A tip stands for its parents only if they are from its own server. Otherwise anybody could
    /// make us forget a tip, by citing it and then flooding their own share of the list. Nor does
    /// anybody fetch the parents of an event that fails its own auth events, or find in our history
    /// one that still lacks an auth event. A tip that is set aside may come to count, and so gives
    /// way only to a child that may too.
    fn replace_parent_tips(&mut self, child: &Pdu, payer: &ServerName) -> Result<()> {
        if let Some((index, meta)) = self.base.buffer.find_meta(child.id())?
            && !meta.fails_auth_events
        {
            let is_from_outside = self.base.buffer.is_from_outside(index)?;
            for id in child.prev_events() {
                if let Some(parent) = EventHash::of(id)
                    && self.base.agenda.tips.is_charged_to(parent, payer)
                    && let Some(index) = self.base.buffer.find(id)?
                    && (is_from_outside || !self.base.buffer.is_from_outside(index)?)
                {
                    self.base.agenda.tips.remove(parent);
                }
            }
        }
        Ok(())
    }

    /// Whose share of the list `event` takes. Names are free, so all strangers have one share.
    fn payer_of_tip<'a>(&mut self, event: &'a Pdu) -> Result<&'a ServerName> {
        let is_in_log =
            self.base.buffer.find_meta(event.id())?.is_some_and(|(_, it)| it.log_index.is_some());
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
        match self.base.buffer.find_meta(event.id())? {
            Some((_, meta)) => Ok(!meta.fails_auth_events),
            None => self.base.is_public_in(self.present.current.state()),
        }
    }

    pub(crate) fn has_known_author(&self, event: &Pdu) -> Result<bool> {
        event.author().map_or(Ok(false), |server| self.is_known(server))
    }

    /// Whether the room knows `server`. Anybody can sign an event that is rejected, so those are
    /// spread only for a server that is or was in the room.
    fn is_known(&self, server: &ServerName) -> Result<bool> {
        Ok(self.audience.outbox.destinations().contains(server)
            || self.base.state(self.present).known_on(&self.base.buffer, server)?.entries > 0)
    }
}
