-- A row for each file in the media folder. `variant` is empty for an original, and otherwise names
-- a thumbnail's size. A row without an `uploader` is in the cache, and may be evicted.
CREATE TABLE media (
    server_name TEXT NOT NULL,
    media_id TEXT NOT NULL,
    variant TEXT NOT NULL,
    file TEXT NOT NULL,
    size INTEGER NOT NULL,
    content_type TEXT,
    filename TEXT,
    last_used INTEGER NOT NULL,
    uploader TEXT,
    PRIMARY KEY (server_name, media_id, variant)
);

CREATE INDEX media_by_uploader ON media (uploader, last_used, size);

-- Media IDs that have been handed out for a later upload.
CREATE TABLE media_reservations (
    media_id TEXT PRIMARY KEY,
    user_id TEXT NOT NULL,
    expires INTEGER NOT NULL
);

CREATE INDEX media_reservations_by_user ON media_reservations (user_id);
