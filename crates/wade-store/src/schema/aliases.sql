CREATE TABLE aliases (alias TEXT PRIMARY KEY, room_id TEXT NOT NULL, creator TEXT NOT NULL);

CREATE INDEX aliases_by_room ON aliases (room_id);
