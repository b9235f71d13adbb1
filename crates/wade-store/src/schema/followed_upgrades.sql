-- The room to which our aliases and our directory's entry have followed each room that was replaced.
-- They do so once, so that an alias which is made for the old room afterwards stays there.
CREATE TABLE followed_upgrades (room_id TEXT PRIMARY KEY, successor TEXT NOT NULL);
