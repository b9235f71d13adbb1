//! Matching a name against the thousands of globs in a ban list.

use std::collections::{BTreeMap, HashSet};

use wildmatch::WildMatch;

/// Nearly all are plain names or cover a domain, and those cost the same however many there are.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Globs {
    names: HashSet<String>,
    /// `.example.org` for `*.example.org`.
    domains: HashSet<String>,
    others: BTreeMap<String, WildMatch>,
}

impl Globs {
    /// Each is tried in turn, for every event that a user is shown.
    const MOST_OTHERS: usize = 1000;

    /// Says whether there was room for it.
    pub(crate) fn add(&mut self, glob: &str) -> bool {
        let is_plain = |text: &str| !text.contains(['*', '?']);
        match glob.strip_prefix('*').filter(|rest| rest.starts_with('.') && is_plain(rest)) {
            Some(domain) => _ = self.domains.insert(domain.to_owned()),
            None if is_plain(glob) => _ = self.names.insert(glob.to_owned()),
            None if self.others.len() == Self::MOST_OTHERS => return false,
            None => _ = self.others.insert(glob.to_owned(), WildMatch::new(glob)),
        }
        true
    }

    pub(crate) fn cover(&self, name: &str) -> bool {
        self.names.contains(name)
            || name.match_indices('.').any(|(dot, _)| self.domains.contains(&name[dot..]))
            || self.others.values().any(|glob| glob.matches(name))
    }

    pub(crate) fn count(&self) -> usize {
        self.names.len() + self.domains.len() + self.others.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_glob_covers_just_what_it_would_if_it_were_tried_in_turn() {
        let globs = ["a.org", "*.a.org", "*a.org", "?.org", "@x*:*", "*.", "*", ""];
        let names =
            ["a.org", "b.a.org", "c.b.a.org", "ba.org", "a.org.uk", "@xy:a.org", ".a.org", "a."];
        for (glob, name) in globs.iter().flat_map(|glob| names.map(|name| (glob, name))) {
            let mut one = Globs::default();
            one.add(glob);
            assert_eq!(one.cover(name), WildMatch::new(glob).matches(name), "{glob} and {name}");
        }
    }
}
