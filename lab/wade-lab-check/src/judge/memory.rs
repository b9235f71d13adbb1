//! Whether every real server stayed within the memory that the scenario allows.
//!
//! It counts under the `join` promise, since a server that is killed lets nobody send or read.

use std::collections::BTreeMap;

use super::{
    case::Case,
    findings::{Findings, Promise},
};

pub(super) fn judge(case: &Case, findings: &mut Findings) {
    let Some(allowed) = case.history.run.aims.memory_mib else { return };
    let mut peaks = BTreeMap::new();
    for usage in &case.history.usage {
        let peak = peaks.entry(&usage.server).or_insert(0);
        *peak = usage.peak_rss_bytes.div_ceil(1 << 20).max(*peak);
    }
    if peaks.is_empty() {
        findings.doubt("no server's memory was measured".into());
    }
    findings.judged(Promise::Join, peaks.len(), "peaks of memory");
    for (server, peak) in peaks.into_iter().filter(|&(_, peak)| peak > allowed) {
        findings
            .violation(Promise::Join, format!("{server} took {peak} MiB, of {allowed} allowed"));
    }
}
