//! The compiler refuses code with the markers of a merge in it, but nothing else reads documents.

use crate::{assert_none, files, read, root, short};

#[test]
fn no_document_has_an_unfinished_merge() {
    let is_marker = |line: &str| line.starts_with("<<<<<<< ") || line.starts_with(">>>>>>> ");
    let mut documents = files(root(), "md");
    documents.retain(|file| read(file).lines().any(is_marker));
    let found: Vec<_> = documents.iter().map(|file| short(file)).collect();
    assert_none("these have the markers of a merge conflict", &found);
}
