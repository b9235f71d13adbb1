//! Accounts: creating one, logging in to it, and managing it.

mod interactive;
pub(crate) mod login;
pub(crate) mod manage;
pub(crate) mod register;
pub(crate) mod shared_secret;

pub(crate) use self::{
    interactive::{Interactive, PasswordStage},
    shared_secret::Nonces,
};
