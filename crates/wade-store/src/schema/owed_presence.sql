-- Our users whose latest presence a peer has yet to take. `position` is that of the commit that changed it,
-- and `number` tells the users of one commit apart.
CREATE TABLE owed_presence (
    destination TEXT NOT NULL,
    user_id TEXT NOT NULL,
    number INTEGER NOT NULL,
    position INTEGER NOT NULL,
    PRIMARY KEY (destination, user_id)
);

CREATE INDEX owed_presence_by_position ON owed_presence (destination, position, number);
