//! A bound on how many items a large JSON body may be cut into.
//!
//! Events stay as text when a body is parsed, but each item of its lists gets memory of its own. So
//! `{"pdus":[0,0,0,...]}` would take twenty times its size before anybody could count the events.

use crate::MIB;

/// A smaller body does no harm, whatever is in it.
const WORTH_CHECKING: usize = MIB / 2;

/// The lists of a request or an answer are directly inside its outermost object.
const DEPTH_OF_LISTS: usize = 2;

/// The shortest thing that a long list has any reason to hold is an event ID, of 46 bytes.
const LEAST_BYTES_FOR_AN_ITEM: usize = 16;

/// Whether the lists in `json` have more items than any honest body of that size. What is inside
/// the items, such as an event's content, does not count. The text need not be valid JSON.
pub fn has_too_many_items(json: &[u8]) -> bool {
    if json.len() <= WORTH_CHECKING {
        return false;
    }
    let (mut items, mut depth, mut bytes) = (0, 0_usize, json.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth = depth.saturating_sub(1),
            b',' if depth <= DEPTH_OF_LISTS => items += 1,
            b'"' => {
                while bytes.find(|&&byte| byte == b'"' || byte == b'\\') == Some(&b'\\') {
                    bytes.next();
                }
            }
            _ => {}
        }
    }
    items > json.len() / LEAST_BYTES_FOR_AN_ITEM
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_items_of_the_outer_lists_count() {
        let zeros = "0,".repeat(MIB);
        let check = |json: String| has_too_many_items(json.as_bytes());
        assert!(check(format!(r#"{{"a":"[[\"[[","pdus":[{zeros}0]}}"#)));
        assert!(!check(format!(r#"{{"pdus":[{{"content":[{zeros}0]}}]}}"#)));
        assert!(!check(format!(r#"{{"pdus":["\"{zeros}"]}}"#)));
    }
}
