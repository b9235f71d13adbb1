//! What the judge found.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

/// A bad run can break a promise millions of times; this many are spelled out.
const LISTED: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Saved,
    Join,
    Partial,
    Converge,
    Order,
}

impl Promise {
    pub const ALL: [Self; 5] =
        [Self::Saved, Self::Join, Self::Partial, Self::Converge, Self::Order];

    pub fn wording(self) -> &'static str {
        match self {
            Self::Saved => {
                "An event whose ID was returned survives crashes and reaches every reachable server in the room."
            }
            Self::Join => {
                "A join returns within 3 s and users send and read at once. Full state follows within 10 minutes of connectivity."
            }
            Self::Partial => {
                "Members or state asked for during partial state are refused or flagged, never passed off as complete."
            }
            Self::Converge => {
                "Servers with the same events compute the same state. An event unauthorized under full state never counts in it."
            }
            Self::Order => {
                "A client's sync stream never goes backwards or repeats an event. One sender's events appear in the order sent."
            }
        }
    }
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}

/// How hard one promise was tried.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Tally {
    pub violations: u64,
    /// How many of each thing were judged. With none, the run says nothing about the promise.
    pub judged: BTreeMap<&'static str, u64>,
    /// How many of each thing fell under the promise's own limits.
    pub excused: BTreeMap<&'static str, u64>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    pub violations: Vec<Violation>,
    /// Why the run proves less than it set out to. Any of these fails it.
    pub doubts: Vec<String>,
    pub promises: BTreeMap<Promise, Tally>,
}

impl Findings {
    fn tally(&mut self, promise: Promise) -> &mut Tally {
        self.promises.entry(promise).or_default()
    }

    pub(super) fn violation(&mut self, promise: Promise, detail: String) {
        self.tally(promise).violations += 1;
        if self.tally(promise).violations <= LISTED {
            self.violations.push(Violation { promise, detail });
        }
    }

    pub(super) fn judged(&mut self, promise: Promise, count: usize, what: &'static str) {
        if count > 0 {
            *self.tally(promise).judged.entry(what).or_default() += count as u64;
        }
    }

    pub(super) fn excused(&mut self, promise: Promise, what: &'static str) {
        *self.tally(promise).excused.entry(what).or_default() += 1;
    }

    pub(super) fn absorb(&mut self, other: Self) {
        let mut listed = other.violations;
        for (promise, theirs) in other.promises {
            let room = LISTED.saturating_sub(self.tally(promise).violations) as usize;
            self.violations.extend(listed.extract_if(.., |it| it.promise == promise).take(room));
            let ours = self.tally(promise);
            ours.violations += theirs.violations;
            for (ours, theirs) in
                [(&mut ours.judged, theirs.judged), (&mut ours.excused, theirs.excused)]
            {
                theirs
                    .into_iter()
                    .for_each(|(what, count)| *ours.entry(what).or_default() += count);
            }
        }
        other.doubts.into_iter().for_each(|doubt| self.doubt(doubt));
    }

    pub(super) fn doubt(&mut self, doubt: String) {
        if self.doubts.len() < LISTED as usize && !self.doubts.contains(&doubt) {
            self.doubts.push(doubt);
        }
    }
}

/// Names the first few of a list, and counts the rest.
pub(crate) fn some_of<T>(items: &[T], name: impl Fn(&T) -> String) -> String {
    const NAMED: usize = 3;
    let named: Vec<String> = items.iter().take(NAMED).map(name).collect();
    match items.len() - named.len() {
        0 => named.join(", "),
        more => format!("{} and {more} more", named.join(", ")),
    }
}
