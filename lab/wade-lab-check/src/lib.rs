//! The lab's judge: it owns the [`history`] of a run, the verdict on the five promises, and the
//! reports. [`check`] goes from the first to the last.
//!
//! It knows only what clients and peers sent and got back. It never sees inside a server, never
//! talks to one, and shares no code with it.

pub mod history;
mod judge;
mod oracle;
mod report;

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use self::{history::History, judge::Case, oracle::Oracle, report::Measurements};
pub use self::{
    judge::{CatchUp, Findings, Fork, Overload, Overturned, Promise, Tally, Violation},
    oracle::{Confirmation, GivenStates, NamedState, Verdict, WholeRoom},
    report::{Cost, Hospitality, JoinFigures, Laggard, Outcome, Report, Role, Spread, TimeSpent},
};

/// Why there is no verdict at all.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("the history is malformed: {0}")]
    Malformed(String),
    #[error("the oracle cannot vouch for its states: {0}")]
    Oracle(String),
}

impl Error {
    fn file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { path: path.to_owned(), cause }
    }
}

/// Judges the history in a run's folder, and writes `report.json` and `report.html` beside it.
///
/// This blocks, for minutes on the largest runs.
pub fn check(folder: &Path) -> Result<Report, Error> {
    let history = History::read(folder)?;
    let oracle = Oracle::new(&history)?;
    let case = Case::new(&history, &oracle)?;
    let judgement = judge::judge(&case)?;
    let confirmation = oracle.confirm(history.run.seed)?;
    let measurements = Measurements::take(&case, &judgement);
    let report = Report::new(&case, judgement.findings, &measurements, confirmation);

    let write = |name, text: io::Result<String>| {
        let path = folder.join(name);
        text.and_then(|text| fs::write(&path, text)).map_err(Error::file(&path))
    };
    write("report.json", serde_json::to_string_pretty(&report).map_err(io::Error::from))?;
    write("report.html", Ok(report::page(&case, &report, &measurements)))?;
    Ok(report)
}
