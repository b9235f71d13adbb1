-- Patroni runs this once, on the first primary.
\getenv password WADE_PASSWORD
CREATE ROLE wade LOGIN PASSWORD :'password';
CREATE DATABASE wade OWNER wade;
