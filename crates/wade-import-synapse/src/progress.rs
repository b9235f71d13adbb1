//! Telling the operator how far a step has come.

use std::time::{Duration, Instant};

const REPORT_EVERY: Duration = Duration::from_secs(2);

/// A step that is over quickly says nothing.
pub(crate) struct Progress<'a> {
    step: &'a str,
    /// `None` where counting the rows would take as long as copying them.
    total: Option<u64>,
    done: u64,
    reported: (Instant, u64),
}

impl<'a> Progress<'a> {
    pub(crate) fn new(step: &'a str, done: u64, total: Option<u64>) -> Self {
        Self { step, total, done, reported: (Instant::now(), done) }
    }

    pub(crate) fn advance(&mut self) {
        self.done += 1;
        let (Self { step, total, done, .. }, elapsed) = (&*self, self.reported.0.elapsed());
        if elapsed >= REPORT_EVERY {
            let per_second = ((done - self.reported.1) as f64 / elapsed.as_secs_f64()) as u64;
            let percent = total.and_then(|total| (done * 100).checked_div(total));
            tracing::info!(done, total, percent, per_second, "importing {step}");
            self.reported = (Instant::now(), self.done);
        }
    }
}
