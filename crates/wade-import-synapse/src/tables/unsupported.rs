//! What Synapse keeps for features that Wade does not have. It is only listed.

use crate::{Result, steps::Steps};

const NO_SUCH_FEATURE: &str = "Wade does not have them";

/// What the rows are, and the query that names each.
const LISTS: &[(&str, &str)] = &[
    ("dehydrated devices", "SELECT user_id FROM dehydrated_devices"),
    (
        "phone numbers",
        "SELECT user_id || ' ' || address FROM user_threepids WHERE medium <> 'email'",
    ),
    ("expiry dates of accounts", "SELECT user_id FROM account_validity"),
    (
        "users' own rate limits",
        "SELECT user_id FROM ratelimit_override WHERE messages_per_second <> 0",
    ),
    (
        "bridges' own directories",
        "SELECT appservice_id || ' ' || room_id FROM appservice_room_list",
    ),
];

/// The same for the rules by which Synapse hides messages.
const HIDING: &[(&str, &str)] = &[
    (
        "redactions that came with a ban",
        "SELECT user_id || ' in ' || room_id FROM room_ban_redactions",
    ),
    ("expiry dates of messages", "SELECT event_id FROM event_expiry"),
];

pub(super) fn list(steps: Steps<'_>) -> Result<()> {
    let erased = "what they hid is erased, but Wade hides nothing that comes or is due later";
    for (lists, reason) in [(LISTS, NO_SUCH_FEATURE), (HIDING, erased)] {
        for (what, sql) in lists {
            steps.leave_behind(what, reason, &format!("{sql} ORDER BY 1"))?;
        }
    }
    if steps.config.delegates_logins {
        let (sql, reason) = ("SELECT 'all of them'", "the Matrix Authentication Service has them");
        steps.leave_behind("passwords and sessions", reason, sql)?;
    }
    Ok(())
}
