-- The rooms that have yet to be told of a user's new name or avatar, with the position of that change.
CREATE TABLE unannounced_profiles (
    user_id TEXT NOT NULL,
    room_id TEXT NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (user_id, room_id)
);
