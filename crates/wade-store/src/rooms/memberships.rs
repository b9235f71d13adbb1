//! Which rooms each of our own users has to do with.

use ruma::{
    EventId, MilliSecondsSinceUnixEpoch, OwnedEventId, OwnedRoomId, OwnedServerName, OwnedUserId,
    RoomId, UserId, events::AnyStrippedStateEvent, serde::Raw,
};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use wade_graph::Membership;

use super::Mark;
use crate::{
    Batch, Result, Store, StreamPosition,
    change_index::Kind,
    ledger_entry::Entry,
    value::{Packed, column_type, params},
};

#[derive(Clone, Debug)]
pub struct MembershipRecord {
    pub room_id: OwnedRoomId,
    pub membership: Membership,
    /// `None` if a correction took the user's only member event out of the state.
    pub event_id: Option<OwnedEventId>,
    pub outside: Option<Outside>,
    /// Where the room stood when the user last stopped being joined.
    pub departure: Option<Mark>,
    /// When the user's member event last changed.
    pub position: StreamPosition,
    pub is_forgotten: bool,
    /// The last leave or ban that came from outside the room's graph, and when. The graph may bring
    /// the same event later.
    pub outside_exit: Option<(OwnedEventId, StreamPosition)>,
}

/// A member event that reached us outside the room's graph: an invite, a knock, or their end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outside {
    pub pdu: Box<RawValue>,
    pub stripped_state: Vec<Raw<AnyStrippedStateEvent>>,
    /// When the user last turned the room down. A later invite, which anybody can send, keeps it.
    pub declined_at: Option<MilliSecondsSinceUnixEpoch>,
    /// The servers through which a knock can be taken back.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub via: Vec<OwnedServerName>,
}

column_type!(Outside as Text:
    |outside| serde_json::to_string(&outside).expect("it is made of JSON"),
    |json| serde_json::from_str(&json).ok());

type Columns = (
    OwnedRoomId,
    Packed<Membership>,
    Option<OwnedEventId>,
    Option<Outside>,
    Option<Packed<Mark>>,
    StreamPosition,
    Option<StreamPosition>,
    Option<OwnedEventId>,
    Option<StreamPosition>,
);

impl Store {
    fn membership_record(&self, columns: Columns) -> MembershipRecord {
        let (
            room_id,
            Packed(membership),
            event_id,
            outside,
            departure,
            position,
            forgotten,
            exit,
            exited,
        ) = columns;
        self.committer.catch_up_with(position);
        let is_forgotten = forgotten == Some(position);
        let departure = departure.map(|Packed(mark)| mark);
        MembershipRecord {
            room_id,
            membership,
            event_id,
            outside,
            departure,
            position,
            is_forgotten,
            outside_exit: exit.zip(exited),
        }
    }

    pub fn memberships(&self, user: &UserId) -> Result<Vec<MembershipRecord>> {
        let sql = "SELECT room_id, membership, event_id, outside, departure, position, forgotten,
                          outside_exit, outside_exit_position
                   FROM memberships WHERE user_id = ?1";
        Ok(self
            .rows(sql, params![user])?
            .into_iter()
            .map(|row| self.membership_record(row))
            .collect())
    }

    pub fn membership(&self, user: &UserId, room: &RoomId) -> Result<Option<MembershipRecord>> {
        let sql = "SELECT room_id, membership, event_id, outside, departure, position, forgotten,
                          outside_exit, outside_exit_position
                   FROM memberships WHERE user_id = ?1 AND room_id = ?2";
        Ok(self.row(sql, params![user, room])?.map(|row| self.membership_record(row)))
    }

    /// The memberships that came from outside a room's graph after `since` and up to `until`, and
    /// that still stand. The oldest comes first.
    pub fn outside_memberships(
        &self,
        since: StreamPosition,
        until: StreamPosition,
    ) -> Result<Vec<(OwnedUserId, MembershipRecord)>> {
        let sql = "SELECT user_id, room_id, membership, event_id, outside, position FROM memberships
                   WHERE outside IS NOT NULL AND position > ?1 AND position <= ?2 ORDER BY position";
        let record = |(user, room, membership, event, outside, position)| {
            let columns = (room, membership, event, outside, None, position, None, None, None);
            (user, self.membership_record(columns))
        };
        Ok(self.rows(sql, params![since, until])?.into_iter().map(record).collect())
    }

