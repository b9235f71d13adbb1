//! Keeping each sender's events in order when some arrive without their parents.
//!
//! A peer's event can be overtaken only by way of a *skip*: an event added to the graph before its
//! parents. So nothing is recorded until a room's first skip, and only an event that is shallower
//! than a skip is looked up. The records go to disk in sorted batches, and until then a restart can
//! rebuild them from the log.

use std::collections::BTreeMap;

use ruma::api::Direction;
use serde::{Deserialize, Serialize};
use wade_graph::{AuthEvents, Event, EventHash, GREATEST_DEPTH, Graph, Membership, Pdu, Slot};
use wade_store::rooms::{Display, EventMeta, HistoryIndex, LastShown, LogIndex, SenderKey};

use super::Timeline;
use crate::{
    Result,
    ancestry::{Descent, any_descends, any_descends_through},
    cache::ReadCache,
    engine::base::{Lineage, REACH, Saved, impl_part},
};

/// How many events are read together when the records are rebuilt.
const EVENTS_AT_ONCE: usize = 256;

/// How many ancestors of a fetched event are searched for one that was news.
const ANCESTORS_SEARCHED: usize = 64;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Skips {
    latest: LogIndex,
    deepest: u64,
    /// The rows before this are accounted for on disk.
    flushed_until: LogIndex,
}

pub(crate) struct SenderOrder {
    skips: Saved<Option<Skips>>,
    /// Each sender's latest event among the rows that are not yet flushed. Read on first use.
    unflushed: Option<LastShownBySender>,
    /// A copy of what is on disk, if that is across a network. After a gap nearly every event of the
    /// backlog is looked up there. It is read on first use after each flush.
    flushed: Option<LastShownBySender>,
    /// The last event signed for each of our users in this participation, since the room was loaded.
    signed: BTreeMap<SenderKey, EventHash>,
}

type LastShownBySender = BTreeMap<SenderKey, LastShown>;

impl SenderOrder {
    pub(crate) fn load(cache: &ReadCache) -> Result<Self> {
        Ok(Self {
            skips: Saved::load(cache, "skips")?,
            unflushed: None,
            flushed: None,
            signed: BTreeMap::new(),
        })
    }

    /// Forgets the records that a new participation has put in the batch, or the next would write
    /// them all again. Only for a caller that looks nothing up before the commit.
    pub(crate) fn forget_carried(&mut self) {
        (self.unflushed, self.flushed) = (Some(LastShownBySender::new()), None);
    }
}

impl_part!(SenderOrder { parts: [skips], rest: [unflushed, flushed, signed] });

