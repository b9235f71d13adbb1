-- The succession of processes in which each room was last compared with its peers.
CREATE TABLE checked_rooms (room_id TEXT PRIMARY KEY, succession INTEGER NOT NULL);
