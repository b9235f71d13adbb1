ALTER TABLE accounts ADD COLUMN is_suspended INTEGER NOT NULL DEFAULT 0;

-- Registration tokens that admins have made. NULL stands for no limit.
CREATE TABLE registration_tokens (
    token TEXT PRIMARY KEY,
    uses_allowed INTEGER,
    completed INTEGER NOT NULL,
    expiry INTEGER
);

-- A report's ID is the position of its commit. Each earlier one had a commit of its own, so
-- counting them gives numbers that no later report has.
ALTER TABLE reports ADD COLUMN id INTEGER NOT NULL DEFAULT 0;
UPDATE reports SET id = (
    SELECT COUNT(*) FROM reports other
    WHERE (other.reporter, other.room_id, other.event_id, other.user_id)
        <= (reports.reporter, reports.room_id, reports.event_id, reports.user_id)
);

-- These are served to nobody, and not fetched. They need not be in `media`.
CREATE TABLE quarantined_media (
    server_name TEXT NOT NULL,
    media_id TEXT NOT NULL,
    PRIMARY KEY (server_name, media_id)
);

CREATE TABLE blocked_rooms (room_id TEXT PRIMARY KEY, blocker TEXT NOT NULL);

-- A row stays once its room is erased, so that the number is not used again.
CREATE TABLE purged_rooms (
    room INTEGER PRIMARY KEY,
    room_id TEXT NOT NULL,
    is_erased INTEGER NOT NULL
);
