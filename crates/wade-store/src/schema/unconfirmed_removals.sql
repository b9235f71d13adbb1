-- Kicks and bans of users who are invited to a room that we are not in, until the inviter's server bears them out.
CREATE TABLE unconfirmed_removals (
    user_id TEXT NOT NULL,
    room_id TEXT NOT NULL,
    invite_id TEXT NOT NULL,
    server TEXT NOT NULL,
    event_id TEXT NOT NULL,
    pdu TEXT NOT NULL,
    PRIMARY KEY (invite_id, server)
);
