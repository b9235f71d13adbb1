-- What a destination fails on although it takes other transactions. It is no longer in the queue,
-- and is tried again by itself now and then. `refusals` counts how often it has failed so.
ALTER TABLE outgoing_edus ADD COLUMN refusals INTEGER NOT NULL DEFAULT 0;
CREATE INDEX outgoing_edus_by_refusals ON outgoing_edus (destination, refusals, position, number);

CREATE TABLE refused_events (
    destination TEXT NOT NULL,
    room_id TEXT NOT NULL,
    outbox_index INTEGER NOT NULL,
    refusals INTEGER NOT NULL,
    PRIMARY KEY (destination, room_id, outbox_index)
);
