-- The slots of rooms' states that our users first filled in a time that was lost with a disk.
CREATE TABLE lost_slots (
    room_id TEXT NOT NULL,
    type TEXT NOT NULL,
    state_key TEXT NOT NULL,
    PRIMARY KEY (room_id, type, state_key)
);
