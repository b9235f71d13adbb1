-- The public identity keys of a local device, with the signatures that its own user has added.
CREATE TABLE device_keys (
    user_id TEXT NOT NULL,
    device_id TEXT NOT NULL,
    json TEXT NOT NULL,
    PRIMARY KEY (user_id, device_id)
);

-- Keys that nobody has claimed yet. `position` is that of the upload.
CREATE TABLE one_time_keys (
    user_id TEXT NOT NULL,
    device_id TEXT NOT NULL,
    algorithm TEXT NOT NULL,
    name TEXT NOT NULL,
    json TEXT NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (user_id, device_id, algorithm, name)
);

CREATE TABLE fallback_keys (
    user_id TEXT NOT NULL,
    device_id TEXT NOT NULL,
    algorithm TEXT NOT NULL,
    name TEXT NOT NULL,
    json TEXT NOT NULL,
    is_used INTEGER NOT NULL,
    PRIMARY KEY (user_id, device_id, algorithm)
);

CREATE TABLE cross_signing_keys (
    user_id TEXT PRIMARY KEY,
    master TEXT,
    self_signing TEXT,
    user_signing TEXT
);

-- A local user's signature on another user's master key. Only the signer is shown it.
CREATE TABLE user_signatures (
    signer TEXT NOT NULL,
    user_id TEXT NOT NULL,
    master_key TEXT NOT NULL,
    key_id TEXT NOT NULL,
    signature TEXT NOT NULL,
    PRIMARY KEY (signer, user_id)
);

-- `etag` is the position of the last change to the backup's keys. A deleted backup keeps its
-- row, without `algorithm`, while it is the latest, so that its version is not used again.
CREATE TABLE key_backups (
    user_id TEXT NOT NULL,
    version INTEGER NOT NULL,
    algorithm TEXT,
    etag INTEGER NOT NULL,
    key_count INTEGER NOT NULL,
    PRIMARY KEY (user_id, version)
);

-- Of two copies of one session's key, that with the lower `inferiority` is kept.
CREATE TABLE backed_up_keys (
    user_id TEXT NOT NULL,
    version INTEGER NOT NULL,
    room_id TEXT NOT NULL,
    session_id TEXT NOT NULL,
    inferiority INTEGER NOT NULL,
    json TEXT NOT NULL,
    PRIMARY KEY (user_id, version, room_id, session_id)
);
