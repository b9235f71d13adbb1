//! Nobody is kept waiting: not for a refusal, not behind one slow peer, and not for a state.

mod joins;
mod moderating;
mod much_state;
mod refusals;
mod restarts;
mod sends;
mod sources;
mod timeline;
