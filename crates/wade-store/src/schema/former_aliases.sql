-- When each alias last stopped leading to a room. A bridge that follows it is owed the events until then.
CREATE TABLE former_aliases (
    room_id TEXT NOT NULL,
    alias TEXT NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (room_id, alias)
);
