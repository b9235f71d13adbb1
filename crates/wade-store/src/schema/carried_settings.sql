-- The rooms into which a user's settings have followed from a predecessor. They do so once.
CREATE TABLE carried_settings (
    user_id TEXT NOT NULL,
    room_id TEXT NOT NULL,
    PRIMARY KEY (user_id, room_id)
);
INSERT INTO carried_settings SELECT user_id, room_id FROM memberships;
