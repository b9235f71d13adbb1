//! Nobody is kept waiting: not for a refusal, not behind one slow peer, and not for a state.

mod refusals;
mod timeline;
