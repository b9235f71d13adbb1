//! The compiler refuses code with the markers of a merge in it, but nothing else is sure to read the other files.

use crate::{assert_none, files, read, root, short};

#[test]
fn no_document_has_an_unfinished_merge() {
    let is_marker = |line: &str| {
        line == "=======" || line.starts_with("<<<<<<< ") || line.starts_with(">>>>>>> ")
    };
    let kinds = ["md", "txt", "tsv", "toml", "py", "sql", "html", "css", "js", "yml"];
    let mut documents = Vec::from_iter(kinds.iter().flat_map(|kind| files(root(), kind)));
    documents.retain(|file| read(file).lines().any(is_marker));
    let found: Vec<_> = documents.iter().map(|file| short(file)).collect();
    assert_none("these have the markers of a merge conflict", &found);
}
