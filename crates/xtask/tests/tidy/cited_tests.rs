//! Every test that a document names exists.

use std::collections::HashSet;

use pulldown_cmark::{Event, Options, Parser};

use crate::{assert_none, files, read, root, short};

/// Tests are named by sentences. Nothing else that the documents quote has this many words.
const MIN_WORDS: usize = 5;

/// The names of tests among a document's code spans.
fn cited(document: &str) -> Vec<String> {
    let is_test_name = |name: &str| {
        name.split('_').count() >= MIN_WORDS
            && name.chars().all(|c| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '_')
    };
    let spans = Parser::new_ext(document, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Code(code) => code.rsplit("::").next().map(str::to_owned),
        _ => None,
    });
    spans.filter(|name| is_test_name(name)).collect()
}

#[test]
fn every_test_that_a_document_names_exists() {
    let sources = String::from_iter(files(root(), "rs").iter().map(|path| read(path)));
    let words: HashSet<_> = sources.split(|c: char| !c.is_alphanumeric() && c != '_').collect();
    let mut missing = Vec::new();
    for path in files(root(), "md") {
        let names = cited(&read(&path)).into_iter().filter(|name| !words.contains(&**name));
        missing.extend(names.map(|name| format!("{}: {name}", short(&path))));
    }
    assert_none("these tests do not exist", &missing);
}

#[test]
fn a_name_is_found_in_a_table_and_behind_its_module() {
    let document = "| a |\n|---|\n| `rooms::a_ban_survives_a_crash`, `prev_events` |";
    assert_eq!(cited(document), ["a_ban_survives_a_crash"]);
}
