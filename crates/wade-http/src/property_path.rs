//! Paths into JSON, as filters and push rules give them (Appendices, "Dot-separated property paths").

/// The names along a path. A backslash makes a following dot or backslash part of a name.
pub fn split_property_path(path: &str) -> Vec<String> {
    let (mut names, mut name) = (Vec::new(), String::new());
    let mut characters = path.chars().peekable();
    while let Some(character) = characters.next() {
        match character {
            '.' => names.push(std::mem::take(&mut name)),
            '\\' => {
                name.push(characters.next_if(|next| matches!(next, '.' | '\\')).unwrap_or('\\'))
            }
            _ => name.push(character),
        }
    }
    names.push(name);
    names
}

#[cfg(test)]
mod tests {
    #[test]
    fn only_dots_and_backslashes_are_escaped() {
        assert_eq!(super::split_property_path(r"a.m\.b.c\\.\d"), ["a", "m.b", r"c\", r"\d"]);
    }
}
