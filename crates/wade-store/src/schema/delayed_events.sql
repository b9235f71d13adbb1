-- Events that our users have asked us to send later. Times are in milliseconds. `outcome` is NULL until
-- the event has been sent or cancelled, and `due` is from then on when that happened.
CREATE TABLE delayed_events (
    delay_id TEXT PRIMARY KEY,
    user_id TEXT NOT NULL,
    room_id TEXT NOT NULL,
    type TEXT NOT NULL,
    state_key TEXT,
    content TEXT NOT NULL,
    delay INTEGER NOT NULL,
    since INTEGER NOT NULL,
    due INTEGER NOT NULL,
    outcome TEXT
);

CREATE INDEX delayed_events_by_user ON delayed_events (user_id, due);
CREATE INDEX scheduled_events ON delayed_events (due) WHERE outcome IS NULL;
