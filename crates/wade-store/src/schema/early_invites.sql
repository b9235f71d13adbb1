-- A user's latest invite or knock from outside the room's graph, while it is open. It may have
-- overtaken the leave, kick or ban that it follows, and then takes effect when that comes.
CREATE TABLE early_invites (
    user_id TEXT NOT NULL,
    room_id TEXT NOT NULL,
    membership BLOB NOT NULL,
    event_id TEXT NOT NULL,
    outside TEXT NOT NULL,
    depth INTEGER NOT NULL,
    PRIMARY KEY (user_id, room_id)
);
