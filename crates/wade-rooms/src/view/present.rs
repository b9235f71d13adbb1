//! Both ends of [showing the present](crate::engine::timeline::ahead) before a gap is filled: what a
//! witness gives a server that is behind, and what that means for its bridges and receipts.

use std::{collections::BTreeMap, ops::Range};

use ruma::{MilliSecondsSinceUnixEpoch, OwnedEventId, ServerName, api::Direction};
use wade_graph::{Change, Entry, Event, Graph, Membership, Prefix, RoomState, State};
use wade_store::rooms::{Display, EventMeta, LogIndex, LogRow};

use crate::{Disclosed, LogEntry, ReportedRemoval, Result, View, room_fields::READINGS_FIELD};

const SCREEN: usize = 20;
/// A reader that has fallen further behind skips to the newest.
const MOST_MESSAGES: usize = 500;
const MOST_BYTES: usize = 2 << 20;
/// What was sent longer ago than this is part of a backlog that we are taking in ourselves.
const NEWS_MS: u64 = 10_000;

/// The newest messages that a server may show before it knows the state there.
#[derive(Default)]
pub struct Present {
    pub messages: Vec<Disclosed>,
    pub has_skipped: bool,
    /// Those of its users who must not read them.
    pub removals: Vec<ReportedRemoval>,
}

impl View {
    /// The messages `from` a row on, or else the last screen. `server` has the `known` events, and so knows
    /// who is out after those. If we have none of them we cannot warn it, and it gets nothing.
    pub fn present_for(
        &self,
        server: &ServerName,
        known: &[OwnedEventId],
        from: Option<LogIndex>,
        are_we_behind: bool,
    ) -> Result<Present> {
        let status = &self.status;
        let may_tell = !status.is_unwitnessed() && status.catching_up.is_none();
        let base = self.latest_of(known)?.and_then(|it| it.state_after_for_reading());
        let Some(base @ RoomState::Full(_)) = base.filter(|_| may_tell) else {
            return Ok(Present::default());
        };
        let now = u64::from(MilliSecondsSinceUnixEpoch::now().get());
        let is_news = |event: &Event| {
            from.is_none() && !are_we_behind
                || u64::from(event.origin_server_ts().get()) + NEWS_MS > now
        };
        let start = LogIndex::start_of(status.log_end.participation());
        let rows = from.unwrap_or(start).clamp(start, status.log_end)..status.log_end;
        let limit = if from.is_some() { MOST_MESSAGES } else { SCREEN };
        let newest = match !status.attested.has_a_removal_on(server) && self.is_open()? {
            true => self.log(rows, Direction::Backward, Display::Live, limit)?,
            false => Vec::new(),
        };
        let mut present = Present {
            has_skipped: from.is_none()
                || newest.get(limit - 1).is_some_and(|it| is_news(&it.event)),
            ..Present::default()
        };
        let (mut states, mut bytes) = (vec![status.state.known()], 0);
        for entry in newest.into_iter().filter(|it| is_news(&it.event)) {
            let Some((message, state)) = self.as_present_for(server, entry)? else { continue };
            bytes += message.size();
            if bytes > MOST_BYTES {
                present.has_skipped = true;
                break;
            }
            present.messages.push(message);
            states.push(state);
        }
        present.messages.reverse();
        states.push(base.known());
        states.reverse();
        let Some(removals) = self.removals_along(&states, server)? else {
            return Ok(Present::default());
        };
        Ok(Present { removals, ..present })
    }

    /// How many rows follow the latest of `events`. It is 0 if none of them is in the graph.
    pub fn rows_after(&self, events: &[OwnedEventId]) -> Result<u64> {
        let row = self.latest_of(events)?.and_then(|it| it.log_index);
        Ok(row.map_or(0, |row| self.status.log_end.0.saturating_sub(row.next().0)))
    }

    fn latest_of(&self, events: &[OwnedEventId]) -> Result<Option<EventMeta>> {
        let start = LogIndex::start_of(self.status.log_end.participation());
        let mut held = Vec::new();
        for id in events {
            held.extend(self.cache.find(id)?.map(|index| self.meta(index)).transpose()?);
        }
        Ok(held.into_iter().filter(|it| it.log_index >= Some(start)).max_by_key(|it| it.log_index))
    }

