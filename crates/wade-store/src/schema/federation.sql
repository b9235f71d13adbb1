-- All that the key ring holds of one server, as JSON.
CREATE TABLE server_keys (server_name TEXT PRIMARY KEY, held TEXT NOT NULL);
