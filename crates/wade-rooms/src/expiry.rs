//! Letting a room's oldest events expire, and erasing what has been redacted. When that is to happen
//! is for the caller to say.

use std::collections::BTreeSet;

use ruma::{MilliSecondsSinceUnixEpoch, api::Direction::Forward};
use wade_graph::EventIndex;
use wade_store::{StreamPosition, change_index::Kind};

use crate::{
    Display, Error, Horizon, LogIndex, OutboxIndex, Result, Room, View, unused_nodes::UnusedNodes,
};

/// So many events that peers have refused are kept singly. After those, all of ours are.
const MAX_REFUSED: u32 = 1024;

/// How far [`Room::sweep`] has come. With a new one it looks at everything before the horizon again.
#[derive(Debug, Default)]
pub struct Sweep {
    horizon: Horizon,
    /// The last sweep but one ended here. What the last had to keep is most likely free by now.
    kept_from_before: LogIndex,
    events_end: u32,
    /// The first row that was kept for a peer, and where delivery stood then.
    owed: Option<(LogIndex, OutboxIndex)>,
    refused: BTreeSet<OutboxIndex>,
}

impl Sweep {
    /// The row from which there is anything to do.
    fn start(
        &self,
        horizon: Horizon,
        undelivered: OutboxIndex,
        refused: &BTreeSet<OutboxIndex>,
    ) -> Option<LogIndex> {
        let newly_hidden = (horizon != self.horizon).then_some(self.horizon.shown_from);
        let newly_due =
            (horizon.kept_from > self.horizon.kept_from).then_some(self.kept_from_before);
        let has_moved = |then| then < undelivered || !self.refused.is_subset(refused);
        let delivered = self.owed.filter(|&(_, then)| has_moved(then)).map(|(row, _)| row);
        [newly_hidden, newly_due, delivered].into_iter().flatten().min()
    }
}

impl Room {
    /// Hides all rows before `row`, which were received before the given time, and has them neither
    /// fetched nor taken in again. It does nothing while any verdict may still change.
    pub async fn expire_before(
        &self,
        row: LogIndex,
        received_before: MilliSecondsSinceUnixEpoch,
    ) -> Result<()> {
        self.writer().call(move |engine| engine.expire_before(row, received_before)).await?;
        self.cache().store.changes().touch_in_memory([self.id().into()], Kind::Counts);
        Ok(())
    }

    /// Takes what has expired off the disk, except what the outbox has from `undelivered` on, and
    /// what a peer has refused. Says whether there was anything to look at.
    pub async fn sweep(&self, sweep: &mut Sweep, undelivered: OutboxIndex) -> Result<bool> {
        let horizon = self.status().horizon;
        // A cursor passes an event only after that has been noted as refused, so this is read second.
        let (refused, kept) = self.read(View::refused).await?;
        let beyond = refused.iter().nth(MAX_REFUSED as usize - 1);
        let undelivered = beyond.map_or(undelivered, |&it| it.min(undelivered));
        let listed_from = refused.first().map_or(undelivered, |&it| it.min(undelivered));
        let Some(start) = sweep.start(horizon, undelivered, &refused) else { return Ok(false) };
        let (owed_from, events_end) = self.read(move |view| view.bounds(undelivered)).await?;
        // The first time this is slow, and the room's writer would otherwise have to do it.
        self.read(|view| Ok::<_, Error>(view.store().far_parents(view.number())?)).await?;

        let (mut next, mut owed) = (Some(start), sweep.owed.filter(|&(row, _)| row < start));
        while let Some(from) = next {
            let kept = kept.clone();
            let is_owed = move |event| event >= owed_from || kept.contains(&event);
            let swept = self.writer().call_first(move |it| it.sweep_rows(from, is_owed)).await?;
            (next, owed) = (swept.next, owed.or(swept.first_owed.map(|row| (row, undelivered))));
        }
        let mut events = EventIndex(sweep.events_end)..events_end;
        while !events.is_empty() {
            events = self.writer().call_first(|engine| engine.sweep_outliers(events)).await?;
        }
        let trim = move |view: &View| -> Result<_> {
            let (store, room) = (view.store(), view.number());
            Ok(store.remove_marks_before(room, horizon.shown_from)?
                | store.trim_outbox(room, listed_from, events_end)?)
        };
        while self.read(trim).await? {}

        let kept_from_before = match horizon.kept_from > sweep.horizon.kept_from {
            true => sweep.horizon.kept_from,
            false => sweep.kept_from_before,
        };
        *sweep = Sweep { horizon, kept_from_before, events_end: events_end.0, owed, refused };
        Ok(true)
    }

    /// Removes the states that only expired events had. It reads all of the room but its events.
    pub async fn sweep_states(&self) -> Result<()> {
        self.update(|engine| engine.forget_states()).await?;
        let mut search = self.read(UnusedNodes::new).await?;
        loop {
            let step = move |view: &View| search.next(view).map(|found| (search, found));
            let (rest, found) = self.read(step).await?;
            match found {
                None => return self.update(|engine| engine.forget_states()).await,
                Some(nodes) if nodes.is_empty() => {}
                Some(nodes) => self.update(move |engine| engine.remove_nodes(&nodes)).await?,
            }
            search = rest;
        }
    }

    /// Erases the content of events whose redactions were lost with a disk.
    pub async fn erase_again(&self, ids: Vec<ruma::OwnedEventId>) -> Result<()> {
        self.writer().call_first(move |engine| engine.erase_again(&ids)).await
    }

    /// Erases the content of the events that were redacted by `until`.
    pub async fn erase_redacted(&self, until: StreamPosition) -> Result<()> {
        while self.writer().call_first(move |engine| engine.erase_redacted(until)).await? {}
        Ok(())
    }
}

impl View {
    /// What peers have refused, by its place in the outbox and as events.
    fn refused(&self) -> Result<(BTreeSet<OutboxIndex>, BTreeSet<EventIndex>)> {
        let (store, mut events) = (self.store(), BTreeSet::new());
        let places = BTreeSet::from_iter(store.first_refused_events(self.id(), MAX_REFUSED)?);
        for &place in &places {
            events.extend(store.outbox(self.number(), place..OutboxIndex(place.0 + 1))?);
        }
        Ok((places, events))
    }

    /// The lowest event that the outbox has from `undelivered` on, and a number below which every
    /// event was received before the horizon.
    pub(crate) fn bounds(&self, undelivered: OutboxIndex) -> Result<(EventIndex, EventIndex)> {
        let (store, room, status) = (self.store(), self.number(), self.status());
        let owed_from = store.lowest_in_outbox(room, undelivered)?.unwrap_or(EventIndex(u32::MAX));
        let shown = status.horizon.shown_from..status.log_end;
        let first = store.log(room, shown, Forward, Display::Hidden, 1)?.pop().map(|row| row.event);
        let after_heads = || status.heads.iter().max().map_or(0, |head| head.0 + 1);
        Ok((owed_from, first.unwrap_or_else(|| EventIndex(after_heads()))))
    }
}
