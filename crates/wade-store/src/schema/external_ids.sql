-- Who a user is at a provider of single sign-on. A row outlasts the deactivation of its account, so
-- that the person is refused and not given a new one.
CREATE TABLE external_ids (
    provider TEXT NOT NULL,
    subject TEXT NOT NULL,
    user_id TEXT NOT NULL,
    PRIMARY KEY (provider, subject)
);

CREATE INDEX external_ids_by_user ON external_ids (user_id);
