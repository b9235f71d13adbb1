//! Joins and leaves through other servers that have begun and not succeeded.

use ruma::{
    CanonicalJsonObject, EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId,
    OwnedServerName, OwnedUserId, RoomId, UserId,
};

use crate::{
    Batch, Result, Store, StreamPosition,
    value::{Packed, column_type, params},
};

#[derive(Clone, Debug)]
pub struct BegunJoin {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    pub via: Vec<OwnedServerName>,
    pub content: CanonicalJsonObject,
}

/// An event that a [`BegunJoin`] has sent, and that its resident may have taken.
#[derive(Clone, Debug)]
pub struct SentJoin {
    pub id: OwnedEventId,
    pub auth_events: Vec<OwnedEventId>,
}

/// The end of an invite, of a knock or of a stay in a purged room, which the room has yet to be told of.
#[derive(Clone, Debug)]
pub struct UnheardLeave {
    pub room: OwnedRoomId,
    pub user: OwnedUserId,
    pub via: Vec<OwnedServerName>,
    pub content: CanonicalJsonObject,
    /// The invite or the knock.
    pub ended: OwnedEventId,
    /// Whether the room may instead have a knock that was never answered.
    pub may_follow_a_knock: bool,
}

column_type!(CanonicalJsonObject as Text:
    |object| serde_json::to_string(&object).expect("it is JSON"),
    |json| serde_json::from_str(&json).ok());

impl Store {
    /// Each with the position at which it began.
    pub fn begun_joins(&self) -> Result<Vec<(BegunJoin, StreamPosition)>> {
        let sql = "SELECT room_id, user_id, via, content, position FROM begun_joins";
        let join =
            |(room, user, Packed(via), content, at)| (BegunJoin { room, user, via, content }, at);
        Ok(self.rows(sql, params![])?.into_iter().map(join).collect())
    }

    /// When the join of `user` began that has not ended, if there is one.
    pub fn join_began(&self, room: &RoomId, user: &UserId) -> Result<Option<StreamPosition>> {
        let sql = "SELECT position FROM begun_joins WHERE room_id = ?1 AND user_id = ?2";
        self.value(sql, params![room, user])
    }

    /// The servers that `user` named for the join that has not ended, if there is one.
    pub fn via_of_begun_join(
        &self,
        room: &RoomId,
        user: &UserId,
    ) -> Result<Option<Vec<OwnedServerName>>> {
        let sql = "SELECT via FROM begun_joins WHERE room_id = ?1 AND user_id = ?2";
        Ok(self.value(sql, params![room, user])?.map(|Packed(via)| via))
    }

    pub fn sent_joins(&self, room: &RoomId, user: &UserId) -> Result<Vec<SentJoin>> {
        let sql =
            "SELECT event_id, auth_events FROM sent_joins WHERE room_id = ?1 AND user_id = ?2";
        let join = |(id, Packed(auth_events))| SentJoin { id, auth_events };
        Ok(self.rows(sql, params![room, user])?.into_iter().map(join).collect())
    }

    pub fn has_abandoned_joins(&self, room: &RoomId, user: &UserId) -> Result<bool> {
        let sql = "SELECT latest FROM abandoned_joins WHERE room_id = ?1 AND user_id = ?2";
        Ok(self.value::<u64>(sql, params![room, user])?.is_some())
    }

    /// Whether a join of `user` that bears `date` is one that we [gave up](Batch::abandon_joins).
    pub fn is_abandoned_join(
        &self,
        room: &RoomId,
        user: &UserId,
        date: MilliSecondsSinceUnixEpoch,
    ) -> Result<bool> {
        let sql =
            "SELECT earliest, latest FROM abandoned_joins WHERE room_id = ?1 AND user_id = ?2";
        let span: Option<(u64, u64)> = self.row(sql, params![room, user])?;
        Ok(span.is_some_and(|(earliest, latest)| (earliest..=latest).contains(&date.0.into())))
    }

