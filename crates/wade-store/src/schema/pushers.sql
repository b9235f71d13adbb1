CREATE TABLE pushers (
    user_id TEXT NOT NULL,
    app_id TEXT NOT NULL,
    pushkey TEXT NOT NULL,
    -- The device that set it, with which it is removed.
    device_id TEXT NOT NULL,
    -- The pusher as the client API shows it.
    json TEXT NOT NULL,
    time INTEGER NOT NULL,
    -- The gateway has been told of everything up to this stream position.
    position INTEGER NOT NULL,
    PRIMARY KEY (user_id, app_id, pushkey)
);

CREATE INDEX pushers_by_key ON pushers (app_id, pushkey);
