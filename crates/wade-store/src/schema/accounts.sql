-- The server name that everything here was made for. One row, from the first start.
CREATE TABLE owner (server_name TEXT NOT NULL);

CREATE TABLE accounts (
    user_id TEXT PRIMARY KEY,
    password_hash TEXT,
    displayname TEXT,
    avatar_url TEXT
);

-- A device exists for as long as it is logged in.
CREATE TABLE devices (
    user_id TEXT NOT NULL,
    device_id TEXT NOT NULL,
    display_name TEXT,
    token_hash BLOB NOT NULL UNIQUE,
    PRIMARY KEY (user_id, device_id)
);

CREATE TABLE filters (
    user_id TEXT NOT NULL,
    filter_id TEXT NOT NULL,
    json TEXT NOT NULL,
    PRIMARY KEY (user_id, filter_id)
);
