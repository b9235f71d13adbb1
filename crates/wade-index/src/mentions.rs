//! Where in a log each of our users may be mentioned, so that one who was away need not read it all.
//!
//! A row is filed under each of our members whom its `m.mentions` lists, or under `@room`. Whether it
//! really notifies is left to the user's push rules. Whoever speaks has read what came before, so our
//! members' own messages are filed too. Keywords change, and are sought in the filters of the blocks'
//! words instead.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ops::Range,
    sync::Arc,
};

use parking_lot::Mutex;
use ruma::{UserId, events::TimelineEventType};
use serde::Deserialize;
use serde_json::Value;
use wade_graph::{Event, EventIndex, Graph, Membership, Prefix};
use wade_rooms::{ClientTransaction, LogIndex, Result, View};
use wade_store::{Batch, rooms::LogRow};

use crate::{block::Block, relations::Relation, words::Query};

const EVERYBODY: &str = "@room";

/// Where the rows end whose mentions have been filed, in the participation of `row`.
pub fn filed_until(view: &View, row: LogIndex) -> Result<LogIndex> {
    let indexed = view.store().indexed_stretches(view.number())?.remove(&row.participation());
    Ok(indexed.map_or(LogIndex::MIN, |it| Block::of(it.end).places().start))
}

/// The rows that may mention `user` or have one of their `keywords`, and those in which they spoke,
/// oldest first.
pub fn rows_for<'q>(
    view: &View,
    user: &UserId,
    keywords: impl Iterator<Item = &'q Query>,
    rows: Range<LogIndex>,
) -> Result<Vec<Range<LogIndex>>> {
    let keywords = Vec::from_iter(keywords);
    // With no word to look for, any row may do.
    if keywords.iter().any(|it| it.words().is_empty()) {
        return Ok(vec![rows]);
    }
    let filed = |name: &str, rows| {
        let filed = view.store().mentions(view.number(), name, rows);
        filed.map(|filed| filed.into_iter().map(|row| row..row.next()))
    };
    let mut found = blocks_with(view, &keywords, &rows)?;
    for name in [user.as_str(), EVERYBODY, &speech_of(user)] {
        found.extend(filed(name, rows.clone())?);
    }
    found.sort_unstable_by_key(|it| it.start);
    found.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        if touches {
            last.end = last.end.max(next.end);
        }
        touches
    });
    Ok(found)
}

/// Some of the `rows` in which `user` spoke, with their last in each thread among them.
pub fn speech_of_user(view: &View, user: &UserId, rows: Range<LogIndex>) -> Result<Vec<LogIndex>> {
    Ok(view.store().mentions(view.number(), &speech_of(user), rows)?)
}

/// Those of the `rows` whose block may have one of the `keywords`.
fn blocks_with(
    view: &View,
    keywords: &[&Query],
    rows: &Range<LogIndex>,
) -> Result<Vec<Range<LogIndex>>> {
    const FILTERS_AT_ONCE: u64 = 256;
    let (mut found, end) = (Vec::new(), Block::of(rows.end).0 + 1);
    if keywords.is_empty() {
        return Ok(found);
    }
    for first in (Block::of(rows.start).0..end).step_by(FILTERS_AT_ONCE as usize) {
        for summary in
            view.store().block_summaries(view.number(), first..end.min(first + FILTERS_AT_ONCE))?
        {
            let places = Block(summary.number).places();
            if keywords.iter().any(|keyword| keyword.may_match(&summary.words)) {
                found.push(places.start.max(rows.start)..places.end.min(rows.end));
            }
        }
    }
    Ok(found)
}

/// The IDs of our members of one room. They are read from its state once, and then follow its log.
#[derive(Clone, Default)]
pub(crate) struct Names(Arc<Mutex<Option<HashSet<String>>>>);

