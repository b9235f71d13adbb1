//! The order of steps: what the [`Engine`](super::Engine) does with a peer's event, with one of ours, with a join and
//! at the end of a turn. Each flow calls the rules in the modules below, and none of those calls back.

pub(super) mod announce;
mod commit;
mod current_state;
mod expiry;
mod import;
mod invariants;
mod join;
mod load;
mod older;
mod place;
mod policy;
pub(super) mod reauthorize;
pub(super) mod receive;
mod send;
mod status;
mod unapplied;

pub(super) use self::{
    expiry::branches::ExpiredBranches, older::Older, send::local::Transactions,
    unapplied::Unapplied,
};
pub use self::{
    import::copying::{Placement, Reception},
    invariants::assert_invariants,
    join::partial_state::Members,
    send::conditions::SendCondition,
};
pub(crate) use self::{
    import::{copying::Copier, loader::Loader},
    send::local::create_event,
};
