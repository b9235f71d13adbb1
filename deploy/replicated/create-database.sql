-- Patroni runs this once, on the first primary.
\getenv password ROLE_PASSWORD
CREATE ROLE wade LOGIN PASSWORD :'password';
CREATE DATABASE wade OWNER wade;