impl Names {
    /// Files the rows of a whole block.
    pub(crate) fn file(
        &self,
        view: &View,
        rows: &[(LogRow, Arc<Event>)],
        batch: &mut Batch,
    ) -> Result<()> {
        let is_history = |row: LogIndex| row < LogIndex::start_of(row.participation());
        if rows.first().is_none_or(|(row, _)| is_history(row.log_index)) {
            return Ok(());
        }
        let (mut names, mut last_spoken) = (self.0.lock(), HashMap::new());
        let names = match &mut *names {
            Some(names) => names,
            unread => unread.insert(names_in_state(view)?),
        };
        let speech = speech_among(view, rows.iter().map(|(_, event)| &**event))?;
        for (LogRow { log_index, .. }, event) in rows {
            if event.sender().server_name() == view.status().us {
                names.extend(joiner(event));
                if speech.contains(&event.index) {
                    // The last in each thread says all, and the parent decides the thread.
                    let parent = Relation::of(event).map(|it| it.parent);
                    last_spoken.insert((event.sender(), parent), *log_index);
                }
            }
            for name in mentioned_in(event, names) {
                batch.add_mention(view.number(), name, *log_index);
            }
        }
        for ((user, _), row) in last_spoken {
            batch.add_mention(view.number(), &speech_of(user), row);
        }
        Ok(())
    }
}

/// Those of our users' `events` that show that their sender has read what came before. A change of
/// profile, a moderator's redaction, a live location, a call's signalling and a message that was
/// scheduled say nothing of that.
pub fn speech_among<'e>(
    view: &View,
    events: impl Iterator<Item = &'e Event>,
) -> Result<BTreeSet<EventIndex>> {
    let messages = events.filter(|event| {
        event.sender().server_name() == view.status().us
            && event.slot().is_none()
            && is_sent_by_hand(event)
    });
    let mut speech = BTreeSet::from_iter(messages.map(|event| event.index));
    if !speech.is_empty() {
        let made_by = view.store().transactions_of_events(view.number(), speech.iter().copied())?;
        speech.retain(|event| {
            made_by.get(event).is_none_or(|it| it.scope != ClientTransaction::DELAYED_SCOPE)
        });
    }
    Ok(speech)
}

/// Apps send other types by themselves.
fn is_sent_by_hand(event: &Event) -> bool {
    match event.type_name() {
        "m.room.message"
        | "m.sticker"
        | "m.reaction"
        | "m.call.invite"
        | "m.call.answer"
        | "m.call.reject"
        | "m.poll.start"
        | "m.poll.response"
        | "m.poll.end"
        | "org.matrix.msc3381.poll.start"
        | "org.matrix.msc3381.poll.response"
        | "org.matrix.msc3381.poll.end" => true,
        // A call's membership is sticky, and a beacon is a reference.
        "m.room.encrypted" => {
            event.sticky_duration_ms().is_none()
                && event
                    .content_as::<Value>()
                    .is_none_or(|it| it["m.relates_to"]["rel_type"] != "m.reference")
        }
        _ => false,
    }
}

fn speech_of(user: &UserId) -> String {
    format!("by {user}")
}

/// The user who joins by `event`.
fn joiner(event: &Event) -> Option<String> {
    (event.membership() == Some(Membership::Join)).then(|| event.sender().to_string())
}

fn names_in_state(view: &View) -> Result<HashSet<String>> {
    let (status, mut names) = (view.status(), HashSet::new());
    for entry in status.state.known().entries(view, Prefix::server(&status.us)) {
        let entry = entry?;
        if entry.membership == Some(Membership::Join) {
            names.extend(joiner(&*view.event(entry.event)?));
        }
    }
    Ok(names)
}

fn mentioned_in<'n>(event: &Event, names: &'n HashSet<String>) -> HashSet<&'n str> {
    #[derive(Default, Deserialize)]
    struct Content {
        #[serde(rename = "m.mentions")]
        mentions: Value,
    }
    let Content { mentions } = event.content_as().unwrap_or_default();
    let users = mentions["user_ids"].as_array().into_iter().flatten().filter_map(Value::as_str);
    let mut found = HashSet::from_iter(users.filter_map(|id| names.get(id)).map(String::as_str));
    // The default rules highlight an upgrade too.
    if mentions["room"] == true || *event.kind() == TimelineEventType::RoomTombstone {
        found.insert(EVERYBODY);
    }
    found
}
