//! Clients' transaction IDs, saved in the same commit as the events that they made.

use std::{collections::BTreeMap, ops::RangeInclusive};

use ruma::{DeviceId, OwnedDeviceId, OwnedTransactionId, OwnedUserId, UserId};
use wade_graph::EventIndex;

use super::{RoomNumber, index_of};
use crate::{
    Batch, Result, Store,
    value::{Key, Packed, Row, params},
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ClientTransaction {
    pub user: OwnedUserId,
    pub device: OwnedDeviceId,
    /// The rest of the request's path: the same ID on another endpoint is another request.
    pub scope: String,
    pub id: OwnedTransactionId,
}

impl ClientTransaction {
    /// The scope under which the server sends a delayed event.
    pub const DELAYED_SCOPE: &str = "delayed";
}

impl Store {
    pub fn event_of_transaction(
        &self,
        room: RoomNumber,
        made_by: &ClientTransaction,
    ) -> Result<Option<EventIndex>> {
        let ClientTransaction { user, device, scope, id } = made_by;
        let key = self.value(
            "SELECT key FROM client_transactions
             WHERE room = ?1 AND user_id = ?2 AND device_id = ?3 AND scope = ?4 AND transaction_id = ?5",
            params![room, &**user, Key(device.as_str()), Key(scope), Key(id.as_str())],
        )?;
        Ok(key.map(index_of))
    }

    /// Those of `events` that one device has sent.
    pub fn events_of_device(
        &self,
        room: RoomNumber,
        (user, device): (&UserId, &DeviceId),
        events: RangeInclusive<EventIndex>,
    ) -> Result<Vec<EventIndex>> {
        let (first, last) = (room.key(events.start().0), room.key(events.end().0));
        let keys = self.values(
            "SELECT key FROM client_transactions
             WHERE key >= ?1 AND key <= ?2 AND user_id = ?3 AND device_id = ?4",
            params![first, last, user, Key(device.as_str())],
        )?;
        Ok(keys.into_iter().map(index_of).collect())
    }

    pub fn transaction_of_event(
        &self,
        room: RoomNumber,
        event: EventIndex,
    ) -> Result<Option<ClientTransaction>> {
        Ok(self.transactions_of_events(room, [event])?.remove(&event))
    }

    /// For those of `events` that have one, in one round trip.
    pub fn transactions_of_events(
        &self,
        room: RoomNumber,
        events: impl IntoIterator<Item = EventIndex>,
    ) -> Result<BTreeMap<EventIndex, ClientTransaction>> {
        let sql = "SELECT key, user_id, device_id, scope, transaction_id, unshortened
                   FROM client_transactions WHERE key = ?1";
        let each = Vec::from_iter(events.into_iter().map(|event| params![room.key(event.0)]));
        let read = |row| {
            let (key, user, device, scope, id, unshortened): (_, _, _, _, _, Option<Packed<_>>) =
                Row::read(row)?;
            let (device, scope, id) = unshortened.map_or((device, scope, id), |Packed(all)| all);
            Ok((index_of(key), ClientTransaction { user, device, scope, id }))
        };
        self.database.query_each(sql, &each)?.into_iter().map(read).collect()
    }
}

impl Batch {
    /// A later device with the same ID may use the same transaction IDs. Those of delayed events
    /// stay: the server draws them, and they keep such an event from being sent twice.
    pub(crate) fn remove_transactions_of(&mut self, user: &UserId, device: &DeviceId) {
        self.push(
            "DELETE FROM client_transactions WHERE room IN (SELECT room FROM rooms)
             AND user_id = ?1 AND device_id = ?2 AND scope <> 'delayed'",
            params![user, Key(device.as_str())],
        );
    }

    pub fn add_transaction(
        &mut self,
        room: RoomNumber,
        event: EventIndex,
        made_by: ClientTransaction,
    ) {
        let ClientTransaction { user, device, scope, id } = made_by;
        let keys = [Key(device.as_str()), Key(&scope), Key(id.as_str())];
        let is_shortened = keys.into_iter().any(Key::is_shortened);
        let unshortened = is_shortened.then_some(Packed((&device, &scope, &id)));
        self.push(
            "INSERT INTO client_transactions VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)",
            params![room.key(event.0), room, user, keys[0], keys[1], keys[2], unshortened],
        );
    }
}