    /// `until`, or the position of the `limit`th of [`Self::outside_memberships`] if that is earlier.
    pub fn end_of_outside_memberships(
        &self,
        since: StreamPosition,
        until: StreamPosition,
        limit: u32,
    ) -> Result<StreamPosition> {
        let sql = "SELECT position FROM memberships WHERE outside IS NOT NULL AND position > ?1
                   ORDER BY position LIMIT 1 OFFSET ?2";
        Ok(self.value(sql, params![since, limit - 1])?.map_or(until, |last| until.min(last)))
    }

    /// Each of our users with each room that they have been in, and whether they still are. It reads
    /// the whole table.
    pub fn all_ever_joined(&self) -> Result<Vec<(OwnedUserId, OwnedRoomId, bool)>> {
        let sql = "SELECT user_id, room_id, membership FROM memberships
                   WHERE membership = ?1 OR departure IS NOT NULL";
        let rows: Vec<(_, _, Packed<Membership>)> =
            self.rows(sql, params![Packed(Membership::Join)])?;
        Ok(rows
            .into_iter()
            .map(|(user, room, it)| (user, room, it.0 == Membership::Join))
            .collect())
    }

    /// Each of our users with each room to which they are invited. It reads the whole table.
    pub fn all_invited(&self) -> Result<Vec<(OwnedUserId, OwnedRoomId)>> {
        let sql =
            "SELECT user_id, room_id FROM memberships WHERE membership = ?1 ORDER BY position";
        self.rows(sql, params![Packed(Membership::Invite)])
    }

    /// The rooms that deactivated users are still in, are invited to or knock on.
    pub fn rooms_of_deactivated_users(&self) -> Result<Vec<(OwnedUserId, OwnedRoomId)>> {
        let sql = "SELECT user_id, room_id FROM accounts JOIN memberships USING (user_id)
                   WHERE is_deactivated = 1 AND membership NOT IN (?1, ?2)";
        self.rows(sql, params![Packed(Membership::Leave), Packed(Membership::Ban)])
    }

    /// Those of our users who have had to do with a room. No index serves this.
    pub fn users_in(&self, room: &RoomId) -> Result<Vec<(OwnedUserId, Membership)>> {
        let sql = "SELECT user_id, membership FROM memberships WHERE room_id = ?1";
        let rows = self.rows(sql, params![room])?;
        Ok(rows.into_iter().map(|(user, Packed(membership))| (user, membership)).collect())
    }
}

impl Batch {
    /// Records what the room's state says. An event already known from outside is not news. A purged
    /// room, which runs on until the next start, has no more say.
    pub fn set_membership(
        &mut self,
        user: &UserId,
        room: &RoomId,
        membership: Membership,
        event: Option<&EventId>,
        departure: Option<Mark>,
    ) {
        let join = event.filter(|_| membership == Membership::Join).map(EventId::to_owned);
        self.entries.push(Entry::Membership(user.to_owned(), room.to_owned(), join));
        // An invite is no longer open once the room has it, or the user has joined by it.
        self.push(
            "DELETE FROM early_invites WHERE user_id = ?1 AND room_id = ?2 AND event_id = ?3",
            params![user, room, event],
        );
        if membership == Membership::Join {
            self.push(
                "DELETE FROM early_invites WHERE user_id = ?1 AND room_id = ?2 AND event_id IN
                    (SELECT event_id FROM memberships WHERE user_id = ?1 AND room_id = ?2)",
                params![user, room],
            );
        }
        // A room stays forgotten through a ban or an unban.
        let stays_out = is_out(membership) && departure.is_none();
        self.push_at_position(
            "INSERT INTO memberships VALUES (?1, ?2, ?3, ?4, NULL, ?5, ?7, NULL, NULL, NULL)
             ON CONFLICT (user_id, room_id) DO UPDATE SET
                membership = excluded.membership, event_id = excluded.event_id, outside = NULL,
                departure = COALESCE(excluded.departure, memberships.departure),
                position = CASE WHEN memberships.event_id = excluded.event_id
                    THEN memberships.position ELSE excluded.position END,
                forgotten = CASE WHEN memberships.event_id = excluded.event_id THEN memberships.forgotten
                    WHEN memberships.forgotten = memberships.position AND ?6 = 1 THEN excluded.position END
             WHERE NOT EXISTS (SELECT 1 FROM purged_rooms JOIN rooms USING (room)
                               WHERE purged_rooms.room_id = ?2)",
            params![user, room, Packed(membership), event, departure.map(Packed), stays_out],
        );
        self.touch(user, Kind::Memberships);
    }

