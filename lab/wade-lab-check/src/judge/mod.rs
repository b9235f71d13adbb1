//! Judges the five promises. Each has a module, which opens with the promise and its limits.

mod bounds;
mod case;
mod catch_up;
mod converge;
mod coverage;
mod findings;
mod first_screen;
mod interim;
mod join;
mod memory;
mod order;
mod outages;
mod overload;
mod partial;
mod retention;
mod saved;
mod service;
mod sightings;
mod speech;
mod streams;
mod upsets;
mod view;
mod visibility;
mod waits;

pub(crate) use self::{
    case::{Case, Made},
    catch_up::return_times,
    findings::some_of,
    join::Arrival,
    service::Service,
    sightings::Sightings,
    speech::Speech,
};
pub use self::{
    catch_up::CatchUp,
    findings::{Findings, Promise, Tally, Violation},
    overload::Overload,
    upsets::{Fork, Overturned},
};
use crate::Error;

/// The findings, and what was learned on the way that the report's figures need.
pub(crate) struct Judgement<'h> {
    pub findings: Findings,
    pub sightings: Sightings,
    pub arrivals: Vec<Arrival<'h>>,
    pub service: Service,
    pub overturned: Option<Overturned>,
    pub fork: Option<Fork>,
    pub overload: Option<Overload>,
    pub catch_up: Option<CatchUp>,
}

pub(crate) fn judge<'h>(case: &Case<'h>) -> Result<Judgement<'h>, Error> {
    let promises = Promise::ALL.map(|promise| (promise, Tally::default())).into();
    let mut findings = Findings { promises, ..Findings::default() };
    let (streams, sightings) = streams::follow(case, &mut findings)?;
    coverage::judge(case, &streams, &mut findings);
    saved::judge(case, &sightings, &mut findings);
    retention::judge(case, &mut findings);
    let arrivals = join::judge(case, &streams, &sightings, &mut findings);
    speech::judge(case, &sightings, &arrivals, &mut findings);
    first_screen::judge(case, &sightings, &arrivals, &mut findings);
    waits::judge(case, &sightings, &arrivals, &mut findings);
    partial::judge(case, &streams, &mut findings)?;
    converge::judge(case, &streams, &mut findings)?;
    order::judge_descent(case, &sightings, &mut findings);
    order::judge_retries(case, &mut findings);
    let service = service::judge(case, &sightings, &mut findings);
    let overturned = upsets::overturned(case, &streams, &sightings, &mut findings);
    let fork = upsets::fork(case, &streams, &sightings, &mut findings);
    let overload = overload::judge(case, &sightings, &mut findings);
    let catch_up = catch_up::judge(case, &sightings, &mut findings)?;
    memory::judge(case, &mut findings);
    findings.violations.sort_by_key(|violation| violation.promise);
    Ok(Judgement { findings, sightings, arrivals, service, overturned, fork, overload, catch_up })
}
