//! What an operator meets: setting a server up, starting it, watching it and keeping it current.

mod admins;
mod certificates;
mod doctor;
mod house_rules;
mod init;
mod observing;
mod peers;
mod reloading;
mod starting;
mod status;
mod typed_files;
mod upgrading;
