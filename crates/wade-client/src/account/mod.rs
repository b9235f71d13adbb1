//! Accounts: creating one, logging in to it, and managing it.

mod applications;
mod appservice;
mod closing;
mod entrance;
pub(crate) mod fallback;
mod interactive;
pub(crate) mod login;
pub(crate) mod manage;
mod page;
mod provider_cookie;
pub(crate) mod register;
pub(crate) mod shared_secret;
pub(crate) mod sso;
mod visits;

pub use self::closing::Closing;
pub(crate) use self::{
    applications::Applications,
    appservice::AppserviceUsers,
    entrance::{Entrance, Identified},
    interactive::{Interactive, Reauthentication, random_word},
    page::Page,
    shared_secret::Nonces,
    visits::{LoginAge, Visit, Visits},
};
