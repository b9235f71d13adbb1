//! Going on from an old copy of the database (docs/rulings/restores.md).
//!
//! A command only records what the operator has asked. The first start then redoes the ledger, and
//! after it the precautions, which are entries of the ledger themselves.

mod commands;
mod first_start;
pub(crate) mod owed_redactions;
mod plan;

pub(crate) use self::{
    commands::{Choices, existing_storage, restored, sign_anyway},
    first_start::Redone,
};
