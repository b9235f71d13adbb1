//! Accounts: creating one, logging in to it, and managing it.

mod applications;
mod appservice;
mod closing;
pub(crate) mod fallback;
mod interactive;
pub(crate) mod login;
pub(crate) mod manage;
mod page;
pub(crate) mod register;
pub(crate) mod shared_secret;
pub(crate) mod sso;

pub use self::closing::Closing;
pub(crate) use self::{
    applications::Applications,
    appservice::AppserviceUsers,
    interactive::{Interactive, Reauthentication},
    shared_secret::Nonces,
};
