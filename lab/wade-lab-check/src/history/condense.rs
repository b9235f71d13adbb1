//! Leaving out of one machine's history what cannot change the verdict, before it travels to the judge.
//!
//! Most of a storm's history is [`Push`]es, since each event goes to every real server. The judge takes two
//! things from them: an event's first acknowledgement, and whether any was on a disk that lasted.

use std::{collections::HashMap, io::Write, path::Path};

use rayon::prelude::*;

use super::{
    Push, Record, Time, for_each_block,
    reader::{is_push, parse},
};
use crate::Error;

/// Copies a `history` to `out`, without the pushes whose events had all been acknowledged before.
/// Only for a run in which no server can have lost its disk.
pub fn condense(history: &Path, mut out: impl Write) -> Result<(), Error> {
    let mut first = HashMap::new();
    let mut is_news = |Push { done, acknowledged, .. }| {
        let mut is_news = false;
        for event in acknowledged {
            let first = first.entry(event).or_insert(Time::NEVER);
            is_news |= done < *first;
            *first = done.min(*first);
        }
        is_news
    };
    for_each_block(history, |block| {
        let with_push = |line| Ok((line, is_push(line).then(|| parse(line)).transpose()?));
        for (line, push) in block.par_lines().map(with_push).collect::<Result<Vec<_>, Error>>()? {
            if let Some(Record::Push(push)) = push
                && !is_news(push)
            {
                continue;
            }
            writeln!(out, "{line}").map_err(Error::file(history))?;
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Clock, Id, Lag, Recorder};

    #[test]
    fn each_events_earliest_acknowledgement_is_kept_and_all_that_is_no_push() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let recorder = Recorder::create(file.path(), Clock::start()).unwrap();
        for (to, done, events) in
            [("first", 2, "a"), ("again", 3, "a"), ("mixed", 4, "a b"), ("earlier", 1, "a")]
        {
            let acknowledged = events.split(' ').map(Id::of).collect();
            let (from, to) = ("origin".into(), to.into());
            recorder.record(Push { from, to, sent: Time(0), done: Time(done), acknowledged });
        }
        recorder.record(Lag { due: Time(0), at: Time(1) });
        recorder.finish().unwrap();

        let mut condensed = Vec::new();
        condense(file.path(), &mut condensed).unwrap();

        let whole = std::fs::read_to_string(file.path()).unwrap();
        let expected = Vec::from_iter(whole.lines().filter(|line| !line.contains("again")));
        assert_eq!(Vec::from_iter(str::from_utf8(&condensed).unwrap().lines()), expected);
    }
}
