//! What admins have set up, and what users have reported to them.

use ruma::{OwnedRoomId, OwnedUserId};
use wade_store::{
    registration_tokens::RegistrationToken,
    reports::{Report, Reported},
};

use crate::{Result, steps::Steps};

const REPORTS: &str =
    "SELECT r.user_id, r.received_ts, r.room_id, r.event_id, e.sender, r.reason, r.id
        FROM event_reports r LEFT JOIN events e ON e.event_id = r.event_id
    UNION ALL SELECT user_id, received_ts, room_id, NULL, NULL, reason, id FROM room_reports
    UNION ALL SELECT user_id, received_ts, NULL, NULL, target_user_id, reason, id FROM user_reports
    ORDER BY 2, 1, 3, 4, 5, 7";

pub(super) fn copy(steps: Steps<'_>) -> Result<()> {
    let sql = "SELECT room_id, user_id FROM blocked_rooms ORDER BY room_id";
    steps.copy("blocked rooms", sql, |(room, blocker): (OwnedRoomId, OwnedUserId), batch| {
        batch.block_room(&room, &blocker);
        Ok(())
    })?;

    let sql = "SELECT completed, token, uses_allowed, expiry_time FROM registration_tokens
               ORDER BY token";
    steps.copy("registration tokens", sql, |(completed, token, uses_allowed, expiry), batch| {
        batch.set_registration_token(RegistrationToken { token, uses_allowed, completed, expiry });
        Ok(())
    })?;

    // A report's ID is the position of its commit.
    steps.row_by_row().copy("reports", REPORTS, |row, batch| {
        let (reporter, time, room_id, event_id, user_id, reason): (_, _, _, _, _, Option<_>) = row;
        let (subject, reason) =
            (Reported { edit_id: None, room_id, event_id, user_id }, reason.unwrap_or_default());
        batch.add_report(Report { reporter, subject, reason, time });
        Ok(())
    })
}
