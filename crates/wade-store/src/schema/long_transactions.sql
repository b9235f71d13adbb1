-- The whole device ID, scope and transaction ID, if one of them was too long for the index.
ALTER TABLE client_transactions ADD COLUMN unshortened BLOB;
