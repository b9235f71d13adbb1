//! What an operator meets: setting a server up, starting it, watching it and keeping it current.

mod admins;
mod certificates;
mod doctor;
mod init;
mod observing;
mod starting;
mod status;
mod typed_files;
mod upgrading;
