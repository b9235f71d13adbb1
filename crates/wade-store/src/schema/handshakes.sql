-- Joins that we signed between two times, and gave up. A resident may have kept them.
CREATE TABLE abandoned_joins (
    room_id TEXT NOT NULL,
    user_id TEXT NOT NULL,
    earliest INTEGER NOT NULL,
    latest INTEGER NOT NULL,
    PRIMARY KEY (room_id, user_id)
);

-- Invites and knocks that have ended here, while the room has yet to be told.
CREATE TABLE unheard_leaves (
    room_id TEXT NOT NULL,
    user_id TEXT NOT NULL,
    via BLOB NOT NULL,
    content TEXT NOT NULL,
    ended TEXT NOT NULL,
    PRIMARY KEY (room_id, user_id)
);
