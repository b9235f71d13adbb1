-- The room in which each user is sent server notices.
CREATE TABLE notice_rooms (user_id TEXT PRIMARY KEY, room_id TEXT NOT NULL);
