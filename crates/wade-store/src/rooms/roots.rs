//! Finding every state that a room's records name, and reading the nodes of all states.

use std::ops::Range;

use ruma::{RoomId, api::Direction};
use wade_graph::{EventIndex, Node, NodeId, RoomState, State};

use super::{Display, EventMeta, Mark, RoomNumber};
use crate::{
    Error, Result, Store,
    tables::Table,
    value::{Packed, params, unpack},
};

const RECORDS_AT_ONCE: usize = 1024;

impl Store {
    /// Visits the states of the room's events, rows, marks and departures, many of them repeatedly.
    pub fn visit_states(
        &self,
        room: RoomNumber,
        id: &RoomId,
        mut visit: impl FnMut(State),
    ) -> Result<()> {
        self.scan(Table::EventMeta, room, |record| {
            EventMeta::unpack(record).map(|meta| meta.states().for_each(&mut visit))
        })?;
        self.scan(Table::Log, room, |record| {
            unpack::<(EventIndex, Display, RoomState)>(record).map(|row| visit(row.2.known()))
        })?;
        self.scan(Table::Marks, room, |record| {
            unpack::<Mark>(record).map(|mark| visit(mark.state.known()))
        })?;
        let sql = "SELECT departure FROM memberships WHERE room_id = ?1 AND departure IS NOT NULL";
        let departures = self.values::<Packed<Mark>>(sql, params![id])?;
        departures.into_iter().for_each(|Packed(mark)| visit(mark.state.known()));
        Ok(())
    }

    /// Takes some nodes off the end of `range`, the newest first.
    pub fn last_state_nodes(
        &self,
        room: RoomNumber,
        range: &mut Range<u64>,
    ) -> Result<Vec<(NodeId, Node)>> {
        let some = self.stretch(Table::Nodes, room, range, Direction::Backward, RECORDS_AT_ONCE)?;
        let open = |(id, node): (u64, Vec<u8>)| {
            Ok((NodeId(id.try_into().map_err(Error::damaged)?), unpack(&node)?))
        };
        some.into_iter().map(open).collect()
    }

    fn scan(
        &self,
        table: Table,
        room: RoomNumber,
        mut visit: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut unread = 0..i64::MAX as u64;
        while !unread.is_empty() {
            let some =
                self.stretch(table, room, &mut unread, Direction::Forward, RECORDS_AT_ONCE)?;
            some.iter().try_for_each(|(_, record)| visit(record))?;
        }
        Ok(())
    }
}
