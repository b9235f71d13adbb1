//! Users' email addresses, and proving by a link that one is theirs.
//!
//! This crate says whose an address is, and whether its link has been followed. It never knows a request
//! or a page.

mod addresses;
mod mailer;
mod validations;

pub use self::{
    addresses::{Email, Emails},
    mailer::Mailer,
    validations::{Holder, Purpose, Validation, Validations},
};