impl Timeline<'_> {
    pub(crate) fn record_signed(&mut self, event: &Pdu) {
        if event.sender().server_name() == self.base.identity.server_name {
            self.own.sender_order.signed.insert(SenderKey::of(event.sender()), event.hash());
        }
    }

    /// Whether it was lost with a disk, and its sender has spoken here since. It is then the older,
    /// whatever its depth (journal/lost-disks.md). A join may instead be new, and come by way of a resident.
    pub(super) fn is_lost_and_overtaken(&self, event: &Pdu) -> bool {
        event.sender().server_name() == self.base.identity.server_name
            && event.membership() != Some(Membership::Join)
            && self
                .own
                .sender_order
                .signed
                .get(&SenderKey::of(event.sender()))
                .is_some_and(|&last| last != event.hash())
    }

    /// `event` is about to be added to the graph without its parents.
    pub(crate) fn record_skip(&mut self, event: &Pdu) {
        let (latest, depth) = (self.base.log.end(), event.depth());
        self.base.agenda.history_order.put_parents_before(event, HistoryIndex::of(latest));
        *self.own.sender_order.skips = Some(match *self.own.sender_order.skips {
            Some(skips) => Skips { latest, deepest: skips.deepest.max(depth), ..skips },
            None => Skips { latest, deepest: depth, flushed_until: latest },
        });
    }

    /// Whether a later event of the same sender has been shown. Depth alone would not say: honest
    /// servers count on from their parents' depths, so one liar can pull everyone's down.
    pub(super) fn is_overtaken(&mut self, event: &Event) -> Result<bool> {
        let Some(shown) = self.deeper_one_shown(event)? else {
            return self.may_be_overtaken_at_the_greatest_depth(event);
        };
        let time = last_shown(event, self.base.log.end()).time;
        if shown.time >= time {
            return Ok(true);
        }
        // Either a depth was false or its sender's clock was put back, and the graph may say which.
        // No walk leads across our absence to an earlier participation.
        let row = self.base.buffer.log_row(shown.log_index)?;
        let Some(row) = row.filter(|row| row.log_index >= self.base.log.start()) else {
            return Ok(false);
        };
        let shown = self.base.buffer.event(row.event)?;
        let boundary = self.base.log.join_boundary();
        let is_news = |it: &Event, _: &_| !boundary.is_after(it);
        Ok(any_descends_through(&mut self.base.buffer, [event.index], &shown, is_news)?
            == Descent::No)
    }

    /// There a time stands in for the depth, and an honest clock can be set back. So the graph must show
    /// that the sender's last event does not descend from this one.
    fn may_be_overtaken_at_the_greatest_depth(&mut self, event: &Event) -> Result<bool> {
        let is_that_deep = |skips: &Skips| event.depth().min(skips.deepest) >= GREATEST_DEPTH;
        let Some(skips) = self.own.sender_order.skips.filter(is_that_deep) else {
            return Ok(false);
        };
        let Some(shown) = self.last_shown_of(event, skips)? else { return Ok(false) };
        let Some(shown) = self.base.buffer.log_row(shown.log_index)? else { return Ok(false) };
        // This is the short way for news, however long its sender has been silent.
        if self.base.buffer.meta(shown.event)?.log_index.is_some()
            && any_descends(&mut self.base.buffer, self.present.heads.indexes(), event)?
                == Descent::No
        {
            return Ok(false);
        }
        let mode = self.base.mode();
        let has_parents = self.judge().parents(mode, event)?.is_some();
        let since = match has_parents && self.may_be_postdated_history(event)? {
            true => LogIndex::MIN,
            false => self.base.first_row_after_a_gap()?,
        };
        let may_lack_ancestors =
            |_: &_, meta: &EventMeta| meta.log_index.is_none_or(|it| it >= since);
        Ok(any_descends_through(&mut self.base.buffer, [shown.event], event, may_lack_ancestors)?
            != Descent::No)
    }

    /// Whether we joined at the greatest depth, and `event` follows nothing that has been news since.
    /// There only a clock says that it is no ancestor of our join, and history may show what followed it.
    pub(super) fn may_be_postdated_history(&mut self, event: &Event) -> Result<bool> {
        if self.base.log.join_boundary().depth < GREATEST_DEPTH {
            return Ok(false);
        }
        let mut reached = vec![event.index];
        for next in 0..ANCESTORS_SEARCHED {
            let Some(&child) = reached.get(next) else { break };
            for id in self.base.buffer.event(child)?.prev_events() {
                if let Some((parent, meta)) = self.base.buffer.find_meta(id)?
                    && !meta.below_join
                    && !reached.contains(&parent)
                {
                    let row = self
                        .base
                        .row_of(parent)?
                        .filter(|row| row.log_index >= self.base.log.start());
                    if row.is_some_and(|row| row.display == Display::Live) {
                        return Ok(false);
                    }
                    reached.push(parent);
                }
            }
        }
        Ok(true)
    }

    /// The last event of the same sender that was shown, if it is deeper than `event`.
    pub(super) fn deeper_one_shown(&mut self, event: &Pdu) -> Result<Option<LastShown>> {
        let Some(skips) = self.own.sender_order.skips.filter(|skips| event.depth() < skips.deepest)
        else {
            return Ok(None);
        };
        Ok(self.last_shown_of(event, skips)?.filter(|shown| shown.depth > event.depth()))
    }

    fn last_shown_of(&mut self, event: &Pdu, skips: Skips) -> Result<Option<LastShown>> {
        let sender = SenderKey::of(event.sender());
        match self.unflushed(skips)?.get(&sender) {
            Some(&shown) => Ok(Some(shown)),
            None => self.flushed(sender),
        }
    }

    /// The row at `log_index` has put `event` into the sync timeline.
    pub(crate) fn record_shown(&mut self, event: &Pdu, log_index: LogIndex) -> Result<()> {
        self.end_hurry_after(event);
        if let Some(skips) = *self.own.sender_order.skips {
            self.unflushed(skips)?
                .insert(SenderKey::of(event.sender()), last_shown(event, log_index));
        }
        Ok(())
    }

    /// Only for a commit, since nothing can read the batch before then. One event from beyond the
    /// skips overtakes all that they left behind, so each sender costs one write for each gap.
    pub(crate) fn flush_sender_order_if_due(&mut self) {
        let (room, end) = (self.base.cache().number, self.base.log.end());
        let every = self.base.cache().tuning.sender_order_flush_every;
        let is_due = |skips: &Skips| end.0 - skips.flushed_until.0 >= every;
        let (Some(skips), Some(last_shown)) =
            (self.own.sender_order.skips.filter(is_due), &mut self.own.sender_order.unflushed)
        else {
            return;
        };
        for (sender, shown) in std::mem::take(last_shown) {
            // At the greatest depth, a fast clock can make any event seem to be from beyond them.
            let past =
                (if skips.deepest < GREATEST_DEPTH { skips.latest } else { end }, skips.deepest);
            self.base.buffer.batch.set_last_shown_unless_past(room, sender, shown, past);
        }
        self.own.sender_order.flushed = None;
        *self.own.sender_order.skips = Some(Skips { flushed_until: end, ..skips });
    }

    /// A client may have been shown the events of an earlier participation too. Their records are
    /// flushed now, since a restart reads only the latest participation's rows.
    pub(crate) fn carry_sender_order_into(&mut self, participation: u32) -> Result<()> {
        self.own.sender_order.signed.clear();
        let Some(skips) = *self.own.sender_order.skips else { return Ok(()) };
        let (room, start) = (self.base.cache().number, LogIndex::start_of(participation));
        for (sender, shown) in self.unflushed(skips)?.clone() {
            self.base.buffer.batch.set_last_shown_unless_past(room, sender, shown, (start, 0));
        }
        *self.own.sender_order.skips = Some(Skips { flushed_until: start, ..skips });
        Ok(())
    }

    fn flushed(&mut self, sender: SenderKey) -> Result<Option<LastShown>> {
        let ReadCache { store, number, .. } = &self.base.buffer.cache;
        if !store.is_remote() {
            return Ok(store.last_shown(*number, sender)?);
        }
        let all = self
            .own
            .sender_order
            .flushed
            .take()
            .map_or_else(|| store.all_last_shown(*number), Ok)?;
        Ok(self.own.sender_order.flushed.insert(all).get(&sender).copied())
    }

    fn unflushed(&mut self, skips: Skips) -> Result<&mut LastShownBySender> {
        let last_shown = self
            .own
            .sender_order
            .unflushed
            .take()
            .map_or_else(|| self.read_unflushed(skips), Ok)?;
        Ok(self.own.sender_order.unflushed.insert(last_shown))
    }

    /// The first event after a start waits for this, and there may be thousands of rows.
    fn read_unflushed(&self, skips: Skips) -> Result<LastShownBySender> {
        let (cache, rest) = (self.base.cache(), skips.flushed_until..self.base.log.end());
        let all = (rest.end.0 - rest.start.0) as usize;
        let rows = cache.store.log(cache.number, rest, Direction::Forward, Display::Live, all)?;
        let parts =
            cache.store.map_in_parallel(rows.chunks(EVENTS_AT_ONCE), |rows| -> Result<_> {
                let indexes = Vec::from_iter(rows.iter().map(|row| row.event));
                let events = cache.store.events(cache.number, &cache.id, &indexes)?;
                let shown = events.iter().zip(rows).map(|(event, row)| {
                    (SenderKey::of(event.sender()), last_shown(event, row.log_index))
                });
                Ok(Vec::from_iter(shown))
            })?;
        Ok(parts.into_iter().flatten().collect())
    }

    /// Whether the sender of `event` has since come in again, by a way that knew nothing of the
    /// membership under which it was sent. Nothing that they say now descends from it (journal/lost-disks.md).
    pub(super) fn predates_senders_rejoin(&self, event: &Event) -> Result<bool> {
        let (state, slot) = (self.present.current.state(), Slot::member(event.sender()));
        let entry = state.get(&self.base.buffer, slot)?;
        let Some(entry) = entry.filter(|entry| !event.auth.contains(&entry.event)) else {
            return Ok(false);
        };
        let current = self.base.buffer.event(entry.event)?;
        if current.sender() != event.sender()
            || current.origin_server_ts() <= event.origin_server_ts()
        {
            return Ok(false);
        }
        let cited = AuthEvents::load(&self.base.buffer, &event.auth)?;
        let own = if event.slot() == Some(slot) {
            Some(event)
        } else {
            cited.in_slot(slot).map(|it| &**it)
        };
        own.map_or(
            Ok(false),
            |own| Ok(!Lineage::of(state, REACH).includes(&self.base.buffer, own)?),
        )
    }
}

fn last_shown(event: &Pdu, log_index: LogIndex) -> LastShown {
    LastShown { log_index, depth: event.depth(), time: event.origin_server_ts().0.into() }
}
