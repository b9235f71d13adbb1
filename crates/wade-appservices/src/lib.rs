//! Application services: bridges and bots that act for many users (docs/bridges.md).
//!
//! This crate reads their [`Registration`]s, says whom each may act for and which names it has
//! reserved, asks them about users, aliases and other networks, and [sends](Appservices::start_feeds)
//! them what happens in their rooms. It reads rooms and never changes one, and nothing in it runs
//! when an event is stored. It never knows the shape of a client's request.

mod api;
mod appservice;
mod appservices;
mod feed;
mod namespace;
mod registration;
mod third_party;

pub use self::{
    appservice::Appservice,
    appservices::Appservices,
    feed::{Present, Sources},
    registration::{Registration, RegistrationError},
    third_party::Lookup,
};
