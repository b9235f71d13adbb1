//! The story and all the servers' logs, as one stream on virtual time.

use std::fmt::{Debug, Write};

use tracing::{Event, Level, Subscriber, field::Field};
use tracing_subscriber::{Layer, filter::Targets, layer::Context, prelude::*};

use crate::kernel::{Process, now};

/// Lines that are not shown are enabled all the same. Their arguments may look at the clock, and
/// a run must go the same way whether or not anyone watches.
pub(crate) fn start(shown: Option<Targets>) {
    let enabled = Targets::new().with_target("wade", Level::DEBUG);
    tracing_subscriber::registry().with(Lines { shown }).with(enabled).init();
}

struct Lines {
    shown: Option<Targets>,
}

impl<S: Subscriber> Layer<S> for Lines {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (target, level, process) =
            (event.metadata().target(), event.metadata().level(), Process::current());
        if !self.shown.as_ref().is_some_and(|shown| shown.would_enable(target, level))
            || process.is_some_and(Process::is_dead)
        {
            return;
        }
        let who = process.map_or("--", |process| &process.name);
        let mut line = format!("{:9.3} {who}", now().as_secs_f64());
        event.record(&mut |field: &Field, value: &dyn Debug| {
            match field.name() {
                "message" => write!(line, " {value:?}").ok(),
                name => write!(line, " {name}={value:?}").ok(),
            };
        });
        eprintln!("{line}");
    }
}