    /// With the state before it, if `entry` is another server's message that every member may read.
    fn as_present_for(
        &self,
        server: &ServerName,
        entry: LogEntry,
    ) -> Result<Option<(Disclosed, State)>> {
        let event = &entry.event;
        if event.state_key().is_some() || event.is_redaction() || event.author() == Some(server) {
            return Ok(None);
        }
        let meta = self.meta(event.index)?;
        match meta.state_for_reading().known() {
            Some(state @ RoomState::Full(_))
                if meta.log_index.is_some() && self.is_shared(&entry)? =>
            {
                Ok(self.readable_copy_for(server, entry.event)?.map(|copy| (copy, state.known())))
            }
            _ => Ok(None),
        }
    }

    /// What puts users of `server` out on the way through `states`. `None` if that is too much to tell.
    fn removals_along(
        &self,
        states: &[State],
        server: &ServerName,
    ) -> Result<Option<Vec<ReportedRemoval>>> {
        let mut found = BTreeMap::new();
        // Our own current state may lack these yet.
        let unsettled = self.status.restrictions.unsettled();
        let unsettled = unsettled.iter().flat_map(|list| list.removals_on(server));
        for (slot, by) in unsettled.take(ReportedRemoval::MOST + 1) {
            let member = self.status.state.known().get(self, slot)?;
            if self.gate().restricts(slot)? {
                found.extend(member.map(|it| ((slot, Some(by)), it.event)));
            }
        }
        let is_joined =
            |it: Option<Entry>| it.is_some_and(|it| it.membership == Some(Membership::Join));
        for [before, after] in states.array_windows() {
            for Change { slot, old, new } in before.diff(self, *after, Prefix::server(server))? {
                let puts_out = match new.and_then(|it| it.membership) {
                    Some(Membership::Join) => false,
                    Some(Membership::Leave | Membership::Ban) => true,
                    // A message that has merely crossed a join lacks it too.
                    _ => is_joined(old) && !is_joined(self.status.state.known().get(self, slot)?),
                };
                if let Some(member) = new.or(old).filter(|_| puts_out) {
                    found.insert((member.slot, new.map(|it| it.hash)), member.event);
                }
            }
            if found.len() > ReportedRemoval::MOST {
                return Ok(None);
            }
        }
        let mut removals = Vec::new();
        for ((_, by), member) in found {
            removals.extend(self.event(member)?.target().map(|user| ReportedRemoval {
                user_id: user.to_owned(),
                event_id: by.map(|hash| hash.event_id()),
            }));
        }
        Ok(Some(removals))
    }

    /// The news in up to `limit` rows, for a reader that cannot take a gap after what follows it. A message
    /// that was shown ahead comes in the row that has added it to the graph, unless it is among the
    /// `released` rows or was released before them. Also gives the row to go on from.
    pub fn news_in_order(
        &self,
        rows: Range<LogIndex>,
        released: &[LogIndex],
        limit: usize,
    ) -> Result<(Vec<LogEntry>, LogIndex)> {
        let (store, room) = (self.store(), self.number());
        let readings: Vec<Range<LogIndex>> =
            store.room_field(room, READINGS_FIELD)?.unwrap_or_default();
        let is_ahead = |row: LogIndex| readings.iter().any(|it| it.contains(&row));
        let at_least = if readings.is_empty() { Display::Late } else { Display::Hidden };
        let kept = rows.start.max(self.status.horizon.shown_from)..rows.end;
        let page = store.log(room, kept, Direction::Forward, at_least, limit)?;
        let next = page.get(limit - 1).map_or(rows.end, |last| last.log_index.next());
        let (mut news, mut ever_released) = (Vec::new(), None);
        for row @ LogRow { log_index, event, display, .. } in page {
            let is_news = match display {
                Display::Quiet => false,
                Display::Live | Display::Late => {
                    !is_ahead(log_index)
                        || released.contains(&log_index)
                        || self.meta(event)?.shown_early != Some(log_index)
                }
                Display::Hidden => {
                    let meta = self.meta(event)?;
                    let early = meta
                        .shown_early
                        .filter(|&early| is_ahead(early) && meta.log_index == Some(log_index));
                    if early.is_some() && ever_released.is_none() {
                        ever_released =
                            Some(self.reinstated(Default::default(), store.position())?);
                    }
                    let early =
                        early.filter(|it| !ever_released.iter().flatten().any(|row| row == it));
                    let early = early.map(|at| store.log_row(room, at)).transpose()?.flatten();
                    early.is_some_and(|it| it.display != Display::Hidden)
                }
            };
            news.extend(is_news.then_some(row));
        }
        self.preload(news.iter().map(|row| row.event))?;
        Ok((news.into_iter().map(|row| self.entry(row)).collect::<Result<_>>()?, next))
    }
}
