//! Reading stored content, of which a part may be nested more deeply than the parser follows.

use serde::de::DeserializeOwned;
use serde_json::value::RawValue;

/// Well within the parser's 128 levels, also inside a sync.
const LEVELS_KEPT: usize = 64;

/// Clients can store anything under any type, so content that makes no sense is not an error.
/// A part that is nested too deeply costs only itself.
pub fn parse_or_default<T: DeserializeOwned + Default>(content: Option<&RawValue>) -> T {
    let Some(json) = content.map(RawValue::get) else { return T::default() };
    serde_json::from_str(json)
        .or_else(|_| serde_json::from_str(&cut_below(LEVELS_KEPT, json)))
        .unwrap_or_default()
}

/// Empties the arrays and objects that lie within `levels` others. `json` must be valid.
fn cut_below(levels: usize, json: &str) -> String {
    let (mut depth, mut in_string, mut is_escaped) = (0, false, false);
    let is_kept = |&letter: &char| {
        let before = depth;
        match letter {
            _ if is_escaped => is_escaped = false,
            '\\' => is_escaped = true,
            '"' => in_string = !in_string,
            '[' | '{' if !in_string => depth += 1,
            ']' | '}' if !in_string => depth -= 1,
            _ => {}
        }
        before <= levels || depth <= levels
    };
    json.chars().filter(is_kept).collect()
}

#[cfg(test)]
mod tests {
    use super::cut_below;

    #[test]
    fn only_what_is_too_deep_is_cut_whatever_the_strings_hold() {
        let json = r#"{"a":"[[\"{","b":[1,{"c":["]\\"]},[[]]],"d":[2]}"#;
        assert_eq!(cut_below(2, json), r#"{"a":"[[\"{","b":[1,{},[]],"d":[2]}"#);
    }
}
