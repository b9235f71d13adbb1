//! What users have reported to the operator.

use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId, UserId};

use crate::{Batch, Result, Store, value::params};

/// A report of an event has all three IDs, with the event's sender as the user.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reported {
    pub room_id: Option<OwnedRoomId>,
    pub event_id: Option<OwnedEventId>,
    pub user_id: Option<OwnedUserId>,
    /// The edit that the reporter was shown in place of the event.
    pub edit_id: Option<OwnedEventId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    pub reporter: OwnedUserId,
    pub subject: Reported,
    pub reason: String,
    /// In milliseconds since 1970.
    pub time: u64,
}

impl Store {
    /// Each with its ID, the newest first.
    pub fn reports(&self) -> Result<Vec<(u64, Report)>> {
        let sql = "SELECT id, reporter, room_id, event_id, user_id, reason, time, edit_id
                   FROM reports ORDER BY id DESC";
        type Row = (u64, OwnedUserId, String, String, String, String, u64, Option<OwnedEventId>);
        let report = |(id, reporter, room, event, user, reason, time, edit_id): Row| {
            let subject = Reported {
                room_id: room.try_into().ok(),
                event_id: event.try_into().ok(),
                user_id: user.try_into().ok(),
                edit_id,
            };
            (id, Report { reporter, subject, reason, time })
        };
        Ok(self.rows(sql, params![])?.into_iter().map(report).collect())
    }

    pub fn count_reports_by(&self, reporter: &UserId) -> Result<u64> {
        let sql = "SELECT COUNT(*) FROM reports WHERE reporter = ?1";
        Ok(self.value(sql, params![reporter])?.unwrap_or(0))
    }
}

impl Batch {
    /// It replaces the same user's earlier report of the same thing.
    pub fn add_report(&mut self, Report { reporter, subject, reason, time }: Report) {
        let Reported { room_id, event_id, user_id, edit_id } = subject;
        let ids =
            [room_id.map(String::from), event_id.map(String::from), user_id.map(String::from)];
        let [room, event, user] = ids.map(Option::unwrap_or_default);
        self.push_at_position(
            "INSERT INTO reports VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?8, ?7)
             ON CONFLICT (reporter, room_id, event_id, user_id)
             DO UPDATE SET reason = excluded.reason, time = excluded.time,
                edit_id = COALESCE(excluded.edit_id, reports.edit_id)",
            params![reporter, room, event, user, reason, time, edit_id.map(String::from)],
        );
    }

    pub fn remove_report(&mut self, id: u64) {
        self.push("DELETE FROM reports WHERE id = ?1", params![id]);
    }
}
