-- Our users' redactions that were lost with a disk. Each is signed again unless it comes back from a peer.
-- The ledgers of earlier builds do not name the sender.
CREATE TABLE owed_redactions (
    room_id TEXT NOT NULL,
    target TEXT NOT NULL,
    sender TEXT,
    PRIMARY KEY (room_id, target)
);
