//! The lab's judge: it owns the [`history`] of a run, the verdict on the five promises, and the
//! reports.
//!
//! It knows only what clients and peers sent and got back. It never sees inside a server, never
//! talks to one, and shares no code with it.

pub mod history;