    /// Lets an open invite or knock take the place of `exit`, which has just been
    /// [set](Self::set_membership), if it cites that or is deeper than `depth`.
    pub fn prefer_early_invite(
        &mut self,
        user: &UserId,
        room: &RoomId,
        exit: &EventId,
        depth: Option<u64>,
    ) {
        self.push(
            "UPDATE memberships
             SET membership = early.membership, event_id = early.event_id, outside = early.outside,
                forgotten = NULL
             FROM early_invites AS early
             WHERE memberships.user_id = ?1 AND memberships.room_id = ?2
                AND memberships.event_id = ?3 AND early.user_id = ?1 AND early.room_id = ?2
                AND (early.outside LIKE ?4 OR early.depth > ?5)",
            params![user, room, exit, format!("%{exit}%").as_str(), depth],
        );
    }

    /// It then takes the place only of an exit that it cites.
    pub fn disregard_depth_of_early_invite(&mut self, user: &UserId, room: &RoomId) {
        let sql = "UPDATE early_invites SET depth = 0 WHERE user_id = ?1 AND room_id = ?2";
        self.push(sql, params![user, room]);
    }

    pub fn forget_membership(&mut self, user: &UserId, room: &RoomId, position: StreamPosition) {
        let sql = "UPDATE memberships SET forgotten = ?3 WHERE user_id = ?1 AND room_id = ?2";
        self.push(sql, params![user, room, position]);
        self.touch(user, Kind::Memberships);
    }

    /// Lets a membership that has ended outlive the room's graph, and ends the right to its history.
    pub fn detach_membership(&mut self, user: &UserId, record: MembershipRecord) {
        let MembershipRecord { room_id, membership, event_id, outside, .. } = record;
        let room = &*room_id;
        if let Some((event, outside)) = event_id.zip(outside.as_ref()) {
            self.note_outside(user, room, membership, &event, outside);
        }
        self.push(
            "UPDATE memberships SET outside = ?3, departure = NULL
             WHERE user_id = ?1 AND room_id = ?2 AND membership <> ?4",
            params![user, room, outside, Packed(Membership::Join)],
        );
        self.touch(user, Kind::Memberships);
    }

    /// Has a restore [set](Self::set_outside_membership) it.
    pub fn note_outside(
        &mut self,
        user: &UserId,
        room: &RoomId,
        membership: Membership,
        event: &EventId,
        outside: &Outside,
    ) {
        let json = serde_json::to_string(outside).expect("it is made of JSON");
        self.entries.push(Entry::Outside(user.into(), room.into(), membership, event.into(), json));
    }

    /// Nobody outside the room's graph can end a join. An invite or knock that follows the end of one
    /// [waits](Self::prefer_early_invite) for that.
    pub fn set_outside_membership(
        &mut self,
        user: &UserId,
        room: &RoomId,
        membership: Membership,
        event: &EventId,
        outside: Outside,
    ) {
        self.note_outside(user, room, membership, event, &outside);
        let sql = "DELETE FROM early_invites WHERE user_id = ?1 AND room_id = ?2";
        self.push(sql, params![user, room]);
        if matches!(membership, Membership::Invite | Membership::Knock) {
            let pdu = Raw::<()>::from_json(outside.pdu.clone());
            let number = |field| pdu.get_field(field).ok().flatten().unwrap_or_default();
            let depth = wade_graph::extended_depth(number("depth"), number("origin_server_ts"));
            self.push(
                "INSERT INTO early_invites VALUES (?1, ?2, ?3, ?4, ?5, ?6)",
                params![user, room, Packed(membership), event, outside.clone(), depth],
            );
        }
        self.push_at_position(
            "INSERT INTO memberships VALUES (?1, ?2, ?3, ?4, ?5, NULL, ?8, NULL, NULL, NULL)
             ON CONFLICT (user_id, room_id) DO UPDATE SET
                membership = excluded.membership, event_id = excluded.event_id,
                outside = excluded.outside, position = excluded.position,
                forgotten = CASE WHEN memberships.forgotten = memberships.position AND ?7 = 1
                    THEN excluded.position END
             WHERE memberships.membership <> ?6
                AND memberships.event_id IS DISTINCT FROM excluded.event_id",
            params![
                user,
                room,
                Packed(membership),
                event,
                outside,
                Packed(Membership::Join),
                is_out(membership)
            ],
        );
        if is_out(membership) {
            self.push(
                "UPDATE memberships SET outside_exit = event_id, outside_exit_position = position
                 WHERE user_id = ?1 AND room_id = ?2 AND event_id = ?3",
                params![user, room, event],
            );
        }
        self.touch(user, Kind::Memberships);
    }
}

fn is_out(membership: Membership) -> bool {
    matches!(membership, Membership::Leave | Membership::Ban)
}
