//! What is sought among users' IDs and names, and how well one of them matches it.

use std::collections::HashMap;

use ruma::UserId;
use wade_limits::reading::SEARCH_WORDS;

use super::signature::Signature;

/// If so many profiles match, every room is searched for them.
const MOST_SOUGHT: usize = 32;

/// How well a member matches, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fit {
    WholeWords,
    Beginnings,
}

pub(super) struct Term {
    /// The words that are looked for, in lower case.
    words: Vec<String>,
    signature: Signature,
    /// Our users whose profiles match, by their IDs in lower case. In a room they may have other names.
    profiles: HashMap<String, Fit>,
    /// Those of the first few of those IDs.
    signatures_of_profiles: Vec<Signature>,
}

impl Term {
    pub(super) fn new(term: &str) -> Self {
        let words =
            Vec::from_iter(term.split_whitespace().take(SEARCH_WORDS).map(str::to_lowercase));
        let signature = Signature::of(words.iter().map(String::as_str));
        Self { words, signature, profiles: HashMap::new(), signatures_of_profiles: Vec::new() }
    }

    pub(super) fn add_profile(&mut self, user: &UserId, fit: Fit) {
        let id = user.as_str().to_lowercase();
        if self.signatures_of_profiles.len() < MOST_SOUGHT {
            self.signatures_of_profiles.push(Signature::of([&*id]));
        }
        self.profiles.insert(id, fit);
    }

    /// False only if no line of a text with this `signature` [fits](Self::fit).
    pub(super) fn may_fit(&self, signature: &Signature) -> bool {
        signature.may_have(&self.signature)
    }

    /// The same for [`Self::fit_member`].
    pub(super) fn may_fit_a_member(&self, signature: &Signature) -> bool {
        self.may_fit(signature)
            || self.signatures_of_profiles.len() == MOST_SOUGHT
            || self.signatures_of_profiles.iter().any(|id| signature.may_have(id))
    }

    /// The better of how a member's line and their profile match.
    pub(super) fn fit_member(&self, line: &str) -> Option<Fit> {
        let by_profile = line.split_once(' ').and_then(|(user, _)| self.profiles.get(user));
        self.fit(line).into_iter().chain(by_profile.copied()).min()
    }

    /// `None` unless each of the words begins some word of `line`.
    pub(super) fn fit(&self, line: &str) -> Option<Fit> {
        // Not every script has spaces, so only ASCII letters and digits are taken to continue a word.
        let continues = |next: Option<char>| next.is_some_and(|it| it.is_ascii_alphanumeric());
        let fit_at = |(at, word): (usize, &str)| {
            let is_inside =
                continues(line[..at].chars().next_back()) && continues(word.chars().next());
            let is_whole = !continues(line[at + word.len()..].chars().next());
            (!is_inside).then_some(if is_whole { Fit::WholeWords } else { Fit::Beginnings })
        };
        let mut worst = None;
        for word in &self.words {
            // This is much the quicker way to find that it is absent.
            line.contains(word).then_some(())?;
            worst = worst.max(Some(line.match_indices(word).filter_map(fit_at).min()?));
        }
        worst
    }
}
