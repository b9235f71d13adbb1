-- The rooms in this server's public directory, and who put them there.
CREATE TABLE published_rooms (room_id TEXT PRIMARY KEY, publisher TEXT NOT NULL);

CREATE INDEX published_rooms_by_publisher ON published_rooms (publisher);
