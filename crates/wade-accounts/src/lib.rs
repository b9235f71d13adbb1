//! Accounts, and the devices through which their users are logged in.
//!
//! This crate says who a password or a token belongs to. It never knows a request or a room.

mod accounts;
mod expiring;
mod openid;
mod passwords;
mod registration_tokens;
mod sessions;
mod tokens;

pub use self::{
    accounts::{Accounts, PasswordProof, Role},
    expiring::Expiring,
    openid::OpenIdTokens,
    registration_tokens::{RegistrationTokens, TokenLimits},
    sessions::{Authenticated, Logout, NewSession, Sessions, Started, check_device_id},
    tokens::{Tokens, hash as hash_token, random_word},
};
