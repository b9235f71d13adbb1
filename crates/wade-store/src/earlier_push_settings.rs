//! The push rules and ignored users that have been replaced. They still judge the events of their time.

use std::ops::Range;

use ruma::UserId;
use serde_json::value::RawValue;

use crate::{Batch, Result, Store, StreamPosition, value::params};

/// For each user. An event from before these is judged by the present settings.
const MAX_KEPT: u32 = 32;

pub struct EarlierPushSettings {
    pub during: Range<StreamPosition>,
    /// The content of `m.push_rules`.
    pub rules: Option<Box<RawValue>>,
    /// The content of `m.ignored_user_list`.
    pub ignored: Option<Box<RawValue>>,
}

impl Store {
    /// When the user last changed their push rules, or whom they ignore.
    pub fn push_settings_set_at(&self, user: &UserId) -> Result<StreamPosition> {
        let sql = "SELECT position FROM account_data WHERE user_id = ?1 AND room_id = ''
                   AND type IN ('m.push_rules', 'm.ignored_user_list') ORDER BY position DESC LIMIT 1";
        Ok(self.value(sql, params![user])?.unwrap_or_default())
    }

    /// Those that were replaced after `since`.
    pub fn earlier_push_settings(
        &self,
        user: &UserId,
        since: StreamPosition,
    ) -> Result<Vec<EarlierPushSettings>> {
        let sql = "SELECT set_at, replaced_at, rules, ignored FROM earlier_push_settings
                   WHERE user_id = ?1 AND replaced_at > ?2";
        let record = |(set_at, replaced_at, rules, ignored)| EarlierPushSettings {
            during: set_at..replaced_at,
            rules,
            ignored,
        };
        Ok(self.rows(sql, params![user, since])?.into_iter().map(record).collect())
    }
}

impl Batch {
    /// To be called before the user's global account data of this type is replaced.
    pub(crate) fn keep_push_settings(&mut self, user: &UserId, event_type: &str) {
        if !matches!(event_type, "m.push_rules" | "m.ignored_user_list") {
            return;
        }
        self.push_at_position(
            "INSERT INTO earlier_push_settings SELECT ?1, set_at, ?2, rules, ignored FROM (
                SELECT COALESCE(MAX(position), 0) AS set_at,
                    MAX(CASE WHEN type = 'm.push_rules' THEN content END) AS rules,
                    MAX(CASE WHEN type = 'm.ignored_user_list' THEN content END) AS ignored
                FROM account_data WHERE user_id = ?1 AND room_id = ''
                AND type IN ('m.push_rules', 'm.ignored_user_list')) AS present
             WHERE TRUE ON CONFLICT DO NOTHING",
            params![user],
        );
        self.push(
            "DELETE FROM earlier_push_settings WHERE user_id = ?1
             AND replaced_at <= (SELECT replaced_at FROM earlier_push_settings WHERE user_id = ?1
                ORDER BY replaced_at DESC LIMIT 1 OFFSET ?2)",
            params![user, MAX_KEPT],
        );
    }
}
