-- The highest number of unread rooms that the app's icon may be showing.
ALTER TABLE pushers ADD COLUMN badge INTEGER NOT NULL DEFAULT 0;

-- The `m.push_rules` and `m.ignored_user_list` that a user had between two stream positions. They
-- judge the events of that time for a pusher that comes to them later.
CREATE TABLE earlier_push_settings (
    user_id TEXT NOT NULL,
    set_at INTEGER NOT NULL,
    replaced_at INTEGER NOT NULL,
    rules TEXT,
    ignored TEXT,
    PRIMARY KEY (user_id, replaced_at)
);
