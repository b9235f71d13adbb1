//! Accounts, and the devices through which their users are logged in.
//!
//! This crate says who a password or a token belongs to. It never knows a request or a room.

mod accounts;
mod openid;
mod passwords;
mod sessions;
mod tokens;

pub use self::{
    accounts::{Accounts, PasswordProof, Role},
    openid::OpenIdTokens,
    sessions::{NewSession, Sessions, Started},
    tokens::Tokens,
};
