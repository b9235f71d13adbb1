-- What users have reported to the operator. Whichever of the three IDs do not apply are empty.
CREATE TABLE reports (
    reporter TEXT NOT NULL,
    room_id TEXT NOT NULL,
    event_id TEXT NOT NULL,
    user_id TEXT NOT NULL,
    reason TEXT NOT NULL,
    time INTEGER NOT NULL,
    PRIMARY KEY (reporter, room_id, event_id, user_id)
);

CREATE INDEX reports_by_time ON reports (time);
