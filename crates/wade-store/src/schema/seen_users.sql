-- The users whose presence clients may have been shown. `last_active` is in milliseconds since 1970.
CREATE TABLE seen_users (user_id TEXT PRIMARY KEY, last_active INTEGER NOT NULL);
