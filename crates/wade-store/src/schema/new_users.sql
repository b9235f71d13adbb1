-- The users who have yet to be joined to the rooms that the operator has chosen.
CREATE TABLE new_users (user_id TEXT PRIMARY KEY);
