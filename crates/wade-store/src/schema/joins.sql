-- Joins that have begun and not ended: a resident may have taken one that we have not saved.
CREATE TABLE begun_joins (
    room_id TEXT NOT NULL,
    user_id TEXT NOT NULL,
    via BLOB NOT NULL,
    content TEXT NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (room_id, user_id)
);
