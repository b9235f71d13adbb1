//! Events that our users have asked us to send later. Times are in milliseconds.

use ruma::{DeviceId, EventId, OwnedRoomId, OwnedUserId, UserId};
use serde_json::value::RawValue;

use crate::{Batch, Result, Store, ledger_entry::Entry, value::params};

#[derive(Clone, Debug)]
pub struct DelayedEvent {
    pub id: String,
    pub sender: OwnedUserId,
    pub room_id: OwnedRoomId,
    pub kind: String,
    pub state_key: Option<String>,
    pub content: Box<RawValue>,
    pub sticky_for: Option<u64>,
    pub delay: u64,
    /// When it was scheduled or last restarted.
    pub since: u64,
    /// `None` while it is scheduled.
    pub outcome: Option<Box<RawValue>>,
}

/// What decides when a scheduled event has its turn.
#[derive(Clone, Debug)]
pub struct Scheduled {
    pub id: String,
    pub due: u64,
    pub sender: OwnedUserId,
    pub room_id: OwnedRoomId,
    pub kind: String,
    pub state_key: Option<String>,
}

impl Store {
    /// The ID of one of `user`'s delayed events that begins with the hexadecimal digits `start`.
    pub fn delay_id_beginning(&self, user: &UserId, start: &str) -> Result<Option<String>> {
        let sql = "SELECT delay_id FROM delayed_events WHERE user_id = ?1 AND delay_id LIKE ?2";
        self.value(sql, params![user, format!("{start}%")])
    }

    pub fn delayed_event(&self, id: &str) -> Result<Option<DelayedEvent>> {
        let sql =
            "SELECT delay_id, user_id, room_id, type, state_key, content, delay, since, outcome, sticky_for
                   FROM delayed_events WHERE delay_id = ?1";
        let event =
            |(id, sender, room_id, kind, state_key, content, delay, since, outcome, sticky_for)| {
                DelayedEvent {
                    id,
                    sender,
                    room_id,
                    kind,
                    state_key,
                    content,
                    delay,
                    since,
                    outcome,
                    sticky_for,
                }
            };
        Ok(self.row(sql, params![id])?.map(event))
    }

    /// Whether one of `user`'s delayed events is known to have become `event`.
    pub fn is_outcome_of_a_delay(&self, user: &UserId, event: &EventId) -> Result<bool> {
        let sql = "SELECT 1 FROM delayed_events WHERE user_id = ?1 AND outcome LIKE ?2";
        Ok(self.value::<i64>(sql, params![user, format!("%{event}%")])?.is_some())
    }

    /// The IDs of a user's scheduled events, each with when it is due, the soonest first.
    pub fn scheduled_by(&self, user: &UserId) -> Result<Vec<(String, u64)>> {
        let sql = "SELECT delay_id, due FROM delayed_events
                   WHERE user_id = ?1 AND outcome IS NULL ORDER BY due";
        self.rows(sql, params![user])
    }

    /// Everybody's scheduled events, the soonest first.
    pub fn scheduled_soonest(&self, limit: u64) -> Result<Vec<Scheduled>> {
        let sql = "SELECT delay_id, due, user_id, room_id, type, state_key FROM delayed_events
                   WHERE outcome IS NULL ORDER BY due, since LIMIT ?1";
        let scheduled = |(id, due, sender, room_id, kind, state_key)| Scheduled {
            id,
            due,
            sender,
            room_id,
            kind,
            state_key,
        };
        Ok(self.rows(sql, params![limit])?.into_iter().map(scheduled).collect())
    }
}

impl Batch {
    /// Does nothing if there is one with its ID.
    pub fn schedule_event(&mut self, event: DelayedEvent, device: &DeviceId) {
        let DelayedEvent {
            id,
            sender,
            room_id,
            kind,
            state_key,
            content,
            delay,
            since,
            sticky_for,
            ..
        } = event;
        self.push(
            "INSERT INTO delayed_events VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, NULL, ?10, ?11)
             ON CONFLICT DO NOTHING",
            params![
                id,
                &*sender,
                &*room_id,
                kind,
                state_key,
                content,
                delay,
                since,
                since + delay,
                sticky_for,
                device
            ],
        );
    }

    /// For an event that is being scheduled: a logout may come between its request and its commit.
    pub fn drop_event_unless_logged_in(&mut self, id: &str) {
        self.push(
            "DELETE FROM delayed_events WHERE delay_id = ?1 AND NOT EXISTS (SELECT 1 FROM devices
                 WHERE user_id = delayed_events.user_id AND device_id = delayed_events.device_id)",
            params![id],
        );
    }

    pub fn restart_delayed_event(&mut self, event: &DelayedEvent, now: u64) {
        self.entries.push(Entry::DelayedEventRestarted(event.id.clone()));
        let sql = "UPDATE delayed_events SET since = ?2, due = ?3 WHERE delay_id = ?1";
        self.push(sql, params![&*event.id, now, now + event.delay]);
    }

    /// Of its sender's other finalised events, only the latest are `kept`.
    pub fn finalise_delayed_event(
        &mut self,
        event: &DelayedEvent,
        outcome: &serde_json::Value,
        now: u64,
        kept: u32,
    ) {
        let id = event.id.clone();
        self.entries.push(match outcome["event_id"].as_str().and_then(|it| it.try_into().ok()) {
            Some(sent) => Entry::DelayedEventSent(id, sent, now),
            None => Entry::DelayedEventNotSent(id, outcome.to_string(), now),
        });
        self.set_outcome(&event.id, outcome.to_string(), now);
        self.push(
            "DELETE FROM delayed_events WHERE user_id = ?1 AND outcome IS NOT NULL
             AND due < (SELECT due FROM delayed_events WHERE user_id = ?1 AND outcome IS NOT NULL
                        ORDER BY due DESC LIMIT 1 OFFSET ?2)",
            params![&*event.sender, kept],
        );
    }

    fn set_outcome(&mut self, delay_id: &str, outcome: String, now: u64) {
        let sql = "UPDATE delayed_events SET outcome = ?2, due = ?3 WHERE delay_id = ?1";
        self.push(sql, params![delay_id, outcome, now]);
    }

    pub fn empty_delayed_event(&mut self, id: &str) {
        self.push("UPDATE delayed_events SET content = '{}' WHERE delay_id = ?1", params![id]);
    }

    pub fn drop_events_scheduled_by(&mut self, user: &UserId) {
        self.entries.push(Entry::DelayedEventsDropped(user.to_owned()));
        self.push(
            "DELETE FROM delayed_events WHERE user_id = ?1 AND outcome IS NULL",
            params![user],
        );
    }
}
