-- The version of each local user's device list, which counts its changes. `device_id` is the
-- device that changed last, and `signing_version` the last version that changed a cross-signing
-- key. The user's rooms and their servers have been told of the versions up to `announced`.
CREATE TABLE device_lists (
    user_id TEXT PRIMARY KEY,
    version INTEGER NOT NULL,
    device_id TEXT,
    signing_version INTEGER NOT NULL,
    announced INTEGER NOT NULL,
    position INTEGER NOT NULL
);

CREATE INDEX device_lists_to_announce ON device_lists (user_id) WHERE announced < version;

-- The last version of a local user's device list that a server fetched or was told of. A stranger
-- is a server that shared no room with us when it asked.
CREATE TABLE device_list_readers (
    user_id TEXT NOT NULL,
    server_name TEXT NOT NULL,
    version INTEGER NOT NULL,
    has_asked INTEGER NOT NULL,
    is_stranger INTEGER NOT NULL,
    PRIMARY KEY (user_id, server_name)
);

CREATE INDEX device_list_readers_by_server ON device_list_readers (server_name);

-- When a user's devices or keys last changed, for clients' syncs. `scope` says whom that concerns:
-- it is the ID of a room, for its members, or that of one local user.
CREATE TABLE device_list_changes (
    scope TEXT NOT NULL,
    user_id TEXT NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (scope, user_id)
);

CREATE INDEX device_list_changes_by_position ON device_list_changes (scope, position);
