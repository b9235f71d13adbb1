//! Events, state, authorization and state resolution.
