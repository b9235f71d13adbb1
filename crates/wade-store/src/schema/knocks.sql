-- Knocks that have been sent and not answered: the resident may have taken one that we have not saved.
CREATE TABLE begun_knocks (
    room_id TEXT NOT NULL,
    user_id TEXT NOT NULL,
    resident TEXT NOT NULL,
    event_id TEXT NOT NULL,
    pdu TEXT NOT NULL,
    via BLOB NOT NULL,
    replaces TEXT,
    PRIMARY KEY (room_id, user_id, resident)
);

-- Whether the room may have such a knock in place of what the leave has ended.
ALTER TABLE unheard_leaves ADD COLUMN may_follow_a_knock INTEGER NOT NULL DEFAULT 0;
