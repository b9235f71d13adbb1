CREATE TABLE notifications (
    room INTEGER NOT NULL,
    user_id TEXT NOT NULL,
    log_index INTEGER NOT NULL,
    is_highlight INTEGER NOT NULL,
    PRIMARY KEY (room, user_id, log_index)
) WITHOUT ROWID;
