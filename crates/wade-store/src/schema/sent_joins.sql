-- The events that a begun join has sent to residents.
CREATE TABLE sent_joins (
    room_id TEXT NOT NULL,
    user_id TEXT NOT NULL,
    event_id TEXT NOT NULL,
    auth_events BLOB NOT NULL,
    PRIMARY KEY (room_id, user_id, event_id)
);
