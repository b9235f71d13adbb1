//! EDUs: what servers tell each other outside any room's graph.
//!
//! A feature puts its EDUs into the [`EduQueue`], from which delivery takes them, and registers
//! with the [`EduHandlers`], to which incoming transactions are passed. So delivery knows no
//! feature, and no feature knows delivery. Of an EDU's content this crate reads only the sender, and it
//! writes only that of receipts and presence.

mod edu;
mod handlers;
mod queue;

pub use self::{
    edu::{Edu, MAX_EDUS, PRESENCE_LIFETIME},
    handlers::EduHandlers,
    queue::{Bundle, Durable, EduQueue},
};
