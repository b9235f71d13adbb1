//! Events and state nodes: the parts of a room that never change.

use ruma::ServerName;
use serde::{Deserialize, Serialize};
use wade_graph::{Body, Event, EventHash, EventIndex, Membership, Node, NodeId, Pdu, Slot};

use super::{RoomNumber, Standing, index_of};
use crate::{
    Batch, Error, Result, Store, Value,
    value::{Packed, Row, params},
};

/// How many events a bulk read asks for in one query.
const BULK: usize = 32;

macro_rules! in_bulk {
    ($select:literal) => {
        concat!(
            $select,
            " WHERE key IN (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10, ?11, ?12, ?13, ?14, ?15, ?16,
            ?17, ?18, ?19, ?20, ?21, ?22, ?23, ?24, ?25, ?26, ?27, ?28, ?29, ?30, ?31, ?32)"
        )
    };
}

/// What can be known of an event without parsing it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub auth: Vec<EventIndex>,
    pub slot: Option<Slot>,
    pub membership: Option<Membership>,
    pub intact: bool,
}

#[derive(Debug)]
pub struct Found {
    pub index: EventIndex,
    pub summary: Summary,
    pub standing: Standing,
}

#[derive(Debug)]
pub struct EventRecord {
    pub event: Event,
    /// Whether some redaction names it, valid or not.
    pub is_targeted: bool,
}

fn prefix(hash: EventHash) -> i64 {
    i64::from_be_bytes(*hash.0.first_chunk().expect("a hash is longer than its prefix"))
}

fn event(key: u64, hash: EventHash, summary: Summary, json: String) -> Result<Event> {
    let pdu = Pdu::from_storage(hash, json).map_err(Error::damaged)?;
    Ok(Event::new(index_of(key), pdu, summary.auth))
}

fn summary(event: &Event, body: Body) -> Packed<Summary> {
    let (auth, intact) = (event.auth.clone(), body == Body::Intact);
    Packed(Summary { auth, slot: event.slot(), membership: event.membership(), intact })
}

impl Store {
    pub fn event(&self, room: RoomNumber, index: EventIndex) -> Result<Event> {
        let key = room.key(index.0);
        let row =
            self.row("SELECT hash, summary, json FROM events WHERE key = ?1", params![key])?;
        let (hash, Packed(summary), json) =
            row.ok_or_else(|| Error::damaged("an event is gone"))?;
        event(key, hash, summary, json)
    }

    pub fn find_event(&self, room: RoomNumber, hash: EventHash) -> Result<Option<Found>> {
        let row = self.row::<(_, _, Option<Packed<Standing>>)>(
            "SELECT e.key, e.summary, s.standing
             FROM event_ids i JOIN events e ON e.key = i.key LEFT JOIN standings s ON s.key = i.key
             WHERE i.prefix = ?1 AND i.key >= ?3 AND i.key < ?4 AND e.hash = ?2",
            params![prefix(hash), hash, room.keys().start, room.keys().end],
        )?;
        Ok(row.map(|(key, Packed(summary), standing)| {
            let standing = standing.map(|Packed(standing)| standing).unwrap_or_default();
            Found { index: index_of(key), summary, standing }
        }))
    }

    /// The rooms that may hold the event.
    pub fn rooms_with_event(&self, hash: EventHash) -> Result<Vec<RoomNumber>> {
        let keys =
            self.values("SELECT key FROM event_ids WHERE prefix = ?1", params![prefix(hash)]);
        Ok(keys?.into_iter().map(RoomNumber::of_key).collect())
    }

    /// Many events, in no particular order.
    pub fn events(&self, room: RoomNumber, indexes: &[EventIndex]) -> Result<Vec<EventRecord>> {
        let sql = in_bulk!(
            "SELECT key, hash, summary, json,
                (SELECT COUNT(*) FROM redactions WHERE target = hash) FROM events"
        );
        let record = |(key, hash, Packed(summary), json, is_targeted)| {
            Ok(EventRecord { event: event(key, hash, summary, json)?, is_targeted })
        };
        self.bulk(sql, room, indexes)?.into_iter().map(record).collect()
    }

    /// Many events' hashes and summaries, in no particular order.
    pub fn summaries(
        &self,
        room: RoomNumber,
        indexes: &[EventIndex],
    ) -> Result<Vec<(EventHash, Summary)>> {
        let rows = self.bulk(in_bulk!("SELECT hash, summary FROM events"), room, indexes)?;
        Ok(rows.into_iter().map(|(hash, Packed(summary))| (hash, summary)).collect())
    }

