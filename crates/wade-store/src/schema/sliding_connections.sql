-- Which rooms a sliding sync has been sent, so that a restart repeats none. `id` is the content's
-- fingerprint, and is part of `pos`.
CREATE TABLE sliding_connections (
    user_id TEXT NOT NULL,
    device_id TEXT NOT NULL,
    connection INTEGER NOT NULL,
    id INTEGER NOT NULL,
    content TEXT NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (user_id, device_id, connection, id)
);
