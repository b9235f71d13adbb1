//! Every link from one of the repository's files to another leads somewhere.

use std::path::Path;

use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};

use crate::{assert_none, files, read, root, short};

/// The targets of a document's links and images, except those on the web.
fn local_links(document: &str) -> Vec<String> {
    let links = Parser::new_ext(document, Options::ENABLE_TABLES).filter_map(|event| match event {
        Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => Some(dest_url),
        _ => None,
    });
    links.filter(|link| !link.contains(':')).map(|link| link.to_string()).collect()
}

/// The anchors that forges make of a document's headings.
fn anchors(document: &str) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), String::new());
    for event in Parser::new(document) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(text) | Event::Code(text) => heading += &text,
            Event::End(TagEnd::Heading(_)) => {
                heading.retain(|c| c.is_alphanumeric() || matches!(c, ' ' | '-' | '_'));
                anchors.push(heading.to_lowercase().replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn leads_somewhere(from: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { from.to_owned() } else { from.with_file_name(file) };
    target.exists() && (anchor.is_empty() || anchors(&read(&target)).iter().any(|it| it == anchor))
}

#[test]
fn no_document_has_a_dead_link() {
    let mut dead = Vec::new();
    for path in files(root(), "md") {
        let links = local_links(&read(&path)).into_iter();
        let links = links.filter(|link| !leads_somewhere(&path, link));
        dead.extend(links.map(|link| format!("{}: {link}", short(&path))));
    }
    assert_none("these links are dead", &dead);
}

#[test]
fn every_document_that_the_code_points_to_exists() {
    let is_in_path = |c: char| c.is_ascii_alphanumeric() || matches!(c, '/' | '-' | '.');
    let mut dead = Vec::new();
    for path in ["rs", "sql", "toml"].into_iter().flat_map(|extension| files(root(), extension)) {
        let text = read(&path);
        for word in text.split(|c| !is_in_path(c)).map(|word| word.trim_end_matches('.')) {
            let is_document = matches!(word.split_once('/'), Some(("docs" | "journal", _)));
            if is_document && !root().join(word).exists() {
                dead.push(format!("{}: {word}", short(&path)));
            }
        }
    }
    assert_none("these documents do not exist", &dead);
}

#[test]
fn a_missing_file_and_a_missing_heading_are_both_dead() {
    let readme = root().join("README.md");
    assert!(leads_somewhere(&readme, "docs/design.md#the-promises"));
    assert!(!leads_somewhere(&readme, "docs/design.md#no-such-heading"));
    assert!(!leads_somewhere(&readme, "no-such-file.md"));
}
