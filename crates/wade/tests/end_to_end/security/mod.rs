//! Attacks on a running server, by strangers, members and the servers that it asks for help.

mod odd_events;
