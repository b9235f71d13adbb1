//! A room as one user may see it: what `/sync`, `/messages` and the state endpoints share.
//!
//! Everything here blocks, and runs inside [`wade_rooms::Room::read`] or while an answer streams.

mod bundling;
mod event;
mod filter;
mod format;
mod listing;
mod page;
mod prev_batch;
mod scrolling;
mod since;
mod token;
mod unsent;
mod viewer;

pub(crate) use self::{
    event::{ClientEvent, Context},
    filter::{allows_event, allows_every_event, allows_room, allows_sender, allows_type},
    format::Format,
    listing::{JoinedMembers, Listing, stream},
    page::{Page, Scan},
    prev_batch::PrevBatch,
    since::{Since, is_followed_until, moment_for},
    token::{Bookmark, Token},
    unsent::Unsent,
    viewer::{DELAYED_SCOPE, Viewer},
};
