//! How far each application service has been told what has happened.

use ruma::OwnedRoomId;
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
}

impl Store {
    /// The IDs of those that have a cursor.
    pub fn appservices(&self) -> Result<Vec<String>> {
        self.values("SELECT appservice FROM appservices", params![])
    }

    pub fn appservice_progress(&self, id: &str) -> Result<AppserviceProgress> {
        let sql = "SELECT position, place, last_transaction FROM appservices WHERE appservice = ?1";
        let (position, place, last_transaction): (_, Option<Packed<Place>>, _) = self
            .row(sql, params![id])?
            .ok_or_else(|| Error::Failed("the application service has no cursor".to_owned()))?;
        let sql = "SELECT id, body FROM appservice_transactions WHERE appservice = ?1 ORDER BY id";
        let transactions = self.rows(sql, params![id])?.into_iter();
        Ok(AppserviceProgress {
            cursor: AppserviceCursor { position, place: place.map(|Packed(place)| place) },
            last_transaction,
            unacknowledged: transactions.map(|(id, body)| SavedTransaction { id, body }).collect(),
        })
    }
}

impl Batch {
    /// Its cursor starts at this batch's position.
    pub fn add_appservice(&mut self, id: &str) {
        self.push_at_position("INSERT INTO appservices VALUES (?1, NULL, 0, ?2)", params![id]);
    }

    pub fn remove_appservice(&mut self, id: &str) {
        self.push("DELETE FROM appservices WHERE appservice = ?1", params![id]);
        self.push("DELETE FROM appservice_transactions WHERE appservice = ?1", params![id]);
    }

    pub fn advance_appservice(&mut self, id: &str, cursor: &AppserviceCursor) {
        self.push(
            "UPDATE appservices SET position = ?2, place = ?3 WHERE appservice = ?1",
            params![id, cursor.position, cursor.place.clone().map(Packed)],
        );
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
            let sql = "INSERT INTO appservice_transactions VALUES (?1, ?2, ?3)";
            self.push(sql, params![id, transaction.id, &*transaction.body]);
        }
    }

    pub fn remove_appservice_transaction(&mut self, id: &str, transaction: u64) {
        let sql = "DELETE FROM appservice_transactions WHERE appservice = ?1 AND id = ?2";
        self.push(sql, params![id, transaction]);
    }
}
