//! How far each application service has been told what has happened.

use std::ops::Range;

use ruma::{DeviceId, OwnedDeviceId, OwnedRoomId, OwnedUserId, UserId};
use serde::{Deserialize, Serialize};

use crate::{
    Batch, Error, Result, Store, StreamPosition,
    rooms::LogIndex,
    value::{Packed, params},
};

#[derive(Clone, Debug)]
pub struct AppserviceCursor {
    /// Everything up to here has been put into transactions.
    pub position: StreamPosition,
    /// How much of what follows has been, if any.
    pub place: Option<Place>,
}

/// Of the events up to `until`, those of rooms with lower IDs are done, and so are the room's
/// own before `row`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Place {
    pub until: StreamPosition,
    pub room: OwnedRoomId,
    pub row: LogIndex,
}

#[derive(Clone, Debug)]
pub struct SavedTransaction {
    pub id: u64,
    pub body: String,
}

#[derive(Clone, Debug)]
pub struct AppserviceProgress {
    pub cursor: AppserviceCursor,
    pub last_transaction: u64,
    /// The oldest first.
    pub unacknowledged: Vec<SavedTransaction>,
    /// Likewise those that it refuses while it takes others.
    pub put_aside: Vec<SavedTransaction>,
    /// When it was not registered, from the cursor on. The oldest first.
    pub absences: Vec<Range<StreamPosition>>,
}

impl Store {
    /// The IDs of those that have a cursor. One that is absent has the date since which it has been.
    pub fn appservices(&self) -> Result<Vec<(String, Option<u64>)>> {
        let sql =
            "SELECT appservices.appservice, time FROM appservices LEFT JOIN appservice_absences
                   ON appservice_absences.appservice = appservices.appservice AND finish IS NULL";
        self.rows(sql, params![])
    }

    pub fn appservice_progress(&self, id: &str) -> Result<AppserviceProgress> {
        let sql = "SELECT position, place, last_transaction FROM appservices WHERE appservice = ?1";
        let (position, place, last_transaction): (_, Option<Packed<Place>>, _) = self
            .row(sql, params![id])?
            .ok_or_else(|| Error::Failed("the application service has no cursor".to_owned()))?;
        let transactions = |is_put_aside: bool| -> Result<_> {
            let sql = "SELECT id, body FROM appservice_transactions
                       WHERE appservice = ?1 AND is_put_aside = ?2 ORDER BY id";
            let rows = self.rows(sql, params![id, is_put_aside])?.into_iter();
            Ok(rows.map(|(id, body)| SavedTransaction { id, body }).collect())
        };
        let sql = "SELECT start, finish FROM appservice_absences
                   WHERE appservice = ?1 AND start < finish ORDER BY start";
        let absences = self.rows(sql, params![id])?.into_iter().map(|(start, end)| start..end);
        Ok(AppserviceProgress {
            absences: absences.collect(),
            cursor: AppserviceCursor { position, place: place.map(|Packed(place)| place) },
            last_transaction,
            unacknowledged: transactions(false)?,
            put_aside: transactions(true)?,
        })
    }

    /// The devices whose stock of one-time keys may be smaller than they know.
    pub fn devices_with_claimed_keys(&self) -> Result<Vec<(OwnedUserId, OwnedDeviceId)>> {
        self.rows("SELECT DISTINCT user_id, device_id FROM claimed_keys", params![])
    }

    /// The sessions that application services have opened, each with the service's ID.
    pub fn appservice_sessions(&self) -> Result<Vec<(OwnedUserId, OwnedDeviceId, String)>> {
        self.rows("SELECT user_id, device_id, appservice FROM appservice_sessions", params![])
    }

    pub fn is_appservice_session(&self, user: &UserId, device: &DeviceId) -> Result<bool> {
        let sql = "SELECT 1 FROM appservice_sessions WHERE user_id = ?1 AND device_id = ?2";
        Ok(self.value::<i64>(sql, params![user, device])?.is_some())
    }
}

impl Batch {
    /// It must follow the [login](Self::log_in), and lasts until the device's next.
    pub fn add_appservice_session(&mut self, user: &UserId, device: &DeviceId, id: &str) {
        self.push("INSERT INTO appservice_sessions VALUES (?1, ?2, ?3)", params![user, device, id]);
    }

    /// Its cursor starts at this batch's position.
    pub fn add_appservice(&mut self, id: &str) {
        self.push_at_position("INSERT INTO appservices VALUES (?1, NULL, 0, ?2)", params![id]);
    }

    pub fn begin_appservice_absence(&mut self, id: &str, date: u64) {
        let sql = "INSERT INTO appservice_absences VALUES (?1, ?2, ?3, NULL)";
        self.push_at_position(sql, params![id, date]);
    }

    /// For an imported one. It is absent until it is first registered, and is owed the events of that time.
    pub fn await_appservice(&mut self, id: &str, date: u64) {
        let sql = "INSERT INTO appservice_absences VALUES (?1, ?2, ?3, NULL)";
        self.push(sql, params![id, date, StreamPosition(u64::MAX)]);
    }

    pub fn end_appservice_absence(&mut self, id: &str) {
        let sql =
            "UPDATE appservice_absences SET finish = ?2 WHERE appservice = ?1 AND finish IS NULL";
        self.push_at_position(sql, params![id]);
    }

    pub fn remove_appservice(&mut self, id: &str) {
        self.push("DELETE FROM appservice_absences WHERE appservice = ?1", params![id]);
        self.push("DELETE FROM appservices WHERE appservice = ?1", params![id]);
        self.push("DELETE FROM appservice_transactions WHERE appservice = ?1", params![id]);
    }

    pub fn advance_appservice(&mut self, id: &str, cursor: &AppserviceCursor) {
        self.push(
            "UPDATE appservices SET position = ?2, place = ?3 WHERE appservice = ?1",
            params![id, cursor.position, cursor.place.clone().map(Packed)],
        );
        let sql = "DELETE FROM appservice_absences WHERE appservice = ?1 AND finish <= ?2";
        self.push(sql, params![id, cursor.position]);
    }

    /// `last` is the highest ID that has been used.
    pub fn add_appservice_transactions(
        &mut self,
        id: &str,
        last: u64,
        transactions: &[SavedTransaction],
    ) {
        let sql = "UPDATE appservices SET last_transaction = ?2 WHERE appservice = ?1";
        self.push(sql, params![id, last]);
        for transaction in transactions {
            let sql = "INSERT INTO appservice_transactions VALUES (?1, ?2, ?3, 0)";
            self.push(sql, params![id, transaction.id, &*transaction.body]);
        }
    }

    pub fn amend_appservice_transaction(&mut self, id: &str, transaction: &SavedTransaction) {
        let sql = "UPDATE appservice_transactions SET body = ?3 WHERE appservice = ?1 AND id = ?2";
        self.push(sql, params![id, transaction.id, &*transaction.body]);
    }

    pub fn put_appservice_transaction_aside(&mut self, id: &str, transaction: u64) {
        let sql =
            "UPDATE appservice_transactions SET is_put_aside = 1 WHERE appservice = ?1 AND id = ?2";
        self.push(sql, params![id, transaction]);
    }

    pub fn remove_appservice_transaction(&mut self, id: &str, transaction: u64) {
        let sql = "DELETE FROM appservice_transactions WHERE appservice = ?1 AND id = ?2";
        self.push(sql, params![id, transaction]);
    }
}
