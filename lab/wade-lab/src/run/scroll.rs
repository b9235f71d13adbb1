//! The audit's scroll back through `/messages`.

use std::collections::{BTreeSet, HashSet};

use wade_lab_check::history::{Failure, Id, Scroll};

use super::retry::{Backoff, is_passing};
use crate::client::Page;

/// For one page. A request that timed out has kept the server fetching, so the next may well succeed.
const TRIES: usize = 4;

/// The run's `events` in the pages that `page_before` gives, as far back as the first that has none.
pub(super) async fn page_back(
    page_before: impl AsyncFn(Option<&str>) -> Result<Page, Failure>,
    events: &BTreeSet<String>,
) -> (HashSet<Id>, Scroll) {
    let (mut shown, mut from, mut scroll) = (HashSet::new(), None, Scroll::Whole);
    loop {
        let (mut tries, mut backoff) = (1, Backoff::default());
        let page = loop {
            match page_before(from.as_deref()).await {
                Ok(page) => break page,
                Err(failure) if tries < TRIES && is_passing(&failure) => {
                    (tries, scroll) = (tries + 1, Scroll::Resumed(failure));
                    backoff.wait().await;
                }
                Err(failure) => return (shown, Scroll::CutShort(failure)),
            }
        };
        let before = shown.len();
        let ours = page.chunk.iter().filter(|event| events.contains(&event.event_id));
        shown.extend(ours.filter(|event| event.has_content()).map(|event| Id::of(&event.event_id)));
        from = page.end;
        if from.is_none() || shown.len() == before {
            return (shown, scroll);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use serde_json::json;

    use super::*;

    fn timeout() -> Failure {
        Failure::NoAnswer("deadline has elapsed".into())
    }

    /// How many events a scroll of two pages shows, if the second fails so many times.
    async fn scroll_with(failures: usize) -> (usize, Scroll) {
        let failures = Cell::new(failures);
        let page_before = async |from: Option<&str>| {
            let (id, end) = match from {
                None => ("$new", Some("older")),
                Some(_) if failures.get() == 0 => ("$old", None),
                Some(_) => {
                    failures.set(failures.get() - 1);
                    return Err(timeout());
                }
            };
            let chunk = [json!({ "event_id": id, "content": { "body": "Hello" } })];
            Ok(serde_json::from_value(json!({ "chunk": chunk, "end": end })).unwrap())
        };
        let (shown, scroll) =
            page_back(page_before, &["$new", "$old"].map(Into::into).into()).await;
        (shown.len(), scroll)
    }

    #[tokio::test]
    async fn a_failed_page_is_not_taken_for_the_end_of_history() {
        assert_eq!(scroll_with(0).await, (2, Scroll::Whole));
        assert_eq!(scroll_with(TRIES - 1).await, (2, Scroll::Resumed(timeout())));
        assert_eq!(scroll_with(TRIES).await, (1, Scroll::CutShort(timeout())));
    }
}
