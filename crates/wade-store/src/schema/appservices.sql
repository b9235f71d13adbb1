-- How far each application service has come. Everything up to `position` is in transactions, and
-- `place` says how much of what follows is. `last_transaction` is the last ID that was saved.
CREATE TABLE appservices (
    appservice TEXT PRIMARY KEY,
    place BLOB,
    last_transaction INTEGER NOT NULL,
    position INTEGER NOT NULL
);

-- The few transactions that have been made and are not yet acknowledged. No more are made meanwhile.
CREATE TABLE appservice_transactions (
    appservice TEXT NOT NULL,
    id INTEGER NOT NULL,
    body TEXT NOT NULL,
    PRIMARY KEY (appservice, id)
);

-- The rooms in the directory of each third-party network.
CREATE TABLE network_rooms (
    instance_id TEXT NOT NULL,
    room_id TEXT NOT NULL,
    PRIMARY KEY (instance_id, room_id)
);

CREATE INDEX outside_memberships ON memberships (position) WHERE outside IS NOT NULL;
