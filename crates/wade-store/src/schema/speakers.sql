-- An event that each sender has had in the sync timeline since the room's last gap.
CREATE TABLE speakers (
    room INTEGER NOT NULL,
    sender INTEGER NOT NULL,
    place INTEGER NOT NULL,
    depth INTEGER NOT NULL,
    time INTEGER NOT NULL,
    PRIMARY KEY (room, sender)
) WITHOUT ROWID;
