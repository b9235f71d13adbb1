-- The sources in `to_device_ids` that share no room with us, and when each last sent a message.
CREATE TABLE to_device_strangers (source TEXT PRIMARY KEY, position INTEGER NOT NULL);

CREATE INDEX to_device_strangers_by_position ON to_device_strangers (position, source);