    /// `indexes` must be distinct.
    fn bulk<R: Row>(
        &self,
        sql: &'static str,
        room: RoomNumber,
        indexes: &[EventIndex],
    ) -> Result<Vec<R>> {
        let mut rows = Vec::with_capacity(indexes.len());
        for chunk in indexes.chunks(BULK) {
            let keys =
                (0..BULK).map(|at| Value::from(chunk.get(at).map(|index| room.key(index.0))));
            rows.extend(self.rows(sql, keys.collect())?);
        }
        if rows.len() == indexes.len() { Ok(rows) } else { Err(Error::damaged("an event is gone")) }
    }

    /// See [`wade_graph::Graph::citers`].
    pub fn citers(
        &self,
        room: RoomNumber,
        cited: EventIndex,
        after: EventIndex,
    ) -> Result<Vec<EventIndex>> {
        let sql =
            "SELECT citer FROM auth_edges WHERE key = ?1 AND citer > ?2 ORDER BY citer LIMIT 32";
        self.values(sql, params![room.key(cited.0), after])
    }

    /// The next few events, starting at `from`, that may bear `server`'s signature. It reads the
    /// whole room, since an index would cost every event something for a very rare question.
    pub fn signed_by(
        &self,
        room: RoomNumber,
        server: &ServerName,
        from: EventIndex,
    ) -> Result<Vec<EventIndex>> {
        let sql = "SELECT key FROM events WHERE key >= ?1 AND key < ?2 AND json LIKE ?3
                   ORDER BY key LIMIT 256";
        let pattern = format!("%\"{server}\":{{%");
        let keys = self.values(sql, params![room.key(from.0), room.keys().end, pattern])?;
        Ok(keys.into_iter().map(index_of).collect())
    }

    /// The redactions that name `target`, valid or not.
    pub fn redactions(&self, room: RoomNumber, target: EventHash) -> Result<Vec<EventIndex>> {
        let sql =
            "SELECT key FROM redactions WHERE target = ?1 AND key >= ?2 AND key < ?3 ORDER BY key";
        let keys = self.values(sql, params![target, room.keys().start, room.keys().end])?;
        Ok(keys.into_iter().map(index_of).collect())
    }

    /// What the redactions from `since` on name. It reads all redactions, for a rare question.
    pub fn targets_since(&self, room: RoomNumber, since: EventIndex) -> Result<Vec<EventHash>> {
        let sql = "SELECT target FROM redactions WHERE key >= ?1 AND key < ?2";
        self.values(sql, params![room.key(since.0), room.keys().end])
    }

    pub fn state_node(&self, room: RoomNumber, id: NodeId) -> Result<Node> {
        let node =
            self.value("SELECT node FROM state_nodes WHERE key = ?1", params![room.key(id.0)]);
        node?.map(|Packed(node)| node).ok_or_else(|| Error::damaged("a state node is gone"))
    }
}

impl Batch {
    pub fn add_event(&mut self, room: RoomNumber, event: &Event, body: Body) {
        let (key, hash) = (room.key(event.index.0), event.hash());
        let params = params![key, hash, summary(event, body), event.json().get()];
        self.push("INSERT INTO events VALUES (?1, ?2, ?3, ?4)", params);
        self.push("INSERT INTO event_ids VALUES (?1, ?2)", params![prefix(hash), key]);
    }

    /// Swaps a stripped copy of an event for the intact one.
    pub fn restore_event(&mut self, room: RoomNumber, event: &Event) {
        let params =
            params![room.key(event.index.0), summary(event, Body::Intact), event.json().get()];
        self.push("UPDATE events SET summary = ?2, json = ?3 WHERE key = ?1", params);
    }

    pub fn add_auth_edge(&mut self, room: RoomNumber, cited: EventIndex, citer: EventIndex) {
        self.push("INSERT INTO auth_edges VALUES (?1, ?2)", params![room.key(cited.0), citer]);
    }

    pub fn add_redaction(&mut self, room: RoomNumber, target: EventHash, redaction: EventIndex) {
        let sql = "INSERT INTO redactions VALUES (?1, ?2) ON CONFLICT DO NOTHING";
        self.push(sql, params![target, room.key(redaction.0)]);
    }

    pub fn add_state_node(&mut self, room: RoomNumber, id: NodeId, node: &Node) {
        self.push("INSERT INTO state_nodes VALUES (?1, ?2)", params![room.key(id.0), Packed(node)]);
    }
}