    pub fn has_unheard_leave(&self, room: &RoomId, user: &UserId) -> Result<bool> {
        let sql = "SELECT ended FROM unheard_leaves WHERE room_id = ?1 AND user_id = ?2";
        let ended: Vec<String> = self.values(sql, params![room, user])?;
        Ok(!ended.is_empty())
    }

    pub fn unheard_leaves(&self) -> Result<Vec<UnheardLeave>> {
        let sql =
            "SELECT room_id, user_id, via, content, ended, may_follow_a_knock FROM unheard_leaves";
        let leave = |(room, user, Packed(via), content, ended, may_follow_a_knock)| UnheardLeave {
            room,
            user,
            via,
            content,
            ended,
            may_follow_a_knock,
        };
        Ok(self.rows(sql, params![])?.into_iter().map(leave).collect())
    }
}

impl Batch {
    pub fn begin_join(&mut self, BegunJoin { room, user, via, content }: BegunJoin) {
        via.iter().take(3).for_each(|peer| self.note_peer(&room, peer));
        self.push_at_position(
            "INSERT INTO begun_joins VALUES (?1, ?2, ?3, ?4, ?5)
             ON CONFLICT (room_id, user_id) DO UPDATE SET
                via = excluded.via, content = excluded.content, position = excluded.position",
            params![room, user, Packed(via), content],
        );
    }

    pub fn add_sent_join(&mut self, room: &RoomId, user: &UserId, join: SentJoin) {
        self.push(
            "INSERT INTO sent_joins VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO NOTHING",
            params![room, user, join.id, Packed(join.auth_events)],
        );
    }

    /// Does nothing if the user has begun another join since the one that `began`.
    pub fn end_join(&mut self, room: &RoomId, user: &UserId, began: StreamPosition) {
        let sql = "DELETE FROM begun_joins WHERE room_id = ?1 AND user_id = ?2 AND position = ?3";
        self.push(sql, params![room, user, began]);
        self.push(
            "DELETE FROM sent_joins WHERE room_id = ?1 AND user_id = ?2
             AND NOT EXISTS (SELECT 1 FROM begun_joins WHERE room_id = ?1 AND user_id = ?2)",
            params![room, user],
        );
    }

    /// Gives up the joins of `user` that we signed between two dates.
    pub fn abandon_joins(
        &mut self,
        room: &RoomId,
        user: &UserId,
        [earliest, latest]: [MilliSecondsSinceUnixEpoch; 2],
    ) {
        self.push(
            "INSERT INTO abandoned_joins VALUES (?1, ?2, ?3, ?4)
             ON CONFLICT (room_id, user_id) DO UPDATE SET
                earliest = CASE WHEN excluded.earliest < abandoned_joins.earliest
                    THEN excluded.earliest ELSE abandoned_joins.earliest END,
                latest = CASE WHEN excluded.latest > abandoned_joins.latest
                    THEN excluded.latest ELSE abandoned_joins.latest END",
            params![room, user, u64::from(earliest.0), u64::from(latest.0)],
        );
    }

    pub fn add_unheard_leave(
        &mut self,
        UnheardLeave { room, user, via, content, ended, may_follow_a_knock }: UnheardLeave,
    ) {
        self.push(
            "INSERT INTO unheard_leaves VALUES (?1, ?2, ?3, ?4, ?5, ?6)
             ON CONFLICT (room_id, user_id) DO UPDATE SET
                via = excluded.via, content = excluded.content, ended = excluded.ended,
                may_follow_a_knock = excluded.may_follow_a_knock",
            params![room, user, Packed(via), content, ended, may_follow_a_knock],
        );
    }

    pub fn remove_unheard_leave(&mut self, room: &RoomId, user: &UserId, ended: &EventId) {
        let sql = "DELETE FROM unheard_leaves WHERE room_id = ?1 AND user_id = ?2 AND ended = ?3";
        self.push(sql, params![room, user, ended]);
    }
}
