-- The invites that came over their server's rate, and that a sync may have passed over.
CREATE TABLE held_invites (
    user_id TEXT NOT NULL,
    room_id TEXT NOT NULL,
    event_id TEXT NOT NULL,
    PRIMARY KEY (user_id, room_id)
);
