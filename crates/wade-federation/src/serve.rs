//! What peers may ask about rooms and users.
//!
//! A room is read only through the [`gate`], which applies its ACL and knows who is entitled.
//! During partial state we give single events and auth chains, which peers need in order to accept
//! what our users send, and refuse whatever would pass our state off as complete.

mod bulk;
pub(crate) mod chunk;
pub(crate) mod events;
mod favours;
pub(crate) mod feed;
pub(crate) mod gate;
pub(crate) mod heads;
pub(crate) mod invite;
pub(crate) mod membership;
mod offer;
mod outlook;
mod pace;
pub(crate) mod query;
pub(crate) mod relay;
mod restricted;
pub(crate) mod state;
mod welcome;

pub use self::restricted::{AUTHORISER, vouch_for};
pub(crate) use self::{bulk::Streams, favours::Favours, outlook::Outlooks, welcome::preview};
