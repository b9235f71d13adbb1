-- When a change of a user's settings stopped hiding their invite to a room.
CREATE TABLE uncovered_invites (
    user_id TEXT NOT NULL,
    room_id TEXT NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (user_id, room_id)
);
