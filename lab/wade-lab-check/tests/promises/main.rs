//! The checker can fail: each test breaks an honest history in one way, and it is caught.

mod catch_up;
mod converge;
mod coverage;
mod first_screen;
mod interim;
mod join;
mod order;
mod partial;
mod report;
mod retention;
mod room;
mod saved;
mod speech;
mod story;
mod upsets;
mod waits;
