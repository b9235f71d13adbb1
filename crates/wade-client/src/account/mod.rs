//! Accounts: creating one, logging in to it, and managing it.

mod applications;
mod appservice;
mod closing;
pub(crate) mod email;
pub(crate) mod email_pages;
mod entrance;
pub(crate) mod fallback;
mod interactive;
pub(crate) mod login;
mod login_forms;
pub(crate) mod manage;
mod page;
mod provider_cookie;
pub(crate) mod register;
mod repeats;
pub(crate) mod shared_secret;
pub(crate) mod sso;
mod visits;

pub use self::closing::Closing;
pub(crate) use self::{
    applications::Applications,
    appservice::AppserviceUsers,
    email::EmailLinks,
    entrance::{Entrance, Identified},
    interactive::{Interactive, Reauthentication},
    page::{Page, link_to_page},
    repeats::Repeats,
    shared_secret::Nonces,
    visits::{LoginAge, Visit, Visits},
};

pub(crate) const FORGOTTEN_PASSWORD_PATH: &str = "/_wade/email/forgotten";
