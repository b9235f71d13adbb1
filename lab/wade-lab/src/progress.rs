//! What the lab is doing, on standard error: a live line in a terminal, plain lines in a log.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use wade_lab_faults::Usage;

const LOG_EVERY: Duration = Duration::from_secs(10);

pub(crate) struct Progress {
    tells_costs: bool,
    current: Mutex<Option<ProgressBar>>,
    remarks: Mutex<Vec<String>>,
}

/// One step of a run. Dropping it prints how long it took, and what it cost this process.
pub(crate) struct Task {
    bar: ProgressBar,
    logged: Mutex<Instant>,
    cpu_before: Option<Duration>,
}

impl Progress {
    pub(crate) fn new(tells_costs: bool) -> Self {
        Self { tells_costs, current: Mutex::default(), remarks: Mutex::default() }
    }

    /// With a `length` it has a bar, and without one a spinner.
    pub(crate) fn task(&self, name: &str, length: Option<usize>) -> Task {
        let (bar, template) = match length {
            Some(length) => (
                ProgressBar::new(length as u64),
                "{spinner:.cyan} {prefix:.bold} {bar:30.cyan/blue} {pos}/{len} {elapsed} {wide_msg}",
            ),
            None => {
                (ProgressBar::no_length(), "{spinner:.cyan} {prefix:.bold} {elapsed} {wide_msg}")
            }
        };
        bar.set_style(ProgressStyle::with_template(template).expect("both templates are valid"));
        bar.set_prefix(name.to_owned());
        bar.enable_steady_tick(Duration::from_millis(100));
        *self.current.lock() = Some(bar.clone());
        Task {
            bar,
            logged: Mutex::new(Instant::now()),
            cpu_before: self.tells_costs.then(|| Usage::own().cpu),
        }
    }

    pub(crate) fn say(&self, line: &str) {
        let bar = self.current.lock().clone().unwrap_or_else(ProgressBar::hidden);
        bar.suspend(|| eprintln!("{line}"));
    }

    /// Says something that the report should repeat.
    pub(crate) fn note(&self, remark: String) {
        self.say(&remark);
        self.remarks.lock().push(remark);
    }

    /// As [`Self::note`], for something that has gone wrong.
    pub(crate) fn warn(&self, warning: String) {
        self.say(&format!("! {warning}"));
        self.remarks.lock().push(warning);
    }

    pub(crate) fn remarks(&self) -> Vec<String> {
        self.remarks.lock().clone()
    }
}

impl Task {
    pub(crate) fn advance(&self) {
        self.bar.inc(1);
    }

    pub(crate) fn show(&self, status: String) {
        let mut logged = self.logged.lock();
        if self.bar.is_hidden() && logged.elapsed() >= LOG_EVERY {
            *logged = Instant::now();
            let (name, seconds) = (self.bar.prefix(), self.bar.elapsed().as_secs());
            let count = self.bar.length().map(|all| format!("{}/{all} ", self.bar.position()));
            eprintln!("  {name}, {seconds} s: {}{status}", count.unwrap_or_default());
        }
        self.bar.set_message(status);
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
        let (name, took, used) = (self.bar.prefix(), self.bar.elapsed(), Usage::own());
        let Some(cpu_before) = self.cpu_before else {
            return eprintln!("{name} ({:.1} s)", took.as_secs_f64());
        };
        eprintln!(
            "{name} ({:.1} s; the lab took {:.1} s of CPU, and holds {} MiB)",
            took.as_secs_f64(),
            (used.cpu - cpu_before).as_secs_f64(),
            used.rss_bytes >> 20,
        );
    }
}
