-- The devices whose present session an application service has opened with its own token.
CREATE TABLE appservice_sessions (
    user_id TEXT NOT NULL,
    device_id TEXT NOT NULL,
    appservice TEXT NOT NULL,
    PRIMARY KEY (user_id, device_id)
);
